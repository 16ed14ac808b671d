//! The client on tokio: a [`Machine`](crate::protocol::Machine) behind one lock, a task for each
//! connection, and one more task for the timers.
//!
//! The application's own threads run the machine, so a call wakes nobody but the connection that carries
//! it, and a delivery nobody but its reader. No rule of the protocol is decided here.

mod appends;
mod client;
mod clock;
mod driver;
mod handle;
mod hold;
mod inbox;
mod lease;
mod listing;
mod node;
mod pace;
mod pending;
mod pool;
mod provider;
mod shared;
mod socket;
mod stream;
mod survey;
mod tail;
mod turns;
mod waiters;
mod writer;

pub use appends::PendingAppends;
pub use client::{Builder, Client};
pub use hold::{Hold, Holder};
pub use inbox::{Event, Inbox};
pub use lease::Lease;
pub use listing::Listing;
pub use node::{BackupConnection, node_status, vouch};
pub use pending::Pending;
pub use pool::{Loan, Worker};
pub use survey::{Report, Survey};
pub use tail::Tail;
pub use turns::{TurnsCall, TurnsLink};
pub use writer::Writer;
