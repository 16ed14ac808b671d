//! The Rust client for Runnel, a message broker in which every conversation has its own channel.
//!
//! ```no_run
//! # #[tokio::main] async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let client = runnel_client::Client::connect(["127.0.0.1:7400"]).await?;
//! client.send("chat-1", "hello").await?;
//! let mut hold = client.attach("chat-1").await?;
//! let message = hold.next().await?;
//! hold.commit(message.position).await?;
//! # Ok(()) }
//! ```
//!
//! One [`Client`] serves a whole process. It keeps one connection to each node that it needs, finds the
//! leaders, and carries calls and holds through failovers, so that a send takes effect once and a hold
//! sees neither a gap nor a repeat.
//!
//! # Calls
//!
//! A call takes its place in the order when its method is called, and returns a [`Pending`]. Await that,
//! or make more calls first: those on one channel take effect in the order in which they were made.
//! Every call ends by its deadline as ok, [refused](Failure::Refused) or [unknown](Failure::Unknown).
//!
//! Pipelined sends and appends leave no holes. If one is refused, the later ones to its channel are refused
//! with `EARLIER_SEND_REFUSED` until you have seen the refusal, so you can send them all again in order.
//! A send waits out an overload until its deadline. Later sends and deletes keep their place behind it, but
//! other calls, such as commits and reads, go ahead without it.
//!
//! To stream an answer, use a [`Writer`]. It paces you, and gives one outcome for all of its messages.
//!
//! # Holds
//!
//! [`Client::attach`] takes a channel from whoever held it, and gives a [`Hold`]: a stream of everything
//! after the committed position. A server with thousands of conversations need not have a task for each.
//! It can [tag](Pending::tag) its calls, and take all messages and outcomes from one [`Inbox`].
//!
//! [`Client::close_channel`] says that no more will come. The holder's stream then ends after the last message.
//!
//! # Pools
//!
//! [`Client::join`] makes a [`Worker`], which names no channels. It is lent those that have unread messages
//! and no holder, each as a [`Loan`] that ends when the channel is caught up.
//!
//! # Without tokio
//!
//! All of the logic is in [`protocol`], which does no IO.

#![deny(missing_docs)]

pub mod diagnosis;
mod runtime;

pub use bytes::Bytes;
pub use runnel_client_core as protocol;
pub use runnel_proto::wire::node_status::State as NodeState;
pub use runnel_proto::wire::replica_status::Role as ReplicaRole;
pub use runnel_proto::wire::{
    Append, Appended, Follow, Followed, Form, Producer, append::Mode as AppendMode, appended::Verdict,
    follow::Start as FollowStart, form::Expiry,
};
pub use runnel_proto::wire::{
    ChannelInfo, Cluster, Group, GroupInfo, Header, Member, NodeStatus, Paused, ReplicaStatus, Shard, Topic,
    TopicCensus, TopicChange,
};
pub use runnel_proto::{
    Code, Error, NEVER, NodeId, ParsePositionError, Position, ShardId, Token, limits, wire,
};
pub use runnel_tls::{Error as TlsError, Tls};

#[doc(inline)]
pub use protocol::{
    ANY_GENERATION, Channel, Failure, Held, HoldEvent, Lent, Location, Message, Outcome, Page, Pool, Reply,
    Start, Stats,
};
pub use runtime::{
    BackupConnection, Builder, Client, Event, Hold, Holder, Inbox, Lease, Listing, Loan, Pending,
    PendingAppends, Report, Survey, Tail, Worker, Writer, node_status, vouch,
};
#[doc(hidden)]
pub use {
    runnel_turns::{Event as TurnsEvent, export_records, outbox_number},
    runtime::{TurnsCall, TurnsLink},
};
