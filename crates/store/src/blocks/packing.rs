//! Joins neighbouring messages and blocks of a haul into blocks, wherever that saves room. Journal 4300 has the figures.

use runnel_model::message::Stored;
use runnel_proto::Position;
use zstd::bulk::Compressor;

use super::{Block, Draft, MAX_MESSAGES, MAX_PLAIN_BYTES};
use crate::compression::compressor;
use crate::contents::Label;
use crate::kept::Load;
use crate::parts::Parts;

/// Fewer messages seldom repay a call of the compressor.
pub const MIN_MESSAGES: u64 = 4;
/// A read of one message must unpack its whole block, so messages are packed only if they shrink by one part in so many.
const MIN_SAVING_DIVISOR: usize = 4;
/// After so many groups in a row have not shrunk, only one in so many is tried. So bodies that are encrypted or compressed
/// already cost next to nothing.
const PATIENCE: u64 = 8;
const GROUPS_PER_RETRY: u64 = 64;

/// Keeps the order of `loads`, and never gives more bytes than they have.
pub fn pack(parts: &Parts, loads: Vec<Load>) -> Vec<Load> {
    let (mut packed, mut compressor, mut loads) = (Vec::new(), compressor(), loads.into_iter());
    let mut failures: u64 = 0;
    while !loads.as_slice().is_empty() {
        let group = &loads.as_slice()[..group_length(loads.as_slice())];
        let mut block = None;
        if group.len() > 1 && group.iter().map(Load::messages).sum::<u64>() >= MIN_MESSAGES {
            let is_promising = failures < PATIENCE || group.iter().any(|load| load.count > 0);
            if is_promising || failures.is_multiple_of(GROUPS_PER_RETRY) {
                (parts.options.give_way)();
                block = join(group, &mut compressor);
            }
            failures = if block.is_some() { 0 } else { failures + 1 };
        }
        let length = group.len();
        let group = loads.by_ref().take(length);
        match block {
            Some(block) => {
                group.for_each(drop);
                packed.push(block);
            }
            None => packed.extend(group),
        }
    }
    packed
}

/// How many of the first loads may share a block.
fn group_length(loads: &[Load]) -> usize {
    let mut bytes = None;
    let mut goes_on = |one: &Load, next: &Load| {
        let is_next = (next.label.space, next.position) == (one.label.space, one.position_after(next))
            && !one.position.seq.is_multiple_of(MAX_MESSAGES);
        is_next
            && *bytes.insert(bytes.unwrap_or_else(|| one.plain_bytes()) + next.plain_bytes())
                <= MAX_PLAIN_BYTES
    };
    1 + loads.windows(2).take_while(|pair| goes_on(&pair[0], &pair[1])).count()
}

/// `None` unless the block is worth having.
fn join(group: &[Load], compressor: &mut Compressor) -> Option<Load> {
    let (first, last) = (group.first()?, group.last()?);
    let named = group.iter().map(Load::stored).find(|it| it.key().is_some());
    let sibling = named.unwrap_or_else(|| first.stored());
    // A message of another channel means a wrong index, which a read must still be able to tell.
    let is_sibling = |it: Stored| match sibling.key() {
        Some(key) => it.matches(key),
        None => (it.topic, it.name_hash()) == (sibling.topic, sibling.name_hash()),
    };
    let mut draft = Draft::new(Position::new(first.position.life, first.position.seq + 1 - first.messages()));
    let (mut label, mut most_bytes) = (first.label, 0);
    for load in group {
        let stored = Some(load.stored()).filter(|&it| is_sibling(it))?;
        most_bytes += load.bytes.len();
        match Block::of(stored) {
            Some(block) => block.unpack().ok()?.iter().for_each(|message| draft.push(message)),
            None => {
                draft.push((stored.time, stored.content()));
                most_bytes -= load.bytes.len() / MIN_SAVING_DIVISOR;
            }
        }
        label = Label {
            unread: label.unread || load.label.unread,
            earliest: label.earliest.min(load.label.earliest),
            latest: label.latest.max(load.label.latest),
            ..label
        };
    }
    let bytes = Some(draft.finish(sibling, compressor)).filter(|bytes| bytes.len() <= most_bytes)?;
    let block = Load { label, position: last.position, count: draft.count, bytes };
    // The messages' own checksums end here, so the block must be seen to hold what they covered.
    (block.block()?.plain()? == draft.plain).then_some(block)
}
