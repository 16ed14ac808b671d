//! The state machine against scripted nodes, on a clock that moves only when a test says so.

mod calls;
mod closure;
mod connections;
mod copies;
mod follows;
mod holds;
mod hosts;
mod members;
mod merging;
mod order;
mod pools;
mod relays;
mod routing;
mod sends;
mod spacing;
mod splits;
mod stage;
mod tails;
mod writers;
