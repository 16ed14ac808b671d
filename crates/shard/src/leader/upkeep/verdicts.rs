//! Drops the verdicts on workers whose channels have expired, since a verdict keeps its channel's name on the disks.
//!
//! A deletion drops a channel's verdicts when it is applied. An expiry writes nothing, so the leader looks at their records in turn.

use std::time::Duration;

use runnel_model::summary::{Summary, Verdict};
use runnel_model::time::Instant;

use crate::leader::context::LeaderContext;
use crate::leader::pools::departures::Departures;
use crate::state::SlotId;
use crate::timer::Due;

/// The pause between two reviews. It is well within [`runnel_model::summary::DEAD_NAMES_LINGER`].
const PAUSE: Duration = Duration::from_secs(1);
/// So many records are loaded at once.
const MAX_PINNED: usize = 256;

#[derive(Default)]
pub struct VerdictReview {
    unreviewed: Vec<Verdict>,
    pinned: Vec<(SlotId, Verdict)>,
    next_at: Instant,
}

impl VerdictReview {
    pub fn due(&self, summary: &Summary) -> Due {
        if self.is_under_way() {
            Due::EveryTick
        } else if summary.verdicts.is_empty() {
            Due::Never
        } else {
            Due::AnyTickFrom(self.next_at)
        }
    }

    fn is_under_way(&self) -> bool {
        !self.unreviewed.is_empty() || !self.pinned.is_empty()
    }

    pub fn tick(&mut self, departures: &mut Departures, cx: &mut LeaderContext) {
        if !self.is_under_way() {
            self.unreviewed = cx.state.summary.verdicts.clone();
        }
        while self.pinned.len() < MAX_PINNED
            && let Some(verdict) = self.unreviewed.pop()
        {
            self.pinned.push((cx.state.table.pin(verdict.key()), verdict));
        }
        let loaded = Vec::from_iter(self.pinned.extract_if(.., |(slot, _)| cx.state.table.is_loaded(*slot)));
        for (slot, verdict) in loaded {
            if cx.state.record(slot).is_vacant() {
                departures.drop_verdict(verdict, cx);
            }
            cx.state.table.unpin(slot);
        }
        self.next_at = cx.now + PAUSE;
    }

    /// Call when the leadership ends.
    pub fn release_channels(&mut self, cx: &mut LeaderContext) {
        for (slot, _) in std::mem::take(self).pinned {
            cx.state.table.unpin(slot);
        }
    }
}
