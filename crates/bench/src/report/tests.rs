//! The figures that matter most, from runs whose waits are known.

use super::*;
use crate::audit::Timing;
use crate::measure::meter::Reading;
use crate::measure::{ClassId, NEVER_MS};
use crate::time::Schedule;

fn at(second: u64) -> Moment {
    Moment(1_000_000 * (1_000 + second))
}

/// A minute with 100 messages a second, each of which waits as many milliseconds as it is told.
fn run(wait: impl Fn(u64, u64) -> Option<u64>) -> Measurements {
    let mut run =
        Measurements { classes: vec!["all".into()], start: at(0), parts: 2, ..Measurements::default() };
    run.tally.begin(&Schedule { warm_up: at(0), start: at(0), end: at(60) }, 1);
    for (second, message) in (0..60).flat_map(|second| (0..100).map(move |message| (second, message))) {
        let timing = Timing { scheduled: at(second), bystander: message >= 50 };
        run.tally.count(at(second), |second| &mut second.offered);
        run.tally.begin_wait(ClassId(0), timing);
        if let Some(millis) = wait(second, message) {
            run.tally.end_wait(ClassId(0), timing, at(second) + Duration::from_millis(millis), false);
        }
    }
    run
}

#[track_caller]
fn assert_about(figure: Option<f64>, millis: f64) {
    assert!((millis..millis * 1.02).contains(&figure.unwrap()), "{figure:?} is not about {millis}");
}

#[test]
fn the_worst_window_shows_what_the_whole_run_hides_even_across_a_boundary() {
    let slow = |second, message| (second == 19 || second == 20) && message < 6;
    let report = Report::new(&run(|second, message| Some(if slow(second, message) { 900 } else { 10 })));
    assert_about(report.deliver_p99_ms, 10.0);
    assert_about(report.worst_window_p99_ms, 900.0);
    assert_eq!((report.bystander_p99_ms, report.longest_stall_ms), (None, None));
}

#[test]
fn messages_that_are_never_delivered_count_as_infinite() {
    let report = Report::new(&run(|second, _| (second != 30).then_some(10)));
    assert_eq!((report.deliver_p99_ms, report.never_delivered), (Some(NEVER_MS), 100));
}

#[test]
fn each_fault_gets_its_own_stall_and_bystanders_are_apart() {
    let mut run = run(|second, message| match (second, message) {
        (9, ..50) => Some(400),
        (45, ..50) => Some(1_200),
        _ => Some(10),
    });
    for (kind, second) in [(FaultKind::Kill, 10), (FaultKind::Pause, 40)] {
        let recovered = Some(at(second + 2));
        run.faults.push(Record { recovered, ..Record::new(kind, String::new(), at(second)) });
    }
    assert_eq!(Report::new(&run).bystander_p99_ms, None);
    let report = Report::new(&Measurements { nodes: 5, ..run });
    assert_about(report.stall_ms_by_kind.get(&FaultKind::Kill).copied(), 400.0);
    assert_about(report.longest_stall_ms, 1_200.0);
    assert_about(report.bystander_p99_ms, 10.0);
}

#[test]
fn the_settled_p99_leaves_out_only_the_start_of_each_fault_or_of_the_last_step() {
    let waits = |second, _| match second {
        0..10 => Some(700),
        10..15 | 39..45 => Some(900),
        15 => Some(80),
        45 => Some(60),
        _ => Some(10),
    };
    let mut run = Measurements { settle: Duration::from_secs(5), ..run(waits) };
    assert_eq!(Report::new(&run).settled_p99_ms, None);
    assert_about(Report::new(&Measurements { steps: 3, ..run.clone() }).settled_p99_ms, 60.0);
    run.faults = [10, 40].map(|second| Record::new(FaultKind::Kill, String::new(), at(second))).into();
    let report = Report::new(&run);
    assert_about(report.settled_p99_ms, 80.0);
    assert_about(report.fault_log[1].settled_p99_ms, 60.0);
}

#[test]
fn each_kind_of_fault_gets_the_longest_attach_that_met_it_in_any_part() {
    let part = |part, attaches: &[(u64, Option<u64>)]| {
        let mut run = Measurements { part, ..run(|_, _| Some(10)) };
        for (kind, second) in
            [(FaultKind::Kill, 10), (FaultKind::Pause, 25), (FaultKind::Kill, 40), (FaultKind::Isolate, 50)]
        {
            run.faults.push(Record {
                recovered: Some(at(second + 2)),
                ..Record::new(kind, String::new(), at(second))
            });
        }
        for &(second, millis) in attaches {
            let waits = &mut run.tally.second(at(second)).unwrap().attaches;
            match millis {
                Some(millis) => waits.record(Duration::from_millis(millis)),
                None => waits.begin(),
            }
        }
        run
    };
    let first = part(0, &[(2, Some(5_000)), (9, Some(300)), (25, Some(700))]);
    let second = part(1, &[(40, Some(200)), (51, None)]);
    let by_kind = Report::new(&Measurements::merge(vec![first, second]).unwrap()).attach_max_ms_by_kind;
    assert_about(by_kind.get(&FaultKind::Kill).copied(), 300.0);
    assert_about(by_kind.get(&FaultKind::Pause).copied(), 700.0);
    assert_eq!(by_kind[&FaultKind::Isolate], NEVER_MS);
}

#[test]
fn the_summary_tells_a_median_of_2_45_ms_from_one_of_2_53() {
    for (micros, printed) in [(2_440, "p50 2.45 ms"), (2_520, "p50 2.53 ms")] {
        let mut run = run(|_, _| Some(0));
        for second in &mut run.tally.seconds {
            second.classes[0] = Waits::default();
            second.classes[0].record(Duration::from_micros(micros));
        }
        let summary = Report::new(&run).to_string();
        assert!(summary.contains(printed), "{summary}");
    }
}

#[test]
fn parts_add_up_and_the_capacity_is_the_highest_step_that_held() {
    let part = |slow_from| Measurements {
        steps: 2,
        held_p99: Duration::from_millis(100),
        part: u64::from(slow_from < 60),
        ..run(|second, _| Some(if second < slow_from { 10 } else { 200 }))
    };
    assert!(Measurements::merge(vec![part(60)]).is_err());
    assert!(Measurements::merge(vec![part(60), part(60)]).is_err());
    let report = Report::new(&Measurements::merge(vec![part(60), part(30)]).unwrap());
    assert_eq!((report.timed_messages, report.capacity_per_s), (12_000, Some(200.0)));
    assert_about(report.steps[1].p99_ms, 200.0);
    assert_eq!(Report::new(&Measurements::merge(vec![part(60), part(0)]).unwrap()).capacity_per_s, None);
}

#[test]
fn meters_add_up_over_the_measured_seconds_only() {
    let mut run = run(|_, _| Some(10));
    run.usage = vec![Usage { generator_cpu_s: 3.0, ..Usage::default() }; 60];
    assert_eq!((Report::new(&run).generator_cores, Report::new(&run).broker_cores), (Some(3.0), None));
    for cores in [1.0, 0.5] {
        let reading = |until| {
            let machine_cpu_s = if (1_001..=1_060).contains(&until) { cores } else { 99.0 };
            let usage =
                Usage { nodes: 1, machine_cpu_s, busiest_machine_cpu_s: machine_cpu_s, ..Usage::default() };
            Reading { until, usage }
        };
        run.add_readings(&Vec::from_iter((990..1_070).map(reading)));
    }
    let report = Report::new(&run);
    assert_eq!(
        [report.nodes_read, report.machine_cores, report.busiest_machine_cores],
        [2.0, 1.5, 1.0].map(Some)
    );
}
