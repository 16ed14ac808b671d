//! What is required of pools once a world has healed: no channel is forgotten, and none is starved.
//!
//! The members that have lived through the faults go first, since a new pool finds everything afresh.

use std::collections::BTreeSet;
use std::time::Duration;

use runnel_check::history::HoldEndReason;
use runnel_client::protocol::{HoldOperation, Operation, Suspension};
use runnel_client::{GroupInfo, Position, ShardId};
use runnel_proto::name::DEFAULT;

use crate::agenda::millis;
use crate::chance::Chance;
use crate::pools::LONGEST_DEADLINE_MS;
use crate::record::{PATIENCE, Subject};
use crate::world::{ClientId, HoldId, News, Terms, World};

const LOOK: Duration = millis(250);

impl World {
    /// Lets time pass, and has `took` see to each message that a loan gives meanwhile.
    fn serve_loans(&mut self, span: Duration, mut took: impl FnMut(&mut World, HoldId, Position)) {
        let limit = self.now() + span;
        while self.step(limit) {
            while let Some(news) = self.news.pop_front() {
                if let News::Took(hold, position) = news
                    && self.hold(hold).is_loan
                {
                    took(self, hold, position);
                }
            }
        }
    }

    /// Requires that the members read all that they can be lent, with no prompting, and that those whose
    /// group has gone are told. Then the same without holders, and then of new members for every group.
    pub(crate) fn assert_nothing_is_forgotten(&mut self, subjects: &[Subject], chance: &mut Chance) {
        let reader = self.add_client();
        self.commits_loans = true;
        self.await_lent(reader, subjects);
        for id in self.live_workers() {
            let Terms { topic, group, .. } = self.worker(id).terms.clone();
            self.run_until("a member without a group is told", PATIENCE, |world| {
                let topic = world.cluster().topic(topic.as_bytes());
                topic.is_some_and(|it| it.group(group.as_bytes()).is_some())
                    || world.worker(id).ended.is_some()
            });
        }
        for client in self.running_clients().into_iter().filter(|&client| client != reader) {
            let holds = self.holds_of(client).into_iter().filter(|&hold| !self.hold(hold).is_loan);
            let holds: Vec<HoldId> = holds.collect();
            let has_workers = self.live_workers().into_iter().any(|id| self.worker(id).client == client);
            if !has_workers && chance.one_in(2) {
                self.kill_client(client);
            } else {
                holds.into_iter().for_each(|hold| self.let_go(hold, HoldEndReason::Released));
            }
        }
        for subject in subjects {
            if self.look_at(reader, subject).groups.iter().any(|it| it.paused.is_some_and(|it| it.parked)) {
                self.insist(|world| world.call(reader, subject, None, Operation::Resume))
                    .expect("it is taken");
            }
        }
        self.await_lent(reader, subjects);
        if chance.one_in(2) {
            for topic in self.cluster().topics.clone() {
                for group in &topic.groups {
                    self.join_pool(
                        reader,
                        Terms {
                            room: 8,
                            deadline: millis(LONGEST_DEADLINE_MS),
                            ..Terms::new(&topic.name, &group.name)
                        },
                    );
                }
            }
            self.await_lent(reader, subjects);
        }
        self.dismiss_workers();
    }

    /// Has every member leave, and give its loans back.
    fn dismiss_workers(&mut self) {
        self.live_workers().into_iter().for_each(|worker| self.leave_pool(worker));
        for hold in self.running_clients().into_iter().flat_map(|it| self.holds_of(it)).collect::<Vec<_>>() {
            if self.hold(hold).is_loan {
                self.let_go(hold, HoldEndReason::Released);
            }
        }
        self.commits_loans = false;
    }

    /// A backlog may take any time, as long as it shrinks. A pause is waited out, and so is the deadline
    /// of a loan whose messages were ignored.
    fn await_lent(&mut self, reader: ClientId, subjects: &[Subject]) {
        let (mut left, mut least, mut limit) = (subjects.to_vec(), u64::MAX, Duration::ZERO);
        loop {
            let (mut unread, mut example, mut is_paused) = (0, None, false);
            for subject in std::mem::take(&mut left) {
                let info = self.look_at(reader, &subject);
                let owed: Vec<GroupInfo> =
                    info.groups.into_iter().filter(|it| self.is_owed(&subject, it)).collect();
                unread += owed.iter().map(|group| group.unread).sum::<u64>();
                is_paused |=
                    owed.iter().any(|it| it.paused.is_some_and(|it| it.suspended_until.max(it.retry_at) > 0));
                if !owed.is_empty() {
                    example = Some((subject.clone(), owed));
                    left.push(subject);
                }
            }
            let Some(example) = example else { return self.coverage.reach("pools_drained") };
            if unread < least || is_paused {
                (least, limit) = (unread, self.now() + PATIENCE + millis(LONGEST_DEADLINE_MS));
            }
            assert!(self.now() < limit, "a channel is never lent\n{example:?}\n{:?}", self.live_workers());
            self.run_for(LOOK);
        }
    }

    fn is_owed(&self, subject: &Subject, group: &GroupInfo) -> bool {
        let is_its_holder = |id: HoldId| {
            let hold = self.hold(id);
            !hold.is_loan && hold.subject == *subject && *hold.group == *group.name
        };
        group.unread > 0
            && !group.paused.is_some_and(|paused| paused.parked)
            && self.live_workers().into_iter().any(|id| self.worker(id).terms.covers(subject, &group.name))
            && !self.running_clients().into_iter().flat_map(|client| self.holds_of(client)).any(is_its_holder)
    }

    /// Keeps some channels busy for good, with more than a pool can do, and requires that each of them
    /// and of some quiet ones is lent within a few rounds. Gives the channels that were used.
    pub(crate) fn assert_none_is_starved(&mut self, chance: &mut Chance) -> Vec<Subject> {
        let (client, holder, count) = (self.add_client(), self.add_client(), chance.scaled(2..48));
        let subjects: Vec<Subject> =
            (0..2 * count).map(|at| Subject::new(DEFAULT, &format!("fair-{at}"))).collect();
        let (busy, mut quiet): (Vec<&Subject>, Vec<&Subject>) =
            subjects.iter().partition(|_| chance.one_in(2));
        let (room, turn) = (chance.scaled(1..4) as u32, chance.scaled(1..3) as u32);
        let worker = self
            .join_pool(client, Terms { prefix: "fair-".into(), room, turn, ..Terms::new(DEFAULT, DEFAULT) });
        // Some become lendable only later: when a suspension ends, or their dead holder is given up.
        let pause = Suspension::For(self.setup().config.absence / 2);
        for &subject in &quiet {
            match chance.within(0..3) {
                0 => _ = self.insist_on_hold(holder, subject, DEFAULT),
                1 => _ = self.call(client, subject, None, |channel| Operation::Suspend(channel, pause)),
                _ => {}
            }
        }
        let mut sends: Vec<_> =
            busy.iter().chain(&busy).map(|&subject| (subject, self.send(client, subject, 1))).collect();
        self.kill_client(holder);
        self.news.clear();

        let rest = chance.one_in(2).then(|| chance.span(millis(1)..millis(50)));
        let refill = |world: &mut World, hold: HoldId, position: Position| {
            let subject = world.hold(hold).subject.clone();
            busy.contains(&&subject).then(|| world.send(client, &subject, 1));
            let rate_limit =
                rest.map(|rest| HoldOperation::CommitAndSuspend(position, Suspension::For(rest)));
            world.call_hold(hold, rate_limit.unwrap_or(HoldOperation::Commit(position)));
        };
        let (mut leaders, mut all_lendable_at, mut counted_from) = (Vec::new(), self.now(), 0);
        // Shards take turns, and in each a channel may just miss one sweep and wait for most of the next.
        let most = 4 * self.shard_count() as usize * (subjects.len() + room as usize);
        let (mut limit, mut seen) = (self.now(), 0);
        loop {
            self.serve_loans(LOOK, refill);
            // Each new leader waits afresh for the dead holder.
            let present: Vec<_> = (1..=self.shard_count()).map(|shard| self.leader(ShardId(shard))).collect();
            if std::mem::replace(&mut leaders, present) != leaders {
                all_lendable_at = self.now() + self.setup().config.absence * 3 / 2;
                limit = all_lendable_at + PATIENCE;
            }
            // The quiet ones come when the pool is at its busiest.
            let loans = self.worker(worker).loans.len();
            if !quiet.is_empty() && loans >= 2 * busy.len() {
                sends.extend(quiet.drain(..).map(|subject| (subject, self.send(client, subject, 1))));
                counted_from = loans;
            }
            for (subject, send) in &mut sends {
                if self.has_failed(*send) {
                    (*send, counted_from) = (self.send(client, subject, 1), self.worker(worker).loans.len());
                }
            }
            let loans = &self.worker(worker).loans;
            let lent: BTreeSet<&Subject> = loans.iter().map(|&hold| &self.hold(hold).subject).collect();
            let Some(starved) = subjects.iter().find(|subject| !lent.contains(subject)) else { break };
            if self.now() < all_lendable_at {
                counted_from = loans.len();
            } else if std::mem::replace(&mut seen, loans.len()) < loans.len() {
                limit = self.now() + PATIENCE;
            }
            let others = loans.len() - counted_from;
            assert!(
                others <= most && self.now() < limit,
                "a channel is starved\n{starved:?}, after {others} loans"
            );
        }
        self.coverage.reach("fairness_checked");
        self.dismiss_workers();
        self.run_until("every call has ended", PATIENCE, |world| world.have_all_calls_ended());
        subjects
    }
}
