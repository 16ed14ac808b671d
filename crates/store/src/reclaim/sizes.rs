//! Estimates how many bytes each space holds, from the segments' tables of contents.
//!
//! A message counts until its whole piece is known to be gone or its segment is reclaimed. So an estimate can be
//! too high by the garbage that reclaiming tolerates, and is too low only until every segment has been measured.

use std::collections::{BTreeMap, BTreeSet};

use runnel_model::ids::{SpaceId, TopicId};
use runnel_model::summary::Fate;

use super::assess::total_cost;
use crate::catalog::Catalog;
use crate::contents;
use crate::error::Error;
use crate::ledger::View;
use crate::lineage::Lineage;
use crate::segments::SegmentId;

/// The most segments that one step measures.
const SEGMENTS_PER_STEP: usize = 8;

/// The bytes of messages in each space, by segment and in total.
#[derive(Default)]
pub struct Sizes {
    segments: BTreeMap<SegmentId, Measured>,
    totals: BTreeMap<SpaceId, u64>,
    /// The segments that must be measured again.
    stale: BTreeSet<SegmentId>,
    /// The version of the catalog that was last compared with `segments`.
    version: Option<u64>,
    /// How many checkpoints there had been then. Only those add to the contents of the log's segments.
    checkpoints: u64,
    /// Those by which the segments were measured. A split divides what has been measured.
    lineages: Vec<Lineage>,
}

struct Measured {
    /// The segment's length when it was measured, or `None` if a checkpoint could still add to its contents.
    length: Option<u32>,
    spaces: Box<[(SpaceId, u32)]>,
    topics: Box<[TopicId]>,
}

impl Sizes {
    /// Asks for a segment to be measured again, because some of its messages may have gone.
    pub fn invalidate(&mut self, segment: SegmentId) {
        self.stale.insert(segment);
    }

    /// Measures a few stale segments, and says whether more are waiting.
    pub fn step(&mut self, view: &View, checkpoints: u64) -> Result<bool, Error> {
        let catalog = &view.catalog;
        let has_saved = std::mem::replace(&mut self.checkpoints, checkpoints) != checkpoints;
        if self.version.replace(catalog.version) != Some(catalog.version) || has_saved {
            if self.lineages != catalog.standing.lineages {
                self.lineages.clone_from(&catalog.standing.lineages);
                self.stale.extend(self.segments.keys());
            }
            let is_current = |(segment, length): &(&SegmentId, &u32)| {
                self.segments
                    .get(segment)
                    .is_some_and(|measured| measured.length.map_or(!has_saved, |it| it == **length))
            };
            self.stale
                .extend(catalog.segments.iter().filter(|it| !is_current(it)).map(|(segment, _)| segment));
        }
        for _ in 0..SEGMENTS_PER_STEP {
            let Some(segment) = self.stale.pop_first() else { break };
            for (space, bytes) in
                self.segments.remove(&segment).into_iter().flat_map(|earlier| earlier.spaces)
            {
                self.totals.entry(space).and_modify(|total| *total -= u64::from(bytes));
            }
            if let Some(&length) = catalog.segments.get(&segment) {
                self.measure(view, segment, length)?;
            }
        }
        self.totals.retain(|_, total| *total != 0);
        Ok(!self.stale.is_empty())
    }

    fn measure(
        &mut self,
        View { catalog, index }: &View,
        segment: SegmentId,
        length: u32,
    ) -> Result<(), Error> {
        let (mut spaces, mut topics) = (BTreeMap::<SpaceId, u32>::new(), BTreeSet::new());
        for piece in contents::encoded_pieces(&**index, segment.at(0)) {
            let piece = piece?;
            let label = piece.label;
            topics.insert(label.topic);
            if catalog.fate(&label) != Some(Fate::Gone) {
                let whole = total_cost(&piece)?;
                // The piece's own space may be one that is being imported, and is no heir yet.
                let others =
                    catalog.heirs_of_piece(&label).map(|it| it.space).filter(|&it| it != label.space);
                for space in others.chain([label.space]) {
                    let bytes = spaces.entry(space).or_default();
                    *bytes = bytes.saturating_add(catalog.share(space, &label, whole) as u32);
                }
            }
        }
        for (&space, &bytes) in &spaces {
            *self.totals.entry(space).or_default() += u64::from(bytes);
        }
        let is_complete = segment.is_kept() || segment < SegmentId::of(catalog.replay_from());
        let measured = Measured {
            length: is_complete.then_some(length),
            spaces: spaces.into_iter().collect(),
            topics: topics.into_iter().collect(),
        };
        self.segments.insert(segment, measured);
        Ok(())
    }

    /// Gives false only if a segment certainly has no message of these topics.
    pub fn may_have_topics(&self, catalog: &Catalog, segment: SegmentId, topics: &BTreeSet<TopicId>) -> bool {
        let measured =
            self.segments.get(&segment).filter(|it| it.length.as_ref() == catalog.segments.get(&segment));
        measured.is_none_or(|measured| measured.topics.iter().any(|topic| topics.contains(topic)))
    }

    /// The bytes of each space's messages.
    pub fn totals(&self) -> &BTreeMap<SpaceId, u64> {
        &self.totals
    }
}
