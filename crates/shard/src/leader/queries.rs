//! What is answered from the state, once the entries before it have been applied and its record loaded.

use std::time::Duration;

use bytes::Bytes;
use runnel_cluster::control;
use runnel_model::channel::{Key, Record};
use runnel_model::config::SLOW_HEARTBEAT;
use runnel_model::fingerprint::Fingerprint;
use runnel_model::ids::{ConnectionId, GroupId, SessionId, SubjectId};
use runnel_model::summary::Summary;
use runnel_model::time::Instant;
use runnel_proto::name::LEASE_HOLDER;
use runnel_proto::wire::{
    Admin, Appended, ChannelInfo, Cluster, Empty, GroupInfo, Held, Open, Paused, Route, admin, answer, event,
};
use runnel_proto::{Code, Error, Position, ShardId, Token};

use super::pages::PageCall;
use super::pools::Scope;
use super::reply_to::{FollowId, ReplyTo};
use super::{Leader, Leading};
use crate::state::{Outcome, Recollection, SlotId, Usage};

/// A change of the description is not answered until every node that is there has heard of it, or this long has passed.
const SPREAD_TIMEOUT: Duration = Duration::from_secs(1);

/// A hold that is asked for.
#[derive(Clone, Copy, Debug)]
pub struct Wanted {
    pub slot: SlotId,
    pub group: GroupId,
    pub window: u32,
    /// `None` for a named attach. A `reattach` does not say whether it is for a loan.
    pub deadline: Option<u32>,
    /// The leader keeps nothing for a lease, and only says where it stands.
    pub is_lease: bool,
    /// The call is a retry, and the client's access token no longer grants the channel. Nothing is delivered to it.
    pub is_forbidden: bool,
}

/// What must be so before an outcome is told.
#[derive(Clone, Copy, Debug)]
pub enum Condition {
    None,
    /// No earlier leader can be delivering.
    Fence,
    /// The other nodes have this one's description of the cluster.
    Spread,
    /// As for `Spread`, and the topics of `version` are confirmed. That is `None` until the call has been applied.
    /// If the call sets a topic's `history`, no shard holds messages any more that only a longer one would.
    TopicsConfirmed {
        version: Option<u64>,
        history_of: Option<u32>,
    },
}

impl Condition {
    /// What the outcome of a call to the control group waits for.
    pub fn of_admin(admin: &Admin, cluster: &Cluster) -> Condition {
        let history_of = match &admin.kind {
            Some(admin::Kind::SetTopic(change)) if change.history.is_some() => {
                cluster.topic(change.name.as_bytes()).map(|topic| topic.id)
            }
            _ => None,
        };
        if control::concerns_topics(admin) {
            Condition::TopicsConfirmed { version: None, history_of }
        } else {
            Condition::Spread
        }
    }
}

/// It keeps its slot pinned, if it has one.
#[derive(Debug)]
pub enum Query {
    /// `proposed_for` is the subject for which a new session is ahead of it in the log, if one is.
    Open {
        connection: ConnectionId,
        open: Open,
        /// The session that the client already had when this was read.
        returning: Option<SessionId>,
        proposed_for: Option<SubjectId>,
    },
    Outcome {
        reply_to: ReplyTo,
        fingerprint: Fingerprint,
        condition: Condition,
        wanted: Option<Wanted>,
    },
    Reattach {
        reply_to: ReplyTo,
        wanted: Wanted,
        token: Token,
        round: u64,
        taken: Position,
    },
    Extend {
        reply_to: ReplyTo,
        wanted: Wanted,
        token: Token,
    },
    Join {
        reply_to: ReplyTo,
        scope: Scope,
        member: u64,
        room: u32,
        keeps_alive: bool,
    },
    Follow {
        reply_to: ReplyTo,
        slot: SlotId,
        id: FollowId,
    },
    Inspect(ReplyTo, SlotId),
    Describe(ReplyTo),
    /// It is true only if this node was still the leader when the call came.
    Refusal(ReplyTo, Error),
    Page(PageCall),
}

impl Query {
    fn slot(&self) -> Option<SlotId> {
        match self {
            Query::Open { .. } | Query::Join { .. } | Query::Describe(_) | Query::Refusal(..) => None,
            Query::Outcome { wanted, .. } => wanted.map(|wanted| wanted.slot),
            Query::Reattach { wanted, .. } | Query::Extend { wanted, .. } => Some(wanted.slot),
            Query::Inspect(_, slot) | Query::Follow { slot, .. } => Some(*slot),
            Query::Page(page) => page.slot(),
        }
    }

    /// The hold that it would grant or give back to its holder.
    pub(super) fn wanted_hold(&self) -> Option<Wanted> {
        match *self {
            Query::Outcome { wanted, .. } => wanted.filter(|wanted| !wanted.is_forbidden),
            Query::Reattach { wanted, .. } => Some(wanted),
            _ => None,
        }
    }

    pub(super) fn connection(&self) -> ConnectionId {
        match *self {
            Query::Open { connection, .. } => connection,
            _ => self.reply_to().expect("all others have one").connection,
        }
    }

    pub(super) fn is_attach(&self) -> bool {
        matches!(self, Query::Outcome { wanted: Some(_), .. })
    }

    fn reply_to(&self) -> Option<ReplyTo> {
        match *self {
            Query::Open { .. } => None,
            Query::Outcome { reply_to, .. }
            | Query::Reattach { reply_to, .. }
            | Query::Extend { reply_to, .. }
            | Query::Join { reply_to, .. }
            | Query::Follow { reply_to, .. }
            | Query::Page(PageCall { reply_to, .. }) => Some(reply_to),
            Query::Inspect(reply_to, _) | Query::Describe(reply_to) | Query::Refusal(reply_to, _) => {
                Some(reply_to)
            }
        }
    }
}

impl Leading<'_> {
    pub(super) fn run_queries(&mut self) {
        loop {
            let loaded = |query: &Query| query.slot().is_none_or(|slot| self.state.table.is_loaded(slot));
            let Some(query) = self.leader.batches.next_query(self.state.summary.index, loaded) else {
                return;
            };
            self.run(query, None);
        }
    }

    pub(super) fn retry_held_back(&mut self) {
        for (since, query) in std::mem::take(&mut self.leader.held_back) {
            self.run(query, Some(since));
        }
    }

    /// Drops a query that will not be answered here.
    pub(super) fn abandon(&mut self, query: Query, successor: Route) {
        self.waited(query.connection(), query.is_attach());
        if let Query::Open { connection, .. } = query {
            self.cx.local.clients.send(connection, event::Kind::Closed(successor));
        }
        query.slot().into_iter().for_each(|slot| self.state.table.unpin(slot));
    }

    fn run(&mut self, mut query: Query, held_since: Option<Instant>) {
        if let Query::Outcome {
            condition: Condition::TopicsConfirmed { version: version @ None, .. }, ..
        } = &mut query
        {
            *version = self.state.summary.cluster.as_ref().map(|cluster| cluster.topics_version);
        }
        let (slot, since) = (query.slot(), held_since.unwrap_or(self.cx.now));
        let (connection, is_attach) = (query.connection(), query.is_attach());
        let wanted_hold = query.wanted_hold();
        let superseded = |reply_to: ReplyTo| {
            self.leader
                .bindings
                .by_session
                .get(&reply_to.session)
                .is_none_or(|binding| binding.generation != reply_to.generation)
        };
        let elapsed = match query {
            Query::Reattach { reply_to, token, .. } => {
                self.leader.holds.loans.take_claim(reply_to.session, token)
            }
            _ => 0,
        };
        match query {
            _ if query.reply_to().is_some_and(superseded) => {}
            Query::Open { connection, open, returning, proposed_for } => {
                if let Some(session) = returning {
                    self.leader.bindings.end_opening(session, self.cx.now);
                }
                if let Some(subject) = proposed_for {
                    self.leader.bindings.budget.proposed.remove(subject, Usage::SESSION);
                }
                self.bind(connection, open)
            }
            // A shard may be down for long, and calls that nobody awaits must not pile up meanwhile.
            Query::Outcome {
                reply_to, fingerprint, condition: Condition::TopicsConfirmed { .. }, ..
            } if matches!(
                self.state.sessions.recall(reply_to.session, reply_to.number, fingerprint),
                Recollection::GivenUp
            ) => {}
            Query::Outcome { condition, .. } if !self.is_met(condition, since) => {
                self.cx.local.counters.fenced_answers +=
                    u64::from(held_since.is_none() && matches!(condition, Condition::Fence));
                return self.leader.held_back.push((since, query));
            }
            Query::Outcome { reply_to, fingerprint, wanted, .. } => {
                self.tell_outcome(reply_to, fingerprint, wanted)
            }
            Query::Reattach { reply_to, wanted, token, round, taken } => {
                let mut record = self.state.record(wanted.slot);
                match record
                    .check_fencing_token(wanted.group, token, reply_to.session)
                    .map(|cursor| cursor.round)
                {
                    Ok(_)
                        if self.leader.holds.find(&self.state.table, wanted.slot, wanted.group).is_none()
                            && let Err(error) = self.check_room_to_return(connection) =>
                    {
                        self.refuse(connection, reply_to.number, error)
                    }
                    Ok(present) => self.grant(
                        reply_to,
                        wanted,
                        &record,
                        if present == round { taken } else { Position::START },
                        elapsed,
                    ),
                    Err(Code::Displaced) => {
                        self.refuse(reply_to.connection, reply_to.number, Code::Displaced)
                    }
                    Err(_) => self.refuse(reply_to.connection, reply_to.number, Code::HoldLost),
                }
            }
            Query::Extend { reply_to, wanted, token } => self.extend(reply_to, wanted, token),
            Query::Join { reply_to, scope, member, room, keeps_alive } => {
                self.join(reply_to, scope, member, room, keeps_alive)
            }
            Query::Follow { id, .. } => {
                // It may go behind the log again, and must not count twice.
                self.waited(connection, is_attach);
                self.resume_follow(id);
                return slot.into_iter().for_each(|slot| self.state.table.unpin(slot));
            }
            Query::Inspect(_, slot) if self.awaits_holder(slot) => {
                return self.leader.held_back.push((since, query));
            }
            Query::Inspect(reply_to, slot) => self.inspect(reply_to, slot),
            Query::Describe(reply_to) => {
                let cluster = self.confirmed_description();
                self.answer(reply_to.connection, reply_to.number, answer::Kind::Cluster(cluster));
            }
            Query::Refusal(reply_to, error) => self.refuse(reply_to.connection, reply_to.number, error),
            Query::Page(page) => {
                self.waited(connection, is_attach);
                return self.queue_page(page);
            }
        }
        if let Some(Wanted { slot, group, .. }) = wanted_hold {
            self.leader.holds.end_request(slot, group);
        }
        self.waited(connection, is_attach);
        slot.into_iter().for_each(|slot| self.state.table.unpin(slot));
    }

    fn is_met(&self, condition: Condition, since: Instant) -> bool {
        let now = self.cx.now;
        match condition {
            Condition::None => true,
            Condition::Fence => self.leader.fenced_until.is_none(),
            Condition::TopicsConfirmed { version, history_of } => {
                history_of
                    .is_none_or(|topic| self.cx.view.restamp_progress.is_done(topic, version.unwrap_or(0)))
                    && version <= Some(self.state.summary.topics_version)
                    && self.is_met(Condition::Spread, since)
            }
            Condition::Spread => {
                let mut present =
                    self.cx.view.peers.all.values().filter(|peer| peer.heard_within(now, 3 * SLOW_HEARTBEAT));
                now >= since + SPREAD_TIMEOUT
                    || present.all(|peer| peer.cluster_version >= self.newest_cluster().version)
            }
        }
    }

    fn tell_outcome(&mut self, reply_to: ReplyTo, fingerprint: Fingerprint, wanted: Option<Wanted>) {
        let ReplyTo { connection, session, number, .. } = reply_to;
        let outcome = match self.state.sessions.recall(session, number, fingerprint) {
            Recollection::Applied(outcome) => outcome,
            Recollection::OtherCall => return self.dismiss_copy(connection),
            // It may have taken effect, so it must not be refused, and nobody is waiting to hear.
            Recollection::GivenUp => return,
            Recollection::NeverApplied => {
                let message =
                    "the call was refused when it was first sent, and later calls have overtaken it";
                return self.refuse(connection, number, Error::new(Code::Overloaded, message));
            }
        };
        match outcome {
            Outcome::Attached(token) => self.tell_hold(reply_to, token, wanted),
            Outcome::Refused(Code::BadRequest) if self.leader.shard != ShardId::CONTROL => {
                // An outcome keeps only its code, and a channel's record gives this one for nothing else.
                let why = "a message has been skipped or deleted, so say which one failed: pass the `round` in which \
                           you took it, or over HTTP the holder's `offset`";
                self.refuse(connection, number, Error::new(Code::BadRequest, why));
            }
            Outcome::Refused(Code::LimitReached) if self.leader.shard == ShardId::CONTROL => {
                self.refuse(connection, number, control::limit_reached());
            }
            _ => self.answer(connection, number, to_answer(outcome, &self.state.summary)),
        }
    }

    /// Answers an attach or a lease that took effect. Its outcome has only the fencing token, so the position comes from
    /// the record. Without one that the client may see, the call ends as unknown.
    fn tell_hold(&mut self, reply_to: ReplyTo, token: Token, wanted: Option<Wanted>) {
        let ReplyTo { connection, session, number, .. } = reply_to;
        let found = wanted.and_then(|wanted| {
            let record = self.state.record(wanted.slot);
            let cursor = record.cursor(wanted.group)?;
            // A client can forge a fingerprint, and so pass off a call to any channel as a retry. Only the fencing token
            // proves that the first call was to this one.
            let may_see = !wanted.is_forbidden || cursor.token == token;
            let (held, is_lent) = (Held { token: token.0, ..record.to_held(cursor) }, cursor.lent_until != 0);
            may_see.then_some((wanted, record, held, is_lent))
        });
        let Some((wanted, mut record, held, is_lent)) = found else {
            return self.answer(connection, number, to_answer(Outcome::Attached(token), &self.state.summary));
        };
        if wanted.is_forbidden {
            self.answer(connection, number, answer::Kind::Held(held));
            return self.interrupt(connection, token, Some(Code::Forbidden));
        }
        if wanted.is_lease {
            // If it is over already, its first use is told so.
            return self.answer(connection, number, answer::Kind::Held(held));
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
        self.answer(connection, number, answer::Kind::Held(held));
        self.interrupt(connection, token, Some(why_lost));
    }

    /// Whether a new leader cannot tell yet who holds a channel. It learns a holder's name, and that the holder is
    /// still there, only when that client opens the shard.
    fn awaits_holder(&self, slot: SlotId) -> bool {
        let is_awaited =
            |session| self.leader.bindings.is_awaited(session, self.cx.view.config.absence, self.cx.now);
        self.state.record(slot).cursors.iter().any(|it| it.is_held_by_session() && is_awaited(it.session))
    }

    fn inspect(&mut self, reply_to: ReplyTo, slot: SlotId) {
        let (key, record) = (self.state.table.get(slot).0, self.state.record(slot));
        match self.describe_channel(reply_to.connection, key, &record, Some(slot)) {
            Some(info) => self.answer(reply_to.connection, reply_to.number, answer::Kind::Channel(info)),
            None => self.refuse(reply_to.connection, reply_to.number, Code::UnknownTopic),
        }
    }

    /// Nothing if the topic has been deleted.
    pub(super) fn describe_channel(
        &self,
        to: ConnectionId,
        key: Key,
        record: &Record,
        slot: Option<SlotId>,
    ) -> Option<ChannelInfo> {
        let position = |seq| record.exists().then(|| record.position(seq));
        let groups = self.state.summary.eras(key.topic)?.topic().groups.iter().zip(&record.cursors).map(
            |(group, cursor)| {
                let hold =
                    slot.and_then(|slot| self.leader.holds.find(&self.state.table, slot, cursor.group));
                let deferred = || {
                    // The client's last reattaches may still be waiting for their records.
                    let Leader { invitations, bindings, .. } = &*self.leader;
                    let binding = bindings.by_session.get(&cursor.session);
                    let returning =
                        binding.filter(|it| self.cx.now < it.expected_until).and_then(|it| it.connection);
                    invitations
                        .connection_of(cursor.session)
                        .or(returning)
                        .filter(|_| cursor.is_held_by_session())
                };
                let connection = hold.map(|hold| self.leader.holds[hold].connection).or_else(deferred);
                let holder = connection.and_then(|connection| self.cx.local.clients.all.get(&connection));
                let reason = Some(record.failure_reason(cursor))
                    .filter(|reason| !reason.is_empty() && self.may_consume(to, key, &group.name));
                GroupInfo {
                    name: group.name.clone(),
                    committed: position(cursor.committed),
                    unread: record.last - cursor.committed,
                    holder: holder
                        .map(|connection| connection.name.clone())
                        .or_else(|| cursor.is_leased().then(|| LEASE_HOLDER.into())),
                    paused: Some(cursor.paused()),
                    failure_reason: reason.unwrap_or_default().into(),
                }
            },
        );
        Some(ChannelInfo {
            name: Bytes::copy_from_slice(key.name),
            exists: record.exists(),
            first: position(record.first()).filter(|first| first.seq <= record.last),
            last: position(record.last),
            active_at: record.active_at,
            unread_bytes: record.backlog.bytes(),
            unread_since: record.backlog.since().unwrap_or(0),
            form: record.form().cloned().map(Box::new),
            groups: groups.collect(),
            suspended_without_groups_until: record.suspended_without_groups_until,
            generation: self.state.summary.generation_shown(record.life),
            shard: self.leader.shard.0,
            leader: self.cx.view.node.0,
            nodes: self
                .cx
                .view
                .cluster
                .shard(self.leader.shard)
                .map(|shard| shard.nodes.clone())
                .unwrap_or_default(),
        })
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
        Outcome::Refused(code) => answer::Kind::Refused(code.into()),
    }
}
