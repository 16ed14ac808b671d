//! A connection that is meant for another node.

use runnel_proto::NodeId;
use runnel_proto::wire::{Hello, Request};

/// A connection that the driver is to relay.
#[derive(Debug)]
pub struct Relay {
    /// The member that the client wants. The driver must send nothing but `hello` until that node's `Welcome` has come.
    pub target: NodeId,
    /// The members that may relay the connection further, if this node cannot reach the target.
    pub second_relays: Vec<NodeId>,
    /// The first request for the target or for a second relay.
    pub hello: Hello,
    /// The requests that the client has sent behind its `Hello`.
    pub early: Vec<Request>,
}
