//! What each token's subject has lately stored through this node, so that the one that fills the disks is refused first.
//!
//! The disk does not say who wrote what, so each node counts what its own leaders accept, and forgets it over about an
//! hour. None of this is replicated, or outlasts the process. A subject that meets a new leader starts again, but with
//! a share that has shrunk with the room.
//!
//! Nor does the disk say whose data it has reclaimed. But all that a subject stores through this node is on this node's
//! disk. So a count keeps no more of each minute than the disk lost in that minute, and no more in all than it has lately
//! lost. A busy subject whose data goes as fast as it comes is then not refused on a well-filled disk. The
//! minute under way is judged likewise, by what the disk has lost since its best in that minute.

use std::time::Duration;

use runnel_model::ids::Map;
use runnel_model::time::Instant;
use runnel_proto::{Code, Error};

use super::Shared;

/// The counts lose a 64th in this time.
const FORGETTING_STEP: Duration = Duration::from_secs(60);
const FORGETTING_DIVISOR: u64 = 64;
/// After so many steps no count has anything left.
const MAX_STEPS: u32 = 4_096;
/// Beyond this many subjects, the half that has stored least is forgotten.
const MAX_SUBJECTS: usize = 1 << 14;
/// The log names each refused subject at most this often.
const WARNING_GAP: Duration = Duration::from_secs(60);
/// Status reports a refusal for this long.
const REFUSAL_LINGERS: Duration = Duration::from_secs(10);
/// An append may take this many times its size on disk. The rest is its excess, which is paced.
const FREE_GROWTH: u64 = 8;
const EXCESS_BYTES_PER_SECOND: u32 = 1 << 20;
/// An append's messages beyond so many are paced too, since each is work for every replica's engine.
const FREE_MESSAGES: u64 = 100;
const EXCESS_MESSAGES_PER_SECOND: u32 = 100_000;
/// A subject may be this far ahead of those paces, which is enough for the largest append.
const EXCESS_BURST: Duration = Duration::from_secs(4);

/// The two are counted apart, so that a subject whose sends are refused can still close channels and consume them.
#[derive(Clone, Copy)]
pub enum Stock {
    Messages,
    /// Records that are made or enlarged without a message.
    Records,
}

/// The size of an append's messages.
pub struct Bulk {
    pub messages: u64,
    /// The least that they take to upload.
    pub uploaded_bytes: u64,
    /// About what they take in the log and the index.
    pub stored_bytes: u64,
}

impl Bulk {
    /// How long its excess would take at the permitted pace.
    #[inline]
    fn excess_cost(&self) -> Duration {
        let bytes = self.stored_bytes.saturating_sub(FREE_GROWTH * self.uploaded_bytes);
        let messages = self.messages.saturating_sub(FREE_MESSAGES);
        (Duration::from_secs(bytes) / EXCESS_BYTES_PER_SECOND)
            .max(Duration::from_secs(messages) / EXCESS_MESSAGES_PER_SECOND)
    }
}

/// One worker's access to the node's [`Writers`]. While the disks are not short nobody is refused, so the worker counts
/// by itself and takes no lock.
#[derive(Default)]
pub struct WriterQuota {
    all: Shared<Writers>,
    /// What each subject has stored of each [`Stock`] that `all` does not have yet.
    unreported: Map<String, [u64; 2]>,
}

impl WriterQuota {
    pub fn for_worker(&self) -> WriterQuota {
        WriterQuota { all: self.all.clone(), unreported: Map::default() }
    }

    /// See [`Writers::admit`].
    #[inline]
    pub fn admit(
        &mut self,
        subject: &str,
        (stock, bytes): (Stock, u64),
        share: u64,
        now: Instant,
    ) -> Result<(), Error> {
        if share == u64::MAX {
            self.unreported.entry_ref(subject).or_default()[stock as usize] += bytes;
            return Ok(());
        }
        self.report(now);
        self.all.lock().admit(subject, (stock, bytes), share, now)
    }

    /// See [`Writers::pace`].
    pub fn pace(&mut self, subject: &str, bulk: Bulk, now: Instant) -> Result<(), Error> {
        if bulk.excess_cost().is_zero() { Ok(()) } else { self.all.lock().pace(subject, bulk, now) }
    }

    pub fn is_refusing(&self, now: Instant) -> bool {
        self.all.lock().is_refusing(now)
    }

    /// See [`Writers::forget`].
    pub fn forget(&mut self, free_bytes: u64, has_room: bool, now: Instant) {
        self.report(now);
        self.all.lock().forget(free_bytes, has_room, now);
    }

    /// Adds this worker's counts to the node's.
    pub fn report(&mut self, now: Instant) {
        for (subject, stored) in self.unreported.drain() {
            for stock in
                [Stock::Messages, Stock::Records].into_iter().filter(|&stock| stored[stock as usize] > 0)
            {
                let counted = self.all.lock().admit(&subject, (stock, stored[stock as usize]), u64::MAX, now);
                counted.expect("nothing is refused without a share");
            }
        }
    }
}

#[derive(Default)]
struct Account {
    /// For each [`Stock`].
    bytes: [u64; 2],
    /// The same at the last step of forgetting.
    bytes_at_step: [u64; 2],
    /// Nothing of a stock is forgotten while it is refused, or a pause would earn a new share.
    is_refused: [bool; 2],
    /// When its excess so far would have been stored at the permitted pace.
    excess_paid_at: Instant,
    next_warning_at: Instant,
}

impl Account {
    fn is_warning_due(&mut self, now: Instant) -> bool {
        let is_due = now >= self.next_warning_at;
        if is_due {
            self.next_warning_at = now + WARNING_GAP;
        }
        is_due
    }
}

/// See the module.
#[derive(Default)]
pub struct Writers {
    by_subject: Map<String, Account>,
    forgotten_at: Instant,
    /// The most that has lately been free on the disk. It sinks towards what is free now, as the counts do towards zero.
    most_free_bytes: u64,
    free_bytes_at_step: Option<u64>,
    most_free_bytes_in_step: u64,
    /// By how much less is free now. It is `None` while the disk is all but full, or has not reported.
    lost_in_this_step: Option<u64>,
    /// What has been admitted since the last look at the disk, and before that. The disk may not have it yet.
    unwritten_bytes: [u64; 2],
    refused_at: Option<Instant>,
}

impl Writers {
    /// Refuses `bytes` more if the subject would then have more than `share`. Otherwise it counts them.
    #[inline]
    pub fn admit(
        &mut self,
        subject: &str,
        (stock, bytes): (Stock, u64),
        share: u64,
        now: Instant,
    ) -> Result<(), Error> {
        let unwritten: u64 = self.unwritten_bytes.iter().sum();
        let most_in_step = self.lost_in_this_step.map_or(u64::MAX, |lost| lost.saturating_add(unwritten));
        let (account, at) = (self.account(subject), stock as usize);
        if account.bytes[at] + bytes > share && !account.is_refused[at] {
            account.bytes[at] = account.bytes[at].min(account.bytes_at_step[at].saturating_add(most_in_step));
        }
        account.is_refused[at] = account.bytes[at] + bytes > share;
        if !account.is_refused[at] {
            account.bytes[at] += bytes;
            self.unwritten_bytes[0] += bytes;
            return Ok(());
        }
        if account.is_warning_due(now) {
            let stored_bytes = account.bytes[at];
            tracing::warn!(
                subject,
                stored_bytes,
                share_bytes = share,
                "the disks are getting short, and a subject that has stored its share is refused; make room"
            );
        }
        self.refused_at = Some(now);
        let why = "the disks are getting short, and this token's subject has stored its share of the room that is \
                   left; its writes resume once there is more";
        Err(Error::new(Code::DiskFull, why))
    }

    /// Whether some subject has just been refused for its share.
    pub fn is_refusing(&self, now: Instant) -> bool {
        self.refused_at.is_some_and(|at| now < at + REFUSAL_LINGERS)
    }

    /// Paces appends of so many tiny messages that they take far more room or work than they took to upload.
    pub fn pace(&mut self, subject: &str, bulk: Bulk, now: Instant) -> Result<(), Error> {
        let cost = bulk.excess_cost();
        if cost.is_zero() {
            return Ok(());
        }
        let account = self.account(subject);
        let paid_at = account.excess_paid_at.max(now) + cost;
        if paid_at <= now + EXCESS_BURST {
            account.excess_paid_at = paid_at;
            return Ok(());
        }
        if account.is_warning_due(now) {
            tracing::warn!(subject, "a subject appends tiny messages faster than it may, and is refused");
        }
        let why = format!(
            "each second, a token's subject may append {EXCESS_MESSAGES_PER_SECOND} messages beyond the first \
             {FREE_MESSAGES} of each append, or store {EXCESS_BYTES_PER_SECOND} bytes beyond {FREE_GROWTH} times what \
             it uploads; slow down, or make fewer and larger messages"
        );
        Err(Error::new(Code::LimitReached, why))
    }

    /// Call at each tick. On a disk that is all but full nothing is forgotten, or a slow writer would fill it.
    pub fn forget(&mut self, free_bytes: u64, has_room: bool, now: Instant) {
        self.most_free_bytes = self.most_free_bytes.max(free_bytes);
        let free_before = self.free_bytes_at_step.get_or_insert(free_bytes);
        let steps = (now.since(self.forgotten_at).as_secs() / FORGETTING_STEP.as_secs()) as u32;
        self.forgotten_at += FORGETTING_STEP * steps;
        for _ in 0..if has_room { steps.min(MAX_STEPS) } else { 0 } {
            let lost_in_step = std::mem::replace(free_before, free_bytes).saturating_sub(free_bytes);
            let lost_lately = self.most_free_bytes - free_bytes;
            self.most_free_bytes -= lost_lately.div_ceil(FORGETTING_DIVISOR);
            self.by_subject.retain(|_, account| {
                for at in (0..2).filter(|&at| !account.is_refused[at]) {
                    let kept = account.bytes[at].min(account.bytes_at_step[at] + lost_in_step);
                    account.bytes[at] = lost_lately.min(kept - kept.div_ceil(FORGETTING_DIVISOR));
                }
                account.bytes_at_step = account.bytes;
                account.bytes != [0; 2] || account.excess_paid_at > now
            });
            self.most_free_bytes_in_step = 0;
        }
        self.most_free_bytes_in_step = self.most_free_bytes_in_step.max(free_bytes);
        self.lost_in_this_step = has_room.then_some(self.most_free_bytes_in_step - free_bytes);
        self.unwritten_bytes = [0, self.unwritten_bytes[0]];
    }

    #[inline]
    fn account(&mut self, subject: &str) -> &mut Account {
        if self.by_subject.len() > MAX_SUBJECTS {
            self.forget_the_smaller_half();
        }
        self.by_subject.entry_ref(subject).or_default()
    }

    #[cold]
    fn forget_the_smaller_half(&mut self) {
        let total = |account: &Account| account.bytes.iter().sum::<u64>();
        let mut totals: Vec<u64> = self.by_subject.values().map(total).collect();
        let median = *totals.select_nth_unstable(MAX_SUBJECTS / 2).1;
        self.by_subject.retain(|_, account| total(account) > median);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3_600);
    const FREE: u64 = 8 << 30;

    fn admits(writers: &mut Writers, subject: &str, bytes: u64, share: u64) -> bool {
        writers.admit(subject, (Stock::Messages, bytes), share, Instant::ZERO).is_ok()
    }

    #[test]
    fn a_steady_writer_goes_on_and_one_that_was_refused_gains_nothing_by_waiting() {
        const SHARE: u64 = 100 << 20;
        let mut writers = Writers::default();
        assert!(admits(&mut writers, "mallory", SHARE, SHARE));
        assert!(!admits(&mut writers, "mallory", 1, SHARE));
        for minute in 1..24 * 60 {
            writers.forget(FREE - (u64::from(minute) << 20), true, Instant::ZERO + FORGETTING_STEP * minute);
            assert!(admits(&mut writers, "agents", 1 << 20, SHARE));
        }
        assert!(!admits(&mut writers, "mallory", 1, SHARE));
        assert!(writers.admit("mallory", (Stock::Records, 1), SHARE, Instant::ZERO).is_ok());

        writers.forget(0, false, Instant::ZERO + 48 * HOUR);
        assert!(!admits(&mut writers, "agents", SHARE / 2, SHARE));
        assert!(["agents", "mallory"].iter().all(|subject| admits(&mut writers, subject, 1, u64::MAX)));
        writers.forget(0, true, Instant::ZERO + 96 * HOUR);
        assert!(writers.by_subject.is_empty());
    }

    #[test]
    fn a_busy_subject_whose_data_is_reclaimed_goes_on_and_the_one_that_fills_the_disk_is_refused() {
        // A third of 60,000 messages a second of 1 KiB.
        const EACH_SECOND: u64 = 20 << 20;
        let (mut writers, mut free, mut now) = (Writers::default(), FREE, Instant::ZERO);
        let mut second = |filled: u64| {
            now += Duration::from_secs(1);
            writers.forget(free, true, now);
            assert!(admits(&mut writers, "agents", EACH_SECOND, 8 * free), "refused after {now:?}");
            let is_admitted = admits(&mut writers, "mallory", filled, 8 * free);
            free -= if is_admitted { filled } else { 0 };
            is_admitted
        };
        assert!((0..24 * 3_600).all(|_| second(0)));
        assert!((0..30).any(|_| !second(256 << 20)));
        assert!((0..24 * 3_600).all(|_| !second(256 << 20)));
    }

    #[test]
    fn a_subject_that_fills_the_disk_over_many_minutes_is_refused_in_time() {
        let (mut writers, mut free, mut now) = (Writers::default(), FREE, Instant::ZERO);
        writers.forget(free, true, now);
        while admits(&mut writers, "mallory", 8 << 20, 8 * free) {
            (free, now) = (free - (8 << 20), now + Duration::from_secs(1));
            writers.forget(free, true, now);
        }
        assert!(free > FREE / 12, "{free} bytes are left");
    }

    #[test]
    fn a_subject_that_fills_room_which_has_just_come_back_is_refused_in_time() {
        let (mut writers, mut free) = (Writers::default(), FREE);
        writers.forget(FREE / 64, true, Instant::ZERO);
        writers.forget(free, true, Instant::ZERO);
        while admits(&mut writers, "mallory", 8 << 20, 8 * free) {
            free -= 8 << 20;
            writers.forget(free, true, Instant::ZERO);
        }
        assert!(free > FREE / 10, "{free} bytes are left");
    }

    /// This bug is open, and is among the known issues.
    #[test]
    #[should_panic(expected = "the honest subject is refused first")]
    fn a_subject_that_fills_the_disk_over_days_is_refused_before_a_busy_honest_one() {
        let (mut writers, mut free, mut now) = (Writers::default(), FREE, Instant::ZERO);
        loop {
            writers.forget(free, true, now);
            assert!(admits(&mut writers, "agents", 1 << 20, 8 * free), "the honest subject is refused first");
            if !admits(&mut writers, "mallory", 32 << 10, 8 * free) {
                break;
            }
            (free, now) = (free - (32 << 10), now + Duration::from_secs(1));
        }
    }

    /// This bug is open, and is among the known issues.
    #[test]
    #[should_panic(expected = "it is charged for the import")]
    fn a_busy_subject_is_not_charged_for_an_import_by_somebody_else() {
        let (mut writers, mut free) = (Writers::default(), FREE);
        for second in 0..180 {
            if second == 30 {
                free = FREE / 64;
            }
            writers.forget(free, true, Instant::from_secs(second));
            assert!(admits(&mut writers, "agents", 30 << 20, 8 * free), "it is charged for the import");
        }
    }

    #[test]
    fn appends_of_very_many_messages_are_paced_whatever_their_size() {
        let mut writers = Writers::default();
        let mut taken = |messages, now| {
            let bulk = || Bulk { messages, uploaded_bytes: 1 << 19, stored_bytes: 1 << 20 };
            (0..1_000).filter(|_| writers.pace("mallory", bulk(), now).is_ok()).count()
        };
        assert_eq!(
            [
                taken(10_000, Instant::ZERO + HOUR),
                taken(10_000, Instant::ZERO + HOUR + Duration::from_secs(1))
            ],
            [40, 10]
        );
        assert_eq!(taken(FREE_MESSAGES, Instant::ZERO + HOUR), 1_000);
    }

    #[test]
    fn a_crowd_takes_bounded_memory_and_does_not_hide_a_heavy_writer() {
        let mut writers = Writers::default();
        assert!(admits(&mut writers, "mallory", 1_000, 1_000));
        for number in 0..4 * MAX_SUBJECTS {
            assert!(admits(&mut writers, &number.to_string(), 100, 1_000));
            assert!(writers.by_subject.len() <= MAX_SUBJECTS + 1);
        }
        assert!(!admits(&mut writers, "mallory", 1, 1_000));
    }

    #[test]
    fn what_a_subject_has_stored_through_one_worker_counts_against_its_share_on_another() {
        let (mut first, now) = (WriterQuota::default(), Instant::ZERO);
        let mut second = first.for_worker();
        first.admit("alice", (Stock::Messages, 900), u64::MAX, now).unwrap();
        first.report(now);
        let results =
            [100, 1].map(|bytes| second.admit("alice", (Stock::Messages, bytes), 1_000, now).is_ok());
        assert_eq!(results, [true, false]);
    }
}
