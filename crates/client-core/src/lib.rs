//! All of the client's logic, without sockets, clocks or randomness.
//!
//! Most programs want `runnel_client::Client`, which drives a [`Machine`] on tokio. This crate is for
//! other runtimes and languages, and for simulation: the same inputs at the same times give the same outputs.
//!
//! A driver makes calls with [`Machine::call`] and [`Machine::call_hold`], reports what happens through
//! the `handle_*` methods, and after each input acts on [`Machine::poll_output`] until it is `None`. It
//! calls [`Machine::handle_timeout`] when [`Machine::poll_timeout`] says. [`Machine::join`] makes a member of a pool.
//! When it has passed a call's ending on to the application, it calls [`Machine::handle_reported`].
//!
//! ```
//! use std::time::Instant;
//! use runnel_client_core::{Config, Machine, Output};
//!
//! let config = Config { servers: vec!["10.0.0.1:7400".into()], ..Config::default() };
//! let mut machine = Machine::new(config, [7; 16], Instant::now()).unwrap();
//! let Some(Output::Connect { connection, .. }) = machine.poll_output() else { panic!() };
//! machine.handle_connected(connection);
//! assert_eq!(machine.poll_output(), Some(Output::Transmit(connection)));
//! assert!(machine.poll_transmit(connection).unwrap().starts_with(b"RUNNELC"));
//! ```
//!
//! `docs/reference/protocol.md` gives the rules that it follows.

#![deny(missing_docs)]

mod agenda;
mod call;
mod call_queue;
mod channel;
mod commits;
mod config;
mod connection;
mod connections;
mod fallback;
mod hold;
mod machine;
mod member;
mod message;
mod operation;
mod outcome;
mod pipelines;
mod pool;
mod reach;
mod rounds;
mod salt;
mod session;
mod sessions;
pub mod throttle;
mod time;
mod tokens;

pub use agenda::{CallId, ConnectionId, Ending, HoldId, MemberId, Output, TailId, WriterId};
pub use call::SnapshotPart;
pub use channel::{Channel, keep_invalid};
pub use config::{Access, Config, Secret};
pub use hold::Preview;
pub use machine::{Location, Machine, Stats, TailEvent, Until};
pub use message::{ANY_GENERATION, Held, HoldEvent, Message, Page, Start};
pub use operation::{HoldOperation, LeaseOperation, Operation, Suspension, has_bare_position};
pub use outcome::{Failure, Outcome, Reply};
pub use pipelines::Sender;
pub use pool::{Lent, Pool};
pub use time::Instant;
