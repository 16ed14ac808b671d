//! Files, clocks, flawed histories and the report itself.

use std::fs;
use std::time::Duration;

use runnel_check::history::Outcome::{Ok, Unknown};
use runnel_check::history::*;
use runnel_check::{FileError, Promise, Report, Status, check, check_files};

use crate::story::*;

#[test]
fn what_nothing_tested_is_not_exercised() {
    assert_eq!(judge(|_| {}).promises(Status::NotExercised), Promise::ALL);
    assert_eq!(
        judge(|story| story.converse("a", 2)).promises(Status::Held),
        [Promise::Durable, Promise::Ordered]
    );
}

#[test]
fn the_clock_tolerance_makes_close_calls_concurrent() {
    plant(Promise::Durable, "commit was lost", |story, bug| {
        let tolerance = Duration::from_millis(if bug { 5 } else { 20 });
        story.events.push(Event::Header(Header::new(tolerance, Duration::ZERO, Duration::ZERO)));
        story.converse("a", 1);
        story.wait(10);
        story.inspect(at(0), at(1));
    });
}

#[test]
fn the_clock_tolerance_does_not_let_a_clients_own_later_commit_explain_a_gap() {
    let begin = |story: &mut Story| {
        let header = Header::new(Duration::from_millis(50), Duration::ZERO, Duration::ZERO);
        story.events.push(Event::Header(header));
        story.converse("a", 1);
        story.send(at(2));
        story.send(at(3));
    };
    plant(Promise::Ordered, "a hold skipped", |story, bug| {
        begin(story);
        if !bug {
            story.take("a", at(2));
        }
        story.take("a", at(3));
        story.commit("a", at(3), Ok(()));
    });
    // Another client's commit that seems to be as late may have come first.
    plant(Promise::Ordered, "a hold skipped", |story, bug| {
        begin(story);
        story.attach("b", at(1));
        story.take("a", at(3));
        story.commit(if bug { "a" } else { "b" }, at(2), Unknown);
    });
}

#[test]
fn a_line_written_ahead_gives_way_to_the_answer() {
    let report = judge(|story| {
        story.send_body(message(at(1)).body, Unknown).number = Some(1);
        story.send(at(1)).number = Some(1);
        story.inspect(at(0), at(2));
    });
    assert_eq!(report.promises(Status::Violated), [Promise::Inspect]);
}

#[test]
fn a_flawed_history_fails_and_blames_no_promise() {
    let cases: [(_, fn(&mut Story)); 10] = [
        ("no header", |story| _ = story.events.remove(0)),
        ("format", |story| {
            let header = Header::new(Duration::ZERO, Duration::ZERO, Duration::ZERO);
            story.events.push(Event::Header(Header { format: FORMAT + 1, ..header }))
        }),
        ("settings are not recorded", |story| _ = story.events.remove(1)),
        ("group is not in", |story| {
            story.events[1] = Event::Topic(Topic { groups: Vec::new(), ..Story::topic() })
        }),
        ("same body", |story| _ = story.send(at(1))),
        ("same id", |story| _ = story.attach("a", at(1))),
        ("same number", |story| (2..=3).for_each(|seq| story.send(at(seq)).number = Some(1))),
        ("attach is not recorded", |story| story.take("b", at(1))),
        ("ends before it starts", |story| story.send(at(2)).end = Time(0)),
        ("clocks", |story| {
            story.take("a", at(2));
            story.send(at(2));
        }),
    ];
    for (words, spoil) in cases {
        let report = judge(|story| {
            story.converse("a", 1);
            spoil(story);
        });
        assert!(!report.passed() && report.flaws[0].what.contains(words), "{words}: {report}");
        assert_eq!(report.promises(Status::Violated), []);
    }
}

#[test]
fn files_from_many_threads_give_the_report_that_memory_gives() {
    let mut story = Story::new();
    story.converse("a", 500);
    story.commit("a", at(501), Ok(()));
    let Event::Header(header) = story.events[0] else { unreachable!() };
    story.events.push(Event::Header(header));

    let folder = tempfile::tempdir().unwrap();
    let paths = ["one", "two"].map(|name| folder.path().join(name));
    let writers = paths.each_ref().map(|path| Writer::create(path, header).unwrap());
    std::thread::scope(|scope| {
        for (place, share) in story.events[1..story.events.len() - 1].chunks(100).enumerate() {
            let writer = &writers[place % 2];
            scope.spawn(move || share.iter().for_each(|event| writer.record(event)));
        }
    });
    writers.iter().for_each(|writer| writer.flush().unwrap());

    let report = check(&story.events);
    assert_eq!(report.promises(Status::Violated), [Promise::PositionsAdvance]);
    assert_eq!(check_files(&paths).unwrap(), report);
    let joined = folder.path().join("joined");
    fs::write(&joined, paths.map(|path| fs::read(path).unwrap()).concat()).unwrap();
    assert_eq!(check_files(&[joined]).unwrap(), report);
    assert_eq!(serde_json::from_value::<Report>(serde_json::to_value(&report).unwrap()).unwrap(), report);
}

#[test]
fn only_a_last_line_may_be_cut_short() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("history");
    let header = serde_json::to_string(&Story::new().events[0]).unwrap();
    fs::write(&path, format!("{header}\n\n{{\"healed\":{{\"at")).unwrap();
    assert!(check_files(&[&path]).unwrap().passed());
    fs::write(&path, format!("{header}\n\n{{\"healed\":{{\"at\n{header}\n")).unwrap();
    assert!(matches!(check_files(&[&path]), Err(FileError::Malformed { line: 3, .. })));
}

#[cfg(target_os = "linux")]
#[test]
fn a_failed_write_is_reported_by_flush() {
    let Event::Header(header) = Story::new().events[0] else { unreachable!() };
    let writer = Writer::create("/dev/full", header).unwrap();
    (0..100_000).for_each(|at| writer.record(&Event::Healed { at: Time(at) }));
    assert!(writer.flush().is_err());
}

#[test]
fn the_documented_history_gives_the_documented_report() {
    let page = include_str!("../../../../docs/internals/history.md");
    let block =
        |language: &str| page.split(&format!("```{language}\n")).nth(1).unwrap().split("```").next().unwrap();
    let events: Vec<Event> = block("json").lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!(check(&events).to_string(), block("text").trim_end());
}
