use proptest::prelude::*;
use serde_json::{Value, json};

use super::original::UnclearSkip;
use super::*;
use crate::json::Object;

fn message(seq: u64, body: impl ToString) -> Message {
    Message {
        position: Some(Position::new(1, seq)),
        time: seq,
        body: body.to_string().into(),
        headers: Vec::new(),
    }
}

fn add(transcript: &mut Transcript, record: impl ToString) -> Message {
    let message = message(transcript.position.seq + 1, record);
    transcript.apply(&message);
    message
}

fn replay(records: impl IntoIterator<Item = impl ToString>) -> Transcript {
    let mut transcript = Transcript::new(1);
    records.into_iter().for_each(|record| drop(add(&mut transcript, record)));
    transcript
}

fn parsed(json: &str) -> Value {
    serde_json::from_str(json).unwrap()
}

/// The Python library and the broker of 4c8de10f wrote these records, and that library read these turns from them.
#[test]
fn a_conversation_that_4c8de10f_stored_means_the_same() {
    let transcript = replay(include_str!("stored/4c8de10f.records.jsonl").lines());
    let shown = transcript.turns.values().map(|turn| {
        let text = &parsed(&Object::default().with_text_of(turn.answer.parts()).finish())["text"];
        json!([
            turn.id,
            parsed(turn.content.get()),
            turn.status,
            text,
            turn.attempt,
            turn.resumed,
            turn.until
        ])
    });
    let fields = ["id", "content", "status", "text", "attempt", "resumed", "until"];
    let expected = include_str!("stored/4c8de10f.turns.jsonl").lines().map(parsed);
    assert_eq!(
        Vec::from_iter(shown),
        Vec::from_iter(expected.map(|turn| json!(fields.map(|name| &turn[name]))))
    );
}

#[test]
fn the_first_reply_in_time_counts_and_a_start_without_one_is_a_timeout() {
    let waits = |name: &str, until: u64| {
        let end = json!({"type": "end", "id": "a", "status": "waiting", "until": until, "wait": {"name": name, "prompt": 0}});
        [json!({"type": "start", "id": "a", "epoch": 1}), end]
    };
    let reply = |name: &str, value: u64| json!({"type": "reply", "id": "a", "name": name, "value": value});
    let records = [
        &[json!({"type": "message", "id": "a"}), reply("answered", 1)][..],
        &waits("answered", 99),
        &[reply("late", 2), reply("answered", 3), reply("answered", 4)],
        &waits("late", 10),
        &[reply("late", 5)],
        &waits("ignored", 99),
        &waits("open", 99),
    ];
    let replies = json!(replay(records.concat()).current().unwrap().replies);
    assert_eq!(replies, json!({"answered": 3, "late": null, "ignored": null}));
}

#[test]
fn the_pieces_of_a_worker_that_died_are_dropped() {
    let transcript = replay([
        json!({"type": "message", "id": "a"}),
        json!({"type": "start", "id": "a", "epoch": 1, "text": "kept "}),
        json!({"type": "piece", "index": 0, "text": "dead "}),
        json!({"type": "piece", "index": 1, "text": "dead "}),
        json!({"type": "piece", "index": 0, "text": "new"}),
        json!({"type": "end", "id": "a", "status": "completed", "keeps": true, "pieces": 1}),
    ]);
    assert_eq!(transcript.turns[&1].answer.parts(), [Part::parse(r#""kept new""#).unwrap()]);
}

#[test]
fn a_half_imported_turn_that_is_ended_otherwise_is_as_if_never_stored() {
    let half = json!({"type": "message", "id": "half", "importing": true});
    let sent = |interrupt: bool| json!({"type": "message", "id": "sent", "interrupt": interrupt});
    let end = |id: &str, status: &str| json!({"type": "end", "id": id, "status": status});
    let start = |epoch: u64| json!({"type": "start", "id": "half", "epoch": epoch});
    let mut whole = end("half", "completed");
    whole["imported"] = json!({"attempt": 1, "created_at": 1, "ended_at": 2});
    for ending in [
        vec![sent(false), end("half", "failed")],
        vec![sent(true)],
        vec![json!({"type": "stop", "id": null}), sent(false)],
        vec![json!({"type": "skip", "seq": 1}), sent(false)],
        vec![start(IMPORT_EPOCH), sent(true), end("half", "interrupted")],
    ] {
        let repeat = [end("sent", "completed"), half.clone(), whole.clone()];
        let transcript = replay([half.clone()].iter().chain(&ending).chain(&repeat));
        let shown = transcript.turns.values().map(|it| (&*it.id, it.parent.as_deref(), it.status));
        let expected = [("sent", None, Status::Completed), ("half", Some("sent"), Status::Completed)];
        assert_eq!(Vec::from_iter(shown), expected, "{ending:?}");
    }
    assert_eq!(replay([half, start(1), end("half", "completed")]).turns.len(), 1);
}

#[test]
fn an_unchecked_message_interrupts_and_ends_at_once_until_a_record_defers_that() {
    for defers in [false, true] {
        let mut transcript = replay([
            json!({"type": "message", "id": "a", "checked": true, "defers": defers}),
            json!({"type": "message", "id": "b", "interrupt": true}),
            json!({"type": "stop", "id": "b"}),
        ]);
        let counts = (transcript.unfinished().count(), transcript.deferred_interrupts().count());
        assert_eq!(counts, if defers { (2, 1) } else { (0, 0) });
        add(&mut transcript, json!({"type": "interrupt", "id": "b"}));
        assert_eq!(transcript.turns[&1].status, Status::Interrupted);
        add(&mut transcript, json!({"type": "start", "id": "b", "epoch": 1}));
        assert_eq!(transcript.turns[&2].attempt, 0);
    }
}

/// A conversation of life 1 whose first three records are trimmed, copied at time 1,000 into a channel of this life.
/// Each of the turns `a` to `e` is at its place in the alphabet, and `trim` is behind them. Gives the failed turns.
fn failed_in_copy(life: u64, later: &[Value]) -> Vec<String> {
    try_copy(life, later).unwrap()
}

fn try_copy(life: u64, later: &[Value]) -> Result<Vec<String>, UnclearSkip> {
    let mut start = replay(["wake"; 3].map(|kind| json!({"type": kind}))).cut();
    start.behind = Some(8);
    let asked = ["a", "b", "c", "d", "e"].map(|id| json!({"type": "message", "id": id}).to_string());
    let bodies =
        asked.into_iter().chain([start.to_record("trim").finish()]).chain(later.iter().map(Value::to_string));
    let records = Vec::from_iter(bodies.zip(1..).map(|(it, seq)| Message {
        position: Some(Position::new(life, seq)),
        time: 1_000,
        ..message(seq, it)
    }));
    let mut copy = Transcript::new(life);
    copy.summary.original = Original::find_in(&records, records.len(), u64::MAX)?;
    records.iter().for_each(|record| drop(copy.apply(record)));
    Ok(copy.turns.values().filter(|turn| turn.status == Status::Failed).map(|turn| turn.id.clone()).collect())
}

#[test]
fn a_skip_in_a_copy_of_the_same_life_is_known_by_its_time_or_its_id() {
    let skip = |seq: u64, time: u64, behind: u64| json!({"type": "skip", "seq": seq, "life": 1, "time": time, "behind": behind});
    assert_eq!(failed_in_copy(1, &[skip(3, 9, 9), skip(4, 9, 10)]), ["a"]);
    assert_eq!(failed_in_copy(1, &[skip(4, 1_000, 6)]), ["d"]);
    // This one was copied in the very millisecond in which it was stored.
    assert_eq!(failed_in_copy(1, &[skip(4, 1_000, 9)]), ["a"]);
    let of_library = json!({"type": "skip", "seq": 4, "id": "a"});
    assert_eq!(failed_in_copy(1, &[of_library.clone(), of_library]), ["a"]);
}

#[test]
fn an_old_skip_is_a_copied_one_only_if_the_turn_of_its_number_has_run_since() {
    let (skip, start) = (json!({"type": "skip", "seq": 1}), json!({"type": "start", "id": "a", "epoch": 1}));
    let end = json!({"type": "end", "id": "a", "status": "completed"});
    assert_eq!(failed_in_copy(2, &[skip.clone(), start.clone(), end.clone()]), [""; 0]);
    assert_eq!(failed_in_copy(2, &[skip.clone(), start]), ["a"]);
    assert_eq!(failed_in_copy(2, &[skip, end]), ["a"]);
}

#[test]
fn a_copy_s_own_skip_keeps_its_turn_in_a_second_copy_or_that_is_refused() {
    let of_first_copy =
        |life: u64| [json!({"type": "skip", "seq": 1, "life": life, "time": 500, "behind": 6})];
    assert_eq!(failed_in_copy(1, &of_first_copy(2)), ["a"]);
    assert_eq!(
        [1, 2].map(|life| try_copy(life, &of_first_copy(1))),
        [Err(UnclearSkip(7)), Err(UnclearSkip(7))]
    );
}

/// Mostly what real writers would store next, and sometimes nonsense.
fn next_record(transcript: &Transcript, kind: u8, number: u64) -> String {
    let (id, count) = (transcript.current().map(|turn| &turn.id), transcript.summary.count);
    let record = match kind {
        0..6 => {
            json!({"type": "message", "id": count.to_string(), "content": "?", "interrupt": number < 20, "importing": number % 25 == 24})
        }
        6 => json!({"type": "message", "id": count.saturating_sub(number).to_string(), "parent": null}),
        7..9 => json!({"type": "start", "id": id, "epoch": number}),
        19.. => json!({"type": "start", "id": id, "epoch": number, "content": "?"}),
        9..15 => {
            json!({"type": "end", "id": id, "status": if number < 30 { "postponed" } else { "completed" }, "text": "!"})
        }
        15 => json!({"type": "stop", "id": null, "unstopped": true, "key": number.to_string()}),
        16 if number < 100 => json!({"type": "duplicate", "id": id, "previous": "earlier"}),
        16 => json!({"type": "stop", "id": count.saturating_sub(number % 3).to_string()}),
        17 => json!({"type": "skip", "seq": transcript.position.seq.saturating_sub(number % 4)}),
        _ if number < 3 => json!({"type": "wake", "defers": true}),
        _ if number < 30 => json!({"type": "interrupt", "id": count.saturating_sub(1).to_string()}),
        _ if number < 60 => {
            json!({"type": "start", "id": format!("carried {count}"), "epoch": 1, "content": "?"})
        }
        _ => return transcript.checkpoint().map_or("[".into(), |it| it.to_record("checkpoint").finish()),
    };
    record.to_string()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn a_reader_from_any_checkpoint_agrees_with_one_from_the_start(
        steps in prop::collection::vec((0..19_u8, 0..300_u64), 0..2_500),
    ) {
        let (mut whole, mut records) = (Transcript::new(1), Vec::new());
        for (kind, number) in steps {
            let record = next_record(&whole, kind, number);
            records.push(add(&mut whole, record));
        }
        for checkpoint in records.iter().filter_map(Checkpoint::find_in).step_by(7) {
            let first = checkpoint.first();
            let mut late = Transcript::restore(checkpoint);
            records.iter().for_each(|record| drop(late.apply(record)));
            prop_assert_eq!((&late.summary, &late.unfinished), (&whole.summary, &whole.unfinished));
            prop_assert!(late.turns.iter().eq(whole.turns.range(first..)));
        }
    }

    #[test]
    fn a_reader_from_any_cut_has_the_same_turns_as_one_from_the_start(
        steps in prop::collection::vec((0..50_u8, 0..300_u64), 0..400), cutoff in 0..400_u64,
    ) {
        let (mut whole, mut records) = (Transcript::new(1), Vec::new());
        for (kind, number) in steps {
            let record = next_record(&whole, kind, number);
            records.push(add(&mut whole, record));
        }
        let (mut cuts, mut past) = (Cuts::new(Cutoff::Time(cutoff), &whole), Transcript::new(1));
        _ = records.iter().all(|record| cuts.take(&mut past, record));
        let is_old = |turn: &&Arc<Turn>| turn.ended_at.is_some_and(|time| time <= cutoff);
        let (old, taken) = (whole.turns.values().take_while(is_old).count(), cuts.best().map_or(0, |cut| cut.turns));
        // A duplicate holds up the turns behind it until it is dropped.
        prop_assert!(cuts.falls_short() == (taken < old) || whole.summary.duplicates > 0);
        let Some(cut) = cuts.best() else { return Ok(()) };
        let (mut past, before) = (Transcript::new(1), whole.turns.len());
        records[..cut.through as usize].iter().for_each(|record| drop(past.apply(record)));
        records.push(add(&mut whole, past.cut().to_record("trim").finish()));
        let mut late = Transcript::restore(Checkpoint::find_in(records.last().unwrap()).unwrap());
        records.iter().for_each(|record| drop(late.apply(record)));
        prop_assert_eq!((&late.summary, &late.turns), (&whole.summary, &whole.turns));
        prop_assert_eq!(late.first(), cut.through + 1);
        prop_assert!(late.is_whole() && cut.through <= cutoff && late.turns.len() == before - cut.turns);
    }
}

proptest! {
    // Few cases have a carried turn behind one that has ended in the queue.
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn a_copy_of_a_trimmed_conversation_has_its_turns(
        steps in prop::collection::vec((0..40_u8, 0..300_u64), 0..300), trimmed_at in 0..300_usize, cutoff in 0..100_u64,
        life in 1..3_u64,
    ) {
        let (mut original, mut records) = (Transcript::new(1), Vec::new());
        for (index, (kind, number)) in steps.into_iter().enumerate() {
            let (mut cuts, mut past) = (Cuts::new(Cutoff::Time(cutoff), &original), Transcript::new(1));
            _ = index == trimmed_at && records.iter().all(|record| cuts.take(&mut past, record));
            let record = match (cuts.best(), kind) {
                (Some(cut), _) => {
                    let mut start = replay(records[..cut.through as usize].iter().map(|it| str::from_utf8(&it.body).unwrap())).cut();
                    start.behind = Some(original.position.seq);
                    start.to_record("trim").finish()
                }
                (_, 17 | 18) => {
                    let seq = original.current().map_or(1, |turn| turn.seq) + number % 4;
                    json!({"type": "skip", "seq": seq, "life": 1, "time": original.position.seq + 1, "behind": original.position.seq}).to_string()
                }
                (_, 6 | 15) => next_record(&original, kind, number % 5),
                (_, 16) => next_record(&original, kind, number + 100),
                _ => next_record(&original, kind, number),
            };
            records.push(add(&mut original, record));
        }
        // The copy is stored later, perhaps in the same life.
        let kept = records.drain(original.first() as usize - 1..).zip(1..);
        let records = Vec::from_iter(kept.map(|(it, seq)| Message { position: Some(Position::new(life, seq)), time: it.time + 1_000, ..it }));
        let mut copy = Transcript::new(life);
        copy.summary.original = Original::find_in(&records, records.len(), u64::MAX).unwrap();
        records.iter().for_each(|record| drop(copy.apply(record)));
        let shown = |it: &Transcript, lag: u64| {
            Vec::from_iter(it.turns.values().map(|it| (it.id.clone(), it.status, it.halt, it.ended_at.map(|time| time - lag))))
        };
        prop_assert_eq!(shown(&copy, 1_000), shown(&original, 0));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn an_answer_s_pieces_fit_and_add_up_to_it(
        chunks in prop::collection::vec((0..4, "[a\"\\\\é😀\u{1}]{0,60}"), 0..30), marked_at in 0..30_usize, room in 60..200_usize,
    ) {
        let (mut answer, mut copy) = (Answer::default(), Answer::default());
        for (index, (kind, text)) in chunks.into_iter().enumerate() {
            if index == marked_at {
                copy = answer.clone();
            }
            let chunk = match kind {
                0 => json!({"type": "tool_call", "id": index}),
                1 => json!({"type": "reasoning", "text": text}),
                _ => json!(text),
            };
            answer.push(Part::parse(&chunk.to_string()).unwrap());
        }
        for piece in answer.pieces_since(copy.mark(), room) {
            let record = Object::default().with_answer(&piece).finish();
            prop_assert!(record.len() <= room + 12);
            Part::all_in(&Fields::of(&record)).into_iter().for_each(|part| _ = copy.push(part));
        }
        prop_assert_eq!(copy, answer);
    }
}

#[test]
fn a_turn_that_waits_only_for_slow_or_absent_clocks_is_suspended_for_a_minute_at_a_time() {
    let transcript = replay([json!({"type": "message", "id": "a", "content": "hello"})]);
    let turn = Turn { until: Some(900_000), is_time_of_day: true, ..transcript.current().unwrap().clone() };
    let suspension = |(time, lead)| turn.suspension(turn::Moment { time, lead, put_off: 0 });
    let moments = [(100_000, 0), (100_000, 1 << 40), (950_000, 1 << 40), (950_000, 55_000), (950_000, 0)];
    assert_eq!(moments.map(suspension), [800_000, 800_000, 60_000, 5_000, 0]);
}
