//! What applying a split does to a state. [`crate::shard`]'s module `split` has the whole protocol.

use bytes::Bytes;
use prost::Message;
use runnel_model::channel::Key;
use runnel_model::command::{Membership, Split};
use runnel_model::ids::{SessionId, SpaceId, TopicId};
use runnel_model::storage::{Changes, Fork, Saved};
use runnel_model::summary::{LogEnd, Summary};
use runnel_proto::ShardId;

use super::State;

/// The upper half of a split, from the entry that has split it off until it is a replica of its own.
///
/// It has no records. Those that are unsaved stay in its parent's table, where nothing changes them any more.
pub struct Offspring {
    pub shard: ShardId,
    pub summary: Summary,
    sessions: Vec<(SessionId, Bytes)>,
    /// `None` until a checkpoint has collected it.
    pub space: Option<SpaceId>,
    /// That checkpoint is durable.
    pub is_saved: bool,
}

impl Offspring {
    /// One that a checkpoint of an earlier run has stored.
    pub fn recover(shard: ShardId, Saved { space, summary, sessions, .. }: Saved) -> Offspring {
        Offspring { shard, summary, sessions, space: Some(space), is_saved: true }
    }

    /// Its first checkpoint. It must have been saved.
    pub fn into_saved(self) -> Saved {
        let space = self.space.expect("a checkpoint has collected it");
        Saved { space, summary: self.summary, sessions: self.sessions, missing_messages: 0, fork: None }
    }
}

impl State {
    /// Call when the summary has reached the split's entry.
    pub(super) fn split(&mut self, Split { child, first_hash, is_repeat }: Split) {
        self.table.close_records();
        let lower = &mut self.summary;
        assert!(lower.covers(first_hash), "a leader proposes a split only once all earlier ones are applied");
        let mut upper = Summary { first_hash, splits: Vec::new(), ..lower.clone() };
        lower.end_hash = first_hash;
        lower.splits.push(LogEnd::of(lower));

        for half in [&mut *lower, &mut upper] {
            let mut verdicts = std::mem::take(&mut half.verdicts);
            verdicts.retain(|it| half.owns(Key { topic: TopicId(it.topic), name: &it.channel }));
            half.verdicts = verdicts;
        }
        // No description has this version, so a recount for new settings is never taken for this one.
        let (recount, now) = (u64::MAX - u64::from(child.0), lower.time);
        for (eras, upper_eras) in lower.topics.iter_mut().zip(&mut upper.topics) {
            let has_names = eras.stats.may_have_names(now);
            if has_names {
                eras.begin_era(eras.topic().clone(), now);
                upper_eras.begin_era(eras.topic().clone(), now);
            }
            upper_eras.stats = eras.stats.halve(if has_names { recount } else { 0 }, now);
        }
        if is_repeat {
            (upper.voters, upper.learners, upper.coming, upper.going) = Default::default();
        }

        let sessions = self.sessions.encode_all();
        let session_bytes: usize = sessions.iter().map(|(_, bytes)| bytes.len()).sum();
        self.dirty.disk += (2 * upper.encoded_len() + session_bytes) as u64;
        self.offspring.push(Offspring {
            shard: child,
            summary: upper,
            sessions,
            space: None,
            is_saved: false,
        });
    }

    /// Whether a split is among the entries up to `index` that have not been applied.
    pub fn has_pending_split(&self, index: u64) -> bool {
        self.pending_splits(index).next().is_some()
    }

    /// The splits up to `index` that have not been applied, each with its entry's index.
    pub fn pending_splits(&self, index: u64) -> impl Iterator<Item = (u64, Split)> {
        let changes = self.pending.iter().filter(move |it| it.header.membership && it.header.index <= index);
        changes.filter_map(|it| match Membership::decode(&it.data) {
            Ok(Membership::Split(split)) => Some((it.header.index, split)),
            _ => None,
        })
    }

    /// Splits, and goes on as the upper half. Nothing is left of the lower.
    pub(super) fn narrow(&mut self, child: ShardId, first_hash: u32) {
        self.split(Split { child, first_hash, is_repeat: false });
        self.summary = self.offspring.pop().expect("it has just been made").summary;
    }

    /// Hands over the offspring that no checkpoint has yet. Call it right after [`State::take_changes`].
    pub fn take_offspring(&mut self, mut new_space: impl FnMut() -> SpaceId) -> Vec<Changes> {
        let changes = |it: &mut Offspring| Changes {
            space: *it.space.insert(new_space()),
            summary: it.summary.clone(),
            fork: Some(Fork { parent: self.space, shard: it.shard }),
            sessions: it.sessions.clone(),
            ..Changes::default()
        };
        self.offspring.iter_mut().filter(|it| it.space.is_none()).map(changes).collect()
    }
}
