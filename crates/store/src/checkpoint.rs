//! Stores a checkpoint: one ingestion, so that a crash leaves all of it or none.

use std::collections::BTreeSet;
use std::sync::Arc;

use prost::Message;
use runnel_model::channel::{Key, Record};
use runnel_model::ids::GroupId;
use runnel_model::message::Location;
use runnel_model::storage::{Changes, Checkpoint, Placed, Unread};
use runnel_model::summary::Summary;

use crate::catalog::Catalog;
use crate::contents::{Item, Label, Packer};
use crate::erasure::CheckpointEffects;
use crate::error::Error;
use crate::keys::{IndexKey, LISTED, Writes};
use crate::parts::Parts;
use crate::runs;
use crate::segments::SegmentId;
use crate::unread::UnreadLives;

/// Also records how far the log is durable, so that recovery knows what cannot be a torn tail.
pub fn store(parts: &Parts, checkpoint: Checkpoint) -> Result<(), Error> {
    let Checkpoint {
        replay_from,
        log_reaches,
        mut spaces,
        next_space,
        mut changes,
        erasure,
        allows_sorting,
        ..
    } = checkpoint;
    let mut writes = room_for(&changes);
    let earlier = parts.ledger.view().catalog;
    let effects = CheckpointEffects::of(&changes, &spaces, &earlier);
    changes.sort_unstable_by_key(|changes| changes.space);
    let forks = Vec::from_iter(changes.iter().filter_map(|it| Some((it.space, it.fork?))));
    let unread = Vec::from_iter(changes.iter().map(|own| {
        (parts.options.give_way)();
        let offspring = changes.iter().filter(|it| it.fork.is_some_and(|fork| fork.parent == own.space));
        let offspring = Vec::from_iter(offspring.take(forks.len()).map(|it| &it.summary));
        (own.space, Arc::new(add(own, &offspring, &earlier, &mut writes)))
    }));
    let summaries = Vec::from_iter(changes.into_iter().map(|it| (it.space, Arc::new(it.summary))));
    spaces.sort_unstable();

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
        catalog.sortable_before =
            if allows_sorting { SegmentId::of(catalog.replay_from()) } else { SegmentId(0) };
        catalog.standing.replay_from = replay_from.min(end).max(catalog.replay_from()).0;
        catalog.standing.spaces = spaces.iter().map(|space| space.0).collect();
        catalog.standing.next_space = next_space.0;

        let mut all = std::mem::take(&mut catalog.summaries);
        all.extend(summaries.iter().cloned());
        forks.iter().for_each(|&(space, fork)| catalog.add_fork(space, fork, &all[&space]));
        all.retain(|&space, _| !catalog.is_retired(space));
        catalog.unread.extend(unread.iter().cloned());
        catalog.unread.retain(|space, _| all.contains_key(space));
        catalog.summaries = all;
        catalog.settle_lineages();
        effects.apply(catalog, erasure, log_reaches);
    })?;
    parts.counters.checkpoints.add(1);
    Ok(())
}

/// A guess that is seldom too low. The writes are the node's largest allocation, and grown by doubling they
/// would leave three times their size resident, since the allocator keeps what is freed for some seconds.
fn room_for(all: &[Changes]) -> Writes {
    const KEY_BYTES: usize = 8;
    const GROUP_BYTES: usize = 4;
    const ITEM_BYTES: usize = 12;
    const RUN_BYTES: usize = 64;
    /// For a shard's pieces and its share of the catalog.
    const OTHER_WRITES: usize = 64;
    let (mut count, mut bytes) = (0, 0);
    for Changes { summary, records, unread, sessions, runs, placed, .. } in all {
        let all = Vec::from_iter(records.iter().map(|(key, _)| key));
        let unread = unread.iter().map(|it| all[it.place as usize]);
        let (unread_keys, name_bytes) = unread.fold((0, 0), |(keys, bytes), key| {
            let groups = summary.group_count(key.topic);
            (keys + groups, bytes + groups * (key.name.len() + GROUP_BYTES))
        });
        let writes = records.len() + unread_keys + sessions.len() + runs.len() + OTHER_WRITES;
        count += writes;
        bytes += writes * KEY_BYTES + summary.head().encoded_len() + records.bytes();
        bytes += name_bytes;
        bytes += runs.len() * RUN_BYTES + placed.len() * ITEM_BYTES;
        bytes += sessions.iter().map(|(_, outcomes)| KEY_BYTES + outcomes.len()).sum::<usize>();
    }
    Writes::with_room(count, bytes)
}

/// Adds all of a space's changes but its summary. Some records may be those of the `offspring` that it has just split off.
fn add(changes: &Changes, offspring: &[&Summary], earlier: &Catalog, writes: &mut Writes) -> UnreadLives {
    let (space, keyspace) = (changes.space, earlier.keyspace(changes.space));
    // A group that is new has no unread keys to remove, and the broker has set no room aside for removing them.
    let earlier_groups: BTreeSet<GroupId> =
        earlier.summaries.get(&space).into_iter().flat_map(|summary| summary.groups()).collect();
    for (session, outcomes) in &changes.sessions {
        writes.put_or_remove(IndexKey::Session(space, *session), outcomes);
    }
    let records = Vec::from_iter(changes.records.iter());
    for (key, record) in sorted_by_key(&records) {
        writes.put_or_remove(IndexKey::Record(keyspace, key), record);
    }
    let mut lives = match earlier.unread.get(&space) {
        Some(lives) => UnreadLives::clone(lives),
        None => UnreadLives::since(earlier.summaries.get(&space).map_or(0, |summary| summary.time)),
    };
    for &Unread { place, was_listed } in &changes.unread {
        let (key, record) = records[place as usize];
        let record = Record::decode(record).expect("the broker has just encoded it");
        let listed_group = lives.update(&record).filter(|_| was_listed);
        let owner = offspring.iter().copied().find(|it| it.owns(key)).unwrap_or(&changes.summary);
        let groups = owner.eras(key.topic).into_iter().flat_map(|eras| &eras.topic().groups);
        for group in groups.map(|group| GroupId(group.id)) {
            let is_unread = record.unread_groups().any(|unread| unread == group);
            let key = IndexKey::Unread(keyspace, group, key.name);
            if is_unread && listed_group != Some(group) {
                writes.put_or_remove(key, LISTED);
            } else if !is_unread && was_listed && earlier_groups.contains(&group) {
                writes.put_or_remove(key, &[]);
            }
        }
    }
    runs::write(|life| earlier.home(space, life), &changes.runs, writes);
    let mut packer = Packer::default();
    for &Placed { topic, position, address, length, time } in changes.placed.iter() {
        let label = Label { space, topic, unread: lives.has(position), earliest: time, latest: time };
        packer.add(label, Item::message(position, Location { address, length }), writes);
    }
    packer.finish(writes);
    lives.trim(changes.summary.time);
    lives
}

/// Sorts one space's records while they are in the processor's cache, by the first bytes in which names differ. That
/// leaves little for [`Writes::sorted`] to do, and lets the ingestion read them in the order in which they lie.
fn sorted_by_key<'a>(records: &[(Key<'a>, &'a [u8])]) -> impl Iterator<Item = (Key<'a>, &'a [u8])> {
    let mut common = records.first().map_or(&[][..], |(key, _)| key.name);
    for (key, _) in records {
        while !key.name.starts_with(common) {
            common = &common[..common.len() - 1];
        }
    }
    let head = |Key { topic, name }: Key| {
        let (rest, mut head) = (&name[common.len()..], [0; 16]);
        head[..rest.len().min(16)].copy_from_slice(&rest[..rest.len().min(16)]);
        (topic, u128::from_be_bytes(head))
    };
    let mut order = Vec::from_iter(records.iter().map(|record| (head(record.0), record)));
    order.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| a.1.0.name.cmp(b.1.0.name)));
    order.into_iter().map(|(_, record)| *record)
}
