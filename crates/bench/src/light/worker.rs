//! One thread's channels: makes their calls, and takes what comes back to the audit and the tally.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::{Bytes, BytesMut};
use foldhash::HashMap;
use runnel_check::Promise;
use runnel_client::protocol::CallId;
use runnel_client::protocol::throttle::{Backlog, Pressure, refuses_all};
use runnel_proto::frame::{PlainDelivery, PlainEvent};
use runnel_proto::limits::{DEFAULT_WINDOW, window_cost};
use runnel_proto::wire::{
    self, Answer, Delivery, Empty, Event, Interrupt, Invite, answer, call, event, request,
};
use runnel_proto::{Code, Error, NodeId, ShardId, frame};

use super::routing::{Change, LinkId, Routing, SessionId};
use super::session::{Call, Message, Session};
use crate::audit::body::{self, Key};
use crate::audit::{REPLAYED, Sequence, Timing, Verdict, Violation, events};
use crate::faults::Disturbance;
use crate::measure::{ClassId, End, Ends, Tally};
use crate::scenario::Bodies;
use crate::stage::Stage;
use crate::time::Moment;
use crate::traffic::names::{USUAL_PREFIX, name};
use crate::traffic::{ChannelId, Share};

/// Before a refused call other than a send is made again.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The most messages that all threads together keep waiting, at 16 bytes each. Any more are not sent.
const MAX_BACKLOG: usize = 16_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Hold {
    /// An attach or a reattach is awaited, and deliveries are dropped until its answer.
    Asked,
    Live,
    /// The session has been opened again, and the hold waits for the leader's invitation.
    Deferred,
    /// A reattach was refused, and will be made again.
    Refused,
}

#[derive(Debug)]
struct Channel {
    key: Key,
    audit: Sequence,
    class: ClassId,
    /// The shard that had it when the run began. [`Disturbance`] knows only those.
    first_shard: ShardId,
    /// Of its topic and name.
    hash: u32,
    sender: SessionId,
    holder: SessionId,
    /// The call number of the latest send.
    last_send: u64,
    /// See [`Session::offer`].
    last_throttled: CallId,
    hold: Hold,
    token: u64,
    round: u64,
    uncredited: u32,
    /// The channel is in `Worker::commits`.
    is_commit_due: bool,
}

struct Topic {
    /// As a call has it, so empty for the default topic.
    name: Bytes,
    /// Until then no message of this run is older than the topic's `history`.
    retains_all_until: Moment,
}

pub struct Worker {
    stage: Arc<Stage>,
    disturbance: Arc<Disturbance>,
    routing: Routing,
    /// By class.
    topics: Vec<Topic>,
    channels: Vec<Channel>,
    /// By [`SessionId`].
    sessions: Vec<Session>,
    /// By agent.
    pressures: Vec<Pressure<NodeId, Moment>>,
    /// The channels that each session holds, by [`SessionId`].
    holds: Vec<Vec<ChannelId>>,
    by_token: HashMap<(SessionId, u64), ChannelId>,
    /// Channels whose deliveries are to be committed, in the order of those times.
    commits: VecDeque<(Moment, ChannelId)>,
    /// Refused calls, in the order of the times at which they are to be made again.
    retries: VecDeque<(Moment, Call)>,
    /// How many more messages may be offered before the backlog is counted again.
    room: usize,
    max_backlog: usize,
    /// Memory for the name and the body of the call that is being written.
    scratch: BytesMut,
    event: Vec<u8>,
    /// The clock is read once for each batch of work.
    now: Moment,
    /// The same, as the library's throttles take it.
    instant: Instant,
    /// When a call last succeeded, or a message was last delivered.
    progressed_at: Moment,
    /// Deliveries that the progress display has yet to be told of.
    delivered: u64,
    ends: Ends,
    pub tally: Tally,
}

impl Worker {
    pub fn new(stage: Arc<Stage>, disturbance: Arc<Disturbance>, share: Share) -> Result<Worker> {
        let (routing, now) = (Routing::new(stage.clone(), share)?, stage.clock.now());
        let topics = stage.scenario.classes.values().map(|class| {
            let name = Bytes::from(class.topic.clone().unwrap_or_default());
            let history = stage
                .description
                .topic(&name)
                .with_context(|| format!("there is no topic {name:?}"))?
                .history;
            let retains_all_until =
                now + Duration::from_millis(history) - stage.scenario.limits.clock_tolerance;
            Ok(Topic { name, retains_all_until })
        });
        Ok(Worker {
            topics: topics.collect::<Result<_>>()?,
            channels: vec![],
            sessions: routing.sessions().map(|_| Session::default()).collect(),
            holds: routing.sessions().map(|_| vec![]).collect(),
            pressures: (0..routing.agents()).map(|_| Pressure::default()).collect(),
            by_token: HashMap::default(),
            commits: VecDeque::new(),
            retries: VecDeque::new(),
            room: usize::MAX,
            max_backlog: MAX_BACKLOG / share.count as usize,
            scratch: BytesMut::new(),
            event: Vec::new(),
            now,
            instant: Instant::now(),
            progressed_at: now,
            delivered: 0,
            ends: Ends::default(),
            tally: Tally::default(),
            routing,
            disturbance,
            stage,
        })
    }

    pub fn agents(&self) -> usize {
        self.routing.agents()
    }

    pub fn shard_of(&self, class: ClassId, key: Key) -> ShardId {
        self.routing.owner_of(self.hash_of(class, key))
    }

    fn hash_of(&self, class: ClassId, key: Key) -> u32 {
        runnel_proto::name::hash(&self.topics[usize::from(class.0)].name, &name(USUAL_PREFIX, key))
    }

    /// Adds the next channel, with the agents that are to send to it and to hold it.
    pub fn add_channel(&mut self, class: ClassId, key: Key, sender: usize, holder: usize) {
        let hash = self.hash_of(class, key);
        let shard = self.routing.owner_of(hash);
        self.channels.push(Channel {
            key,
            audit: match self.stage.scenario.light.bodies {
                Bodies::Random => Sequence::default(),
                Bodies::Events => Sequence::of_events(),
            },
            class,
            first_shard: shard,
            hash,
            sender: self.routing.session(sender, shard),
            holder: self.routing.session(holder, shard),
            last_send: 0,
            last_throttled: CallId(0),
            hold: Hold::Asked,
            token: 0,
            round: 0,
            uncredited: 0,
            is_commit_due: false,
        });
    }

    pub fn channel_ids(&self) -> impl ExactSizeIterator<Item = ChannelId> + use<> {
        (0..self.channels.len() as u32).map(ChannelId)
    }

    pub fn class_of(&self, channel: ChannelId) -> ClassId {
        self.channels[channel.0 as usize].class
    }

    pub fn sender_of(&self, channel: ChannelId) -> usize {
        self.routing.agent_of(self.channels[channel.0 as usize].sender)
    }

    pub fn messages_in(&self, channel: ChannelId) -> u32 {
        self.channels[channel.0 as usize].audit.sent()
    }

    /// About how many calls are awaited or have yet to be made.
    pub fn backlog(&self) -> usize {
        self.sessions.iter().map(Session::backlog).sum::<usize>() + self.retries.len()
    }

    /// Whether every call has been answered, and every message delivered and committed.
    pub fn is_settled(&self) -> bool {
        self.backlog() == 0
            && self.commits.is_empty()
            && self.channels.iter().all(|channel| channel.audit.delivered() >= channel.audit.sent())
    }

    pub fn progressed_at(&self) -> Moment {
        self.progressed_at
    }

    /// Sends a message as soon as its session allows. Its wait has begun at its scheduled time.
    pub fn offer(&mut self, message: Message) {
        let Channel { class, sender, last_throttled, .. } = self.channels[message.channel.0 as usize];
        self.tally.count(message.scheduled, |second| &mut second.offered);
        // Whether it was a bystander is decided when its wait ends.
        self.tally.begin_wait(class, Timing { scheduled: message.scheduled, bystander: true });
        if self.room == 0 {
            return self.give_up(message, End::NotMade);
        }
        let (session, now) = (&mut self.sessions[sender.0 as usize], self.instant);
        if self.pressures[self.routing.agent_of(sender)]
            .refuses(now, || Some((self.routing.node_of(sender)?, session.time_behind(last_throttled, now))))
        {
            return self.give_up(message, End::Shed);
        }
        self.room -= 1;
        session.offer(message, &mut self.channels[message.channel.0 as usize].last_throttled, now);
        self.write_calls(sender);
    }

    /// Makes a call other than a send, as the channel's holder.
    pub fn call(&mut self, call: Call) {
        let Some(channel) = call.channel() else { return };
        let session = self.channels[channel.0 as usize].holder;
        self.sessions[session.0 as usize].push(call);
        self.write_calls(session);
    }

    /// Takes all that the nodes have sent.
    pub fn receive(&mut self) -> Result<()> {
        self.instant = Instant::now();
        for (link, is_closed) in self.routing.readable()? {
            let is_sound = self.routing.fill(link, self.stage.clock.now());
            self.now = self.stage.clock.now();
            while let Some(frame) = self.routing.next_frame(link)? {
                let mut events = frame::items::<Event>(frame.clone());
                loop {
                    events.pass_plain(|event| self.on_plain_event(link, event, &frame));
                    let Some(event) = events.next() else { break };
                    if let Some(event) = event?.kind {
                        self.on_event(link, event)?;
                    }
                }
            }
            if is_closed || !is_sound {
                self.routing.disconnect(link, self.now);
            }
        }
        self.now = self.stage.clock.now();
        Ok(())
    }

    /// Makes the commits that are due, and writes to the sockets.
    pub fn flush(&mut self) {
        while let Some((_, channel)) = self.commits.pop_front_if(|(due, _)| *due <= self.now) {
            self.channels[channel.0 as usize].is_commit_due = false;
            self.commit(channel);
        }
        self.routing.flush(self.now);
    }

    /// Does what waits for a time rather than for an event, and gives up the unsent messages that were
    /// scheduled before `expired`.
    pub fn on_timer(&mut self, expired: Moment) {
        self.routing.on_timer(self.now);
        while let Some((_, call)) = self.retries.pop_front_if(|(due, _)| *due <= self.now) {
            match call {
                Call::Reattach { channel, .. } if self.channels[channel.0 as usize].hold != Hold::Refused => {
                }
                Call::Reattach { channel, .. } => self.reattach(channel),
                // A later commit covers this one.
                Call::Commit { channel, seq }
                    if seq < self.channels[channel.0 as usize].audit.delivered() => {}
                call => self.call(call),
            }
        }
        for session in self.routing.sessions() {
            while let Some(message) = self.sessions[session.0 as usize].next_expired(expired) {
                self.give_up(message, End::NotMade);
            }
            self.write_calls(session);
        }
        self.room = self.max_backlog.saturating_sub(self.backlog());
        self.stage.progress.delivered.fetch_add(std::mem::take(&mut self.delivered), Relaxed);
    }

    /// From now on, a message that is offered counts as failed at once.
    pub fn stop_sending(&mut self) {
        (self.room, self.max_backlog) = (0, 0);
    }

    /// Call this if a whole cluster has stopped making progress.
    pub fn report_stuck(&mut self) {
        for channel in self.channel_ids() {
            self.judge(channel, self.channels[channel.0 as usize].audit.check_arrival());
        }
        let awaited = self.sessions.iter().flat_map(Session::awaited_calls);
        let stuck: Vec<Call> = awaited.chain(self.retries.iter().map(|&(_, call)| call)).collect();
        for (call, channel) in stuck.into_iter().filter_map(|call| Some((call, call.channel()?))) {
            self.judge(channel, violation(Promise::NoSilentDrops, format!("{} never succeeds", call.name())));
        }
    }

    pub fn into_tally(mut self) -> Tally {
        self.tally.calls = self.ends.by_name();
        self.tally
    }

    fn give_up(&mut self, Message { channel, scheduled, .. }: Message, end: End) {
        self.ends.count("send", end);
        let Some(second) = self.tally.second(scheduled) else { return };
        second.failed += 1;
        if self.disturbance.since(self.channels[channel.0 as usize].first_shard, scheduled) {
            second.bystanders.withdraw();
        }
    }

    fn commit(&mut self, channel: ChannelId) {
        self.call(Call::Commit { channel, seq: self.channels[channel.0 as usize].audit.delivered() });
    }

    fn reattach(&mut self, channel: ChannelId) {
        let state = &mut self.channels[channel.0 as usize];
        state.hold = Hold::Asked;
        let committed = state.audit.committed();
        self.call(Call::Reattach { channel, committed });
    }

    /// Turns a session's waiting messages into sends, and writes its calls, as far as it allows.
    fn write_calls(&mut self, id: SessionId) {
        if !self.routing.is_open(id) {
            return;
        }
        let session = &mut self.sessions[id.0 as usize];
        while let Some(message) = session.next_message(self.instant) {
            let channel = &mut self.channels[message.channel.0 as usize];
            let (number, previous) = (channel.audit.sending(), channel.last_send);
            channel.audit.note_scheduled(message.scheduled);
            channel.last_send = session.push(Call::Send { message, number, previous });
        }
        while let Some((call, number, awaited)) = self.sessions[id.0 as usize].next_unwritten() {
            let shard = self.routing.shard_of(id).0;
            // No agent is ever copied. The salt is there so that a call costs the nodes what a library's does.
            let salt = body::scramble(number) as u32;
            let mut encoded = wire::Call { shard, number, awaited, salt, ..wire::Call::default() };
            self.describe(call, &mut encoded);
            self.routing.push(id, request::Kind::Call(encoded));
        }
    }

    /// Fills in what a call asks for. That is the same each time, except for `previous`.
    fn describe(&mut self, call: Call, encoded: &mut wire::Call) {
        let Some(channel) = call.channel().map(|channel| &self.channels[channel.0 as usize]) else {
            encoded.kind = Some(call::Kind::Release(Empty {}));
            return;
        };
        self.scratch.extend_from_slice(&name(USUAL_PREFIX, channel.key));
        encoded.channel = self.scratch.split().freeze();
        encoded.topic = self.topics[usize::from(channel.class.0)].name.clone();
        encoded.kind = Some(match call {
            Call::Send { message, number, previous } => {
                encoded.previous = if channel.audit.follows_acknowledged(number) { 0 } else { previous };
                if channel.audit.has_events() {
                    self.event.clear();
                    events::write(&mut self.event, channel.key, number);
                    self.scratch.extend_from_slice(&self.event);
                } else {
                    let length = message.length as usize;
                    body::write_stamped(&mut self.scratch, channel.key, number, length, message.scheduled);
                }
                call::Kind::Send(wire::Send { body: self.scratch.split().freeze(), headers: vec![] })
            }
            Call::Commit { seq, .. } => {
                encoded.token = channel.token;
                call::Kind::Commit(channel.audit.position(seq))
            }
            Call::Attach(_) => call::Kind::Attach(wire::Attach::default()),
            Call::Reattach { .. } => {
                encoded.token = channel.token;
                let taken = Some(channel.audit.position(channel.audit.delivered()));
                call::Kind::Reattach(wire::Reattach { round: channel.round, taken, ..Default::default() })
            }
            Call::Inspect(_) => call::Kind::Inspect(Empty {}),
            Call::Read(_) => call::Kind::Read(wire::Read {
                generation: None,
                start: Some(wire::read::Start::Last(REPLAYED)),
                ..Default::default()
            }),
            Call::Release => unreachable!("a release has no channel"),
        });
    }

    fn on_plain_event(&mut self, link: LinkId, event: PlainEvent, frame: &Bytes) {
        let (PlainEvent::Sent { shard, .. } | PlainEvent::Delivery(PlainDelivery { shard, .. })) = event;
        let Some(session) = self.routing.open_session(link, shard.0) else { return };
        match event {
            PlainEvent::Sent { number, position, .. } => self.on_answer(
                session,
                Answer { shard: shard.0, number, kind: Some(answer::Kind::Sent(position)) },
            ),
            PlainEvent::Delivery(PlainDelivery { token, position, time, body, .. }) => {
                let message = wire::Message {
                    position: Some(position),
                    time,
                    body: frame.slice_ref(body),
                    headers: vec![],
                };
                self.on_delivery(
                    session,
                    Delivery { shard: shard.0, token: token.0, message: Some(message), writer_tag: 0 },
                )
            }
        }
    }

    fn on_event(&mut self, link: LinkId, event: event::Kind) -> Result<()> {
        let (event::Kind::Answer(Answer { shard, .. })
        | event::Kind::Delivery(Delivery { shard, .. })
        | event::Kind::Interrupt(Interrupt { shard, .. })
        | event::Kind::Invite(Invite { shard, .. })) = event
        else {
            if let event::Kind::SlowDown(_) = event {
                self.on_slow_down(link);
                return Ok(());
            }
            match self.routing.on_event(link, event, self.now)? {
                Some(Change::Opened { session, invites }) => self.on_opened(session, invites),
                Some(Change::Split { parent, children }) => {
                    children.into_iter().for_each(|child| self.on_split(parent, child));
                }
                None => {}
            }
            return Ok(());
        };
        match (self.routing.open_session(link, shard), event) {
            (Some(session), event::Kind::Answer(answer)) => {
                // As in the library, once for each pause.
                let complains = matches!(&answer.kind, Some(answer::Kind::Refused(error)) if refuses_all(error))
                    && !self.sessions[session.0 as usize].has_refusals();
                self.on_answer(session, answer);
                if complains {
                    self.on_complaint(link);
                }
            }
            (Some(session), event::Kind::Delivery(delivery)) => self.on_delivery(session, delivery),
            (Some(session), event::Kind::Interrupt(interrupt)) => self.on_interrupt(session, interrupt),
            (Some(session), event::Kind::Invite(invite)) => self.on_invite(session, invite),
            _ => {}
        }
        Ok(())
    }

    fn on_slow_down(&mut self, link: LinkId) {
        for (id, _) in self.routing.sessions_beside(link).filter(|&(_, is_on_link)| is_on_link) {
            self.sessions[id.0 as usize].slow_down(self.instant);
        }
        self.on_complaint(link);
    }

    fn on_complaint(&mut self, link: LinkId) {
        let backlog = |(id, _): (SessionId, bool)| self.sessions[id.0 as usize].backlog();
        let on_link = self.routing.sessions_beside(link).filter(|&(_, is_on_link)| is_on_link);
        let longest_queue = on_link.map(|(id, _)| self.sessions[id.0 as usize].longest_queue()).max();
        let calls = self.routing.sessions_beside(link).map(backlog).sum();
        let unanswered = Backlog { calls, longest_queue: longest_queue.unwrap_or(0) };
        let Some(limit) =
            self.pressures[link.agent()].complain(self.instant, link.node(), unanswered, self.now)
        else {
            return;
        };
        for (id, _) in
            Vec::from_iter(self.routing.sessions_beside(link).filter(|&(_, is_on_link)| is_on_link))
        {
            while let Some(message) = self.sessions[id.0 as usize].next_expired(limit) {
                self.give_up(message, End::Shed);
            }
        }
    }

    fn on_opened(&mut self, session: SessionId, invites: bool) {
        self.sessions[session.0 as usize].on_opened();
        for channel in self.holds[session.0 as usize].clone() {
            match &mut self.channels[channel.0 as usize].hold {
                hold @ (Hold::Live | Hold::Deferred) if invites => *hold = Hold::Deferred,
                _ => self.reattach(channel),
            }
        }
        self.write_calls(session);
    }

    /// Moves the channels that now belong to `child` to its sessions, with their holds and calls.
    fn on_split(&mut self, parent: ShardId, child: ShardId) {
        let routing = &mut self.routing;
        self.sessions.resize_with(routing.sessions().count(), Session::default);
        self.holds.resize(self.sessions.len(), vec![]);
        for channel in &mut self.channels {
            if routing.shard_of(channel.holder) == parent && routing.owner_of(channel.hash) == child {
                channel.sender = routing.session(routing.agent_of(channel.sender), child);
                channel.holder = routing.session(routing.agent_of(channel.holder), child);
            }
        }
        for agent in 0..routing.agents() {
            let (old, new) = (routing.session(agent, parent), routing.session(agent, child));
            let has_moved = |id: ChannelId| routing.shard_of(self.channels[id.0 as usize].holder) == child;
            self.sessions[new.0 as usize] = self.sessions[old.0 as usize].fork(has_moved, self.instant);
            self.holds[new.0 as usize] =
                self.holds[old.0 as usize].extract_if(.., |id| has_moved(*id)).collect();
            for &id in &self.holds[new.0 as usize] {
                let token = self.channels[id.0 as usize].token;
                self.by_token.remove(&(old, token));
                self.by_token.insert((new, token), id);
            }
            for session in [old, new] {
                routing.set_holds(session, self.holds[session.0 as usize].len());
            }
        }
    }

    fn on_invite(&mut self, session: SessionId, invite: Invite) {
        for token in invite.tokens {
            if let Some(&channel) = self.by_token.get(&(session, token)).filter(|it| self.is_deferred(**it)) {
                self.reattach(channel);
            }
        }
        if invite.others == 0 && !invite.wants_report {
            return;
        }
        let holds = self.holds[session.0 as usize].iter().copied();
        let mut deferred = holds.filter(|&channel| self.is_deferred(channel)).collect::<Vec<_>>().into_iter();
        for channel in deferred.by_ref().take(invite.others as usize) {
            self.reattach(channel);
        }
        if invite.wants_report {
            let report = wire::Deferred { shard: invite.shard, holds: deferred.len() as u32 };
            self.routing.push(session, request::Kind::Deferred(report));
        }
    }

    fn is_deferred(&self, channel: ChannelId) -> bool {
        self.channels[channel.0 as usize].hold == Hold::Deferred
    }

    fn on_interrupt(&mut self, session: SessionId, interrupt: Interrupt) {
        let Some(channel) = self.held_channel(session, interrupt.token) else { return };
        match interrupt.lost {
            None => self.reattach(channel),
            Some(error) => {
                self.judge(
                    channel,
                    violation(Promise::NewestAttachWins, format!("the only hold was ended: {error}")),
                );
            }
        }
    }

    fn on_answer(&mut self, session: SessionId, answer: Answer) {
        let is_refused = matches!(&answer.kind, Some(answer::Kind::Refused(error)) if is_passing(error));
        let Some(call) = self.sessions[session.0 as usize].on_answer(answer.number, is_refused, self.instant)
        else {
            return;
        };
        let (end, verdict) = match answer.kind {
            Some(answer::Kind::Refused(error)) => (End::Refused(error.code()), self.on_refusal(call, &error)),
            Some(answer::Kind::Unknown(error)) => {
                let what = format!("the outcome of an awaited {} is unknown: {error}", call.name());
                (End::Unknown(error.code()), violation(Promise::Once, what))
            }
            reply => {
                self.progressed_at = self.now;
                (End::Ok, self.on_reply(session, call, reply))
            }
        };
        self.ends.count(call.name(), end);
        if let Some(channel) = call.channel() {
            self.judge(channel, verdict);
        }
        self.write_calls(session);
    }

    fn on_refusal(&mut self, call: Call, error: &Error) -> Verdict {
        match call {
            Call::Send { message, number, .. } => {
                self.channels[message.channel.0 as usize].audit.on_refused(number)?
            }
            _ if is_passing(error) => self.retries.push_back((self.now + RETRY_DELAY, call)),
            _ => {}
        }
        if is_passing(error) {
            Ok(())
        } else {
            violation(Promise::Refusal, format!("{} failed: {error}", call.name()))
        }
    }

    fn on_reply(&mut self, session: SessionId, call: Call, reply: Option<answer::Kind>) -> Verdict {
        let Some(id) = call.channel() else { return Ok(()) };
        let channel = &mut self.channels[id.0 as usize];
        match (call, reply) {
            (Call::Send { number, .. }, Some(answer::Kind::Sent(position))) => {
                if number.0 == 0 {
                    self.tally.birth(self.now);
                }
                channel.audit.on_sent(number, position)
            }
            (Call::Commit { seq, .. }, Some(answer::Kind::Done(_))) => {
                self.tally.count(self.now, |second| &mut second.commits);
                channel.audit.on_committed(seq);
                Ok(())
            }
            (Call::Attach(_), Some(answer::Kind::Held(held))) => {
                (channel.hold, channel.token, channel.round) = (Hold::Live, held.token, held.round);
                self.by_token.insert((session, held.token), id);
                self.holds[session.0 as usize].push(id);
                self.routing.set_holds(session, self.holds[session.0 as usize].len());
                channel.audit.check_committed(held.committed.unwrap_or_default(), 0)
            }
            (Call::Reattach { committed, .. }, Some(answer::Kind::Held(held))) => {
                (channel.hold, channel.round, channel.uncredited) = (Hold::Live, held.round, 0);
                channel.audit.check_committed(held.committed.unwrap_or_default(), committed)
            }
            (Call::Inspect(_), Some(answer::Kind::Channel(info))) => channel.audit.check_inspected(&info),
            (Call::Read(_), Some(answer::Kind::Page(page))) => {
                let retains_all = self.now < self.topics[usize::from(channel.class.0)].retains_all_until;
                channel.audit.check_replayed(
                    channel.key,
                    &page,
                    if retains_all { REPLAYED as u32 } else { 0 },
                )
            }
            (call, reply) => violation(Promise::Once, format!("{} was answered with {reply:?}", call.name())),
        }
    }

    fn on_delivery(&mut self, session: SessionId, delivery: Delivery) {
        let Delivery { shard, token, message, .. } = delivery;
        let Some(id) = self.held_channel(session, token) else { return };
        let (channel, message) = (&mut self.channels[id.0 as usize], message.unwrap_or_default());
        if channel.hold != Hold::Live {
            return;
        }
        channel.uncredited += window_cost(&message.body, &message.headers);
        if channel.uncredited >= DEFAULT_WINDOW / 2 {
            let (topic, cost) = (
                self.topics[usize::from(channel.class.0)].name.clone(),
                std::mem::take(&mut channel.uncredited),
            );
            let channel = Bytes::copy_from_slice(&name(USUAL_PREFIX, channel.key));
            self.routing.push(
                session,
                request::Kind::Credit(wire::Credit { shard, topic, channel, token, cost, ends_follow: 0 }),
            );
        }
        let verdict = channel.audit.on_delivery(channel.key, &message).map(|scheduled| {
            let is_disturbed = self.disturbance.since(channel.first_shard, scheduled);
            self.tally.end_wait(channel.class, Timing { scheduled, bystander: true }, self.now, is_disturbed);
            if let Some((second, node)) = self.tally.second(scheduled).zip(self.routing.node_of(session)) {
                second.leaders.record(node, ShardId(shard), self.now.since(scheduled));
            }
            self.tally.count(self.now, |second| &mut second.delivered);
            self.delivered += 1;
            self.progressed_at = self.now;
        });
        let commit_every = self.stage.scenario.light.commit_every;
        if commit_every.is_zero() {
            self.commit(id);
        } else if !std::mem::replace(&mut channel.is_commit_due, true) {
            self.commits.push_back((self.now + commit_every, id));
        }
        self.judge(id, verdict);
    }

    /// The channel that an event names by its hold's token. It is a violation if there is none.
    fn held_channel(&mut self, session: SessionId, token: u64) -> Option<ChannelId> {
        let channel = self.by_token.get(&(session, token)).copied();
        if channel.is_none() {
            let (promise, shard) = (Promise::NewestAttachWins, self.routing.shard_of(session));
            self.count_violation(format!(
                "{promise}: shard {shard} serves an agent as hold {token}, which is not its own"
            ));
        }
        channel
    }

    fn judge(&mut self, channel: ChannelId, verdict: Verdict) {
        let Err(violation) = verdict else { return };
        let Channel { key, class, holder, .. } = self.channels[channel.0 as usize];
        let topic = runnel_proto::name::or_default(&self.topics[usize::from(class.0)].name);
        self.count_violation(violation.describe(
            topic,
            &name(USUAL_PREFIX, key),
            self.routing.shard_of(holder),
            self.now,
        ));
    }

    fn count_violation(&mut self, description: String) {
        self.tally.violation(description);
        self.stage.progress.violations.fetch_add(1, Relaxed);
    }
}

/// Whether a correct broker may refuse a call of this generator so, and accept it later.
fn is_passing(error: &Error) -> bool {
    matches!(error.code(), Code::Overloaded | Code::EarlierSendRefused | Code::DiskFull | Code::Unavailable)
}

fn violation(promise: Promise, what: String) -> Verdict {
    Err(Violation { promise, what })
}
