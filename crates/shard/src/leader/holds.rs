//! The holds of one shard, reached from their channels' slots without a lookup.

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut};

use runnel_model::ids::{ConnectionId, GroupId, LogTime, Map};
use runnel_proto::{Position, Token};
use slab::Slab;

use super::abandonment::Reminders;
use super::loans::Loans;
use crate::state::{HoldId, SlotId, Table};
use crate::timer::Due;

const NONE: HoldId = HoldId(0);

/// What a hold waits for. Whatever ends the wait wakes the hold, so nothing has to look in on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// A message, or credit.
    Nothing,
    /// Its turn in the connection's ready set, or first the leader's lease.
    Turn,
    /// A read from disk, known by the low bits of its job's id.
    Disk(u32),
    /// The end of a suspension or back-off.
    Until(LogTime),
    /// The client's `reattach`.
    Restart,
}

pub struct Hold {
    pub connection: ConnectionId,
    pub token: Token,
    pub round: u64,
    /// The last message that was pushed, or one past it once the hold has been told that it is the end.
    pub delivered: Position,
    wait: Wait,
    /// What is left of the window. A message is pushed while anything is, so this may go negative.
    pub credit: i32,
    pub slot: SlotId,
    pub group: GroupId,
    /// Its place in its session's list.
    pub place: u32,
    /// Another group's hold on the same channel.
    next: HoldId,
}

impl Hold {
    pub fn wait(&self) -> Wait {
        self.wait
    }
}

#[derive(Default)]
pub struct Holds {
    all: Slab<Hold>,
    /// The one structure for all of the shard's deadlines. It has only holds with something to deliver.
    due: BTreeSet<(LogTime, HoldId)>,
    /// Those that wait for the lease.
    pub unleased: Vec<HoldId>,
    /// How many attaches and reattaches wait for the log or the disk, by channel and group.
    requested: Map<(SlotId, GroupId), u32>,
    pub loans: Loans,
    /// The times at which to wake holds whose channels may have been abandoned. No log entry marks an abandonment,
    /// so nothing else would tell their holders.
    pub reminders: Reminders,
}

impl Index<HoldId> for Holds {
    type Output = Hold;

    #[inline]
    fn index(&self, id: HoldId) -> &Hold {
        &self.all[id.0 as usize - 1]
    }
}

impl IndexMut<HoldId> for Holds {
    #[inline]
    fn index_mut(&mut self, id: HoldId) -> &mut Hold {
        &mut self.all[id.0 as usize - 1]
    }
}

impl Holds {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// For an id that may have been given up since.
    pub fn get(&self, id: HoldId) -> Option<&Hold> {
        self.all.get(id.0 as usize - 1)
    }

    pub fn in_groups(&self, groups: &[GroupId]) -> Vec<HoldId> {
        self.all
            .iter()
            .filter(|(_, hold)| groups.contains(&hold.group))
            .map(|(key, _)| HoldId(key as u32 + 1))
            .collect()
    }

    /// The first hold on a channel. [`Holds::after`] gives the others.
    #[inline]
    pub fn first(table: &Table, slot: SlotId) -> Option<HoldId> {
        Some(table.first_hold(slot)).filter(|&id| id != NONE)
    }

    #[inline]
    pub fn after(&self, id: HoldId) -> Option<HoldId> {
        Some(self[id].next).filter(|&id| id != NONE)
    }

    pub fn on(&self, table: &Table, slot: SlotId) -> impl Iterator<Item = HoldId> + use<'_> {
        std::iter::successors(Holds::first(table, slot), |&id| self.after(id))
    }

    pub fn find(&self, table: &Table, slot: SlotId, group: GroupId) -> Option<HoldId> {
        self.on(table, slot).find(|&id| self[id].group == group)
    }

    pub fn begin_request(&mut self, slot: SlotId, group: GroupId) {
        *self.requested.entry((slot, group)).or_default() += 1;
    }

    pub fn end_request(&mut self, slot: SlotId, group: GroupId) {
        let waiting = self.requested.get_mut(&(slot, group)).expect("it was counted when it began to wait");
        *waiting -= 1;
        if *waiting == 0 {
            self.requested.remove(&(slot, group));
        }
    }

    /// Whether an attach or a reattach has been read, and the leader has yet to answer it.
    pub fn is_requested(&self, slot: SlotId, group: GroupId) -> bool {
        self.requested.contains_key(&(slot, group))
    }

    /// Adds a hold that waits to be started. Its channel stays in the table for as long as it lasts.
    pub fn insert(
        &mut self,
        table: &mut Table,
        slot: SlotId,
        group: GroupId,
        connection: ConnectionId,
        token: Token,
    ) -> HoldId {
        let (delivered, next) = (Position::START, table.first_hold(slot));
        let hold = Hold {
            connection,
            token,
            round: 0,
            delivered,
            wait: Wait::Restart,
            credit: 0,
            slot,
            group,
            place: 0,
            next,
        };
        let id = HoldId(self.all.insert(hold) as u32 + 1);
        table.pin_again(slot);
        table.set_first_hold(slot, id);
        id
    }

    pub fn remove(&mut self, id: HoldId, table: &mut Table) -> Hold {
        self.set_wait(id, Wait::Nothing);
        self.loans.remove(id);
        self.reminders.remove(id);
        let (slot, next) = (self[id].slot, self[id].next);
        let before = self.on(table, slot).find(|&other| self[other].next == id);
        match before {
            Some(before) => self[before].next = next,
            None => table.set_first_hold(slot, next),
        }
        table.unpin(slot);
        self.all.remove(id.0 as usize - 1)
    }

    /// Removes every hold. In the order of their addresses, this is many times faster than one session after another.
    pub fn clear(&mut self, table: &mut Table) {
        for (_, hold) in &std::mem::take(self).all {
            table.set_first_hold(hold.slot, NONE);
            table.unpin(hold.slot);
        }
    }

    #[inline]
    pub fn set_wait(&mut self, id: HoldId, wait: Wait) {
        if let Wait::Until(time) = std::mem::replace(&mut self[id].wait, wait) {
            self.due.remove(&(time, id));
        }
        if let Wait::Until(time) = wait {
            self.due.insert((time, id));
        }
    }

    /// When the first suspension or back-off ends.
    pub fn resumptions_due(&self) -> Due {
        Due::at_log_time(self.due.first().map(|&(time, _)| time))
    }

    /// A hold whose time has come. It stays due until its wait is changed.
    pub fn next_due(&self, time: LogTime) -> Option<HoldId> {
        self.due.first().filter(|(due, _)| *due <= time).map(|&(_, id)| id)
    }
}
