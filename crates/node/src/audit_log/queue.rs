//! The lines that wait for the audit log's sink, and the rules by which a line is let in.
//!
//! Changes, reads and refusals each have room of their own, of which one caller gets a quarter, so no flood displaces
//! another caller's line or another kind. Anyone can cause a refusal, so those are also limited in rate.

use std::array;
use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;

use runnel_shard::audit::{Purpose, Record};
use serde_json::{Value, json};

use super::line;
use super::tally::{Tally, Unwritten};

/// For each [`Kind`].
const MAX_WAITING_BYTES: usize = 8 << 20;
const MAX_WAITING_BYTES_OF_CALLER: usize = MAX_WAITING_BYTES / 4;
/// So many refusals may be written at once. Each period gives back `REFUSALS_REGAINED`, which is one a second.
const REFUSALS_IN_BURST: u32 = 2_000;
const REFUSALS_REGAINED: u32 = 10;
/// One caller's refusals in a period. Once half of the burst is spent it gets one, so that a flood hides nobody else.
const REFUSALS_OF_CALLER: u32 = 200;
/// The most different polls whose repeats are counted in a period. Each further one has a line.
const MAX_POLLS: usize = 4_096;
/// The most callers that a line about dropped lines names.
const MAX_NAMED: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Kind {
    Change,
    Read,
    Refusal,
}

/// What the counts of [`Unwritten`] are of: each [`Kind`], and then the repeats of polls.
const COUNTED: [&str; 4] = ["changes", "reads", "refusals", "repeats"];
const REPEATS: usize = 3;

fn calls(of: usize, count: u64) -> Unwritten {
    array::from_fn(|at| if at == of { count } else { 0 })
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Caller {
    Subject(String),
    Address(Option<IpAddr>),
}

pub struct Line {
    pub text: String,
    /// Whose room it takes. The lines that give counts or mark a run take none, since no caller adds them.
    owner: Option<(Kind, Caller)>,
    /// How many calls of each kind it names or counts.
    calls: Unwritten,
}

impl Line {
    pub fn is_refusal(&self) -> bool {
        matches!(self.owner, Some((Kind::Refusal, _)))
    }
}

/// How the audit log has fared since the process started.
#[derive(Clone, Copy, Debug, Default)]
pub struct AuditCounts {
    /// Lines that the sink has taken.
    pub written: u64,
    /// Lines that it has yet to take.
    pub waiting: u64,
    /// Allowed calls that have no line.
    pub dropped: u64,
    /// Refusals that have no line.
    pub dropped_refusals: u64,
}

#[derive(Default)]
struct Dropped {
    count: u64,
    by_caller: BTreeMap<Caller, u64>,
}

#[derive(Default)]
pub struct Queue {
    /// The member that names the node.
    node: String,
    lines: Vec<Line>,
    /// These two include the lines that the writer has taken and not settled.
    bytes: [usize; 3],
    bytes_by_caller: HashMap<(Kind, Caller), usize>,
    refusals_spent: u32,
    /// The next three are of the present period.
    refusals_by_caller: HashMap<Caller, u32>,
    poll_repeats: HashMap<String, u64>,
    dropped: BTreeMap<Kind, Dropped>,
    counts: AuditCounts,
    unwritten: Unwritten,
    tally: Option<Tally>,
}

impl Queue {
    pub fn new(node: &str) -> Queue {
        Queue { node: line::members([("node", node.into())]), ..Queue::default() }
    }

    /// Adds lines that count what the last process has `left` in the tally, and keeps that up from now on.
    pub fn take_over(&mut self, tally: Tally, left: Unwritten) {
        (self.tally, self.unwritten) = (Some(tally), left);
        self.counts.dropped += left[Kind::Change as usize] + left[Kind::Read as usize];
        self.counts.dropped_refusals += left[Kind::Refusal as usize];
        for (of, count) in left.into_iter().enumerate().filter(|&(_, count)| count != 0) {
            self.push_dropped(of, count, ("in_earlier_run", true.into()));
        }
    }

    /// Removes the tally, unless the next process has something to learn from it.
    pub fn close_tally(&mut self) {
        if let Some(tally) = self.tally.take_if(|_| self.unwritten == [0; 4]) {
            tally.remove();
        }
    }

    fn count_call(&mut self, of: usize) {
        self.unwritten[of] += 1;
        self.save_tally();
    }

    fn save_tally(&self) {
        if let Some(tally) = &self.tally {
            tally.save(self.unwritten);
        }
    }

    pub fn counts(&self) -> AuditCounts {
        self.counts
    }

    /// Says whether the record has got a line.
    pub fn add(&mut self, record: &Record) -> bool {
        let kind = match record.act.purpose {
            _ if record.refusal.is_some() => Kind::Refusal,
            Purpose::Change => Kind::Change,
            Purpose::Read | Purpose::Poll => Kind::Read,
        };
        let caller = record.subject.map_or(Caller::Address(record.address), |it| Caller::Subject(it.into()));
        let owner = (kind, caller);
        let has_room = self.bytes[kind as usize] < MAX_WAITING_BYTES
            && self.bytes_by_caller.get(&owner).is_none_or(|&bytes| bytes < MAX_WAITING_BYTES_OF_CALLER);
        if !has_room || kind == Kind::Refusal && !self.spend_refusal(&owner.1) {
            self.count_call(kind as usize);
            self.count_dropped(owner);
            return false;
        }
        let described = line::describe(record);
        if kind == Kind::Read && record.act.purpose == Purpose::Poll {
            if let Some(repeats) = self.poll_repeats.get_mut(&described) {
                *repeats += 1;
                self.count_call(REPEATS);
                return false;
            } else if self.poll_repeats.len() < MAX_POLLS {
                self.poll_repeats.insert(described.clone(), 0);
            }
        }
        self.count_call(kind as usize);
        self.push(&described, Some(owner), calls(kind as usize, 1));
        true
    }

    /// Adds the first or the last line of a run.
    pub fn mark(&mut self, edge: &'static str, run: &str) {
        self.push(&line::members([(edge, run.into())]), None, [0; 4]);
    }

    fn spend_refusal(&mut self, caller: &Caller) -> bool {
        let most = if self.refusals_spent < REFUSALS_IN_BURST / 2 { REFUSALS_OF_CALLER } else { 1 };
        let may = self.refusals_spent < REFUSALS_IN_BURST
            && self.refusals_by_caller.get(caller).is_none_or(|&count| count < most);
        if may {
            self.refusals_spent += 1;
            *self.refusals_by_caller.entry(caller.clone()).or_default() += 1;
        }
        may
    }

    fn push(&mut self, members: &str, owner: Option<(Kind, Caller)>, calls: Unwritten) {
        let text = line::finish(&[&self.node, members]);
        if let Some(owner) = &owner {
            self.bytes[owner.0 as usize] += text.len();
            *self.bytes_by_caller.entry(owner.clone()).or_default() += text.len();
        }
        self.counts.waiting += 1;
        self.lines.push(Line { text, owner, calls });
    }

    fn count_dropped(&mut self, (kind, caller): (Kind, Caller)) {
        match kind {
            Kind::Refusal => self.counts.dropped_refusals += 1,
            Kind::Change | Kind::Read => self.counts.dropped += 1,
        }
        let dropped = self.dropped.entry(kind).or_default();
        dropped.count += 1;
        if dropped.by_caller.len() < MAX_NAMED || dropped.by_caller.contains_key(&caller) {
            *dropped.by_caller.entry(caller).or_default() += 1;
        }
    }

    /// Adds the lines that count what has had no line of its own. The count of refusals waits while the disk is short of room.
    pub fn end_period(&mut self, is_short_of_room: bool) {
        self.refusals_spent = self.refusals_spent.saturating_sub(REFUSALS_REGAINED);
        self.refusals_by_caller.clear();
        for (poll, repeats) in std::mem::take(&mut self.poll_repeats) {
            if repeats > 0 {
                self.push(
                    &(poll + &line::members([("repeats", repeats.into())])),
                    None,
                    calls(REPEATS, repeats),
                );
            }
        }
        let is_due = |kind: &Kind, _: &mut _| *kind != Kind::Refusal || !is_short_of_room;
        for (kind, Dropped { count, by_caller }) in Vec::from_iter(self.dropped.extract_if(.., is_due)) {
            let callers = by_caller.into_iter().map(|(caller, count)| match caller {
                Caller::Subject(subject) => json!({ "subject": subject, "count": count }),
                Caller::Address(address) => json!({ "address": address, "count": count }),
            });
            self.push_dropped(kind as usize, count, ("callers", callers.collect()));
        }
    }

    fn push_dropped(&mut self, of: usize, count: u64, whose: (&'static str, Value)) {
        let members = line::members([("dropped", count.into()), ("of", COUNTED[of].into()), whose]);
        self.push(&members, None, calls(of, count));
    }

    /// Each line keeps its room until it is settled.
    pub fn take(&mut self) -> Vec<Line> {
        std::mem::take(&mut self.lines)
    }

    pub fn settle(&mut self, line: &Line, is_written: bool) {
        self.counts.waiting -= 1;
        self.counts.written += u64::from(is_written);
        if is_written {
            self.unwritten = array::from_fn(|at| self.unwritten[at] - line.calls[at]);
            self.save_tally();
        }
        let Some(owner) = &line.owner else { return };
        self.bytes[owner.0 as usize] -= line.text.len();
        let bytes = self.bytes_by_caller.get_mut(owner).expect("the line was counted there");
        *bytes -= line.text.len();
        if *bytes == 0 {
            self.bytes_by_caller.remove(owner);
        }
        if !is_written {
            self.count_dropped(owner.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use runnel_proto::{Code, Error};
    use runnel_shard::audit::Act;

    use super::*;

    fn add(queue: &mut Queue, subject: &str, purpose: Purpose, refusal: Option<&Error>) -> bool {
        let (subject, act) = (Some(subject), Act::new("call", purpose));
        queue.add(&Record {
            subject,
            is_node: false,
            address: None,
            relayed_for: &[],
            via: "native",
            act,
            refusal,
        })
    }

    fn end_period(queue: &mut Queue) -> Vec<Value> {
        queue.end_period(false);
        let lines = queue.take();
        lines.iter().for_each(|line| queue.settle(line, true));
        lines.iter().map(|line| serde_json::from_str(&line.text).unwrap()).collect()
    }

    #[test]
    fn a_day_s_flood_of_refusals_takes_a_line_a_second_and_hides_no_other_caller() {
        let (mut queue, refusal) = (Queue::new("a"), Code::Forbidden.into());
        let (mut written, mut dropped) = (0, 0);
        for _ in 0..8_640 {
            (0..300).for_each(|_| _ = add(&mut queue, "mallory", Purpose::Read, Some(&refusal)));
            assert!(add(&mut queue, "bob", Purpose::Read, Some(&refusal)));
            for line in end_period(&mut queue) {
                written += u64::from(line["verdict"] == "denied");
                dropped += line["dropped"].as_u64().unwrap_or(0);
            }
        }
        assert!(written <= 86_400 + u64::from(REFUSALS_IN_BURST), "{written}");
        assert_eq!((written + dropped, queue.counts().dropped_refusals), (8_640 * 301, dropped));
    }

    #[test]
    fn behind_a_blocked_sink_floods_are_bounded_and_leave_room_for_a_change() {
        let (mut queue, refusal) = (Queue::new("a"), Code::Forbidden.into());
        for number in 0..100_000 {
            add(&mut queue, &format!("stranger-{number}"), Purpose::Change, Some(&refusal));
            add(&mut queue, &format!("reader-{number}"), Purpose::Read, None);
            add(&mut queue, "tenant", Purpose::Change, None);
        }
        assert!(add(&mut queue, "ops", Purpose::Change, None));
        assert!(queue.lines.iter().map(|line| line.text.len()).sum::<usize>() < 2 * MAX_WAITING_BYTES);
        let lines = end_period(&mut queue);
        assert_eq!(lines.iter().map(|line| line["dropped"].as_u64().unwrap_or(1)).sum::<u64>(), 300_001);
        assert!(queue.bytes == [0; 3] && queue.bytes_by_caller.is_empty() && queue.unwritten == [0; 4]);
    }

    #[test]
    fn a_poll_has_a_line_at_once_and_its_repeats_share_one() {
        let mut queue = Queue::new("a");
        let added =
            ["ops", "ops", "other", "ops"].map(|subject| add(&mut queue, subject, Purpose::Poll, None));
        assert_eq!(added, [true, false, true, false]);
        assert_eq!(queue.unwritten, [0, 2, 0, 2]);
        let last = end_period(&mut queue).pop().unwrap();
        assert_eq!(queue.unwritten, [0; 4]);
        assert_eq!((&last["subject"], &last["repeats"]), (&json!("ops"), &json!(2)));
        assert!(add(&mut queue, "ops", Purpose::Poll, None));
    }
}
