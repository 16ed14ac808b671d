//! Each check passes what a correct broker may do, and catches a planted violation.

use std::time::Duration;

use runnel_client::{ChannelInfo, GroupInfo, Message, Page, Position};

use super::*;
use crate::time::Moment;

const KEY: body::Key = body::Key(7);
const IDLE: Duration = Duration::from_secs(60);
const RULES: Rules = Rules { idle: IDLE, tolerance: Duration::from_secs(1), all_held_until: Moment::NEVER };

fn at(life: u64, seq: u64) -> Position {
    Position::new(life, seq)
}

#[track_caller]
fn breaks(promise: Promise, verdict: Verdict) {
    assert_eq!(verdict.map_err(|violation| violation.promise), Err(promise));
}

/// One channel, whose broker answers as the test says.
#[derive(Default)]
struct Story {
    ledger: Ledger,
    now: Moment,
}

impl Story {
    /// A holder has been given the first `count` messages of life 1, and has committed none.
    fn delivered(count: u64) -> (Story, Hold) {
        let mut story = Story::default();
        let mut hold = story.attach(Position::START).unwrap();
        for seq in 1..=count {
            story.send(at(1, seq)).unwrap();
            story.deliver(&mut hold, seq as u32 - 1, at(1, seq)).unwrap();
        }
        (story, hold)
    }

    fn committed(count: u64) -> (Story, Hold) {
        let (mut story, hold) = Story::delivered(count);
        story.commit(at(1, count), None).unwrap();
        (story, hold)
    }

    fn wait(&mut self, seconds: u64) -> &mut Story {
        self.now = self.now + Duration::from_secs(seconds);
        self
    }

    fn call(&mut self) -> Before {
        let before = self.ledger.ask(self.now);
        self.ledger.ended(false);
        before
    }

    fn begin_send(&mut self) -> (SendNumber, Before) {
        (self.ledger.sending(None), self.call())
    }

    fn acknowledge(&mut self, (number, before): (SendNumber, Before), position: Position) -> Verdict {
        self.ledger.sent(number, position, &before, self.now, &RULES)
    }

    fn send(&mut self, position: Position) -> Verdict {
        let send = self.begin_send();
        self.acknowledge(send, position)
    }

    fn fail_send(&mut self, unknown: bool) {
        let number = self.ledger.sending(None);
        self.ledger.send_failed(number, unknown).unwrap();
    }

    fn attach(&mut self, committed: Position) -> Verdict<Hold> {
        let before = self.call();
        let (hold, verdict) = self.ledger.attached(committed, &before, self.now, &RULES);
        verdict.map(|()| hold)
    }

    fn deliver(&mut self, hold: &mut Hold, number: u32, position: Position) -> Verdict {
        self.ledger.check_delivery(hold, None, SendNumber(number), position)
    }

    fn commit(&mut self, position: Position, successor: Option<&Hold>) -> Verdict {
        let before = self.call();
        self.ledger.committing(position);
        self.ledger.commit_done(position, successor, &before, self.now, &RULES)
    }

    fn inspect(&mut self, committed: Position, last: Position) -> Verdict {
        let group = GroupInfo {
            committed: Some(committed),
            unread: last.seq - committed.seq,
            ..GroupInfo::default()
        };
        let exists = last != Position::START;
        let info = ChannelInfo { exists, last: Some(last), groups: vec![group], ..ChannelInfo::default() };
        let before = self.call();
        self.ledger.inspected(&info, &before, self.now)
    }

    fn replay(&mut self, seqs: &[u64], end: Position) -> Verdict {
        let message = |&seq: &u64| {
            let body = body::make(KEY, SendNumber(seq as u32 - 1), 20);
            Message { position: at(1, seq), time: 0, body, headers: vec![], round: 0 }
        };
        let (page, before) =
            (Page { messages: seqs.iter().map(message).collect(), end, generation: 0 }, self.call());
        self.ledger.replayed(&page, 10, KEY, &before, self.now, &RULES)
    }
}

#[test]
fn a_body_passes_only_whole_and_in_its_own_channel() {
    for length in [16, 20, 21, 512] {
        let made = body::make(KEY, SendNumber(3), length);
        assert_eq!((made.len(), body::check(KEY, &made)), (length, Ok(SendNumber(3))));
        assert!(body::check(body::Key(8), &made).is_err());
        assert!(body::check(KEY, &made[..length - 1]).is_err());
        for bit in 0..length * 8 {
            let mut damaged = made.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(body::check(KEY, &damaged).is_err());
        }
    }
}

#[test]
fn answers_may_cross_and_failed_sends_leave_no_hole() {
    let (mut story, mut hold) = Story::delivered(0);
    let (first, second) = (story.begin_send(), story.begin_send());
    story.acknowledge(second, at(1, 2)).unwrap();
    story.deliver(&mut hold, 0, at(1, 1)).unwrap();
    story.commit(at(1, 1), None).unwrap();
    story.acknowledge(first, at(1, 1)).unwrap();
    story.fail_send(false);
    story.fail_send(true);
    story.send(at(1, 3)).unwrap();
    for (number, seq) in [(1, 2), (4, 3), (3, 4)] {
        story.deliver(&mut hold, number, at(1, seq)).unwrap();
    }
    story.send(at(1, 5)).unwrap();
}

#[test]
fn pipelined_sends_that_swap_places_are_caught() {
    let mut story = Story::default();
    let (first, second) = (story.begin_send(), story.begin_send());
    story.acknowledge(second, at(1, 1)).unwrap();
    breaks(Promise::Ordered, story.acknowledge(first, at(1, 2)));
}

#[test]
fn a_send_that_takes_effect_twice_is_caught() {
    let (mut story, mut hold) = Story::delivered(1);
    breaks(Promise::Once, story.deliver(&mut hold, 0, at(1, 2)));
    let (mut story, mut hold) = Story::committed(1);
    breaks(Promise::Once, story.deliver(&mut hold, 0, at(1, 2)));
    breaks(Promise::Once, Story::committed(1).0.send(at(1, 3)));
    breaks(Promise::Once, Story::committed(1).0.inspect(at(1, 1), at(1, 2)));
}

#[test]
fn a_refused_send_that_takes_effect_is_caught() {
    let (mut story, mut hold) = Story::delivered(1);
    story.fail_send(false);
    breaks(Promise::Once, story.deliver(&mut hold, 1, at(1, 2)));

    let (mut story, mut hold) = Story::delivered(0);
    let (number, _) = story.begin_send();
    story.deliver(&mut hold, 0, at(1, 1)).unwrap();
    breaks(Promise::Once, story.ledger.send_failed(number, false));
}

#[test]
fn a_lost_message_is_caught() {
    breaks(Promise::Ordered, Story::committed(2).0.send(at(1, 2)));
    breaks(Promise::Durable, Story::delivered(2).0.inspect(at(1, 0), at(1, 1)));
    assert_eq!(Story::committed(3).0.replay(&[1, 2, 3], at(1, 3)), Ok(()));
    breaks(Promise::Durable, Story::committed(3).0.replay(&[2, 3], at(1, 3)));
    breaks(Promise::Durable, Story::committed(3).0.replay(&[1, 2], at(1, 3)));
    breaks(Promise::Ordered, Story::committed(3).0.replay(&[1, 3], at(1, 3)));
}

#[test]
fn a_gap_is_caught_and_so_is_a_repeat_without_a_hand_back() {
    let (mut story, mut hold) = Story::delivered(1);
    story.send(at(1, 2)).and(story.send(at(1, 3))).unwrap();
    breaks(Promise::Ordered, story.deliver(&mut hold, 2, at(1, 3)));

    let (mut story, mut hold) = Story::delivered(2);
    breaks(Promise::Ordered, story.deliver(&mut hold.clone(), 0, at(1, 1)));
    breaks(Promise::PositionsAdvance, hold.clone().handed_back(at(1, 3)));
    hold.handed_back(at(1, 0)).unwrap();
    story.deliver(&mut hold, 0, at(1, 1)).unwrap();
}

#[test]
fn a_move_resumes_from_what_was_committed() {
    assert!(Story::committed(2).0.attach(at(1, 2)).is_ok());
    breaks(Promise::PositionsAdvance, Story::committed(2).0.attach(at(1, 1)).map(drop));
    breaks(Promise::PositionsAdvance, Story::delivered(2).0.attach(at(1, 1)).map(drop));
    breaks(Promise::PositionsAdvance, Story::committed(2).0.inspect(at(1, 1), at(1, 2)));
}

#[test]
fn a_displaced_holder_neither_commits_nor_gets_new_messages() {
    let (mut story, mut old) = Story::delivered(1);
    story.send(at(1, 2)).unwrap();
    let new = story.attach(at(1, 0)).unwrap();
    story.send(at(1, 3)).unwrap();
    story.ledger.check_delivery(&mut old, Some(&new), SendNumber(1), at(1, 2)).unwrap();
    let late = story.ledger.check_delivery(&mut old, Some(&new), SendNumber(2), at(1, 3));
    breaks(Promise::NewestAttachWins, late);
    breaks(Promise::NewestAttachWins, story.commit(at(1, 1), Some(&new)));
}

#[test]
fn a_delivery_during_a_suspension_is_caught_unless_it_was_on_its_way() {
    let suspension = Suspension { ends: Moment(100), first_later_send: SendNumber(5) };
    assert_eq!(suspension.check(SendNumber(4), false, Moment(99)), Ok(()));
    assert_eq!(suspension.check(SendNumber(5), true, Moment(100)), Ok(()));
    breaks(Promise::Suspension, suspension.check(SendNumber(4), true, Moment(99)));
    breaks(Promise::Suspension, suspension.check(SendNumber(5), false, Moment(99)));
}

#[test]
fn a_send_that_races_expiry_may_land_in_either_life() {
    assert_eq!(Story::committed(1).0.wait(60).send(at(1, 2)), Ok(()));
    assert_eq!(Story::committed(1).0.wait(60).send(at(9, 1)), Ok(()));
}

#[test]
fn an_early_death_a_late_one_and_an_unread_one_are_caught() {
    let none = Position::START;
    breaks(Promise::Reclaiming, Story::committed(1).0.wait(58).send(at(9, 1)));
    breaks(Promise::Reclaiming, Story::committed(1).0.wait(58).inspect(none, none));
    breaks(Promise::Reclaiming, Story::committed(1).0.wait(72).send(at(1, 2)));
    breaks(Promise::Reclaiming, Story::committed(1).0.wait(72).inspect(at(1, 1), at(1, 1)));
    breaks(Promise::Reclaiming, Story::delivered(1).0.wait(600).send(at(9, 1)));
    breaks(Promise::Durable, Story::delivered(1).0.wait(600).inspect(none, none));
    assert_eq!(Story::delivered(1).0.wait(600).send(at(1, 2)), Ok(()));
}
