//! What is answered from the state, once the entries before it have been applied and its record loaded.

use std::time::Duration;

use runnel_cluster::control;
use runnel_cluster::quotas::STORED_RETRY_AFTER;
use runnel_model::channel::Record;
use runnel_model::config::SLOW_HEARTBEAT;
use runnel_model::fingerprint::Fingerprint;
use runnel_model::summary::Summary;
use runnel_model::time::Instant;
use runnel_proto::wire::channel_info::Doubt;
use runnel_proto::wire::{Appended, Empty, Held, Paused, Route, answer, event};
use runnel_proto::{Code, Error, Position, ShardId, Token};

use super::admission::rights::check_room_to_return;
use super::context::query::{Condition, Query, Wanted};
use super::context::reply_to::ReplyTo;
use super::context::timer_queue::Timer;
use super::delivery::doubtful_reads::awaits_clocks;
use super::delivery::inspect::describe_channel;
use super::leading::{HeldBack, Leading};
use super::upkeep::topics::confirmed_description;
use crate::state::{Outcome, Recollection, SlotId};

/// A change of the description is not answered until every node that is there has heard of it, or this long has passed.
const SPREAD_TIMEOUT: Duration = Duration::from_secs(1);

impl Leading<'_> {
    pub(super) fn run_queries(&mut self) {
        loop {
            let loaded = |query: &Query| query.slot().is_none_or(|slot| self.cx.state.table.is_loaded(slot));
            let Some(query) = self.cx.proposals.next_query(self.cx.state.summary.index, loaded) else {
                return;
            };
            self.run(query, None);
        }
    }

    pub(super) fn retry_held_back(&mut self) {
        for HeldBack { since, query } in std::mem::take(&mut self.parts.held_back) {
            self.run(query, Some(since));
        }
    }

    /// Drops a query that will not be answered here.
    pub(super) fn abandon(&mut self, query: Query, successor: Route) {
        self.cx.waited(query.connection(), query.is_attach());
        if let Query::Open { connection, .. } = query {
            self.cx.local.clients.send(connection, event::Kind::Closed(successor));
        }
        self.unpin(query.slot());
    }

    fn hold_back(&mut self, query: Query, since: Instant) {
        self.parts.held_back.push(HeldBack { since, query });
        self.cx.timers.arm(Timer::HeldBack);
    }

    fn unpin(&mut self, slot: Option<SlotId>) {
        if let Some(slot) = slot {
            self.cx.state.table.unpin(slot);
        }
    }

    fn run(&mut self, mut query: Query, held_since: Option<Instant>) {
        if let Query::Outcome {
            condition: Condition::TopicsConfirmed { version: version @ None, .. }, ..
        } = &mut query
        {
            *version = self.cx.state.summary.cluster.as_ref().map(|cluster| cluster.topics_version);
        }
        let (slot, since) = (query.slot(), held_since.unwrap_or(self.cx.now));
        let (connection, is_attach) = (query.connection(), query.is_attach());
        let wanted_hold = query.wanted_hold();
        let superseded = |reply_to| !self.parts.bindings.awaits(reply_to);
        let elapsed = match query {
            Query::Reattach { reply_to, token, .. } => {
                self.parts.holds.loans_mut().take_claim(reply_to.session, token)
            }
            _ => 0,
        };
        match query {
            _ if query.reply_to().is_some_and(superseded) => {}
            Query::Open { connection, open, returning, proposed_for } => {
                if let Some(session) = returning {
                    self.parts.bindings.end_opening(session, self.cx.now);
                }
                if let Some(subject) = proposed_for {
                    self.parts.bindings.session_applied(subject);
                }
                self.bind(connection, open)
            }
            // A shard may be down for long, and calls that nobody awaits must not pile up meanwhile.
            Query::Outcome {
                reply_to, fingerprint, condition: Condition::TopicsConfirmed { .. }, ..
            } if matches!(
                self.cx.state.sessions.recall(reply_to.session, reply_to.number, fingerprint),
                Recollection::GivenUp
            ) => {}
            Query::Outcome { condition, .. } if !self.is_met(condition, since) => {
                self.cx.local.counters.fenced_answers +=
                    u64::from(held_since.is_none() && matches!(condition, Condition::Fence));
                return self.hold_back(query, since);
            }
            Query::Outcome { reply_to, fingerprint, wanted, .. } => {
                self.tell_outcome(reply_to, fingerprint, wanted)
            }
            Query::Reattach { reply_to, wanted, token, round, taken } => {
                let mut record = self.cx.state.record(wanted.slot);
                match record
                    .check_fencing_token(wanted.group, token, reply_to.session)
                    .map(|cursor| cursor.round)
                {
                    Ok(_)
                        if self
                            .parts
                            .holds
                            .find(&self.cx.state.table, wanted.slot, wanted.group)
                            .is_none()
                            && let Err(error) = check_room_to_return(connection, &self.cx) =>
                    {
                        self.cx.refuse(connection, reply_to.number, error)
                    }
                    Ok(present) => self.grant(
                        reply_to,
                        wanted,
                        &record,
                        if present == round { taken } else { Position::START },
                        elapsed,
                    ),
                    Err(Code::Displaced) => {
                        self.cx.refuse(reply_to.connection, reply_to.number, Code::Displaced)
                    }
                    Err(_) => self.cx.refuse(reply_to.connection, reply_to.number, Code::HoldLost),
                }
            }
            Query::Extend { reply_to, wanted, token } => self.extend(reply_to, wanted, token),
            Query::Join(join) => self.join(join),
            Query::Follow { id, .. } => {
                // It may go behind the log again, and must not count twice.
                self.cx.waited(connection, is_attach);
                self.parts.follows.resume(id, &mut self.cx);
                return self.unpin(slot);
            }
            Query::Inspect(_, slot) if self.awaits_holder(slot) => {
                return self.hold_back(query, since);
            }
            Query::Inspect(reply_to, slot) => self.inspect(reply_to, slot),
            Query::Describe(reply_to) => {
                let grants = self.cx.local.clients.all.get(&connection).and_then(|it| it.grants.as_deref());
                let cluster = confirmed_description(&self.cx).seen_by(grants);
                self.cx.answer(reply_to.connection, reply_to.number, answer::Kind::Cluster(cluster));
            }
            Query::Refusal(reply_to, error) => self.cx.refuse(reply_to.connection, reply_to.number, error),
            Query::Page(ref page) if awaits_clocks(page, since, &self.cx) => {
                return self.hold_back(query, since);
            }
            Query::Page(page) => {
                self.cx.waited(connection, is_attach);
                return self.parts.pages.queue(page, &mut self.cx);
            }
        }
        if let Some(Wanted { slot, group, .. }) = wanted_hold {
            self.parts.holds.end_request(slot, group);
        }
        self.cx.waited(connection, is_attach);
        self.unpin(slot);
    }

    fn is_met(&self, condition: Condition, since: Instant) -> bool {
        let now = self.cx.now;
        match condition {
            Condition::None => true,
            Condition::Fence => self.cx.term.fenced_until().is_none(),
            Condition::TopicsConfirmed { version, history_of } => {
                history_of
                    .is_none_or(|topic| self.cx.view.restamp_progress.is_done(topic, version.unwrap_or(0)))
                    && version <= Some(self.cx.state.summary.topics_version)
                    && self.is_met(Condition::Spread, since)
            }
            Condition::Spread => {
                let mut present =
                    self.cx.view.peers.all.values().filter(|peer| peer.heard_within(now, 3 * SLOW_HEARTBEAT));
                now >= since + SPREAD_TIMEOUT
                    || present.all(|peer| peer.cluster_version >= self.cx.newest_cluster().version)
            }
        }
    }

    fn tell_outcome(&mut self, reply_to: ReplyTo, fingerprint: Fingerprint, wanted: Option<Wanted>) {
        let ReplyTo { connection, session, number, .. } = reply_to;
        let outcome = match self.cx.state.sessions.recall(session, number, fingerprint) {
            Recollection::Applied(outcome) => outcome,
            Recollection::OtherCall => return self.dismiss_copy(connection),
            // It may have taken effect, so it must not be refused, and nobody is waiting to hear.
            Recollection::GivenUp => return,
            Recollection::NeverApplied => {
                let message =
                    "the call was refused when it was first sent, and later calls have overtaken it";
                return self.cx.refuse(connection, number, Error::new(Code::Overloaded, message));
            }
        };
        match outcome {
            Outcome::Attached(token) => self.tell_hold(reply_to, token, wanted),
            Outcome::Refused(Code::BadRequest) if self.cx.shard != ShardId::CONTROL => {
                // An outcome keeps only its code, and a channel's record gives this one for nothing else.
                let why = "a message has been skipped or deleted, so say which one failed: pass the `round` in which \
                           you took it, or over HTTP the holder's `offset`";
                self.cx.refuse(connection, number, Error::new(Code::BadRequest, why));
            }
            Outcome::Refused(Code::LimitReached) if self.cx.shard == ShardId::CONTROL => {
                self.cx.refuse(connection, number, control::limit_reached());
            }
            _ => self.cx.answer(connection, number, to_answer(outcome, &self.cx.state.summary)),
        }
    }

    /// Answers an attach or a lease that took effect. Its outcome has only the fencing token, so the position comes from
    /// the record. Without one that the client may see, the call ends as unknown.
    fn tell_hold(&mut self, reply_to: ReplyTo, token: Token, wanted: Option<Wanted>) {
        let ReplyTo { connection, session, number, .. } = reply_to;
        let found = wanted.and_then(|wanted| {
            let record = self.cx.state.record(wanted.slot);
            let cursor = record.cursor(wanted.group)?;
            // A client can forge a fingerprint, and so pass off a call to any channel as a retry. Only the fencing token
            // proves that the first call was to this one.
            let may_see = !wanted.is_forbidden || cursor.token() == token;
            let (held, is_lent) = (Held { token: token.0, ..record.to_held(cursor) }, cursor.is_lent());
            may_see.then_some((wanted, record, held, is_lent))
        });
        let Some((wanted, mut record, held, is_lent)) = found else {
            return self.cx.answer(
                connection,
                number,
                to_answer(Outcome::Attached(token), &self.cx.state.summary),
            );
        };
        if wanted.is_forbidden {
            self.cx.answer(connection, number, answer::Kind::Held(held));
            return self.cx.interrupt(connection, token, Some(Code::Forbidden));
        }
        if wanted.is_lease {
            // If it is over already, its first use is told so.
            return self.cx.answer(connection, number, answer::Kind::Held(held));
        }
        let why_lost = match record.check_fencing_token(wanted.group, token, session) {
            Ok(_) => return self.grant(reply_to, wanted, &record, Position::START, 0),
            // An operator has paused or deleted the channel, which is no failure of a loan.
            Err(Code::HoldLost) if wanted.deadline.is_some() => Code::LoanEnded,
            // And it has been lent again since.
            Err(Code::Displaced) if wanted.deadline.is_some() && is_lent => Code::LoanEnded,
            Err(code) => code,
        };
        // The attach took effect, and has been overtaken already.
        let held = Held { token: token.0, committed: held.committed, ..Held::default() };
        self.cx.answer(connection, number, answer::Kind::Held(held));
        self.cx.interrupt(connection, token, Some(why_lost));
    }

    fn grant(&mut self, reply_to: ReplyTo, wanted: Wanted, record: &Record, taken: Position, elapsed: u32) {
        self.parts.pools.forget(self.cx.state.table.key(wanted.slot), wanted.group);
        self.parts.holds.grant(reply_to, wanted, record, taken, elapsed, &mut self.cx);
        // A hold whose record does not fit in memory has ended at once, and no entry will tell the pools.
        if self.parts.holds.find(&self.cx.state.table, wanted.slot, wanted.group).is_none() {
            self.reconsider(wanted.slot, record);
        }
    }

    /// Whether a new leader cannot tell yet who holds a channel. It learns a holder's name, and that the holder is
    /// still there, only when that client opens the shard.
    fn awaits_holder(&self, slot: SlotId) -> bool {
        let is_awaited =
            |session| self.parts.bindings.is_awaited(session, self.cx.view.config.absence, self.cx.now);
        self.cx
            .state
            .record(slot)
            .cursors
            .iter()
            .any(|it| it.is_held_by_session() && is_awaited(it.session()))
    }

    fn inspect(&mut self, reply_to: ReplyTo, slot: SlotId) {
        let (key, record) = (self.cx.state.table.key(slot), self.cx.state.record(slot));
        match describe_channel(reply_to.connection, key, &record, Some(slot), self.parts.holders(), &self.cx)
        {
            Some(mut info) => {
                info.time = self.cx.time();
                let (clock, doubts) = (&self.cx.view.clock, &self.cx.state.summary.doubts);
                info.doubt = clock.latest(self.cx.now).saturating_sub(info.time);
                info.lead = clock.possible_lead(info.time, self.cx.now);
                info.powered_on_at = self.cx.state.summary.powered_on_at;
                info.doubts.extend(doubts.iter().map(|it| Doubt { until: it.until, width: it.width }));
                self.cx.answer(reply_to.connection, reply_to.number, answer::Kind::Channel(info))
            }
            None => self.cx.refuse(reply_to.connection, reply_to.number, Code::UnknownTopic),
        }
    }
}

#[inline]
pub(super) fn to_answer(outcome: Outcome, summary: &Summary) -> answer::Kind {
    match outcome {
        Outcome::Done => answer::Kind::Done(Empty {}),
        Outcome::Sent(position) => answer::Kind::Sent(position),
        Outcome::Appended(receipt) => {
            let appended = Appended::from(receipt);
            let generation = summary.generation_shown(appended.end.unwrap_or_default().life);
            answer::Kind::Appended(Appended { generation, ..appended })
        }
        Outcome::Attached(_) => {
            let why =
                "the hold is over, and its group has gone or the access token no longer grants the channel";
            answer::Kind::Unknown(Error::new(Code::HoldLost, why))
        }
        Outcome::Paused { suspended_until, retry_at, attempts, parked } => {
            answer::Kind::Paused(Paused { suspended_until, retry_at, attempts, parked })
        }
        Outcome::Refused(code @ Code::QuotaExceeded) => {
            answer::Kind::Refused(Error::from(code).with_retry_after(STORED_RETRY_AFTER))
        }
        Outcome::Refused(code) => answer::Kind::Refused(code.into()),
    }
}
