//! Members of pools, as their applications know them. Each takes its loans as they come, and each loan
//! is then a hold like any other.

use std::time::Duration;

use runnel_check::history::{self, Name};
use runnel_client::protocol::MemberId;
use runnel_client::{Code, Lent, Pool};
use runnel_proto::id;

use super::clients::{Hold, HoldId};
use super::{ClientId, Event, World};
use crate::record::{self, PASSING_GROUP, Subject, UNRECORDED_TOPIC};

id! {
    /// A member of a pool.
    WorkerId(u32)
}

/// What a member asks for.
#[derive(Clone, Debug)]
pub struct Terms {
    /// The pool's topic.
    pub topic: Name,
    /// Its group.
    pub group: Name,
    /// How its channels' names start.
    pub prefix: Name,
    /// The most loans at once.
    pub room: u32,
    /// Of each loan, in whole milliseconds.
    pub deadline: Duration,
    /// The most messages in a loan.
    pub turn: u32,
    /// Whether it says that it keeps its loans alive. The script has to make the calls.
    pub keeps_alive: bool,
}

/// A member, as its application knows it.
#[derive(Debug)]
pub struct Worker {
    pub(crate) client: ClientId,
    pub(crate) terms: Terms,
    /// What the library calls it, while it is in its pool.
    live: Option<MemberId>,
    /// Every loan that it has had.
    pub loans: Vec<HoldId>,
    /// Why the library ended it, if it did.
    pub ended: Option<Code>,
}

impl Terms {
    /// One loan at a time from all of a topic's channels, with the library's deadline and turn.
    pub fn new(topic: &str, group: &str) -> Terms {
        let (topic, group, prefix) = (topic.into(), group.into(), "".into());
        Terms {
            topic,
            group,
            prefix,
            room: 1,
            deadline: Duration::from_secs(30),
            turn: 64,
            keeps_alive: false,
        }
    }

    pub(crate) fn covers(&self, subject: &Subject, group: &str) -> bool {
        subject.topic == self.topic && *self.group == *group && subject.channel.starts_with(&*self.prefix)
    }
}

impl World {
    /// Makes a member of a pool.
    pub fn join_pool(&mut self, client: ClientId, terms: Terms) -> WorkerId {
        let (id, now) = (WorkerId(self.workers.len() as u32), self.instant());
        let Terms { topic, group, prefix, room, deadline, turn, keeps_alive } = terms.clone();
        let pool = Pool::new().in_topic(topic.to_string()).for_group(group.to_string());
        let pool = pool.with_prefix(prefix.to_string()).room(room).deadline(deadline).turn(turn);
        let pool = if keeps_alive { pool.keeping_alive() } else { pool };
        let live = self.client(client).machine.join(now, pool).expect("the terms are valid");
        self.workers.push(Worker { client, terms, live: Some(live), loans: Vec::new(), ended: None });
        let (name, member, at) = (self.client_name(client).clone(), id.0.into(), record::time(self.now));
        let deadline_ms = deadline.as_millis() as u64;
        let join = history::Join { client: name, member, topic, group, prefix, room, deadline_ms, turn, at };
        self.note(history::Event::Join(join));
        self.settle(client);
        id
    }

    /// Takes a member out of its pool. Its loans go on.
    pub fn leave_pool(&mut self, id: WorkerId) {
        let (now, at, worker) = (self.instant(), record::time(self.now), &mut self.workers[id.0 as usize]);
        let (client, live) = (worker.client, worker.live.take().expect("it is in its pool"));
        self.note(history::Event::Leave {
            client: self.client_name(client).clone(),
            member: id.0.into(),
            at,
        });
        self.client(client).machine.leave(now, live);
        self.settle(client);
    }

    /// What has become of a member.
    pub fn worker(&self, id: WorkerId) -> &Worker {
        &self.workers[id.0 as usize]
    }

    /// The members that are in their pools.
    pub(crate) fn live_workers(&self) -> Vec<WorkerId> {
        let is_live =
            |worker: &Worker| worker.live.is_some() && !self.clients[worker.client.0 as usize].is_gone;
        (0..).zip(&self.workers).filter(|(_, worker)| is_live(worker)).map(|(id, _)| WorkerId(id)).collect()
    }

    /// Has a client's members look for loans: the one that the library names, or all.
    pub(super) fn borrow_soon(&mut self, client: ClientId, member: Option<MemberId>) {
        for id in self.live_workers() {
            if self.worker(id).client == client && member.is_none_or(|it| self.worker(id).live == Some(it)) {
                let pause = self.chance.span(self.setup.pace.clone());
                self.later(pause, Event::Borrow(id));
            }
        }
    }

    pub(super) fn take_loan(&mut self, id: WorkerId) {
        let (now, &Worker { client: owner, live, .. }) = (self.instant(), self.worker(id));
        let client = self.client(owner);
        let Some(live) = live.filter(|_| !client.is_frozen() && !client.is_gone) else { return };
        match client.machine.take_loan(now, live) {
            Ok(None) => {}
            Ok(Some((hold, lent))) => self.lent(id, hold, &lent),
            Err(why) => {
                let Worker { terms, loans, .. } = self.worker(id);
                let may_be_gone = *terms.topic == *UNRECORDED_TOPIC || *terms.group == *PASSING_GROUP;
                let is_unknown = matches!(why.code(), Code::UnknownTopic | Code::UnknownGroup);
                assert!(
                    is_unknown && (may_be_gone || loans.is_empty()),
                    "a member was ended: {why}\n{terms:?}"
                );
                self.coverage.reach("members_ended");
                self.workers[id.0 as usize].ended = Some(why.code());
                self.leave_pool(id);
            }
        }
        self.settle(owner);
    }

    fn lent(&mut self, worker: WorkerId, live: runnel_client::protocol::HoldId, lent: &Lent) {
        let (id, Worker { client, terms, .. }) = (HoldId(self.holds.len() as u32), self.worker(worker));
        let (client, group, subject) =
            (*client, terms.group.clone(), Subject::new(&terms.topic, lent.channel.name()));
        if subject.is_recorded() {
            let (committed, token) = (lent.held.committed, Some(lent.held.token.0));
            let outcome =
                history::Outcome::Ok(history::Attached { committed, token, member: Some(worker.0.into()) });
            let hold = history::HoldId(id.0.into());
            self.note(history::Event::Call(history::Call {
                client: self.client_name(client).clone(),
                topic: subject.topic.clone(),
                channel: subject.channel.clone(),
                start: record::time(lent.asked - self.origin),
                end: record::time(self.now),
                number: None,
                operation: history::Operation::Attach { group: group.clone(), hold, outcome },
            }));
        }
        let hold = Hold::new(client, subject, group);
        self.holds.push(Hold { live: Some(live), held: Some(lent.held), is_loan: true, ..hold });
        self.client(client).holds.insert(live, id);
        self.workers[worker.0 as usize].loans.push(id);
        self.take_soon(id);
    }
}
