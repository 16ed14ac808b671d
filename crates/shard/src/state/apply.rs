//! Applying a committed entry: the one place where a shard's state changes.

use bytes::Bytes;
use prost::Message;
use runnel_cluster::control;
use runnel_cluster::control::salvage::{GENERATION, GENERATION_LEAP, MAX_EXACT};
use runnel_model::append::Append;
use runnel_model::channel::{
    Cursor, Eras, Evidence, Key, NO_SESSION, RUN_LENGTH, Record, Requester, format7,
};
use runnel_model::codec::Reader;
use runnel_model::cold::{ColdExtent, LastPack};
use runnel_model::command::{self, Action, Change, Command, EVERY_GROUP, Membership, Origin};
use runnel_model::counters::Counters;
use runnel_model::early_dates::EarlyDates;
use runnel_model::ids::{GroupId, LogTime, ReplicaId, SessionId, TopicId};
use runnel_model::stats::Entry;
use runnel_model::storage::EntryHeader;
use runnel_model::summary::{Doubt, Verdict};
use runnel_proto::wire::{Cluster, ClusterDiff, Paused, Topic, admin};
use runnel_proto::{Code, Token};

use super::table::{Keep, WARM_AT_ONCE};
use super::{Outcome, Pending, Prepared, SlotId, State};

/// A call that has just been applied.
pub struct Applied<'a> {
    pub origin: Origin,
    pub action: Action<'a>,
    pub outcome: Outcome,
    /// Absent for a call that names no channel.
    pub subject: Option<Subject<'a>>,
    /// Whether it began the channel's life.
    pub is_birth: bool,
    /// How many messages a commit has moved its group past.
    pub newly_committed: u64,
    /// Whether the call's group awaited parking before it. Only then can a commit let deliveries go on.
    pub was_crash_looping: bool,
    /// The session and the fencing token that had the channel before the call, if the call replaced them.
    pub displaced: Option<(SessionId, Token)>,
    /// The entry that `action` borrows from.
    pub entry: &'a Bytes,
}

impl<'a> Applied<'a> {
    /// A call that has begun no life, and has had to do with no hold.
    #[inline]
    fn plain(
        origin: Origin,
        action: Action<'a>,
        outcome: Outcome,
        subject: Option<Subject<'a>>,
        entry: &'a Bytes,
    ) -> Applied<'a> {
        Applied {
            origin,
            action,
            outcome,
            subject,
            is_birth: false,
            was_crash_looping: false,
            displaced: None,
            newly_committed: 0,
            entry,
        }
    }
}

/// The committed position of a commit's group. It is 0 for any other call.
#[inline]
fn committed_for(action: Action, record: &Record) -> u64 {
    match action {
        Action::Change(_, group, _, Change::Commit(_) | Change::CommitAndSuspend { .. }) => {
            record.cursor(group).map_or(0, |cursor| cursor.committed)
        }
        _ => 0,
    }
}

/// A channel as a call has left it.
#[derive(Clone, Copy)]
pub struct Subject<'a> {
    pub slot: SlotId,
    pub record: &'a Record,
}

/// Watches entries being applied, as a leader does. It may pin slots, and changes nothing else.
pub trait Observer {
    fn counters(&mut self) -> &mut Counters;
    /// These commands come next, on these slots.
    fn expect(&mut self, _: &State, _: &[Prepared], _: &[SlotId]) {}
    /// The table may not have the call's record meanwhile, so take that from [`Applied::subject`].
    fn call_applied(&mut self, state: &mut State, applied: Applied);
    fn recalled(&mut self, _: &mut State, _: Subject) {}
    fn archived(&mut self, _: &mut State, _: Subject) {}
    fn discounted(&mut self, _: &mut State, _: Subject, _bytes: u64) {}
    fn abandoned(&mut self, _: &mut State, _: Subject) {}
    fn acquitted(&mut self, _: &mut State, _: Subject) {}
    fn renewed(&mut self, _: &mut State, _: Subject) {}
    fn retimed(&mut self, _: &mut State, _: Subject) {}
    fn restamped(&mut self, _: &mut State, _: TopicId, _era: u32) {}
    fn groups_removed(&mut self, state: &mut State, groups: &[GroupId]);
}

impl Observer for Counters {
    fn counters(&mut self) -> &mut Counters {
        self
    }

    fn call_applied(&mut self, _: &mut State, _: Applied) {}

    fn groups_removed(&mut self, _: &mut State, _: &[GroupId]) {}
}

/// A request to erase covers so many milliseconds after its own time. That is more than two shards' logs may differ
/// by, so it covers every deletion that was answered before the request.
const ERASURE_MARGIN: LogTime = 1_000;

/// A channel whose calls come fewer milliseconds apart than this is streaming.
const STREAMING_GAP: u64 = 250;

/// Appends leave a record encoded if its order and producers take more, since the table does not count their decoded copy.
const MAX_DECODED_PRODUCER_BYTES: usize = 256;

/// A decoded record is fetched from memory while so many calls before its own are applied.
const RECORDS_AHEAD: usize = 3;

const CHECKED: &str = "an entry is checked when it is prepared";

impl State {
    /// Applies the next entry, if it is committed and its records have been loaded. Gives its change
    /// of members, if it is one.
    pub fn apply_next(&mut self, committed: u64, observer: &mut impl Observer) -> Option<Option<Membership>> {
        if self.pending.front()?.header.index <= committed {
            self.prepare();
        }
        if self.unreadable.is_some() || self.is_placeholder {
            return None;
        }
        let ready = |entry: &mut Pending| {
            entry.header.index <= committed && entry.slots.iter().all(|&slot| self.table.is_loaded(slot))
        };
        let entry = self.pending.pop_front_if(ready)?;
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
        self.calls_applied += entry.slots.len() as u64;
        observer.counters().calls_applied += entry.slots.len() as u64;
        let newly_unsaved = self.table.dirty().len() - unsaved_records;
        observer.counters().cheap_calls += (entry.slots.len() - newly_unsaved) as u64;
        observer.counters().bulk += self.table.take_bulk();
        observer.counters().evictions += self.table.sweep(entry.slots.len());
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

    fn change_members(&mut self, change: &Membership, entry: EntryHeader) {
        let summary = &mut self.summary;
        summary.members_changed_at = entry.index;
        let numbers = |ids: &[ReplicaId]| ids.iter().map(|id| id.0).collect::<Vec<_>>();
        let changed = match change {
            Membership::AddLearner(id) | Membership::Promote(id) | Membership::Remove(id) => vec![id.0],
            Membership::Exchange { coming, .. } => numbers(coming),
            Membership::Complete => summary.going.clone(),
            Membership::Revert => summary.coming.clone(),
            Membership::BeginMove(version) => return summary.moved_version = *version,
            Membership::Salvage(id) => return self.salvage(*id, entry.term),
            Membership::Split(_) | Membership::Narrow { .. } => return,
        };
        summary.voters.retain(|voter| !changed.contains(voter));
        summary.learners.retain(|learner| !changed.contains(learner));
        (summary.coming, summary.going) = Default::default();
        match change {
            Membership::AddLearner(_) => summary.learners.extend(changed),
            Membership::Promote(_) => summary.voters.extend(changed),
            Membership::Exchange { going, .. } => {
                summary.voters.extend(&changed);
                (summary.coming, summary.going) = (changed, numbers(going));
            }
            _ => {}
        }
    }

    fn salvage(&mut self, voter: ReplicaId, term: u64) {
        let summary = &mut self.summary;
        (summary.voters, summary.learners) = (vec![voter.0], Vec::new());
        (summary.coming, summary.going) = Default::default();
        self.begin_generation(term);
    }

    /// Numbers lives, tokens and sessions from `term` on, and ends every session and lease. A client whose session went on
    /// would count on outcomes and holds that may have been lost.
    pub fn begin_generation(&mut self, term: u64) {
        let summary = &mut self.summary;
        // A restored shard whose clocks were ahead may have numbered itself above this term.
        let is_ahead = summary.tokens_at_salvage > term.max(GENERATION);
        let term = if is_ahead { summary.tokens_at_salvage + GENERATION } else { term };
        summary.is_newly_restored = false;
        summary.sessions.drain(..).for_each(|session| self.sessions.forget(SessionId(session)));
        summary.topics.iter_mut().for_each(|eras| eras.stats.forget_holds());
        for last in [&mut summary.lives, &mut summary.tokens, &mut summary.last_session] {
            *last = term.max(*last);
        }
        summary.verdicts.clear();
        summary.tokens_at_salvage = summary.tokens;
    }

    /// A restore's plan is numbered by one machine's clock. If that was slow, the old cluster may have given out higher numbers.
    /// So before its first session, the shard begins a generation by the time on which its nodes agree. That also tells two
    /// clusters apart that have started from the same restored folders.
    #[cold]
    fn number_by_own_time(&mut self) {
        (self.summary.is_newly_restored, self.summary.powered_on_at) = (false, 0);
        let micros = self.summary.time.saturating_mul(1_000);
        if (self.summary.tokens_at_salvage + 1..MAX_EXACT - GENERATION).contains(&micros) {
            self.begin_generation(micros);
            self.summary.enter_generation();
        }
    }

    fn apply_commands(&mut self, entry: &Pending, observer: &mut impl Observer) {
        let (time, _) = command::split_entry(&entry.data);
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
        let (mut slots, mut record) = (entry.slots.iter().copied().enumerate(), Record::default());
        for (at, command) in entry.commands.iter().enumerate() {
            if at % WARM_AT_ONCE == 0 {
                self.warm(&entry.commands[at..], &entry.slots[entry.slots.len() - slots.len()..], observer);
            }
            match command.command(&entry.data) {
                Command::Open(client, _) if self.sessions.of_client(&client).is_some() => {}
                Command::Open(client, subject) => {
                    self.summary.last_session += 1;
                    self.summary.sessions.push(self.summary.last_session);
                    self.sessions.open(SessionId(self.summary.last_session), client, subject);
                }
                Command::EnterGeneration => self.summary.enter_generation(),
                Command::VoidEarlierOffsets => self.summary.offsets_void_before = self.summary.generation(),
                Command::Forget(session) => {
                    if let Ok(at) = self.summary.sessions.binary_search(&session.0) {
                        self.summary.sessions.remove(at);
                    }
                    self.summary.topics.iter_mut().for_each(|eras| eras.stats.forget_holds_of(session));
                    self.summary.verdicts.retain(|verdict| verdict.session != session.0);
                    self.sessions.forget(session);
                }
                Command::Topics(bytes) => {
                    let removed = self.replace_topics(Cluster::decode(bytes).expect("a leader encoded it"));
                    // The next checkpoint writes those that have changed, which may be all.
                    self.dirty_bytes += bytes.len() as u64;
                    observer.groups_removed(self, &removed);
                }
                Command::TopicsDiff(bytes) => {
                    let removed = self.amend_topics(ClusterDiff::decode(bytes).expect("a leader encoded it"));
                    self.unsaved_parts.topics_changed(bytes.len());
                    observer.groups_removed(self, &removed);
                }
                Command::DescribeDiff(bytes) => {
                    let diff = ClusterDiff::decode(bytes).expect("a leader encoded it");
                    if let Some(cluster) = &mut self.summary.cluster {
                        cluster.apply(&diff);
                    }
                }
                Command::Describe(bytes) => {
                    let next = Cluster::decode(bytes).expect("a leader encoded it");
                    if self.summary.cluster.as_ref().is_none_or(|cluster| next.version == cluster.version + 1)
                    {
                        self.summary.cluster = Some(next);
                    }
                }
                Command::Recall(_, group, token) => {
                    let (_, slot) = slots.next().expect(CHECKED);
                    let record = self.amend(slot, |record, _| {
                        record.recall(group, token);
                        true
                    });
                    observer.recalled(self, Subject { slot, record: &record });
                }
                Command::Abandon(key, group, token, evidence, death) => {
                    let ((_, slot), is_doubtful) =
                        (slots.next().expect(CHECKED), evidence == Evidence::Doubtful);
                    self.count_death(
                        slot,
                        (key, group, token),
                        is_doubtful,
                        observer,
                        |record, topic, now| {
                            let session = record.cursor(group)?.session();
                            record.abandon(group, token, death, topic, now).then_some(session)
                        },
                    );
                }
                Command::Blame(key, group, token, evidence, death, overrun) => {
                    let ((_, slot), is_own) = (slots.next().expect(CHECKED), self.summary.owns(key));
                    let is_doubtful = evidence == Evidence::Doubtful;
                    self.count_death(
                        slot,
                        (key, group, token),
                        is_doubtful,
                        observer,
                        |record, topic, now| {
                            (is_own && record.blame(group, overrun.message, death, topic, now))
                                .then_some(overrun.session)
                        },
                    );
                }
                Command::DeathInFormat7(key, group, token, death) => {
                    let ((_, slot), is_own) = (slots.next().expect(CHECKED), self.summary.owns(key));
                    let is_doubtful = death.evidence == format7::Evidence::Doubtful;
                    self.count_death(
                        slot,
                        (key, group, token),
                        is_doubtful,
                        observer,
                        |record, topic, now| {
                            let session = match death.overrun {
                                Some((overrun, _)) => is_own.then_some(overrun.session)?,
                                None => record.cursor(group)?.session(),
                            };
                            record
                                .count_death_of_format_7((group, token), death, topic, now)
                                .then_some(session)
                        },
                    );
                }
                Command::Acquit(_, group, message, token) => {
                    let (_, slot) = slots.next().expect(CHECKED);
                    let verdict = self.summary.remove_verdict(token);
                    let record = self.amend(slot, |record, _| {
                        verdict.is_some_and(|it| record.acquit(group, message, it.is_doubtful))
                    });
                    observer.acquitted(self, Subject { slot, record: &record });
                }
                Command::Redate(key, count) => {
                    // A split may have been among the entries that were in doubt.
                    let is_own = self.summary.owns(key);
                    let ((_, slot), generation) = (slots.next().expect(CHECKED), self.summary.generation());
                    self.amend(slot, |record, _| is_own && record.redate(count, generation));
                }
                Command::Touch(_) => {
                    let (_, slot) = slots.next().expect(CHECKED);
                    self.amend(slot, Record::renew_ttl);
                }
                Command::Renew(_, group, token, until) => {
                    let (_, slot) = slots.next().expect(CHECKED);
                    let record = self.amend(slot, |record, now| record.renew(group, token, now, until));
                    observer.renewed(self, Subject { slot, record: &record });
                }
                Command::Swept(topic, version) => {
                    self.summary.eras_mut(topic).into_iter().for_each(|eras| eras.stats.end_recount(version))
                }
                Command::ForgetEras(topic, before) => {
                    self.summary.eras_mut(topic).into_iter().for_each(|eras| eras.forget_before(before))
                }
                Command::Restamp(key, message, sent_by, measured) => {
                    let (_, slot) = slots.next().expect(CHECKED);
                    let mut record = self.record(slot);
                    let before = self.counted(key.topic, &record);
                    let eras = self.summary.eras(key.topic);
                    if eras.is_some_and(|eras| record.split_stamp(eras, message, sent_by, measured)) {
                        self.put(slot, &mut record, before);
                    }
                    // A recount passes over a record that has been written, so this must tell what that would have.
                    let record = self.record(slot);
                    observer.recalled(self, Subject { slot, record: &record });
                }
                Command::Restamped(topic, era) => {
                    if let Some(eras) =
                        self.summary.eras_mut(topic).filter(|eras| eras.periods_changed_in == era)
                    {
                        eras.periods_changed_in = 0;
                    }
                    observer.restamped(self, topic, era);
                }
                Command::Archive(_, life, extent) => {
                    let (_, slot) = slots.next().expect(CHECKED);
                    let extent = ColdExtent::decode(&mut Reader(extent)).expect(CHECKED);
                    let record = self.amend(slot, |record, _| record.archive(life, extent));
                    self.summary.note_extent(&extent);
                    observer.archived(self, Subject { slot, record: &record });
                }
                Command::Resealed(time) => self.summary.resealed_before = time,
                Command::Discount(_, message, bytes) => {
                    let (_, slot) = slots.next().expect(CHECKED);
                    let record = self.amend(slot, |record, _| record.discount(message, bytes));
                    observer.discounted(self, Subject { slot, record: &record }, bytes);
                }
                Command::Packed { number, cold_after } => {
                    let EntryHeader { term, index, .. } = entry.header;
                    self.summary.last_pack = Some(LastPack { term, number, cold_after, index });
                }
                Command::Full(topic, full) => {
                    self.summary.eras_mut(topic).into_iter().for_each(|eras| eras.stats.full = full)
                }
                Command::Doubt(millis) => {
                    self.latest = self.latest.max(time.saturating_add(millis));
                    self.summary.note_doubt(Doubt { until: self.latest, width: millis });
                }
                Command::DatedEarly(from, width) => {
                    EarlyDates { from, to: self.summary.time, width }.add_to(&mut self.summary.early_dates)
                }
                Command::DatedInLeap(from, width) => {
                    EarlyDates { from, to: self.summary.time, width }.add_to(&mut self.summary.leap_dates)
                }
                Command::ClocksAgree => self.summary.leap_dates.retain(|it| !it.is_refuted_at(self.latest)),
                Command::Lead(lead) => {
                    self.summary.lead = Some(lead).filter(|lead| lead.millis != 0);
                    self.spread_lead();
                    observer.groups_removed(self, &[]);
                }
                Command::NoLeapSince(time) => self.summary.leap_dates.retain(|it| it.from < time),
                Command::MarkTimesOfDay => {
                    if self.mark_times_of_day() {
                        observer.groups_removed(self, &[]);
                    }
                }
                Command::LeapTo(time) => {
                    self.leap_to(time);
                    self.latest = self.latest.max(time);
                    observer.groups_removed(self, &[]);
                }
                Command::Gap { to, powered_on_at } => {
                    self.skip_gap(to);
                    if self.summary.is_newly_restored {
                        self.number_by_own_time();
                    }
                    (self.summary.powered_on_at, self.summary.is_at_backup_time) = (powered_on_at, false);
                    self.latest = self.latest.max(to);
                    observer.groups_removed(self, &[]);
                }
                Command::TimesOfDay(topic) => {
                    self.summary.eras_mut(topic).into_iter().for_each(|eras| eras.has_times_of_day = true);
                    if self.summary.lead.is_some() {
                        self.spread_lead();
                        observer.groups_removed(self, &[]);
                    }
                }
                Command::OnBehalfOf(subject) => self.on_behalf_of = Some(subject),
                Command::Unpaid(code) => self.unpaid = Some(code),
                Command::DiskFull(is_full) => self.summary.disk_full = is_full,
                Command::Call(origin, action @ (Action::Admin(_) | Action::Release)) => {
                    let result =
                        if let Action::Admin(bytes) = action { self.administer(bytes) } else { Ok(()) };
                    let outcome = result.map_or_else(Outcome::Refused, |()| Outcome::Done);
                    self.sessions.record(origin, outcome);
                    observer.call_applied(self, Applied::plain(origin, action, outcome, None, &entry.data));
                }
                Command::Call(origin, action) => {
                    let (at, slot) = slots.next().expect(CHECKED);
                    if let Some(&later) = entry.slots.get(at + RECORDS_AHEAD) {
                        self.table.prefetch_record(later);
                    }
                    let topic = self.table.key(slot).topic;
                    // Settling changes a record, and a call that is refused must leave the table as it was.
                    let may_lend = |record: &Record| {
                        self.summary.is_settled(topic, record) && !record.has_many_writers()
                    };
                    let mut lent = if streams(action) { self.table.lend_if(slot, may_lend) } else { None };
                    let is_lent = lent.is_some();
                    let record = lent.as_deref_mut().unwrap_or_else(|| {
                        self.table.read(slot, &mut record);
                        self.summary.settle(topic, &mut record);
                        &mut record
                    });
                    match action {
                        Action::Send(message)
                            if is_lent && self.table.is_streaming(slot) && record.has_plain_backlog() =>
                        {
                            self.continue_stream(origin, message, (slot, topic, record), entry, observer)
                        }
                        _ => self.apply_call(origin, action, (slot, topic, record), entry, observer),
                    }
                    self.on_behalf_of = None;
                    self.unpaid = None;
                    if let Some(record) = lent {
                        self.table.give_back(slot, record);
                    }
                }
            }
        }
        // A recount passes over a record that has been written, so this must tell what that would have.
        while let Some(slot) = self.retimed.pop() {
            if self.summary.eras(self.table.key(slot).topic).is_some() {
                let record = self.record(slot);
                observer.retimed(self, Subject { slot, record: &record });
            }
        }
    }

    /// Has `count` hold a death against a loan. If it does, it gives the worker's session, which can take the verdict back.
    fn count_death(
        &mut self,
        slot: SlotId,
        (key, group, token): (Key, GroupId, Token),
        is_doubtful: bool,
        observer: &mut impl Observer,
        count: impl FnOnce(&mut Record, &Topic, LogTime) -> Option<SessionId>,
    ) {
        let mut record = self.record(slot);
        let before = self.counted(key.topic, &record);
        if let Some(eras) = self.summary.eras(key.topic)
            && let Some(session) = count(&mut record, eras.topic(), self.latest)
            && let Some(&cursor) = record.cursor(group)
        {
            self.put(slot, &mut record, before);
            self.summary.add_verdict(Verdict {
                session: session.0,
                token: token.0,
                topic: key.topic.0,
                channel: key.name.into(),
                group: group.0,
                message: record.position(cursor.committed + 1),
                is_doubtful,
            });
            observer.abandoned(self, Subject { slot, record: &record });
        }
    }

    /// Brings what the first few of some commands will need into the processor's cache.
    #[inline]
    fn warm(&self, commands: &[Prepared], slots: &[SlotId], observer: &mut impl Observer) {
        let commands = &commands[..commands.len().min(WARM_AT_ONCE)];
        let slots = &slots[..slots.len().min(WARM_AT_ONCE + RECORDS_AHEAD)];
        self.table.warm_places(slots);
        self.sessions.warm(commands.iter().map(Prepared::origin));
        slots.iter().take(RECORDS_AHEAD).for_each(|&slot| self.table.prefetch_record(slot));
        observer.expect(self, commands, slots);
    }

    /// What [`State::apply_call`] comes to for a send to the lent record of a slot that [is streaming](super::Table::is_streaming).
    #[inline(always)]
    fn continue_stream(
        &mut self,
        origin: Origin,
        message: &[u8],
        (slot, topic, record): (SlotId, TopicId, &mut Record),
        entry: &Pending,
        observer: &mut impl Observer,
    ) {
        let before = if cfg!(debug_assertions) { self.counted(topic, record).1 } else { None };
        let result = match self.sessions.may_follow(origin) {
            true => self.send(origin.session, topic, record, entry.locate(message)),
            false => Err(Code::EarlierSendRefused),
        };
        if let (Ok(_), Some(eras)) = (result, self.summary.eras_mut(topic)) {
            let bytes = message.len() as u64;
            eras.stats.add_unread_bytes(bytes);
            debug_assert_eq!(
                record.stats_entry(eras.topic()),
                Some(before.expect("it has been counted").with_more_unread_bytes(bytes))
            );
        }
        let outcome = result.unwrap_or_else(Outcome::Refused);
        self.sessions.record(origin, outcome);
        let (action, subject) = (Action::Send(message), Some(Subject { slot, record }));
        observer.call_applied(self, Applied::plain(origin, action, outcome, subject, &entry.data));
    }

    #[inline(never)]
    fn apply_call(
        &mut self,
        origin: Origin,
        action: Action,
        (slot, topic, record): (SlotId, TopicId, &mut Record),
        entry: &Pending,
        observer: &mut impl Observer,
    ) {
        let before = self.counted(topic, record);
        let original = (cfg!(debug_assertions) && streams(action)).then(|| record.clone());
        // The borrow is then refused, and so does not write the record again.
        if let Action::Change(_, group, _, Change::Borrow { .. }) = action
            && record.park_if_due(group)
        {
            self.put(slot, record, before);
        }
        let is_absent = !record.exists();
        let had_many_writers = record.has_many_writers();
        let was_just_active = self.latest < record.active_at + STREAMING_GAP;
        if is_absent
            && matches!(action, Action::Send(_))
            && Record::decode(&self.table.encoded(slot)).is_ok_and(|stored| stored.exists())
        {
            observer.counters().sends_meeting_expiry += 1;
        }
        let cursor = match action {
            Action::Change(_, group, ..) => record.cursor(group),
            _ => None,
        };
        let was_crash_looping = cursor.is_some_and(|it| it.is_crash_looping || it.awaits_parking);
        let holder = cursor.filter(|it| it.is_held_by_session());
        let attached = holder.filter(|cursor| !cursor.is_lent()).map(|cursor| cursor.session());
        let holder = holder.map(|cursor| (cursor.session(), cursor.token()));
        let committed_before = committed_for(action, record);
        let (last_before, mut only_adds_messages) = (record.last, matches!(action, Action::Send(_)));
        let result = match action {
            _ if !self.sessions.may_follow(origin) => Err(Code::EarlierSendRefused),
            Action::Send(message) => self.send(origin.session, topic, record, entry.locate(message)),
            Action::Append(append) => {
                let append = Append::decode(append).expect(CHECKED);
                let (has_effects, bytes_before) = (append.effects.is_some(), record.producer_bytes());
                let result = self.apply_append(origin.session, record, append, entry, observer.counters());
                // The table knows a decoded record's size only as of when it was last encoded.
                only_adds_messages = !has_effects
                    && record.producer_bytes() == bytes_before
                    && bytes_before <= MAX_DECODED_PRODUCER_BYTES;
                result
            }
            Action::Change(key, group, token, change) => {
                // Any session may act for a lease.
                let is_leased = record.leased(group, token).is_ok();
                let session = if is_leased && change.is_a_holder_s() { NO_SESSION } else { origin.session };
                let may_clear_deaths =
                    change == Change::Resume && record.cursors.iter().any(|it| it.worker_deaths > 0);
                let result = self.change(key.topic, record, (group, token, session), change);
                if may_clear_deaths && result.is_ok() {
                    self.summary.remove_cleared_verdicts(key, record);
                }
                if matches!(change, Change::Delete { .. }) && result.is_ok() {
                    self.summary.verdicts.retain(|it| it.topic != key.topic.0 || it.channel != key.name);
                }
                if result.is_ok() {
                    self.count_holds(topic, change, attached, session);
                }
                if is_absent && result.is_ok() && change.can_create_record(token) {
                    self.note_writer(origin.session, record, 0);
                }
                if session == NO_SESSION && result.is_ok() {
                    record.renew(group, token, self.latest, 0);
                }
                result
            }
            Action::Admin(_) | Action::Release => unreachable!("it names no channel"),
        };
        let outcome = result.unwrap_or_else(Outcome::Refused);
        if outcome.is_effective() {
            // Not at every message, or a channel that gets a few at once would be taken for a stream.
            let ends_run = record.last / RUN_LENGTH > last_before / RUN_LENGTH;
            let form = match action {
                // The table allows for only a few more writers in a decoded record.
                _ if had_many_writers => Keep::Encoded,
                _ if only_adds_messages && was_just_active && ends_run => Keep::Decoded,
                _ if only_adds_messages => Keep::AsItWas,
                Action::Change(.., Change::Commit(_)) => Keep::AsItWas,
                _ => Keep::Encoded,
            };
            self.put_as(form, slot, record, before);
        } else if let Some(original) = &original {
            assert_eq!(record, original, "the table's own record may have been lent to the call");
        }
        self.sessions.record(origin, outcome);
        let (subject, is_birth) = (Some(Subject { slot, record }), is_absent && record.exists());
        let displaced = holder.filter(|_| matches!(outcome, Outcome::Attached(_)));
        let (entry, newly_committed) =
            (&entry.data, committed_for(action, record).saturating_sub(committed_before));
        self.table.forbid_reading(streams(action).then_some(slot));
        observer.call_applied(
            self,
            Applied {
                origin,
                action,
                outcome,
                subject,
                is_birth,
                was_crash_looping,
                displaced,
                newly_committed,
                entry,
            },
        );
        self.table.forbid_reading(None);
    }

    /// Keeps the stats' count of holds after `caller` has made a change. `attached` had the group's hold before it.
    #[inline]
    fn count_holds(
        &mut self,
        topic: TopicId,
        change: Change,
        attached: Option<SessionId>,
        caller: SessionId,
    ) {
        if matches!(
            change,
            Change::Attach | Change::Detach { .. } | Change::Borrow { .. } | Change::Lease { .. }
        ) && let Some(eras) = self.summary.eras_mut(topic)
        {
            if let Some(session) = attached {
                eras.stats.remove_hold(session);
            }
            if change == Change::Attach && eras.topic().max_channels != 0 {
                eras.stats.add_hold(caller);
            }
        }
    }

    /// Applies a command that is no call. The record is written only if `change` says so.
    fn amend(&mut self, slot: SlotId, change: impl FnOnce(&mut Record, LogTime) -> bool) -> Record {
        let mut record = self.record(slot);
        let before = self.counted(self.table.key(slot).topic, &record);
        if change(&mut record, self.latest) {
            self.put(slot, &mut record, before);
        }
        record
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
        self.dirty_bytes -= self.table.checkpoint_bytes(slot, groups);
        self.table.put_as(form, slot, record);
        self.dirty_bytes += self.table.checkpoint_bytes(slot, groups);
    }

    fn change(
        &mut self,
        topic: TopicId,
        record: &mut Record,
        hold: (GroupId, Token, SessionId),
        change: Change,
    ) -> Result<Outcome, Code> {
        let ((group, token, session), now, latest) = (hold, self.summary.time, self.latest);
        let eras = self.summary.eras(topic).ok_or(Code::UnknownTopic)?;
        if self.summary.disk_full && change.can_create_record(token) && record.is_vacant() {
            return Err(Code::DiskFull);
        }
        if let Some(code) = self.unpaid.filter(|_| record.is_vacant()) {
            return Err(code);
        }
        let by = if token == Token(0) { Requester::Operator } else { Requester::Holder };
        match change {
            Change::Commit(position) => record.commit(hold, position, latest, self.summary.lives)?,
            Change::Attach => {
                // A lease or a suspension does not excuse the attach, since either can be ended straight afterwards.
                if !record.exists() && !record.cursors.iter().any(Cursor::is_held_by_session) {
                    eras.stats.admit_held_name(eras.topic())?;
                }
                let token = Token(self.summary.tokens + 1);
                record.attach(group, token, session, latest)?;
                self.summary.tokens = token.0;
                return Ok(Outcome::Attached(token));
            }
            Change::Lease { span, condition } => {
                record.check_lease(group, condition)?;
                // A lease outlasts its caller's connection and session, so only this limit bounds leased names.
                eras.stats.admit(eras.topic(), !record.is_in_use(), false, now)?;
                let token = Token(self.summary.tokens + 1);
                record.lease(group, token, span, latest)?;
                self.summary.tokens = token.0;
                return Ok(Outcome::Attached(token));
            }
            Change::Borrow { turn } => {
                let lent = Token(self.summary.tokens + 1);
                record.borrow((group, lent, session), token, turn, latest)?;
                self.summary.tokens = lent.0;
                return Ok(Outcome::Attached(lent));
            }
            Change::Detach { untaken } => record.check_fencing_token(group, token, session)?.detach(untaken),
            Change::SuspendUntil(end) => return suspend(record, hold, by, (end, true), eras, now),
            Change::SuspendFor(duration) => {
                return suspend(record, hold, by, (end_after(duration, now), false), eras, now);
            }
            Change::CommitAndSuspend { position, end, is_time } => {
                // If the suspension is refused, the name has no channel, so the commit has changed nothing.
                record.commit(hold, position, latest, self.summary.lives)?;
                let until = if is_time { end } else { end_after(end, now) };
                // The commit has passed the fence and may have ended a loan, so the token is not checked again.
                return suspend(
                    record,
                    (group, Token(0), session),
                    Requester::Holder,
                    (until, is_time),
                    eras,
                    now,
                );
            }
            Change::Resume if group == EVERY_GROUP && record.suspended_without_groups_until != 0 => {
                record.resume_without_groups();
            }
            Change::Resume => {
                for cursor in named_cursors(record, hold)? {
                    cursor.resume(by)?;
                }
            }
            Change::Fail { reason, round, cause } => {
                record.check_failed_round(hold, round)?;
                return Ok(record.fail(hold, reason, cause, eras.topic(), latest)?.paused().into());
            }
            Change::Skip(message) => record.skip(group, message, latest)?,
            Change::Delete { force } => record.delete(force)?,
        }
        Ok(Outcome::Done)
    }

    fn administer(&mut self, logged: &[u8]) -> Result<(), Code> {
        let cluster = self.summary.cluster.as_mut().ok_or(Code::WrongShard)?;
        let admin = control::apply(cluster, logged).map_err(|error| error.code())?;
        if matches!(admin.kind, Some(admin::Kind::RemoveNode(_))) {
            control::date_removal(cluster, logged, self.summary.time);
        }
        if matches!(admin.kind, Some(admin::Kind::Erase(_))) {
            cluster.erase_before = self.latest.saturating_add(ERASURE_MARGIN);
        }
        Ok(())
    }
}

/// Whether it is one of the calls that a stream consists of, which change a decoded record in place.
#[inline]
fn streams(action: Action) -> bool {
    matches!(action, Action::Send(_) | Action::Append(_) | Action::Change(.., Change::Commit(_)))
}

/// The end of a suspension that lasts for `duration`. The entry's time is rounded down, so one millisecond is
/// added to keep the suspension from ending early.
fn end_after(duration: u64, now: LogTime) -> LogTime {
    now.saturating_add(duration).saturating_add(1)
}

/// Suspends the cursors that a call names, and answers with the state of the last one.
fn suspend(
    record: &mut Record,
    hold: (GroupId, Token, SessionId),
    by: Requester,
    (until, is_time): (LogTime, bool),
    eras: &Eras,
    now: LogTime,
) -> Result<Outcome, Code> {
    let is_time = is_time && eras.has_times_of_day;
    let overtime = eras.present().lead.filter(|_| is_time).map_or(0, |lead| lead.at(until));
    let until = if until.saturating_add(overtime) > now { until } else { 0 };
    let is_new_name = until != 0 && !record.is_in_use();
    let cursors = named_cursors(record, hold)?;
    eras.stats.admit(eras.topic(), is_new_name, false, now)?;
    let mut paused = Paused::default();
    for cursor in cursors {
        if hold.0 == EVERY_GROUP {
            cursor.suspend_with_every_group(until);
        } else {
            cursor.suspend(by, until);
        }
        if is_time {
            cursor.note_time_of_day(by, until);
        }
        paused = cursor.paused();
    }
    Ok(paused.into())
}

/// The cursor of the holder that makes a call or, if the call has no fencing token, the cursors of the groups
/// that it names. There is at least one.
fn named_cursors(
    record: &mut Record,
    (group, token, session): (GroupId, Token, SessionId),
) -> Result<impl Iterator<Item = &mut Cursor>, Code> {
    if token != Token(0) {
        record.check_fencing_token(group, token, session)?;
    }
    let is_named = move |cursor: &Cursor| group == EVERY_GROUP || cursor.group == group;
    if !record.cursors.iter().any(is_named) {
        return Err(Code::UnknownGroup);
    }
    Ok(record.cursors.iter_mut().filter(move |cursor| is_named(cursor)))
}
