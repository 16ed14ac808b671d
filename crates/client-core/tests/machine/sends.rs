//! Pipelined sends: they leave no holes, and they wait out an overload.

use std::cell::RefCell;
use std::fmt::Debug;
use std::time::Duration;

use runnel_client_core::{CallId, Channel, Config, Operation};
use runnel_proto::Code;
use runnel_proto::limits::MAX_MESSAGE_BYTES;
use runnel_proto::wire::Appended;
use runnel_proto::wire::appended::Verdict;
use runnel_proto::wire::{answer, call, event};
use tracing::field::Field;
use tracing::span;

use crate::stage::{DEADLINE_MS, NOTHING, SESSION, Stage, config, refused, sent};

const BEHIND: &str = "refused EARLIER_SEND_REFUSED";

/// The shard is open at node 1, and the next call gets the number 2.
fn open(config: Config) -> Stage {
    Stage::holding(config).0
}

fn send_to(stage: &mut Stage, channel: impl Into<Channel>, body: &str) -> CallId {
    stage.call(Operation::Send(channel.into(), body.to_owned().into(), Vec::new()))
}

fn send_within(stage: &mut Stage, body: &str, millis: u64) -> CallId {
    let operation = Operation::Send("chat".into(), body.to_owned().into(), Vec::new());
    let call = stage.machine.call(stage.now, stage.now + Duration::from_millis(millis), operation);
    stage.settle();
    call
}

/// The sends written since this was last asked, as in `#3 b after #2`.
fn written(stage: &mut Stage) -> Vec<String> {
    let sends = stage.calls().into_iter().filter_map(|call| {
        let Some(call::Kind::Send(send)) = call.kind else { return None };
        let after = if call.previous == 0 { String::new() } else { format!(" after #{}", call.previous) };
        Some(format!("#{} {}{after}", call.number, String::from_utf8_lossy(&send.body)))
    });
    sends.collect()
}

#[test]
fn a_send_names_the_unanswered_send_before_it_in_its_channel() {
    let mut stage = open(config());
    stage.send("a");
    send_to(&mut stage, "other", "x");
    send_to(&mut stage, Channel::new("chat").in_topic("default"), "b");
    stage.send("c");
    assert_eq!(written(&mut stage), ["#2 a", "#3 x", "#4 b after #2", "#5 c after #4"]);

    stage.answer(1, 2, sent(1));
    stage.elect(2, 2);
    assert_eq!(written(&mut stage), ["#3 x", "#4 b", "#5 c after #4"]);
}

#[test]
fn a_refusal_ends_the_later_sends_of_its_channel_and_no_others() {
    let mut stage = open(config());
    let [first, second] = ["a", "b"].map(|body| stage.send(body));
    let (other, third) = (send_to(&mut stage, "other", "x"), stage.send("c"));
    stage.answer(1, 3, refused(Code::LimitReached));
    let outcomes = [first, second, other, third].map(|call| stage.outcome(call));
    assert_eq!(outcomes, ["waiting", "refused LIMIT_REACHED", "waiting", BEHIND]);

    written(&mut stage);
    stage.send("b");
    assert_eq!(written(&mut stage), ["#6 b after #2"]);
}

#[test]
fn a_channel_stays_blocked_until_the_application_has_seen_the_refusal() {
    let mut stage = open(config());
    stage.is_attentive = false;
    let too_large = stage.send(&"x".repeat(MAX_MESSAGE_BYTES + 1));
    stage.wait(1_000);
    let [second, third] = ["b", "c"].map(|body| stage.send(body));
    assert_eq!([too_large, second].map(|call| stage.outcome(call)), ["refused MESSAGE_TOO_LARGE", BEHIND]);

    stage.machine.handle_discarded(second);
    stage.send("d");
    assert_eq!(written(&mut stage), NOTHING);
    stage.machine.handle_reported(third);
    stage.send("e");
    assert_eq!(written(&mut stage), ["#2 e"]);

    let unwanted = stage.send(&"x".repeat(MAX_MESSAGE_BYTES + 1));
    stage.machine.handle_discarded(unwanted);
    stage.send("f");
    assert_eq!(written(&mut stage), ["#3 f after #2"]);
}

#[test]
fn a_channel_stays_blocked_while_any_refusal_of_the_same_cause_can_still_be_seen() {
    let mut stage = open(config());
    stage.is_attentive = false;
    let [first, pipelined] = ["a", "b"].map(|body| stage.send(body));
    written(&mut stage);
    stage.answer(1, 2, refused(Code::LimitReached));
    let mut newest = pipelined;
    stage.machine.handle_discarded(first);
    for body in ["c", "d"] {
        let send = stage.send(body);
        assert_eq!(stage.outcome(send), BEHIND);
        stage.machine.handle_discarded(std::mem::replace(&mut newest, send));
    }
    stage.machine.handle_discarded(newest);
    stage.send("e");
    assert_eq!(written(&mut stage), ["#4 e"]);
}

#[test]
fn a_send_that_found_the_queue_full_is_not_overtaken_when_there_is_room() {
    let mut stage = open(Config { max_queued_bytes: 1, ..config() });
    stage.is_attentive = false;
    let [_, second] = ["a", "b"].map(|body| stage.send(body));
    stage.answer(1, 2, sent(1));
    let third = stage.send("c");
    assert_eq!([second, third].map(|call| stage.outcome(call)), ["refused OVERLOADED", BEHIND]);
}

#[test]
fn a_send_whose_deadline_passes_unwritten_takes_the_later_ones_with_it() {
    let mut unrouted = Stage::new(config());
    unrouted.down.insert(1);
    let mut stalled = open(config());
    stalled.stalled.insert(1);
    for mut stage in [unrouted, stalled] {
        let calls = [stage.send("a"), send_within(&mut stage, "b", 50), stage.send("c")];
        stage.wait(50);
        assert_eq!(calls.map(|call| stage.outcome(call)), ["waiting", "refused UNAVAILABLE", BEHIND]);
    }
}

#[test]
fn an_append_whose_condition_fails_counts_as_refused() {
    for (verdict, outcome) in [(Verdict::StaleEpoch, BEHIND), (Verdict::Repeated, "waiting")] {
        let mut stage = open(config());
        stage.call(Operation::Append("chat".into(), Box::default()));
        let send = stage.send("b");
        assert_eq!(written(&mut stage), ["#3 b after #2"]);
        stage.answer(
            1,
            2,
            answer::Kind::Appended(Appended { verdict: verdict.into(), ..Appended::default() }),
        );
        assert_eq!(stage.outcome(send), outcome);
    }
}

#[test]
fn sends_wait_out_an_overload_in_order_and_return_gradually() {
    let mut stage = open(config());
    let mut calls = ["a", "b", "c"].map(|body| stage.send(body)).to_vec();
    written(&mut stage);
    stage.answer(1, 2, refused(Code::Overloaded));
    stage.answer(1, 3, refused(Code::EarlierSendRefused));
    calls.push(stage.send("d"));
    stage.call(Operation::Inspect("chat".into()));
    assert_eq!(stage.requests(), ["node 1: #5 inspect"]);

    stage.wait(10);
    assert_eq!(written(&mut stage), ["#6 a"]);
    stage.answer(1, 6, refused(Code::Overloaded));
    stage.wait(19);
    assert_eq!(written(&mut stage), NOTHING);
    stage.wait(1);
    assert_eq!(written(&mut stage), ["#7 a"]);
    stage.answer(1, 7, sent(1));
    assert_eq!(written(&mut stage), ["#8 b", "#9 c after #8"]);
    stage.answer(1, 8, sent(2));
    assert_eq!(written(&mut stage), ["#10 d after #9"]);
    stage.answer(1, 9, sent(3));
    stage.answer(1, 10, sent(4));
    assert!(calls.into_iter().all(|call| stage.outcome(call) == "ok"));
}

fn slow_down(stage: &mut Stage) {
    stage.tell(1, event::Kind::SlowDown(Default::default()));
}

fn room(stage: &mut Stage, channel: &'static str, millis: u64) -> CallId {
    let deadline = stage.now + Duration::from_millis(millis);
    let call = stage.machine.await_room(stage.now, deadline, &channel.into());
    stage.settle();
    call
}

#[test]
fn a_client_that_is_slowed_keeps_a_window_in_flight_and_its_channels_take_turns() {
    let mut stage = open(config());
    slow_down(&mut stage);
    let _ = ["a", "b", "c", "d", "e", "f", "g", "h"].map(|body| stage.send(body));
    send_to(&mut stage, "other", "x");
    assert_eq!(written(&mut stage).len(), 4);
    stage.answer(1, 2, sent(1));
    stage.answer(1, 3, sent(2));
    assert_eq!(written(&mut stage), ["#6 e after #5", "#7 x"]);

    stage.wait(200);
    stage.answer(1, 4, sent(3));
    assert_eq!(written(&mut stage), ["#8 f after #6", "#9 g after #8"]);
}

#[test]
fn a_send_that_has_waited_until_just_before_its_deadline_is_refused_and_not_left_unknown() {
    let mut stage = open(config());
    slow_down(&mut stage);
    let _ = ["a", "b", "c", "d"].map(|body| stage.send(body));
    let late = send_within(&mut stage, "e", 190);
    stage.wait(180);
    stage.answer(1, 2, sent(1));
    assert_eq!(stage.outcome(late), "refused OVERLOADED");
}

#[test]
fn only_a_sender_whose_backlog_keeps_growing_is_refused_early_and_only_where_it_is_behind() {
    for (per_answer, outcome) in [(1, "waiting"), (3, "refused OVERLOADED")] {
        let mut stage = open(config());
        slow_down(&mut stage);
        let mut last = [(); 40].map(|()| stage.send("burst"))[39];
        for number in 2..32 {
            stage.wait(100);
            slow_down(&mut stage);
            stage.answer(1, number, sent(number));
            (0..per_answer).for_each(|_| last = stage.send("more"));
        }
        let other = send_to(&mut stage, "other", "x");
        assert_eq!([last, other].map(|call| stage.outcome(call)), [outcome, "waiting"]);
    }
}

/// Has node 1 store one send in each 100 ms for so long, and the application make `per_answer`. Returns those.
fn overload(stage: &mut Stage, millis: u64, per_answer: usize) -> Vec<CallId> {
    let mut calls = Vec::new();
    for number in 2..2 + millis / 100 {
        slow_down(stage);
        calls.extend((0..per_answer).map(|_| stage.send("more")));
        stage.wait(100);
        stage.answer(1, number, sent(number));
    }
    calls
}

#[test]
fn under_pressure_a_send_that_has_waited_long_is_refused_with_all_that_are_behind_it() {
    let mut stage = open(config());
    let calls = overload(&mut stage, 2_600, 10);
    let mut outcomes = Vec::from_iter(calls[..250].iter().map(|&call| stage.outcome(call)));
    outcomes.dedup();
    // The sends that are in flight may be stored, and go on waiting.
    assert_eq!(outcomes, ["ok", "waiting", "refused OVERLOADED", BEHIND]);
}

#[test]
fn a_mild_overload_that_one_fast_channel_bears_keeps_no_send_waiting_for_three_seconds() {
    // In each 100 ms the node stores twenty sends, and the application makes 21. A stall has left 300 behind.
    let mut stage = open(config());
    slow_down(&mut stage);
    let mut waiting = Vec::from_iter((0..300).map(|it| (send_to(&mut stage, format!("s{it}"), "x"), 0)));
    let mut numbers = 2..;
    for step in 1..80 {
        slow_down(&mut stage);
        waiting.extend((0..19).map(|it| (send_to(&mut stage, format!("{step}-{it}"), "x"), step)));
        waiting.extend((0..2).map(|_| (stage.send("fast"), step)));
        stage.wait(100);
        numbers.by_ref().take(20).for_each(|number| stage.answer(1, number, sent(number)));
        waiting.retain(|&(call, _)| stage.outcome(call) == "waiting");
        assert!(waiting.iter().all(|(_, made_at)| step - made_at < 30), "a send of 3 s waits at step {step}");
    }
}

#[test]
fn a_node_that_refuses_all_sends_is_pressed_though_it_never_says_slow_down() {
    let limit = runnel_proto::Error::new(Code::Overloaded, "too many lookups");
    for (error, per_refusal, outcome) in [
        (Code::Overloaded.into(), 10, "refused OVERLOADED"),
        (Code::Overloaded.into(), 0, "waiting"),
        (limit, 10, "waiting"),
    ] {
        let mut stage = open(config());
        let first = stage.send("first");
        for number in 2..13 {
            written(&mut stage);
            stage.answer(1, number, answer::Kind::Refused(runnel_proto::Error::clone(&error)));
            (0..per_refusal).for_each(|_| _ = stage.send("more"));
            stage.wait(250);
        }
        assert_eq!(stage.outcome(first), outcome);
    }
}

#[test]
fn neither_a_burst_nor_a_failover_under_pressure_has_old_sends_refused() {
    let is_refused = |stage: &Stage, call| stage.outcome(call).starts_with("refused");
    let mut stage = open(config());
    slow_down(&mut stage);
    let burst = [(); 200].map(|()| stage.send("burst"));
    overload(&mut stage, 5_000, 0);
    assert!(!burst.into_iter().any(|call| is_refused(&stage, call)));

    let mut stage = open(config());
    let calls = overload(&mut stage, 1_900, 10);
    stage.kill(1);
    for _ in 0..40 {
        stage.wait(100);
        _ = [(); 10].map(|()| stage.send("more"));
        stage.tell(2, event::Kind::SlowDown(Default::default()));
    }
    assert!(!calls.into_iter().any(|call| is_refused(&stage, call)));
}

#[test]
fn a_sender_can_await_room_in_its_channel() {
    let mut stage = open(config());
    slow_down(&mut stage);
    let _ = ["a", "b", "c", "d", "e"].map(|body| stage.send(body));
    stage.wait(100);
    let calls =
        [("other", 50), ("chat", 50), ("chat", 500), ("", 50)].map(|(name, ms)| room(&mut stage, name, ms));
    stage.wait(50);
    assert_eq!(
        calls.map(|call| stage.outcome(call)),
        ["ok", "refused OVERLOADED", "waiting", "refused BAD_NAME"]
    );
    stage.answer(1, 2, sent(1));
    stage.wait(5);
    assert_eq!(stage.outcome(calls[2]), "ok");
}

#[test]
fn there_is_no_room_near_the_client_s_bounds_and_closing_ends_the_wait() {
    let mut stage = open(Config { max_queued_calls: 2, ..config() });
    let _ = ["a", "b"].map(|body| stage.send(body));
    let call = room(&mut stage, "other", 500);
    assert_eq!(stage.outcome(call), "waiting");
    stage.machine.abort();
    stage.settle();
    assert_eq!(stage.outcome(call), "refused CLOSED");
}

#[test]
fn an_overload_that_outlasts_the_deadline_refuses_the_sends() {
    let mut stage = open(config());
    let calls = [send_within(&mut stage, "a", 25), stage.send("b")];
    stage.answer(1, 2, refused(Code::Overloaded));
    stage.wait(10);
    stage.answer(1, 4, refused(Code::Overloaded));
    stage.wait(15);
    assert_eq!(calls.map(|call| stage.outcome(call)), ["refused OVERLOADED", BEHIND]);
    written(&mut stage);
    stage.wait(1_000);
    assert_eq!(written(&mut stage), NOTHING);
}

#[test]
fn a_later_refusal_that_arrives_first_waits_for_the_earlier_answer() {
    for (code, outcome) in [(Code::LimitReached, BEHIND), (Code::Overloaded, "waiting")] {
        let mut stage = open(config());
        let [_, second] = ["a", "b"].map(|body| stage.send(body));
        stage.answer(1, 3, refused(Code::EarlierSendRefused));
        assert_eq!(stage.outcome(second), "waiting");
        stage.answer(1, 2, refused(code));
        assert_eq!(stage.outcome(second), outcome);
    }
}

#[test]
fn a_send_behind_an_unknown_one_is_stored_only_if_that_one_was() {
    for code in [Code::EarlierSendRefused, Code::Overloaded] {
        let mut stage = open(config());
        let calls = [send_within(&mut stage, "a", 50), stage.send("b"), stage.send("c")];
        stage.wait(50);
        written(&mut stage);
        stage.elect(2, 2);
        assert_eq!(written(&mut stage), ["#3 b after #2", "#4 c after #3"]);
        stage.answer(2, 3, refused(code));
        let second = format!("refused {}", code.as_str_name());
        assert_eq!(calls.map(|call| stage.outcome(call)), ["unknown DEADLINE", &second, BEHIND]);
    }

    let mut stage = open(config());
    let calls = [send_within(&mut stage, "a", 5), stage.send("b")];
    stage.answer(1, 3, refused(Code::Overloaded));
    stage.wait(5);
    assert_eq!(calls.map(|call| stage.outcome(call)), ["unknown DEADLINE", BEHIND]);
}

#[test]
fn the_success_of_a_first_send_does_not_vouch_for_an_unknown_second() {
    let mut stage = open(config());
    let _ = [stage.send("a"), send_within(&mut stage, "b", 50), stage.send("c")];
    stage.wait(50);
    stage.answer(1, 2, sent(1));
    written(&mut stage);
    stage.elect(2, 2);
    assert_eq!(written(&mut stage), ["#4 c after #3"]);
}

#[test]
fn a_send_is_never_repeated_behind_a_later_delete() {
    let delete = || Operation::Delete { channel: "chat".into(), force: true };
    for is_refused_first in [true, false] {
        let mut stage = open(config());
        let calls = ["a", "b"].map(|body| stage.send(body));
        if is_refused_first {
            stage.answer(1, 2, refused(Code::Overloaded));
        }
        stage.call(delete());
        stage.answer(1, 2, refused(Code::Overloaded));
        assert_eq!(calls.map(|call| stage.outcome(call)), ["refused OVERLOADED", BEHIND]);
    }
}

#[test]
fn a_delete_does_not_leave_a_retry_naming_a_send_that_has_succeeded() {
    let mut stage = open(config());
    let _ = ["a", "b"].map(|body| stage.send(body));
    stage.call(Operation::Delete { channel: "chat".into(), force: false });
    stage.answer(1, 2, sent(1));
    written(&mut stage);
    stage.elect(2, 2);
    assert_eq!(written(&mut stage), ["#3 b"]);
}

#[test]
fn closing_ends_the_sends_that_wait_out_an_overload() {
    let mut stage = open(config());
    let calls = ["a", "b"].map(|body| stage.send(body));
    stage.answer(1, 2, refused(Code::Overloaded));
    stage.machine.abort();
    stage.settle();
    assert_eq!(calls.map(|call| stage.outcome(call)), ["refused CLOSED"; 2]);
}

#[test]
fn waiting_sends_go_on_when_the_session_is_forgotten() {
    let mut stage = open(config());
    let calls = [stage.send("a"), send_to(&mut stage, "other", "x")];
    stage.answer(1, 3, refused(Code::Overloaded));
    stage.wait(DEADLINE_MS / 10);
    written(&mut stage);
    stage.kill(1);
    stage.opened(2, 2, SESSION + 1);
    assert_eq!(stage.outcome(calls[0]), "unknown SESSION_FORGOTTEN");
    assert_eq!(written(&mut stage), ["#4 x"]);
}

#[test]
fn waiting_sends_go_on_when_a_copy_of_the_client_takes_a_new_id() {
    let mut stage = open(config());
    let calls = [stage.send("a"), send_to(&mut stage, "other", "x")];
    stage.answer(1, 3, refused(Code::Overloaded));
    stage.wait(DEADLINE_MS / 10);
    written(&mut stage);
    stage.tell(1, event::Kind::Fatal(Code::ClientCopied.into()));
    assert_eq!(stage.outcome(calls[0]), "unknown CLIENT_COPIED");
    stage.wait(100);
    stage.opened(1, 1, SESSION + 1);
    assert_eq!(written(&mut stage), ["#4 x"]);
}

#[test]
fn independent_sends_neither_wait_nor_fail_each_other() {
    let mut stage = open(Config { independent_sends: true, ..config() });
    stage.is_attentive = false;
    let calls = ["a", "b"].map(|body| stage.send(body));
    stage.answer(1, 2, refused(Code::Overloaded));
    stage.send("c");
    assert_eq!(calls.map(|call| stage.outcome(call)), ["refused OVERLOADED", "waiting"]);
    assert_eq!(written(&mut stage), ["#2 a", "#3 b", "#4 c"]);
}

#[test]
fn the_counters_tell_calls_that_wait_in_the_client_from_those_that_wait_for_a_leader() {
    let counters = |stage: &Stage| {
        let stats = stage.machine.stats();
        (stats.reconnects, stats.retries, stats.queued_calls, stats.calls_in_flight)
    };
    let mut stage = open(config());
    stage.send("a");
    assert_eq!(counters(&stage), (0, 0, 0, 1));
    stage.answer(1, 2, refused(Code::Overloaded));
    assert_eq!(counters(&stage), (0, 1, 1, 0));
    stage.wait(300);
    assert_eq!(counters(&stage), (0, 1, 0, 1));
    stage.tell(1, event::Kind::Fatal(runnel_proto::Error::new(Code::BadFrame, "as scripted")));
    assert_eq!(counters(&stage), (0, 1, 1, 0));
    stage.wait(300);
    stage.elect(2, 2);
    assert_eq!(counters(&stage), (1, 2, 0, 1));
    stage.answer(2, 3, sent(1));
    assert_eq!(counters(&stage), (1, 2, 0, 0));
}

#[test]
fn seeing_a_refusal_frees_the_channel_of_later_sends_with_errors_of_their_own() {
    let mut stage = open(config());
    stage.is_attentive = false;
    let first = stage.send("a");
    let wrong = [(); 3].map(|()| stage.send(&"x".repeat(MAX_MESSAGE_BYTES + 1)));
    written(&mut stage);
    stage.answer(1, 2, refused(Code::LimitReached));
    stage.machine.handle_reported(wrong[2]);
    stage.send("b");
    assert_eq!(written(&mut stage), NOTHING, "a later send's own error says nothing about the earlier ones");
    stage.machine.handle_reported(first);
    stage.send("c");
    assert_eq!(written(&mut stage), ["#3 c"]);
}

thread_local! {
    static LOG: RefCell<String> = const { RefCell::new(String::new()) };
}

/// Writes each thread's warnings to its `LOG`.
struct Recorder;

impl tracing::Subscriber for Recorder {
    fn enabled(&self, metadata: &tracing::Metadata) -> bool {
        *metadata.level() <= tracing::Level::WARN
    }
    fn event(&self, event: &tracing::Event) {
        event.record(&mut |_: &Field, value: &dyn Debug| {
            LOG.with_borrow_mut(|log| *log += &format!("{value:?}"))
        });
    }
    fn new_span(&self, _: &span::Attributes) -> span::Id {
        span::Id::from_u64(1)
    }
    fn record(&self, _: &span::Id, _: &span::Record) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}

#[test]
fn a_failed_send_that_nobody_looks_at_is_logged() {
    // Not for this thread alone, since other tests' threads could then switch the warning off for everybody.
    tracing::subscriber::set_global_default(Recorder).unwrap();
    let is_logged = |channel: &str| LOG.with_borrow(|log| log.contains(&format!("{channel:?}")));
    let mut stage = open(config());
    stage.is_attentive = false;
    let send = |stage: &mut Stage, channel: &'static str, bytes| {
        stage.call(Operation::Send(channel.into(), vec![0; bytes].into(), Vec::new()))
    };
    let [seen, dropped] = ["seen", "dropped"].map(|name| send(&mut stage, name, MAX_MESSAGE_BYTES + 1));
    stage.machine.handle_reported(seen);
    stage.machine.handle_discarded(dropped);
    stage.wait(1_000);
    assert_eq!(["seen", "dropped"].map(is_logged), [false, true]);

    send(&mut stage, "kept alone", MAX_MESSAGE_BYTES + 1);
    send(&mut stage, "unknown", 1);
    stage.wait(DEADLINE_MS + 1_000);
    send(&mut stage, "last", MAX_MESSAGE_BYTES + 1);
    stage.machine.abort();
    assert_eq!(["kept alone", "unknown", "last"].map(is_logged), [true; 3]);
}

#[test]
fn a_gateway_s_appends_wait_for_each_other_only_while_it_is_busy() {
    let mut stage = open(Config { independent_sends: true, gathers_appends: true, ..config() });
    let mut leave_at_once = 0;
    for _ in 0..20 {
        let append = runnel_client_core::Operation::Append("chat".into(), Box::default());
        stage.machine.call(stage.now, stage.deadline(), append);
        stage.settle();
        leave_at_once += stage.calls().len();
    }
    stage.wait(2);
    assert_eq!((leave_at_once, stage.calls().len()), (16, 4));
}
