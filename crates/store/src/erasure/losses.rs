//! The first stage of a pass: scans the records of the topics that have changed, to learn what has died in them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use runnel_model::ids::{LogTime, SpaceId, TopicId};
use runnel_proto::NEVER;

use super::Sweep;
use super::state::{ErasureState, LastPass, TopicState};
use crate::catalog::Catalog;
use crate::error::Fault;
use crate::ledger::View;
use crate::parts::Parts;
use crate::retained::Retained;

/// What has died since the last pass. It is known once no scan is left.
pub struct Losses {
    /// The catalog at the start of the pass.
    start: Arc<Catalog>,
    unscanned: Vec<(SpaceId, TopicId)>,
    scans: usize,
    /// Of the topics that are scanned.
    found: BTreeMap<TopicId, TopicState>,
    pub retained: BTreeMap<(SpaceId, TopicId), Retained>,
    /// The spaces that have a [cut](runnel_model::cold) extent with a single key.
    cut: BTreeSet<SpaceId>,
}

impl Losses {
    pub fn new(start: Arc<Catalog>) -> Losses {
        let (unscanned, found, retained, cut) = Default::default();
        let mut losses = Losses { start: start.clone(), unscanned, scans: 0, found, retained, cut };
        for (&space, summary) in &start.summaries {
            for id in summary.topics.iter().map(|eras| eras.topic().id) {
                let before = losses.before(TopicId(id));
                if losses.is_reset() || before.needs_scan(losses.state().aim()) {
                    let (scanned_changes, next_loss) = (before.changes, NEVER);
                    let nothing = TopicState {
                        id,
                        scanned_changes,
                        next_loss,
                        is_uncut: true,
                        ..TopicState::default()
                    };
                    losses.found.insert(TopicId(id), nothing);
                    losses.unscanned.push((space, TopicId(id)));
                }
            }
        }
        losses.scans = losses.unscanned.len();
        losses
    }

    /// The state at the start of the pass.
    pub fn state(&self) -> &ErasureState {
        &self.start.standing.erasure
    }

    fn before(&self, topic: TopicId) -> TopicState {
        let topics = &self.state().topics;
        topics.binary_search_by_key(&topic.0, |it| it.id).map(|at| topics[at]).unwrap_or_default()
    }

    /// How many scans have been made, and how many there are.
    pub fn progress(&self) -> (usize, usize) {
        (self.scans - self.unscanned.len(), self.scans)
    }

    /// Scans one topic in one space. Gives false if none was left.
    pub fn scan_next(&mut self, parts: &Parts, view: &View) -> Result<bool, Fault> {
        let Some(&(space, topic)) = self.unscanned.last() else { return Ok(false) };
        if let Some(eras) = view.catalog.summaries.get(&space).and_then(|summary| summary.eras(topic)) {
            let (mut found, last_life) = (self.found[&topic], self.start.summaries[&space].lives);
            let (mut is_cut, mut records) = (false, 0);
            let retained = Retained::scan(view, space, topic, |record| {
                records += 1;
                is_cut |= record.has_cut_single_key();
                found.next_loss = found.next_loss.min(record.next_loss(eras.topic()));
                found.has_bare_names |= !record.exists() && !record.is_vacant();
                if (1..=last_life).contains(&record.life) {
                    found.channels += 1;
                    found.aged_messages = found.aged_messages.wrapping_add(record.first() - 1);
                }
            })?;
            parts.counters.records_scanned.add(records);
            found.is_uncut &= !is_cut;
            self.cut.extend(is_cut.then_some(space));
            self.found.insert(topic, found);
            self.retained.insert((space, topic), retained);
        }
        self.unscanned.pop();
        Ok(true)
    }

    /// Whether the counts of the last pass can't be compared with this one's, so that anything may have died.
    pub fn is_reset(&self) -> bool {
        self.state().last_pass.is_none_or(|last| last.resets != self.state().resets)
    }

    /// A death leaves no trace to count, but each is a life that has been given out and has no channel.
    fn deaths(&self) -> u64 {
        let unchanged = self.state().topics.iter().filter(|it| !self.found.contains_key(&TopicId(it.id)));
        let channels: u64 = unchanged.chain(self.found.values()).map(|topic| topic.channels).sum();
        let lives = self.start.summaries.values().map(|summary| summary.lives).fold(0, u64::wrapping_add);
        lives.wrapping_sub(channels)
    }

    fn have_channels_died(&self) -> bool {
        self.state().last_pass != Some(LastPass { resets: self.state().resets, deaths: self.deaths() })
    }

    /// The topics that may have lost messages. After a reset, deleted ones may have too.
    pub fn topics_with_dead_messages(&self) -> BTreeSet<TopicId> {
        let have_channels_died = self.have_channels_died();
        let has_aged = |topic: &TopicId| self.found[topic].aged_messages != self.before(*topic).aged_messages;
        self.found.keys().copied().filter(|topic| have_channels_died || has_aged(topic)).collect()
    }

    /// Whether the index may have a name that is no longer in use.
    pub fn have_names_died(&self) -> bool {
        self.have_channels_died() || self.found.keys().any(|&topic| self.before(topic).has_bare_names)
    }

    /// Whether the index may have the key of an extent in the bucket that has died or has been replaced.
    pub fn have_keys_died(&self) -> bool {
        !self.found.is_empty() && self.start.summaries.values().any(|summary| summary.has_cold)
    }

    /// The cutoff, or an earlier time if by this catalog a cut extent may have a message that died since.
    pub fn erasable_before(&self, catalog: &Catalog) -> LogTime {
        let cut = self.cut.iter().filter_map(|space| catalog.summaries.get(space));
        cut.map(|summary| summary.resealed_before).fold(self.state().cutoff, LogTime::min)
    }

    /// Whether the pass falls short of its cutoff, and another would get no further by this later catalog.
    pub fn awaits_resealing(&self, catalog: &Catalog) -> bool {
        let cutoff = self.state().cutoff;
        let later = &catalog.standing.erasure;
        (later.cutoff, later.aim()) == (cutoff, self.state().aim()) && self.erasable_before(catalog) < cutoff
    }

    /// Notes that these losses have been erased, but for the names that the sweep has left.
    pub(super) fn settle(&self, state: &mut ErasureState, sweep: Sweep) {
        // With one death left uncounted, the next pass sweeps again.
        let deaths = self.deaths().wrapping_sub(sweep.has_left_names.into());
        state.last_pass = Some(LastPass { resets: self.state().resets, deaths });
        for (&id, found) in &self.found {
            let topic = state.topic_mut(id);
            let may_have_new_ones = topic.has_bare_names && topic.changes != found.scanned_changes;
            let has_bare_names = found.has_bare_names || may_have_new_ones;
            *topic = TopicState { changes: topic.changes, has_bare_names, ..*found };
        }
        state.passed_cutoff = state.passed_cutoff.max(self.state().aim());
        if state.setbacks == self.state().setbacks {
            state.erased_before =
                state.erased_before.max(self.erasable_before(&self.start).min(sweep.names_gone_before));
        }
    }
}
