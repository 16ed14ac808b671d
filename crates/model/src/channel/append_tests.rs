//! Appends to one record: their verdicts, and what forms, orders and producers do afterwards.

use proptest::prelude::*;
use runnel_proto::limits::{MAX_PRODUCER_NUMBER, MAX_PRODUCERS, PRODUCER_PATIENCE};
use runnel_proto::wire::append::Mode;
use runnel_proto::wire::appended::Verdict::{self, *};
use runnel_proto::wire::form::Expiry;
use runnel_proto::wire::{Appended, Form, Group, Topic};
use runnel_proto::{Code, NEVER, Position, Token};

use super::{Eras, Producer, Record, Terms, is_accepted};
use crate::ids::{GroupId, SessionId};
use crate::message::{Address, Location};

const LOCATION: Location = Location { address: Address(1), length: 10 };
const HOLD: (GroupId, Token, SessionId) = (GroupId(1), Token(1), SessionId(1));

struct Channel {
    eras: Eras,
    record: Record,
    now: u64,
    lives: u64,
}

impl Channel {
    fn of(topic: Topic) -> Channel {
        let mut channel = Channel { eras: Eras::new(topic, 0), record: Record::default(), now: 0, lives: 0 };
        channel.exists_at(1);
        channel
    }

    /// As a shard would find it then, by way of its bytes.
    fn exists_at(&mut self, now: u64) -> bool {
        let mut bytes = Vec::new();
        self.record.encode(&mut bytes);
        assert_eq!(Record::decode(&bytes).as_ref(), Ok(&self.record));
        self.now = now;
        self.record.settle(&self.eras, now, |_| true);
        self.record.exists()
    }

    fn append(&mut self, terms: Terms) -> Result<Appended, Code> {
        let (before, topic) = (self.record.clone(), self.eras.topic());
        let result = self.record.judge(&terms).and_then(|verdict| match is_accepted(verdict) {
            true => {
                self.record.accept(&terms, topic, (self.now, self.now), &mut self.lives).map(|()| verdict)
            }
            false => Ok(verdict),
        });
        if result.is_ok_and(is_accepted) {
            (0..terms.count).for_each(|_| drop(self.record.push(topic.history, self.now, LOCATION)));
        } else {
            assert_eq!(self.record, before, "{result:?} has changed the record");
        }
        let appended = result.map(|verdict| self.record.appended(&terms, verdict));
        self.exists_at(self.now);
        appended
    }

    fn verdict(&mut self, terms: Terms) -> Verdict {
        self.append(terms).unwrap().verdict()
    }

    fn told(&mut self, terms: Terms) -> (Verdict, u64) {
        self.append(terms).map(|appended| (appended.verdict(), appended.producer)).unwrap()
    }

    fn send(&mut self) -> Result<(), Code> {
        self.record.send(self.eras.topic(), (self.now, self.now), LOCATION, &mut self.lives).map(drop)
    }
}

fn streams() -> Topic {
    Topic { idle: NEVER, history: NEVER, ..Topic::default() }
}

fn with_group() -> Topic {
    Topic { idle: 1_000, groups: vec![Group { id: 1, name: "agent".into() }], ..streams() }
}

fn some(count: u64) -> Terms<'static> {
    Terms { count, ..Terms::default() }
}

fn typed(content_type: &str, terms: Terms<'static>) -> Terms<'static> {
    Terms { form: Form { content_type: content_type.into(), ..terms.form }, ..terms }
}

fn closing(terms: Terms<'static>) -> Terms<'static> {
    Terms { form: Form { closed: true, ..terms.form }, ..terms }
}

fn expiring(expiry: Expiry, terms: Terms<'static>) -> Terms<'static> {
    Terms { form: Form { expiry: Some(expiry), ..terms.form }, ..terms }
}

fn by(id: usize, epoch: u64, seq: u64) -> Terms<'static> {
    Terms {
        producer: Some(Producer { id: (id as u128).to_le_bytes(), epoch, seq, ..Producer::default() }),
        ..some(1)
    }
}

#[test]
fn the_parts_of_a_seq_are_taken_once_and_in_order_and_before_the_next_seq() {
    let part = |epoch, seq, part, has_more_parts| {
        let producer = by(1, epoch, seq).producer.map(|it| Producer { part, has_more_parts, ..it });
        Terms { producer, ..some(1) }
    };
    let mut channel = Channel::of(streams());
    assert_eq!(channel.verdict(part(0, 0, 1, true)), Gap);
    assert_eq!(channel.verdict(part(0, 0, 0, true)), Created);
    let early = channel.append(by(1, 0, 1)).unwrap();
    assert_eq!((early.verdict(), early.producer), (Gap, 0));
    assert_eq!(channel.verdict(part(0, 0, 2, false)), Gap);
    assert_eq!(channel.verdict(part(0, 0, 0, true)), Repeated);
    assert_eq!(channel.verdict(part(0, 0, 1, true)), Added);
    assert_eq!(channel.verdict(part(0, 0, 2, false)), Added);
    assert_eq!(channel.verdict(part(0, 0, 2, false)), Repeated);
    assert_eq!(channel.verdict(part(0, 1, 0, true)), Added);

    // A new epoch fences out the rest of an unfinished seq.
    assert_eq!(channel.verdict(part(1, 0, 1, false)), EpochBegunLate);
    assert_eq!(channel.verdict(by(1, 1, 0)), Added);
    assert_eq!(channel.verdict(part(0, 1, 1, false)), StaleEpoch);
    assert_eq!(channel.record.last, 5);
}

#[test]
fn the_mode_says_whether_a_channel_is_made_and_new_only_compares() {
    let mut channel = Channel::of(streams());
    let new = |content_type, count| Terms { mode: Mode::New, ..typed(content_type, some(count)) };
    assert_eq!(channel.append(Terms { mode: Mode::Existing, ..some(1) }), Err(Code::NoSuchChannel));
    assert_eq!(channel.verdict(new("text/plain", 0)), Created);
    assert_eq!((channel.record.life, channel.record.last), (1, 0));
    assert_eq!(channel.verdict(new("Text/Plain ; charset=utf-8", 3)), Exists);
    for other in [new("text/html", 0), new("", 0), closing(new("text/plain", 0))] {
        assert_eq!(channel.verdict(other), OtherForm);
    }
    assert_eq!(channel.verdict(expiring(Expiry::Ttl(5), new("text/plain", 0))), OtherForm);

    assert_eq!(channel.verdict(typed("text/html", some(1))), OtherForm);
    assert_eq!(channel.verdict(expiring(Expiry::Ttl(5), some(2))), Added);
    assert_eq!(channel.verdict(closing(typed("text/html", some(0)))), Added);
    let form = Form { content_type: "text/plain".into(), closed: true, ..Form::default() };
    assert_eq!((channel.record.form(), channel.record.last), (Some(&form), 2));
}

#[test]
fn a_channel_is_abandoned_when_its_writer_has_been_silent_for_longer_than_its_limit() {
    let limited = |terms: Terms<'static>| Terms { form: Form { abandon_after: 100, ..terms.form }, ..terms };
    let state_at = |channel: &mut Channel, now| {
        assert!(channel.exists_at(now));
        channel.record.form().map(|form| (form.closed, form.abandoned)).unwrap()
    };
    let mut channel = Channel::of(with_group());
    assert_eq!(channel.verdict(limited(by(1, 0, 0))), Created);
    assert_eq!(channel.verdict(Terms { mode: Mode::New, ..some(0) }), OtherForm);
    assert_eq!(channel.verdict(limited(Terms { mode: Mode::New, ..some(0) })), Exists);

    // A send and an append without messages both count, up to the last millisecond.
    assert_eq!(state_at(&mut channel, 101), (false, false));
    channel.send().unwrap();
    assert_eq!(state_at(&mut channel, 201), (false, false));
    assert_eq!(channel.verdict(some(0)), Added);

    // Readers do not count, and neither does an append that changes nothing.
    assert_eq!(state_at(&mut channel, 301), (false, false));
    channel.record.attach(HOLD.0, HOLD.1, HOLD.2, 301).unwrap();
    channel.record.commit(HOLD, Position::new(1, 1), 301, 1).unwrap();
    assert_eq!(channel.verdict(by(1, 0, 0)), Repeated);
    assert_eq!(state_at(&mut channel, 302), (true, true));

    assert_eq!(channel.send(), Err(Code::ChannelClosed));
    let late = [some(1), closing(some(0)), by(1, 0, 0)].map(|terms| channel.verdict(terms));
    assert_eq!(late, [IsClosed, IsClosed, Repeated]);
    assert!(channel.record.retains(Position::new(1, 2)));

    let mut finished = Channel::of(streams());
    assert_eq!([limited(some(1)), closing(some(0))].map(|terms| finished.verdict(terms)), [Created, Added]);
    assert_eq!(state_at(&mut finished, 1_000), (true, false));
}

#[test]
fn an_append_can_require_that_a_message_has_not_been_skipped() {
    let mut channel = Channel::of(with_group());
    let unread = |group, life, seq| Terms {
        expected_unread: Some((GroupId(group), Position::new(life, seq))),
        ..some(1)
    };
    assert_eq!(channel.verdict(unread(1, 0, 0)), WrongPosition);
    assert_eq!([some(1), unread(1, 1, 1)].map(|terms| channel.verdict(terms)), [Created, Added]);
    channel.record.skip(GroupId(1), Position::new(1, 1), channel.now).unwrap();
    for terms in [unread(1, 1, 1), unread(1, 1, 3), unread(1, 2, 2), unread(2, 1, 2)] {
        assert_eq!(channel.verdict(terms), WrongPosition);
    }
    assert_eq!(channel.verdict(unread(1, 1, 2)), Added);
}

#[test]
fn what_borrowers_have_added_counts_until_it_has_been_committed() {
    let (mut channel, size) = (Channel::of(with_group()), u64::from(LOCATION.length));
    for is_borrowed in [false, true, true, false] {
        if is_borrowed {
            channel.record.count_borrowed(LOCATION.length);
        }
        channel.send().unwrap();
        channel.exists_at(1);
    }
    for (seq, messages, bytes) in [(1, 2, 2 * size), (2, 1, 2 * size), (3, 0, 0)] {
        channel.record.skip(GroupId(1), Position::new(1, seq), 1).unwrap();
        let borrowed = channel.record.borrowed();
        assert_eq!((borrowed.messages, borrowed.bytes), (messages, bytes));
    }
    channel.record.count_borrowed(LOCATION.length);
    channel.send().unwrap();
    assert_eq!((channel.record.borrowed().messages, channel.record.borrowed().bytes), (1, size));
}

#[test]
fn an_expected_position_must_be_the_last_of_the_present_life() {
    let mut channel = Channel::of(streams());
    let at = |life, seq, terms| Terms { expected_last: Some(Position::new(life, seq)), ..terms };
    assert_eq!(channel.verdict(at(1, 0, some(1))), WrongPosition);
    assert_eq!(channel.verdict(at(0, 0, some(0))), Created);
    assert_eq!(channel.verdict(at(0, 0, some(1))), WrongPosition);
    assert_eq!(channel.verdict(at(0, 0, Terms { mode: Mode::New, ..some(0) })), WrongPosition);
    assert_eq!(channel.verdict(at(1, 0, some(2))), Added);
    channel.send().unwrap();
    let verdicts = [2, 4, 3].map(|seq| channel.verdict(at(1, seq, some(1))));
    assert_eq!(verdicts, [WrongPosition, WrongPosition, Added]);

    // A producer that repeats an accepted append must learn that it was accepted, although it has moved the position.
    assert_eq!([(); 2].map(|()| channel.verdict(at(1, 4, by(1, 0, 0)))), [Added, Repeated]);
    assert_eq!(channel.verdict(at(1, 4, by(1, 0, 1))), WrongPosition);
    let closes = [4, 5, 5, 4].map(|seq| channel.verdict(at(1, seq, closing(some(0)))));
    assert_eq!(closes, [WrongPosition, Added, Repeated, WrongPosition]);

    channel.record.delete(false).unwrap();
    assert_eq!(channel.verdict(at(1, 5, some(1))), WrongPosition);
    assert_eq!(channel.verdict(at(0, 0, some(5))), Created);
    assert_eq!(channel.verdict(at(1, 5, some(1))), WrongPosition);
}

#[test]
fn closure_and_order_last_for_one_life() {
    let mut channel = Channel::of(streams());
    let ordered = |order: &'static str| Terms { order: order.as_bytes(), ..some(1) };
    let verdicts = ["09", "10", "", "10", "1", "2"].map(|order| channel.verdict(ordered(order)));
    assert_eq!(verdicts, [Created, Added, Added, OutOfOrder, OutOfOrder, Added]);
    assert_eq!(channel.record.form(), None);

    assert_eq!(channel.verdict(closing(ordered("0"))), OutOfOrder);
    assert_eq!(channel.verdict(closing(some(1))), Added);
    let verdicts = [some(1), some(0), closing(some(1)), closing(some(0))].map(|it| channel.verdict(it));
    assert_eq!(verdicts, [IsClosed, IsClosed, IsClosed, Repeated]);
    assert_eq!(channel.send(), Err(Code::ChannelClosed));

    channel.record.delete(false).unwrap();
    assert_eq!((channel.send(), channel.verdict(ordered("0"))), (Ok(()), Added));
}

#[test]
fn a_producer_is_heard_once_in_order_and_only_in_its_newest_epoch() {
    let mut channel = Channel::of(streams());
    assert_eq!(channel.append(by(1, 3, 1)), Ok(Appended { verdict: Gap.into(), ..Appended::default() }));
    for (terms, expected) in [
        (typed("a/b", by(1, 3, 0)), (Created, 0)),
        (by(1, 3, 2), (Gap, 1)),
        (typed("c/d", by(1, 3, 2)), (OtherForm, 0)),
        (Terms { order: b"5", ..by(1, 3, 1) }, (Added, 1)),
        (Terms { order: b"5", ..by(1, 3, 0) }, (Repeated, 1)),
        (Terms { order: b"5", ..by(1, 3, 2) }, (OutOfOrder, 1)),
        (by(2, 0, 0), (Added, 0)),
        (by(1, 4, 1), (EpochBegunLate, 1)),
        (by(1, 4, 0), (Added, 0)),
        (closing(Terms { count: 0, ..by(1, 4, 1) }), (Added, 1)),
        (closing(Terms { count: 0, ..by(1, 4, 1) }), (Repeated, 1)),
        (closing(Terms { count: 0, ..by(1, 4, 2) }), (IsClosed, 1)),
        (by(1, 3, 2), (StaleEpoch, 4)),
        (by(2, 0, 0), (Repeated, 0)),
        (by(2, 0, 5), (IsClosed, 0)),
    ] {
        assert_eq!(channel.told(terms.clone()), expected, "{terms:?}");
    }
    assert_eq!(channel.record.last, 4);
}

#[test]
fn one_producer_too_many_waits_until_another_has_long_been_idle() {
    let mut channel = Channel::of(streams());
    (0..MAX_PRODUCERS).for_each(|id| assert!(is_accepted(channel.verdict(by(id, 0, 0)))));
    channel.exists_at(1 + PRODUCER_PATIENCE);
    assert_eq!(channel.append(closing(by(MAX_PRODUCERS, 0, 0))), Err(Code::LimitReached));
    assert_eq!(channel.verdict(by(0, 0, 1)), Added);
    channel.exists_at(2 + PRODUCER_PATIENCE);
    assert_eq!(channel.verdict(by(MAX_PRODUCERS, 0, 0)), Added);
    assert_eq!([0, 1, 2].map(|id| channel.verdict(by(id, 0, 1))), [Repeated, StaleEpoch, Added]);
}

#[test]
fn a_forgotten_producer_s_repeat_is_not_stored_again() {
    let mut channel = Channel::of(streams());
    (0..MAX_PRODUCERS).for_each(|id| assert!(is_accepted(channel.verdict(by(id, 0, 0)))));
    channel.exists_at(2 + PRODUCER_PATIENCE);
    _ = channel.append(by(MAX_PRODUCERS, 0, 0));
    assert_eq!(channel.told(by(0, 0, 0)), (StaleEpoch, 0), "a repeat was taken as new");
    assert_eq!(
        [by(0, 1, 0), by(0, 1, 0), by(0, 0, 0)].map(|it| channel.verdict(it)),
        [Added, Repeated, StaleEpoch]
    );
}

#[test]
fn new_producers_begin_at_epoch_0_after_thousands_have_been_forgotten_and_those_stay_fenced() {
    let mut channel = Channel::of(streams());
    let hashed = |number: usize, epoch| {
        let id = xxhash_rust::xxh3::xxh3_128(&number.to_le_bytes()).to_le_bytes();
        Terms { producer: Some(Producer { id, epoch, ..Producer::default() }), ..some(1) }
    };
    for number in 0..3 * MAX_PRODUCERS {
        channel.exists_at(1 + (number / MAX_PRODUCERS) as u64 * (1 + PRODUCER_PATIENCE));
        assert!(is_accepted(channel.verdict(hashed(number, if number == 5 { 9 } else { 0 }))), "{number}");
    }
    for number in 0..2 * MAX_PRODUCERS {
        assert_eq!(channel.told(hashed(number, 0)), (StaleEpoch, 9));
    }
    assert_eq!(channel.verdict(hashed(5, 9)), StaleEpoch);
}

#[test]
fn an_entry_of_format_7_forgets_a_producer_as_it_did_then() {
    let mut channel = Channel::of(streams());
    let old = |id| Terms { is_of_format_7: true, ..by(id, 0, 0) };
    (0..MAX_PRODUCERS).for_each(|id| assert!(is_accepted(channel.verdict(old(id)))));
    channel.exists_at(2 + PRODUCER_PATIENCE);
    assert_eq!([MAX_PRODUCERS, 0].map(|id| channel.verdict(old(id))), [Added; 2]);
}

#[test]
fn a_producer_that_format_7_has_forgotten_stores_nothing_again_in_any_epoch() {
    let mut channel = Channel::of(streams());
    let epochs = [0, 7, 1_800_000_000_000_000, MAX_PRODUCER_NUMBER];
    for id in 0..MAX_PRODUCERS + epochs.len() {
        channel.exists_at(if id < MAX_PRODUCERS { 1 } else { 2 + PRODUCER_PATIENCE });
        let epoch = epochs.get(id).copied().unwrap_or(0);
        assert!(is_accepted(channel.verdict(Terms { is_of_format_7: true, ..by(id, epoch, 0) })));
    }
    let (verdict, above) = channel.told(by(0, 0, 0));
    assert_eq!(verdict, StaleEpoch, "a repeat was taken as new");
    // Neither a known producer's append nor a newcomer's ends the doubt, or moves the epoch.
    for accepted in [by(100, 0, 1), by(5_000, above + 1, 0), by(5_001, above + 1, 0)] {
        assert_eq!([accepted.clone(), accepted].map(|it| channel.verdict(it)), [Added, Repeated]);
        for (id, epoch) in epochs.into_iter().enumerate() {
            assert_eq!(channel.told(by(id, epoch, 0)), (StaleEpoch, above));
        }
    }
    assert_eq!(channel.told(by(epochs.len(), 0, 0)), (StaleEpoch, above), "format 8 has forgotten this one");
    assert_eq!([above + 1, 0].map(|epoch| channel.verdict(by(0, epoch, 0))), [Added, StaleEpoch]);
}

#[test]
fn a_stream_in_which_format_7_has_left_a_free_place_doubts_no_new_producer() {
    let mut channel = Channel::of(streams());
    for id in 1..MAX_PRODUCERS {
        assert!(is_accepted(channel.verdict(Terms { is_of_format_7: true, ..by(id, 0, 0) })));
    }
    channel.exists_at(2 + PRODUCER_PATIENCE);
    assert_eq!([5_000, 5_001].map(|id| channel.verdict(by(id, 0, 0))), [Added; 2]);
}

#[test]
fn limits_take_all_of_an_append_or_none_and_never_stop_a_close() {
    let mut channel = Channel::of(Topic { max_unread_messages: 5, ..with_group() });
    assert_eq!(channel.append(Terms { count: 6, ..by(1, 0, 0) }), Err(Code::LimitReached));
    assert_eq!(channel.verdict(some(3)), Created);
    assert_eq!(channel.append(closing(some(3))), Err(Code::LimitReached));
    assert_eq!([some(2), closing(some(0))].map(|terms| channel.verdict(terms)), [Added; 2]);

    let mut channel = Channel::of(Topic { max_unread_bytes: 25, ..with_group() });
    assert_eq!([some(2), some(2)].map(|terms| channel.verdict(terms)), [Created, Added]);
    assert_eq!(channel.append(some(1)), Err(Code::LimitReached));
    assert_eq!(channel.verdict(closing(some(0))), Added);
}

#[test]
fn without_groups_nothing_is_unread() {
    let mut channel = Channel::of(Topic { max_unread_messages: 1, ..streams() });
    assert_eq!((channel.verdict(some(9)), channel.send()), (Created, Ok(())));
    assert_eq!(channel.record.backlog.bytes(), 0);
}

#[test]
fn without_groups_the_limit_on_bytes_counts_what_is_held() {
    let mut channel = Channel::of(Topic { max_unread_bytes: 25, history: 100, ..streams() });
    assert_eq!(channel.verdict(some(2)), Created);
    assert!(channel.exists_at(60) && channel.verdict(some(1)) == Added);
    assert_eq!((channel.append(some(1)), channel.send()), (Err(Code::LimitReached), Err(Code::LimitReached)));
    // The first two have left the history.
    assert!(channel.exists_at(130) && channel.verdict(some(2)) == Added);
    assert_eq!(channel.append(some(1)), Err(Code::LimitReached));
    assert_eq!(channel.verdict(closing(some(0))), Added);
}

#[test]
fn a_ttl_slides_and_a_time_does_not_and_the_stats_knows_both() {
    let dies_at = |channel: &Channel| channel.record.stats_entry(channel.eras.topic()).unwrap().time;
    let mut channel = Channel::of(streams());
    channel.verdict(expiring(Expiry::Ttl(100), by(1, 0, 0)));
    assert!(channel.exists_at(101) && channel.record.renew_ttl(101) && !channel.record.renew_ttl(101));
    assert!(channel.exists_at(201) && channel.verdict(closing(some(0))) == Added);
    assert!(channel.exists_at(301) && channel.verdict(by(1, 0, 0)) == Repeated);
    assert_eq!(dies_at(&channel), 301);
    assert!(!channel.exists_at(302) && channel.record == Record::default());

    channel.verdict(expiring(Expiry::ExpiresAt(400), some(0)));
    assert!(channel.exists_at(400) && !channel.record.renew_ttl(400) && channel.send().is_ok());
    assert_eq!(dies_at(&channel), 400);
    assert!(!channel.exists_at(401));

    let mut channel = Channel::of(with_group());
    channel.verdict(expiring(Expiry::ExpiresAt(5_000), some(0)));
    assert!(channel.exists_at(1_001) && !channel.exists_at(1_002));
}

#[test]
fn no_expiry_takes_what_is_unread_or_suspended() {
    for expiry in [Expiry::Ttl(10), Expiry::ExpiresAt(10)] {
        let mut channel = Channel::of(with_group());
        channel.verdict(expiring(expiry, some(2)));
        channel.record.attach(HOLD.0, HOLD.1, HOLD.2, 1).unwrap();
        assert!(channel.exists_at(5_000));
        channel.record.commit(HOLD, channel.record.position(2), 5_000, 1).unwrap();
        channel.record.cursors[0].suspend(super::Requester::Operator, 6_000);
        assert!(channel.exists_at(5_999) && !channel.exists_at(6_000));
    }
}

proptest! {
    /// However they are repeated and shuffled, a producer's appends get in once each and in order.
    #[test]
    fn no_append_gets_in_twice(calls in prop::collection::vec((0..3usize, 0..3u64, 0..4u64, 0..3u64), 0..200)) {
        let (mut channel, mut accepted, mut messages) = (Channel::of(streams()), [const { Vec::new() }; 3], 0);
        for (id, epoch, seq, count) in calls {
            let (verdict, own) = (channel.verdict(Terms { count, ..by(id, epoch, seq) }), &mut accepted[id]);
            let last: Option<(u64, u64)> = own.last().copied();
            let is_next = last == Some((epoch, seq.wrapping_sub(1))) || seq == 0 && last < Some((epoch, 0));
            prop_assert_eq!(is_accepted(verdict), is_next);
            prop_assert!(verdict != Repeated || own.contains(&(epoch, seq)));
            if is_next {
                own.push((epoch, seq));
                messages += count;
            }
            prop_assert_eq!(channel.record.last, messages);
        }
    }

    #[test]
    fn a_damaged_record_with_extras_decodes_or_is_refused(at: prop::sample::Index, byte: u8, cut: bool) {
        let mut channel = Channel::of(with_group());
        channel.verdict(expiring(Expiry::Ttl(300), typed("a/b", Terms { order: b"1", ..by(1, 2, 0) })));
        let mut bytes = Vec::new();
        channel.record.encode(&mut bytes);
        let at = at.index(bytes.len());
        if cut { bytes.truncate(at) } else { bytes[at] = byte }
        if let Ok(mut record) = Record::decode(&bytes) {
            record.settle(&channel.eras, 9, |_| false);
        }
    }
}
