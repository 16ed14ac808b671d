//! The first frame each way on a connection between nodes. Every release must be able to read every
//! other's, so fields are only ever added.

use std::io::{self, Read, Write};
use std::net::{IpAddr, TcpStream};
use std::time::Duration;

use bytes::BytesMut;
use runnel_proto::frame::{self, Caller};
use runnel_proto::versions::{NODE_PROTOCOL, Versions};
use runnel_proto::wire::Cluster;

use crate::link;

/// How long a node that blocks for a greeting does so.
pub const PATIENCE: Duration = Duration::from_secs(1);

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
    /// From a node that is still looking: its zone and address, and the cluster that it asks to join, if any.
    #[prost(string, tag = "6")]
    pub zone: String,
    #[prost(string, tag = "7")]
    pub address: String,
    #[prost(fixed64, tag = "8")]
    pub joins: u64,
    /// The member that the caller means to reach, whose address or name may be another's by now. 0 means any.
    #[prost(uint32, tag = "9")]
    pub called: u32,
    /// The versions that the sender speaks, which [`Greeting::to_frame`] fills in.
    #[prost(uint32, tag = "14")]
    pub oldest: u32,
    #[prost(uint32, tag = "15")]
    pub newest: u32,
}

impl Greeting {
    /// Greets a node on a connection of its own, and blocks for the reply.
    pub fn ask(&self, from: IpAddr, to: &str) -> io::Result<Greeting> {
        let mut stream = link::dial(from, to)?;
        stream.set_read_timeout(Some(PATIENCE))?;
        stream.write_all(&[&Caller::Node.preamble()[..], &self.to_frame()].concat())?;
        Greeting::read(&mut stream)
    }

    /// Blocks for a greeting. The other end must say nothing more until it has had a reply.
    pub fn read(stream: &mut TcpStream) -> io::Result<Greeting> {
        let (mut received, mut buffer) = (BytesMut::new(), [0; 4_096]);
        loop {
            if let Some(frame) = frame::split(&mut received).map_err(io::Error::other)? {
                return frame::items(frame)
                    .next()
                    .and_then(Result::ok)
                    .ok_or(io::ErrorKind::InvalidData.into());
            }
            match stream.read(&mut buffer)? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                count => received.extend_from_slice(&buffer[..count]),
            }
        }
    }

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
