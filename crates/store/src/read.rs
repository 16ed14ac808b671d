//! The jobs that only read: records by name, messages by position, and entries by location.
//!
//! A message lies where it was first written for as long as that segment exists, and after that
//! where its moved entry says. So does one that has been [repaired](crate::repair) or [packed](crate::blocks). Every message and entry is
//! checked against its own checksum.
//!
//! Only the index says which message lies at a location. The checksum shows that the location is exactly one whole message, and
//! the topic and the name, or its hash in a nameless one, are a check on the index. No message is ever looked up by that hash.

use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

use bytes::Bytes;
use runnel_model::channel::{Extent, Key, RUN_LENGTH, Record, Run};
use runnel_model::ids::{LogTime, SpaceId};
use runnel_model::message::{Location, Stored, size_with_name};
use runnel_model::storage::{EntryHeader, List, Missing, REPAIR_BATCH, Read, Records};
use runnel_proto::limits::window_cost;
use runnel_proto::{Position, wire};

use crate::blocks::places::{Place, PlaceReader};
use crate::blocks::{Block, Unpacked};
use crate::catalog::Catalog;
use crate::error::{Error, Fault};
use crate::index::Snapshot;
use crate::keys::{self, IndexKey};
use crate::ledger::View;
use crate::log::{ENTRY_TRAILER_BYTES, strip_entry_trailer};
use crate::parts::Parts;
use crate::read_ahead::{MAX_SPAN_BYTES, ReadAhead};
use crate::runs::{RunReader, moved_together, run_at};
use crate::scanned::Scanned;
use crate::segments::SegmentId;
use crate::{erasure, repair};

/// A read or a listing pauses after this long. See [`runnel_model::storage::Done::Unfinished`].
const SLICE: Duration = Duration::from_millis(20);
/// Entries and sizes end early after this long. The rest of those costs a round trip or a log entry.
const LONG_SLICE: Duration = Duration::from_millis(100);
/// A read looks up so many messages before it reads the first, and then twice as many each time. So on a slow disk it
/// does little for messages that its slice will not reach.
const FIRST_PLAN_MESSAGES: u64 = 32;

/// One job's time at the disk.
struct Slice {
    clock: fn() -> Duration,
    began: Duration,
    took: Duration,
}

impl Slice {
    fn begin(parts: &Parts) -> Slice {
        let clock = parts.options.clock;
        Slice { clock, began: clock(), took: Duration::ZERO }
    }

    /// Call after each item. Gives how long that took.
    fn lap(&mut self) -> Duration {
        let before = std::mem::replace(&mut self.took, (self.clock)() - self.began);
        self.took - before
    }

    /// Call after each item, in place of [`Slice::lap`].
    fn has_lasted(&mut self, span: Duration) -> bool {
        self.lap();
        self.took >= span
    }
}

/// See [`runnel_model::storage::Job::Load`].
pub fn load(parts: &Parts, space: SpaceId, names: &Records) -> Result<Records, Error> {
    let View { catalog, index } = parts.ledger.view();
    let (keyspace, mut records, mut bytes) = (catalog.keyspace(space), Records::default(), Vec::new());
    for (key, _) in names.iter() {
        bytes.clear();
        IndexKey::Record(keyspace, key).encode(&mut bytes);
        records.push(key, index.get(&bytes)?.as_deref().unwrap_or_default());
    }
    Ok(records)
}

/// See [`List`]. `None` if it has paused, and `list` is the rest.
pub fn list(parts: &Parts, list: &mut List) -> Result<Option<Records>, Error> {
    let (&mut List { space, topic, unread_by, .. }, view) = (&mut *list, parts.ledger.view());
    let (keyspace, summary) = (view.catalog.keyspace(space), view.catalog.summaries.get(&space));
    let key = |name| match unread_by {
        Some(group) => IndexKey::Unread(keyspace, group, name),
        None => IndexKey::Record(keyspace, Key { topic, name }),
    };
    let (mut records, mut slice) = (take(&mut list.so_far), Slice::begin(parts));
    let mut entries = view.index.range(keys::names(key, &list.prefix, &list.after));
    while list.limit > 0
        && let Some((key, value)) = entries.next().transpose()?
    {
        let Ok(IndexKey::Record(_, Key { name, .. }) | IndexKey::Unread(.., name)) = IndexKey::decode(&key)
        else {
            return Err(Error::malformed("key"));
        };
        let key = Key { topic, name };
        if summary.is_none_or(|summary| summary.owns(key)) {
            let record = if unread_by.is_some() { view.stored_record(space, key)? } else { Some(value) };
            records.push(key, record.as_deref().unwrap_or_default());
            list.limit -= 1;
        }
        if slice.has_lasted(SLICE) {
            (list.after, list.so_far) = (Bytes::copy_from_slice(name), records);
            return Ok(None);
        }
    }
    Ok(Some(records))
}

/// See [`runnel_model::storage::Job::Entries`].
pub fn entries(
    parts: &Parts,
    wanted: &[(EntryHeader, Location)],
) -> Result<Result<Vec<Bytes>, Missing>, Fault> {
    let (mut entries, mut slice) = (Vec::with_capacity(wanted.len()), Slice::begin(parts));
    let with_trailer = |data: &Location| Location { length: data.length + ENTRY_TRAILER_BYTES, ..*data };
    let mut read_ahead = ReadAhead::default();
    wanted.iter().for_each(|(_, location)| read_ahead.plan(with_trailer(location)));
    for (header, location) in wanted {
        // This is asked after the read, since erasure may begin during it.
        let is_whole = |_: &Vec<u8>| {
            !parts.ledger.view().catalog.standing.erasure.is_stripped(SegmentId::of(location.address))
        };
        let at_hand = read_ahead.take(parts, with_trailer(location), slice.took).filter(is_whole);
        if let Some(entry) = at_hand.and_then(|bytes| strip_entry_trailer(header, bytes).ok()) {
            entries.push(entry);
        } else if let Some(bytes) = parts.segments.read(with_trailer(location))?.filter(is_whole) {
            let damaged = |_| damage(parts, "an entry", *location);
            entries.push(strip_entry_trailer(header, bytes).map_err(damaged)?);
        } else {
            return Ok(Err(Missing::Gone));
        }
        // Thousands of small entries would keep the thread from a leader's sweep, which then passes for a hang.
        if slice.has_lasted(LONG_SLICE) && !read_ahead.has_next_at_hand() {
            break;
        }
    }
    Ok(Ok(entries))
}

/// See [`Read`]. `None` if it has paused or needs the bucket, and `read` is the rest. So it is after [`Missing::Lost`].
pub fn messages(
    parts: &Parts,
    read: &mut Read,
) -> Result<Option<Result<Vec<wire::Message>, Missing>>, Fault> {
    let result = if read.cold.is_empty() { local_messages(parts, read)? } else { None };
    let Some(Err(missing)) = result else { return Ok(result) };
    // The message may have moved to the bucket since the read was planned.
    if let Some(record) =
        record(&parts.ledger.view(), read.space, Key { topic: read.topic, name: &read.name })?
    {
        let first = read.first;
        read.find_extents(&record);
        if !read.cold.is_empty() || read.first != first {
            return messages(parts, read);
        }
    }
    let ends_early = missing == Missing::Gone && read.may_end_early && !read.so_far.is_empty();
    Ok(Some(if ends_early { Ok(take(&mut read.so_far)) } else { Err(missing) }))
}

fn local_messages(
    parts: &Parts,
    read: &mut Read,
) -> Result<Option<Result<Vec<wire::Message>, Missing>>, Fault> {
    let View { catalog, index } = parts.ledger.view();
    let mut finder =
        Finder::new(&catalog, read.space, Key { topic: read.topic, name: &read.name }, &read.known);
    let mut message = |seq| finder.find(parts, &*index, Position::new(read.first.life, seq));

    // Times rise with seq, so the first that is late enough is found by halving.
    let (mut first, mut late) = (read.first.seq, read.last + 1);
    while read.since > 0 && first < late {
        let middle = first.midpoint(late);
        // A tombstone's time is only an upper bound. A later message that is early shows that the missing one was too.
        let mut early = None;
        for seq in middle..late {
            let Some(found) = message(seq)? else { return Ok(Some(Err(Missing::Gone))) };
            early = (found.stored().time < read.since).then_some(seq);
            if early.is_some() || !found.stored().is_tombstone() {
                break;
            }
        }
        match early {
            Some(seq) => first = seq + 1,
            None => late = middle,
        }
    }

    let (mut messages, mut cost, mut slice) = (take(&mut read.so_far), 0, Slice::begin(parts));

    let last = read.last.min(first + u64::from(read.limit).saturating_sub(messages.len() as u64 + 1));

    let start = Position::new(read.first.life, first);
    let scanned = Scanned::new(&*index, finder.home(start), start, last);
    for seq in first..=read.last {
        let position = Position::new(read.first.life, seq);
        finder.plan(parts, &scanned, position, last, u64::from(read.budget) - cost)?;
        let Some(found) = finder.find_planned(parts, &*index, position, slice.took)? else {
            if !messages.is_empty() {
                (read.first.seq, read.since, read.so_far) = (seq, 0, messages);
                read.budget -= cost as u32;
            }
            return Ok(Some(Err(Missing::Gone)));
        };
        if found.stored().is_tombstone() {
            // One sector can hold dozens of a stream's messages. Those that are found now are repaired together.
            for next in (seq + 1..=read.last).take(REPAIR_BATCH) {
                slice.lap();
                let mut message = |seq| finder.find(parts, &*index, Position::new(position.life, seq));
                if slice.took >= SLICE || !message(next)?.is_some_and(|it| it.stored().is_tombstone()) {
                    break;
                }
            }
            if read.may_end_early && !messages.is_empty() {
                break;
            }
            if !messages.is_empty() {
                (read.first.seq, read.since, read.so_far) = (seq, 0, messages);
                read.budget -= cost as u32;
            }
            return Ok(Some(Err(Missing::Lost)));
        }
        // The search could not read this one, and took it to be late enough.
        if found.stored().time < read.since && messages.is_empty() {
            read.first = position.next();
            return local_messages(parts, read);
        }
        let message = found.stored().to_wire(position, &found.0);
        let message =
            message.map_err(|_| Fault::Space(read.space, format!("message {position} is malformed")))?;
        cost += u64::from(window_cost(&message.body, &message.headers));
        messages.push(message);
        parts.counters.message_reads.add(1);
        parts.counters.message_read_micros.add(slice.lap().as_micros() as usize);
        if seq == read.last || messages.len() >= read.limit as usize || cost >= read.budget.into() {
            break;
        }
        if slice.took >= SLICE && !finder.plan.read_ahead.has_next_at_hand() {
            (read.first, read.since, read.so_far) = (position.next(), 0, messages);
            read.budget -= cost as u32;
            return Ok(None);
        }
    }
    Ok(Some(Ok(messages)))
}

/// See [`runnel_model::storage::Job::Measure`].
pub fn measure(parts: &Parts, read: &Read, may_be_nameless: bool) -> Result<Extent, Fault> {
    let View { catalog, index } = parts.ledger.view();
    let mut finder =
        Finder::new(&catalog, read.space, Key { topic: read.topic, name: &read.name }, &read.known);
    let (mut extent, mut slice) = (Extent::default(), Slice::begin(parts));
    for seq in read.first.seq..=read.last {
        let at = Position::new(read.first.life, seq);
        let mut message = None;
        if may_be_nameless {
            finder.plan(parts, &*index, at, read.last, MAX_SPAN_BYTES)?;
            message = finder.find_planned(parts, &*index, at, slice.took)?;
        } else if finder.blocks.find(&*index, finder.home(at), at)?.is_some() {
            message = finder.find(parts, &*index, at)?;
        }
        let size = match message.filter(|it| !it.stored().is_tombstone()) {
            Some(it) if it.stored().key().is_none() => size_with_name(it.0.len(), read.name.len()) as u64,
            Some(named) => named.0.len() as u64,
            // A damaged message is taken to be named. Waiting for its repair could hold up a change of `history` for ever.
            None => match finder.length(parts, &*index, at)? {
                Some(length) => length.into(),
                None => break,
            },
        };
        extent.messages += 1;
        extent.bytes += size;
        if (may_be_nameless || seq.is_multiple_of(RUN_LENGTH)) && slice.has_lasted(LONG_SLICE) {
            break;
        }
    }
    Ok(extent)
}

/// A message's bytes, which have passed their checksum.
#[derive(Clone)]
pub struct Verified(pub Bytes);

impl Verified {
    /// Reads a message. `None` if its segment has gone.
    pub fn read(parts: &Parts, location: Location) -> Result<Option<Verified>, Fault> {
        parts.counters.segment_reads.add(1);
        let Some(bytes) = parts.segments.read(location)? else { return Ok(None) };
        match Stored::verify(&bytes) {
            Ok(_) => Ok(Some(Verified(bytes.into()))),
            Err(_) if erasure::has_erased(parts, location)? => Ok(None),
            Err(_) => Err(damage(parts, "a message", location)),
        }
    }

    /// `None` unless the bytes are a whole message, and no tombstone.
    pub fn intact(bytes: Vec<u8>) -> Option<Verified> {
        Stored::verify(&bytes).is_ok_and(|it| !it.is_tombstone()).then(|| Verified(bytes.into()))
    }

    pub fn stored(&self) -> Stored<'_> {
        Stored::decode(&self.0).expect("it has been decoded before")
    }

    /// The channel of a tombstone. Any other message may be nameless.
    pub fn tombstone_key(&self) -> Key<'_> {
        self.stored().key().expect("a tombstone is named")
    }
}

fn damage(parts: &Parts, what: &str, location: Location) -> Fault {
    parts.segments.note_damage(location.address, &format!("{what} fails its checksum"));
    Fault::Checksum
}

/// A name's record, settled by its space's summary. `None` if the view has no such space.
pub fn record(view: &View, space: SpaceId, key: Key) -> Result<Option<Record>, Fault> {
    let Some(summary) = view.catalog.summaries.get(&space) else { return Ok(None) };
    let bytes = if summary.owns(key) { view.stored_record(space, key)? } else { None };
    let record = summary.record(key.topic, bytes.as_deref().unwrap_or_default());
    record.map(Some).map_err(|_| Fault::Space(space, "a record is malformed".into()))
}

/// The record that may hold a message which a space has listed in a segment's contents, in whichever heir has it now.
pub fn inherited_record(view: &View, space: SpaceId, key: Key) -> Result<Record, Fault> {
    let Some(heir) = view.catalog.owner(space, key) else { return Ok(Record::default()) };
    Ok(record(view, heir.space, key)?.filter(|it| it.life <= heir.parting.last_life).unwrap_or_default())
}

/// Finds the messages of one channel.
pub struct Finder<'a> {
    space: SpaceId,
    catalog: &'a Catalog,
    key: Key<'a>,
    known: &'a [(u64, Location)],
    run: RunReader,
    blocks: PlaceReader,
    /// The block that was read last. A position's message never changes, so another finder for the channel may take it over.
    pub unpacked: Option<Unpacked>,
    has_met_bad_sector: bool,
    is_of_checkpoint: bool,
    plan: Plan,
}

/// The consecutive messages that a [`Finder`] reads ahead.
#[derive(Default)]
struct Plan {
    /// The messages and blocks that have yet to be read, each with the seq for which it will be.
    places: VecDeque<(u64, Location)>,
    /// The last seq that has been looked up.
    through: u64,
    read_ahead: ReadAhead,
    looked_up: u64,
}

impl<'a> Finder<'a> {
    /// `known` has the locations that are in no run, by rising seq.
    pub fn new(
        catalog: &'a Catalog,
        space: SpaceId,
        key: Key<'a>,
        known: &'a [(u64, Location)],
    ) -> Finder<'a> {
        Finder {
            space,
            catalog,
            key,
            known,
            run: Default::default(),
            blocks: Default::default(),
            unpacked: None,
            has_met_bad_sector: false,
            is_of_checkpoint: false,
            plan: Plan::default(),
        }
    }

    /// For a caller that wants what a checkpoint holds, which the replica's log may have ended since. A message that
    /// lies nowhere is then only [doubted](repair::Suspects::doubt).
    pub fn of_checkpoint(self) -> Finder<'a> {
        Finder { is_of_checkpoint: true, ..self }
    }

    /// Unless some are planned already, plans to read a few messages from `first` on: up to `last`, and about `bytes`.
    pub fn plan(
        &mut self,
        parts: &Parts,
        runs: &dyn Snapshot,
        first: Position,
        last: u64,
        bytes: u64,
    ) -> Result<(), Error> {
        if first.seq <= self.plan.through {
            return Ok(());
        }
        let (mut planned_bytes, mut asked_through, mut rest_of_run) = (0, 0, Run::new().into_iter());
        self.plan.through = first.seq - 1;
        for _ in 0..FIRST_PLAN_MESSAGES + self.plan.looked_up {
            let seq = self.plan.through + 1;
            if seq > last {
                break;
            }
            let at = Position::new(first.life, seq);
            let exists = |location: &Location| parts.segments.has(*location);
            self.plan.through = seq;
            let mut location = match rest_of_run.next().filter(exists) {
                None => self.known(at).filter(exists),
                moved => moved.inspect(|_| parts.counters.moved_reads.add(1)),
            };
            if location.is_none() {
                // Blocks come first, since one lookup settles all of their messages.
                location = match self
                    .blocks
                    .find(runs, self.home(at), at)?
                    .filter(|it| exists(&it.block.location))
                {
                    Some(Place { block, .. }) => {
                        (self.plan.through, rest_of_run) = (block.position.seq, Run::new().into_iter());
                        Some(block.location)
                    }
                    None => self.first_written(runs, at)?.filter(exists),
                };
            }
            if location.is_none() {
                if seq > asked_through {
                    asked_through = seq.next_multiple_of(RUN_LENGTH);
                    rest_of_run = moved_together(runs, self.home(at), at)?.into_iter();
                    location = rest_of_run.next().filter(exists);
                }
                if location.is_none() {
                    location = run_at(runs, IndexKey::Moved(self.home(at), at))?.pop();
                }
                parts.counters.moved_reads.add(location.is_some().into());
            }
            self.plan.looked_up += 1;
            let Some(location) = location else { break };
            self.plan.places.push_back((seq, location));
            self.plan.read_ahead.plan(location);
            planned_bytes += u64::from(location.length);
            if planned_bytes >= bytes {
                break;
            }
        }
        Ok(())
    }

    /// Like [`Finder::find`], for the next message that is planned.
    pub fn find_planned(
        &mut self,
        parts: &Parts,
        runs: &dyn Snapshot,
        at: Position,
        now: Duration,
    ) -> Result<Option<Verified>, Fault> {
        let location = self.plan.places.pop_front_if(|(seq, _)| *seq == at.seq).map(|(_, location)| location);
        match location.and_then(|it| self.plan.read_ahead.take(parts, it, now)).and_then(Verified::intact) {
            Some(found) if found.stored().matches(self.key) => self.open(parts, found, at).map(Some),
            _ => self.find(parts, runs, at),
        }
    }

    /// Gives the message at a position, given what lies at its location.
    fn open(&mut self, parts: &Parts, found: Verified, at: Position) -> Result<Verified, Fault> {
        let Some(block) = Block::of(found.stored()) else { return Ok(found) };
        parts.counters.blocks_unpacked.add(1);
        self.unpacked = block.unpack().ok();
        let message = self.unpacked.as_ref().and_then(|block| block.message(at));
        message.ok_or_else(|| Fault::Space(self.space, format!("the block of message {at} is malformed")))
    }

    /// Gives a tombstone if the message is missing here, and has it repaired. `None` if the message lies nowhere, and
    /// the latest checkpoint does not hold it.
    pub fn find(
        &mut self,
        parts: &Parts,
        runs: &dyn Snapshot,
        at: Position,
    ) -> Result<Option<Verified>, Fault> {
        if let Some(message) = self.unpacked.as_ref().and_then(|block| block.message(at)) {
            return Ok(Some(message));
        }
        let (mut location, mut spoilt) = (self.first_written(runs, at)?, None);
        loop {
            match location.map_or(Ok(None), |location| Verified::read(parts, location)) {
                Ok(None) => {}
                Ok(Some(message)) if !message.stored().matches(self.key) => {
                    return Err(Fault::Space(self.space, format!("message {at} names another channel")));
                }
                // Format 5 stored tombstones among the messages.
                Ok(Some(message)) if message.stored().is_tombstone() => spoilt = Some(message),
                Ok(Some(found)) => return self.open(parts, found, at).map(Some),
                Err(fault @ (Fault::Checksum | Fault::BadSector)) => {
                    self.has_met_bad_sector |= matches!(fault, Fault::BadSector);
                    spoilt = Some(Verified::tombstone(self.key, LogTime::MAX));
                }
                Err(fault) => return Err(fault),
            }
            // A segment goes only after the view shows where its survivors went. They may have moved
            // again by the time that they are read, so this ends only when the answer stays the same.
            let view = parts.ledger.view();
            let moved = moved_to(&*view.index, self.home(at), at)?;
            if moved.is_none() || moved == location {
                // One commit replaces a tombstone by a moved entry, so both must be looked up in one view.
                if let Some(known) = repair::tombstone(&*view.index, self.home(at), at)? {
                    return Ok(Some(known));
                }
                // A transfer leaves out what dies while it runs, and a salvage can take away the log of that death.
                let is_held = |record: Record| record.keeps_locally(at);
                if spoilt.is_none() && record(&view, self.space, self.key)?.is_some_and(is_held) {
                    let tombstone = Verified::tombstone(self.key, LogTime::MAX);
                    if self.is_of_checkpoint {
                        parts.suspects.doubt(&view, self.space, at, tombstone.clone());
                        return Ok(Some(tombstone));
                    }
                    spoilt = Some(tombstone);
                }
                return Ok(spoilt.inspect(|it| parts.suspects.note(self.space, at, it.clone())));
            }
            parts.counters.moved_reads.add(1);
            location = moved;
        }
    }

    /// Finds a message that has died since the checkpoint of `index`, if [its file is left](crate::transfer::Leftovers).
    pub fn find_as_it_lay(
        &mut self,
        parts: &Parts,
        index: &dyn Snapshot,
        at: Position,
    ) -> Result<Option<Verified>, Fault> {
        let location = match moved_to(index, self.home(at), at)? {
            None => self.first_written(index, at)?,
            moved => moved,
        };
        // The index drops a dead message's moved entry, whether or not its segment is still there.
        let bytes =
            location.and_then(|it| parts.segments.read_quietly(it).or_else(|| parts.leftovers.read(it)));
        let found = bytes.and_then(Verified::intact).filter(|found| found.stored().matches(self.key));
        found.map(|found| self.open(parts, found, at)).transpose()
    }

    fn home(&self, at: Position) -> SpaceId {
        self.catalog.home(self.space, at.life)
    }

    /// Whether a read has failed, so that a message for which a tombstone was given may yet be here.
    pub fn has_met_bad_sector(&self) -> bool {
        self.has_met_bad_sector
    }

    /// A message's length, which a move does not change. A run is dropped once all its messages have moved. A packed
    /// message counts at the average length in its block, with its name.
    fn length(&mut self, parts: &Parts, runs: &dyn Snapshot, at: Position) -> Result<Option<u32>, Error> {
        if let Some(location) = self.first_written(runs, at)? {
            return Ok(Some(location.length));
        }
        let index = parts.ledger.view().index;
        let location = moved_to(&*index, self.home(at), at)?;
        let packed = PlaceReader::default().find(&*index, self.home(at), at)?;
        let Some(Place { block, plain_bytes }) = packed.filter(|it| Some(it.block.location) == location)
        else {
            return Ok(location.map(|it| it.length));
        };
        // In a block, a gap in time and a length stand for a message's head, which is all that a tombstone has.
        let head = Verified::tombstone(self.key, self.catalog.now()).0.len() as u32;
        Ok(Some(head + (plain_bytes as u32 / block.count).saturating_sub(2)))
    }

    fn known(&self, at: Position) -> Option<Location> {
        self.known.binary_search_by_key(&at.seq, |&(seq, _)| seq).ok().map(|found| self.known[found].1)
    }

    fn first_written(&mut self, runs: &dyn Snapshot, at: Position) -> Result<Option<Location>, Error> {
        match self.known(at) {
            None => self.run.find(runs, self.home(at), at),
            known => Ok(known),
        }
    }
}

/// Where a message lies since it was last moved, alone, with its run or in a block. Each move is to a higher address.
pub fn moved_to(index: &dyn Snapshot, home: SpaceId, at: Position) -> Result<Option<Location>, Error> {
    let packed = PlaceReader::default().find(index, home, at)?.map(|it| it.block.location);
    let alone = run_at(index, IndexKey::Moved(home, at))?.pop();
    let together = moved_together(index, home, at)?.first().copied();
    Ok(alone.into_iter().chain(together).chain(packed).max_by_key(|location| location.address))
}
