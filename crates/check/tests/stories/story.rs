//! Writes a short history of one channel by hand. Each step takes a millisecond, after the one before.

use std::time::Duration;

use runnel_check::history::Outcome::Ok;
use runnel_check::history::*;
use runnel_check::{Promise, Report, Status, check};
use runnel_proto::Position;

pub const PATIENCE_MS: u64 = 5_000;
pub const IDLE_MS: u64 = 60_000;
pub const HISTORY_MS: u64 = 20_000;
pub const BACKOFF_MS: u64 = 1_000;
pub const ABSENT: Position = Position::START;

pub struct Story {
    pub events: Vec<Event>,
    pub now_ms: u64,
    tokens: u64,
}

/// A position in the first life.
pub fn at(seq: u64) -> Position {
    Position::new(1, seq)
}

/// The message that [`Story::send`] puts at a position.
pub fn message(position: Position) -> Message {
    Message { position, body: Body(position.life * 1_000 + position.seq) }
}

/// Tells a story twice. It must pass as it is, and with its violation planted it must break exactly the
/// one promise, by the rule that has these words, with a counter-example of a few events.
#[track_caller]
pub fn plant(promise: Promise, words: &str, tell: impl Fn(&mut Story, bool)) {
    let correct = judge(|story| tell(story, false));
    assert!(correct.passed(), "without the violation: {correct}");
    let report = judge(|story| tell(story, true));
    assert_eq!((report.promises(Status::Violated), report.flaws.len()), (vec![promise], 0), "{report}");
    let mut violations = report.verdicts.iter().flat_map(|verdict| &verdict.violations);
    assert!(violations.any(|it| it.what.contains(words) && (1..=4).contains(&it.example.len())), "{report}");
}

pub fn judge(tell: impl FnOnce(&mut Story)) -> Report {
    let mut story = Story::new();
    tell(&mut story);
    story.events.push(Event::End { at: story.now() });
    check(&story.events)
}

impl Story {
    pub fn new() -> Story {
        let header =
            Header::new(Duration::ZERO, Duration::from_millis(100), Duration::from_millis(PATIENCE_MS));
        let events = vec![Event::Header(header), Event::Topic(Story::topic()), Event::Healed { at: Time(0) }];
        Story { events, now_ms: 100_000, tokens: 0 }
    }

    pub fn topic() -> Topic {
        Topic {
            name: "default".into(),
            groups: vec!["default".into()],
            idle_ms: Some(IDLE_MS),
            history_ms: Some(HISTORY_MS),
            max_attempts: 2,
            backoff_ms: BACKOFF_MS,
            max_backoff_ms: 10 * BACKOFF_MS,
        }
    }

    pub fn now(&self) -> Time {
        Time(self.now_ms * 1_000)
    }

    pub fn wait(&mut self, duration_ms: u64) {
        self.now_ms += duration_ms;
    }

    /// Returns the call, so that the story can change its times.
    pub fn call(&mut self, client: &str, operation: Operation) -> &mut Call {
        let (start, end) = (self.tick(), self.tick());
        let (client, topic, channel) = names(client);
        self.events.push(Event::Call(Call { client, topic, channel, start, end, number: None, operation }));
        let Some(Event::Call(call)) = self.events.last_mut() else { unreachable!() };
        call
    }

    pub fn send(&mut self, position: Position) -> &mut Call {
        self.send_body(message(position).body, Ok(Sent { position }))
    }

    pub fn send_body(&mut self, body: Body, outcome: Outcome<Sent>) -> &mut Call {
        self.call("sender", Operation::Send { body, outcome })
    }

    /// Each client has one hold.
    pub fn attach(&mut self, client: &str, committed: Position) -> &mut Call {
        self.tokens += 1;
        let outcome = Ok(Attached { committed, token: Some(self.tokens), member: None });
        self.call(client, Operation::Attach { group: "default".into(), hold: HoldId(1), outcome })
    }

    pub fn take(&mut self, client: &str, position: Position) {
        self.take_message(client, message(position));
    }

    pub fn take_message(&mut self, client: &str, Message { position, body }: Message) {
        let ((client, topic, channel), at) = (names(client), self.tick());
        self.events.push(Event::Delivery(Delivery {
            client,
            topic,
            channel,
            hold: HoldId(1),
            at,
            position,
            body,
        }));
    }

    pub fn commit(&mut self, client: &str, position: Position, outcome: Outcome<()>) -> &mut Call {
        self.call(client, Operation::Commit { hold: HoldId(1), position, outcome })
    }

    /// Sends so many messages, which the client attaches for, takes and commits.
    pub fn converse(&mut self, client: &str, messages: u64) {
        self.attach(client, ABSENT);
        for seq in 1..=messages {
            self.send(at(seq));
            self.take(client, at(seq));
        }
        self.commit(client, at(messages), Ok(()));
    }

    /// By the client's hold, or by an operator if that is its name. Returns the state that it leaves.
    pub fn suspend(&mut self, client: &str, duration_ms: u64) -> Paused {
        let paused = Paused { suspended_until_ms: self.now_ms + duration_ms, ..Paused::default() };
        let end = SuspendEnd::ForMs(duration_ms);
        self.call(client, Operation::Suspend { by: actor(client), end, outcome: Ok(paused) });
        paused
    }

    pub fn resume(&mut self, client: &str, outcome: Outcome<()>) {
        self.call(client, Operation::Resume { by: actor(client), outcome });
    }

    /// The first failure backs off, and the second parks.
    pub fn fail(&mut self, client: &str, attempts: u32) -> Paused {
        let retry_at_ms = if attempts == 1 { self.now_ms + BACKOFF_MS } else { 0 };
        let paused = Paused { suspended_until_ms: 0, retry_at_ms, attempts, parked: attempts > 1 };
        self.call(client, Operation::Fail { hold: HoldId(1), outcome: Ok(paused) });
        paused
    }

    pub fn delete(&mut self, force: bool, outcome: Outcome<()>) {
        self.call("operator", Operation::Delete { force, outcome });
    }

    /// Shows every message as held, and returns the answer so that the story can say more.
    pub fn inspect(&mut self, committed: Position, last: Position) -> &mut Inspection {
        let unread = last.seq - committed.seq;
        let group =
            GroupState { name: "default".into(), committed, unread, holder: None, paused: Paused::default() };
        let first = Position::new(last.life, last.seq.min(1));
        let outcome = Ok(Inspection { exists: last != ABSENT, first, last, groups: vec![group] });
        match &mut self.call("operator", Operation::Inspect { outcome }).operation {
            Operation::Inspect { outcome: Ok(answer) } => answer,
            _ => unreachable!(),
        }
    }

    pub fn read(&mut self, start: ReadStart, seqs: &[u64], end: u64) {
        let page = Page { messages: seqs.iter().map(|seq| message(at(*seq))).collect(), end: at(end) };
        self.call("operator", Operation::Read { start, limit: 0, outcome: Ok(page) });
    }

    pub fn hold_ends(&mut self, client: &str, reason: HoldEndReason) {
        let ((client, topic, channel), at) = (names(client), self.tick());
        self.events.push(Event::HoldEnd(HoldEnd { client, topic, channel, hold: HoldId(1), at, reason }));
    }

    pub fn fault(&mut self, kind: FaultKind) {
        let at = self.tick();
        self.events.push(Event::Fault(Fault { at, kind, detail: String::new() }));
    }

    pub fn heal(&mut self) {
        let at = self.tick();
        self.events.push(Event::Healed { at });
    }

    pub fn stall(&mut self, client: &str, duration_ms: u64) {
        let (start, end) = (self.now(), Time((self.now_ms + duration_ms) * 1_000));
        self.events.push(Event::Stall(Stall { client: client.into(), channel: None, start, end }));
    }

    fn tick(&mut self) -> Time {
        self.now_ms += 1;
        self.now()
    }
}

fn names(client: &str) -> (Name, Name, Name) {
    (client.into(), "default".into(), "chat".into())
}

fn actor(client: &str) -> Actor {
    if client == "operator" { Actor::EveryGroup } else { Actor::Hold(HoldId(1)) }
}
