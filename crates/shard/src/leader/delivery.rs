//! Pushing messages to holders.
//!
//! A message for a holder that is caught up goes out straight from the entry that carries it. Any
//! other waits on disk, the newest in memory too, and its hold goes into the connection's ready set.
//! Every event that could let a hold move ends in [`Leading::wake`], which decides from the record
//! alone what it waits for next.

use std::time::Duration;

use bytes::Bytes;
use runnel_model::channel::{Key, Record};
use runnel_model::ids::{ConnectionId, GroupId, TopicId};
use runnel_model::message::Stored;
use runnel_model::storage::{JobId, Missing, Read};
use runnel_proto::limits::{MAX_WINDOW, window_cost};
use runnel_proto::wire::{self, Credit, Delivery, Finished, Interrupt, answer, event};
use runnel_proto::{Code, Position, Token};

use super::Leading;
use super::holds::{Holds, Wait};
use super::pages::Reading;
use super::queries::Wanted;
use super::reads::{is_near_end, total_cost};
use super::reply_to::ReplyTo;
use crate::context::{ReadKind, Turn};
use crate::state::{HoldId, Subject};

/// The most that a hold gets in one turn, so that a long backlog shares its connection.
const TURN_BYTES: i32 = 128 << 10;
const TURN_MESSAGES: u32 = 512;

/// How many holds whose pause has ended a node queues in one tick. This bounds only the tick's own work.
const DUE_PER_TICK: usize = 5_000;

impl Leading<'_> {
    /// Starts or restarts the hold whose token the record has, after `taken`. `elapsed` is of a loan's deadline.
    pub(super) fn grant(
        &mut self,
        reply_to: ReplyTo,
        wanted: Wanted,
        record: &Record,
        taken: Position,
        elapsed: u32,
    ) {
        let Wanted { slot, group, window, deadline, .. } = wanted;
        let cursor = record.cursor(group).expect("its token has been checked");
        let holds = &mut self.leader.holds;
        // Any other token's hold ended when this one's attach was applied, and any other
        // connection's when this one opened the shard.
        let id = holds.find(&self.state.table, slot, group).unwrap_or_else(|| {
            let id = holds.insert(&mut self.state.table, slot, group, reply_to.connection, cursor.token);
            let list = &mut self.leader.bindings.of(reply_to.connection).expect("it is bound").1.holds;
            holds[id].place = list.len() as u32;
            list.push(id);
            self.cx.local.clients.count_holds(reply_to.connection, 1);
            id
        });
        let hold = &mut holds[id];
        assert_eq!(
            (hold.connection, hold.token),
            (reply_to.connection, cursor.token),
            "a group has one hold"
        );
        (hold.round, hold.credit) = (cursor.round, window as i32);
        hold.delivered = taken.min(record.position(record.last));
        holds.set_wait(id, Wait::Nothing);
        if cursor.lent_until != 0 {
            holds.loans.take_up(id, deadline, elapsed, self.cx.now);
        }
        let key = self.state.table.get(slot).0;
        self.leader.pools.forget(key, group);

        let mut held = record.to_held(cursor);
        held.last_attempt = held.isolated && self.is_last_attempt(key.topic, cursor);
        self.answer(reply_to.connection, reply_to.number, answer::Kind::Held(held));
        self.watch_for_abandonment(id, record);
        self.wake(id, record);
    }

    pub(super) fn interrupt(&mut self, to: ConnectionId, token: Token, lost: Option<Code>) {
        let interrupt = Interrupt { shard: self.leader.shard.0, token: token.0, lost: lost.map(Into::into) };
        self.cx.local.clients.send(to, event::Kind::Interrupt(interrupt));
    }

    /// Ends a hold, and tells its holder why unless it asked for that.
    pub(super) fn end_hold(&mut self, id: HoldId, why: Option<Code>) {
        let hold = self.leader.holds.remove(id, &mut self.state.table);
        self.cx.local.clients.count_holds(hold.connection, -1);
        let list =
            &mut self.leader.bindings.of(hold.connection).expect("a hold ends with its binding").1.holds;
        list.swap_remove(hold.place as usize);
        if let Some(&moved) = list.get(hold.place as usize) {
            self.leader.holds[moved].place = hold.place;
        }
        if why.is_some() {
            self.interrupt(hold.connection, hold.token, why);
        }
    }

    /// A channel has been changed by something other than a send. `loan_end` is what to tell the member
    /// of a loan that has ended with that.
    pub(super) fn changed(&mut self, Subject { slot, record }: Subject, loan_end: Option<Code>) {
        self.notify_follows(slot, record);
        let mut next = Holds::first(&self.state.table, slot);
        while let Some(id) = next {
            next = self.leader.holds.after(id);
            let hold = &mut self.leader.holds[id];
            let cursor = record.cursor(hold.group).expect("a hold ends with its group");
            if cursor.token != hold.token {
                let displaced = cursor.token > hold.token;
                self.cx.local.counters.displacements += u64::from(displaced);
                let loan_end = loan_end.filter(|_| self.leader.holds.loans.contains(id));
                self.end_hold(id, displaced.then_some(Code::Displaced).or(loan_end));
            } else if std::mem::replace(&mut hold.round, cursor.round) != cursor.round {
                let (connection, token) = (hold.connection, hold.token);
                self.leader.holds.set_wait(id, Wait::Restart);
                self.interrupt(connection, token, None);
            } else {
                self.wake(id, record);
            }
        }
    }

    /// A group has committed, which ends its loan or renews it, if it has one.
    #[inline]
    pub(super) fn committed_to(&mut self, subject: Subject, group: GroupId) {
        if !self.leader.holds.loans.is_empty()
            && let Some(id) = self.leader.holds.find(&self.state.table, subject.slot, group)
            && self.leader.holds.loans.contains(id)
        {
            self.leader.holds.loans.renew(id, None, self.cx.now);
            self.changed(subject, Some(Code::LoanEnded));
        } else if subject.record.is_closed() {
            // It may have committed the last message without having been sent it.
            self.changed(subject, None);
        } else if subject.record.abandons_at().is_some()
            && subject.record.cursor(group).is_some_and(|cursor| cursor.open_at() != 0)
        {
            // A lease's follow that waited for the end of the pause may now have to wait for the abandonment instead.
            self.notify_follows(subject.slot, subject.record);
        }
    }

    /// A channel has got a message. Its record has all that came with that one.
    #[inline]
    pub(super) fn appended(&mut self, subject: Subject, seq: u64, message: &[u8], entry: &Bytes) {
        let Subject { slot, record } = subject;
        self.notify_readers(slot);
        let mut next = Holds::first(&self.state.table, slot);
        while let Some(id) = next {
            next = self.leader.holds.after(id);
            let hold = &self.leader.holds[id];
            let is_live = hold.wait() == Wait::Nothing
                && self.has_lease()
                && self.cx.local.clients.has_room(hold.connection);
            if is_live && self.next_step(id, record) == Ok(seq) {
                let message =
                    Stored::decode(message).and_then(|stored| stored.to_wire(record.position(seq), entry));
                self.push(id, message.expect("a leader encoded it"));
                self.cx.local.counters.live_deliveries += 1;
            } else {
                self.wake(id, record);
            }
        }
    }

    #[inline]
    fn push(&mut self, id: HoldId, message: wire::Message) {
        let hold = &mut self.leader.holds[id];
        hold.delivered = message.position.unwrap_or_default();
        hold.credit -= window_cost(&message.body, &message.headers) as i32;
        let delivery = Delivery { shard: self.leader.shard.0, token: hold.token.0, message: Some(message) };
        self.cx.local.clients.send(hold.connection, event::Kind::Delivery(delivery));
    }

    fn push_waiting(&mut self, id: HoldId, message: wire::Message) {
        let waited = self.cx.view.clock.earliest(self.cx.now).saturating_sub(message.time);
        self.cx
            .local
            .timings
            .backlog_delivery
            .get_or_insert_default()
            .record(Duration::from_millis(waited), 1);
        self.cx.local.counters.backlog_deliveries += 1;
        self.push(id, message);
    }

    /// The message that a hold may get next, or what it must wait for.
    #[inline]
    fn next_step(&mut self, id: HoldId, record: &Record) -> Result<u64, Wait> {
        let hold = &self.leader.holds[id];
        let cursor = record.cursor(hold.group).expect("a hold ends with its group");
        let delivered = if hold.delivered.life == record.life { hold.delivered.seq } else { 0 };
        let next = delivered.max(cursor.committed) + 1;
        match cursor.open_at() {
            _ if next > record.last || hold.credit <= 0 => Err(Wait::Nothing),
            _ if cursor.lent_until != 0 && next > cursor.lent_until => Err(Wait::Nothing),
            time if time != 0 && time > self.time() => Err(Wait::Until(time)),
            _ => Ok(next),
        }
    }

    pub(super) fn wake(&mut self, id: HoldId, record: &Record) {
        if matches!(self.leader.holds[id].wait(), Wait::Nothing | Wait::Until(_)) {
            let wait = self.next_step(id, record).err().unwrap_or(Wait::Turn);
            self.leader.holds.set_wait(id, wait);
            if wait == Wait::Turn {
                self.cx.local.clients.enqueue(
                    self.leader.holds[id].connection,
                    self.leader.shard,
                    Turn::Hold(id),
                );
            } else if record.is_closed() {
                self.finish(id, record);
            }
        }
    }

    /// Tells a hold that it has had all of a closed channel, if it has. The end counts as one more
    /// message delivered, so it is told once, and again after a `reattach`.
    #[cold]
    fn finish(&mut self, id: HoldId, record: &Record) {
        let (hold, end) = (&mut self.leader.holds[id], record.position(record.last));
        let cursor = record.cursor(hold.group).expect("a hold ends with its group");
        if hold.delivered.max(record.position(cursor.committed)) == end {
            hold.delivered = record.position(record.last + 1);
            let finished = Finished { shard: self.leader.shard.0, token: hold.token.0, end: Some(end) };
            self.cx.local.clients.send(hold.connection, event::Kind::Finished(finished));
        }
    }

    pub(super) fn rewake(&mut self, id: HoldId) {
        self.leader.holds.set_wait(id, Wait::Nothing);
        self.wake(id, &self.state.record(self.leader.holds[id].slot));
    }

    pub(super) fn wake_due(&mut self) {
        let time = self.time();
        for _ in 0..(DUE_PER_TICK / self.cx.view.leaders.max(1)).max(1) {
            let Some(id) = self.leader.holds.next_due(time) else { break };
            self.leader.holds.set_wait(id, Wait::Turn);
            self.cx.local.clients.enqueue_resumed(self.leader.holds[id].connection, self.leader.shard, id);
        }
    }

    #[inline]
    pub(super) fn wake_unleased(&mut self) {
        while let Some(id) = self.leader.holds.unleased.pop() {
            if self.leader.holds.get(id).is_some_and(|hold| hold.wait() == Wait::Turn) {
                self.rewake(id);
            }
        }
    }

    pub fn credit(&mut self, connection: ConnectionId, credit: &Credit) {
        let Some(topic) = self.topic_named(&credit.topic) else { return };
        let Some(slot) = self.state.table.peek(Key { topic: TopicId(topic.id), name: &credit.channel })
        else {
            return;
        };
        let holds = &mut self.leader.holds;
        let is_it = |&id: &HoldId| (holds[id].connection, holds[id].token.0) == (connection, credit.token);
        let found = holds.on(&self.state.table, slot).find(is_it);
        if let Some(id) = found {
            holds[id].credit = holds[id].credit.saturating_add_unsigned(credit.cost).min(MAX_WINDOW as i32);
            self.wake(id, &self.state.record(slot));
        }
    }

    /// Holds a hold back until the leader can be sure again that it leads.
    fn await_lease(&mut self, id: HoldId) {
        self.leader.holds.set_wait(id, Wait::Turn);
        self.leader.holds.unleased.push(id);
        self.cx.local.counters.unleased_deliveries += 1;
        self.ask_for_lease();
    }

    /// A hold's turn has come in its connection's ready set.
    pub fn serve_hold(&mut self, connection: ConnectionId, id: HoldId) {
        let waits = |hold: &&super::holds::Hold| hold.connection == connection && hold.wait() == Wait::Turn;
        let Some((slot, credit)) =
            self.leader.holds.get(id).filter(waits).map(|hold| (hold.slot, hold.credit))
        else {
            return;
        };
        let record = self.state.record(slot);
        match self.next_step(id, &record) {
            Err(_) if record.is_closed() => self.rewake(id),
            Err(wait) => self.leader.holds.set_wait(id, wait),
            Ok(_) if !self.has_lease() => self.await_lease(id),
            Ok(first) => {
                let lent_until = record.cursor(self.leader.holds[id].group).map_or(0, |it| it.lent_until);
                let limit = match lent_until {
                    0 => TURN_MESSAGES,
                    last => (last + 1 - first).min(TURN_MESSAGES.into()) as u32,
                };
                let budget = credit.min(TURN_BYTES) as u32;
                if let Some(messages) = self.state.recent_messages(&record, first, limit, budget) {
                    self.cx.local.clients.count_copied_for_hold(total_cost(&messages));
                    self.cx.local.counters.kept_deliveries += messages.len() as u64;
                    for message in messages {
                        self.push_waiting(id, message);
                    }
                    self.leader.holds.set_wait(id, Wait::Nothing);
                    return self.wake(id, &record);
                }
                let kind = if is_near_end(&record, first) { ReadKind::Near } else { ReadKind::Backlog };
                if self.cx.local.clients.claims_slot(connection, kind, self.leader.shard, Turn::Hold(id)) {
                    let read = Read {
                        budget,
                        may_end_early: true,
                        ..self.plan_read(slot, &record, first, limit, 0)
                    };
                    let job = self.start_read(connection, kind, Reading::Backlog(id, read.first), read);
                    self.leader.holds.set_wait(id, Wait::Disk(job.0 as u32));
                }
            }
        }
    }

    /// Pushes what has been read for a hold, as far as it is still wanted. Says whether messages
    /// that are held turned out not to be there.
    pub(super) fn backlog_read(
        &mut self,
        job: JobId,
        id: HoldId,
        first: Position,
        result: Result<Vec<wire::Message>, Missing>,
    ) -> bool {
        if self.leader.holds.get(id).is_none_or(|hold| hold.wait() != Wait::Disk(job.0 as u32)) {
            return false;
        }
        let record = self.state.record(self.leader.holds[id].slot);
        match result {
            Ok(_) if !self.has_lease() => {
                self.await_lease(id);
                return false;
            }
            Ok(_) if self.cx.local.clients.is_overfed(self.leader.holds[id].connection) => {}
            Ok(messages) => {
                for message in messages {
                    if self.next_step(id, &record).ok().map(|seq| record.position(seq)) == message.position {
                        self.push_waiting(id, message);
                    }
                }
            }
            Err(_) if record.retains(first) => {
                self.leader.holds.set_wait(id, Wait::Restart);
                return true;
            }
            Err(_) => {}
        }
        self.rewake(id);
        false
    }
}
