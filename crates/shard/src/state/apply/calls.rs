//! Clients' calls. Each leaves an outcome in its session, and a call that is refused leaves nothing else.

use runnel_cluster::control;
use runnel_model::append::Append;
use runnel_model::channel::{Added, Cursor, Eras, NO_SESSION, RUN_LENGTH, Record, Requester};
use runnel_model::command::{Action, Change, EVERY_GROUP, Origin};
use runnel_model::handles::Handle;
use runnel_model::ids::{GroupId, LogTime, SessionId, SubjectId, TopicId};
use runnel_model::message::{Location, Stored};
use runnel_proto::wire::{Paused, admin};
use runnel_proto::{Code, Token};

use super::{Applied, CHECKED, Observer, Subject};
use crate::state::handles::Bound;
use crate::state::table::Keep;
use crate::state::{Outcome, Pending, SlotId, State};

/// A request to erase covers so many milliseconds after its own time. That is more than two shards' logs may differ
/// by, so it covers every deletion that was answered before the request.
const ERASURE_MARGIN: LogTime = 1_000;

/// A channel whose calls come fewer milliseconds apart than this is streaming.
const STREAMING_GAP: u64 = 250;

/// Appends leave a record encoded if its order and producers take more, since the table does not count their decoded copy.
const MAX_DECODED_PRODUCER_BYTES: usize = 256;

const BOUND: &str = "a leader binds a handle before it uses it";

/// Who has made a call, and what the commands just before it have said of its quotas.
#[derive(Clone, Copy, Default)]
pub(in crate::state) struct Caller {
    pub origin: Origin,
    /// The subject that the call counts against, if that is not its session's.
    pub on_behalf_of: Option<SubjectId>,
    /// How the call is refused if it would store anything new.
    pub unpaid: Option<Code>,
    /// If the call is a row, the length of the name that its messages lack.
    pub name_bytes: Option<u16>,
}

impl Caller {
    /// One of the call's messages, which counts at its size with the name.
    #[inline(always)]
    pub fn added(self, location: Location) -> Added {
        self.name_bytes.map_or(location.into(), |name_bytes| Added::nameless(location, name_bytes.into()))
    }
}

impl State {
    /// Applies a call that names no channel.
    pub(super) fn apply_shard_call(
        &mut self,
        origin: Origin,
        action: Action,
        entry: &Pending,
        observer: &mut impl Observer,
    ) {
        let result = if let Action::Admin(bytes) = action { self.administer(bytes) } else { Ok(()) };
        let outcome = result.map_or_else(Outcome::Refused, |()| Outcome::Done);
        self.sessions.record(origin, outcome);
        observer.call_applied(self, Applied::plain(origin, action, outcome, None, &entry.data));
    }

    /// Applies a call to a channel.
    #[inline(always)]
    pub(super) fn apply_channel_call(
        &mut self,
        caller: Caller,
        action: Action,
        (slot, spare): (SlotId, &mut Record),
        entry: &Pending,
        observer: &mut impl Observer,
    ) {
        let topic = self.table.key(slot).topic;
        if let (Action::Send(message), Some(place)) = (action, self.table.place(slot))
            && self.send_to_open_record(caller, message, (slot, place, topic), entry, observer)
        {
            return;
        }
        self.apply_to_record(caller, action, (slot, topic, spare), entry, observer);
    }

    #[inline(always)]
    pub(super) fn apply_row(
        &mut self,
        caller: Caller,
        (handle, message): (Handle, &[u8]),
        spare: &mut Record,
        entry: &Pending,
        observer: &mut impl Observer,
    ) {
        let Bound { slot, topic, name_bytes, place } = self.handles.get(handle).expect(BOUND);
        debug_assert!(Stored::decode(message).is_ok_and(|it| it.matches(self.table.key(slot))));
        self.row_slots.push(slot);
        let caller = Caller { name_bytes: Some(name_bytes), ..caller };
        if let Some(place) = place
            && self.send_to_open_record(caller, message, (slot, place, topic), entry, observer)
        {
            return;
        }
        self.apply_to_record(caller, Action::Send(message), (slot, topic, spare), entry, observer);
        self.table.note_use(slot);
        self.handles.note_place(handle, &self.table);
    }

    #[inline(never)]
    pub(super) fn apply_append_row(
        &mut self,
        caller: Caller,
        (handle, append): (Handle, &[u8]),
        spare: &mut Record,
        entry: &Pending,
        observer: &mut impl Observer,
    ) {
        let Bound { slot, topic, name_bytes, .. } = self.handles.get(handle).expect(BOUND);
        debug_assert!(Append::with_name(append, self.table.key(slot).name).is_ok());
        self.row_slots.push(slot);
        let caller = Caller { name_bytes: Some(name_bytes), ..caller };
        self.apply_to_record(caller, Action::Append(append), (slot, topic, spare), entry, observer);
        self.table.note_use(slot);
    }

    /// Unless the table lends its own record, a copy is made in `spare`.
    #[inline(never)]
    fn apply_to_record(
        &mut self,
        caller: Caller,
        action: Action,
        (slot, topic, spare): (SlotId, TopicId, &mut Record),
        entry: &Pending,
        observer: &mut impl Observer,
    ) {
        // Settling changes a record, and a call that is refused must leave the table as it was.
        let may_lend = |record: &Record| self.summary.is_settled(topic, record) && !record.has_many_writers();
        let mut lent = if streams(action) { self.table.lend_if(slot, may_lend) } else { None };
        let record = lent.as_deref_mut().unwrap_or_else(|| {
            self.table.read(slot, spare);
            self.summary.settle(topic, spare);
            spare
        });
        self.apply_call(caller, action, (slot, topic, record), entry, observer);
        if let Some(record) = lent {
            self.table.give_back(slot, record);
        }
    }

    #[inline(always)]
    fn apply_call(
        &mut self,
        caller: Caller,
        action: Action,
        (slot, topic, record): (SlotId, TopicId, &mut Record),
        entry: &Pending,
        observer: &mut impl Observer,
    ) {
        let (origin, before) = (caller.origin, self.counted(topic, record));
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
            Action::Send(message) => self.send(caller, topic, record, caller.added(entry.locate(message))),
            Action::Append(append) => {
                let append = Append::decode(append).expect(CHECKED);
                let (has_effects, bytes_before) = (append.effects.is_some(), record.producer_bytes());
                let result = self.apply_append(caller, record, append, entry, observer.counters());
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
                let result = self.change(key.topic, record, (group, token, session), change, caller.unpaid);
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
                    self.note_writer(caller, record, 0);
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
            // Appends come from writers that make no sends.
            if !matches!(action, Action::Append(_)) {
                self.open_record(slot, topic, record);
            }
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

    fn change(
        &mut self,
        topic: TopicId,
        record: &mut Record,
        hold: (GroupId, Token, SessionId),
        change: Change,
        unpaid: Option<Code>,
    ) -> Result<Outcome, Code> {
        let ((group, token, session), now, latest) = (hold, self.summary.time, self.latest);
        let eras = self.summary.eras(topic).ok_or(Code::UnknownTopic)?;
        if self.summary.disk_full && change.can_create_record(token) && record.is_vacant() {
            return Err(Code::DiskFull);
        }
        if let Some(code) = unpaid.filter(|_| record.is_vacant()) {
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
            Change::Delete { force, expected_last } => {
                if record.exists() && expected_last.is_some_and(|it| it != record.position(record.last)) {
                    return Err(Code::WrongPosition);
                }
                record.delete(force)?;
            }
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
