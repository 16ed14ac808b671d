//! A call's way in: it is checked, then becomes a command in the log, a query behind the log, or both.

use std::hash::BuildHasher;

use bytes::Bytes;
use prost::Message;
use runnel_cluster::control;
use runnel_cluster::peer::Health;
use runnel_model::channel::FailCause;
use runnel_model::channel::Key;
use runnel_model::command::{Action, Change, Command, Origin};
use runnel_model::fingerprint::Fingerprint;
use runnel_model::handles::Handle;
use runnel_model::ids::{ConnectionId, GroupId, TopicId};
use runnel_model::message::{NameHash, Stored};
use runnel_model::storage::unread_key_bytes;
use runnel_proto::limits::{MAX_AWAITED, MAX_HEADERS};
use runnel_proto::wire::{Attach, Call, Join, Send, Suspend, call, suspend};
use runnel_proto::{Code, Error, ShardId, Token, limits};

use super::appends::{answers_turns, encode_skip};
use super::audited;
use super::binder::Binder;
use super::bindings::Binding;
use super::deferred::DeferredCall;
use super::deletes::{check_delete, finishes_deletion, is_for_removal};
use super::intake::{Leave, check_intake, is_too_heavy, subject_of, take_share};
use super::reporters::check_reports;
use super::rights::{check_rights, check_room, check_room_to_wait};
use super::stored_commits::check_commit;
use super::target::{Target, target, topic, topic_of_channel};
use crate::context::Deadline;
use crate::leader::context::query::{Condition, JoinCall, PageCall, PageKind, Query, Scope, Wanted};
use crate::leader::context::rate_limit::{Caller, Need};
use crate::leader::context::reply_to::ReplyTo;
use crate::leader::context::timer_queue::Timer;
use crate::leader::delivery::redaction::Redaction;
use crate::leader::leading::Leading;
use crate::leader::upkeep::topics::check_topic_change;
use crate::state::{OUTCOME_BYTES, Recollection};

/// How many messages a loan is for, unless its member says otherwise.
const DEFAULT_TURN: u64 = 64;
/// Without headroom, a call may leave its session with at most this many outcomes. A checkpoint writes them all.
const OUTCOMES_WITHOUT_HEADROOM: usize = 64;

fn attaches(kind: &call::Kind) -> bool {
    matches!(kind, call::Kind::Attach(_) | call::Kind::Lease(_))
}

fn changes_something(kind: &call::Kind) -> bool {
    use call::Kind::{Describe, Extend, Follow, Inspect, Join, List, Read, Reattach};
    !matches!(
        kind,
        Reattach(_) | Extend(_) | Join(_) | Read(_) | Follow(_) | Inspect(_) | List(_) | Describe(_)
    )
}

impl Leading<'_> {
    /// A call on a connection for which the shard is not open is dropped: the client has been told,
    /// and will send it again in its order.
    pub fn call(&mut self, connection: ConnectionId, call: &Call) {
        let Some((session, binding)) = self.parts.bindings.call_received(connection, call.number) else {
            return;
        };
        let (generation, is_retry) = (binding.generation, call.number <= binding.proposed);
        let own_subject = binding.subject;

        if self.must_defer_calls() || !self.parts.deferred.is_empty() {
            return self.defer(connection, generation, call);
        }
        let deadline = Deadline::new(self.cx.now, call.timeout);
        let redaction = Redaction::of(connection, call, &self.cx);
        let subject = subject_of(own_subject, call);
        let reply_to =
            ReplyTo { connection, session, generation, number: call.number, deadline, redaction, subject };
        if call.number == 0 || call.awaited > MAX_AWAITED {
            return self.cx.refuse(
                connection,
                call.number,
                Error::new(Code::BadRequest, "`number` or `awaited` is out of range"),
            );
        }
        self.parts.topics.propose_topics_for(call, &mut self.cx);
        // A new leader can get calls before its first tick, and the log must refuse what the leader does.
        if self.cx.term.is_announced() {
            self.propose_disk_full();
        }
        let result = match &call.kind {
            Some(kind) if is_retry && changes_something(kind) => {
                self.repeat(reply_to, call, kind);
                Ok(())
            }
            Some(kind) => self.permit(reply_to, call, kind).and_then(|()| self.admit(reply_to, call, kind)),
            None => Err(Error::new(Code::BadRequest, "this node does not know that kind of call")),
        };
        if let Some(call::Kind::Attach(Attach { loan: Some(loan), .. })) =
            call.kind.as_ref().filter(|_| !is_retry)
        {
            self.parts.pools.answered(connection, loan.member);
        }
        if let Err(error) = result {
            self.refuse_call(reply_to, call, error);
        }
    }

    #[cold]
    pub(super) fn refuse_call(&mut self, reply_to: ReplyTo, call: &Call, error: Error) {
        if let Err(error) = self.defer_doubtful_refusal(reply_to, call, error) {
            self.cx.refuse(reply_to.connection, call.number, error);
        }
    }

    /// A leader without its lease may have been deposed, and have missed a change of topics that has been answered.
    /// A refusal that rests on the topics then waits for a new entry. Any other is given back, to be told at once.
    #[cold]
    fn defer_doubtful_refusal(&mut self, reply_to: ReplyTo, call: &Call, error: Error) -> Result<(), Error> {
        let rests_on_topics = match error.code() {
            Code::UnknownTopic | Code::UnknownGroup | Code::MessageTooLarge => true,
            // An append's ttl is checked against its topic's idle, and a delete against its feed.
            Code::BadRequest => matches!(call.kind, Some(call::Kind::Append(_) | call::Kind::Delete(_))),
            _ => false,
        };
        if !rests_on_topics || self.cx.has_lease() {
            return Err(error);
        }
        check_room_to_wait(reply_to.connection, &self.cx)?;
        self.check_load(reply_to, call)?;
        self.cx.proposals.hurry(self.cx.now);
        self.wait(Query::Refusal(reply_to, error));
        Ok(())
    }

    #[inline]
    pub(super) fn must_defer_calls(&mut self) -> bool {
        !self.cx.knows_time() || self.cx.rate_limit.makes_calls_wait()
    }

    fn defer(&mut self, connection: ConnectionId, generation: u64, call: &Call) {
        if !self.parts.deferred.push(connection, generation, call, self.cx.view.config.backlog_bytes) {
            let why = Error::new(Code::Unavailable, "too many calls are waiting for this shard's leader");
            self.unbind(connection);
            return self.cx.local.clients.dismiss(connection, why);
        }
        self.spare_while_deferred(connection, call);
        self.cx.timers.arm(Timer::DeferredCalls);
    }

    /// Takes the calls that have been put off, unless their clients have opened the shard again.
    pub(in crate::leader) fn take_deferred(&mut self) {
        if !self.must_defer_calls() {
            let calls = self.parts.deferred.take();
            // A holder's return must count before any borrow that was put off ahead of it.
            for DeferredCall { connection, call, .. } in &calls {
                if let Some((session, binding)) = self.parts.bindings.of(*connection)
                    && (matches!(call.kind, Some(call::Kind::Reattach(_))) || call.number <= binding.proposed)
                {
                    self.parts.bindings.note_seen(session, self.cx.now);
                }
            }
            for DeferredCall { connection, generation, call } in calls {
                if self.parts.bindings.of(connection).is_some_and(|(_, it)| it.generation == generation) {
                    self.call(connection, &call);
                }
            }
            if self.parts.deferred.is_empty() {
                self.parts.holds.loans_mut().forget_deferred();
            }
        }
    }

    #[inline]
    fn permit(&mut self, reply_to: ReplyTo, call: &Call, kind: &call::Kind) -> Result<(), Error> {
        if let Err(error) = check_rights(reply_to.connection, call, kind, &self.cx)
            && !self.lets_go(reply_to, call, kind)
            && !finishes_deletion(reply_to.connection, call, &self.cx)
        {
            self.cx.local.clients.forbidden += 1;
            audited::report(reply_to.connection, call, kind, Some(&error), &self.cx);
            return Err(error);
        }
        audited::report_allowed(reply_to.connection, call, kind, &self.cx);
        check_room(reply_to.pinner(), kind, &self.cx)
    }

    /// Whether it detaches a hold from the days of a wider access token, which pools would otherwise wait for.
    /// No other detach gets by, since its refusal would tell whether the channel has a holder.
    fn lets_go(&self, reply_to: ReplyTo, call: &Call, kind: &call::Kind) -> bool {
        let is_its_own = |target: Target| {
            let slot =
                self.cx.state.table.peek(target.key).filter(|&slot| self.cx.state.table.is_loaded(slot));
            slot.is_some_and(|slot| {
                self.cx
                    .state
                    .record(slot)
                    .check_fencing_token(target.group, Token(call.token), reply_to.session)
                    .is_ok()
            })
        };
        matches!(kind, call::Kind::Detach(_)) && target(call, kind, &self.cx).is_ok_and(is_its_own)
    }

    fn admit(&mut self, reply_to: ReplyTo, call: &Call, kind: &call::Kind) -> Result<(), Error> {
        let token = Token(call.token);
        if token != Token(0) {
            self.recall_if_late(reply_to.connection, call)?;
        }
        if matches!(
            kind,
            call::Kind::Join(_) | call::Kind::Attach(Attach { loan: Some(_), .. }) | call::Kind::Commit(_)
        ) && let Err(error) = check_reports(reply_to.connection, call, &self.cx)
        {
            if let call::Kind::Attach(Attach { loan: Some(loan), .. }) = kind {
                self.parts.pools.end_membership(reply_to.connection, loan.member, &mut self.cx);
            }
            return Err(error);
        }
        let reason;
        let change = match kind {
            call::Kind::Send(send) => return self.send(reply_to, call, send),
            call::Kind::Append(append) => return self.append(reply_to, call, append),
            call::Kind::Commit(position) => Change::Commit(*position),
            call::Kind::Attach(Attach { loan: None, .. }) => Change::Attach,
            call::Kind::Attach(Attach { loan: Some(loan), .. }) => {
                Change::Borrow { turn: if loan.turn == 0 { DEFAULT_TURN } else { loan.turn.into() } }
            }
            call::Kind::Lease(span) => Change::Lease {
                span: if *span == 0 { limits::DEFAULT_LEASE } else { limits::MAX_LEASE.min(*span) },
                condition: call.lease_condition.as_deref().copied().unwrap_or_default(),
            },
            call::Kind::Detach(_) => Change::Detach { untaken: call.untaken },
            call::Kind::Suspend(suspend) => self.suspension(suspend, token)?,
            call::Kind::Resume(_) => Change::Resume,
            call::Kind::Fail(fail) => {
                reason = String::from_utf8_lossy(&fail.reason);
                Change::Fail {
                    reason: limits::kept_reason(&reason),
                    round: fail.round.filter(|&it| it < u64::MAX),
                    cause: match fail.handler_died {
                        true => FailCause::Death(self.death_of_handler(reply_to.connection, call)),
                        false => FailCause::Message,
                    },
                }
            }
            call::Kind::Skip(message) => Change::Skip(*message),
            call::Kind::Delete(delete) => {
                check_delete(&self.cx.view.cluster, call, delete)?;
                Change::Delete { force: delete.force, expected_last: delete.expected_last }
            }
            call::Kind::Release(_) => return self.log(reply_to, call, Action::Release),
            call::Kind::Admin(admin) => {
                self.check_control()?;
                control::check(&self.cx.view.cluster, admin)?;
                if self.cx.rate_limit.is_disk_full() && control::adds_state(admin) {
                    return self.cx.shed(Code::DiskFull);
                }
                check_topic_change(admin, &self.cx)?;
                self.check_room_for_split(admin)?;
                if let Some(runnel_proto::wire::admin::Kind::Finalize(format)) = admin.kind {
                    let newest_of =
                        |node| Some(self.recent_health(node).filter(|it| it.serving)?.newest_format);
                    control::check_finalize(&self.cx.view.cluster, format, newest_of)?;
                }
                let for_topics = self.parts.topics.check_room_for_topics(admin, &mut self.cx)?;
                let serving = |node| self.cx.view.peers.all.get(&node).filter(|peer| peer.health.serving);
                let logged = control::encode(admin, |node| Some(serving(node)?.sent.process));
                self.log(reply_to, call, Action::Admin(&logged))?;
                if let Some(cost) = for_topics {
                    self.parts.topics.charge(cost, self.cx.now);
                }
                self.await_outcome(reply_to, call, Condition::of_admin(admin, &self.cx.view.cluster), None);
                return Ok(());
            }
            _ => return self.ask(reply_to, call, kind),
        };
        let target = target(call, kind, &self.cx)?;
        if let Some(generation) = call.generation
            && let Change::Commit(position) | Change::CommitAndSuspend { position, .. } = change
        {
            check_commit(target, position, generation, &mut self.cx)?;
        }
        // Only an append's entry has room for a record of the skip, or for a generation.
        if let Change::Skip(message) = change
            && let leaves_record = answers_turns(topic_of_channel(call, &self.cx)?, target.group)
            && let generation =
                call.generation.filter(|&it| it != 0 || self.cx.state.summary.generation() != 0)
            && (leaves_record || generation.is_some())
        {
            let bytes = encode_skip(target, (message, generation), leaves_record, &mut self.cx);
            self.log(reply_to, call, Action::Append(&bytes))?;
            self.await_outcome(reply_to, call, Condition::Fence, None);
            return Ok(());
        }
        if let Change::SuspendUntil(_) | Change::CommitAndSuspend { is_time: true, .. } = change {
            self.parts.leaps.expect_time_of_day(target.key.topic, &mut self.cx);
        } else if let Change::SuspendFor(_) | Change::CommitAndSuspend { .. } = change {
            crate::leader::upkeep::leaps::mark_times_of_day(&mut self.cx);
        }
        let is_loan = matches!(change, Change::Borrow { .. });
        if is_loan && self.has_or_expects_holder(target, token) {
            return Err(Code::NotAvailable.into());
        }
        self.log(reply_to, call, Action::Change(target.key, target.group, token, change))?;
        if is_loan {
            self.parts.pools.take(target.key, target.group);
        }
        if matches!(change, Change::Commit(_)) {
            self.renew_for_commit(reply_to, target.key, target.group, token);
        } else if change.stops_deliveries() {
            let wanted = attaches(kind).then(|| self.want(target, kind));
            self.await_outcome(reply_to, call, Condition::Fence, wanted);
        }
        Ok(())
    }

    /// The log knows tokens, but not whether the holder that was absent has come back since the offer.
    fn has_or_expects_holder(&mut self, Target { key, group }: Target, offered: Token) -> bool {
        let ((pools, holders), table) = (self.parts.pools_and_holders(), &self.cx.state.table);
        table.peek(key).is_some_and(|slot| holders.holds.find(table, slot, group).is_some())
            || pools.expects_holder(key, group, offered, holders, &self.cx)
    }

    /// How a node is, if it is this one or has been heard lately.
    fn recent_health(&self, node: runnel_proto::NodeId) -> Option<Health> {
        let view = self.cx.view;
        match view.peers.all.get(&node) {
            _ if node == view.node => Some(view.health),
            peer => peer
                .filter(|it| it.heard_within(self.cx.now, 3 * runnel_model::config::SLOW_HEARTBEAT))
                .map(|it| it.health),
        }
    }

    /// A log-only replica can confirm a split, but cannot stand in for the child, which would have no majority.
    fn check_room_for_split(&self, admin: &runnel_proto::wire::Admin) -> Result<(), Error> {
        let Some(runnel_proto::wire::admin::Kind::SplitShard(shard)) = admin.kind else { return Ok(()) };
        let view = self.cx.view;
        let nodes = Vec::from_iter(
            view.cluster.shard(runnel_proto::ShardId(shard)).into_iter().flat_map(|it| it.node_ids()),
        );
        let healths = || nodes.iter().filter_map(|&node| self.recent_health(node));
        let is_full = |it: &Health| it.nearly_full || it.is_full_and_needed;
        let is_fit = |it: &Health| !is_full(it) && it.serving && !it.declines_leadership;
        if healths().any(|it| is_full(&it)) && 2 * healths().filter(is_fit).count() <= nodes.len() {
            let why =
                format!("shard {shard} can't be split: most of its nodes are down, slow or short of room");
            return Err(Error::new(Code::Unsafe, why));
        }
        Ok(())
    }

    fn suspension(&mut self, suspend: &Suspend, token: Token) -> Result<Change<'static>, Error> {
        let (end, is_time) = match suspend.end {
            Some(suspend::End::Until(time)) => (time, true),
            Some(suspend::End::Duration(duration)) => {
                // Counted from the latest that it can be now, and not from the log's time.
                let doubt = self.cx.view.clock.latest(self.cx.now).saturating_sub(self.cx.time());
                (duration.saturating_add(doubt), false)
            }
            None => return Err(Error::new(Code::BadRequest, "a suspension needs a time or a duration")),
        };
        match suspend.commit {
            Some(_) if token == Token(0) => Err(Error::new(Code::BadRequest, "only a holder can commit")),
            Some(position) => Ok(Change::CommitAndSuspend { position, end, is_time }),
            None if is_time => Ok(Change::SuspendUntil(end)),
            None => Ok(Change::SuspendFor(end)),
        }
    }

    fn send(&mut self, reply_to: ReplyTo, call: &Call, send: &Send) -> Result<(), Error> {
        let topic = topic_of_channel(call, &self.cx)?;
        let (id, limit, bytes) =
            (TopicId(topic.id), topic.max_message_bytes, limits::message_bytes(&send.body, &send.headers));
        if bytes > limit as usize || send.headers.len() > MAX_HEADERS {
            let headers = send.headers.len();
            let message = format!(
                "the topic takes messages of up to {limit} bytes and {MAX_HEADERS} headers, and this one has {bytes} and {headers}"
            );
            return Err(Error::new(Code::MessageTooLarge, message));
        }
        check_intake(&mut self.cx)?;
        let key = Key { topic: id, name: &call.channel };
        let hash = Binder::is_allowed(&self.cx).then(|| NameHash::of(key.name));
        let handle = hash.and_then(|hash| self.parts.binder.handle_of(key, hash));
        let mut message = self.cx.local.clients.spare_buffers.take();
        match hash.filter(|_| handle.is_some()) {
            Some(hash) => Stored::encode_nameless(&mut message, id, hash, self.cx.time(), send),
            None => Stored::encode(&mut message, id, key.name, self.cx.time(), send),
        }
        let result = self.log_by(handle, reply_to, call, Action::Send(&message), None);
        self.cx.local.clients.spare_buffers.give_back(message);
        if let (Ok(()), Some(hash), None) = (&result, hash, handle) {
            self.parts.binder.note_named_send(key, hash, &mut self.cx);
        }
        result
    }

    /// Whether the shard can take one more call of any kind into its log now. If so, the room is promised to it.
    #[inline]
    fn check_load(&mut self, reply_to: ReplyTo, call: &Call) -> Result<(), Error> {
        use call::Kind::{Admin, Delete, Describe, Extend, Follow, Inspect, Join, List, Read, Release};
        let (need, writes_record) = match &call.kind {
            Some(Delete(_)) => (Need::MakesRoom, true),
            _ if is_for_removal(reply_to.connection, call, &self.cx) => (Need::MakesRoom, true),
            Some(Admin(_)) => (Need::MakesRoom, false),
            Some(Describe(_) | Extend(_) | Inspect(_) | Join(_) | List(_) | Read(_) | Release(_)) => {
                (Need::Reads, false)
            }
            // A reader's follow writes only to renew a ttl, and does not try that without headroom.
            Some(Follow(follow)) if call.token == 0 && (follow.goes_on || self.cx.lacks_headroom()) => {
                (Need::Reads, false)
            }
            _ => (Need::TakesRoom, true),
        };
        if need == Need::TakesRoom {
            if self.cx.lacks_headroom() || self.cx.quotas.room.may_lack_headroom() {
                return Err(self.cx.refuse_without_headroom());
            }
            // The call may give its session a hold, which must not end early.
            self.parts.latecomers.clear();
        }
        let topic = if writes_record { self.cx.topic_named(&call.topic) } else { None };
        let for_index = topic.map_or(0, |topic| unread_key_bytes(&call.channel, topic.groups.len()));
        let topic = topic.map(|it| TopicId(it.id));
        if self.cx.is_log_overloaded() {
            return self.cx.shed(Code::Overloaded);
        }
        self.parts.rations.admit(reply_to.pinner(), call, &mut self.cx)?;
        if self.cx.rate_limit.is_in_force() {
            self.draw_rate_limit(reply_to, call, need, topic, for_index)?;
        }
        self.cx.promise(for_index);
        Ok(())
    }

    /// Charges a call for the log, and for all that the next checkpoint must write because of it: its session, and the
    /// record and the unread keys of its channel in `topic`.
    #[cold]
    fn draw_rate_limit(
        &mut self,
        reply_to: ReplyTo,
        call: &Call,
        need: Need,
        topic: Option<TopicId>,
        for_unread_keys: u64,
    ) -> Result<(), Error> {
        let (binding, sessions) = (self.binding(reply_to), &self.cx.state.sessions);
        let what = (&call.topic, &call.channel, &call.group, call.kind.as_ref().map(std::mem::discriminant));
        let hash = foldhash::fast::FixedState::default().hash_one(what);
        let caller = Caller {
            connection: reply_to.connection,
            subject: binding.subject,
            call: Some(hash),
            makes_room: false,
        };
        let oldest_awaited = call.number.saturating_sub(call.awaited.into());
        let outcomes = match call.kind.as_ref().is_some_and(changes_something) {
            true => sessions.outcomes_from(reply_to.session, oldest_awaited) + binding.unapplied,
            false => 0,
        };
        if outcomes >= OUTCOMES_WITHOUT_HEADROOM && self.cx.lacks_headroom() {
            return Err(self.cx.refuse_without_headroom());
        }
        let is_saved = binding.unapplied == 0 && !sessions.is_dirty(reply_to.session);
        let for_session = if is_saved { outcomes as u64 * OUTCOME_BYTES } else { 0 };
        let for_record = topic.map_or(0, |topic| self.cx.record_bytes(Key { topic, name: &call.channel }));
        let bytes = call.encoded_len() as u64 + for_session + for_record + for_unread_keys;
        if self.cx.rate_limit.admit(caller, need, bytes) { Ok(()) } else { self.cx.shed(Code::Overloaded) }
    }

    #[inline]
    pub(in crate::leader) fn log(
        &mut self,
        reply_to: ReplyTo,
        call: &Call,
        action: Action,
    ) -> Result<(), Error> {
        self.log_by(None, reply_to, call, action, None)
    }

    /// With a `handle`, the call is a send or an append without the name, and is logged as a row. With `unpaid`, it is not
    /// charged, and is refused with that code if it would store anything new.
    #[inline]
    pub(super) fn log_by(
        &mut self,
        handle: Option<Handle>,
        reply_to: ReplyTo,
        call: &Call,
        action: Action,
        unpaid: Option<Code>,
    ) -> Result<(), Error> {
        if let Action::Send(bytes) | Action::Append(bytes) = action
            && self.cx.view.peers.has_congestion
            && is_too_heavy(bytes.len(), self.binding(reply_to).unapplied, &self.cx)
            && matches!(call.kind, Some(call::Kind::Send(_) | call::Kind::Append(_)))
        {
            self.cx.term.evidence.send_shed(self.cx.now);
            return self.cx.shed(Code::Overloaded);
        }
        self.check_load(reply_to, call)?;
        let has_messages = matches!(action, Action::Send(_) | Action::Append(_));
        let previous = if has_messages { call.previous } else { 0 };
        // The previous send is not in the log, so this one would be written only to be refused when it is applied.
        if previous != 0 && previous > self.binding(reply_to).proposed {
            return Err(Code::EarlierSendRefused.into());
        }
        let leave = match unpaid {
            None => take_share(reply_to.connection, call, action, &mut self.cx)?,
            Some(_) => Leave { unpaid, ..Leave::default() },
        };
        self.parts.bindings.propose_call(reply_to.session, (call.number, call.awaited), &mut self.cx)?;
        if let Action::Change(key, .., Change::Delete { .. }) = action {
            self.parts.forecasts.note_delete(reply_to, key);
        }
        let now = self.cx.now;
        let due = match action {
            Action::Change(.., Change::Commit(_) | Change::Detach { .. }) | Action::Release
                if self.cx.view.is_busy =>
            {
                now + self.cx.view.config.commit_delay
            }
            _ => now,
        };

        let ReplyTo { session, number, .. } = reply_to;
        let mut fields = self.cx.local.clients.spare_buffers.take();
        let fingerprint = Fingerprint::using(&mut fields, call);
        self.cx.local.clients.spare_buffers.give_back(fields);
        let origin = Origin { session, number, awaited: call.awaited, fingerprint, previous };
        let command = match (handle, action) {
            (Some(handle), Action::Send(message)) => Command::Row(origin, handle, message),
            (Some(handle), Action::Append(append)) => Command::AppendRow(origin, handle, append),
            _ => Command::Call(origin, action),
        };
        self.cx.local.counters.rows += u64::from(handle.is_some());
        if leave == Leave::default() {
            self.cx.proposals.push(command, due);
        } else {
            self.cx.proposals.push_limited(command, leave, due);
        }
        if has_messages {
            let (time, doubt, leap) = self.cx.date_of_messages();
            self.cx.proposals.note_doubt(time, doubt, leap);
        }
        self.cx.note_activity();
        Ok(())
    }

    /// A retry writes nothing. It is answered from its session, once all before it has been applied.
    fn repeat(&mut self, reply_to: ReplyTo, call: &Call, kind: &call::Kind) {
        // A client never sends a call that it has given up, so another copy of the client gave this one up.
        let known = self.cx.state.sessions.recall(reply_to.session, reply_to.number, Fingerprint::of(call));
        if matches!(known, Recollection::OtherCall | Recollection::GivenUp) {
            return self.dismiss_copy(reply_to.connection);
        }
        self.cx.local.counters.repeats += 1;
        let condition = match kind {
            _ if attaches(kind) => Condition::Fence,
            call::Kind::Suspend(_) | call::Kind::Fail(_) | call::Kind::Skip(_) | call::Kind::Delete(_) => {
                Condition::Fence
            }
            call::Kind::Admin(admin) => Condition::of_admin(admin, &self.cx.view.cluster),
            _ => Condition::None,
        };
        let is_forbidden = attaches(kind) && check_rights(reply_to.connection, call, kind, &self.cx).is_err();
        let target = target(call, kind, &self.cx).ok().filter(|_| attaches(kind));
        let wanted = target.map(|target| Wanted { is_forbidden, ..self.want(target, kind) });
        self.await_outcome(reply_to, call, condition, wanted);
    }

    fn await_outcome(
        &mut self,
        reply_to: ReplyTo,
        call: &Call,
        condition: Condition,
        wanted: Option<Wanted>,
    ) {
        self.wait(Query::Outcome { reply_to, fingerprint: Fingerprint::of(call), condition, wanted });
    }

    fn want(&mut self, target: Target, kind: &call::Kind) -> Wanted {
        let (window, deadline) = match kind {
            call::Kind::Attach(attach) => (attach.window, attach.loan.map(|loan| loan.deadline)),
            call::Kind::Reattach(reattach) => (reattach.window, Some(reattach.deadline)),
            call::Kind::Extend(deadline) => (0, Some(*deadline)),
            call::Kind::Lease(_) => (0, None),
            _ => unreachable!("the call is about a hold"),
        };
        let window = if window == 0 { limits::DEFAULT_WINDOW } else { window.min(limits::MAX_WINDOW) };
        let is_lease = matches!(kind, call::Kind::Lease(_));
        let slot = self.cx.state.table.pin(target.key);
        let is_return = matches!(kind, call::Kind::Reattach(_));
        Wanted { slot, group: target.group, window, deadline, is_lease, is_return, is_forbidden: false }
    }

    fn ask_to_join(
        &mut self,
        reply_to: ReplyTo,
        call: &Call,
        &Join { member, ref prefix, room, keeps_alive, stands_for }: &Join,
    ) -> Result<(), Error> {
        if prefix.len() > limits::MAX_NAME_BYTES {
            return Err(Code::BadName.into());
        }
        if self.cx.shard == ShardId::CONTROL {
            return Err(Error::new(Code::WrongShard, "shard 0 has no channels"));
        }
        let topic = topic(call, &self.cx)?;
        let group = GroupId(topic.group(&call.group).ok_or(Code::UnknownGroup)?.id);
        let scope = Scope { topic: TopicId(topic.id), group, prefix: Bytes::copy_from_slice(prefix) };
        let join = JoinCall { reply_to, scope, member, room, keeps_alive, stands_for };
        // A new pool waits for the log, which may not have brought its group yet.
        if self.parts.pools.has(&join.scope) {
            self.join(join);
        } else {
            self.cx.of_shard().charge(reply_to.connection, 1)?;
            self.wait(Query::Join(join));
        }
        Ok(())
    }

    /// The calls that change nothing.
    fn ask(&mut self, reply_to: ReplyTo, call: &Call, kind: &call::Kind) -> Result<(), Error> {
        if let call::Kind::Reattach(reattach) = kind {
            let target =
                target(call, kind, &self.cx).map_err(|error| Error::new(Code::HoldLost, error.message))?;
            let (wanted, taken) = (self.want(target, kind), reattach.taken.unwrap_or_default());
            let query =
                Query::Reattach { reply_to, wanted, token: Token(call.token), round: reattach.round, taken };
            self.parts.holds.loans_mut().claim(reply_to.session, Token(call.token), reattach.elapsed);
            // Without its lease this node may have been deposed, and its successor may have answered a newer attach.
            if !self.cx.has_lease() {
                self.cx.proposals.hurry(self.cx.now);
            }
            self.wait(query);
            return Ok(());
        }
        self.check_load(reply_to, call)?;
        let query = match kind {
            call::Kind::Join(join) => return self.ask_to_join(reply_to, call, join),
            call::Kind::Follow(follow) => {
                let Target { key, group } = target(call, kind, &self.cx)?;
                return self.parts.follows.begin(
                    reply_to,
                    key,
                    (call.token != 0).then_some((group, Token(call.token))),
                    *follow,
                    &mut self.cx,
                );
            }
            call::Kind::Extend(_) => {
                let (wanted, token) = (self.want(target(call, kind, &self.cx)?, kind), Token(call.token));
                self.expect_extension(reply_to, wanted, token);
                Query::Extend { reply_to, wanted, token }
            }
            call::Kind::Describe(_) => {
                self.check_control()?;
                self.cx.of_shard().charge(reply_to.connection, 1)?;
                Query::Describe(reply_to)
            }
            call::Kind::List(list) => {
                let topic = topic(call, &self.cx)?;
                let group =
                    || topic.group(&call.group).map(|group| GroupId(group.id)).ok_or(Code::UnknownGroup);
                let unread_by = list.unread.then(group).transpose()?;
                Query::Page(PageCall {
                    reply_to,
                    charged: 0,
                    kind: PageKind::list(TopicId(topic.id), unread_by, list)?,
                })
            }
            call::Kind::Read(read) => {
                let slot = self.cx.state.table.pin(target(call, kind, &self.cx)?.key);
                Query::Page(PageCall { reply_to, charged: 0, kind: PageKind::Read(slot, *read) })
            }
            _ => Query::Inspect(reply_to, self.cx.state.table.pin(target(call, kind, &self.cx)?.key)),
        };
        // Only an entry that is proposed after the call came, and is committed, shows that this is
        // still the leader. It brings the log's time up to date as well.
        self.cx.proposals.hurry(self.cx.now);
        self.wait(query);
        Ok(())
    }

    #[inline]
    fn binding(&self, of: ReplyTo) -> &Binding {
        self.parts.bindings.get(of.session).expect("it is bound")
    }

    fn check_control(&self) -> Result<(), Error> {
        match self.cx.shard {
            ShardId::CONTROL => Ok(()),
            _ => Err(Error::new(Code::WrongShard, "this call goes to shard 0")),
        }
    }
}
