//! The light generator, for millions of messages a second. It speaks `docs/reference/protocol.md` itself, but only the
//! part that sending, holding and committing need, so it costs a fraction of the client library.
//!
//! As in `load`, a thread owns some agents and some channels, and shares nothing on a message's path. Each
//! agent is a client of its own to the nodes, with a connection to each and a session in each shard.
//!
//! - `drive` is a thread's life and its loop. Once in each tick it reads, offers what is due, and writes.
//! - `worker` turns messages into calls, and takes what comes back to the audit and the tally.
//! - `session` numbers the calls, remembers them for a retry, and holds sends back under overload.
//! - `routing` keeps each session open at its shard's leader, over the sockets of `connection`.

mod connection;
mod drive;
mod routing;
mod session;
mod worker;

pub use drive::work;
