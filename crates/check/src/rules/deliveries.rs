//! A hold gets the messages after the committed position, in order, and only while it may.
//!
//! A history shows when the application took a message, which can be long after the broker pushed it. So
//! the rules for suspensions and ended holds go by the earliest that the push can have been: after the
//! attach, the message's send, the previous push, and the hold's own last suspend or fail.

use foldhash::HashSet;
use runnel_proto::Position;

use crate::facts::{Channel, Group, Hold, Pause, Taken};
use crate::history::{Call, Event, Operation};
use crate::promise::Promise;
use crate::tally::Tally;
use crate::timeline::{Mark, Micros, Span, moment};

struct Walk<'w, 'a> {
    channel: &'w Channel<'a>,
    group: &'w Group<'a>,
    hold: &'w Hold<'a>,
    previous: Option<Taken<'a>>,
    pushed_after: Mark<'a, ()>,
    /// Until when the hold's own suspends and fails so far forbid deliveries.
    held_back: Option<Mark<'a, Micros>>,
    /// The suspends and fails that have each been taken as the reason for one redelivery.
    spent: HashSet<*const Event>,
}

pub fn check<'a>(channel: &Channel<'a>, group: &Group<'a>, hold: &Hold<'a>, tally: &mut Tally) {
    let pause_of = |step| group.pauses.calls.touching(Span::at(moment(step))).copied();
    let own_calls = hold.calls.iter().filter(|step| {
        step.is_ok() && matches!(step.operation(), Operation::Suspend { .. } | Operation::Fail { .. })
    });
    let mut own =
        own_calls.filter_map(|step| pause_of(step.call.start).find(|pause| pause.step.is(step))).peekable();
    let pushed_after = hold.attach.at_start(());
    let mut walk = Walk {
        channel,
        group,
        hold,
        previous: None,
        pushed_after,
        held_back: None,
        spent: HashSet::default(),
    };
    for taken in &hold.deliveries {
        let last_push_after = walk.pushed_after.at;
        let mut hand_back = None;
        while let Some(pause) = own.next_if(|pause| pause.step.span.start < taken.span.start) {
            hand_back = walk.asked(&pause).or(hand_back);
        }
        if let Some(entry) = channel.log.entry(taken.position) {
            walk.note_push_after(entry.at_start(()));
        }
        let hand_back = hand_back.or_else(|| walk.others_hand_back());
        walk.check_position(taken, hand_back, last_push_after, tally);
        walk.check_not_paused(taken, tally);
        walk.check_still_held(taken, tally);
        walk.previous = Some(*taken);
    }
}

impl<'a> Walk<'_, 'a> {
    fn note_push_after(&mut self, mark: Mark<'a, ()>) {
        if mark.at > self.pushed_after.at {
            self.pushed_after = mark;
        }
    }

    /// The library drops what it has buffered as it asks. Returns the hand-back, if there must be one.
    fn asked(&mut self, pause: &Pause<'a>) -> Option<Mark<'a, ()>> {
        self.note_push_after(pause.step.at_start(()));
        if self.held_back.is_none_or(|until| until.value < pause.must_last_until) {
            self.held_back = Some(pause.step.at_start(pause.must_last_until));
        }
        let after_previous =
            self.previous.is_some_and(|taken| taken.span.start < moment(pause.step.call.end));
        (pause.hands_back && after_previous).then(|| pause.step.at_start(()))
    }

    /// A hand-back that certainly fell between the previous push and this one.
    fn others_hand_back(&self) -> Option<Mark<'a, ()>> {
        let latest = self.group.pauses.handed_back.before(self.pushed_after.at)?;
        (latest.value > self.previous?.span.end).then_some(Mark {
            at: latest.value,
            value: (),
            event: latest.event,
        })
    }

    fn check_position(
        &mut self,
        taken: &Taken<'a>,
        hand_back: Option<Mark<'a, ()>>,
        last_push_after: Micros,
        tally: &mut Tally,
    ) {
        let Taken { position, event, .. } = *taken;
        let (group, hold, attach) = (self.group, self.hold, &self.hold.attach);
        let follows_committed = || {
            position.seq <= 1
                || hold.answer.committed.next() >= position
                || group.may_have_committed_up_to(taken, hold.client)
        };
        let Some(previous) = self.previous else {
            if position <= self.hold.answer.committed || !follows_committed() {
                let what = "a hold did not start after the committed position";
                tally.violated(Promise::PositionsAdvance, what, [attach.event, event]);
            }
            return;
        };
        tally.exercised(Promise::Ordered);
        let goes_back = position <= previous.position;
        if position.life < previous.position.life {
            return tally.violated(
                Promise::Ordered,
                "a hold went back to an earlier life",
                [previous.event, event],
            );
        }
        if goes_back && !self.has_reason_to_redeliver(&previous, Span::new(last_push_after, taken.span.end)) {
            return tally.violated(
                Promise::Ordered,
                "a hold went back for no reason",
                [previous.event, event],
            );
        }
        if !goes_back && hand_back.is_none() {
            if position != previous.position.next() && !follows_committed() {
                tally.violated(Promise::Ordered, "a hold skipped a message", [previous.event, event]);
            }
            return;
        }
        let events = || [previous.event, event].into_iter().chain(hand_back.map(|mark| mark.event));
        let restarted_after = hand_back.map_or(last_push_after, |mark| mark.at.max(last_push_after));
        let at_attach = attach.at_end(self.hold.answer.committed);
        let mut committed = self.group.committed.before(restarted_after).into_iter().chain([at_attach]);
        if let Some(commit) = committed.find(|commit: &Mark<Position>| commit.value >= position) {
            let what = "a redelivery reached back to what was committed before it";
            tally.violated(Promise::Ordered, what, events().chain([commit.event]));
        } else if !follows_committed() {
            tally.violated(
                Promise::Ordered,
                "a hand-back skipped a message that was not committed",
                events(),
            );
        }
    }

    /// The span runs from before the previous push to after this one.
    fn has_reason_to_redeliver(&mut self, previous: &Taken<'a>, span: Span) -> bool {
        if self.channel.run.may_have_reconnected(self.hold.client, self.channel.name, span) {
            return true;
        }
        let calls = self.group.pauses.calls.touching(span).map(|pause| pause.step);
        let unspent = calls.filter(|step| !self.spent.contains(&std::ptr::from_ref(step.event)));
        // The one that ends first is of the least use to later redeliveries.
        if let Some(reason) = unspent.min_by_key(|step| step.span.end) {
            return self.spent.insert(reason.event);
        }
        // Only the library knows of a reconnect on a healthy cluster.
        let told = &self.hold.hand_backs;
        told.get(told.partition_point(|at| *at < previous.span.start)).is_some_and(|at| *at <= span.end)
    }

    fn check_not_paused(&self, taken: &Taken<'a>, tally: &mut Tally) {
        let (run, pauses) = (self.channel.run, &self.group.pauses);
        let in_force = |until: &Mark<Micros>| until.value > taken.span.end;
        let answered_before = |moment| {
            pauses
                .suspended
                .before(moment)
                .filter(in_force)
                .or(pauses.backed_off.before(moment).filter(in_force))
        };
        // On a healed cluster the library is told of a pause in time, and then drops what it has buffered.
        let lately = Span::new(taken.span.start - run.patience, taken.span.start);
        let undisturbed =
            |_: &Mark<Micros>| run.disturbances(self.hold.client, self.channel.name, lately).next().is_none();
        let (pause, proof) = if let Some(own) = self.held_back.filter(in_force) {
            (own, None)
        } else if let Some(pause) = answered_before(self.pushed_after.at) {
            (pause, Some(self.pushed_after.event))
        } else if let Some(pause) = answered_before(lately.start).filter(undisturbed) {
            (pause, None)
        } else {
            return;
        };
        let events = [pause.event, taken.event].into_iter().chain(proof);
        if matches!(pause.event, Event::Call(Call { operation: Operation::Fail { .. }, .. })) {
            tally.violated(
                Promise::Fail,
                "a message was delivered during a back-off or while parked",
                events,
            );
        } else {
            tally.violated(Promise::Suspension, "a message was delivered during a suspension", events);
        }
    }

    fn check_still_held(&self, taken: &Taken<'a>, tally: &mut Tally) {
        if let Some(end) = self.hold.ended_by.filter(|end| end.span.end < self.pushed_after.at) {
            let events = [self.hold.attach.event, end.event, self.pushed_after.event, taken.event];
            tally.violated(
                Promise::NewestAttachWins,
                "a message was pushed to a hold that had ended",
                events,
            );
        }
    }
}
