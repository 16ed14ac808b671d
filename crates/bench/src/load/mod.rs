//! The load: simulated agent servers, on a few threads that share nothing on a message's path.
//!
//! A thread, or worker, owns some of the agents and some of the channels, and a channel is only ever used
//! by that worker's agents. So the broker sees senders and holders that are different clients on different
//! connections, while everything known about a channel is in one place and needs no lock.
//!
//! - `state` and `worker` are what a worker keeps, and `drive` is its loop.
//! - `activities` and `conversations` decide what to do when. `chores` preloads and reads back.
//! - `calls` makes the calls. `answers`, `holds` and `loans` take what comes back to the audit and the tally.

mod activities;
mod agents;
mod answers;
mod backlog;
mod calls;
mod chores;
mod conversations;
mod drive;
mod holds;
mod loans;
mod recorder;
mod state;
mod timer;
mod worker;

pub use drive::work;
