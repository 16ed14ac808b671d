//! The first frame each way on a connection between nodes. Every release must be able to read every
//! other's, so fields are only ever added.

use std::io;
use std::net::IpAddr;
use std::time::Duration;

use bytes::BytesMut;
use runnel_cluster::identity::ClusterIdentity;
use runnel_cluster::peer::CopyEnd;
use runnel_model::storage::Mark;
use runnel_proto::frame::{self, Caller};
use runnel_proto::versions::{NODE_PROTOCOL, Versions};
use runnel_proto::wire::{Cluster, Event, event};
use runnel_tls::Credentials;

use crate::link::{self, Line};

/// How long a node that blocks for a greeting does so.
pub const TIMEOUT: Duration = Duration::from_secs(1);
/// So much is read from a caller that has been refused, so that it gets to read why.
pub const MAX_UNHEEDED_BYTES: u64 = 64 << 10;
pub const NOT_A_NODE: &str = "the caller has shown no node's certificate";

/// The frame that tells a client why its connection ends.
pub fn fatal(why: runnel_proto::Error) -> Vec<u8> {
    let mut writer = frame::Writer::default();
    writer.push(&Event { kind: Some(event::Kind::Fatal(why)) });
    writer.take()
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Greeting {
    /// 0 from a node that is still looking for its cluster.
    #[prost(fixed64, tag = "1")]
    pub cluster_id: u64,
    #[prost(uint32, tag = "2")]
    pub node: u32,
    /// From a node that is still looking: its disk. Version 7 used tag 4.
    #[prost(fixed64, tag = "3")]
    pub disk: u64,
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
    /// Why the caller is not taken for a node. Such a greeting says nothing else.
    #[prost(string, tag = "10")]
    pub refusal: String,
    /// A caller that is turned away before it has said what it is gets a client's [`fatal`], which reads as this.
    #[prost(message, optional, tag = "11")]
    pub fatal: Option<runnel_proto::Error>,
    /// The versions that the sender speaks, which [`Greeting::to_frame`] fills in.
    #[prost(uint32, tag = "14")]
    pub oldest: u32,
    #[prost(uint32, tag = "15")]
    pub newest: u32,
    /// From a node that is still looking, for `runnel cluster init`: the other nodes that it names, and its `--shards`.
    #[prost(string, repeated, tag = "80")]
    pub join: Vec<String>,
    #[prost(uint32, optional, tag = "81")]
    pub shards: Option<u32>,
    /// From a member: it passes every request to join on to the control group.
    #[prost(bool, tag = "82")]
    pub admits: bool,
    /// From a node that is still looking: its `--cluster`, or 0.
    #[prost(fixed64, tag = "83")]
    pub wanted_id: u64,
    /// From a member. Nothing else that it says counts unless the receiver has the same. Version 6 used tag 830.
    #[prost(message, optional, tag = "831")]
    pub identity: Option<ClusterIdentity>,
    /// From a member: how far it has heard the receiver's disk get.
    #[prost(message, optional, tag = "832")]
    pub heard: Option<Mark>,
    /// From a member that dials: the connection is the [clock's lane](runnel_cluster::peer::Lane::Clock).
    #[prost(bool, tag = "990")]
    pub is_for_clock: bool,
    /// To a node that has no broker: the shards of which this one has a sound copy.
    #[prost(message, repeated, tag = "87")]
    pub copies: Vec<CopyEnd>,
    /// From a node that is still looking: it can only be a cluster of one.
    #[prost(bool, tag = "85")]
    pub runs_alone: bool,
    /// With `cluster`: most of the control group has just been heard to have no later description.
    #[prost(bool, tag = "86")]
    pub is_current: bool,
    /// From a node that is still looking: the newest disk format that it reads. Releases of format 8 state none.
    #[prost(uint32, tag = "88")]
    pub newest_format: u32,
    /// From a member: it understands [packed frames](runnel_cluster::packing).
    #[prost(bool, tag = "4130")]
    pub unpacks: bool,
    /// From a member: the hash of its [`GatewayKey`](crate::GatewayKey).
    #[prost(bytes = "vec", tag = "4560")]
    pub gateway: Vec<u8>,
}

impl Greeting {
    /// Greets a node on a connection of its own, and blocks for the reply.
    pub fn ask(&self, from: IpAddr, to: &str, credentials: Option<&Credentials>) -> io::Result<Greeting> {
        Ok(self.call(from, to, credentials)?.1)
    }

    /// Like [`Self::ask`], but keeps the connection open.
    pub fn call(
        &self,
        from: IpAddr,
        to: &str,
        credentials: Option<&Credentials>,
    ) -> io::Result<(Line, Greeting)> {
        let mut line = link::call(from, to, credentials)?;
        line.stream.set_read_timeout(Some(TIMEOUT))?;
        line.send(&[&Caller::Node.preamble()[..], &self.to_frame()].concat())?;
        match Greeting::read(&mut line, &mut BytesMut::new()) {
            Ok(ref greeting) if let Some(why) = greeting.why_refused() => {
                Err(io::Error::other(why.to_owned()))
            }
            // In TLS 1.3 the verdict on the caller's certificate comes after the handshake.
            Err(error) if credentials.is_some() && error.kind() == io::ErrorKind::InvalidData => {
                Err(runnel_tls::explain(error))
            }
            answer => Ok((line, answer?)),
        }
    }

    /// Blocks for a greeting, of which `received` may hold some.
    pub fn read(line: &mut Line, received: &mut BytesMut) -> io::Result<Greeting> {
        loop {
            if let Some(frame) = frame::split(received).map_err(io::Error::other)? {
                return frame::items(frame)
                    .next()
                    .and_then(Result::ok)
                    .ok_or(io::ErrorKind::InvalidData.into());
            }
            line.receive(received)?;
        }
    }

    pub fn why_refused(&self) -> Option<&str> {
        let why = self.fatal.as_ref().map_or(&self.refusal, |fatal| &fatal.message);
        (!why.is_empty()).then_some(why)
    }

    pub fn refusing(why: &str) -> Vec<u8> {
        Greeting { refusal: why.into(), ..Greeting::default() }.to_frame()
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

#[cfg(test)]
mod tests {
    use super::*;
    use runnel_proto::{Code, Error};

    #[test]
    fn a_node_that_is_turned_away_as_a_client_would_be_reads_why() {
        let mut bytes = BytesMut::from(&fatal(Error::new(Code::LimitReached, "too slow"))[..]);
        let frame = frame::split(&mut bytes).unwrap().unwrap();
        let greeting: Greeting = frame::items(frame).next().unwrap().unwrap();
        assert_eq!(greeting.why_refused(), Some("too slow"));
    }
}
