//! Stories about one record, in `stories/`. `UPDATE_GOLDENFILES=1 cargo test` writes their outputs anew.

use std::error::Error;

use goldenscript::{Argument, Command};
use proptest::prelude::*;
use runnel_proto::wire::form::Expiry;
use runnel_proto::wire::{Form, Group, Topic};
use runnel_proto::{Code, NEVER, Token};

use super::{Era, Eras, Extent, NO_SESSION, Record, Requester, Terms};
use crate::ids::{GroupId, SessionId};
use crate::message::{Address, Location};

const SESSION: SessionId = SessionId(1);

fn topic(idle: u64, history: u64, groups: u32) -> Topic {
    let groups = (1..=groups).map(|id| Group { id, name: id.to_string() }).collect();
    Topic { idle, history, groups, backoff: 10, max_backoff: 25, max_attempts: 4, ..Topic::default() }
}

/// A record as a shard keeps it: encoded, and settled only when it is used.
#[derive(Clone)]
struct Shard {
    eras: Eras,
    bytes: Vec<u8>,
    now: u64,
    lives: u64,
    tokens: u64,
}

impl Shard {
    fn new() -> Shard {
        Shard { eras: Eras::new(topic(100, 40, 1), 0), bytes: Vec::new(), now: 1, lives: 0, tokens: 0 }
    }

    fn record(&self) -> Record {
        let mut record = Record::decode(&self.bytes).unwrap();
        record.settle(&self.eras, self.now, |_| true);
        record
    }

    fn store(&mut self, record: &Record) {
        self.bytes.clear();
        if !record.is_vacant() {
            let mut record = record.clone();
            record.follow(self.eras.present().lead.unwrap_or_default());
            record.encode(&mut self.bytes);
            assert_eq!(Record::decode(&self.bytes), Ok(record));
        }
    }

    fn act(&mut self, verb: &str, [a, b, c]: [u64; 3]) -> Result<(), Code> {
        let (mut record, settings, now) = (self.record(), self.eras.topic().clone(), self.now);
        let session = if record.leased(GroupId(1), Token(a)).is_ok() { NO_SESSION } else { SESSION };
        let hold = (GroupId(1), Token(a), session);
        match verb {
            "at" => self.now = a,
            "settings" => self.eras.change(&topic(a, b, c as u32), now),
            "send" => drop(record.send(
                &settings,
                (now, now),
                Location { address: Address(now), length: 9 },
                &mut self.lives,
            )?),
            "create" => {
                let expiry = Some(if b % 2 == 0 { Expiry::Ttl(a) } else { Expiry::ExpiresAt(now + a) });
                let terms = Terms { form: Form { expiry, ..Form::default() }, ..Terms::default() };
                record.accept(&terms, &settings, (now, now), &mut self.lives)?;
            }
            "attach" => {
                self.tokens += 1;
                record.attach(GroupId(1), Token(self.tokens), SESSION, now)?;
            }
            "lease" => {
                self.tokens += 1;
                record.lease(GroupId(1), Token(self.tokens), a as u32, now)?;
            }
            "renew" => record.renew(hold.0, hold.1, now, b).then_some(()).ok_or(Code::HoldLost)?,
            "borrow" => {
                record.borrow((GroupId(1), Token(self.tokens + 1), SESSION), Token(a), 9, now)?;
                self.tokens += 1;
            }
            "commit" => record.commit(hold, runnel_proto::Position::new(b, c), now, self.lives)?,
            "suspend" => record.check_fencing_token(hold.0, hold.1, hold.2)?.suspend(Requester::Holder, b),
            "operator_suspend" => record.cursors[0].suspend(Requester::Operator, a),
            "suspend_all" => record.cursors.iter_mut().for_each(|it| it.suspend_with_every_group(a)),
            "suspend_all_until" => record.cursors.iter_mut().for_each(|it| {
                it.suspend_with_every_group(a);
                it.note_time_of_day(Requester::Operator, a);
            }),
            "operator_resume" => record.cursors[0].resume(Requester::Operator)?,
            "resume" => record.check_fencing_token(hold.0, hold.1, hold.2)?.resume(Requester::Holder)?,
            "fail" => drop(record.fail(hold, "", super::FailCause::Message, &settings, now)?),
            "abandon" => record
                .abandon(hold.0, hold.1, super::Death { lasted: b as u32, jitter: 0 }, &settings, now)
                .then_some(())
                .ok_or(Code::HoldLost)?,
            "abandon_in_format_7" => {
                let death =
                    super::format7::Death { evidence: super::format7::Evidence::Certain, overrun: None };
                record
                    .count_death_of_format_7((hold.0, hold.1), death, &settings, now)
                    .then_some(())
                    .ok_or(Code::HoldLost)?
            }
            "skip" => record.skip(GroupId(1), runnel_proto::Position::new(a, b), now)?,
            "delete" => record.delete(a == 1)?,
            other => panic!("no such verb as {other}"),
        }
        if !matches!(verb, "at" | "settings") {
            self.store(&record);
        }
        Ok(())
    }
}

impl Shard {
    /// Makes one of 24 kinds of change, to a group that `a` picks. A group that it adds has the id `new_group`.
    fn act_at_random(&mut self, kind: u8, a: u64, b: u64, new_group: u32) -> Result<(), Code> {
        let (mut record, mut settings, now) = (self.record(), self.eras.topic().clone(), self.now);
        let place = a as usize % record.cursors.len().max(1);
        let cursor = record.cursors.get(place).copied().unwrap_or_default();
        let (hold, next_token) = ((cursor.group, cursor.token(), cursor.session()), Token(self.tokens + 1));
        self.tokens += 1;
        match kind {
            0 => self.now += a,
            1 => self.now += 30 * a * (b % 2),
            2 => (settings.idle, settings.history) = (4 * a, 4 * b),
            3 => settings.max_unread_bytes = 40 * a,
            4 | 5 => settings.groups.push(Group { id: new_group, name: String::new() }),
            6..=8 => settings.groups.retain(|group| group.id != cursor.group.0),
            9..=11 => {
                for number in 0..=a % 30 {
                    let location = Location { address: Address(now), length: 1 + (number * b % 7) as u32 };
                    record.send(&settings, (now, now), location, &mut self.lives)?;
                }
            }
            12 | 13 => record.attach(cursor.group, next_token, SESSION, now)?,
            14 => record.lease(cursor.group, next_token, b as u32, now)?,
            15 => record.borrow((cursor.group, next_token, SESSION), cursor.token(), b, now)?,
            16 | 17 => record.commit(hold, record.position(record.last * b / 80), now, self.lives)?,
            18 if b.is_multiple_of(2) => {
                record.cursors.iter_mut().for_each(|it| it.suspend_with_every_group(now + 1 + 9 * b))
            }
            18 => {
                record.check_fencing_token(hold.0, hold.1, hold.2)?.suspend(Requester::Operator, now + 1 + b)
            }
            19 => drop(record.fail(hold, "it broke", super::FailCause::Message, &settings, now)?),
            20 => drop(record.abandon(
                hold.0,
                hold.1,
                super::Death { lasted: 1_000 * (now as u32 % 2), jitter: now as u8 },
                &settings,
                now,
            )),
            21 => record.skip(cursor.group, record.position(cursor.committed + 1), now)?,
            22 => record.delete(b.is_multiple_of(2))?,
            _ => {
                let form = Form { expiry: Some(Expiry::Ttl(a)), abandon_after: b, ..Form::default() };
                record.accept(&Terms { form, ..Terms::default() }, &settings, (now, now), &mut self.lives)?;
            }
        }
        if kind <= 8 {
            self.eras.change(&settings, now);
        } else {
            record.is_uncounted = false;
            self.bytes.clear();
            if !record.is_vacant() {
                record.encode(&mut self.bytes);
            }
        }
        Ok(())
    }
}

impl goldenscript::Runner for Shard {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &goldenscript::Context) -> Result<String, Box<dyn Error>> {
        let mut numbers = [0; 3];
        for (number, argument) in numbers.iter_mut().zip(&command.args) {
            let Argument::Positional(value) = argument else { return Err("arguments have no names".into()) };
            *number = value.parse()?;
        }
        if let Err(code) = self.act(&command.name, numbers) {
            return Ok(format!("{}: {}", command.name, code.as_str_name()));
        }
        let record = self.record();
        let mut line = match record.life {
            0 => format!("{}: no channel", command.name),
            life => format!("{}: life {life} holds {:?}", command.name, record.first()..record.last + 1),
        };
        for cursor in &record.cursors {
            line += &format!(", group {} at {}", cursor.group, cursor.committed);
            if let Some(lease) = cursor.lease() {
                line += &format!(" leased as {} until {}", cursor.token(), lease.lapses_at);
            }
            line += &match cursor.open_at() {
                0 => String::new(),
                runnel_proto::NEVER => " parked".into(),
                time => format!(" paused until {time}"),
            };
        }
        Ok(line)
    }
}

#[test]
fn stories() {
    for story in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src/channel/stories")).unwrap() {
        goldenscript::run(&mut Shard::new(), story.unwrap().path()).unwrap();
    }
}

#[test]
fn a_borrow_is_refused_if_the_channel_was_attached_read_or_paused_since_the_offer() {
    let borrow_after = |steps: &[(&str, [u64; 3])], offered| {
        let mut shard = Shard::new();
        for (verb, arguments) in [("send", [0; 3]), ("attach", [0; 3])].iter().chain(steps) {
            shard.act(verb, *arguments).unwrap();
        }
        shard.act("borrow", [offered, 0, 0])
    };
    assert_eq!(borrow_after(&[], 1), Ok(()));
    assert_eq!(borrow_after(&[("attach", [0; 3])], 1), Err(Code::NotAvailable));
    assert_eq!(borrow_after(&[("commit", [1, 1, 1])], 1), Err(Code::NotAvailable));
    assert_eq!(borrow_after(&[("suspend", [1, 50, 0])], 1), Err(Code::NotAvailable));
}

#[test]
fn a_late_recall_does_not_end_the_next_loan() {
    let mut shard = Shard::new();
    for (verb, offered) in [("send", 0), ("borrow", 0), ("borrow", 1)] {
        shard.act(verb, [offered, 0, 0]).unwrap();
    }
    let mut record = shard.record();
    record.recall(GroupId(1), Token(1));
    assert_eq!(record.cursors[0].token(), Token(2));
    record.recall(GroupId(1), Token(2));
    assert_eq!(record.cursors[0].token(), Token(0));
}

#[test]
fn a_split_stamp_takes_neither_an_unread_message_nor_one_of_another_life() {
    let mut shard = Shard::new();
    shard.act("settings", [NEVER, NEVER, 1]).unwrap();
    for time in [10, 20, 30, 1_000] {
        shard.now = time;
        shard.act("send", [0; 3]).unwrap();
    }
    for (verb, numbers) in [("attach", [0; 3]), ("commit", [1, 1, 1]), ("settings", [NEVER, 40, 1])] {
        shard.act(verb, numbers).unwrap();
    }
    let mut record = shard.record();
    assert_eq!(record.next_split(&shard.eras, shard.now, 0, shard.now), Some((1, 960)));
    assert!(!record.split_stamp(&shard.eras, runnel_proto::Position::new(2, 3), 959, Extent::default()));
    assert!(record.split_stamp(&shard.eras, record.position(3), 959, Extent::default()));
    shard.store(&record);
    assert_eq!(shard.record().first(), 2);
    shard.act("commit", [1, 1, 4]).unwrap();
    assert_eq!(shard.record().first(), 4);
}

#[test]
fn a_change_of_groups_takes_no_message_that_a_late_split_has_left() {
    let mut shard = Shard::new();
    shard.act("settings", [NEVER, NEVER, 0]).unwrap();
    for time in [10, 20, 30, 1_000] {
        shard.now = time;
        shard.act("send", [0; 3]).unwrap();
    }
    // The split is for the short history, and is applied under the next.
    for history in [40, 2_000] {
        shard.act("settings", [NEVER, history, 0]).unwrap();
    }
    let mut record = shard.record();
    assert!(record.split_stamp(&shard.eras, record.position(3), 30, Extent::default()));
    shard.store(&record);
    let first = shard.record().first();
    shard.act("settings", [NEVER, 2_000, 1]).unwrap();
    assert_eq!(shard.record().first(), first);
}

#[test]
fn the_age_of_what_is_unread_takes_in_the_messages_that_a_new_group_has_yet_to_read() {
    let oldest = |shard: &Shard| {
        let record = shard.record();
        assert_eq!(record.stats_entry(shard.eras.topic()).map(|it| it.time), record.backlog.since());
        record.backlog.since().unwrap()
    };
    for (history, unread, expected) in [(NEVER, 0, 10), (NEVER, 9, 10), (75, 0, 20), (75, 9, 20)] {
        let mut shard = Shard::new();
        shard.act("settings", [NEVER, history, 1]).unwrap();
        for time in [10, 20, 50, 60] {
            shard.now = time;
            shard.act("send", [0; 3]).unwrap();
        }
        for (verb, numbers) in [("attach", [0; 3]), ("commit", [1, 1, 4]), ("at", [100, 0, 0])] {
            shard.act(verb, numbers).unwrap();
        }
        (0..unread).for_each(|_| shard.act("send", [0; 3]).unwrap());
        shard.act("settings", [NEVER, history, 2]).unwrap();
        shard.store(&Record { is_uncounted: false, ..shard.record() });
        assert_eq!(oldest(&shard), expected);
        shard.act("send", [0; 3]).unwrap();
        shard.now = 900;
        assert_eq!(oldest(&shard), expected);
    }
}

#[test]
fn a_removed_group_leaves_no_failure_reason_behind() {
    let mut shard = Shard::new();
    for kind in [9, 12, 19, 6] {
        shard.act_at_random(kind, 0, 0, 2).unwrap();
    }
    // This requires that the record reads back as it is.
    shard.store(&shard.record());
}

#[test]
fn forgotten_eras_bring_no_expired_channel_back_and_take_no_unread_one() {
    for is_read in [true, false] {
        let mut shard = Shard::new();
        let commit = ("commit", [1, 1, u64::from(is_read)]);
        for (verb, numbers) in [("send", [0; 3]), ("attach", [0; 3]), commit, ("at", [500, 0, 0])] {
            shard.act(verb, numbers).unwrap();
        }
        shard.act("settings", [NEVER, NEVER, 1]).unwrap();
        shard.eras.forget_before(1);
        assert_eq!((shard.eras.count(), shard.record().exists()), (1, !is_read));
        assert!(shard.eras.changed_since(1), "the store must still ask about older messages");
    }
}

#[test]
fn forgotten_eras_bring_no_suspension_back_that_went_with_the_last_group_to_have_it() {
    let mut shard = Shard::new();
    shard.act("settings", [100, 40, 2]).unwrap();
    shard.act("suspend_all", [NEVER, 0, 0]).unwrap();
    shard.act("operator_resume", [0; 3]).unwrap();
    shard.act("settings", [100, 40, 1]).unwrap();
    shard.act("settings", [100, 40, 0]).unwrap();
    let groups = vec![Group { id: 3, name: "3".into() }];
    shard.eras.change(&Topic { groups, ..topic(100, 40, 0) }, shard.now);
    assert!(shard.record().is_vacant());
    shard.eras.forget_before(shard.eras.number());
    assert!(shard.record().is_vacant());
}

#[test]
fn settings_that_change_back_and_forth_leave_few_eras() {
    let cycles = [
        vec![topic(100, 40, 1), topic(5_000, 9_000, 1)],
        vec![topic(NEVER, 40, 1), topic(100, NEVER, 1)],
        vec![topic(100, 40, 1), topic(100, 40, 2)],
        vec![topic(100, 40, 1), topic(NEVER, NEVER, 1), topic(7, 900, 1), topic(900, 7, 1)],
    ];
    for cycle in cycles {
        let mut eras = Eras::new(cycle[0].clone(), 0);
        for (now, topic) in (1..10_000).zip(cycle.iter().cycle()) {
            eras.change(topic, now);
            assert!(eras.all.len() <= 2 * cycle.len(), "{cycle:?} leaves {eras:?}");
        }
    }
}

proptest! {
    #[test]
    fn forgetting_eras_changes_no_record(steps in prop::collection::vec((0..22u8, 0..90u64, 0..90u64), 0..120)) {
        let (mut forgetful, mut mindful) = (Shard::new(), Shard::new());
        // Every record that was ever stored, as if its channel had lain dormant since.
        let mut dormant = Vec::new();
        for (kind, a, b) in steps {
            let (record, token, now) = (mindful.record(), mindful.tokens, mindful.now);
            let (verb, numbers) = match kind {
                0..=2 => ("at", [now + a, 0, 0]),
                3 | 4 => ("send", [0; 3]),
                5 => ("attach", [0; 3]),
                6 | 7 => ("commit", [token, record.life, record.last.saturating_sub(a % 2)]),
                8 if b % 2 == 0 => ("suspend_all", [now + 1 + 9 * a, 0, 0]),
                8 => ("suspend", [token, now + a, 0]),
                9 => ("resume", [token, 0, 0]),
                15 | 16 => ("create", [a, b, 0]),
                17 | 18 => ("suspend_all_until", [now + 1 + a, 0, 0]),
                21 => {
                    let Era { topic, lead, .. } = mindful.eras.present().clone();
                    forgetful.eras.begin_era_after_leap(now, a);
                    mindful.eras.all.push(Era { from: now, topic, lead, leap: a, ..Era::default() });
                    ("at", [now + a, 0, 0])
                }
                19 | 20 => {
                    let lead = (a % 3 != 0).then_some(super::Lead { millis: a, shrinks_from: now * (b % 2) });
                    let topic = mindful.eras.topic().clone();
                    forgetful.eras.begin_era_with(topic.clone(), lead, now);
                    mindful.eras.all.push(Era { from: now, topic, lead, ..Era::default() });
                    ("at", [now, 0, 0])
                }
                _ => {
                    let long = |time| if time % 7 == 0 { NEVER } else { 2 * time };
                    let groups = if kind >= 13 { b as u32 % 4 } else { mindful.eras.topic().groups.len() as u32 };
                    let topic = topic(long(a), long(b), groups);
                    if topic != *mindful.eras.topic() {
                        forgetful.eras.change(&topic, now);
                        let lead = mindful.eras.present().lead;
                        mindful.eras.all.push(Era { from: now, topic, lead, ..Era::default() });
                    }
                    ("at", [now, 0, 0])
                }
            };
            prop_assert_eq!(forgetful.act(verb, numbers), mindful.act(verb, numbers));
            dormant.push(mindful.bytes.clone());
            for bytes in &dormant {
                let settled = |shard: &Shard| Shard { bytes: bytes.clone(), ..shard.clone() }.record();
                prop_assert_eq!(settled(&forgetful), settled(&mindful));
            }
        }
    }

    /// A recount writes only a record that is in use. Settings may change again before its eras are forgotten.
    #[test]
    fn forgetting_eras_after_a_recount_changes_no_record(steps in prop::collection::vec((0..24u8, 0..90u64, 0..90u64), 0..120)) {
        let (mut forgetful, mut mindful, mut recounted, mut last_group) = (Shard::new(), Shard::new(), 0, 1);
        for (kind, a, b) in steps {
            let (record, token, now) = (mindful.record(), mindful.tokens, mindful.now);
            let (verb, numbers) = match kind {
                0..=2 => ("at", [now + a, 0, 0]),
                3 => ("send", [0; 3]),
                4 => ("attach", [0; 3]),
                5 | 6 => ("commit", [token, record.life, record.last]),
                7 if b % 2 == 0 => ("suspend_all", [now + 1 + 9 * a, 0, 0]),
                7 => ("suspend", [token, now + a, 0]),
                8 => ("lease", [1 + a, 0, 0]),
                9 => ("create", [a, b, 0]),
                19 | 20 => ("suspend_all_until", [now + 1 + a, 0, 0]),
                23 => {
                    for shard in [&mut forgetful, &mut mindful] {
                        shard.eras.begin_era_after_leap(now, a);
                    }
                    ("at", [now + a, 0, 0])
                }
                21 | 22 => {
                    let lead = (a % 3 != 0).then_some(super::Lead { millis: 9 * a, shrinks_from: now * (b % 2) });
                    for shard in [&mut forgetful, &mut mindful] {
                        shard.eras.begin_era_with(shard.eras.topic().clone(), lead, now);
                    }
                    ("at", [now, 0, 0])
                }
                10 | 11 => {
                    recounted = forgetful.eras.number();
                    if record.is_uncounted {
                        for shard in [&mut forgetful, &mut mindful] {
                            shard.store(&Record { is_uncounted: false, ..shard.record() });
                        }
                    }
                    ("at", [now, 0, 0])
                }
                12 | 13 => {
                    forgetful.eras.forget_before(recounted);
                    ("at", [now, 0, 0])
                }
                _ => {
                    let long = |time| if time % 7 == 0 { NEVER } else { time };
                    let mut topic = Topic { idle: long(a), history: long(b), ..mindful.eras.topic().clone() };
                    if kind == 17 {
                        last_group += 1;
                        topic.groups.push(Group { id: last_group, name: last_group.to_string() });
                    } else if kind == 18 {
                        topic.groups.pop();
                    }
                    [&mut forgetful, &mut mindful].into_iter().for_each(|shard| shard.eras.change(&topic, now));
                    ("at", [now, 0, 0])
                }
            };
            prop_assert_eq!(forgetful.act(verb, numbers), mindful.act(verb, numbers));
            prop_assert_eq!(forgetful.record(), mindful.record());
        }
    }

    /// One replica may have dropped or rewritten a record at any moment at which another has not.
    #[test]
    fn settling_early_changes_no_later_answer(steps in prop::collection::vec((0..9u8, 0..90u64, 0..90u64), 0..120)) {
        let (mut lazy, mut eager) = (Shard::new(), Shard::new());
        for (kind, a, b) in steps {
            let (record, token) = (lazy.record(), lazy.tokens);
            let (verb, numbers) = match kind {
                0 | 1 => ("at", [lazy.now + a, 0, 0]),
                2 | 3 => ("send", [0; 3]),
                4 => ("settings", [a, b, 1 + b % 2]),
                5 => ("attach", [0; 3]),
                6 => ("commit", [token, record.life, record.last.saturating_sub(a % 2)]),
                8 => ("create", [a, b, 0]),
                _ => ("suspend", [token, lazy.now + a, 0]),
            };
            prop_assert_eq!(lazy.act(verb, numbers), eager.act(verb, numbers));
            eager.store(&eager.record());
            prop_assert_eq!(lazy.record(), eager.record());
            let after = lazy.record();
            prop_assert!(after.life != record.life || after.first() >= record.first(), "a message came back");
        }
    }

    /// The same for every kind of change, with groups that come and go, uneven messages and a limit on their bytes.
    /// `dropping` only ever drops a vacant record, as compaction does.
    #[test]
    fn settling_at_any_extra_moments_changes_no_later_outcome_or_record(
        steps in prop::collection::vec((0..24u8, 0..90u64, 0..90u64, any::<bool>()), 0..200),
    ) {
        let mut shards = [Shard::new(), Shard::new(), Shard::new()];
        for (new_group, (kind, a, b, is_settled)) in (2..).zip(steps) {
            let outcomes = shards.each_mut().map(|shard| shard.act_at_random(kind, a, b, new_group));
            let [lazy, eager, dropping] = &mut shards;
            if is_settled {
                eager.store(&eager.record());
                if dropping.record().is_vacant() {
                    dropping.bytes.clear();
                }
            }
            prop_assert_eq!(outcomes, [outcomes[0]; 3]);
            prop_assert_eq!(lazy.record(), eager.record());
            prop_assert_eq!(lazy.record(), dropping.record());
        }
    }

    #[test]
    fn any_bytes_decode_or_are_refused(bytes in prop::collection::vec(prop_oneof![0..4u8, any::<u8>()], 0..60)) {
        if let Ok(mut record) = Record::decode(&bytes) {
            record.settle(&Eras::new(topic(5, 5, 1), 0), 9, |_| false);
        }
    }
}

#[test]
fn an_unmarked_suspension_follows_the_lead_once_times_of_day_have_been_marked() {
    let mut shard = Shard::new();
    let now = shard.now;
    shard.act("suspend_all", [now + 10, 0, 0]).unwrap();
    shard.eras.begin_era_marking_times(now);
    shard.eras.begin_era_with(
        shard.eras.topic().clone(),
        Some(super::Lead { millis: 50, shrinks_from: 0 }),
        now,
    );
    for (passed, is_suspended) in [(59, true), (60, false)] {
        shard.now = now + passed;
        assert_eq!(shard.record().is_suspended(), is_suspended);
    }
}
