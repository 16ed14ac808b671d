//! Short histories written by hand. Most are told twice: correctly, and with one violation planted.

mod calls;
mod holds;
mod lives;
mod messages;
mod pools;
mod recording;
mod story;
