//! One pass over the log, in its own order, for all of a node's exports together.
//!
//! The shards' messages are finely interleaved, so no export could read its own at the disk's speed, in any order.
//!
//! 1. An export joins as a [`Rider`], with a [`Checklist`] and the segments that exist.
//! 2. Whichever export has an empty inbox drives the scan. It picks the next segment that it has yet to visit, and takes along
//!    all others that have yet to.
//! 3. The segment's contents say where their messages lie. Those are read, ticked off, and put into their inboxes.
//!    Each driver takes the next span and reads it by itself, so the scan uses as many threads as the exports have.
//! 4. A full inbox halts the scan, so that the riders stay together. A rider that leaves it full is left behind, and
//!    visits what it has missed later.
//!
//! The scan promises nothing. It passes over what is damaged or has been moved, and the export then finds each message that
//! has no tick by its position.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard, RwLock};
use runnel_model::ids::SpaceId;
use runnel_model::message::Location;
use runnel_proto::Position;

use super::checklist::{Checklist, Line};
use crate::blocks::{Block, MAX_PLAIN_BYTES};
use crate::catalog::Catalog;
use crate::contents::{self, EncodedPiece, Item};
use crate::error::Error;
use crate::ledger::View;
use crate::parts::Parts;
use crate::read::Verified;
use crate::read_ahead::{MAX_SPAN_BYTES, ReadAhead, SpanRead};
use crate::segments::SegmentId;

/// A rider is left behind once it has halted the scan for this long.
const HALT_TIME: Duration = Duration::from_secs(1);
/// Or once each of the others has sent this many short chunks because of it.
const HALT_CHUNKS: usize = 32;
/// A span ends with a block once it has so many places. Unpacked, it is then no larger than any other span.
const PLACES_PER_SPAN_OF_BLOCKS: usize = (MAX_SPAN_BYTES / MAX_PLAIN_BYTES) as usize;

/// See the module.
#[derive(Default)]
pub struct Scan {
    riders: Mutex<Vec<Weak<Rider>>>,
    /// Taken before any other lock of this module.
    progress: Mutex<Progress>,
    /// Shared by the drivers that have a [`Portion`].
    reading: RwLock<()>,
}

/// One export's part in the scan.
pub struct Rider {
    space: SpaceId,
    state: Mutex<RiderState>,
}

#[derive(Default)]
struct RiderState {
    checklist: Checklist,
    /// A segment stays here until all of its portions have been handed out.
    unvisited: BTreeSet<SegmentId>,
    inbox: VecDeque<Found>,
    inbox_bytes: usize,
    /// Until it next takes a message.
    is_left_behind: bool,
}

/// A message that is intact, and was on its rider's checklist.
pub struct Found {
    pub position: Position,
    pub is_unread: bool,
    pub message: Verified,
}

#[derive(Default)]
struct Progress {
    /// The one that is being visited, or was last.
    segment: SegmentId,
    visit: Option<Visit>,
}

struct Visit {
    /// `None` for one that has been left behind.
    riders: Vec<Option<Arc<Rider>>>,
    /// `None` once all have been listed in `wanted`.
    pieces: Option<Box<dyn Iterator<Item = Result<EncodedPiece, Error>> + Send>>,
    /// Each with its rider's place in `riders`.
    wanted: VecDeque<(Item, Line, usize)>,
    read_ahead: ReadAhead,
    halt: Option<Halt>,
}

struct Halt {
    since: Duration,
    short_chunks: usize,
}

/// One span of a visit, with the messages that are wanted there.
struct Portion {
    read: SpanRead,
    wanted: Vec<(Item, Line, usize)>,
    riders: Vec<Option<Arc<Rider>>>,
}

/// What one step of a visit came to.
enum Step {
    Listed,
    Read(Portion),
    Halted,
    Ended,
}

impl Rider {
    /// The next message in its inbox.
    pub fn take(&self) -> Option<Found> {
        let state = &mut *self.state.lock();
        state.is_left_behind = false;
        state.inbox.pop_front().inspect(|found| state.inbox_bytes -= found.message.0.len())
    }

    pub fn inbox_bytes(&self) -> usize {
        self.state.lock().inbox_bytes
    }
}

impl RiderState {
    fn offer(&mut self, line: Line, position: Position, message: Verified) {
        if self.checklist.tick(line, message.stored()) {
            self.inbox_bytes += message.0.len();
            self.inbox.push_back(Found { position, is_unread: line.is_unread, message });
        }
    }

    fn has_arrived(&self) -> bool {
        self.unvisited.is_empty() || self.checklist.unticked() == 0
    }
}

impl Scan {
    /// The export leaves by dropping the result.
    pub fn join(&self, space: SpaceId, checklist: Checklist, unvisited: BTreeSet<SegmentId>) -> Arc<Rider> {
        let state = Mutex::new(RiderState { checklist, unvisited, ..RiderState::default() });
        let (rider, riders) = (Arc::new(Rider { space, state }), &mut *self.riders.lock());
        riders.retain(|rider| rider.strong_count() > 0);
        riders.push(Arc::downgrade(&rider));
        rider
    }

    fn riders(&self) -> Vec<Arc<Rider>> {
        self.riders.lock().iter().filter_map(Weak::upgrade).collect()
    }

    /// What all inboxes have together.
    pub fn inbox_bytes(&self) -> usize {
        self.riders().iter().map(|rider| rider.inbox_bytes()).sum()
    }

    /// Gives a rider's checklist back, if every message that the scan will find has been taken.
    pub fn finish(&self, rider: &Rider) -> Option<Checklist> {
        if !rider.state.lock().has_arrived() {
            return None;
        }
        // Other drivers may be about to find more.
        drop(self.reading.write());
        let state = &mut *rider.state.lock();
        state.inbox.is_empty().then(|| std::mem::take(&mut state.checklist))
    }

    /// Frees the memory of a visit that no export will finish.
    pub fn abandon(&self) {
        if let Some(mut progress) = self.progress.try_lock() {
            progress.visit = None;
        }
    }

    /// Goes on until the driver's inbox has `bytes`, or will get no more. Gives false if the scan halts or `due` passes first.
    /// `view` is that of the driver's checkpoint.
    pub fn drive(
        &self,
        parts: &Parts,
        driver: &Rider,
        view: &View,
        bytes: usize,
        due: Duration,
    ) -> Result<bool, Error> {
        let mut progress = self.progress.lock();
        let mut now = (parts.options.clock)();
        loop {
            let state = driver.state.lock();
            if state.inbox_bytes >= bytes || state.has_arrived() {
                return Ok(true);
            }
            if progress.visit.is_none() {
                // One that has joined late goes on with the others, and visits the first segments last.
                let mut ahead = state.unvisited.range(progress.segment..).chain(&state.unvisited);
                progress.segment = *ahead.next().expect("it has not arrived");
            }
            drop(state);
            let segment = progress.segment;
            let visit = progress.visit.get_or_insert_with(|| self.begin_visit(parts, view, segment));
            match visit.step(parts, now) {
                Ok(Step::Listed) => {}
                Ok(Step::Read(portion)) => {
                    let reading = self.reading.read();
                    MutexGuard::unlocked(&mut progress, || {
                        portion.deliver(parts);
                        drop(reading);
                    });
                }
                Ok(Step::Halted) => return Ok(false),
                ended => {
                    for rider in progress.visit.take().into_iter().flat_map(|visit| visit.riders).flatten() {
                        rider.state.lock().unvisited.remove(&segment);
                    }
                    ended?;
                }
            }
            now = (parts.options.clock)();
            if now >= due {
                return Ok(false);
            }
        }
    }

    fn begin_visit(&self, parts: &Parts, driver_view: &View, segment: SegmentId) -> Visit {
        let comes_along = |rider: &Arc<Rider>| {
            let state = rider.state.lock();
            !state.is_left_behind && state.unvisited.contains(&segment)
        };
        let latest = parts.ledger.view();
        let is_left_over = parts.leftovers.has(Location { address: segment.at(0), length: 0 });
        let View { catalog, index } = if is_left_over { driver_view } else { &latest };
        let pieces = catalog
            .segments
            .contains_key(&segment)
            .then(|| contents::encoded_pieces(&**index, segment.at(0)));
        Visit {
            riders: self.riders().into_iter().filter(comes_along).map(Some).collect(),
            pieces: Some(Box::new(pieces.into_iter().flatten())),
            wanted: VecDeque::new(),
            read_ahead: ReadAhead::default(),
            halt: None,
        }
    }
}

impl Visit {
    /// Lists one piece of the contents, or hands out one portion.
    fn step(&mut self, parts: &Parts, now: Duration) -> Result<Step, Error> {
        let Some(pieces) = &mut self.pieces else { return Ok(self.hand_out(parts, now)) };
        if let Some(piece) = pieces.next().transpose()? {
            self.list(&piece, &parts.ledger.view().catalog)?;
        } else {
            self.pieces = None;
            self.wanted.make_contiguous().sort_by_key(|(item, ..)| item.location.address);
            for (item, ..) in &self.wanted {
                let most_places = if item.is_block() { PLACES_PER_SPAN_OF_BLOCKS } else { usize::MAX };
                self.read_ahead.plan_within(item.location, most_places);
            }
        }
        Ok(Step::Listed)
    }

    fn list(&mut self, piece: &EncodedPiece, catalog: &Catalog) -> Result<(), Error> {
        let heirs = Vec::from_iter(catalog.heirs_of_piece(&piece.label));
        for (place, rider) in self.riders.iter().enumerate() {
            let Some(rider) = rider else { continue };
            let Some(heir) = heirs.iter().find(|heir| heir.space == rider.space) else { continue };
            let checklist = &rider.state.lock().checklist;
            for item in
                piece.decode()?.items.into_iter().filter(|it| it.position.life <= heir.parting.last_life)
            {
                let unticked = checklist.find(item.position).filter(|&line| !checklist.is_ticked(line));
                self.wanted.extend(unticked.map(|line| (item, line, place)));
            }
        }
        Ok(())
    }

    fn hand_out(&mut self, parts: &Parts, now: Duration) -> Step {
        if !self.wanted.is_empty() && self.halts(parts, now) {
            return Step::Halted;
        }
        let Some(read) = self.read_ahead.next_read(now) else { return Step::Ended };
        let wanted = self.wanted.drain(..read.span.places).collect();
        Step::Read(Portion { read, wanted, riders: self.riders.clone() })
    }

    /// Whether to wait for room in the riders' inboxes. If that has been in vain for too long, those with full ones are left behind.
    fn halts(&mut self, parts: &Parts, now: Duration) -> bool {
        let is_full = |rider: &Rider| rider.inbox_bytes() >= parts.options.chunk_bytes;
        if self.riders.iter().flatten().any(|rider| is_full(rider)) {
            let halt = self.halt.get_or_insert(Halt { since: now, short_chunks: 0 });
            halt.short_chunks += 1;
            if now < halt.since + HALT_TIME && halt.short_chunks <= HALT_CHUNKS * (self.riders.len() - 1) {
                return true;
            }
            for rider in self.riders.iter_mut().filter_map(|it| it.take_if(|rider| is_full(rider))) {
                rider.state.lock().is_left_behind = true;
            }
        }
        self.halt = None;
        false
    }
}

impl Portion {
    fn deliver(self, parts: &Parts) {
        let mut span = self.read.run(parts).or_left_over(parts);
        for (item, line, place) in self.wanted {
            let found = span.take(item.location).and_then(Verified::intact);
            let (Some(found), Some(rider)) = (found, &self.riders[place]) else { continue };
            let Some(block) = Block::of(found.stored()) else {
                rider.state.lock().offer(line, item.position, found);
                continue;
            };
            parts.counters.blocks_unpacked.add(1);
            let (block, state) = (block.unpack().ok(), &mut *rider.state.lock());
            for position in item.seqs().map(|seq| Position::new(item.position.life, seq)) {
                let message = || block.as_ref()?.message(position);
                if let Some((line, message)) =
                    state.checklist.find(position).and_then(|it| Some((it, message()?)))
                {
                    state.offer(line, position, message);
                }
            }
        }
    }
}
