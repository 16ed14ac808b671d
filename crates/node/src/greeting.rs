//! The first frame each way on a connection between nodes. Every release must be able to read every
//! other's, so fields are only ever added.

use runnel_proto::frame;
use runnel_proto::versions::{NODE_PROTOCOL, Versions};
use runnel_proto::wire::Cluster;

#[derive(Clone, PartialEq, prost::Message)]
pub struct Greeting {
    /// 0 from a node that is still looking for its cluster.
    #[prost(fixed64, tag = "1")]
    pub cluster_id: u64,
    #[prost(uint32, tag = "2")]
    pub node: u32,
    /// From a node that is still looking: its disk, and whom it expects to found a cluster with.
    #[prost(fixed64, tag = "3")]
    pub disk: u64,
    #[prost(string, repeated, tag = "4")]
    pub peers: Vec<String>,
    /// To a node that is still looking.
    #[prost(message, optional, tag = "5")]
    pub cluster: Option<Cluster>,
    /// The versions that the sender speaks, which [`Greeting::to_frame`] fills in.
    #[prost(uint32, tag = "14")]
    pub oldest: u32,
    #[prost(uint32, tag = "15")]
    pub newest: u32,
}

impl Greeting {
    pub fn to_frame(&self) -> Vec<u8> {
        let mut writer = frame::Writer::default();
        let Versions { oldest, newest } = NODE_PROTOCOL;
        writer.push(&Greeting { oldest, newest, ..self.clone() });
        writer.take()
    }

    /// Version 1 stated none.
    pub fn versions(&self) -> Versions {
        Versions { oldest: self.oldest.max(1), newest: self.newest.max(1) }
    }
}
