//! How many reads one connection may have at the disk, and which of the others could get there in time.

use std::collections::VecDeque;
use std::time::Duration;

use runnel_model::read_queue::Length;
use runnel_model::time::Instant;
use runnel_proto::ShardId;

use super::{Deadline, Turn};

/// No read is refused for the length of its queue before reads have waited for so long without a break.
const EVIDENCE: Duration = Duration::from_secs(2);
/// A gap between the ends of two reads counts for no more than this or an earlier one, since one pause says little of the pace.
const USUAL_GAP: Duration = Duration::from_millis(250);
/// How often the reads that wait are looked through.
const REVIEW_PERIOD: Duration = Duration::from_millis(500);

/// What a read from disk is for. A connection has some slots for each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadKind {
    /// A hold, a lease or a follow that tails a channel, if it is nearly caught up.
    Near,
    /// A `read`, a `list`, or a follow that loads what a channel has, by its [`Length`]. None waits for a longer one, even if an
    /// HTTP server makes all its callers' reads on one connection.
    SmallPage,
    ShortPage,
    LongPage,
    /// A hold, or a follow that tails a channel, if it is far behind.
    Backlog,
}

impl ReadKind {
    pub(super) const ALL: [ReadKind; 5] =
        [ReadKind::Near, ReadKind::SmallPage, ReadKind::ShortPage, ReadKind::LongPage, ReadKind::Backlog];

    pub fn page(length: Length) -> ReadKind {
        match length {
            Length::Small => ReadKind::SmallPage,
            Length::Short => ReadKind::ShortPage,
            Length::Long => ReadKind::LongPage,
        }
    }

    /// Whether a caller waits for all of it. The others take their messages in slices of any size.
    pub fn is_page(self) -> bool {
        !matches!(self, ReadKind::Near | ReadKind::Backlog)
    }

    /// How many such reads one connection may have under way.
    pub(super) fn slots(self) -> u32 {
        if self.is_page() { 4 } else { 16 }
    }
}

/// What becomes of a read that needs the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    Granted,
    /// Its turn is served again once a slot is free, or once it cannot get one in time.
    Waits,
    TooLate,
}

/// How fast reads have ended since others began to wait for their slots.
#[derive(Clone, Copy)]
struct Backlog {
    span: Duration,
    ended: u32,
    last_end: Instant,
    longest_gap: Duration,
    reviewed_at: Instant,
}

/// A connection's reads of one kind.
#[derive(Default)]
pub(super) struct Slots {
    pub taken: u32,
    pub waiting: VecDeque<(ShardId, (Turn, Deadline))>,
    backlog: Option<Backlog>,
}

impl Backlog {
    /// Whether a read with so many ahead of it would get its slot only after its deadline.
    fn is_too_late(self, ahead: usize, deadline: Deadline, now: Instant) -> bool {
        self.span >= EVIDENCE
            && deadline.is_within(self.span.mul_f64(ahead as f64 / f64::from(self.ended)), now)
    }
}

impl Slots {
    /// For a read that has found no free slot, and must begin by `deadline`.
    pub fn wait(&mut self, shard: ShardId, turn: Turn, deadline: Deadline, now: Instant) -> Claim {
        if self.waiting.is_empty() {
            self.backlog = Some(Backlog {
                span: Duration::ZERO,
                ended: 0,
                last_end: now,
                longest_gap: USUAL_GAP,
                reviewed_at: now,
            });
        } else if self
            .backlog
            .is_some_and(|it| it.is_too_late(self.waiting.len() + self.taken as usize, deadline, now))
        {
            return Claim::TooLate;
        }
        self.waiting.push_back((shard, (turn, deadline)));
        Claim::Waits
    }

    /// Notes that a read has had its result. The turns of those that cannot get a slot in time go to `ready`, to be refused.
    pub fn note_end(&mut self, ready: &mut VecDeque<(ShardId, Turn)>, now: Instant) {
        let Some(backlog) = self.backlog.as_mut().filter(|_| !self.waiting.is_empty()) else { return };
        backlog.ended += 1;
        let gap = now.since(std::mem::replace(&mut backlog.last_end, now));
        backlog.span += gap.min(backlog.longest_gap);
        backlog.longest_gap = backlog.longest_gap.max(gap);
        if now < backlog.reviewed_at + REVIEW_PERIOD {
            return;
        }
        backlog.reviewed_at = now;
        if backlog.span >= 2 * EVIDENCE {
            (backlog.span, backlog.ended) = (backlog.span / 2, backlog.ended.div_ceil(2));
        }
        // The disk may yet get faster, so a read that waits already keeps its place unless twice the pace would not do.
        let mut ahead = 0;
        self.waiting.retain(|&(shard, (turn, deadline))| {
            let is_kept = !backlog.is_too_late(ahead / 2, deadline, now);
            ahead += usize::from(is_kept);
            ready.extend((!is_kept).then_some((shard, turn)));
            is_kept
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wait(slots: &mut Slots, millis: u64, timeout: u32) -> Claim {
        let now = Instant::from_millis(millis);
        slots.wait(ShardId(1), Turn::Page { number: 0 }, Deadline::new(now, timeout), now)
    }

    /// A read ends every 100 ms. Gives how many of those that waited are to be refused.
    fn serve(slots: &mut Slots, until_millis: u64) -> usize {
        let mut ready = VecDeque::new();
        for millis in (100..=until_millis).step_by(100) {
            slots.note_end(&mut ready, Instant::from_millis(millis));
            slots.waiting.pop_front();
        }
        ready.len()
    }

    #[test]
    fn a_read_is_refused_at_once_only_if_a_lasting_queue_is_longer_than_its_timeout() {
        let mut slots = Slots::default();
        assert!((0..100).all(|_| wait(&mut slots, 0, 20_000) == Claim::Waits));
        assert_eq!(serve(&mut slots, 2_000), 0);
        let claims = [7_000, 9_000, 0].map(|timeout| wait(&mut slots, 2_000, timeout));
        assert_eq!(claims, [Claim::TooLate, Claim::Waits, Claim::Waits]);
    }

    #[test]
    fn one_pause_refuses_no_read() {
        let (mut slots, mut ready) = (Slots::default(), VecDeque::new());
        assert!((0..300).all(|_| wait(&mut slots, 0, 10_000) == Claim::Waits));
        slots.note_end(&mut ready, Instant::from_millis(2_200));
        assert_eq!((ready.len(), wait(&mut slots, 2_200, 10_000)), (0, Claim::Waits));
    }

    #[test]
    fn the_hopeless_part_of_a_burst_is_refused_as_soon_as_the_pace_is_known() {
        let mut slots = Slots::default();
        assert!((0..1_000).all(|_| wait(&mut slots, 0, 10_000) == Claim::Waits));
        assert_eq!(serve(&mut slots, 2_000), 1_000 - 19 - 160);
    }
}
