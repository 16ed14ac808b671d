//! Deciding that a pool worker has died.
//!
//! The leader takes a worker for dead when the worker's end of a connection closes, and the worker does not open
//! the shard again within `reconnect_grace`. It then logs the end of each loan, which counts as an attempt.
//! If the worker opens the shard after all, it was only slow, and those attempts are taken back. The verdicts
//! are in the shard's summary, so a later leader can do that too.
//!
//! A worker that freezes closes nothing. If it has promised to keep its loans alive, an overrun in silence counts as its death.
//! So does any worker's overrun if its machine has vanished. A cut looks like that, so a verdict on an overrun is
//! doubtful. A cut shows itself later: the worker opens the shard again, or its delayed requests arrive.
//! A worker that wakes from a freeze may have to open the shard too, and then says which loans it lost in that way.
//!
//! The broker's own failures must never count. So there is no verdict on a connection that this node or a relay has
//! closed, or that ended while this node was paused or refusing calls. Nor does a new leader give one, since it has
//! seen no connection close. In those cases the loans are lent again after the longer `absence`, with no attempt counted.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use runnel_model::channel::{Death, Evidence, Key, Overrun};
use runnel_model::command::Command;
use runnel_model::ids::{ConnectionId, GroupId, SessionId, TopicId};
use runnel_model::summary::Verdict;
use runnel_model::time::Instant;
use runnel_proto::Token;

use super::Pools;
use super::stragglers::Straggler;
use crate::leader::admission::bindings::Bindings;
use crate::leader::context::LeaderContext;
use crate::leader::context::timer_queue::Timer;
use crate::leader::delivery::holds::{Hold, Holds};
use crate::timer::Due;

/// So many channels of dead workers can be on their way back to their places.
const MAX_UNSERVED: usize = 4_096;

#[derive(Default)]
pub struct Departures {
    /// The sessions whose connections have closed, and whose grace has not run out.
    awaited: BTreeMap<SessionId, Departure>,
    /// The session and fencing token of each verdict that this leader has not been asked to take back. It is built when
    /// first needed. Without it, each of a flood of requests would search all verdicts, and log the same acquittals.
    unanswered: Option<BTreeSet<(SessionId, Token)>>,
    /// By the lost loan's fencing token, the verdicts that will be taken back once the disks have room for that.
    acquittals: BTreeMap<u64, Verdict>,
    /// The connections whose machines seemed to have vanished. Anything that arrives later takes their verdicts back.
    vanished: BTreeMap<ConnectionId, Vanished>,
    /// The loans without a commit whose ends are on their way through the log, in its order.
    unserved: VecDeque<LostLoan>,
}

#[derive(Default)]
struct Vanished {
    /// The moment of the latest verdict.
    since: Instant,
    /// The fencing tokens of the lost loans.
    tokens: Vec<u64>,
}

struct Departure {
    dead_at: Instant,
    loans: Vec<LostLoan>,
}

struct LostLoan {
    topic: TopicId,
    channel: Box<[u8]>,
    group: GroupId,
    token: Token,
    /// `None` if the loan began after the connection had closed, so that its message cannot have killed the worker.
    death: Option<(Evidence, Death)>,
    has_committed: bool,
    /// Present if the loan had been recalled already.
    late: Option<Overrun>,
}

impl LostLoan {
    fn new(key: Key, group: GroupId, token: Token, death: Option<(Evidence, Death)>) -> LostLoan {
        LostLoan {
            topic: key.topic,
            channel: key.name.into(),
            group,
            token,
            death,
            has_committed: false,
            late: None,
        }
    }

    fn key(&self) -> Key<'_> {
        Key { topic: self.topic, name: &self.channel }
    }
}

impl Departures {
    /// When to look whether the grace of a worker that has left has run out.
    pub fn deaths_due(&self) -> Due {
        Due::urgent_if(!self.awaited.is_empty())
    }

    /// When to look whether a machine that seemed to have vanished has been heard again.
    pub fn returns_due(&self) -> Due {
        Due::lazy_if(!self.vanished.is_empty())
    }

    pub fn acquittals_due(&self) -> Due {
        Due::urgent_if(!self.acquittals.is_empty())
    }

    /// Call when a verdict has been added to the end of these.
    pub fn note_verdict(&mut self, verdicts: &[Verdict]) {
        let Some(unanswered) = &mut self.unanswered else { return };
        unanswered.extend(verdicts.last().map(id_of));
        // Verdicts also go without an acquittal, as when their session is forgotten.
        if unanswered.len() > 2 * verdicts.len() {
            *unanswered = verdicts.iter().map(id_of).filter(|id| unanswered.contains(id)).collect();
        }
    }

    /// Call when a borrow is applied. If its worker has left meanwhile, the loan will end with that worker's others.
    pub fn add_unseen_loan(&mut self, session: SessionId, key: Key, group: GroupId, token: Token) {
        if let Some(departure) = self.awaited.get_mut(&session) {
            departure.loans.push(LostLoan::new(key, group, token, None));
        }
    }
}

/// Ends a loan, and counts an attempt if there is evidence of its worker's death.
pub fn end_of_loan(key: Key, group: GroupId, token: Token, death: Option<(Evidence, Death)>) -> Command {
    match death {
        Some((evidence, death)) => Command::Abandon(key, group, token, evidence, death),
        None => Command::Recall(key, group, token),
    }
}

/// The death of a worker whose loan had run for so long.
pub fn death_after(lasted: Duration, cx: &mut LeaderContext) -> Death {
    Death { lasted: lasted.as_millis().try_into().unwrap_or(u32::MAX), jitter: cx.local.random() as u8 }
}

fn id_of(verdict: &Verdict) -> (SessionId, Token) {
    (SessionId(verdict.session), Token(verdict.token))
}

impl Departures {
    /// Awaits a worker whose connection has closed.
    pub fn begin_grace(
        &mut self,
        (session, connection): (SessionId, ConnectionId),
        evidence: Evidence,
        holds: &Holds,
        cx: &mut LeaderContext,
    ) {
        let loans = Vec::from_iter(holds.loans_of(connection).map(|hold| {
            let id = holds.find_loan(&cx.state.table, hold.slot, hold.group);
            let death = death_after(cx.now.since(id.map_or(cx.now, |id| holds.loans().began_at(id))), cx);
            LostLoan {
                has_committed: id.is_some_and(|id| holds.loans().has_committed(id)),
                ..LostLoan::new(
                    cx.state.table.key(hold.slot),
                    hold.group,
                    hold.token,
                    Some((evidence, death)),
                )
            }
        }));
        let dead_at = cx.now + cx.view.config.reconnect_grace;
        self.awaited.insert(session, Departure { dead_at, loans });
        cx.timers.arm(Timer::DeadWorkers);
    }

    /// Holds a worker's death against its stragglers, once its grace is over if it has one.
    pub fn blame(&mut self, dead: Vec<Straggler>, evidence: Evidence, cx: &mut LeaderContext) {
        for Straggler { job, token, session, began_at, .. } in dead {
            let key = Key { topic: job.topic, name: &job.channel };
            let departure =
                self.awaited.entry(session).or_insert(Departure { dead_at: cx.now, loans: Vec::new() });
            // The worker may have borrowed the same channel again.
            if departure.loans.iter().any(|it| it.key() == key && it.group == job.group) {
                continue;
            }
            let death = Some((evidence, death_after(cx.now.since(began_at), cx)));
            let late = Some(Overrun { session, message: job.message });
            departure.loans.push(LostLoan { late, ..LostLoan::new(key, job.group, token, death) });
            cx.timers.arm(Timer::DeadWorkers);
        }
    }

    /// Call when a loan of this channel has been ended. Gives its group if that was a dead worker's, and had committed nothing.
    pub fn take_unserved(&mut self, key: Key) -> Option<GroupId> {
        let at = self.unserved.iter().position(|it| it.key() == key)?;
        self.unserved.drain(..=at).next_back().map(|it| it.group)
    }

    /// Call as soon as a session's `Open` is read.
    pub fn note_return(&mut self, session: SessionId) {
        self.awaited.remove(&session);
    }

    /// Takes back the attempts that a session's death has cost its loans with fencing tokens from `first` to `last`.
    pub fn acquit(&mut self, session: SessionId, first: Bound<u64>, last: u64, cx: &mut LeaderContext) {
        let verdicts = &cx.state.summary.verdicts;
        let unanswered = self.unanswered.get_or_insert_with(|| verdicts.iter().map(id_of).collect());
        let range = (first.map(|token| (session, Token(token))), Bound::Included((session, Token(last))));
        let due: BTreeSet<_> = unanswered.extract_if(range, |_| true).collect();
        for verdict in verdicts.iter().filter(|verdict| due.contains(&id_of(verdict))).take(due.len()) {
            self.acquittals.insert(verdict.token, verdict.clone());
            cx.timers.arm(Timer::Acquittals);
        }
        self.log_acquittals(cx);
    }

    /// Drops a verdict whose channel has gone. The acquittal has no name, which would have to be erased from the log in its turn.
    pub fn drop_verdict(&mut self, verdict: Verdict, cx: &mut LeaderContext) {
        let verdicts = &cx.state.summary.verdicts;
        let unanswered = self.unanswered.get_or_insert_with(|| verdicts.iter().map(id_of).collect());
        if unanswered.remove(&id_of(&verdict)) {
            self.acquittals.insert(verdict.token, Verdict { channel: Vec::new(), ..verdict });
            cx.timers.arm(Timer::Acquittals);
        }
    }

    pub fn log_acquittals(&mut self, cx: &mut LeaderContext) {
        while cx.has_room_for_upkeep()
            && let Some((token, verdict)) = self.acquittals.pop_first()
        {
            let key = Key { topic: TopicId(verdict.topic), name: &verdict.channel };
            let command = Command::Acquit(key, GroupId(verdict.group), verdict.message, Token(token));
            cx.charge_upkeep(cx.upkeep_bytes(key));
            cx.proposals.push(command, cx.now);
        }
    }

    /// Call when a verdict has been applied. A worker that does not keep its loans alive sends no late `extend`, and
    /// after a short cut no `Open` either.
    pub fn watch_for_return(&mut self, bindings: &Bindings, pools: &Pools, cx: &mut LeaderContext) {
        let Some(verdict) = cx.state.summary.verdicts.last().filter(|it| it.is_doubtful) else { return };
        let key = Key { topic: TopicId(verdict.topic), name: &verdict.channel };
        if let Some(binding) = bindings.get(SessionId(verdict.session))
            && let Some(connection) = binding.connection
            && !pools.keeps_alive(connection, key, GroupId(verdict.group))
        {
            let Vanished { since, tokens } = self.vanished.entry(connection).or_default();
            *since = cx.now;
            tokens.push(verdict.token);
            cx.timers.arm(Timer::ReturnedWorkers);
        }
    }

    pub fn acquit_those_heard_again(&mut self, bindings: &Bindings, cx: &mut LeaderContext) {
        let clients = &cx.local.clients.all;
        let has_news = |id: &_, Vanished { since, .. }: &mut _| {
            clients.get(id).is_none_or(|it| it.shared.heard_at.get() > *since)
        };
        for (connection, Vanished { tokens, .. }) in Vec::from_iter(self.vanished.extract_if(.., has_news)) {
            if let Some((session, _)) = bindings.of(connection) {
                tokens.into_iter().for_each(|token| self.acquit(session, Bound::Included(token), token, cx));
            }
        }
    }

    pub fn abandon_loans_of_dead_workers(&mut self, cx: &mut LeaderContext) {
        let now = cx.now;
        if now < cx.view.pause_grace_until {
            // The node has been paused, so a worker that tried to reconnect in time got no answer.
            self.awaited.clear();
        }
        if cx.view.is_behind {
            // A worker's `Open` may be waiting to be read.
            return;
        }
        let dead = self.awaited.extract_if(.., |_, departure| departure.dead_at <= now);
        for (session, Departure { dead_at, loans }) in dead.collect::<Vec<_>>() {
            let mut loans = loans.into_iter();
            while cx.has_room_for_upkeep()
                && let Some(loan) = loans.next()
            {
                let (key, LostLoan { group, token, .. }) = (loan.key(), &loan);
                cx.charge_upkeep(cx.upkeep_bytes(key));
                let command = match loan.late.zip(loan.death) {
                    Some((overrun, (evidence, death))) => {
                        Command::Blame(key, *group, *token, evidence, death, overrun)
                    }
                    None => end_of_loan(key, *group, *token, loan.death),
                };
                cx.proposals.push(command, now);
                if loan.late.is_none() && !loan.has_committed {
                    self.unserved.drain(..self.unserved.len().saturating_sub(MAX_UNSERVED));
                    self.unserved.push_back(loan);
                }
            }
            if loans.len() > 0 {
                self.awaited.insert(session, Departure { dead_at, loans: loans.collect() });
            }
        }
    }
}

/// Whether a loan's worker has promised to extend it.
pub fn is_kept_alive(hold: &Hold, pools: &Pools, cx: &LeaderContext) -> bool {
    pools.keeps_alive(hold.connection, cx.state.table.key(hold.slot), hold.group)
}

/// The evidence, if any, that a loan of this `length` has overrun because its worker has frozen or vanished.
pub fn judge_overrun(hold: &Hold, length: Duration, pools: &Pools, cx: &LeaderContext) -> Option<Evidence> {
    let (client, now) = (cx.local.clients.all.get(&hold.connection)?, cx.now);
    if client.closing || cx.view.is_behind {
        return None;
    }
    if !is_kept_alive(hold, pools, cx) {
        return cx.read().has_vanished(hold.connection).then_some(Evidence::Doubtful);
    }
    // Silence during this node's own pause proves nothing.
    let is_silent = client.shared.heard_at.get().max(cx.view.pause_grace_until) + length / 2 <= now;
    let has_answered = client.shared.acknowledged_at.get() > client.shared.heard_at.get()
        && now <= client.shared.acknowledged_at.get() + length * 3 / 4;
    let may_have_lost_relay = client.is_relayed && !has_answered;
    (is_silent && !may_have_lost_relay).then_some(Evidence::Doubtful)
}
