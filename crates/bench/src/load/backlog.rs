//! Measures how long a channel takes to deliver the messages that were waiting for an attach, or for the end
//! of a suspension or back-off.

use runnel_client::Position;

use crate::measure::Tally;
use crate::time::Moment;

/// The event that made a [`Backlog`] deliverable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Release {
    Attach,
    EndOfPause,
}

/// Messages that were waiting on one channel when a hold began or a pause ended.
#[derive(Clone, Copy, Debug)]
pub struct Backlog {
    /// The position of the last message that was waiting.
    pub last: Position,
    released_by: Release,
    released_at: Moment,
    first_was_delivered: bool,
}

impl Backlog {
    pub fn new(released_by: Release, released_at: Moment, last: Position) -> Backlog {
        Backlog { last, released_by, released_at, first_was_delivered: false }
    }

    /// Records the wait for a delivered message, if it is the backlog's first or last.
    pub fn time_delivery(&mut self, position: Position, now: Moment, tally: &mut Tally) {
        let wait = now.since(self.released_at);
        let is_first = !std::mem::replace(&mut self.first_was_delivered, true);
        let is_last = position >= self.last;
        match self.released_by {
            Release::Attach if is_first => tally.resume.record(wait),
            Release::Attach if is_last => tally.backlog.record(wait),
            Release::Attach => {}
            Release::EndOfPause => {
                if is_first {
                    tally.wake.record(wait);
                }
                if is_last {
                    tally.wake_backlog.record(wait);
                }
            }
        }
    }

    /// Call this if the run ends before the last message is delivered. A channel that never caught up after
    /// its pause has an infinite wait.
    pub fn time_unfinished(&self, tally: &mut Tally) {
        if self.released_by == Release::EndOfPause {
            tally.wake_backlog.begin();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::measure::NEVER_MS;

    #[test]
    fn a_channel_has_resumed_only_when_its_last_waiting_message_is_delivered() {
        let position = |seq| Position { life: 1, seq };
        let mut tally = Tally::default();
        let mut backlog = Backlog::new(Release::EndOfPause, Moment::from_millis(1_000), position(5));
        for seq in 1..=5 {
            backlog.time_delivery(position(seq), Moment::from_millis(1_000 + 10 * seq), &mut tally);
        }
        assert_eq!(tally.wake.quantile_ms(1.0).map(f64::floor), Some(10.0));
        assert_eq!(tally.wake_backlog.quantile_ms(1.0).map(f64::floor), Some(50.0));
        assert_eq!((tally.wake.count(), tally.wake_backlog.count()), (1, 1));

        Backlog::new(Release::EndOfPause, Moment(0), position(5)).time_unfinished(&mut tally);
        assert_eq!(tally.wake_backlog.quantile_ms(1.0), Some(NEVER_MS));
    }
}
