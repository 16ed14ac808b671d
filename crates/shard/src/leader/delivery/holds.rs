//! The holds of one shard, and the pushing of messages to them. A channel's slot leads to its holds without a lookup.
//!
//! A message for a holder that is caught up goes out straight from the entry that carries it. For any other, the hold
//! joins its connection's ready set, and [fetches](super) in its turn. Every event that could let a hold move ends in
//! [`Holds::wake`], which decides from the record alone what it waits for next.

use std::collections::BTreeSet;
use std::ops::Index;
use std::time::Duration;

use bytes::Bytes;
use runnel_model::channel::{Key, Record};
use runnel_model::ids::{ConnectionId, GroupId, LogTime, Map, TopicId};
use runnel_model::message::Stored;
use runnel_model::storage::{JobId, Missing};
use runnel_proto::frame::PlainDelivery;
use runnel_proto::limits::{MAX_WINDOW, window_cost};
use runnel_proto::wire::{Credit, Delivery, Finished, answer, event};
use runnel_proto::{Code, Position, Token, wire};

use super::abandonment::Reminders;
use super::{Damaged, Fetch, Fetched, Next, Reader, fetch, take_read, writer_tag};
use crate::arena::Arena;
use crate::context::{Clients, Turn};
use crate::leader::context::LeaderContext;
use crate::leader::context::query::Wanted;
use crate::leader::context::reply_to::ReplyTo;
use crate::leader::context::timer_queue::Timer;
use crate::leader::pools::loans::Loans;
use crate::prefetch::Stage;
use crate::state::{HoldId, SlotId, Subject, Table};
use crate::timer::Due;

/// The most that a hold gets in one turn, so that a long backlog shares its connection.
const TURN_BYTES: i32 = 128 << 10;

const TURN_MESSAGES: u32 = 512;

/// How many holds whose pause has ended a node queues in one tick. This bounds only the tick's own work.
const DUE_PER_TICK: usize = 5_000;

/// Bounds one tick's work if many writers fall silent together.
const REMINDERS_PER_TICK: usize = 512;

/// What a hold takes beside its slot: itself, its places in its connection's list and ready set, and their spare room.
const HOLD_BYTES: usize = size_of::<Hold>() + 80;

const NONE: HoldId = HoldId(0);

/// What a hold waits for. Whatever ends the wait wakes the hold, so nothing has to look in on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Wait {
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
    round: u64,
    /// The last message that was pushed, or one past it once the hold has been told that it is the end.
    delivered: Position,
    wait: Wait,
    /// What is left of the window. A message is pushed while anything is, so this may go negative.
    credit: i32,
    pub slot: SlotId,
    pub group: GroupId,
    /// Its place in its connection's list.
    place: u32,
    /// Another group's hold on the same channel.
    next: HoldId,
    /// What it counts as in its subject's [pins](crate::context::Pin).
    charged: u32,
}

#[derive(Default)]
pub struct Holds {
    all: Arena<Hold>,
    by_connection: Map<ConnectionId, Vec<HoldId>>,
    /// The one structure for all of the shard's deadlines. It has only holds with something to deliver.
    due: BTreeSet<(LogTime, HoldId)>,
    /// Those that wait for the lease.
    unleased: Vec<HoldId>,
    /// How many attaches and reattaches wait for the log or the disk, by channel and group.
    requested: Map<(SlotId, GroupId), u32>,
    loans: Loans,
    /// The times at which to wake holds whose channels may have been abandoned. No log entry marks an abandonment,
    /// so nothing else would tell their holders.
    reminders: Reminders,
}

impl Index<HoldId> for Holds {
    type Output = Hold;

    #[inline]
    fn index(&self, id: HoldId) -> &Hold {
        &self.all[id.0 as usize - 1]
    }
}

impl Holds {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// For an id that may have been given up since.
    fn get(&self, id: HoldId) -> Option<&Hold> {
        self.all.get(id.0 as usize - 1)
    }

    #[inline]
    fn hold_mut(&mut self, id: HoldId) -> &mut Hold {
        &mut self.all[id.0 as usize - 1]
    }

    /// One stage of bringing a channel's first hold into the processor's cache, and then the end of its connection's output.
    #[inline(always)]
    pub fn warm(&self, stage: Stage, table: &Table, slot: SlotId, clients: &Clients) {
        let first = || Holds::first(table, slot).into_iter();
        match stage {
            Stage::First => table.warm_slot(slot),
            Stage::Second => first().for_each(|id| self.all.prefetch(id.0 as usize - 1)),
            Stage::Third => first().for_each(|id| clients.warm(self[id].connection)),
        }
    }

    /// Whether a hold still waits for this read.
    pub fn awaits(&self, id: HoldId, job: JobId) -> bool {
        self.get(id).is_some_and(|hold| hold.wait == Wait::Disk(job.0 as u32))
    }

    /// Whether any hold waits for the leader's lease.
    pub fn any_awaits_lease(&self) -> bool {
        !self.unleased.is_empty()
    }

    /// The deadlines of those holds that are loans.
    #[inline]
    pub fn loans(&self) -> &Loans {
        &self.loans
    }

    #[inline]
    pub fn loans_mut(&mut self) -> &mut Loans {
        &mut self.loans
    }

    pub fn loans_of(&self, connection: ConnectionId) -> impl Iterator<Item = &Hold> {
        let ids = self.by_connection.get(&connection).into_iter().flatten();
        ids.filter(|&&id| self.loans.contains(id)).map(|&id| &self[id])
    }

    /// A group's hold on a channel, if that is a loan.
    #[inline]
    pub fn find_loan(&self, table: &Table, slot: SlotId, group: GroupId) -> Option<HoldId> {
        if self.loans.is_empty() {
            return None;
        }
        self.find(table, slot, group).filter(|&id| self.loans.contains(id))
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
    fn first(table: &Table, slot: SlotId) -> Option<HoldId> {
        Some(table.first_hold(slot)).filter(|&id| id != NONE)
    }

    #[inline]
    fn after(&self, id: HoldId) -> Option<HoldId> {
        Some(self[id].next).filter(|&id| id != NONE)
    }

    fn on(&self, table: &Table, slot: SlotId) -> impl Iterator<Item = HoldId> + use<'_> {
        std::iter::successors(Holds::first(table, slot), |&id| self.after(id))
    }

    #[inline]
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
    fn insert(
        &mut self,
        slot: SlotId,
        group: GroupId,
        connection: ConnectionId,
        token: Token,
        cx: &mut LeaderContext,
    ) -> HoldId {
        let (table, list) = (&mut cx.state.table, self.by_connection.entry(connection).or_default());
        let hold = Hold {
            connection,
            token,
            round: 0,
            delivered: Position::START,
            wait: Wait::Restart,
            credit: 0,
            slot,
            group,
            place: list.len() as u32,
            next: table.first_hold(slot),
            charged: 0,
        };
        let id = HoldId(self.all.insert(hold) as u32 + 1);
        list.push(id);
        table.pin_again(slot);
        table.set_first_hold(slot, id);
        cx.local.clients.count_holds(connection, 1);
        id
    }

    /// Ends a connection's holds, whose tokens stay good. `ended` is told of each, with the holds that are left.
    pub fn end_all_of(
        &mut self,
        connection: ConnectionId,
        cx: &mut LeaderContext,
        mut ended: impl FnMut(Hold, &Holds, &mut LeaderContext),
    ) {
        let list = self.by_connection.remove(&connection).unwrap_or_default();
        cx.local.clients.count_holds(connection, -(list.len() as isize));
        let mut charged = 0;
        for id in list {
            let hold = self.remove(id, &mut cx.state.table);
            charged += hold.charged as isize;
            self.pass_record_on(&hold, cx);
            ended(hold, self, cx);
        }
        cx.local.clients.count_pinned(cx.local.clients.pinner(connection), -charged);
    }

    /// Ends every hold. In the order of their addresses, this is many times faster than one connection after another.
    pub fn clear(&mut self, cx: &mut LeaderContext) {
        let Holds { all, by_connection, .. } = std::mem::take(self);
        let mut charged: Map<ConnectionId, isize> = Map::default();
        for (_, hold) in all.iter() {
            *charged.entry(hold.connection).or_default() += hold.charged as isize;
            cx.state.table.set_first_hold(hold.slot, NONE);
            cx.state.table.unpin(hold.slot);
        }
        for (connection, list) in by_connection {
            cx.local.clients.count_holds(connection, -(list.len() as isize));
            cx.local
                .clients
                .count_pinned(cx.local.clients.pinner(connection), -charged.get(&connection).unwrap_or(&0));
        }
    }

    fn remove(&mut self, id: HoldId, table: &mut Table) -> Hold {
        self.set_wait(id, Wait::Nothing);
        self.loans.remove(id);
        self.reminders.remove(id);
        let (slot, next) = (self[id].slot, self[id].next);
        let before = self.on(table, slot).find(|&other| self[other].next == id);
        match before {
            Some(before) => self.hold_mut(before).next = next,
            None => table.set_first_hold(slot, next),
        }
        table.unpin(slot);
        self.all.remove(id.0 as usize - 1)
    }

    #[inline]
    fn set_wait(&mut self, id: HoldId, wait: Wait) {
        if let Wait::Until(time) = std::mem::replace(&mut self.hold_mut(id).wait, wait) {
            self.due.remove(&(time, id));
        }
    }

    /// Like [`Self::set_wait`], for a wait that may be for a time.
    #[inline]
    fn wait_for(&mut self, id: HoldId, wait: Wait, cx: &mut LeaderContext) {
        self.set_wait(id, wait);
        if let Wait::Until(time) = wait {
            self.due.insert((time, id));
            cx.timers.arm(Timer::Resumptions);
        }
    }

    /// When the first suspension or back-off ends.
    pub fn resumptions_due(&self) -> Due {
        Due::at_log_time(self.due.first().map(|&(time, _)| time))
    }

    pub fn reminders_due(&self) -> Due {
        self.reminders.due()
    }

    /// A hold whose time has come. It stays due until its wait is changed.
    fn next_due(&self, time: LogTime) -> Option<HoldId> {
        self.due.first().filter(|(due, _)| *due <= time).map(|&(_, id)| id)
    }
}

impl Holds {
    /// Starts or restarts the hold whose token the record has, after `taken`. `elapsed` is of a loan's deadline.
    pub fn grant(
        &mut self,
        reply_to: ReplyTo,
        wanted: Wanted,
        record: &Record,
        taken: Position,
        elapsed: u32,
        cx: &mut LeaderContext,
    ) {
        let Wanted { slot, group, window, deadline, .. } = wanted;
        let cursor = record.cursor(group).expect("its token has been checked");
        // Any other token's hold ended when this one's attach was applied, and any other
        // connection's when this one opened the shard.
        let found = self.find(&cx.state.table, slot, group);
        let id = found.unwrap_or_else(|| self.insert(slot, group, reply_to.connection, cursor.token(), cx));
        let hold = self.hold_mut(id);
        assert_eq!(
            (hold.connection, hold.token),
            (reply_to.connection, cursor.token()),
            "a group has one hold"
        );
        hold.round = cursor.round;
        hold.credit = window as i32;
        hold.delivered = taken.min(record.position(record.last));
        self.set_wait(id, Wait::Nothing);
        if cursor.is_lent() {
            self.loans.take_up(id, deadline, elapsed, cx.now);
            cx.timers.arm(Timer::Loans);
        }

        let held = record.to_held(cursor);
        cx.answer(reply_to.connection, reply_to.number, answer::Kind::Held(held));
        if self.recharge(id, wanted.is_return && found.is_none(), cx) {
            self.watch_for_abandonment(id, record, cx);
            self.wake(id, record, cx);
        }
    }

    /// Charges a hold for what it takes now, and says whether that fits. A channel's oldest hold pays for the record.
    #[inline]
    fn charge(&mut self, id: HoldId, is_return: bool, cx: &mut LeaderContext) -> bool {
        let hold = self.hold_mut(id);
        let for_record = if hold.next == NONE { cx.state.table.slot_bytes(hold.slot) } else { 0 };
        cx.recharge(
            cx.local.clients.pinner(hold.connection),
            &mut hold.charged,
            HOLD_BYTES + for_record,
            is_return,
        )
    }

    /// Charges a hold, and ends it if its subject has no memory left. Says whether it goes on.
    /// A loan always does, since only its deadline gives the channel back to its pool.
    #[inline]
    fn recharge(&mut self, id: HoldId, is_return: bool, cx: &mut LeaderContext) -> bool {
        let goes_on = self.charge(id, is_return, cx) || self.loans.contains(id);
        if !goes_on {
            self.end(id, Some(Code::LimitReached), cx);
        }
        goes_on
    }

    /// Call when a channel's record may have grown.
    #[inline]
    pub fn recharge_record(&mut self, slot: SlotId, cx: &mut LeaderContext) {
        if let Some(oldest) = self.on(&cx.state.table, slot).last() {
            self.recharge(oldest, false, cx);
        }
    }

    /// Has the channel's next hold pay for the record, once one has ended.
    fn pass_record_on(&mut self, ended: &Hold, cx: &mut LeaderContext) {
        if let Some(oldest) = self.on(&cx.state.table, ended.slot).last() {
            self.charge(oldest, false, cx);
        }
    }

    /// Ends a hold, and tells its holder why unless it asked for that.
    pub fn end(&mut self, id: HoldId, why: Option<Code>, cx: &mut LeaderContext) {
        let hold = self.remove(id, &mut cx.state.table);
        self.pass_record_on(&hold, cx);
        cx.local.clients.count_holds(hold.connection, -1);
        cx.local.clients.count_pinned(cx.local.clients.pinner(hold.connection), -(hold.charged as isize));
        let list =
            self.by_connection.get_mut(&hold.connection).expect("each hold is in its connection's list");
        assert_eq!(list.swap_remove(hold.place as usize), id, "a hold knows its place");
        if let Some(&moved) = list.get(hold.place as usize) {
            self.hold_mut(moved).place = hold.place;
        }
        if why.is_some() {
            cx.interrupt(hold.connection, hold.token, why);
        }
    }

    /// A channel has been changed by something other than a send. `loan_end` is what to tell the member
    /// of a loan that has ended with that.
    pub fn changed(
        &mut self,
        Subject { slot, record }: Subject,
        loan_end: Option<Code>,
        cx: &mut LeaderContext,
    ) {
        let mut next = Holds::first(&cx.state.table, slot);
        while let Some(id) = next {
            next = self.after(id);
            let hold = self.hold_mut(id);
            let cursor = record.cursor(hold.group).expect("a hold ends with its group");
            if cursor.token() != hold.token {
                let displaced = cursor.token() > hold.token;
                cx.local.counters.displacements += u64::from(displaced);
                let loan_end = loan_end.filter(|_| self.loans.contains(id));
                self.end(id, displaced.then_some(Code::Displaced).or(loan_end), cx);
            } else if std::mem::replace(&mut hold.round, cursor.round) != cursor.round {
                let (connection, token) = (hold.connection, hold.token);
                self.set_wait(id, Wait::Restart);
                cx.interrupt(connection, token, None);
            } else {
                self.wake(id, record, cx);
            }
        }
    }

    /// A group has committed. If its hold has only just resumed, that makes room for others.
    #[inline]
    pub fn confirm_resumed(&self, slot: SlotId, group: GroupId, cx: &mut LeaderContext) {
        if cx.local.clients.awaits_confirmations()
            && let Some(id) = self.find(&cx.state.table, slot, group)
        {
            cx.local.clients.confirm_resumed(cx.shard, id, cx.now);
        }
    }

    /// A group has committed, which renews its loan. Says whether it has one.
    #[inline]
    pub fn renew_loan(&mut self, slot: SlotId, group: GroupId, cx: &mut LeaderContext) -> bool {
        let Some(id) = self.find_loan(&cx.state.table, slot, group) else { return false };
        self.loans.renew(id, None, cx.now);
        true
    }

    /// A channel has got a message. Its record has all that came with that one.
    #[inline]
    pub fn appended(
        &mut self,
        subject: Subject,
        seq: u64,
        message: &[u8],
        entry: &Bytes,
        cx: &mut LeaderContext,
    ) {
        let Subject { slot, record } = subject;

        let mut next = Holds::first(&cx.state.table, slot);
        while let Some(id) = next {
            next = self.after(id);
            self.offer(id, record, seq, message, entry, cx);
        }
    }

    /// Whether a hold can be pushed its next message at once.
    #[inline]
    fn is_live(&self, id: HoldId, cx: &LeaderContext) -> bool {
        self[id].wait == Wait::Nothing && cx.has_lease() && cx.local.clients.has_room(self[id].connection)
    }

    /// Pushes a new message if it is the hold's next, and otherwise has the hold fetch what it lacks.
    #[inline]
    fn offer(
        &mut self,
        id: HoldId,
        record: &Record,
        seq: u64,
        message: &[u8],
        entry: &Bytes,
        cx: &mut LeaderContext,
    ) {
        if self.is_live(id, cx) && self.next_step(id, record, cx) == Ok(seq) {
            self.push_live(id, record, seq, message, entry, cx);
        } else {
            self.wake(id, record, cx);
        }
    }

    /// Pushes a message from the entry that carries it.
    #[inline]
    fn push_live(
        &mut self,
        id: HoldId,
        record: &Record,
        seq: u64,
        message: &[u8],
        entry: &Bytes,
        cx: &mut LeaderContext,
    ) {
        cx.local.counters.live_deliveries += 1;
        let position = record.position(seq);
        // The messages of one append have one writer, and end with the record's last.
        let writer_tag = writer_tag(self[id].connection, record, record.position(record.last), cx);
        let stored = Stored::decode(message).expect("a leader encoded it");
        let Some(body) = stored.plain_body() else {
            return self.push(
                id,
                stored.to_wire(position, entry).expect("a leader encoded it"),
                writer_tag,
                cx,
            );
        };
        let hold = self.count_delivery(id, position, window_cost(body, &[]));
        let delivery = PlainDelivery {
            shard: cx.shard,
            token: hold.token,
            position,
            time: stored.time,
            body,
            writer_tag,
        };
        cx.local.clients.send_with(hold.connection, |out| out.push_delivery(delivery));
    }

    #[inline]
    fn count_delivery(&mut self, id: HoldId, position: Position, cost: u32) -> &Hold {
        let hold = self.hold_mut(id);
        hold.credit -= cost as i32;
        hold.delivered = position;
        hold
    }

    #[inline]
    fn push(&mut self, id: HoldId, message: wire::Message, writer_tag: u32, cx: &mut LeaderContext) {
        let cost = window_cost(&message.body, &message.headers);
        let hold = self.count_delivery(id, message.position.unwrap_or_default(), cost);
        let delivery =
            Delivery { shard: cx.shard.0, token: hold.token.0, message: Some(message), writer_tag };
        cx.local.clients.send(hold.connection, event::Kind::Delivery(delivery));
    }

    fn push_waiting(&mut self, id: HoldId, record: &Record, message: wire::Message, cx: &mut LeaderContext) {
        let waited = cx.view.clock.earliest(cx.now).saturating_sub(message.time);
        cx.local.timings.backlog_delivery.get_or_insert_default().record(Duration::from_millis(waited), 1);
        cx.local.counters.backlog_deliveries += 1;
        let writer_tag = writer_tag(self[id].connection, record, message.position.unwrap_or_default(), cx);
        self.push(id, message, writer_tag, cx);
    }

    /// The message that a hold may get next, or what it must wait for.
    #[inline]
    fn next_step(&mut self, id: HoldId, record: &Record, cx: &mut LeaderContext) -> Result<u64, Wait> {
        let hold = &self[id];
        let cursor = record.cursor(hold.group).expect("a hold ends with its group");
        let delivered = if hold.delivered.life == record.life { hold.delivered.seq } else { 0 };
        let after = delivered.max(cursor.committed);
        match Next::after(after, record, Some(cursor)) {
            Next::Nothing | Next::End => Err(Wait::Nothing),
            _ if hold.credit <= 0 => Err(Wait::Nothing),
            Next::Paused(time) if time > cx.time() => Err(Wait::Until(time)),
            Next::Paused(_) | Next::Messages => Ok(after + 1),
        }
    }

    fn wake(&mut self, id: HoldId, record: &Record, cx: &mut LeaderContext) {
        if matches!(self[id].wait, Wait::Nothing | Wait::Until(_)) {
            let wait = self.next_step(id, record, cx).err().unwrap_or(Wait::Turn);
            self.wait_for(id, wait, cx);
            if wait == Wait::Turn {
                cx.local.clients.enqueue(self[id].connection, cx.shard, Turn::Hold(id));
            } else if record.is_closed() {
                self.finish(id, record, cx);
            }
        }
    }

    /// Tells a hold that it has had all of a closed channel, if it has. The end counts as one more
    /// message delivered, so it is told once, and again after a `reattach`.
    #[cold]
    fn finish(&mut self, id: HoldId, record: &Record, cx: &mut LeaderContext) {
        let (hold, end) = (self.hold_mut(id), record.position(record.last));
        let cursor = record.cursor(hold.group).expect("a hold ends with its group");
        if hold.delivered.max(record.position(cursor.committed)) == end {
            hold.delivered = record.position(record.last + 1);
            let finished = Finished { shard: cx.shard.0, token: hold.token.0, end: Some(end) };
            cx.local.clients.send(hold.connection, event::Kind::Finished(finished));
        }
    }

    pub fn rewake(&mut self, id: HoldId, cx: &mut LeaderContext) {
        self.set_wait(id, Wait::Nothing);
        self.wake(id, &cx.state.record(self[id].slot), cx);
    }

    pub fn wake_due(&mut self, cx: &mut LeaderContext) {
        let time = cx.time();
        for _ in 0..(DUE_PER_TICK / cx.view.leaders.max(1)).max(1) {
            let Some(id) = self.next_due(time) else { break };
            self.set_wait(id, Wait::Turn);
            cx.local.clients.enqueue_resumed(self[id].connection, cx.shard, id);
        }
    }

    #[inline]
    pub fn wake_unleased(&mut self, cx: &mut LeaderContext) {
        while let Some(id) = self.unleased.pop() {
            if self.get(id).is_some_and(|hold| hold.wait == Wait::Turn) {
                self.rewake(id, cx);
            }
        }
    }

    pub fn credit(&mut self, connection: ConnectionId, credit: &Credit, cx: &mut LeaderContext) {
        let Some(topic) = cx.topic_named(&credit.topic) else { return };
        let Some(slot) = cx.state.table.peek(Key { topic: TopicId(topic.id), name: &credit.channel }) else {
            return;
        };
        let is_it = |&id: &HoldId| (self[id].connection, self[id].token.0) == (connection, credit.token);
        let found = self.on(&cx.state.table, slot).find(is_it);
        if let Some(id) = found {
            self.hold_mut(id).credit =
                self[id].credit.saturating_add_unsigned(credit.cost).min(MAX_WINDOW as i32);
            self.wake(id, &cx.state.record(slot), cx);
        }
    }

    /// Holds a hold back until the leader can be sure again that it leads.
    fn await_lease(&mut self, id: HoldId, cx: &mut LeaderContext) {
        self.set_wait(id, Wait::Turn);
        self.unleased.push(id);
        cx.local.counters.unleased_deliveries += 1;
        cx.ask_for_lease();
    }

    /// A hold's turn has come in its connection's ready set.
    pub fn serve(&mut self, connection: ConnectionId, id: HoldId, cx: &mut LeaderContext) {
        let waits = |hold: &&Hold| hold.connection == connection && hold.wait == Wait::Turn;
        let Some((slot, credit)) = self.get(id).filter(waits).map(|hold| (hold.slot, hold.credit)) else {
            return;
        };
        let record = cx.state.record(slot);
        match self.next_step(id, &record, cx) {
            Err(_) if record.is_closed() => self.rewake(id, cx),
            Err(wait) => self.wait_for(id, wait, cx),
            Ok(_) if !cx.has_lease() => self.await_lease(id, cx),
            Ok(first) => {
                let cursor = record.cursor(self[id].group).expect("a hold ends with its group");
                let budget = credit.min(TURN_BYTES) as u32;
                let wanted = Fetch {
                    reader: Reader::Hold(connection, id),
                    channel: Subject { slot, record: &record },
                    first,
                    limit: (record.last_for(cursor) + 1 - first).min(TURN_MESSAGES.into()) as u32,
                    memory_budget: budget,
                    disk_budget: budget,
                    has_turn: true,
                };
                match fetch(wanted, cx) {
                    Fetched::Messages(messages) => {
                        for message in messages {
                            self.push_waiting(id, &record, message, cx);
                        }
                        self.set_wait(id, Wait::Nothing);
                        self.wake(id, &record, cx);
                    }
                    Fetched::AwaitsTurn => {}
                    Fetched::AwaitsDisk(job) => self.set_wait(id, Wait::Disk(job.0 as u32)),
                    Fetched::TooLate => unreachable!("a hold has no deadline"),
                }
            }
        }
    }

    /// Pushes what has been read for a hold, as far as it is still wanted.
    pub fn backlog_read(
        &mut self,
        job: JobId,
        id: HoldId,
        first: Position,
        result: Result<Vec<wire::Message>, Missing>,
        cx: &mut LeaderContext,
    ) -> Result<(), Damaged> {
        if !self.awaits(id, job) {
            return Ok(());
        }
        let Hold { slot, connection, .. } = self[id];
        if result.is_ok() && !cx.has_lease() {
            self.await_lease(id, cx);
            return Ok(());
        }
        let messages = take_read(result, first, slot, connection, cx)
            .inspect_err(|_| self.set_wait(id, Wait::Restart))?;
        let record = cx.state.record(slot);
        for message in messages {
            if self.next_step(id, &record, cx).ok().map(|seq| record.position(seq)) == message.position {
                self.push_waiting(id, &record, message, cx);
            }
        }
        self.rewake(id, cx);
        Ok(())
    }

    /// Gives a hold a reminder if its channel can still be abandoned.
    #[inline]
    fn watch_for_abandonment(&mut self, id: HoldId, record: &Record, cx: &mut LeaderContext) {
        if let Some(time) = record.abandons_at() {
            self.reminders.set(id, time);
            cx.timers.arm(Timer::Abandonments);
        }
    }

    /// Does the same for the holds that were waiting when a channel's life began.
    pub fn watch_new_life_for_abandonment(
        &mut self,
        Subject { slot, record }: Subject,
        cx: &mut LeaderContext,
    ) {
        if record.abandons_at().is_some() {
            for id in self.on(&cx.state.table, slot).collect::<Vec<_>>() {
                self.watch_for_abandonment(id, record, cx);
            }
        }
    }

    pub fn tick_abandonments(&mut self, cx: &mut LeaderContext) {
        // Only the log's time can close a channel. A write may still be on its way through the log.
        for _ in 0..REMINDERS_PER_TICK {
            let Some(id) = self.reminders.next_due(cx.state.summary.time) else { break };
            self.reminders.remove(id);
            let record = cx.state.record(self[id].slot);
            self.watch_for_abandonment(id, &record, cx);
            self.wake(id, &record, cx);
        }
        // On a quiet shard, the log's time moves only with an empty entry.
        let time = cx.time();
        if cx.proposals.oldest_lease_asked().is_none() && self.reminders.next_due(time).is_some() {
            cx.proposals.hurry(cx.now);
        }
    }
}
