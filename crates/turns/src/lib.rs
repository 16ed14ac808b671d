//! Turns, written once for every language: the rules of a transcript, and all that a server does with them.
//!
//! | Folder | Job |
//! |---|---|
//! | `transcript` | What a conversation's records add up to. It is a pure function of those records. |
//! | `conversation` | Loading, watching, writing, listing, deleting, exporting and importing conversations |
//! | `server` | Answering turns: the pool, one loan's worker, and what a handler has written |
//! | `feed` | Reporting finished turns, trims and deletions, and consuming those reports |
//!
//! The last three are `async` code, but there is no runtime and no IO. The [`Engine`] polls their tasks, and turns
//! their calls into calls of a client's `Machine`. A host keeps only its public API and runs the handlers.
//! `docs/reference/turns-reference.md` describes the records, and `request.rs` what a host may ask.

#![deny(missing_docs)]

mod body;
mod conversation;
mod engine;
mod feed;
mod gaps;
mod io;
mod json;
mod patience;
mod request;
mod server;
mod topic;
mod transcript;
mod watched;

pub use conversation::transfer::offline::export_records;
pub use engine::Engine;
pub use feed::outbox::number_of as outbox_number;
pub use io::Event;
