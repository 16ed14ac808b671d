//! Dead names in the entries that only the broker can remove: verdicts on workers, tombstones and handles.
//!
//! A pass never waits for them, since other names would wait with it. It sweeps the index all the same, and claims only as much as it
//! has proved. No entry says when its name died. But whatever had died by a pass's cutoff is among the names that this pass has
//! met, so a later sweep that meets none of those has erased up to that cutoff, however many others have died since.

use std::collections::BTreeMap;

use runnel_model::channel::Key;
use runnel_model::handles::decode_bindings;
use runnel_model::ids::{LogTime, TopicId};
use runnel_proto::Position;
use runnel_proto::wire::erasure_status::Obstacle;

use super::state::ErasureState;
use crate::error::Fault;
use crate::ledger::View;
use crate::read;

/// The dead names in one view of the index.
#[derive(Default)]
pub struct DeadNames {
    /// Those of verdicts and tombstones, which may have died at any time.
    names: BTreeMap<(TopicId, Vec<u8>), Obstacle>,
    /// These hold no claim back. A replica has reached a cutoff only once all of its handles were bound after that.
    has_handles: bool,
}

impl DeadNames {
    pub fn find(view: &View) -> Result<DeadNames, Fault> {
        let mut found = DeadNames::default();
        for (&space, summary) in &view.catalog.summaries {
            let is_dead =
                |key: Key| Ok::<_, Fault>(read::record(view, space, key)?.is_some_and(|it| it.is_vacant()));
            for (_, key) in decode_bindings(&summary.handles).unwrap_or_default() {
                found.has_handles = found.has_handles || is_dead(key)?;
            }
            let mut note = |key: Key, obstacle| {
                found.names.extend(is_dead(key)?.then(|| ((key.topic, key.name.to_vec()), obstacle)));
                Ok::<_, Fault>(())
            };
            for verdict in &summary.verdicts {
                note(verdict.key(), Obstacle::DeadWorker)?;
            }
            for entry in view.tombstones(space, Position::START) {
                note(entry?.1.tombstone_key(), Obstacle::Damage)?;
            }
        }
        Ok(found)
    }

    pub fn are_only_handles(&self) -> bool {
        self.names.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.names.is_empty() && !self.has_handles
    }
}

/// The names that keep the store from claiming a cutoff.
#[derive(Default)]
pub struct Awaited {
    names: BTreeMap<(TopicId, Vec<u8>), Obstacle>,
    cutoff: LogTime,
    /// [`ErasureState::setbacks`] when the names were met. After another, they may not be all.
    setbacks: u64,
    /// The [aim](ErasureState::aim) of the last sweep.
    aim: LogTime,
}

impl Awaited {
    /// Call when the index has been swept, with what it had then. Gives the time before which all names have gone.
    pub fn note_sweep(&mut self, found: DeadNames, state: &ErasureState) -> LogTime {
        let ErasureState { cutoff, setbacks, .. } = *state;
        if self.setbacks != setbacks {
            *self = Awaited::default();
        }
        self.forget_all_but(&found);
        self.aim = state.aim();
        if !self.names.is_empty() {
            return 0;
        }
        if found.names.is_empty() || self.cutoff >= cutoff {
            return cutoff;
        }
        std::mem::replace(self, Awaited { names: found.names, cutoff, setbacks, aim: self.aim }).cutoff
    }

    pub fn forget_all_but(&mut self, found: &DeadNames) {
        self.names.retain(|name, _| found.names.contains_key(name));
    }

    /// Why another pass would get no further than the last, if that is so.
    pub fn obstacle(&self, state: &ErasureState) -> Option<Obstacle> {
        let is_same_pass = (self.aim, self.setbacks) == (state.aim(), state.setbacks);
        self.names.values().next().copied().filter(|_| is_same_pass)
    }
}
