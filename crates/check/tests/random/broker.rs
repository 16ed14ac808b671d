//! One channel of a broker that does one thing at a time, and that can be given one bug.

use runnel_check::history::*;
use runnel_proto::{Code, Position};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bug {
    ForgetsSendAtFailover,
    ForgetsCommitAtFailover,
    ForgetsSuspensionAtFailover,
    AppliesSendTwice,
    AcceptsStaleHolder,
    IgnoresSuspension,
    HolderOverrulesOperator,
    IgnoresBackoff,
    ReclaimsUnread,
    ReclaimsSuspended,
    InspectIsActivity,
    KeepsCursorAtHandBack,
}

pub struct Node {
    pub topic: Topic,
    pub groups: Vec<Group>,
    bug: Option<Bug>,
    /// The cluster's clock.
    now_ms: u64,
    /// Gives out lives and tokens.
    counter: u64,
    /// 0 while the channel does not exist.
    life: u64,
    messages: Vec<(Body, u64)>,
    active_at: u64,
    /// The group of each hold that was ever granted.
    granted: Vec<(HoldId, usize)>,
}

#[derive(Default)]
pub struct Group {
    committed: u64,
    paused: Paused,
    operator_until_ms: u64,
    pub holder: Option<Holder>,
}

pub struct Holder {
    pub client: Name,
    pub hold: HoldId,
    pub round: u64,
    /// The last position pushed. `None` from a hand-back until the client reattaches.
    pub cursor: Option<Position>,
}

impl Node {
    pub fn new(topic: Topic, bug: Option<Bug>) -> Node {
        let groups = topic.groups.iter().map(|_| Group::default()).collect();
        let (messages, granted) = (Vec::new(), Vec::new());
        Node { topic, groups, bug, now_ms: 0, counter: 0, life: 0, messages, active_at: 0, granted }
    }

    pub fn advance(&mut self, now_ms: u64) {
        self.now_ms = self.now_ms.max(now_ms);
        let is_idle = self.topic.idle_ms.is_some_and(|idle| self.active_at + idle <= self.now_ms);
        let suspended = self.groups.iter().any(|group| group.paused.suspended_until_ms > self.now_ms);
        if is_idle
            && (!self.has_unread() || self.has(Bug::ReclaimsUnread))
            && (!suspended || self.has(Bug::ReclaimsSuspended))
        {
            self.end_life();
        }
    }

    /// A correct broker forgets nothing here.
    pub fn fail_over(&mut self) {
        let all_have_it_unread = self.groups.iter().all(|group| group.committed < self.last().seq);
        if self.has(Bug::ForgetsSendAtFailover) && self.messages.len() > 1 && all_have_it_unread {
            self.messages.pop();
        }
        for group in &mut self.groups {
            match self.bug {
                Some(Bug::ForgetsCommitAtFailover) => group.committed = group.committed.saturating_sub(1),
                Some(Bug::ForgetsSuspensionAtFailover) => group.paused.suspended_until_ms = 0,
                _ => {}
            }
        }
    }

    /// Carries out a call, and fills in its outcome.
    pub fn apply(&mut self, client: &Name, operation: &mut Operation) {
        match operation {
            Operation::Send { body, outcome } => *outcome = Outcome::Ok(self.send(*body)),
            Operation::Attach { group, hold, outcome } => {
                *outcome = Outcome::Ok(self.attach(client, group, *hold))
            }
            Operation::Commit { hold, position, outcome } => *outcome = answer(self.commit(*hold, *position)),
            Operation::Suspend { by, end, outcome } => *outcome = answer(self.suspend(by, *end)),
            Operation::Resume { by, outcome } => *outcome = answer(self.resume(by)),
            Operation::Fail { hold, outcome } => *outcome = answer(self.fail(*hold)),
            Operation::Detach { hold, outcome } => {
                *outcome = answer(self.held(*hold).map(|group| self.groups[group].holder = None))
            }
            Operation::Read { start, limit, outcome } => *outcome = answer(self.read(*start, *limit)),
            Operation::Inspect { outcome } => *outcome = Outcome::Ok(self.inspect()),
            Operation::Extend { .. } => unreachable!("the model has no pools"),
            Operation::Delete { force, outcome } => *outcome = answer(self.delete(*force)),
        }
    }

    /// Answers with the hold's round.
    pub fn reattach(&mut self, hold: HoldId, round: u64, taken: Position) -> Option<u64> {
        let keeps_cursor = self.has(Bug::KeepsCursorAtHandBack);
        let holder =
            self.groups.iter_mut().filter_map(|group| group.holder.as_mut()).find(|it| it.hold == hold)?;
        holder.cursor = Some(if round == holder.round || keeps_cursor { taken } else { Position::START });
        Some(holder.round)
    }

    /// The next message for a group's holder, if there is one and it may be pushed.
    pub fn push(&mut self, group: usize) -> Option<Message> {
        let paused = self.paused(group);
        let suspended = paused.suspended_until_ms != 0 && !self.has(Bug::IgnoresSuspension);
        let backed_off = (paused.retry_at_ms != 0 || paused.parked) && !self.has(Bug::IgnoresBackoff);
        let committed = self.committed(group);
        let position = self.groups[group].holder.as_ref()?.cursor?.max(committed).next();
        if suspended || backed_off || position > self.last() {
            return None;
        }
        self.groups[group].holder.as_mut()?.cursor = Some(position);
        Some(self.message(position.seq))
    }

    fn send(&mut self, body: Body) -> Sent {
        if self.life == 0 {
            self.counter += 1;
            self.life = self.counter;
        }
        let copies = if self.has(Bug::AppliesSendTwice) && body.0.is_multiple_of(16) { 2 } else { 1 };
        self.messages.extend(std::iter::repeat_n((body, self.now_ms), copies));
        self.active_at = self.now_ms;
        Sent { position: self.last() }
    }

    fn attach(&mut self, client: &Name, group: &Name, hold: HoldId) -> Attached {
        let group = self.group_named(group);
        self.groups[group].holder =
            Some(Holder { client: client.clone(), hold, round: 0, cursor: Some(Position::START) });
        self.granted.push((hold, group));
        self.active_at = self.now_ms;
        self.counter += 1;
        Attached { committed: self.committed(group), token: Some(self.counter), member: None }
    }

    fn commit(&mut self, hold: HoldId, position: Position) -> Result<(), Code> {
        let group = self.held(hold)?;
        if position.life == self.life && position > self.last() {
            return Err(Code::BeyondEnd);
        }
        if position.life == self.life {
            self.active_at = self.now_ms;
            let group = &mut self.groups[group];
            if position.seq > group.committed {
                group.committed = position.seq;
                group.paused = Paused { attempts: 0, retry_at_ms: 0, ..group.paused };
            }
        }
        Ok(())
    }

    fn suspend(&mut self, by: &Actor, end: SuspendEnd) -> Result<Paused, Code> {
        let groups = self.groups_of(by)?;
        for group in groups.clone() {
            let until_ms = match end {
                SuspendEnd::UntilMs(until) => until,
                SuspendEnd::ForMs(duration) => self.now_ms + duration,
            };
            let overrules_operator = self.overrules_operator(by);
            let group = &mut self.groups[group];
            if overrules_operator {
                group.operator_until_ms = until_ms;
            }
            group.paused.suspended_until_ms = until_ms.max(group.operator_until_ms);
            group.hand_back();
        }
        Ok(self.paused(groups.start))
    }

    fn resume(&mut self, by: &Actor) -> Result<(), Code> {
        for group in self.groups_of(by)? {
            if self.groups[group].operator_until_ms > self.now_ms && !self.overrules_operator(by) {
                return Err(Code::SuspendedByOperator);
            }
            self.groups[group].paused = Paused::default();
            self.groups[group].operator_until_ms = 0;
        }
        Ok(())
    }

    fn overrules_operator(&self, by: &Actor) -> bool {
        !matches!(by, Actor::Hold(_)) || self.has(Bug::HolderOverrulesOperator)
    }

    fn fail(&mut self, hold: HoldId) -> Result<Paused, Code> {
        let group = self.held(hold)?;
        if self.committed(group) == self.last() {
            return Err(Code::NothingUnread);
        }
        let Topic { max_attempts, backoff_ms, max_backoff_ms, .. } = self.topic;
        let paused = &mut self.groups[group].paused;
        paused.retry_at_ms = self.now_ms + (backoff_ms << paused.attempts.min(20)).min(max_backoff_ms);
        paused.attempts += 1;
        paused.parked |= max_attempts != 0 && paused.attempts >= max_attempts;
        self.groups[group].hand_back();
        Ok(self.paused(group))
    }

    fn read(&self, start: ReadStart, limit: u32) -> Result<Page, Code> {
        if self.life == 0 {
            return Err(Code::NoSuchChannel);
        }
        let (first, end) = (self.first_held(), self.last());
        let from = match start {
            ReadStart::Oldest => first,
            ReadStart::From(from) if from.life == self.life => from.seq.max(1),
            ReadStart::From(_) => 1,
            ReadStart::SinceMs(since) => self.messages.partition_point(|(_, time)| *time < since) as u64 + 1,
            ReadStart::Last(count) => (end.seq + 1).saturating_sub(count).max(first),
        };
        if from < first {
            return Err(Code::NotHeld);
        }
        Ok(Page {
            messages: (from..=end.seq).take(limit as usize).map(|seq| self.message(seq)).collect(),
            end,
        })
    }

    fn inspect(&mut self) -> Inspection {
        if self.has(Bug::InspectIsActivity) {
            self.active_at = self.now_ms;
        }
        let (first, last) = (Position::new(self.life, self.first_held()), self.last());
        let state = |(group, name): (usize, &Name)| GroupState {
            name: name.clone(),
            committed: self.committed(group),
            unread: last.seq - self.groups[group].committed,
            holder: self.groups[group].holder.as_ref().map(|holder| holder.client.clone()),
            paused: self.paused(group),
        };
        let groups = self.topic.groups.iter().enumerate().map(state).collect();
        Inspection {
            exists: self.life != 0,
            first: if first <= last { first } else { Position::START },
            last,
            groups,
        }
    }

    fn delete(&mut self, force: bool) -> Result<(), Code> {
        let is_suspended = self.groups.iter().any(|group| group.paused.suspended_until_ms > self.now_ms);
        if self.life == 0 && !is_suspended {
            return Err(Code::NoSuchChannel);
        }
        if self.has_unread() && !force {
            return Err(Code::Unread);
        }
        self.end_life();
        for group in &mut self.groups {
            group.paused = Paused::default();
            group.operator_until_ms = 0;
            group.hand_back();
        }
        Ok(())
    }

    fn end_life(&mut self) {
        self.life = 0;
        self.messages.clear();
        self.groups.iter_mut().for_each(|group| group.committed = 0);
    }

    fn held(&self, hold: HoldId) -> Result<usize, Code> {
        let (_, group) = *self.granted.iter().find(|(granted, _)| *granted == hold).ok_or(Code::HoldLost)?;
        match &self.groups[group].holder {
            Some(holder) if holder.hold == hold || self.has(Bug::AcceptsStaleHolder) => Ok(group),
            Some(_) => Err(Code::Displaced),
            None => Err(Code::HoldLost),
        }
    }

    fn groups_of(&self, by: &Actor) -> Result<std::ops::Range<usize>, Code> {
        let group = match by {
            Actor::Hold(hold) => self.held(*hold)?,
            Actor::Group(name) => self.group_named(name),
            Actor::EveryGroup => return Ok(0..self.groups.len()),
        };
        Ok(group..group + 1)
    }

    fn group_named(&self, name: &Name) -> usize {
        self.topic.groups.iter().position(|group| group == name).expect("only the topic's groups are named")
    }

    fn paused(&self, group: usize) -> Paused {
        let paused = self.groups[group].paused;
        let to_come = |time: u64| if time > self.now_ms { time } else { 0 };
        Paused {
            suspended_until_ms: to_come(paused.suspended_until_ms),
            retry_at_ms: to_come(paused.retry_at_ms),
            ..paused
        }
    }

    fn first_held(&self) -> u64 {
        let is_old = |time: u64| self.topic.history_ms.is_some_and(|history| time + history < self.now_ms);
        let old = self.messages.partition_point(|(_, time)| is_old(*time)) as u64;
        self.groups.iter().map(|group| group.committed).fold(old, u64::min) + 1
    }

    fn message(&self, seq: u64) -> Message {
        Message { position: Position::new(self.life, seq), body: self.messages[seq as usize - 1].0 }
    }

    fn last(&self) -> Position {
        Position::new(self.life, self.messages.len() as u64)
    }

    fn committed(&self, group: usize) -> Position {
        Position::new(self.life, self.groups[group].committed)
    }

    fn has_unread(&self) -> bool {
        self.groups.iter().any(|group| group.committed < self.last().seq)
    }

    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }
}

impl Group {
    fn hand_back(&mut self) {
        if let Some(holder) = &mut self.holder {
            holder.round += 1;
            holder.cursor = None;
        }
    }
}

fn answer<T>(result: Result<T, Code>) -> Outcome<T> {
    result.map_or_else(Outcome::Refused, Outcome::Ok)
}
