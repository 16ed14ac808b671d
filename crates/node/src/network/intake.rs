//! Bounds the memory of the frames that have partly arrived, so that every frame which is begun can be finished.
//!
//! 1. A frame's first four bytes give its length. A large one is read on only once all of that has been [reserved](Reservation).
//! 2. The others wait, unread in their sockets, and are admitted in order as room comes free. Their clients hear pongs meanwhile.
//! 3. Some room is kept for subjects that have reserved little, so one that sends slowly delays only itself.
//! 4. While frames wait, an admitted one that has stopped arriving loses its connection.
//!
//! Small frames, and what was read of a large one before it had to wait, share the rest of the budget. Reads shrink
//! when that gets short, so it takes thousands of connections to fill it. Only then is one closed that has not stalled.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use runnel_engine::Node;
use runnel_model::ids::SubjectId;
use runnel_model::shares::Shares;
use runnel_proto::{Code, Error, frame};

use super::buffered::order_of_closing;
use super::connection::{Connection, Party};
use super::{Network, READ_BYTES};
use crate::Limits;
use crate::limits::Share;

/// A frame up to this size needs no reservation. While memory is short, a read takes no more than this beyond a reserved frame.
const SMALL_FRAME_BYTES: usize = 4 << 10;
/// A client's batch of small calls is never larger. Such frames have some room that larger ones leave them.
const BATCH_BYTES: usize = 512 << 10;
/// A reserved frame of which nothing has come for this long has stalled. That outlasts three losses of one packet.
const STALL: Duration = Duration::from_secs(2);

/// What all workers know of the reservations.
pub(super) struct Intake {
    /// The most that may be reserved, and the largest frame.
    capacity: usize,
    frame_bytes: usize,
    reserved: Mutex<Shares>,
    /// How many frames are waiting. A new one does not overtake them, unless its subject is modest.
    waiting: AtomicUsize,
    /// A waiting frame may fit by now.
    has_changed: AtomicBool,
}

/// Room for one whole frame, until it is dropped.
pub(super) struct Reservation {
    intake: Arc<Intake>,
    subject: SubjectId,
    pub bytes: usize,
}

/// Counts a frame among those that wait, until it is dropped.
pub(super) struct Wait {
    intake: Arc<Intake>,
    since: Instant,
    bytes: usize,
}

/// Where a connection's unfinished frame stands.
#[derive(Default)]
pub(super) enum Admission {
    /// There is none, or it is small.
    #[default]
    NotNeeded,
    Waiting(Wait),
    Reserved(Reservation),
}

impl Intake {
    pub fn new(limits: &Limits) -> Arc<Intake> {
        Arc::new(Intake {
            capacity: (limits.half_sent_bytes / 4 * 3).max(2 * limits.frame_bytes),
            frame_bytes: limits.frame_bytes,
            reserved: Mutex::default(),
            waiting: AtomicUsize::new(0),
            has_changed: AtomicBool::new(false),
        })
    }

    /// Whether the control step should look for waiting frames that fit.
    pub fn may_admit(&self) -> bool {
        self.waiting.load(Relaxed) > 0 && self.has_changed.load(Relaxed)
    }

    /// Reserves room for a frame, if there is enough. With `is_behind`, an earlier frame is waiting for room.
    fn reserve(self: &Arc<Self>, subject: SubjectId, bytes: usize, is_behind: bool) -> Option<Reservation> {
        let mut reserved = self.reserved.lock();
        let for_greedy = self.capacity - self.frame_bytes.max(self.capacity / 8);
        let limit = match bytes {
            _ if reserved.of(subject) + bytes <= self.frame_bytes => self.capacity,
            ..=BATCH_BYTES => for_greedy,
            _ if is_behind => 0,
            _ => for_greedy - self.capacity / 8,
        };
        (reserved.total() + bytes <= limit).then(|| {
            reserved.count(subject, bytes as isize);
            Reservation { intake: self.clone(), subject, bytes }
        })
    }

    fn wait(self: &Arc<Self>, bytes: usize, now: Instant) -> Wait {
        self.waiting.fetch_add(1, Relaxed);
        Wait { intake: self.clone(), since: now, bytes }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.intake.reserved.lock().count(self.subject, -(self.bytes as isize));
        self.intake.has_changed.store(true, Relaxed);
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        self.intake.waiting.fetch_sub(1, Relaxed);
    }
}

impl Connection {
    fn subject(&self) -> SubjectId {
        self.share.as_ref().map_or(SubjectId::NO_TOKEN, Share::subject)
    }

    /// Whether nothing may be read from it until the node has dealt with a frame, or has made room for one.
    pub(super) fn is_held_back(&self) -> bool {
        self.rest.is_some() || matches!(self.admission, Admission::Waiting(_))
    }

    /// Takes the reservation of the frame that has just been completed.
    pub(super) fn take_reservation(&mut self) -> Option<Reservation> {
        match std::mem::take(&mut self.admission) {
            Admission::Reserved(reservation) => Some(reservation),
            _ => None,
        }
    }

    /// Reserves room for a client's unfinished frame, or has it wait. Call it after the whole frames have been taken.
    pub(super) fn seek_admission(&mut self, intake: &Arc<Intake>, now: Instant) {
        if let (Admission::NotNeeded, None) = (&self.admission, &self.rest)
            && let Some(bytes) =
                frame::claimed_length(&self.link.received).filter(|&it| it > SMALL_FRAME_BYTES)
        {
            self.admission = match intake.reserve(self.subject(), bytes, intake.waiting.load(Relaxed) > 0) {
                Some(reservation) => Admission::Reserved(reservation),
                None => Admission::Waiting(intake.wait(bytes, now)),
            };
        }
    }
}

impl Network {
    /// The part of the budget for what has no reservation.
    pub(super) fn room_for_unreserved(&self) -> usize {
        self.limits.half_sent_bytes / 4
    }

    /// How much one read may take from a connection that has proved who it is.
    pub(super) fn read_size(&self, connection: &Connection) -> usize {
        let is_short = self.totals.half_sent.get() > self.room_for_unreserved() / 4;
        match &connection.admission {
            _ if !is_short || matches!(connection.party, Party::Node(_)) => READ_BYTES,
            Admission::Reserved(frame) => READ_BYTES
                .min((frame.bytes + SMALL_FRAME_BYTES).saturating_sub(connection.link.received.len())),
            _ => SMALL_FRAME_BYTES,
        }
    }

    /// Reserves room for the waiting frames that fit, oldest first, and leaves their connections for their workers to read.
    pub(super) fn admit_waiting(&mut self) {
        if !self.intake.may_admit() {
            return;
        }
        self.intake.has_changed.store(false, Relaxed);
        let waiting = self.connections.iter_mut().filter_map(|(key, it)| match &it.admission {
            Admission::Waiting(wait) => Some((wait.since, key, wait.bytes)),
            _ => None,
        });
        let (mut waiting, mut is_behind) = (Vec::from_iter(waiting), false);
        waiting.sort_unstable();
        for (_, key, bytes) in waiting {
            let connection = self.connections.at(key);
            let Some(reservation) = self.intake.reserve(connection.subject(), bytes, is_behind) else {
                is_behind = true;
                continue;
            };
            (connection.admission, connection.read_at) = (Admission::Reserved(reservation), self.now);
            connection.count_half_sent(0, self.now, &self.totals);
            self.left_admitted.push(key);
        }
    }

    /// Closes the connections whose reserved frames have stalled, if others are waiting for the room.
    pub(super) fn close_stalled(&mut self, broker: &mut Node) {
        if self.intake.waiting.load(Relaxed) == 0 {
            return;
        }
        // One that is queued has bytes which its worker has yet to read.
        let has_stalled = |it: &Connection| {
            matches!(it.admission, Admission::Reserved(_)) && !it.queued && self.now >= it.read_at + STALL
        };
        for key in self.connections.keys_where(has_stalled) {
            let why =
                "the connection's frame has stopped arriving, while others wait for --max-half-sent-bytes";
            self.refuse(key, Error::new(Code::Overloaded, why), broker);
        }
        // A frame that others were behind may have gone, or room have come free just as one began to wait.
        self.intake.has_changed.store(true, Relaxed);
    }

    /// Whether what has no reservation takes more than its part of the budget, and more than reservations leave.
    pub(super) fn has_too_much_unreserved(&self) -> bool {
        let unreserved = self.totals.half_sent.get();
        unreserved > self.room_for_unreserved()
            && unreserved + self.intake.reserved.lock().total() > self.limits.half_sent_bytes
    }

    /// Closes connections without a reservation if those have too much, and enough of them that this is seldom needed.
    pub(super) fn shed_half_sent(&mut self, broker: &mut Node) {
        if !self.has_too_much_unreserved() {
            return;
        }
        let enough = self.totals.half_sent.get() / 8 * 7;
        let holders = self.connections.iter_mut().filter(|(_, it)| it.half_sent > 0);
        let holders = holders.map(|(key, it)| (it.half_sent, it.is_welcomed.then(|| it.subject()), key));
        for key in order_of_closing(holders.collect()) {
            if self.totals.half_sent.get() <= enough {
                break;
            }
            let why =
                "the beginnings of frames have filled --max-half-sent-bytes, and its subject has the most";
            self.refuse(key, Error::new(Code::Overloaded, why), broker);
        }
    }
}

#[cfg(test)]
mod tests {
    use runnel_proto::limits::MAX_FRAME_BYTES;

    use super::*;

    const ALICE: SubjectId = SubjectId(1);
    const MALLORY: SubjectId = SubjectId(2);

    fn intake(mebibytes: usize) -> Arc<Intake> {
        Intake::new(&Limits { half_sent_bytes: mebibytes << 20, ..Limits::default() })
    }

    fn take_all(intake: &Arc<Intake>, subject: SubjectId, bytes: usize) -> Vec<Reservation> {
        std::iter::from_fn(|| intake.reserve(subject, bytes, false)).collect()
    }

    #[test]
    fn whatever_one_subject_reserves_the_largest_frame_of_another_fits() {
        for intake in [8, 16, 44, 256].map(intake) {
            let sizes = [MAX_FRAME_BYTES, 1 << 20, BATCH_BYTES, SMALL_FRAME_BYTES + 1];
            let hoard = sizes.map(|bytes| take_all(&intake, MALLORY, bytes));
            let alice = intake.reserve(ALICE, MAX_FRAME_BYTES, true);
            assert!(alice.is_some() && intake.reserved.lock().total() <= intake.capacity);
            drop((hoard, alice));
            assert_eq!(intake.reserved.lock().total(), 0);
        }
    }

    #[test]
    fn a_subject_s_large_frames_keep_their_order_and_leave_room_for_its_batches() {
        let intake = intake(44);
        let mut large = take_all(&intake, ALICE, 1 << 20);
        assert_eq!((large.len(), take_all(&intake, ALICE, 256 << 10).len()), (24, 19));
        large.pop();
        assert!(intake.reserve(ALICE, 1 << 20, true).is_none());
        assert!(intake.reserve(ALICE, 1 << 20, false).is_some());
    }
}
