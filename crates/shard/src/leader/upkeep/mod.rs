//! What a leader does that no client's call waits for directly: changes of topics, passes over channels, packs and the clock.

pub(super) mod archiving;
pub(super) mod deaths;
pub(super) mod discounts;
pub(super) mod leaps;
pub(super) mod recount;
pub(super) mod restamp;
pub(super) mod stored_count;
pub(super) mod sweep;
pub(super) mod topics;
pub(super) mod verdicts;
