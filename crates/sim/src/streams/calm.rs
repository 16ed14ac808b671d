//! What is required of follows and leases once the cluster is well: none is left waiting, and none lasts.

use std::time::Duration;

use runnel_check::history::HoldEndReason;
use runnel_client::protocol::Operation;
use runnel_client::{Code, Failure, GroupInfo};

use super::readers::{LONGEST_SPAN, LONGEST_WAIT};
use super::{Errand, Streams};
use crate::agenda::millis;
use crate::record::{FEEDS, PATIENCE, Subject};
use crate::world::{Terms, World};

/// What the faults have left in flight or in doubt has so long to clear.
const SETTLING: Duration = Duration::from_secs(2);

impl Streams {
    /// Goes on for a while with no fault, so that the model can require prompt answers, and then stops.
    pub fn go_on_in_calm(&mut self, world: &mut World) {
        let began = world.now().max(world.bucket_hangs_until());
        let ends = began + SETTLING + self.chance.span(millis(2_000)..millis(8_000));
        self.longest_gap = self.longest_gap.max(millis(200));
        while world.now() < ends {
            let next = self.agenda.earliest().map_or(ends, |next| next.min(ends));
            if !world.step(next)
                && let Some((_, intent)) = self.agenda.next_by(next)
            {
                self.carry_out(intent, world);
            }
            if world.news.drain(..).count() > 0 {
                self.collect(world);
            }
        }
        let follows = self.errands.drain(..).filter(|(_, errand)| matches!(errand, Errand::Follow(_)));
        for (ticket, _) in follows.collect::<Vec<_>>() {
            let is_patient = world.patience(ticket) >= PATIENCE / 2;
            let code = world.outcome(ticket).as_ref().err().map(Failure::code);
            let is_lost = is_patient && code == Some(Code::Deadline);
            assert!(!is_lost, "a follow is never answered: {ticket:?}");
        }
        world.model().calm = began + SETTLING..world.now();
        world.run_until("no follow is left", LONGEST_WAIT + PATIENCE, |world| {
            world
                .member_ids()
                .into_iter()
                .all(|node| world.status(node).is_none_or(|it| it.counters["follows"] == 0))
        });
    }

    /// With no call to move the log's time on, a pool gets each channel that a lease has left unread.
    pub fn assert_leases_lapse(&mut self, world: &mut World) {
        let client = world.add_client();
        let feeds: Vec<&Subject> = self.subjects.iter().filter(|subject| *subject.topic == *FEEDS).collect();
        let group = self.chance.pick(&self.groups);
        for subject in feeds.iter().step_by(2) {
            let span = self.chance.span(millis(500)..LONGEST_SPAN);
            let lease = |channel| Operation::Lease(channel, span);
            world
                .insist(|world| world.call(client, subject, Some(&group.as_str().into()), lease))
                .expect("it is taken");
        }
        let is_owed = |it: &GroupInfo| {
            let is_paused = it.paused.is_some_and(|it| it.parked || it.suspended_until.max(it.retry_at) > 0);
            it.name == group && it.holder.as_deref() == Some("lease") && it.unread > 0 && !is_paused
        };
        let loans_before = world.loans().count();
        let owed = Vec::from_iter(
            feeds.iter().copied().filter(|subject| world.look_at(client, subject).groups.iter().any(is_owed)),
        );
        let worker = world.join_pool(client, Terms { room: 64, ..Terms::new(FEEDS, &group) });
        // A follow that parks counts as a use at the end of its wait.
        let longest = LONGEST_WAIT + LONGEST_SPAN * 5 / 4 + millis(1_000) + PATIENCE;
        world.run_until("a pool has what leases have left", longest, |world| {
            let is_lent = |subject: &Subject| {
                world.loans().skip(loans_before).any(|loan| loan.subject == *subject && *loan.group == *group)
            };
            owed.iter().all(|subject| is_lent(subject))
        });
        owed.iter().for_each(|_| world.coverage.reach("lapsed_leases_lent"));
        world.leave_pool(worker);
        world.holds_of(client).into_iter().for_each(|loan| world.let_go(loan, HoldEndReason::Released));
        let limit = world.now() + longest;
        for subject in feeds {
            while world.look_at(client, subject).groups.iter().any(|it| it.holder.as_deref() == Some("lease"))
            {
                assert!(world.now() < limit, "a lease does not lapse: {subject:?}");
                world.run_for(millis(500));
            }
        }
    }
}
