//! Faults: planned from the seed, and for nodes carried out on a local cluster and undone.

pub mod availability;
mod changes;
mod director;
mod disturbance;
mod errand;
mod gray;
mod harm;
pub mod network;
mod operator;
pub mod outside;
mod placement;
mod plan;
mod stutter;

pub use director::Director;
pub use disturbance::Disturbance;
pub use errand::Errand;
pub use placement::{NodeShare, Placement, REPLICAS};
pub use plan::{Plan, Record};
