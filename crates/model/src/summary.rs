//! The part of a shard's state that is not about any one channel or session.
//!
//! Each checkpoint hands it over whole. It is all that the store needs in order to judge what may be
//! dropped, and since nothing that has gone comes back, a judgement by an old summary is still safe.

use prost::Message;
use runnel_proto::wire::Cluster;
use runnel_proto::{Position, Token, name};

use crate::channel::{Cursor, Eras, Key, Lead, Record};
use crate::codec::Malformed;
use crate::cold::LastPack;
use crate::early_dates::EarlyDates;
use crate::ids::{GroupId, LogTime, SessionId, TopicId};

/// When the verdicts take up more than this, the older half is dropped.
const MAX_VERDICT_BYTES: usize = 256 << 10;
/// Their size is added up each time their number reaches a multiple of this.
const VERDICTS_PER_CHECK: usize = 64;

/// Leaders take a dead channel's name out of the handles and the verdicts within so many milliseconds of the log's time.
pub const DEAD_NAMES_LINGER: u64 = 10_000;

/// A shard's state as of one entry of its log, less its channels and its sessions' outcomes.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Summary {
    /// The last entry that is reflected.
    #[prost(uint64, tag = "1")]
    pub index: u64,
    /// That entry's term.
    #[prost(uint64, tag = "2")]
    pub term: u64,
    /// That entry's time.
    #[prost(uint64, tag = "3")]
    pub time: LogTime,
    /// The replicas that vote.
    #[prost(uint64, repeated, tag = "4")]
    pub voters: Vec<u64>,
    /// The replicas that are catching up.
    #[prost(uint64, repeated, tag = "5")]
    pub learners: Vec<u64>,
    /// The last life that was given out.
    #[prost(uint64, tag = "6")]
    pub lives: u64,
    /// The last token that was given out.
    #[prost(uint64, tag = "7")]
    pub tokens: u64,
    /// The last session that was opened.
    #[prost(uint64, tag = "8")]
    pub last_session: u64,
    /// The sessions that have not been forgotten, in rising order.
    #[prost(uint64, repeated, tag = "9")]
    pub sessions: Vec<u64>,
    /// The version of the cluster's description that the topics come from.
    #[prost(uint64, tag = "10")]
    pub topics_version: u64,
    /// The topics, in the order of their ids. In the control group, the newest that every shard is known to have.
    #[prost(message, repeated, tag = "11")]
    pub topics: Vec<Eras>,
    /// The cluster's description. Only the control group has it.
    #[prost(message, optional, tag = "12")]
    pub cluster: Option<Cluster>,
    /// The last entry that changed the members, or began a move.
    #[prost(uint64, tag = "13")]
    pub members_changed_at: u64,
    /// The version of the cluster's description in which the shard's last move began.
    #[prost(uint64, tag = "14")]
    pub moved_version: u64,
    /// During an exchange, those of `voters` that are not among the old ones,
    #[prost(uint64, repeated, tag = "15")]
    pub coming: Vec<u64>,
    /// and those that are not among the new.
    #[prost(uint64, repeated, tag = "16")]
    pub going: Vec<u64>,
    /// What `tokens` was just after the shard's last salvage, or 0.
    #[prost(uint64, tag = "17")]
    pub tokens_at_salvage: u64,
    /// Every generation that this state has lived through, oldest first, but the one in which its first cluster was founded.
    #[prost(uint64, repeated, tag = "18")]
    pub generations: Vec<u64>,
    /// The last entry of each of the latest terms before `term`, oldest first. By these a replica that the log no longer
    /// reaches can tell which of its entries are committed.
    #[prost(message, repeated, tag = "19")]
    pub ended_terms: Vec<LogEnd>,
    /// The shard has been restored, and has applied no entry with a time since. Format 7 has also used the tag 40.
    #[prost(bool, tag = "41")]
    pub is_newly_restored: bool,
    /// Every offset that was given out before this generation is refused. It is 0 if there is no such generation.
    #[prost(uint64, tag = "27")]
    pub offsets_void_before: u64,
    /// The latest that the true time may have been at any entry whose time was in doubt, or 0.
    #[prost(uint64, tag = "25")]
    pub doubted_until: LogTime,
    /// How far the true time may have been after the log's, and until when. Each ends later than the one before, and is narrower.
    #[prost(message, repeated, tag = "26")]
    pub doubts: Vec<Doubt>,
    /// When messages may have been dated too early.
    #[prost(message, repeated, tag = "28")]
    pub early_dates: Vec<EarlyDates>,
    /// The same for messages that were sent while most wall clocks had leapt ahead, unless those have come back since.
    #[prost(message, repeated, tag = "29")]
    pub leap_dates: Vec<EarlyDates>,
    /// How far `time` may be ahead of the time of day.
    #[prost(message, optional, tag = "73")]
    pub lead: Option<Lead>,
    /// Whether every time of day in the shard is marked as one. Format 6 marked none.
    #[prost(bool, tag = "265")]
    pub marks_times_of_day: bool,
    /// The cluster's last start after a reboot of all its machines whose gap has been logged, or 0.
    #[prost(uint64, tag = "342")]
    pub powered_on_at: u64,
    /// The shard has been restored, and the gap since its backup has not been logged. Only its leader acts on this.
    #[prost(bool, tag = "343")]
    pub is_at_backup_time: bool,
    /// A replica's disk is nearly full, so calls that would create a record are refused.
    #[prost(bool, tag = "30")]
    pub disk_full: bool,
    /// The latest deaths that were counted, oldest first, in case their workers come back under another leader.
    #[prost(message, repeated, tag = "180")]
    pub verdicts: Vec<Verdict>,
    /// The hashes below this one stayed with the shard that this one was split from.
    #[prost(fixed32, tag = "450")]
    pub first_hash: u32,
    /// The hashes from this one on have been split off, unless it is 0.
    #[prost(fixed32, tag = "451")]
    pub end_hash: u32,
    /// The entries at which this shard has split, oldest first.
    #[prost(message, repeated, tag = "452")]
    pub splits: Vec<LogEnd>,
    /// This shard or an ancestor has applied a [nameless](crate::message) message, so stored lengths may not be counted sizes.
    #[prost(bool, tag = "461")]
    pub has_nameless: bool,
    /// Some record of this shard or of an ancestor has had messages in the bucket.
    #[prost(bool, tag = "70")]
    pub has_cold: bool,
    #[prost(message, optional, tag = "71")]
    pub last_pack: Option<LastPack>,
    /// No extent with a single key has a message that died before this time. It is `NEVER` once no such extent is left.
    #[prost(uint64, tag = "72")]
    pub resealed_before: LogTime,
    /// The names that [handles](crate::handles) stand for. Only the entries that follow in the same log need them.
    #[prost(bytes = "vec", tag = "460")]
    pub handles: Vec<u8>,
}

/// A summary remembers so many doubts about the time. Beyond that, the two that are most alike become one.
const MAX_DOUBTS: usize = 8;

/// What is remembered of some entries whose time was in doubt.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Doubt {
    /// The latest that the true time may have been at any of them.
    #[prost(uint64, tag = "1")]
    pub until: LogTime,
    /// By how many milliseconds the true time may have been after an entry's.
    #[prost(uint64, tag = "2")]
    pub width: u64,
}

impl Doubt {
    fn covers(&self, other: &Doubt) -> bool {
        self.until >= other.until && self.width >= other.width
    }
}

/// An attempt that was counted against a message because a session's worker was taken for dead.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Verdict {
    /// The worker's session.
    #[prost(uint64, tag = "1")]
    pub session: u64,
    /// The fencing token of the loan that it lost.
    #[prost(uint64, tag = "2")]
    pub token: u64,
    /// The channel's topic.
    #[prost(uint32, tag = "3")]
    pub topic: u32,
    /// The channel's name.
    #[prost(bytes = "vec", tag = "4")]
    pub channel: Vec<u8>,
    /// The loan's group.
    #[prost(uint32, tag = "5")]
    pub group: u32,
    /// The group's first unread message at the time.
    #[prost(message, required, tag = "6")]
    pub message: Position,
    /// Whether the worker may only have been cut off.
    #[prost(bool, tag = "7")]
    pub is_doubtful: bool,
}

impl Verdict {
    pub fn key(&self) -> Key<'_> {
        Key { topic: TopicId(self.topic), name: &self.channel }
    }
}

/// What has become of some messages, as far as can be told without their channels' records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// None of them is held.
    Gone,
    /// They may be within their topic's history until this time.
    RecentUntil(LogTime),
    /// Only each one's record can say.
    Ask,
}

/// The most terms that [`Summary::ended_terms`] has. Every checkpoint writes them.
const MAX_ENDED_TERMS: usize = 32;

impl Summary {
    /// Notes that an entry has been applied.
    #[inline]
    pub fn advance_to(&mut self, index: u64, term: u64) {
        if term != self.term {
            self.ended_terms.push(LogEnd::of(self));
            self.ended_terms.drain(..self.ended_terms.len().saturating_sub(MAX_ENDED_TERMS));
        }
        (self.index, self.term) = (index, term);
    }

    /// The last entry that it reflects of each term that it remembers, oldest first.
    pub fn term_ends(&self) -> Vec<LogEnd> {
        self.ended_terms.iter().copied().chain([LogEnd::of(self)]).collect()
    }

    /// All but the topics, the cluster's description and the verdicts, which can be large and seldom all change.
    pub fn head(&self) -> Summary {
        Summary {
            voters: self.voters.clone(),
            learners: self.learners.clone(),
            sessions: self.sessions.clone(),
            coming: self.coming.clone(),
            going: self.going.clone(),
            doubts: self.doubts.clone(),
            early_dates: self.early_dates.clone(),
            leap_dates: self.leap_dates.clone(),
            generations: self.generations.clone(),
            ended_terms: self.ended_terms.clone(),
            splits: self.splits.clone(),
            handles: self.handles.clone(),
            topics: Vec::new(),
            cluster: None,
            verdicts: Vec::new(),
            ..*self
        }
    }

    /// A copy of this checkpoint has nothing that died before this time, except names in verdicts and tombstones.
    pub fn deaths_from(&self) -> LogTime {
        self.time.saturating_sub(if self.handles.is_empty() { 0 } else { DEAD_NAMES_LINGER })
    }

    /// Whether no split has given a hash to another shard. Only the cluster's description has the founding ranges.
    #[inline]
    pub fn covers(&self, hash: u32) -> bool {
        (self.first_hash..=self.end_hash.wrapping_sub(1)).contains(&hash)
    }

    /// Whether a name that this shard or one of its ancestors has had is still this shard's.
    #[inline]
    pub fn owns(&self, key: Key) -> bool {
        (self.first_hash, self.end_hash) == (0, 0)
            || self
                .eras(key.topic)
                .is_some_and(|it| self.covers(name::hash(it.topic().name.as_bytes(), key.name)))
    }

    pub fn add_verdict(&mut self, verdict: Verdict) {
        self.verdicts.push(verdict);
        if self.verdicts.len().is_multiple_of(VERDICTS_PER_CHECK)
            && self.verdicts.iter().map(Verdict::encoded_len).sum::<usize>() > MAX_VERDICT_BYTES
        {
            self.verdicts.drain(..self.verdicts.len() / 2);
        }
    }

    /// Drops the verdict on a loan, and gives it.
    pub fn remove_verdict(&mut self, loan: Token) -> Option<Verdict> {
        let at = self.verdicts.iter().position(|verdict| verdict.token == loan.0);
        at.map(|at| self.verdicts.remove(at))
    }

    /// Drops the verdicts on the deaths that a `resume` has cleared, which would otherwise cancel later ones.
    pub fn remove_cleared_verdicts(&mut self, key: Key, record: &Record) {
        let is_cleared = |group| record.cursor(GroupId(group)).is_some_and(|it| it.worker_deaths == 0);
        self.verdicts
            .retain(|it| !(it.topic == key.topic.0 && it.channel == key.name && is_cleared(it.group)));
    }

    /// The present generation, or 0 if there has been no restore or salvage.
    #[inline]
    pub fn generation(&self) -> u64 {
        self.generations.last().copied().unwrap_or(0)
    }

    /// Records from now on which messages belong to the generation that has begun last.
    pub fn enter_generation(&mut self) {
        if self.generation() < self.tokens_at_salvage {
            self.generations.push(self.tokens_at_salvage);
        }
    }

    /// The generation that answers give with the positions of a life. It is 0 unless the life is older than that.
    pub fn generation_shown(&self, life: u64) -> u64 {
        if (1..=self.generation()).contains(&life) { self.generation() } else { 0 }
    }

    /// Whether a position that was given with `generation` still means what it did then. That says nothing of whether
    /// the record holds it.
    pub fn has_kept(&self, record: &Record, position: Position, generation: u64) -> bool {
        let is_ancestor = generation == 0 || self.generations.contains(&generation);
        let is_beyond_end = position > record.position(record.last);
        match position.life {
            0 => true,
            _ if !is_ancestor => false,
            // An offset of a life's own generation names none, but lives are numbered from above their generation.
            life if generation.max(life - 1) < self.offsets_void_before => false,
            life if is_beyond_end => generation >= self.generation_shown(life),
            life => life != record.life || record.generation_of(position.seq) <= generation,
        }
    }

    /// Whether an exchange of voters has begun and not ended.
    pub fn is_exchanging(&self) -> bool {
        !self.coming.is_empty() || !self.going.is_empty()
    }

    /// The old voters and the new, each of which must have a majority. They differ only during an exchange.
    pub fn majorities(&self) -> [impl Iterator<Item = u64> + '_; 2] {
        [&self.coming, &self.going].map(|other| self.voters.iter().copied().filter(|id| !other.contains(id)))
    }

    /// A topic's settings, unless it has been deleted.
    #[inline]
    pub fn eras(&self, topic: TopicId) -> Option<&Eras> {
        self.topics.get(self.place_of(topic)?)
    }

    /// How many groups a topic has, or 0 if there is no such topic.
    #[inline]
    pub fn group_count(&self, topic: TopicId) -> usize {
        self.eras(topic).map_or(0, |eras| eras.topic().groups.len())
    }

    /// [`Summary::eras`], to be changed.
    #[inline]
    pub fn eras_mut(&mut self, topic: TopicId) -> Option<&mut Eras> {
        self.place_of(topic).map(|at| &mut self.topics[at])
    }

    /// Each call asks several times. Among a few, to try all is faster than to halve, where each step waits for the last.
    #[inline(always)]
    fn place_of(&self, topic: TopicId) -> Option<usize> {
        match self.topics.len() {
            ..=8 => self.topics.iter().position(|eras| eras.topic().id == topic.0),
            // Ids are distinct, so the built-in topics are found at once however many follow.
            count => self.topics[..count.min(topic.0 as usize + 1)]
                .binary_search_by_key(&topic.0, |eras| eras.topic().id)
                .ok(),
        }
    }

    /// The groups of all topics.
    pub fn groups(&self) -> impl Iterator<Item = GroupId> + '_ {
        self.topics.iter().flat_map(|eras| &eras.topic().groups).map(|group| GroupId(group.id))
    }

    /// Whether a session has not been forgotten.
    pub fn has_session(&self, session: SessionId) -> bool {
        // They are numbered in turn, so where few have been forgotten the place can be guessed.
        let guess = self
            .sessions
            .len()
            .wrapping_sub(self.last_session.wrapping_sub(session.0) as usize)
            .wrapping_sub(1);
        self.sessions.get(guess) == Some(&session.0) || self.sessions.binary_search(&session.0).is_ok()
    }

    /// Decodes a record that is no newer than this summary, and settles it. A deleted topic's
    /// records are vacant.
    #[inline]
    pub fn record(&self, topic: TopicId, bytes: &[u8]) -> Result<Record, Malformed> {
        let mut record = Record::default();
        self.read_record(topic, bytes, &mut record).map(|()| record)
    }

    /// The same as it was at an earlier time, since which the topic's settings have not changed.
    pub fn record_at(&self, topic: TopicId, bytes: &[u8], time: LogTime) -> Result<Record, Malformed> {
        let Some(eras) = self.eras(topic) else { return Ok(Record::default()) };
        let mut record = Record::decode(bytes)?;
        record.settle(eras, time, |cursor| self.has_owner(cursor));
        Ok(record)
    }

    /// [`Summary::record`], in place.
    #[inline]
    pub fn read_record(&self, topic: TopicId, bytes: &[u8], record: &mut Record) -> Result<(), Malformed> {
        record.read(bytes)?;
        self.settle(topic, record);
        Ok(())
    }

    /// Brings a record up to this summary's time. That of a topic which has been deleted becomes empty.
    #[inline]
    pub fn settle(&self, topic: TopicId, record: &mut Record) {
        match self.eras(topic) {
            Some(eras) => record.settle(eras, self.time, |cursor| self.has_owner(cursor)),
            None => *record = Record::default(),
        }
    }

    /// Whether [`Summary::settle`] would certainly change nothing.
    #[inline]
    pub fn is_settled(&self, topic: TopicId, record: &Record) -> bool {
        self.eras(topic)
            .is_some_and(|eras| record.is_settled(eras, self.time, |cursor| self.has_owner(cursor)))
    }

    /// Whether the index's unread keys, with the table's flags, lead to all of a group's unread channels.
    pub fn lists_unread(&self, topic: TopicId, group: GroupId) -> bool {
        self.eras(topic).is_none_or(|eras| eras.stats.lists(group))
    }

    /// A salvage ends leases as it does sessions, since the attach that displaced one may have been lost.
    #[inline]
    fn has_owner(&self, cursor: &Cursor) -> bool {
        match cursor.is_leased() {
            true => cursor.token().0 > self.tokens_at_salvage,
            false => self.has_session(cursor.session()),
        }
    }

    /// An entry's time is in doubt.
    pub fn note_doubt(&mut self, doubt: Doubt) {
        self.doubted_until = self.doubted_until.max(doubt.until);
        let doubts = &mut self.doubts;
        if doubts.iter().any(|known| known.covers(&doubt)) {
            return;
        }
        doubts.retain(|known| !doubt.covers(known));
        doubts.insert(doubts.partition_point(|known| known.until < doubt.until), doubt);
        if doubts.len() > MAX_DOUBTS
            && let Some(at) = (0..MAX_DOUBTS).min_by_key(|&at| doubts[at].width - doubts[at + 1].width)
        {
            doubts[at].until = doubts.remove(at + 1).until;
        }
    }

    /// Whether the time since the shard's backup has yet to be logged as a gap. Format 7 set only the second flag.
    #[inline]
    pub fn awaits_restore_gap(&self) -> bool {
        self.is_at_backup_time || self.is_newly_restored
    }

    /// Skips a gap that ends at `time`. Messages keep their dates, but their history counts from as much later.
    pub fn skip_to(&mut self, time: LogTime) {
        let Some(width) = time.checked_sub(self.time).filter(|&width| width != 0) else { return };
        for earlier in std::mem::take(&mut self.doubts) {
            let [until, width] = [earlier.until, earlier.width].map(|it| it.saturating_add(width));
            self.note_doubt(Doubt { until, width });
        }
        self.note_doubt(Doubt { until: time, width });
        self.time = time;
    }

    /// The latest that the true time can have been while the log's time was at most `time`.
    pub fn latest_for(&self, time: LogTime) -> LogTime {
        self.doubts.iter().map(|doubt| time.saturating_add(doubt.width).min(doubt.until)).fold(time, u64::max)
    }

    /// The earliest time of the log for which [`Summary::latest_for`] reaches `time`.
    pub fn earliest_for(&self, time: LogTime) -> LogTime {
        time.saturating_sub(
            self.doubts.iter().find(|doubt| doubt.until >= time).map_or(0, |doubt| doubt.width),
        )
    }

    /// Judges messages of one topic that were applied between two times, and that were all unread,
    /// or all read, at the first checkpoint after that.
    pub fn fate(&self, topic: TopicId, earliest: LogTime, latest: LogTime, unread: bool) -> Fate {
        let Some(eras) = self.eras(topic) else { return Fate::Gone };
        match eras.history_ends(latest) {
            end if end >= self.time => Fate::RecentUntil(end),
            // A group that was added since may have made them unread again.
            _ if unread || eras.changed_since(earliest) => Fate::Ask,
            // Their history may count from a later time than the log's.
            _ if earliest <= self.doubted_until => Fate::Ask,
            _ => Fate::Gone,
        }
    }
}

/// The last entry of a log. Of two logs, the one with the greater end is the more up to date in an election.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
pub struct LogEnd {
    #[prost(uint64, tag = "1")]
    pub term: u64,
    #[prost(uint64, tag = "2")]
    pub index: u64,
}

impl LogEnd {
    /// The last entry that a state reflects.
    pub fn of(summary: &Summary) -> LogEnd {
        LogEnd { term: summary.term, index: summary.index }
    }
}

#[cfg(test)]
mod tests {
    use runnel_proto::wire::Topic;

    use super::*;
    use crate::message::Location;

    #[test]
    fn a_wide_doubt_is_not_added_to_times_after_its_end() {
        let mut summary = Summary::default();
        summary.note_doubt(Doubt { until: 4_000_000, width: 3_600_000 });
        for step in 0..100 {
            summary.note_doubt(Doubt { until: 9_000_000 + step, width: 400 - step });
        }
        assert_eq!(summary.latest_for(400_000), 4_000_000);
        assert_eq!(summary.latest_for(5_000_000), 5_000_400);
        assert_eq!(summary.latest_for(9_000_100), 9_000_100);
    }

    #[test]
    fn no_doubt_is_forgotten_however_many_there_are() {
        let mut summary = Summary::default();
        let entries = Vec::from_iter((0..200).map(|at| (30 * at, 1_000 - 4 * at + at * at % 47)));
        for &(time, width) in &entries {
            summary.note_doubt(Doubt { until: time + width, width });
            assert!(summary.doubts.len() <= MAX_DOUBTS);
        }
        assert!(entries.iter().all(|&(time, width)| summary.latest_for(time) >= time + width));
        for time in 2_000..7_000 {
            let earliest = summary.earliest_for(time);
            assert!(summary.latest_for(earliest - 1) < time && time <= summary.latest_for(earliest));
        }
    }

    #[test]
    fn a_message_that_was_sent_while_the_time_was_in_doubt_is_not_reclaimed_while_its_record_holds_it() {
        let (sent, latest) = (10_000, 15_000);
        let topic = Topic { id: 1, idle: 60_000, history: 1_000, ..Topic::default() };
        let mut record = Record::default();
        record.send(&topic, (sent, latest), Location::default(), &mut 0).unwrap();
        let topics = vec![Eras::new(topic, 0)];
        let summary = Summary { time: latest, doubted_until: latest, topics, ..Summary::default() };
        record.settle(&summary.topics[0], summary.time, |_| true);
        assert!(record.retains(record.position(1)));
        assert_eq!(summary.fate(TopicId(1), sent, sent, false), Fate::Ask);
    }

    #[test]
    fn a_message_s_history_counts_from_after_every_gap_that_it_has_lived_through() {
        let mut summary = Summary { time: 1_000, ..Summary::default() };
        summary.skip_to(5_000);
        summary.time = 6_000;
        summary.skip_to(9_000);
        assert_eq!([900, 5_500, 9_500].map(|date| summary.latest_for(date)), [7_900, 8_500, 9_500]);
    }
}
