//! The history format, and the judge of a history against Runnel's promises.
//!
//! A [`history`] is what clients asked and got back. [`check`] judges one in memory and
//! [`check_files`] one on disk. A violation is reported only if no order of the concurrent calls, and no
//! fate of the unknown ones, explains what was seen. `docs/internals/history.md` says what a history cannot show.
//!
//! No promise relates two channels, so each is judged alone: `facts` works out what must and what may
//! have been true of it at each moment, and `rules` holds every answer and delivery against that.

pub mod availability;
mod facts;
mod files;
mod flaw;
pub mod history;
mod judge;
mod ledger;
mod promise;
mod report;
mod rules;
mod tally;
mod timeline;

pub use files::{FileError, check_files};
pub use judge::check;
pub use promise::Promise;
pub use report::{Report, Status, Verdict, Violation};
