//! Moments.

/// A reading of the node's monotonic clock.
pub type Instant = std::time::Duration;
