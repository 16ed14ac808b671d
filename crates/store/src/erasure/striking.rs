//! Strikes dead messages from segments' contents. No reader is led to them afterwards, so they can be zeroed.
//!
//! A [block](crate::blocks) that has any dead message is struck whole. The same commit stores its survivors as a new one.

use std::collections::{BTreeMap, BTreeSet};

use runnel_model::ids::{SpaceId, TopicId};
use runnel_model::summary::Fate;
use runnel_proto::Position;

use super::zeroing::Zeroing;
use crate::blocks;
use crate::contents::{self, Item, Label, Packer, Piece};
use crate::error::{Error, Fault};
use crate::kept::{Haul, Kept};
use crate::keys::{IndexKey, Writes};
use crate::ledger::View;
use crate::parts::Parts;
use crate::reclaim::cost;
use crate::repair::{self, Listed};
use crate::retained::{Retained, Retention};
use crate::segments::SegmentId;

/// Each commit adds a table to the index, so segments share one until there are so many of them,
const SEGMENTS_PER_COMMIT: usize = 64;
/// or until their new contents and their dead messages' locations take so much memory.
const BYTES_PER_COMMIT: usize = 16 << 20;
/// It is cheaper to copy a segment's survivors than to zero the rest, if they take no more than its size divided by this.
const SPARSE_DIVISOR: u64 = 8;

/// A segment that has been judged.
pub struct Struck {
    pub segment: SegmentId,
    /// `None` stands for every byte that is not listed.
    pub zeroing: Option<Zeroing>,
    /// It had better be reclaimed.
    pub is_sparse: bool,
}

impl Struck {
    /// A segment of which it is not known what is left to zero.
    pub fn earlier(segment: SegmentId) -> Struck {
        Struck { segment, zeroing: None, is_sparse: false }
    }
}

/// Judged segments whose new contents have not been committed.
#[derive(Default)]
pub struct Striking {
    writes: Writes,
    /// What is left of the blocks that have been cut.
    haul: Haul,
    segments: Vec<Struck>,
    location_bytes: usize,
    /// One of `segments` still has dead messages, in a block that awaits a repair.
    is_incomplete: bool,
}

impl Striking {
    pub fn len(&self) -> usize {
        self.segments.len()
    }

    pub fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.segments.len() >= SEGMENTS_PER_COMMIT
            || self.writes.bytes() + self.haul.bytes() + self.location_bytes >= BYTES_PER_COMMIT
    }

    /// Whether the commit would leave room for the log. It must not wait for room, since it keeps reclaiming out.
    pub fn fits(&self, parts: &Parts) -> Result<bool, Error> {
        Ok(2 * self.haul.bytes() as u64 <= parts.disk.free_bytes()?)
    }

    /// Judges a segment's messages, or `only` those of some topics. It adds the scans that it lacks to `scans`. Gives false
    /// if it has left a block uncut, because that awaits a repair.
    pub fn judge(
        &mut self,
        parts: &Parts,
        view: &View,
        segment: SegmentId,
        only: Option<&BTreeSet<TopicId>>,
        scans: &mut BTreeMap<(SpaceId, TopicId), Retained>,
    ) -> Result<bool, Fault> {
        parts.counters.erasure_judged_segments.add(1);
        let (mut dead, mut pieces, mut erased) = (Vec::new(), Vec::new(), 0);
        let (mut survivors, mut spoilt, mut unreadable) = (Haul::default(), Vec::new(), BTreeMap::new());
        for piece in contents::pieces(&*view.index, segment.at(0)) {
            let Piece { label, mut items } = piece?;
            let (key, count) = (items[0].location.address, items.len());
            if only.is_none_or(|topics| topics.contains(&label.topic)) {
                let firsts = first_survivors(parts, view, &label, &items, scans)?;
                for (item, first) in std::mem::take(&mut items).into_iter().zip(firsts) {
                    let dead_messages = first.unwrap_or(item.position.seq + 1) - item.seqs().start();
                    if dead_messages == 0 {
                        items.push(item);
                        continue;
                    }
                    if let Some(first) = first {
                        (parts.options.give_way)();
                        match Listed::read(parts, label, item)? {
                            Listed::Intact(block) => {
                                survivors.push_survivors(parts, (label, item), &block, first)?
                            }
                            Listed::Spoilt(block) => {
                                spoilt.push(block);
                                unreadable.insert(item.location.address, dead_messages);
                                items.push(item);
                                continue;
                            }
                            Listed::Gone => unreachable!("nothing is reclaimed while a segment is judged"),
                        }
                    }
                    erased += dead_messages;
                    dead.push(item.location);
                }
            }
            pieces.push((key, count, Piece { label, items }));
        }
        let awaits_repair = repair::suspect_those_held(parts, spoilt)?;
        if !awaits_repair && !unreadable.is_empty() {
            let items = pieces.iter_mut().map(|(.., piece)| &mut piece.items);
            let repaired = items
                .flat_map(|it| it.extract_if(.., |item| unreadable.contains_key(&item.location.address)));
            dead.extend(repaired.map(|item| item.location));
            erased += unreadable.values().sum::<u64>();
        }
        self.haul.append(survivors);
        let is_stripped = view.catalog.standing.erasure.is_stripped(segment);
        if is_stripped && dead.is_empty() {
            return Ok(!awaits_repair);
        }
        self.is_incomplete |= awaits_repair;
        let surviving_bytes: u64 = pieces.iter().flat_map(|(.., piece)| &piece.items).map(cost).sum();
        let is_sparse = surviving_bytes <= parts.segments.file_bytes(segment)? / SPARSE_DIVISOR;
        for (key, _, Piece { label, items }) in
            pieces.into_iter().filter(|(_, count, it)| it.items.len() < *count)
        {
            // A piece's key is its first message's address. If that message survives, the later write counts.
            self.writes.put_or_remove(IndexKey::Contents(key), &[]);
            let mut packer = Packer::default();
            items.into_iter().for_each(|item| packer.add(label, item, &mut self.writes));
            packer.finish(&mut self.writes);
        }
        parts.counters.erased_messages.add(erased as usize);
        self.location_bytes += size_of_val(&dead[..]);
        let zeroing = is_stripped.then(|| Zeroing::of_messages(dead));
        self.segments.push(Struck { segment, zeroing, is_sparse });
        Ok(!awaits_repair)
    }

    /// Commits the new contents, and gives the segments to zero. Of earlier commits' segments, only `unzeroed` are left.
    pub fn commit(self, parts: &Parts, kept: &Kept, unzeroed: &[SegmentId]) -> Result<Vec<Struck>, Error> {
        kept.commit(parts, self.haul, self.writes, |catalog| {
            let state = &mut catalog.standing.erasure;
            state.unzeroed = unzeroed.iter().map(|segment| segment.0).collect();
            // A pass that began again would otherwise judge that segment only for the topics that have changed.
            state.last_pass.take_if(|_| self.is_incomplete);
            self.segments.iter().for_each(|struck| state.note_stripped(struck.segment));
        })?;
        Ok(self.segments)
    }
}

/// For each item, the seq of its first message that is not dead.
fn first_survivors(
    parts: &Parts,
    view: &View,
    label: &Label,
    items: &[Item],
    scans: &mut BTreeMap<(SpaceId, TopicId), Retained>,
) -> Result<Vec<Option<u64>>, Fault> {
    match view.catalog.fate(label) {
        // The space is being imported, from a checkpoint after the cutoff.
        None => return Ok(items.iter().map(|item| Some(*item.seqs().start())).collect()),
        Some(Fate::Gone) => return Ok(vec![None; items.len()]),
        Some(Fate::Ask | Fate::RecentUntil(_)) => {}
    }
    let judge = |scan: &Retained| {
        let judge = scan.judge(label, &view.catalog);
        let first_survivor = |item: &Item| {
            let has_gone = |seq| match judge(Position::new(item.position.life, seq)) {
                Retention::Unknown => Err(()),
                retention => Ok(retention == Retention::Gone),
            };
            (!has_gone(item.position.seq)?).then(|| blocks::first_survivor(item.seqs(), has_gone)).transpose()
        };
        items.iter().map(first_survivor).collect::<Result<Vec<_>, ()>>().ok()
    };
    if let Some(verdicts) = scans.get(&(label.space, label.topic)).and_then(judge) {
        return Ok(verdicts);
    }
    let scan = Retained::scan(view, label.space, label.topic, |_| parts.counters.records_scanned.add(1))?;
    let verdicts = judge(&scan).expect("a scan knows all messages of its own view");
    scans.insert((label.space, label.topic), scan);
    Ok(verdicts)
}
