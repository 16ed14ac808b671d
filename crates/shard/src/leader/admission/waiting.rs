//! Which calls go to the [waiting room](super::waiting_room), and when they leave it.

use runnel_model::ids::{ConnectionId, SubjectId};
use runnel_proto::wire::{Call, call};
use runnel_proto::{Code, Error};

use super::forecasts::may_have_no_effect;
use super::intake::{has_rate, subject_of};
use super::lookup_windows::{Lookup, key_of};
use super::rations::{Claimant, OTHER_WAIT, SEND_WAIT, disks_are_behind};
use super::rights::check_rights;
use super::waiting_room::{LineId, Obstacle, WaitingCall};
use crate::context::Pinner;
use crate::leader::context::lacks_memory;
use crate::leader::leading::Leading;
use crate::shard::LOOKUPS_PER_JOB;

/// The libraries repeat such a call if it is refused.
fn is_repeated(call: &Call) -> bool {
    matches!(call.kind, Some(call::Kind::Send(_) | call::Kind::Append(_)))
}

/// Whether an append waits for its record, which shows whether a rate should be charged for it.
#[derive(PartialEq)]
enum Record {
    NotAwaited,
    Loading,
    /// The window has no room for its lookup yet.
    NotAsked,
}

impl Leading<'_> {
    /// Takes a call that is no retry of a logged one, now or when there is room for its lookup.
    #[inline]
    pub(super) fn take_or_queue(&mut self, from: Pinner, generation: u64, call: &Call) {
        let lookup = self.parts.windows.lookup_for(call, &self.cx);
        if self.load_record_first(from, call) != Record::NotAwaited
            || self.parts.waiting_room.holds_up(from.connection, call)
        {
            self.queue(LineId::Connection(from.connection), from, generation, call, lookup);
        } else if lookup == Lookup::default() {
            self.take_call(from.connection, call);
        } else {
            self.take_or_queue_lookup(from, generation, call, lookup);
        }
    }

    #[inline]
    fn load_record_first(&mut self, from: Pinner, call: &Call) -> Record {
        let may_be_free = matches!(&call.kind, Some(call::Kind::Append(it)) if may_have_no_effect(it));
        if !may_be_free || !has_rate(from.connection, call, &self.cx) {
            return Record::NotAwaited;
        }
        let (table, claimant) = (&self.cx.state.table, Claimant::of(from));
        match key_of(call, &self.cx).map(|key| table.slot_of(key)) {
            None => Record::NotAwaited,
            Some(Some(slot)) if table.is_loaded(slot) => Record::NotAwaited,
            _ if !self.is_granted(from.connection, call) => Record::NotAwaited,
            Some(Some(_)) => Record::Loading,
            Some(None) if !self.parts.windows.has_room(Lookup::AHEAD, claimant, &self.cx) => Record::NotAsked,
            Some(None) => {
                self.parts.windows.begin(Lookup::AHEAD, claimant, call, &mut self.cx);
                Record::Loading
            }
        }
    }

    /// Begins the lookups of a line's later appends, which would otherwise be made one after another.
    fn look_ahead(&mut self, line: LineId) {
        while let Some(next) = self.parts.waiting_room.next_to_look_at(line)
            && let (from, call) = (next.from, next.call(self.cx.now))
            && self.load_record_first(from, &call) != Record::NotAsked
        {
            self.parts.waiting_room.note_looked_ahead(line);
        }
    }

    /// For a call that no earlier one of its connection holds up.
    fn take_or_queue_lookup(&mut self, from: Pinner, generation: u64, call: &Call, lookup: Lookup) {
        match self.must_wait(from, call, lookup) {
            true if lookup.is_query => {
                self.queue(LineId::Queries(Claimant::of(from)), from, generation, call, lookup)
            }
            true => self.queue(LineId::Connection(from.connection), from, generation, call, lookup),
            false => self.take_and_count(from, call, lookup),
        }
    }

    fn take_and_count(&mut self, from: Pinner, call: &Call, lookup: Lookup) {
        if self.take_call(from.connection, call) {
            self.parts.windows.begin(lookup, Claimant::of(from), call, &mut self.cx);
        }
    }

    fn must_wait(&self, from: Pinner, call: &Call, lookup: Lookup) -> bool {
        if self.parts.windows.has_room(lookup, Claimant::of(from), &self.cx) {
            return false;
        }
        // The HTTP server makes all subjects' calls on one connection, which only a send holds up, and that briefly.
        let is_shared = self.cx.view.config.needs_tokens
            && self.cx.local.clients.pinner(from.connection).subject == SubjectId::NO_TOKEN;
        (lookup.is_query || is_repeated(call) || !is_shared) && self.is_granted(from.connection, call)
    }

    /// A call that is not must learn nothing of what is in memory.
    fn is_granted(&self, connection: ConnectionId, call: &Call) -> bool {
        call.kind.as_ref().is_some_and(|kind| check_rights(connection, call, kind, &self.cx).is_ok())
    }

    #[inline(never)]
    fn queue(&mut self, line: LineId, from: Pinner, generation: u64, call: &Call, lookup: Lookup) {
        let (room, connection) = (&self.parts.waiting_room, from.connection);
        if lookup.by_leader && room.takes_longer(line, OTHER_WAIT) && self.is_granted(connection, call) {
            return self.turn_away(connection, call, disks_are_behind());
        }
        let waiting = WaitingCall::new(from, generation, call, self.cx.now);
        match self.parts.waiting_room.enter(line, waiting, &mut self.cx) {
            true => self.spare_while_deferred(connection, call),
            false => self.turn_away(connection, call, lacks_memory(Code::Overloaded)),
        }
    }

    fn turn_away(&mut self, connection: ConnectionId, call: &Call, error: Error) {
        self.cx.local.counters.shed += 1;
        self.note_answer_to_offer(connection, call);
        self.cx.refuse(connection, call.number, error);
    }

    /// Call in each of the shard's turns.
    #[inline]
    pub(in crate::leader) fn review_lookups(&mut self) {
        if self.parts.windows.review(&self.cx) && !self.parts.waiting_room.is_empty() {
            self.serve_waiting_room();
        }
    }

    /// Call in each tick while calls wait. A holder whose return may be among them must not pass for gone.
    pub(in crate::leader) fn tick_waiting_room(&mut self) {
        for connection in self.parts.waiting_room.holders() {
            if let Some((session, _)) = self.parts.bindings.of(connection) {
                self.parts.bindings.note_seen(session, self.cx.now);
            }
        }
        self.serve_waiting_room();
    }

    /// Lets the lines take turns until none can go on. Those that have not moved keep their places at the front.
    pub(in crate::leader) fn serve_waiting_room(&mut self) {
        if self.must_defer_calls() {
            return;
        }
        let (mut turns, mut stuck, mut moved) = (self.parts.waiting_room.begin_turns(), vec![], vec![]);
        let mut first_turns = turns.len();
        while let Some(line) = turns.pop_front() {
            match (0..LOOKUPS_PER_JOB).take_while(|_| self.serve_first(line)).count() {
                0 if first_turns > 0 => stuck.push(line),
                LOOKUPS_PER_JOB => turns.push_back(line),
                _ => moved.push(line),
            }
            first_turns = first_turns.saturating_sub(1);
        }
        self.parts.waiting_room.end_turns(stuck.into_iter().chain(moved), self.cx.now);
    }

    /// Says whether a line's first call has left it.
    fn serve_first(&mut self, line: LineId) -> bool {
        let Some((first, obstacle)) = self.parts.waiting_room.first(line) else { return false };
        let (&WaitingCall { from, generation, since, .. }, now) = (first, self.cx.now);
        let stands = |it: Obstacle| {
            it.until.is_none_or(|until| now < until)
                && !self.parts.windows.has_room(it.lookup, it.claimant, &self.cx)
        };
        if obstacle.is_some_and(stands) {
            return false;
        }
        let (call, binding) = (first.call(now), self.parts.bindings.of(from.connection));
        let Some((_, binding)) = binding.filter(|(_, it)| it.generation == generation) else {
            self.parts.waiting_room.leave(line, &mut self.cx);
            return true;
        };
        debug_assert_eq!(from.subject, subject_of(binding.subject, &call));
        let is_retry = Self::is_retry(&call, binding);
        if !is_retry && now < since + SEND_WAIT && self.load_record_first(from, &call) != Record::NotAwaited {
            self.look_ahead(line);
            return false;
        }
        let lookup = match is_retry {
            true => Lookup::default(),
            false => self.parts.windows.lookup_for(&call, &self.cx),
        };
        let changes_line = lookup.is_query && matches!(line, LineId::Connection(_));
        let must_wait = !changes_line && self.must_wait(from, &call, lookup);
        let until = is_repeated(&call).then(|| since + SEND_WAIT);
        if must_wait && until.is_none_or(|until| now < until) {
            self.parts
                .waiting_room
                .note_obstacle(line, Obstacle { lookup, claimant: Claimant::of(from), until });
            return false;
        }
        let is_last_of_hold = !self.parts.waiting_room.leave(line, &mut self.cx);
        match must_wait {
            true => self.turn_away(from.connection, &call, disks_are_behind()),
            false if changes_line => self.take_or_queue_lookup(from, generation, &call, lookup),
            false => self.take_and_count(from, &call, lookup),
        }
        if is_last_of_hold && self.parts.deferred.is_empty() {
            self.stop_sparing(from.connection, &call);
        }
        true
    }
}
