//! A client library as `docs/reference/protocol.md` describes it, with a queue for each direction of its connection.

use std::collections::{BTreeMap, VecDeque};

use runnel_check::history::*;
use runnel_proto::Position;

pub enum Request {
    Call(u64, Operation),
    Reattach { hold: HoldId, restart: u64, round: u64, taken: Position },
}

pub enum Reply {
    Answer(u64, Operation),
    Held { hold: HoldId, restart: u64, round: u64 },
    Push(HoldId, Message),
    HandedBack(HoldId),
    Displaced(HoldId),
}

/// What recorders may leave out.
#[derive(Clone, Copy, Default)]
pub struct Detail {
    pub numbers: bool,
    pub tokens: bool,
    pub hand_backs: bool,
}

#[derive(Default)]
pub struct Client {
    pub name: Name,
    pub topic: Name,
    pub channel: Name,
    pub detail: Detail,
    pub now: Time,
    pub outgoing: VecDeque<Request>,
    pub incoming: VecDeque<Reply>,
    pub holds: BTreeMap<HoldId, Hold>,
    pub events: Vec<Event>,
    awaited: BTreeMap<u64, Call>,
    calls_made: u64,
    /// How many refusals of sends are on their way to the client.
    pub unreported_refusals: u32,
    /// How many calls had been made when a send's refusal was last reported.
    calls_at_last_refusal: u64,
}

#[derive(Default)]
pub struct Hold {
    /// An ended hold is kept, so that late calls can be made for it.
    pub ended: bool,
    /// The last message that the application took, in whatever round.
    pub latest: Position,
    buffer: VecDeque<Message>,
    round: u64,
    taken: Position,
    restarts: u64,
    restarting: bool,
}

impl Client {
    pub fn new(name: String, topic: Name, channel: Name, detail: Detail) -> Client {
        Client { name: name.into(), topic, channel, detail, ..Client::default() }
    }

    /// Makes a call, whose outcome is given as unknown.
    pub fn call(&mut self, operation: Operation) {
        self.calls_made += 1;
        self.outgoing.push_back(Request::Call(self.calls_made, operation.clone()));
        match operation {
            Operation::Suspend { by: Actor::Hold(hold), .. } | Operation::Fail { hold, .. } => {
                self.restart(hold)
            }
            Operation::Detach { hold, .. } => self.hold(hold).ended = true,
            _ => {}
        }
        let (client, topic, channel) = self.names();
        let number = self.detail.numbers.then_some(self.calls_made);
        let call = Call { client, topic, channel, start: self.now, end: self.now, number, operation };
        self.awaited.insert(self.calls_made, call);
    }

    /// Ends the oldest call as unknown. It stays on its way, unless it is `lost`.
    pub fn give_up(&mut self, lost: bool) {
        if let Some((number, call)) = self.awaited.pop_first() {
            self.events.push(Event::Call(Call { end: self.now, ..call }));
            self.outgoing
                .retain(|request| !(lost && matches!(request, Request::Call(it, _) if *it == number)));
        }
    }

    /// Whether a send that reaches the broker now was made before an earlier one's refusal was reported.
    pub fn is_behind_a_refusal(&self, number: u64) -> bool {
        self.unreported_refusals > 0 || number <= self.calls_at_last_refusal
    }

    pub fn is_waiting(&self) -> bool {
        !self.awaited.is_empty()
    }

    pub fn receive(&mut self, reply: Reply) {
        let (client, topic, channel) = self.names();
        let at = self.now;
        match reply {
            Reply::Answer(number, mut operation) => {
                if matches!(operation, Operation::Send { outcome: Outcome::Refused(_), .. }) {
                    self.unreported_refusals -= 1;
                    self.calls_at_last_refusal = self.calls_made;
                }
                let Some(call) = self.awaited.remove(&number) else { return };
                if let Operation::Attach { hold, outcome: Outcome::Ok(answer), .. } = &mut operation {
                    answer.token = answer.token.filter(|_| self.detail.tokens);
                    self.holds.insert(*hold, Hold::default());
                }
                self.events.push(Event::Call(Call { end: at, operation, ..call }));
            }
            Reply::Held { hold, restart, round } => {
                let state = self.hold(hold);
                if restart == state.restarts {
                    state.restarting = false;
                    if std::mem::replace(&mut state.round, round) != round {
                        state.taken = Position::START;
                        if self.detail.hand_backs {
                            self.events.push(Event::HandBack(HandBack { client, topic, channel, hold, at }));
                        }
                    }
                }
            }
            Reply::Push(hold, message) => {
                if let Some(state) = self.holds.get_mut(&hold).filter(|state| !state.restarting) {
                    state.buffer.push_back(message);
                }
            }
            Reply::HandedBack(hold) => self.restart(hold),
            Reply::Displaced(hold) => {
                if let Some(state) = self.holds.get_mut(&hold).filter(|state| !state.ended) {
                    state.ended = true;
                    let reason = HoldEndReason::Displaced;
                    self.events.push(Event::HoldEnd(HoldEnd { client, topic, channel, hold, at, reason }));
                }
            }
        }
    }

    /// The application takes one message, if a hold has any.
    pub fn take(&mut self) -> Option<(HoldId, Position)> {
        let (client, topic, channel) = self.names();
        let (&hold, state) =
            self.holds.iter_mut().find(|(_, state)| !state.ended && !state.buffer.is_empty())?;
        let Message { position, body } = state.buffer.pop_front()?;
        (state.taken, state.latest) = (position, position);
        self.events.push(Event::Delivery(Delivery {
            client,
            topic,
            channel,
            hold,
            at: self.now,
            position,
            body,
        }));
        Some((hold, position))
    }

    /// Reattaches everything in a round that the broker does not know, so that it all comes again. The
    /// promises allow that of a reconnect, though the protocol usually does better.
    pub fn reconnect(&mut self) {
        for hold in self.holds.keys().copied().collect::<Vec<_>>() {
            self.hold(hold).round = u64::MAX;
            self.restart(hold);
        }
    }

    fn restart(&mut self, hold: HoldId) {
        if let Some(state) = self.holds.get_mut(&hold).filter(|state| !state.ended) {
            state.buffer.clear();
            state.restarts += 1;
            state.restarting = true;
            let Hold { restarts: restart, round, taken, .. } = *state;
            self.outgoing.push_back(Request::Reattach { hold, restart, round, taken });
        }
    }

    fn hold(&mut self, hold: HoldId) -> &mut Hold {
        self.holds.get_mut(&hold).expect("holds are never forgotten")
    }

    fn names(&self) -> (Name, Name, Name) {
        (self.name.clone(), self.topic.clone(), self.channel.clone())
    }
}
