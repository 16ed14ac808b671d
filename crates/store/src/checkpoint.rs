//! Stores a checkpoint: one ingestion, so that a crash leaves all of it or none.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use prost::Message;
use runnel_model::channel::Record;
use runnel_model::ids::{GroupId, Map, SpaceId};
use runnel_model::message::Location;
use runnel_model::storage::{Changes, Checkpoint, Placed, Unread};

use crate::catalog::Catalog;
use crate::contents::{Item, Label, Packer};
use crate::erasure::CheckpointEffects;
use crate::error::Error;
use crate::keys::{IndexKey, LISTED, Writes};
use crate::parts::Parts;
use crate::runs;
use crate::segments::SegmentId;

/// Some of the unread keys that each space's last checkpoint has left in the index, by their channels' lives. A stream
/// has something unread at nearly every checkpoint, and its keys need not be written each time.
#[derive(Default)]
pub struct KnownUnreadKeys(BTreeMap<SpaceId, UnreadKeys>);

type UnreadKeys = std::collections::HashSet<(u64, GroupId), foldhash::fast::FixedState>;

/// Also records how far the log is durable, so that recovery knows what cannot be a torn tail.
pub fn store(parts: &Parts, checkpoint: Checkpoint, known: &mut KnownUnreadKeys) -> Result<(), Error> {
    let Checkpoint { replay_from, log_reaches, mut spaces, next_space, changes, erasure, .. } = checkpoint;
    let mut writes = room_for(&changes);
    let earlier = parts.ledger.view().catalog;
    let effects = CheckpointEffects::of(&changes, &spaces, &earlier);
    let (mut summaries, mut unread_keys) = (Vec::new(), std::mem::take(&mut known.0));
    for changes in changes {
        add(&changes, &earlier, unread_keys.entry(changes.space).or_default(), &mut writes);
        summaries.push((changes.space, Arc::new(changes.summary)));
    }
    spaces.sort_unstable();
    unread_keys.retain(|space, _| spaces.binary_search(space).is_ok());

    parts.ledger.commit(writes, |catalog| {
        // Earlier segments are complete and listed, or else have been reclaimed.
        let growing = parts.segments.lengths(SegmentId::of(catalog.replay_from())..SegmentId::FIRST_KEPT);
        let written = growing.iter().rfind(|(_, length)| *length > 0);
        let end = written.map(|&(segment, length)| segment.at(length)).unwrap_or_default();
        assert!(
            log_reaches <= end,
            "a checkpoint reaches {log_reaches}, but the log is durable only to {end}"
        );
        catalog.segments.extend(growing);

        assert!(next_space.0 >= catalog.standing.next_space, "space {next_space} has been used before");
        let revived = spaces.iter().find(|&&space| catalog.is_retired(space));
        assert!(revived.is_none(), "{revived:?} was given up by an earlier checkpoint");
        catalog.standing.replay_from = replay_from.min(end).max(catalog.replay_from()).0;
        catalog.standing.spaces = spaces.iter().map(|space| space.0).collect();
        catalog.standing.next_space = next_space.0;

        let mut all = std::mem::take(&mut catalog.summaries);
        all.extend(summaries.iter().cloned());
        all.retain(|&space, _| !catalog.is_retired(space));
        catalog.summaries = all;
        effects.apply(catalog, erasure, log_reaches);
    })?;
    known.0 = unread_keys;
    parts.counters.checkpoints.add(1);
    Ok(())
}

/// A guess that is seldom too low. The writes are the node's largest allocation, and grown by doubling they
/// would leave three times their size resident, since the allocator keeps what is freed for some seconds.
fn room_for(all: &[Changes]) -> Writes {
    const KEY_BYTES: usize = 8;
    const ITEM_BYTES: usize = 12;
    const RUN_BYTES: usize = 64;
    /// For a shard's pieces and its share of the catalog.
    const OTHER_WRITES: usize = 64;
    let (mut count, mut bytes) = (0, 0);
    for Changes { summary, records, unread, sessions, runs, placed, .. } in all {
        let writes = records.len() + unread.len() + sessions.len() + runs.len() + OTHER_WRITES;
        count += writes;
        bytes += writes * KEY_BYTES + summary.head().encoded_len() + records.bytes();
        bytes += records.bytes() * unread.len() / records.len().max(1) / 2;
        bytes += runs.len() * RUN_BYTES + placed.len() * ITEM_BYTES;
        bytes += sessions.iter().map(|(_, outcomes)| KEY_BYTES + outcomes.len()).sum::<usize>();
    }
    Writes::with_room(count, bytes)
}

/// Adds all of a space's changes but its summary.
fn add(changes: &Changes, earlier: &Catalog, unread_keys: &mut UnreadKeys, writes: &mut Writes) {
    let space = changes.space;
    // A group that is new has no unread keys to remove, and the broker has set no room aside for removing them.
    let earlier_groups: BTreeSet<GroupId> =
        earlier.summaries.get(&space).into_iter().flat_map(|summary| summary.groups()).collect();
    for (session, outcomes) in &changes.sessions {
        writes.put_or_remove(IndexKey::Session(space, *session), outcomes);
    }
    let earlier_keys = std::mem::take(unread_keys);
    // For each life that has unread messages, the last that every group has committed.
    let mut read_through: Map<u64, u64> = Map::default();
    let mut unread = changes.unread.iter().peekable();
    for (place, (key, record)) in (0..).zip(changes.records.iter()) {
        writes.put_or_remove(IndexKey::Record(space, key), record);
        let Some(&Unread { was_listed, .. }) = unread.next_if(|unread| unread.place == place) else {
            continue;
        };
        let record = Record::decode(record).expect("the broker has just encoded it");
        if record.read_by_all() < record.last {
            read_through.insert(record.life, record.read_by_all());
        }
        let groups = changes.summary.eras(key.topic).into_iter().flat_map(|eras| &eras.topic().groups);
        for group in groups.map(|group| GroupId(group.id)) {
            let is_unread = record.unread_groups().any(|unread| unread == group);
            if is_unread && was_listed {
                unread_keys.insert((record.life, group));
                if earlier_keys.contains(&(record.life, group)) {
                    continue;
                }
            }
            if is_unread || was_listed && earlier_groups.contains(&group) {
                writes.put_or_remove(
                    IndexKey::Unread(space, group, key.name),
                    if is_unread { LISTED } else { &[] },
                );
            }
        }
    }
    runs::write(space, &changes.runs, writes);
    let mut packer = Packer::default();
    for &Placed { topic, position, address, length, time } in &changes.placed {
        let unread = read_through.get(&position.life).is_some_and(|&read| position.seq > read);
        let location = Location { address, length };
        let label = Label { space, topic, unread, earliest: time, latest: time };
        packer.add(label, Item { position, location }, writes);
    }
    packer.finish(writes);
}
