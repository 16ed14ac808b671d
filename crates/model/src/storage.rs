//! What the broker asks of a disk.
//!
//! There are two ways in. The [`Log`] takes appends at once, into memory, and the driver reports with
//! [`Done::Synced`] when they are durable. Everything else is a [`Job`], which the driver runs on
//! another thread. The broker hands out a job only when all that it refers to in the log is durable.

use std::sync::Arc;

use bytes::Bytes;
use runnel_proto::wire::erasure_status::{Obstacle, Stage};
use runnel_proto::{NodeId, Position, ShardId, id, wire};

use crate::backup::BackupRead;
use crate::channel::{Extent, Key, Run};
use crate::codec::{Malformed, Put, Reader};
use crate::cold::{ColdExtent, ColdJob, Packed};
use crate::ids::{GroupId, LogTime, SessionId, SpaceId, TopicId};
use crate::message::{Address, Location};
use crate::summary::Summary;

/// No entry or note is larger.
pub const MAX_ENTRY_BYTES: usize = 3 << 20;

/// The node's one log, which all of its replicas share.
pub trait Log {
    /// Appends a Raft entry, and says where its data will lie.
    fn append_entry(&mut self, header: EntryHeader, data: &[u8]) -> Address;
    /// The same, for a log that may keep the data until it is written, and so need not copy it now.
    fn append_shared_entry(&mut self, header: EntryHeader, data: &Bytes) -> Address {
        self.append_entry(header, data)
    }
    /// Appends bytes that only the broker understands, and says where they will lie.
    fn append_note(&mut self, note: &[u8]) -> Address;
    /// Asks for the log's present segment to end soon, because only a finished segment can be reclaimed.
    fn end_segment(&mut self) {}
    /// Ends the segment that has this address with the present batch, however small it is, unless it has ended already.
    fn leave_segment(&mut self, _: Address) {}
    /// Puts all that `append` adds into one batch, so that no crash parts it. Otherwise a batch may end after any append.
    /// Other workers wait meanwhile.
    fn together(&mut self, append: impl FnOnce(&mut dyn Log))
    where
        Self: Sized,
    {
        append(self);
    }
}

impl Log for &mut dyn Log {
    fn append_entry(&mut self, header: EntryHeader, data: &[u8]) -> Address {
        (**self).append_entry(header, data)
    }

    fn append_shared_entry(&mut self, header: EntryHeader, data: &Bytes) -> Address {
        (**self).append_shared_entry(header, data)
    }

    fn append_note(&mut self, note: &[u8]) -> Address {
        (**self).append_note(note)
    }

    fn end_segment(&mut self) {
        (**self).end_segment();
    }

    fn leave_segment(&mut self, address: Address) {
        (**self).leave_segment(address);
    }
}

/// About the most that an entry of the index takes beside its channel's name and record.
pub const INDEX_ENTRY_BYTES: u64 = 24;

/// The most that a checkpoint writes for a channel's unread keys. It has one for each group, so a call of a hundred
/// bytes can cost the index a hundred times as much.
pub fn unread_key_bytes(name: &[u8], groups: usize) -> u64 {
    groups as u64 * (name.len() as u64 + INDEX_ENTRY_BYTES)
}

/// What is stored with an entry's data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EntryHeader {
    /// Whose entry it is.
    pub space: SpaceId,
    /// Its index in that replica's log.
    pub index: u64,
    /// Its term.
    pub term: u64,
    /// The highest index up to this one that was known to be committed.
    pub commit: u64,
    /// Whether it changes the shard's members.
    pub membership: bool,
}

/// How far a disk has got: the runs of its node, and the writes in the last of them. Every batch of
/// the log carries it, and other nodes remember it, so that a disk that was rolled back is found out.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, prost::Message)]
pub struct Mark {
    /// Rises with each start.
    #[prost(uint64, tag = "1")]
    pub run: u64,
    /// Rises with each entry and each vote.
    #[prost(uint64, tag = "2")]
    pub writes: u64,
}

/// What the disk held at the start. All of it is durable.
#[derive(Debug, Default)]
pub struct Recovered {
    /// That of the last whole batch.
    pub mark: Mark,
    /// The last checkpoint of every space that is in use, and of those imported since.
    pub spaces: Vec<Saved>,
    /// The log in the order of its writing, from the last checkpoint's `replay_from` or a little before.
    pub log: Vec<Logged>,
}

/// A space's last checkpoint, less its channels.
#[derive(Debug)]
pub struct Saved {
    /// The space.
    pub space: SpaceId,
    /// Its summary.
    pub summary: Summary,
    /// Its sessions, as they were handed over.
    pub sessions: Vec<(SessionId, Bytes)>,
    /// How many of its messages have [tombstones](crate::message).
    pub missing_messages: u64,
    /// As its first [`Changes`] had it.
    pub fork: Option<Fork>,
}

/// How a space began in a split. It has the records and messages of `parent` that its own summary [owns](Summary::owns).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fork {
    /// The space of the replica that has split.
    pub parent: SpaceId,
    /// The new shard.
    pub shard: ShardId,
}

/// One append, read back.
#[derive(Debug)]
pub enum Logged {
    /// An entry, where its data lies, and the data.
    Entry(EntryHeader, Address, Bytes),
    /// A note.
    Note(Bytes),
}

id! {
    /// Ties a job to its result.
    JobId(u64)
}

/// Work for the disk.
#[derive(Debug)]
pub enum Job {
    /// Looks up the records of names. Gives [`Done::Loaded`].
    Load(SpaceId, Records),
    /// Gives [`Done::Read`].
    Read(JobId, Read),
    /// Adds up the sizes of the messages from `first` to `last`, each with its channel's name. Gives [`Done::Measured`].
    /// The flag is [`Summary::has_nameless`]. Without it the index is enough, and with it the messages are read.
    Measure(JobId, Read, bool),
    /// Gives [`Done::Listed`].
    List(JobId, List),
    /// Reads back entries' data for a follower that lags. Gives [`Done::Entries`].
    Entries(JobId, Vec<(EntryHeader, Location)>),
    /// Makes changes durable, all or none. Gives [`Done::Checkpointed`]. One runs at a time.
    Checkpoint(Checkpoint),
    /// Gives [`Done::Exported`].
    Export(JobId, Export),
    /// Gives [`Done::Imported`].
    Import(JobId, Import),
    /// Gives [`Done::Repaired`]. It takes its turn with checkpoints and imports.
    Repair(JobId, Repair),
    /// Gives [`Done::Copies`].
    FindCopies(JobId, FindCopies),
    /// Gives [`Done::BackupPage`].
    Backup(JobId, BackupRead),
    /// It is for the bucket, and not for the store.
    Cold(JobId, Box<ColdJob>),
}

impl Job {
    /// What ties the job to its result, if anything does.
    pub fn id(&self) -> Option<JobId> {
        match *self {
            Job::Load(..) | Job::Checkpoint(_) => None,
            Job::Read(id, _)
            | Job::Measure(id, ..)
            | Job::List(id, _)
            | Job::Entries(id, _)
            | Job::Export(id, _)
            | Job::Import(id, _)
            | Job::Repair(id, _)
            | Job::Backup(id, _)
            | Job::Cold(id, _)
            | Job::FindCopies(id, _) => Some(id),
        }
    }

    /// Whether this is the rest of an [unfinished](Done::Unfinished) job.
    pub fn has_paused(&self) -> bool {
        match self {
            Job::Read(_, read) => !read.so_far.is_empty(),
            Job::List(_, list) => !list.so_far.is_empty(),
            _ => false,
        }
    }
}

/// News from the disk.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "each is moved once, and stands for a disk's work")]
pub enum Done {
    /// Every append below this address is durable, and the last batch carried this mark.
    Synced(Address, Mark),
    /// The names that were asked for, in their order. An absent record has no bytes.
    Loaded(SpaceId, Records),
    /// At least one message, unless none was as late as `since`.
    Read(JobId, Result<Vec<wire::Message>, Missing>),
    /// The size of the first few messages. It ends early on a slow disk, and at a message that the index does not have.
    Measured(JobId, Extent),
    /// Stored records in the order of their names, settled or not. Fewer than `limit` only at the end.
    Listed(JobId, Records),
    /// A read or a listing has used up its slice of time, and can be run again for the rest. So a slow disk
    /// does not pass for one that hangs, and other jobs get their turns.
    Unfinished(JobId, Job),
    /// From the driver: a job was [cancelled](crate::read_queue::Ticket::skipped), and has not been run.
    Skipped(JobId),
    /// The entries' data. A slow disk gives only the first few.
    Entries(JobId, Result<Vec<Bytes>, Missing>),
    /// The checkpoint is durable, and every job that starts from now on sees it.
    Checkpointed,
    /// The chunk, or nothing if the transfer is no longer known.
    Exported(JobId, Option<Bytes>),
    /// The chunk is stored. If it was the last, the whole space is durable and this is its state.
    /// A chunk that would need the disk's reserve is refused like a malformed one.
    Imported(JobId, Result<Option<Saved>, Malformed>),
    /// A read has come to a message that is missing here. It can be run again once that has been repaired.
    Unrepaired(JobId, Job),
    /// A read has come to messages that are [in the bucket](Read::cold).
    Cold(JobId, Read),
    /// From the bucket: the rest of such a read, which is empty if its `first` is above its `last`.
    Fetched(JobId, Result<Read, Missing>),
    /// From the bucket: what has been put there, or nothing if that has failed.
    Packed(JobId, Option<Packed>),
    /// What a [`Repair`] has done.
    Repaired(JobId, Repaired),
    /// What a [`FindCopies`] has found.
    Copies(JobId, Copies),
    /// An encoded [page](crate::backup::Page), or nothing if the checkpoint is no longer kept.
    BackupPage(JobId, Option<Bytes>),
    /// Unasked, or before a job's result: messages of this space have been found damaged, and need a [`Repair`].
    DamagedMessages(SpaceId),
    /// Unasked, or before a job's result: this space's part of the index is wrong, so all of it must be replaced.
    Damaged(SpaceId, String),
    /// Unasked: the disk has become nearly full, or has room again.
    NearlyFull(bool),
    /// Unasked: the room has changed. It is repeated while the disk is nearly full.
    Room(Room),
    /// Unasked: at the start, and whenever erasure has moved on.
    Erasure(ErasureReport),
}

/// What a checkpoint tells the store about erasure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ErasureOrder {
    /// Whatever died before this time is to be erased.
    pub cutoff: LogTime,
    /// Whether the checkpoint reflects all of those deaths, in every space.
    pub is_reached: bool,
    /// Some replica stays behind, so a pass is to erase what the others know of, and claim nothing.
    pub is_partial: bool,
    /// The store has a cutoff in the future, from clocks that were fast. It says nothing of what has died since.
    pub voids_cutoffs: bool,
    /// Holds until the next checkpoint.
    pub pace: ErasurePace,
}

/// How fast to erase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ErasurePace {
    /// No pass is to begin.
    #[default]
    NotYet,
    /// Within the budget for background work.
    Gentle,
    /// Whatever that costs messages.
    Full,
}

/// How far the store has got with erasure. See [`wire::ErasureStatus`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ErasureReport {
    /// Whatever died before this time is in none of the store's files.
    pub erased_before: LogTime,
    /// The latest [`ErasureOrder::cutoff`] that it has taken on. It takes none on while it is importing an older checkpoint.
    pub accepted_cutoff: LogTime,
    /// The latest cutoff for which a pass has erased what it could.
    pub passed_cutoff: LogTime,
    /// Of the pass that is under way.
    pub stage: Stage,
    /// How much of that stage is done.
    pub done: u64,
    /// How much the stage has in all.
    pub total: u64,
    /// What the pass waits for. It looks again after each checkpoint.
    pub obstacle: Obstacle,
    /// With [`Obstacle::Log`], the log must leave the segment of this address.
    pub log_end: Address,
}

/// How much room a disk has, and what takes it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Room {
    /// What is free, the reserve included.
    pub free_bytes: u64,
    /// With less than this free, the disk is nearly full.
    pub threshold_bytes: u64,
    /// The part of the threshold that the index may need for a merge.
    pub merge_bytes: u64,
    /// The part of the threshold that is allocated ahead of time.
    pub reserve_bytes: u64,
    /// How many checkpoints of this run had been stored when the room was measured.
    pub checkpoints: u64,
    /// What all segments take, with their garbage.
    pub segment_bytes: u64,
    /// About how much a copy of each space's last checkpoint would take, or an import has stored, in the order of the spaces.
    pub spaces: Vec<(SpaceId, u64)>,
}

/// Whether anybody is waiting for room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RoomWanted {
    /// Nobody is.
    #[default]
    No,
    /// What has been deleted should not count as held. A follower on another node is waiting and goes by this node's
    /// sizes, or the disk is so short that subjects have shares of it.
    Soon,
    /// A replica on this node is, or a subject that has stored its share, so the store should reclaim all that it can.
    Here,
}

/// Why something could not be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Missing {
    /// Its segment has been reclaimed without it. That may have happened since the job was made.
    Gone,
    /// An entry failed its checksum or could not be read, or the index is wrong about a message.
    Damaged,
    /// The message is missing here, and no node has a copy to give. The store says [`Done::Unrepaired`] instead.
    Lost,
    /// The same, but a node that may have a copy has not given it in time.
    OutOfReach,
    /// The message is in the bucket, which has failed, is too slow or has too many reads waiting.
    Bucket,
}

/// Reads consecutive messages of one life.
#[derive(Debug)]
pub struct Read {
    /// The replica's space.
    pub space: SpaceId,
    /// The channel's topic. A message that names another channel is damage.
    pub topic: TopicId,
    /// The channel's name.
    pub name: Bytes,
    /// The first message to consider.
    pub first: Position,
    /// The last message to consider.
    pub last: u64,
    /// Passes over the messages that were sent before this time.
    pub since: LogTime,
    /// The most messages to give.
    pub limit: u32,
    /// Stops once the messages' window costs add up to this.
    pub budget: u32,
    /// Its caller can do with the first few messages, so those before a lost one are still given.
    pub may_end_early: bool,
    /// Locations that the index may not have yet, by rising seq.
    pub known: Vec<(u64, Location)>,
    /// The extents that have `first` and the next messages, if those are in the bucket.
    pub cold: Vec<ColdExtent>,
    /// What an [unfinished](Done::Unfinished) job has read so far. It counts towards `limit`, but not `budget`.
    pub so_far: Vec<wire::Message>,
}

/// Lists stored records of one topic.
#[derive(Debug)]
pub struct List {
    /// The replica's space.
    pub space: SpaceId,
    /// The topic.
    pub topic: TopicId,
    /// Only names that start so.
    pub prefix: Bytes,
    /// Only names above this one.
    pub after: Bytes,
    /// The most records to give.
    pub limit: u32,
    /// Only those that were stored as unread by this group. The others cost nothing.
    pub unread_by: Option<GroupId>,
    /// What an [unfinished](Done::Unfinished) job has listed so far. The other fields then describe the rest.
    pub so_far: Records,
}

/// Reads one chunk of a space for another node. Chunk 0 fixes the checkpoint that is sent. The same
/// chunk may be asked for again, until the next one is. A message that is missing here goes as a [tombstone](crate::message).
#[derive(Debug)]
pub struct Export {
    /// The shard may not serve without this copy, so it does not yield to other shards' messages.
    pub is_urgent: bool,
    /// The space.
    pub space: SpaceId,
    /// The receiver. It pulls one transfer of a space at a time, so its next one ends the last.
    pub to: NodeId,
    /// Random, and chosen by the receiver.
    pub transfer: u64,
    /// From 0.
    pub chunk: u64,
}

/// Stores a transfer's next chunk.
#[derive(Debug)]
pub struct Import {
    /// A space that holds nothing else.
    pub space: SpaceId,
    /// The space of the replica's present copy. If its last checkpoint has a message intact that comes as a
    /// [tombstone](crate::message), the message is stored instead.
    pub replaces: SpaceId,
    /// The shard can do without this replica, so a tombstone is refused while its message here can't be read.
    pub may_have_last_copy: bool,
    /// As [`Checkpoint::allows_blocks`]. A new node imports before its first checkpoint, and must need no more room than the sender.
    pub allows_blocks: bool,
    /// As an [`Export`] gave it.
    pub chunk: Bytes,
}

/// The most tombstones that one [`Repair`] lists, and that one [`FindCopies`] looks for.
pub const REPAIR_BATCH: usize = 1_024;

/// An encoded message or [tombstone](crate::message), with its position.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct Positioned {
    /// It is unique in the shard.
    #[prost(message, required, tag = "1")]
    pub position: Position,
    /// With their own checksum.
    #[prost(bytes = "bytes", tag = "2")]
    pub bytes: Bytes,
}

/// One step of a pass over a space's tombstones: stores copies in the place of some, and lists the next.
#[derive(Debug)]
pub struct Repair {
    /// The replica's space.
    pub space: SpaceId,
    /// They come from the network. One that is damaged, or fits no tombstone, is ignored.
    pub copies: Vec<Positioned>,
    /// Lists the tombstones after this position. A pass begins at [`Position::START`], and only that step gives
    /// tombstones to the messages that have been found damaged.
    pub after: Position,
}

/// The result of a [`Repair`].
#[derive(Debug, Default)]
pub struct Repaired {
    /// How many tombstones it has added.
    pub added: u64,
    /// How many it has removed, for copies or because their messages are no longer held.
    pub removed: u64,
    /// How many tombstones the batch had, with those of messages that have gone.
    pub listed: u64,
    /// How many messages can be read again.
    pub repaired: u64,
    /// The next tombstones.
    pub tombstones: Vec<Positioned>,
    /// Where the next step goes on, or `None` if the pass is over.
    pub last: Option<Position>,
    /// A damaged message is newer than the last checkpoint, and gets its tombstone only after the next.
    pub awaits_checkpoint: bool,
    /// The disk had no room, or a copy could not be read back.
    pub has_failed_to_store: bool,
}

/// Looks in a space's last checkpoint for the messages that a replica lacks.
#[derive(Debug)]
pub struct FindCopies {
    /// The space to look in.
    pub space: SpaceId,
    /// As a [`Repair`] listed them, on any node.
    pub tombstones: Vec<Positioned>,
    /// The replica has entries that its checkpoint lacks, and that are or may be committed.
    pub has_unsaved_entries: bool,
}

/// The result of a [`FindCopies`].
#[derive(Debug, Default)]
pub struct Copies {
    /// Those that are intact here, up to about a chunk's size.
    pub messages: Vec<Positioned>,
    /// What is known of the others.
    pub remainder: Remainder,
    /// The next checkpoint may have some of those.
    pub awaits_checkpoint: bool,
}

/// Why a replica has not given every message that it was asked for. Of several reasons, the greatest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, prost::Enumeration)]
pub enum Remainder {
    /// It has no intact copy of them.
    Absent = 0,
    /// It can't read some at present.
    Unreadable = 1,
    /// It may have some that were too many for one answer, or are not in its checkpoint yet.
    AskAgain = 2,
}

/// What has changed since the last checkpoint.
#[derive(Debug, Default)]
pub struct Checkpoint {
    /// Recovery needs the appends from this address on, and no earlier ones but for their messages.
    pub replay_from: Address,
    /// The log is durable up to and including the append at this address.
    pub log_reaches: Address,
    /// Spaces below `next_space` that are not listed here are no longer needed.
    pub spaces: Vec<SpaceId>,
    /// The lowest space that has never been used.
    pub next_space: SpaceId,
    /// The spaces that changed, in no order.
    pub changes: Vec<Changes>,
    /// The spaces from whose log no other replica is catching up, so that none is kept for their transfers.
    pub unfollowed: Vec<SpaceId>,
    /// Holds until the next checkpoint.
    pub room_wanted: RoomWanted,
    /// No replica needs the entries from before the previous checkpoint, and the disk has time to write their messages again.
    pub allows_sorting: bool,
    /// The cluster's format has blocks. A format never falls, so this holds until the store is closed.
    pub allows_blocks: bool,
    /// What to erase, and how fast.
    pub erasure: ErasureOrder,
    /// The backup that is under way. The store keeps the first checkpoint that names it, until one does not.
    pub backup: Option<u64>,
}

/// What has changed in one space.
#[derive(Debug, Default)]
pub struct Changes {
    /// The space.
    pub space: SpaceId,
    /// Replaces the last one.
    pub summary: Summary,
    /// For a space that begins with this checkpoint, in a split. It then has only a summary and sessions, and comes after
    /// its parent's changes, which reflect the split.
    pub fork: Option<Fork>,
    /// Each name at most once, in no order. A record with no bytes is removed.
    pub records: Records,
    /// Which of those have unread messages or had some when they were last stored, by rising place.
    pub unread: Vec<Unread>,
    /// Each at most once, in no order. A session with no bytes is removed.
    pub sessions: Vec<(SessionId, Bytes)>,
    /// New runs, each by the position of its last message, in no order.
    pub runs: Arc<Vec<(Position, Run)>>,
    /// New messages, in the order of the shard's log. One counts as read, and goes when its history ends, unless
    /// `unread` has its life's record.
    pub placed: Arc<Vec<Placed>>,
}

/// A record whose groups must be listed in the index as having something to read, or taken off that list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unread {
    /// Its place among the records.
    pub place: u32,
    /// It is listed so far, for some group.
    pub was_listed: bool,
}

/// A message that has got its position. The store keeps these by segment, to know what lies in each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Placed {
    /// Its topic.
    pub topic: TopicId,
    /// Its position, which is unique in the shard.
    pub position: Position,
    /// Where it lies.
    pub address: Address,
    /// In bytes. A [`Location`] would add eight bytes of padding to each of these.
    pub length: u32,
    /// When it was applied.
    pub time: LogTime,
}

/// Names with their encoded records, packed into one allocation.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Records {
    bytes: Vec<u8>,
    count: usize,
}

impl Records {
    /// Adds a name and its record.
    pub fn push(&mut self, key: Key, record: &[u8]) {
        self.bytes.number(key.topic.0);
        self.bytes.string(key.name);
        self.bytes.string(record);
        self.count += 1;
    }

    /// How many were added.
    pub fn len(&self) -> usize {
        self.count
    }

    /// How much room they take.
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Whether none was added.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// The names and records, in the order in which they were added.
    pub fn iter(&self) -> impl Iterator<Item = (Key<'_>, &[u8])> {
        let mut reader = Reader(&self.bytes);
        std::iter::from_fn(move || {
            let key = Key { topic: TopicId(reader.number().ok()?), name: reader.string().ok()? };
            Some((key, reader.string().ok()?))
        })
    }
}
