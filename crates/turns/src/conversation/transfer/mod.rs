//! Moves finished turns out of a cluster and into one, as JSON Lines. `docs/build/turns-export.md` describes the lines.
//!
//! | Module | Job |
//! |---|---|
//! | `line` | Writes a line, and reads and checks one |
//! | `export` | Gives the lines of conversations |
//! | `follow` | Gives the lines that the feed's events call for, which keep a standby up to date |
//! | `fence` | Keeps a follower's late lines out of a standby, also after a deletion |
//! | `offline` | Gives the lines of records that are at hand, as from a backup |
//! | `import` | Applies lines |
//! | `repeats` | Tells a repeated turn from a different one with its id |
//! | `records` | Stores imported turns as ordinary records, which earlier releases read too |

pub mod export;
pub mod fence;
pub mod follow;
pub mod import;
mod line;
pub mod offline;
mod records;
mod repeats;
