//! Applying a committed entry: the one place where a shard's state changes. Each group of commands has its own function.

mod amendments;
mod calls;
mod members;
mod observer;
mod streams;
mod summary;

use runnel_cluster::control::salvage::GENERATION_LEAP;
use runnel_model::channel::Record;
use runnel_model::command::{self, Action, Command, Membership};
use runnel_model::counters::Counters;
use runnel_model::ids::{LogTime, TopicId};
use runnel_model::stats::Entry;

use super::prepared::Kind;
use super::table::Keep;
use super::{Pending, Prepared, SlotId, State};
use crate::prefetch::{Stage, prefetch, prefetch_line};
pub(super) use calls::Caller;
pub use observer::{Amendment, Applied, Observer, Subject};

/// So many commands are applied while one [`Stage`] of fetching for a later one is under way.
const STAGE_COMMANDS: usize = 5;

const CHECKED: &str = "an entry is checked when it is prepared";
const MISROUTED: &str = "`apply_commands` gives each function only its own group of commands";

impl State {
    /// Applies the next entry, if it is committed, its records have been loaded and memory allows. Gives its change
    /// of members, if it is one.
    pub fn apply_next(&mut self, committed: u64, observer: &mut impl Observer) -> Option<Option<Membership>> {
        if self.pending.front()?.header.index <= committed {
            self.prepare();
        }
        if self.unreadable.is_some()
            || self.is_placeholder
            || self.is_copying()
            || self.is_at_memory_limit()
            || !self.handles.are_loaded(&self.table)
        {
            return None;
        }
        let ready = |entry: &mut Pending| {
            entry.header.index <= committed && entry.slots.iter().all(|&slot| self.table.is_loaded(slot))
        };
        let mut entry = self.pending.pop_front_if(ready)?;
        if entry.header.term >= self.summary.term + GENERATION_LEAP {
            self.begin_generation(entry.header.term);
        }
        let membership = entry.header.membership.then(|| Membership::decode(&entry.data).expect(CHECKED));
        let (verdicts, placed) = (self.summary.verdicts.len(), self.placed.len());
        let unsaved_records = self.table.dirty().len();
        match &membership {
            Some(change) => self.change_members(change, entry.header),
            None => self.apply_commands(&entry, observer),
        }
        if self.summary.verdicts.len() != verdicts {
            self.unsaved_parts.verdicts_changed(&self.summary.verdicts);
        }
        let has_messages = self.placed.len() != placed;
        self.summary.advance_to(entry.header.index, entry.header.term);
        match membership {
            Some(Membership::Split(split)) if self.summary.first_hash >= self.shard_begins_at => {
                self.split(split)
            }
            Some(Membership::Narrow { shard, first_hash }) => self.narrow(shard, first_hash),
            _ => {}
        }
        self.release(&entry);
        entry.slots.extend_from_slice(&self.row_slots);
        self.row_slots.clear();
        self.calls_applied += entry.slots.len() as u64;
        observer.counters().calls_applied += entry.slots.len() as u64;
        let newly_unsaved = self.table.dirty().len() - unsaved_records;
        observer.counters().cheap_calls += (entry.slots.len() - newly_unsaved) as u64;
        observer.counters().bulk += self.table.take_bulk();
        if !self.spares_records(committed) {
            observer.counters().evictions += self.table.sweep(entry.slots.len());
        }
        if has_messages {
            self.recent.keep(entry, self.summary.time);
        }
        Some(membership)
    }

    /// Applies what it can where nobody watches, up to any change of members.
    pub fn apply_unwatched(&mut self, committed: u64, counters: &mut Counters) {
        while self.pending.front().is_some_and(|entry| !entry.header.membership)
            && self.apply_next(committed, counters).is_some()
        {}
    }

    fn apply_commands(&mut self, entry: &Pending, observer: &mut impl Observer) {
        use Command::*;
        let (time, _) = command::split_entry(&entry.data);
        self.advance_time(time);
        let (mut spare, mut caller) = (Record::default(), Caller::default());
        for at in 0..entry.commands.len() + 4 * STAGE_COMMANDS {
            let behind = |stages: usize| entry.commands.get(at.wrapping_sub(stages * STAGE_COMMANDS));
            entry.commands.get(at + 2 * STAGE_COMMANDS).into_iter().for_each(prefetch_line);
            if let Some(Kind::Row(handle) | Kind::AppendRow(handle)) = behind(0).map(Prepared::kind) {
                self.handles.prefetch(handle);
            }
            self.warm(Stage::First, behind(1), entry, observer);
            self.warm(Stage::Second, behind(2), entry, observer);
            self.warm(Stage::Third, behind(3), entry, observer);
            let Some(prepared) = behind(4) else { continue };
            let (command, slot) = (prepared.command(&entry.data), prepared.slot);
            match command {
                Open(..) | Forget(..) | EnterGeneration | VoidEarlierOffsets => {
                    self.apply_to_sessions(command)
                }
                Topics(..) | TopicsDiff(..) | Describe(..) | DescribeDiff(..) | Swept(..)
                | ForgetEras(..) | Restamped(..) | Full(..) => self.apply_to_topics(command, observer),
                Packed { .. } | Resealed(..) | DiskFull(..) => self.apply_to_storage(command, entry.header),
                Doubt(..)
                | DatedEarly(..)
                | DatedInLeap(..)
                | ClocksAgree
                | Lead(..)
                | NoLeapSince(..)
                | MarkTimesOfDay
                | LeapTo(..)
                | Gap { .. }
                | TimesOfDay(..) => self.apply_to_clock(command, time, observer),
                Recall(..) | Acquit(..) | Redate(..) | Touch(..) | Renew(..) | Restamp(..) | Archive(..)
                | Discount(..) => self.apply_to_channel(command, slot, observer),
                Abandon(..) | Blame(..) | DeathInFormat7(..) => self.apply_death(command, slot, observer),
                Bind(handle, _) => {
                    self.summary.has_nameless = true;
                    self.handles.bind(handle, slot, self.summary.time, &mut self.table);
                }
                Unbind(part) => self.handles.unbind(part, &mut self.table),
                Row(origin, handle, message) => {
                    let caller = Caller { origin, ..std::mem::take(&mut caller) };
                    self.apply_row(caller, (handle, message), &mut spare, entry, observer);
                }
                AppendRow(origin, handle, append) => {
                    let caller = Caller { origin, ..std::mem::take(&mut caller) };
                    self.apply_append_row(caller, (handle, append), &mut spare, entry, observer);
                }
                OnBehalfOf(subject) => caller.on_behalf_of = Some(subject),
                Unpaid(code) => caller.unpaid = Some(code),
                Call(origin, action @ (Action::Admin(_) | Action::Release)) => {
                    self.apply_shard_call(origin, action, entry, observer)
                }
                Call(origin, action) => {
                    let caller = Caller { origin, ..std::mem::take(&mut caller) };
                    self.apply_channel_call(caller, action, (slot, &mut spare), entry, observer);
                }
            }
        }
        // A recount passes over a record that has been written, so this must tell what that would have.
        while let Some(slot) = self.retimed.pop() {
            if self.summary.eras(self.table.key(slot).topic).is_some() {
                let record = self.record(slot);
                observer.channel_amended(self, Subject { slot, record: &record }, Amendment::Retimed);
            }
        }
    }

    /// Moves the log's time on to that of an entry, unless it is later already.
    fn advance_time(&mut self, time: LogTime) {
        if time / 1_000 > self.summary.time / 1_000 {
            for eras in &mut self.summary.topics {
                if eras.stats.pass(time) {
                    self.unsaved_parts.stats_changed(eras);
                }
            }
        }
        self.summary.time = self.summary.time.max(time);
        if self.summary.is_newly_restored && time != 0 {
            self.number_by_own_time();
        }
        self.latest = self.summary.time;
    }

    /// One stage of bringing what a command will need into the processor's cache.
    #[inline(always)]
    fn warm(&self, stage: Stage, command: Option<&Prepared>, entry: &Pending, observer: &mut impl Observer) {
        let Some(command) = command else { return };
        let (slot, place) = match command.kind() {
            Kind::OfShard => return,
            Kind::Row(handle) => match self.handles.get(handle) {
                Some(bound) => (bound.slot, bound.place),
                None => return,
            },
            Kind::AppendRow(handle) => match self.handles.get(handle) {
                Some(bound) => (bound.slot, None),
                None => return,
            },
            Kind::Send | Kind::OfChannel => (command.slot, None),
        };
        self.table.warm_record(stage, slot, place, self.summary.time);
        self.sessions.warm(stage, command.origin().session);
        observer.expect(self, stage, (command.origin().session, slot), command.bytes(&entry.data));
        if stage == Stage::Second && place.is_none() {
            prefetch(command.bytes(&entry.data));
        }
    }

    /// A settled record's topic, and what the stats have of it.
    #[inline]
    fn counted(&self, topic: TopicId, record: &Record) -> (TopicId, Option<Entry>) {
        (topic, self.summary.eras(topic).and_then(|eras| record.stats_entry(eras.topic())))
    }

    #[inline]
    fn put(&mut self, slot: SlotId, record: &mut Record, counted: (TopicId, Option<Entry>)) {
        self.put_as(Keep::Encoded, slot, record, counted);
    }

    #[inline]
    fn put_as(
        &mut self,
        form: Keep,
        slot: SlotId,
        record: &mut Record,
        (topic, before): (TopicId, Option<Entry>),
    ) {
        let now = self.summary.time;
        let was_uncounted = std::mem::take(&mut record.is_uncounted);
        let found_bytes = was_uncounted.then(|| self.record(slot).backlog.bytes());
        record.drop_stale_reasons();
        record.drop_stale_extents();
        debug_assert!(self.summary.eras(topic).is_none() || self.summary.owns(self.table.key(slot)));
        if let Some(eras) = self.summary.eras_mut(topic) {
            if let Some(bytes) = found_bytes {
                eras.stats.find(bytes);
            }
            if was_uncounted && eras.has_times_of_day {
                self.retimed.push(slot);
            }
            if let Some(lead) = eras.present().lead {
                record.follow(lead);
            }
            let after = record.stats_entry(eras.topic());
            eras.stats.replace(before, after, now);
            self.unsaved_parts.stats_changed(eras);
        }
        let groups = self.summary.group_count(topic);
        self.dirty -= self.table.unsaved_cost(slot, groups);
        self.table.put_as(form, slot, record);
        self.dirty += self.table.unsaved_cost(slot, groups);
    }
}
