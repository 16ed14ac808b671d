//! The effects of an append, as `docs/reference/protocol.md` describes them.

use runnel_proto::wire::effects::Group;
use runnel_proto::wire::{Effects, Paused};

use super::channel::{Channel, Cursor};
use crate::coverage::Coverage;

impl Cursor {
    fn forget_failures(&mut self) {
        self.paused = Paused { suspended_until: self.paused.suspended_until, ..Paused::default() };
        self.deaths = 0;
    }

    /// Says whether a pause has ended.
    pub fn wake(&mut self, effects: &Effects) -> bool {
        let (Some(Group::Wake(wake)), before) = (effects.group, self.paused) else { return false };
        let was_crash_looping = self.is_crash_looping && self.deaths > 0;
        if self.committed < wake.through || self.committed + 1 == wake.also {
            self.drop_holder_s_suspension();
            if !wake.keeps_failures {
                self.forget_failures();
            }
        }
        was_crash_looping && self.deaths == 0
            || (before.parked, before.suspended_until) != (self.paused.parked, self.paused.suspended_until)
    }
}

impl Channel {
    /// `now` and `latest` are the earliest and the latest that the time can be.
    pub fn take_effects(
        &mut self,
        group: u32,
        effects: &Effects,
        (now, latest): (u64, u64),
        coverage: &mut Coverage,
    ) {
        let cursor = self.cursors.get_mut(&group).expect("the append was accepted");
        if cursor.wake(effects) {
            coverage.reach("pauses_ended_by_appends");
        }
        match effects.group {
            Some(Group::SuspendFor(span)) => {
                super::replay::suspend(cursor, span.saturating_add(latest + 1), None, false, now);
                coverage.reach("suspensions_by_appends");
            }
            Some(Group::Commit(_)) if cursor.hold.is_none() => {
                cursor.committed = self.life.last;
                cursor.forget_failures();
                coverage.reach("commits_by_appends");
            }
            _ => {}
        }
        if effects
            .trim_through
            .is_some_and(|through| through.life == self.life.number && self.life.trim(through.seq))
        {
            coverage.reach("histories_trimmed");
        }
    }
}
