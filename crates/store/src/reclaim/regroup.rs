//! Rewrites a few old segments of the log at a time, with each channel's messages together.

use std::collections::BTreeSet;

use runnel_model::summary::Fate;

use crate::contents;
use crate::error::Error;
use crate::kept::Haul;
use crate::parts::Parts;
use crate::read::Verified;
use crate::read_ahead::ReadAhead;
use crate::segments::SegmentId;

/// How many segments are sorted together, in memory.
const WINDOW_SEGMENTS: usize = 8;
/// A window is left alone unless its channels have this many messages in it on average.
const MIN_MESSAGES_PER_CHANNEL: usize = 4;

/// Looks at the next window from `next` on, and gives it with its sorted messages if it should be rewritten.
pub fn next_window(parts: &Parts, next: &mut SegmentId) -> Result<Option<(Vec<SegmentId>, Haul)>, Error> {
    let view = parts.ledger.view();
    let old = view.catalog.segments.range(*next..SegmentId::of(view.catalog.replay_from()));
    let window = Vec::from_iter(old.map(|(&segment, _)| segment).take(WINDOW_SEGMENTS));
    let Some(last) = window.get(WINDOW_SEGMENTS - 1) else { return Ok(None) };
    *next = last.next();

    let mut messages = Vec::new();
    for piece in window.iter().flat_map(|segment| contents::pieces(&*view.index, segment.at(0))) {
        let piece = piece?;
        match view.catalog.fate(&piece.label) {
            None => return Ok(None),
            Some(Fate::Gone) => {}
            Some(_) => messages.extend(piece.items.iter().map(|&item| (piece.label, item))),
        }
    }
    let channels =
        BTreeSet::from_iter(messages.iter().map(|(label, item)| (label.space, item.position.life)));
    if messages.len() < MIN_MESSAGES_PER_CHANNEL * channels.len() {
        return Ok(None);
    }
    messages.sort_by_key(|(_, item)| item.location.address);
    let (mut read_ahead, mut unsorted, mut haul) = (ReadAhead::default(), Haul::default(), Haul::default());
    messages.iter().for_each(|(_, item)| read_ahead.plan(item.location));
    for (label, item) in messages {
        let bytes = read_ahead.take(parts, item.location, (parts.options.clock)());
        let Some(message) = bytes.and_then(Verified::intact) else { return Ok(None) };
        unsorted.push(label, item.position, &message.0);
    }
    haul.append(unsorted);
    Ok(Some((window, haul)))
}
