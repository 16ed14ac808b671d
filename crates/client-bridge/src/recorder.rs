//! One client's part of a history for `runnel check`, in the format of `docs/internals/history.md`.
//!
//! Each call is written as unknown before it is sent, and again when it ends, so the file stays true if the process is
//! killed.

use foldhash::HashMap;
use runnel_client_core::{CallId, Ending, Failure, HoldEvent, HoldId, Instant, Lent, MemberId, Reply};
use runnel_proto::wire::call::Kind;
use runnel_proto::wire::{self, read, suspend};
use runnel_proto::{Code, Position, name};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use crate::clock::Clock;
use crate::{Command, Event};

pub(crate) struct Recorder {
    client: String,
    origin: Instant,
    /// The Unix time of `origin`, in microseconds.
    origin_micros: u64,
    last_call: u64,
    last_hold: u64,
    calls: HashMap<CallId, RecordedCall>,
    holds: HashMap<HoldId, Subject>,
    members: HashMap<MemberId, Scope>,
    is_gone: bool,
}

/// The channel that a line is about, and the history's number for the hold, if there is one.
#[derive(Clone)]
struct Subject {
    topic: String,
    channel: String,
    hold: Option<u64>,
}

struct Scope {
    topic: String,
    group: String,
}

/// A call as the history has it. A suspension with a commit is two operations.
pub(crate) struct RecordedCall {
    subject: Subject,
    start: u64,
    first_number: u64,
    operations: Vec<(&'static str, Value)>,
}

impl Recorder {
    pub fn new(client: &str, clock: Clock, epoch: f64) -> Recorder {
        let micros = |seconds: f64| (seconds * 1e6).round() as i64;
        Recorder {
            client: client.into(),
            origin: clock.origin,
            origin_micros: (micros(epoch) + micros(clock.reading(clock.origin))) as u64,
            last_call: 0,
            last_hold: 0,
            calls: HashMap::default(),
            holds: HashMap::default(),
            members: HashMap::default(),
            is_gone: false,
        }
    }

    /// Describes a call that is about to be made, if the format has a place for it. It has none for leases.
    pub fn describe(&mut self, at: Instant, call: &wire::Call, hold: Option<HoldId>) -> Option<RecordedCall> {
        let mut subject = match hold {
            Some(hold) => self.holds.get(&hold)?.clone(),
            None if call.token != 0 => return None,
            None => Subject { topic: label(&call.topic), channel: text(&call.channel), hold: None },
        };
        let hold = subject.hold;
        let by = || match hold {
            Some(hold) => json!({ "hold": hold }),
            None if call.group.is_empty() => json!("every_group"),
            None => json!({ "group": label(&call.group) }),
        };
        let commit = |through: Position| ("commit", json!({ "hold": hold, "position": position(through) }));
        let mut operations = Vec::new();
        let operation = match call.kind.as_ref()? {
            Kind::Send(send) => ("send", json!({ "body": digest(&send.body) })),
            Kind::Attach(_) => {
                subject.hold = Some(self.next_hold());
                ("attach", json!({ "group": label(&call.group), "hold": subject.hold }))
            }
            Kind::Extend(deadline) => ("extend", json!({ "hold": hold, "deadline_ms": deadline })),
            Kind::Commit(through) => commit(*through),
            Kind::Suspend(suspend) => {
                operations.extend(suspend.commit.map(commit));
                let end = match suspend.end? {
                    suspend::End::Until(time) => json!({ "until_ms": time }),
                    suspend::End::Duration(span) => json!({ "for_ms": span }),
                };
                ("suspend", json!({ "by": by(), "end": end }))
            }
            Kind::Resume(_) => ("resume", json!({ "by": by() })),
            Kind::Fail(_) => ("fail", json!({ "hold": hold })),
            Kind::Detach(_) => ("detach", json!({ "hold": hold })),
            Kind::Read(read) => ("read", json!({ "start": start(read), "limit": read.limit })),
            Kind::Inspect(_) => ("inspect", json!({})),
            Kind::Delete(delete) => ("delete", json!({ "force": delete.force })),
            _ => return None,
        };
        operations.push(operation);
        Some(RecordedCall { subject, start: self.micros(at), first_number: self.last_call + 1, operations })
    }

    /// The call that was described last has been made, and not refused on the spot.
    pub fn begin(&mut self, id: CallId, call: RecordedCall, events: &mut Vec<u8>) {
        self.last_call += call.operations.len() as u64;
        self.write_call(&call, call.start, None, events);
        self.calls.insert(id, call);
    }

    pub fn end(&mut self, now: Instant, id: CallId, ending: &Ending, events: &mut Vec<u8>) {
        let Some(call) = self.calls.remove(&id) else { return };
        self.write_call(&call, self.micros(now), Some(ending), events);
        if let Ending::Attached(Ok((hold, _))) = ending {
            self.holds.insert(*hold, call.subject);
        }
    }

    pub fn take(&self, now: Instant, hold: HoldId, event: &HoldEvent, events: &mut Vec<u8>) {
        match event {
            HoldEvent::Message(message) => self.write_hold(now, hold, "delivery", summary(message), events),
            HoldEvent::HandedBack(_) => self.write_hold(now, hold, "hand_back", json!({}), events),
            _ => {}
        }
    }

    /// Without a cause, the application has let go of the hold.
    pub fn end_hold(&mut self, now: Instant, hold: HoldId, cause: Option<Code>, events: &mut Vec<u8>) {
        let reason = match cause {
            None | Some(Code::Closed) => "released",
            Some(Code::Displaced) => "displaced",
            Some(Code::LoanEnded) => "loan_ended",
            Some(Code::LoanOverrun) => "overrun",
            Some(_) => "lost",
        };
        self.write_hold(now, hold, "hold_end", json!({ "reason": reason }), events);
        self.holds.remove(&hold);
    }

    pub fn join(&mut self, now: Instant, join: Command, events: &mut Vec<u8>) {
        let Command::Join { member, topic, group, prefix, room, deadline, turn, .. } = join else { return };
        let (topic, group) = (label(topic), label(group));
        let fields = json!({
            "member": member, "topic": topic, "group": group, "prefix": text(prefix),
            "room": room, "deadline_ms": deadline, "turn": turn, "at": self.micros(now),
        });
        self.write("join", None, fields, events);
        self.members.insert(MemberId(member), Scope { topic, group });
    }

    pub fn leave(&mut self, now: Instant, member: MemberId, events: &mut Vec<u8>) {
        self.members.remove(&member);
        self.write("leave", None, json!({ "member": member.0, "at": self.micros(now) }), events);
    }

    /// A loan is recorded only when the application gets it.
    pub fn lend(&mut self, now: Instant, member: MemberId, id: HoldId, lent: &Lent, events: &mut Vec<u8>) {
        let hold = Some(self.next_hold());
        let Scope { topic, group } = &self.members[&member];
        let subject = Subject { topic: topic.clone(), channel: lent.channel.name().into(), hold };
        let ok = json!({ "committed": position(lent.held.committed), "token": lent.held.token.0, "member": member.0 });
        let operation = json!({ "attach": { "group": group, "hold": hold, "outcome": { "ok": ok } } });
        let fields =
            json!({ "start": self.micros(lent.asked), "end": self.micros(now), "operation": operation });
        self.write("call", Some(&subject), fields, events);
        self.holds.insert(id, subject);
    }

    /// The client takes no more calls. Only the first time counts.
    pub fn stop(&mut self, now: Instant, events: &mut Vec<u8>) {
        if !std::mem::replace(&mut self.is_gone, true) {
            self.write("gone", None, json!({ "at": self.micros(now) }), events);
        }
    }

    fn next_hold(&mut self) -> u64 {
        self.last_hold += 1;
        self.last_hold
    }

    fn micros(&self, moment: Instant) -> u64 {
        self.origin_micros + (moment - self.origin).as_micros() as u64
    }

    fn write_call(&self, call: &RecordedCall, end: u64, ending: Option<&Ending>, events: &mut Vec<u8>) {
        for (number, (name, arguments)) in (call.first_number..).zip(&call.operations) {
            let mut operation = arguments.clone();
            operation["outcome"] = outcome(name, ending);
            let fields = json!({ "number": number, "start": call.start, "end": end, "operation": { *name: operation } });
            self.write("call", Some(&call.subject), fields, events);
        }
    }

    fn write_hold(&self, now: Instant, hold: HoldId, kind: &str, mut fields: Value, events: &mut Vec<u8>) {
        if let Some(subject) = self.holds.get(&hold) {
            fields["hold"] = json!(subject.hold);
            fields["at"] = json!(self.micros(now));
            self.write(kind, Some(subject), fields, events);
        }
    }

    fn write(&self, kind: &str, subject: Option<&Subject>, mut fields: Value, events: &mut Vec<u8>) {
        fields["client"] = json!(self.client);
        if let Some(subject) = subject {
            fields["topic"] = json!(subject.topic);
            fields["channel"] = json!(subject.channel);
        }
        Event::Record { line: &format!("{}\n", json!({ kind: fields })) }.write(events);
    }
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into()
}

fn label(bytes: &[u8]) -> String {
    text(name::or_default(bytes))
}

fn position(Position { life, seq }: Position) -> String {
    format!("{life}-{seq}")
}

/// The first 48 bits of the SHA-256, which any language's JSON can hold.
fn digest(body: &[u8]) -> u64 {
    Sha256::digest(body)[..6].iter().fold(0, |digest, &byte| digest << 8 | u64::from(byte))
}

fn summary(message: &runnel_client_core::Message) -> Value {
    json!({ "position": position(message.position), "body": digest(&message.body) })
}

fn start(read: &wire::Read) -> Value {
    match read.start {
        None => json!("oldest"),
        Some(read::Start::From(first)) => json!({ "from": position(first) }),
        Some(read::Start::Since(time)) => json!({ "since_ms": time }),
        Some(read::Start::Last(count)) => json!({ "last": count }),
    }
}

fn outcome(operation: &str, ending: Option<&Ending>) -> Value {
    match ending {
        Some(Ending::Attached(Ok((_, held)))) => {
            json!({ "ok": { "committed": position(held.committed), "token": held.token.0 } })
        }
        Some(Ending::Done(Ok(_))) if operation == "commit" => json!({ "ok": null }),
        Some(Ending::Done(Ok(reply))) => json!({ "ok": answer(reply) }),
        Some(Ending::Attached(Err(Failure::Refused(error))) | Ending::Done(Err(Failure::Refused(error)))) => {
            json!({ "refused": error.code().as_str_name() })
        }
        _ => json!("unknown"),
    }
}

fn answer(reply: &Reply) -> Value {
    match reply {
        Reply::Sent(at) => json!({ "position": position(*at) }),
        Reply::Paused(pause) => paused(*pause),
        Reply::Page(page) => {
            json!({ "messages": page.messages.iter().map(summary).collect::<Value>(), "end": position(page.end) })
        }
        Reply::Channel(info) => json!({
            "exists": info.exists,
            "first": position(info.first.unwrap_or_default()),
            "last": position(info.last.unwrap_or_default()),
            "groups": info.groups.iter().map(group).collect::<Value>(),
        }),
        _ => Value::Null,
    }
}

fn group(group: &wire::GroupInfo) -> Value {
    let mut fields = json!({
        "name": group.name,
        "committed": position(group.committed.unwrap_or_default()),
        "unread": group.unread,
        "paused": paused(group.paused.unwrap_or_default()),
    });
    if let Some(holder) = &group.holder {
        fields["holder"] = json!(holder);
    }
    fields
}

fn paused(wire::Paused { suspended_until, retry_at, attempts, parked }: wire::Paused) -> Value {
    json!({ "suspended_until_ms": suspended_until, "retry_at_ms": retry_at, "attempts": attempts, "parked": parked })
}
