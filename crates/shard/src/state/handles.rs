//! The names that [handles](runnel_model::handles) stand for, as of the last entry that was applied.
//!
//! Each is pinned in the table for as long as it is bound, so a row needs no lookup and never waits for the index. The table has
//! the names. They are in [`Summary::handles`](runnel_model::summary::Summary::handles) only in a checkpoint, and until the state
//! that was restored from one has pinned them.

use runnel_model::channel::Key;
use runnel_model::handles::{Handle, PARTS, decode_bindings, encode_binding};
use runnel_model::ids::{LogTime, TopicId};

use super::decoded::Place;
use super::{SlotId, State, Table};
use crate::prefetch::prefetch;

/// The most that a checkpoint writes for a handle, beside its name.
const BINDING_BYTES: u64 = 9;

/// All that a row needs of its slot, so that a follower need not look at that.
#[derive(Clone, Copy)]
pub(super) struct Bound {
    pub slot: SlotId,
    pub topic: TopicId,
    pub name_bytes: u16,
    /// Where its record was decoded at the last row that looked. Another may be there now.
    pub place: Option<Place>,
}

#[derive(Default)]
pub(super) struct Handles {
    all: Vec<Option<Bound>>,
    /// Those of a checkpoint whose records may not have been loaded yet.
    loading: Vec<SlotId>,
    /// For each part, when the first of its handles was bound.
    bound_at: [Option<LogTime>; PARTS as usize],
    bytes: u64,
}

impl Handles {
    #[inline]
    pub fn get(&self, handle: Handle) -> Option<Bound> {
        *self.all.get(usize::from(handle.0))?
    }

    #[inline(always)]
    pub fn prefetch(&self, handle: Handle) {
        self.all.get(usize::from(handle.0)).into_iter().for_each(prefetch);
    }

    pub fn note_place(&mut self, handle: Handle, table: &Table) {
        if let Some(bound) = &mut self.all[usize::from(handle.0)] {
            bound.place = table.place(bound.slot);
        }
    }

    /// Takes the place of whatever the handle stood for.
    pub fn bind(&mut self, handle: Handle, slot: SlotId, time: LogTime, table: &mut Table) {
        self.bound_at[usize::from(handle.part())].get_or_insert(time);
        table.pin_again(slot);
        let at = usize::from(handle.0);
        self.all.resize(self.all.len().max(at + 1), None);
        self.unbind_at(at, table);
        let Key { topic, name } = table.key(slot);
        self.bytes += BINDING_BYTES + name.len() as u64;
        self.all[at] = Some(Bound { slot, topic, name_bytes: name.len() as u16, place: None });
    }

    pub fn unbind(&mut self, part: u8, table: &mut Table) {
        self.bound_at[usize::from(part)] = None;
        (part.into()..self.all.len()).step_by(PARTS.into()).for_each(|at| self.unbind_at(at, table));
        if self.bytes == 0 {
            self.all = Vec::new();
        }
    }

    fn unbind_at(&mut self, at: usize, table: &mut Table) {
        if let Some(Bound { slot, name_bytes, .. }) = self.all[at].take() {
            self.bytes -= BINDING_BYTES + u64::from(name_bytes);
            table.unpin(slot);
        }
    }

    /// Whether every bound name has its record in the table.
    #[inline]
    pub fn are_loaded(&mut self, table: &Table) -> bool {
        while self.loading.pop_if(|slot| table.is_loaded(*slot)).is_some() {}
        self.loading.is_empty()
    }

    /// The slots that [`Handles::are_loaded`] may still wait for, in the order in which it does.
    pub fn loading(&self) -> impl Iterator<Item = SlotId> {
        self.loading.iter().rev().copied()
    }

    /// The most that a checkpoint writes for them.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    fn bindings<'a>(&self, table: &'a Table) -> impl Iterator<Item = (Handle, Key<'a>)> {
        (0..)
            .zip(&self.all)
            .filter_map(|(number, bound)| Some((Handle(number), table.key(bound.as_ref()?.slot))))
    }

    pub fn encode(&self, table: &Table, out: &mut Vec<u8>) {
        out.reserve(self.bytes as usize);
        self.bindings(table).for_each(|(handle, key)| encode_binding(out, handle, key));
    }
}

const CHECKED: &str = "they are checked when the state is restored";

impl State {
    /// Pins the names that were bound at the checkpoint from which the state was restored, if that has yet to be done.
    #[inline]
    pub(super) fn pin_restored_handles(&mut self) {
        if self.summary.handles.is_empty() {
            return;
        }
        let bound_at = self.summary.deaths_from();
        for (handle, key) in decode_bindings(&std::mem::take(&mut self.summary.handles)).expect(CHECKED) {
            let slot = self.table.pin(key);
            self.handles.bind(handle, slot, bound_at, &mut self.table);
            self.handles.loading.push(slot);
            self.table.unpin(slot);
        }
    }

    /// Whether a handle may have been bound before `time`, and so may stand for a name that died before then.
    pub fn has_handle_from_before(&self, time: LogTime) -> bool {
        let restored = (!self.summary.handles.is_empty()).then(|| self.summary.deaths_from());
        self.handles.bound_at.iter().flatten().chain(&restored).any(|&bound_at| bound_at < time)
    }

    /// Every handle that is bound, with its name.
    pub fn bindings(&self) -> impl Iterator<Item = (Handle, Key<'_>)> {
        decode_bindings(&self.summary.handles)
            .expect(CHECKED)
            .into_iter()
            .chain(self.handles.bindings(&self.table))
    }
}
