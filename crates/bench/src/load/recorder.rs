//! Writes what a worker's clients saw to the history, if there is one.

use runnel_check::history::{self, Actor, Body, Event, HoldEndReason, HoldId, Name, Operation, ReadStart};
use runnel_client::{Failure, Held, Lent, Message, Outcome, Reply};

use super::agents::AgentId;
use super::state::{Asked, ChannelId, HoldSlot, Question};
use super::worker::Worker;
use crate::audit::body;
use crate::measure::ClassId;
use crate::scenario::PoolTerms;
use crate::time::Moment;

impl Worker {
    pub fn record_call(&self, asked: &Asked, outcome: &Outcome<Reply>, now: Moment) {
        self.stage.record(|| self.call_event(asked, self.operation(asked, outcome.as_ref()), now));
    }

    pub fn record_attach(&self, asked: &Asked, outcome: Result<&Held, &Failure>, now: Moment) {
        self.stage.record(|| {
            let attached = |held: &Held| history::Attached {
                committed: held.committed,
                token: Some(held.token.0),
                member: None,
            };
            let (group, outcome) =
                (runnel_proto::name::DEFAULT.into(), convert(outcome, |it| Some(attached(it))));
            self.call_event(asked, Operation::Attach { group, hold: HoldId(asked.number), outcome }, now)
        });
    }

    pub fn record_delivery(&self, slot: HoldSlot, message: &Message, now: Moment) {
        self.stage.record(|| {
            let (client, topic, channel, hold) = self.hold_names(slot);
            let history::Message { position, body } = self.message(self.holds[slot].channel, message);
            Event::Delivery(history::Delivery {
                client,
                topic,
                channel,
                hold,
                at: now.into(),
                position,
                body,
            })
        });
    }

    pub fn record_hand_back(&self, slot: HoldSlot, now: Moment) {
        self.stage.record(|| {
            let (client, topic, channel, hold) = self.hold_names(slot);
            Event::HandBack(history::HandBack { client, topic, channel, hold, at: now.into() })
        });
    }

    pub fn record_end(
        &self,
        (agent, channel, hold): (AgentId, ChannelId, HoldId),
        reason: HoldEndReason,
        now: Moment,
    ) {
        self.stage.record(|| {
            let (client, (topic, channel)) = (self.agents[agent].name.clone(), self.channel_names(channel));
            Event::HoldEnd(history::HoldEnd { client, topic, channel, hold, at: now.into(), reason })
        });
    }

    pub fn record_join(&self, agent: AgentId, class: ClassId, member: u64, terms: PoolTerms) {
        self.stage.record(|| {
            let (class, PoolTerms { room, deadline, turn }) = (&self.classes[usize::from(class.0)], terms);
            Event::Join(history::Join {
                client: self.agents[agent].name.clone(),
                member,
                topic: name(&class.topic),
                group: runnel_proto::name::DEFAULT.into(),
                prefix: name(&class.prefix),
                room,
                deadline_ms: deadline.as_millis() as u64,
                turn,
                at: self.now().into(),
            })
        });
    }

    pub fn record_leave(&self, agent: AgentId, member: u64) {
        self.stage.record(|| Event::Leave {
            client: self.agents[agent].name.clone(),
            member,
            at: self.now().into(),
        });
    }

    pub fn record_loan(
        &self,
        (agent, channel, hold): (AgentId, ChannelId, HoldId),
        member: u64,
        lent: &Lent,
        now: Moment,
    ) {
        self.stage.record(|| {
            let Held { committed, token, .. } = lent.held;
            let outcome = history::Outcome::Ok(history::Attached {
                committed,
                token: Some(token.0),
                member: Some(member),
            });
            let operation = Operation::Attach { group: runnel_proto::name::DEFAULT.into(), hold, outcome };
            let (client, (topic, channel)) = (self.agents[agent].name.clone(), self.channel_names(channel));
            let (start, end) = ((now - lent.asked.elapsed()).into(), now.into());
            Event::Call(history::Call { client, topic, channel, start, end, number: None, operation })
        });
    }

    pub fn record_gone(&self, client: &Name) {
        self.stage.record(|| Event::Gone { client: client.clone(), at: self.now().into() });
    }

    pub fn record_freeze(&self, agent: AgentId, start: Moment, end: Moment) {
        self.stage.record(|| {
            let client = self.agents[agent].name.clone();
            Event::Stall(history::Stall { client, channel: None, start: start.into(), end: end.into() })
        });
    }

    fn operation(&self, asked: &Asked, outcome: Result<&Reply, &Failure>) -> Operation {
        let done = || convert(outcome, |_| Some(()));
        let paused = || {
            convert(
                outcome,
                |reply| if let Reply::Paused(paused) = reply { Some((*paused).into()) } else { None },
            )
        };
        match asked.question {
            Question::Send { number, .. } => {
                let outcome = convert(outcome, |reply| match *reply {
                    Reply::Sent(position) => Some(history::Sent { position }),
                    _ => None,
                });
                Operation::Send { body: Body(number.0.into()), outcome }
            }
            Question::Attach => unreachable!("an attach is answered with a hold"),
            Question::Commit { hold, position } => Operation::Commit { hold, position, outcome: done() },
            Question::Suspend { hold, end, .. } => {
                Operation::Suspend { by: hold.map_or(Actor::EveryGroup, Actor::Hold), end, outcome: paused() }
            }
            Question::Resume => Operation::Resume { by: Actor::EveryGroup, outcome: done() },
            Question::Fail { hold } => Operation::Fail { hold, outcome: paused() },
            Question::Detach { hold } => Operation::Detach { hold, outcome: done() },
            Question::Read { last } => {
                let outcome = convert(outcome, |reply| {
                    let Reply::Page(page) = reply else { return None };
                    let messages = page.messages.iter().map(|message| self.message(asked.channel, message));
                    Some(history::Page { messages: messages.collect(), end: page.end })
                });
                Operation::Read { start: ReadStart::Last(last), limit: 0, outcome }
            }
            Question::Inspect => {
                let outcome = convert(outcome, |reply| match reply {
                    Reply::Channel(info) => Some(info.as_ref().into()),
                    _ => None,
                });
                Operation::Inspect { outcome }
            }
            Question::Delete => Operation::Delete { force: false, outcome: done() },
        }
    }

    /// A send's number stands for its bytes once they have been checked. Other bytes match no send.
    fn message(&self, channel: ChannelId, message: &Message) -> history::Message {
        let number = body::check(self.key(channel), &message.body);
        let body = number.map_or_else(|_| Body::of(&message.body), |number| Body(number.0.into()));
        history::Message { position: message.position, body }
    }

    fn call_event(&self, asked: &Asked, operation: Operation, now: Moment) -> Event {
        let (client, (topic, channel)) =
            (self.agents[asked.agent].name.clone(), self.channel_names(asked.channel));
        let (start, end, number) = (asked.before.at.into(), now.into(), Some(asked.number));
        Event::Call(history::Call { client, topic, channel, start, end, number, operation })
    }

    fn hold_names(&self, slot: HoldSlot) -> (Name, Name, Name, HoldId) {
        let hold = &self.holds[slot];
        let (topic, channel) = self.channel_names(hold.channel);
        (self.agents[hold.agent].name.clone(), topic, channel, hold.id)
    }

    fn channel_names(&self, channel: ChannelId) -> (Name, Name) {
        (name(&self.class(channel).topic), name(&self.name(channel)))
    }
}

fn name(bytes: &[u8]) -> Name {
    Name::from(String::from_utf8_lossy(bytes))
}

fn convert<A, B>(outcome: Result<A, &Failure>, ok: impl FnOnce(A) -> Option<B>) -> history::Outcome<B> {
    match outcome {
        Ok(reply) => history::Outcome::Ok(ok(reply).expect("the reply is of the call's kind")),
        Err(Failure::Refused(error)) => history::Outcome::Refused(error.code()),
        Err(Failure::Unknown(_)) => history::Outcome::Unknown,
    }
}
