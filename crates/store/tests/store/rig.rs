//! A store under a tiny broker, which keeps real records and remembers all that it has stored.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use runnel_model::channel::{Eras, Key, Record};
use runnel_model::ids::{GroupId, LogTime, SessionId, SpaceId, TopicId};
use runnel_model::message::{Address, Location, NameHash, Stored};
use runnel_model::notes::Note;
use runnel_model::storage::{
    Changes, Checkpoint, Done, EntryHeader, ErasureOrder, Job, JobId, Log, Mark, Missing, Placed, Read,
    Records, RoomWanted, Unread,
};
use runnel_model::summary::Summary;
use runnel_proto::{Position, wire};
use runnel_store::memory::Drive;
use runnel_store::{Error, LogBuffer, LogWriter, Opened, Options, Store};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const SPACE: SpaceId = SpaceId(1);
pub const TOPIC: TopicId = TopicId(1);
pub const HISTORY: u64 = 10_000;
pub const IDLE: u64 = 20_000;
pub const TINY: Options = Options {
    avoids_old_tables: false,
    segment_bytes: 8 << 10,
    tunes_for_peaks: false,
    chunk_bytes: 600,
    clock: Duration::default,
    index_cache_bytes: 1 << 20,
    give_way: || {},
    min_free_bytes: 0,
};

/// A clock by which each step of a job takes so many milliseconds.
pub fn slow_disk<const MILLIS: u64>() -> Duration {
    thread_local!(static NOW: Cell<Duration> = Cell::default());
    NOW.replace(NOW.get() + Duration::from_millis(MILLIS))
}

/// The same numbers for the same seed.
pub fn random(seed: u64) -> impl FnMut() -> u64 {
    let mut count = 0u64;
    move || {
        count += 1;
        xxh3_64_with_seed(&count.to_le_bytes(), seed)
    }
}

pub fn counter(store: &Store, name: &str) -> u64 {
    store.counters().into_iter().find(|(own, _)| *own == name).expect("there is such a counter").1
}

/// Runs a job that must meet no damage of a space.
pub fn run(store: &Store, job: Job) -> Result<Done, Error> {
    let mut done = Vec::new();
    store.run(job, &mut done)?;
    assert_eq!(done.len(), 1, "{done:?}");
    Ok(done.remove(0))
}

/// Runs the background steps until none has more to do, and gives their news.
pub fn tidy(store: &Store) -> Result<Vec<Done>, Error> {
    let mut done = Vec::new();
    while store.reclaim(&mut done)? | store.compact()? {}
    Ok(done)
}

/// What one shard should hold.
#[derive(Clone)]
pub struct Shard {
    pub summary: Summary,
    pub records: BTreeMap<String, Record>,
    pub bodies: BTreeMap<Position, Bytes>,
}

impl Shard {
    fn new(topic: wire::Topic) -> Shard {
        let topic =
            wire::Topic { id: TOPIC.0, groups: vec![wire::Group { id: 1, name: "g".into() }], ..topic };
        let summary = Summary { time: 1_000_000, topics: vec![Eras::new(topic, 0)], ..Summary::default() };
        Shard { summary, records: BTreeMap::new(), bodies: BTreeMap::new() }
    }

    pub fn settled(&self, name: &str) -> Record {
        let mut record = self.records.get(name).cloned().unwrap_or_default();
        record.settle(&self.summary.topics[0], self.summary.time, |_| true);
        record
    }

    /// A job that reads all that a channel holds.
    pub fn read(&self, space: SpaceId, name: &str) -> Read {
        let record = self.settled(name);
        Read {
            space,
            topic: TOPIC,
            name: name.to_owned().into(),
            first: record.position(record.first()),
            last: record.last,
            since: 0,
            limit: u32::MAX,
            budget: u32::MAX,
            known: record.tail().collect(),
            so_far: Vec::new(),
            cold: Vec::new(),
            may_end_early: false,
        }
    }

    /// The same for a copy in another store, whose record has a tail of its own.
    pub fn read_copy(&self, store: &Store, space: SpaceId, name: &str) -> Read {
        let mut names = Records::default();
        names.push(Key { topic: TOPIC, name: name.as_bytes() }, &[]);
        let Ok(Done::Loaded(_, loaded)) = run(store, Job::Load(space, names)) else { panic!("not loaded") };
        let stored = self.summary.record(TOPIC, loaded.iter().next().unwrap().1).unwrap();
        Read { known: stored.tail().collect(), ..self.read(space, name) }
    }

    /// Requires a space to have every record and every held message, and says how many of those.
    pub fn check(&self, store: &Store, space: SpaceId) -> Result<usize, Error> {
        let (mut names, mut count) = (Records::default(), 0);
        self.records.keys().for_each(|name| names.push(Key { topic: TOPIC, name: name.as_bytes() }, &[]));
        let Done::Loaded(_, loaded) = run(store, Job::Load(space, names))? else { panic!("not loaded") };
        assert_eq!(loaded.len(), self.records.len());
        for (name, (_, bytes)) in self.records.keys().zip(loaded.iter()) {
            let (mut stored, mut wanted) = (self.summary.record(TOPIC, bytes).unwrap(), self.settled(name));
            let read = Read { known: stored.tail().collect(), ..self.read(space, name) };
            stored.clear_tail();
            wanted.clear_tail();
            assert_eq!(stored, wanted, "{name}");
            if wanted.first() <= wanted.last {
                let messages = read_messages(store, read)?.expect("a held message can be read");
                let held = self.bodies.range(wanted.position(wanted.first())..=wanted.position(wanted.last));
                count += messages.len();
                assert!(
                    messages
                        .iter()
                        .map(|message| (message.position.as_ref().unwrap(), &message.body))
                        .eq(held)
                );
            }
        }
        Ok(count)
    }
}

/// A read that must wait for a repair gives [`Missing::Lost`].
pub fn read_messages(store: &Store, read: Read) -> Result<Result<Vec<wire::Message>, Missing>, Error> {
    let mut done = Vec::new();
    store.run(Job::Read(JobId(0), read), &mut done)?;
    done.retain(|done| !matches!(done, Done::DamagedMessages(_)));
    match (done.pop(), &done[..]) {
        (Some(Done::Read(_, messages)), []) => Ok(messages),
        (Some(Done::Unrepaired(..)), []) => Ok(Err(Missing::Lost)),
        other => panic!("not read: {other:?}"),
    }
}

/// See the module. Each message is an entry of its own.
pub struct Rig {
    pub store: Arc<Store>,
    pub buffer: LogBuffer,
    writer: LogWriter,
    pub shard: Shard,
    /// The shard at each checkpoint that was handed over, by its summary's index.
    pub checkpoints: Vec<Shard>,
    /// How many of them were answered.
    pub answered: usize,
    pub last_entry: (EntryHeader, Location),
    /// Goes with every checkpoint.
    pub erasure: ErasureOrder,
    pub backup: Option<u64>,
    pub room_wanted: RoomWanted,
    pub allows_sorting: bool,
    pub allows_blocks: bool,
    /// So many of a hundred messages are nameless. The same sends choose the same ones in every rig.
    pub nameless_percent: u64,
    changed: BTreeSet<String>,
    changes: Changes,
    synced: Address,
}

impl Rig {
    pub fn new(opened: Opened, idle: u64, history: u64) -> Rig {
        let Opened { store, buffer, writer, .. } = opened;
        let shard = Shard::new(wire::Topic { idle, history, ..wire::Topic::default() });
        let (checkpoints, answered, last_entry, erasure, changed, changes, synced) = Default::default();
        Rig {
            store,
            buffer,
            writer,
            shard,
            checkpoints,
            answered,
            last_entry,
            erasure,
            backup: None,
            room_wanted: RoomWanted::No,
            allows_sorting: false,
            allows_blocks: true,
            nameless_percent: 50,
            changed,
            changes,
            synced,
        }
    }

    pub fn on(drive: &Drive) -> Rig {
        Rig::new(drive.open(TINY).unwrap(), IDLE, HISTORY)
    }

    /// Goes on from the checkpoint that a store has recovered, which must be no older than was answered.
    pub fn resume(mut self, opened: Opened) -> Rig {
        let saved = opened.recovered.spaces.iter().find(|saved| saved.space == SPACE);
        let count = saved.map_or(0, |saved| saved.summary.index as usize + 1);
        assert!(count >= self.answered, "a checkpoint was lost");
        self.checkpoints.truncate(count);
        let topic = self.shard.summary.topics[0].topic().clone();
        let shard = self.checkpoints.last().cloned().unwrap_or_else(|| Shard::new(topic));
        if let Some(saved) = saved {
            assert_eq!(saved.summary, shard.summary);
            assert_eq!(saved.sessions, [(SessionId(count as u64), Bytes::from("outcomes"))]);
        }
        let Rig { checkpoints, nameless_percent, .. } = self;
        Rig { shard, checkpoints, answered: count, nameless_percent, ..Rig::new(opened, 0, 0) }
    }

    pub fn send(&mut self, name: &str, length: usize) -> Position {
        self.store_message(name, self.usual_body(name, length), false)
    }

    pub fn send_body(&mut self, name: &str, body: impl Into<Bytes>) -> Position {
        self.store_message(name, body.into(), false)
    }

    fn usual_body(&self, name: &str, length: usize) -> Bytes {
        let text = format!("{name} {} {} ", self.shard.summary.lives, self.shard.settled(name).last);
        text.bytes().cycle().take(length).collect()
    }

    /// Stores a tombstone in the place of such a message, as format 5 did.
    pub fn send_tombstone(&mut self, name: &str, length: usize) -> Position {
        self.store_message(name, self.usual_body(name, length), true)
    }

    fn store_message(&mut self, name: &str, body: Bytes, is_tombstone: bool) -> Position {
        let (mut record, summary) = (self.shard.settled(name), &mut self.shard.summary);
        let mut bytes = Vec::new();
        let send = wire::Send { body: body.clone(), headers: Vec::new() };
        if is_tombstone {
            Stored::encode_tombstone(&mut bytes, TOPIC, name.as_bytes(), summary.time);
        } else if xxh3_64_with_seed(name.as_bytes(), record.last) % 100 < self.nameless_percent {
            Stored::encode_nameless(&mut bytes, TOPIC, NameHash::of(name.as_bytes()), summary.time, &send);
        } else {
            Stored::encode(&mut bytes, TOPIC, name.as_bytes(), summary.time, &send);
        }
        let header =
            EntryHeader { space: SPACE, index: self.last_entry.0.index + 1, ..EntryHeader::default() };
        let location =
            Location { address: self.buffer.append_entry(header, &bytes), length: bytes.len() as u32 };
        self.last_entry = (header, location);

        let run = record
            .send(summary.topics[0].topic(), (summary.time, summary.time), location, &mut summary.lives)
            .unwrap();
        let position = record.position(record.last);
        std::sync::Arc::make_mut(&mut self.changes.runs).extend(run.map(|run| (position, run)));
        std::sync::Arc::make_mut(&mut self.changes.placed).push(Placed {
            topic: TOPIC,
            position,
            address: location.address,
            length: location.length,
            time: summary.time,
        });
        self.shard.bodies.insert(position, body);
        self.put(name, record);
        position
    }

    /// Commits all that a channel has.
    pub fn commit(&mut self, name: &str) {
        let mut record = self.shard.settled(name);
        assert_eq!(record.cursors[0].group, GroupId(1));
        record.cursors[0].committed = record.last;
        self.put(name, record);
    }

    pub fn delete(&mut self, name: &str) {
        let mut record = self.shard.settled(name);
        if record.delete(true).is_ok() {
            record.cursors[0].round = 0;
            self.put(name, record);
        }
    }

    fn put(&mut self, name: &str, record: Record) {
        self.shard.records.insert(name.to_owned(), record);
        self.changed.insert(name.to_owned());
    }

    pub fn wait(&mut self, duration: LogTime) {
        self.shard.summary.time += duration;
    }

    pub fn sync(&mut self) -> Result<(), Error> {
        if let Some(batch) = self.buffer.seal(Mark::default()) {
            let Done::Synced(end, _) = self.writer.write(batch)? else { panic!("not synced") };
            self.synced = end;
        }
        Ok(())
    }

    /// Notes, as a broker does at the end of a checkpoint, that recovery needs nothing that has been synced so far.
    pub fn note_replay_start(&mut self) {
        Note { replay_from: Some(self.synced.0), ..Note::default() }.append(SpaceId(10), &mut self.buffer);
    }

    pub fn checkpoint(&mut self) -> Result<(), Error> {
        self.checkpoint_with(vec![SPACE])
    }

    /// Gives up the spaces below 10 that are not listed.
    pub fn checkpoint_with(&mut self, spaces: Vec<SpaceId>) -> Result<(), Error> {
        self.sync()?;
        let number = self.checkpoints.len() as u64;
        self.shard.summary.index = number;
        // The removed ones are listed too, so that one which the index has kept is seen.
        self.shard.summary.sessions = (1..=number + 1).collect();
        let mut changes = std::mem::take(&mut self.changes);
        (changes.space, changes.summary) = (SPACE, self.shard.summary.clone());
        changes.sessions =
            vec![(SessionId(number), Bytes::new()), (SessionId(number + 1), "outcomes".into())];
        for name in std::mem::take(&mut self.changed) {
            let mut bytes = Vec::new();
            self.shard.records[&name].encode(&mut bytes);
            let is_unread =
                |shard: &Shard| shard.records.get(&name).is_some_and(|it| it.read_by_all() < it.last);
            let was_listed = self.checkpoints.last().is_some_and(is_unread);
            if was_listed || is_unread(&self.shard) {
                changes.unread.push(Unread { place: changes.records.len() as u32, was_listed });
            }
            changes.records.push(Key { topic: TOPIC, name: name.as_bytes() }, &bytes);
        }
        self.checkpoints.push(self.shard.clone());
        let checkpoint = Checkpoint {
            replay_from: self.synced,
            log_reaches: self.synced,
            spaces,
            next_space: SpaceId(10),
            changes: vec![changes],
            erasure: self.erasure,
            backup: self.backup,
            room_wanted: self.room_wanted,
            allows_sorting: self.allows_sorting,
            allows_blocks: self.allows_blocks,
            ..Checkpoint::default()
        };
        run(&self.store, Job::Checkpoint(checkpoint))?;
        self.answered += 1;
        Ok(())
    }

    /// Conversations that are read at once, in a batch each, and then a checkpoint.
    pub fn chatter(&mut self, messages: usize) -> Result<(), Error> {
        for at in 0..messages {
            let name = format!("chat-{}", at % 5);
            self.send(&name, 400);
            self.commit(&name);
            self.sync()?;
        }
        self.checkpoint()
    }

    /// Irregular sends, commits, deletions and pauses, with checkpoints and background work between.
    pub fn live(&mut self, random: &mut impl FnMut() -> u64, rounds: usize) -> Result<(), Error> {
        for _ in 0..rounds {
            for _ in 0..random() % 30 {
                let name = format!("chat-{}", (random() % 20).min(random() % 20));
                self.send(&name, random() as usize % 600);
                match random() % 16 {
                    0 => self.delete(&name),
                    1..=9 => self.commit(&name),
                    _ => self.sync()?,
                }
            }
            self.wait(if random().is_multiple_of(4) { random() % (2 * IDLE) } else { random() % 1_000 });
            self.checkpoint()?;
            self.store.scrub(&mut Vec::new())?;
            let news = tidy(&self.store)?;
            assert!(news.is_empty(), "{news:?}");
        }
        Ok(())
    }

    /// Requires the last checkpoint to be all there, and says how many messages it holds.
    pub fn check(&self) -> usize {
        self.checkpoints.last().map_or(0, |shard| shard.check(&self.store, SPACE).unwrap())
    }

    pub fn counter(&self, name: &str) -> u64 {
        counter(&self.store, name)
    }
}
