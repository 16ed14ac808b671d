//! Spaces out the writes on one connection, while [`Event.spacing`](crate::wire::event::Kind::Spacing) asks for that.
//!
//! Time is cut into slots, and a connection has one write in each. So the first write after a lull leaves at once. The others
//! leave when a slot begins, together with those of the machine's other connections that count from the same moment.

use std::time::Duration;

/// No node asks for more, and a client waits no longer whatever it is asked.
pub const LONGEST: Duration = Duration::from_millis(12);

/// Its times count from any moment, such as the Unix epoch.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spacing {
    slot: Duration,
    written_at: Option<Duration>,
}

impl Spacing {
    pub fn slot(&self) -> Duration {
        self.slot
    }

    /// With zero, no write waits.
    pub fn set_slot(&mut self, slot: Duration) {
        self.slot = slot.min(LONGEST);
    }

    /// How long a write must still wait.
    pub fn wait(&self, now: Duration) -> Duration {
        let Some(passed) = now.as_nanos().checked_rem(self.slot.as_nanos()) else { return Duration::ZERO };
        let passed = Duration::from_nanos(passed as u64);
        let is_used = self.written_at.is_some_and(|at| (now - passed..=now).contains(&at));
        if is_used { self.slot - passed } else { Duration::ZERO }
    }

    /// Uses up the present slot.
    pub fn note_write(&mut self, now: Duration) {
        self.written_at = Some(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn only_a_slot_s_later_writes_wait_and_only_until_it_ends() {
        let mut spacing = Spacing::default();
        spacing.note_write(3 * MS);
        assert_eq!(spacing.wait(4 * MS), Duration::ZERO);
        spacing.set_slot(10 * MS);
        assert_eq!([3, 9, 10, 55].map(|now| spacing.wait(now * MS).as_millis()), [7, 1, 0, 0]);
    }

    #[test]
    fn neither_a_long_slot_nor_a_clock_that_goes_back_holds_a_write_up() {
        let mut spacing = Spacing::default();
        spacing.set_slot(Duration::MAX);
        spacing.note_write(10 * LONGEST);
        assert_eq!([10, 1].map(|slots| spacing.wait(slots * LONGEST)), [LONGEST, Duration::ZERO]);
    }
}
