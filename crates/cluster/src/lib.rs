//! What concerns whole nodes, and no channel. Nothing here does IO or reads a clock.
//!
//! - [`control`] and [`placement`]: the cluster's description, and how it changes.
//! - [`peer`]: what nodes say to each other.
//! - [`clock`]: the time that the nodes agree on.
//! - [`witness`] and [`excuse`]: how a node learns that its disk is old.
//! - [`identity`]: how a machine learns that it has missed a restore or a salvage.

pub mod clock;
pub mod control;
pub mod excuse;
pub mod identity;
pub mod packing;
pub mod peer;
pub mod placement;
pub mod quotas;
pub mod witness;
