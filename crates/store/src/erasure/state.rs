//! What a node durably knows about erasure: how far it has got, and what may have died since.

use std::collections::BTreeSet;

use prost::Message;
use runnel_model::channel::Record;
use runnel_model::ids::{LogTime, SpaceId, TopicId};
use runnel_model::message::Address;
use runnel_model::storage::{Changes, ErasureOrder};

use crate::catalog::Catalog;
use crate::segments::SegmentId;

/// Part of the catalog, so it changes atomically with the index.
#[derive(Clone, PartialEq, Message)]
pub struct ErasureState {
    /// Whatever died before this time is in none of the store's files.
    #[prost(uint64, tag = "1")]
    pub erased_before: LogTime,
    /// The latest cutoff that a checkpoint has reached in every space.
    #[prost(uint64, tag = "2")]
    pub cutoff: LogTime,
    /// The address of that checkpoint's last append, or of a later one's. Nothing that died before the cutoff lies later in the log.
    #[prost(uint64, tag = "3")]
    pub log_end: u64,
    /// The log's segments below this one have been stripped: they hold only their listed messages, and no entries.
    #[prost(uint32, tag = "4")]
    pub log_below: u32,
    /// The same for kept segments, by their ids.
    #[prost(uint32, tag = "5")]
    pub kept_below: u32,
    /// Those of the stripped segments whose unlisted bytes may not all be zeros yet.
    #[prost(uint32, repeated, tag = "6")]
    pub unzeroed: Vec<u32>,
    /// Counts the events after which anything may be dead: a space has come or gone, or a topic has been deleted.
    #[prost(uint64, tag = "7")]
    pub resets: u64,
    /// What the last whole pass began with and found. `None` if there has been none.
    #[prost(message, optional, tag = "8")]
    pub last_pass: Option<LastPass>,
    /// Counts the arrivals of data from before the cutoff. A pass that sees this change has proved nothing.
    #[prost(uint64, tag = "9")]
    pub setbacks: u64,
    /// The spaces that have been sent a copy of a shard, and have not had a checkpoint of their own since.
    #[prost(message, repeated, tag = "10")]
    copies: Vec<ReceivedCopy>,
    /// By rising id.
    #[prost(message, repeated, tag = "11")]
    pub topics: Vec<TopicState>,
    /// The latest cutoff of a [partial](ErasureOrder::is_partial) order.
    #[prost(uint64, tag = "12")]
    pub partial_cutoff: LogTime,
    /// The [aim](ErasureState::aim) of the last whole pass.
    #[prost(uint64, tag = "13")]
    pub passed_cutoff: LogTime,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct LastPass {
    /// [`ErasureState::resets`] at its start.
    #[prost(uint64, tag = "1")]
    pub resets: u64,
    /// The lives that all spaces had given out, less the channels that existed. Only its changes mean anything.
    #[prost(uint64, tag = "2")]
    pub deaths: u64,
}

#[derive(Clone, Copy, PartialEq, Message)]
struct ReceivedCopy {
    #[prost(uint32, tag = "1")]
    space: u32,
    /// It has nothing that died before this time.
    #[prost(uint64, tag = "2")]
    time: LogTime,
}

/// One topic, in all spaces together.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct TopicState {
    #[prost(uint32, tag = "1")]
    pub id: u32,
    /// Counts the checkpoints that have changed its records or its settings.
    #[prost(uint64, tag = "2")]
    pub changes: u64,
    /// `changes` at the start of the last pass that scanned it. The other fields are what that scan found.
    #[prost(uint64, tag = "3")]
    pub scanned_changes: u64,
    /// Time alone takes nothing from it before this.
    #[prost(uint64, tag = "4")]
    pub next_loss: LogTime,
    #[prost(uint64, tag = "5")]
    pub channels: u64,
    /// How many of those channels' messages had left the history.
    #[prost(uint64, tag = "6")]
    pub aged_messages: u64,
    /// Some name has had a record but no channel, then or since. The end of such a name is no channel's death.
    #[prost(bool, tag = "7")]
    pub has_bare_names: bool,
    /// None of its extents with a single key was [cut](runnel_model::cold). Format 6 did not look.
    #[prost(bool, tag = "8")]
    pub is_uncut: bool,
}

impl TopicState {
    /// Whether something may have died between its last scan and `cutoff`.
    pub fn needs_scan(&self, cutoff: LogTime) -> bool {
        self.changes != self.scanned_changes || self.next_loss <= cutoff || !self.is_uncut
    }
}

/// What one checkpoint means for erasure.
#[derive(Default)]
pub struct CheckpointEffects {
    is_first: bool,
    spaces: Vec<SpaceId>,
    changed_topics: BTreeSet<TopicId>,
    topics_with_bare_names: BTreeSet<TopicId>,
    has_ended_holds: bool,
    is_reset: bool,
    /// The time of the oldest message that it lists.
    oldest: Option<LogTime>,
    /// Its new packs may have messages that died at this time or later.
    packed_deaths_from: Option<LogTime>,
}

impl CheckpointEffects {
    /// `spaces` are those that the checkpoint keeps.
    pub fn of(all: &[Changes], spaces: &[SpaceId], earlier: &Catalog) -> CheckpointEffects {
        let mut effects = CheckpointEffects {
            is_first: earlier.replay_from() == Address(0),
            is_reset: all.iter().any(|changes| changes.fork.is_some())
                || earlier.standing.spaces.iter().any(|&space| !spaces.contains(&SpaceId(space))),
            oldest: all.iter().filter_map(|changes| changes.placed.first()).map(|it| it.time).min(),
            ..CheckpointEffects::default()
        };
        all.iter().for_each(|changes| effects.add(changes, earlier));
        effects
    }

    fn add(&mut self, Changes { space, summary, records, sessions, .. }: &Changes, earlier: &Catalog) {
        self.spaces.push(*space);
        self.has_ended_holds |= sessions.iter().any(|(_, outcomes)| outcomes.is_empty());
        let mut previous = None;
        for (key, record) in records.iter() {
            let is_bare = Record::stored_life(record) == 0;
            if previous.replace((key.topic, is_bare)) != Some((key.topic, is_bare)) {
                self.changed_topics.insert(key.topic);
                self.topics_with_bare_names.extend(is_bare.then_some(key.topic));
            }
        }
        let Some(before) = earlier.summaries.get(space) else { return };
        if before.last_pack != summary.last_pack {
            self.packed_deaths_from =
                self.packed_deaths_from.into_iter().chain([before.resealed_before]).min();
        }
        self.is_reset |= (before.first_hash, before.end_hash) != (summary.first_hash, summary.end_hash);
        self.has_ended_holds |= before.tokens_at_salvage != summary.tokens_at_salvage;
        let may_have_new_eras =
            (before.topics_version, before.lead, before.doubted_until, before.powered_on_at)
                != (summary.topics_version, summary.lead, summary.doubted_until, summary.powered_on_at);
        for eras in before.topics.iter().filter(|_| may_have_new_eras) {
            let topic = TopicId(eras.topic().id);
            match summary.eras(topic) {
                Some(after) => self.changed_topics.extend((after.number() != eras.number()).then_some(topic)),
                None => self.is_reset = true,
            }
        }
    }

    /// Notes the effects in a catalog that has the checkpoint's summaries, and accepts its `cutoff` if that is safe.
    pub fn apply(&self, catalog: &mut Catalog, order: ErasureOrder, log_end: Address) {
        let ErasureOrder { cutoff, is_reached, is_partial, .. } = order;
        let mut state = std::mem::take(&mut catalog.standing.erasure);
        let exists = |id| catalog.summaries.values().any(|summary| summary.eras(TopicId(id)).is_some());
        for topic in &self.changed_topics {
            let state = state.topic_mut(*topic);
            state.changes += 1;
            state.has_bare_names |= self.topics_with_bare_names.contains(topic);
        }
        for topic in state.topics.iter_mut().filter(|topic| topic.has_bare_names && self.has_ended_holds) {
            topic.changes += 1;
        }
        let deleted = state.topics.extract_if(.., |topic| !exists(topic.id)).count();
        let abandoned = state.copies.extract_if(.., |copy| catalog.is_retired(SpaceId(copy.space))).count();
        state.resets += u64::from(self.is_reset || deleted + abandoned > 0);
        state.copies.retain(|copy| !self.spaces.contains(&SpaceId(copy.space)));
        // A new store has nothing to erase.
        if self.is_first && self.changed_topics.is_empty() && state.resets == 0 {
            (state.erased_before, state.cutoff) = (cutoff, cutoff);
        }
        if order.voids_cutoffs {
            state.set_back_to(0);
            (state.partial_cutoff, state.passed_cutoff) = (0, 0);
        }
        // A replica that was empty at the cutoff may have been given old entries since.
        if let Some(time) = self.oldest {
            state.set_back_to(time);
        }
        if is_reached && cutoff > state.cutoff && state.copies.iter().all(|copy| copy.time >= cutoff) {
            (state.cutoff, state.log_end) = (cutoff, log_end.0);
        }
        if is_partial && cutoff > state.aim() {
            (state.partial_cutoff, state.log_end) = (cutoff, log_end.0);
        }
        if self.packed_deaths_from.is_some_and(|time| time < state.cutoff) {
            state.log_end = log_end.0;
        }
        catalog.standing.erasure = state;
    }
}

impl ErasureState {
    /// A pass erases what the spaces know to have died before this time.
    pub fn aim(&self) -> LogTime {
        self.cutoff.max(self.partial_cutoff)
    }

    pub fn needs_pass(&self) -> bool {
        self.erased_before < self.cutoff || self.passed_cutoff < self.partial_cutoff
    }

    /// Notes that a space has been given part of another node's checkpoint, with whatever has died since `time`.
    pub fn note_copy(&mut self, space: SpaceId, time: LogTime) {
        if self.copies.iter().all(|copy| copy.space != space.0) {
            self.copies.push(ReceivedCopy { space: space.0, time });
        }
        self.resets += 1;
        self.set_back_to(time);
    }

    fn set_back_to(&mut self, time: LogTime) {
        if time < self.cutoff {
            self.erased_before = self.erased_before.min(time);
            self.cutoff = self.erased_before;
            self.setbacks += 1;
        }
    }

    /// Whether any byte of a segment that is not in a listed message may have been zeroed.
    pub fn is_stripped(&self, segment: SegmentId) -> bool {
        segment.0 < if segment.is_kept() { self.kept_below } else { self.log_below }
    }

    /// Notes that a segment is about to be zeroed. Segments are first stripped in the order of their ids.
    pub fn note_stripped(&mut self, segment: SegmentId) {
        let below = if segment.is_kept() { &mut self.kept_below } else { &mut self.log_below };
        *below = segment.next().0.max(*below);
        self.unzeroed.push(segment.0);
    }

    pub fn topic_mut(&mut self, TopicId(id): TopicId) -> &mut TopicState {
        let at = self.topics.binary_search_by_key(&id, |topic| topic.id).unwrap_or_else(|at| {
            self.topics.insert(at, TopicState { id, ..TopicState::default() });
            at
        });
        &mut self.topics[at]
    }
}
