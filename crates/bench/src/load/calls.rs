//! Makes each kind of call, and remembers what its answer will be checked against.

use std::time::Duration;

use rand::RngExt;
use runnel_check::history::{HoldId, SuspendEnd};
use runnel_client::limits::MAX_MESSAGE_BYTES;
use runnel_client::{Position, Start};

use super::agents::AgentId;
use super::state::{Asked, AttachTiming, ChannelId, Chore, Hold, HoldSlot, HoldState, Pause, Question, Step};
use super::worker::Worker;
use crate::audit::{REPLAYED, Timing, body};
use crate::measure::End;
use crate::time::Moment;

/// Keeps an overloaded generator's memory bounded. A send beyond it is not made, and never delivered.
const MAX_CALLS: usize = 500_000;
/// How long a stream goes without a tagged commit.
const CONFIRM_AFTER: Duration = Duration::from_secs(1);

impl Worker {
    /// Sends a message of the class's size.
    pub fn send(&mut self, channel: ChannelId, scheduled: Moment) {
        let sizes = self.class(channel).sizes;
        let length = (self.random.sample(sizes).round() as usize).clamp(body::MIN_BYTES, MAX_MESSAGE_BYTES);
        self.channels[channel].touched = true;
        self.send_bytes(channel, length, scheduled);
    }

    pub fn send_bytes(&mut self, channel: ChannelId, length: usize, scheduled: Moment) {
        let sender = self.sender(channel);
        let timing = self.timing(channel, sender, scheduled);
        self.tally.count(scheduled, |second| &mut second.offered);
        if let Some(timing) = timing {
            self.tally.begin_wait(self.channels[channel].class, timing);
        }
        if self.calls.len() >= MAX_CALLS {
            self.tally.count(scheduled, |second| &mut second.failed);
            return self.count_end("send", End::NotMade);
        }
        let number = self.channels[channel].ledger.sending(timing);
        let body = body::make(self.key(channel), number, length);
        let tag = self.ask(channel, sender, Question::Send { number, scheduled });
        self.agents[sender].client.send(self.address(channel), body).tag(tag);
    }

    /// Attaches with another agent than `except`, or else than the sender. No other attach to the channel
    /// may be on its way.
    pub fn attach(&mut self, channel: ChannelId, except: Option<AgentId>, scheduled: Moment) {
        let agent = self.agents.draw(except.or(Some(self.channels[channel].sender)), &mut self.random);
        if let Some(second) = self.tally.second(scheduled) {
            second.attaches.begin();
        }
        self.backlogs.remove(&channel);
        let slot = HoldSlot(self.holds.vacant_key() as u32);
        let hold = self.attaching(channel, agent, slot, AttachTiming { scheduled, frozen: Duration::ZERO });
        self.holds.insert(hold);
        self.channels[channel].hold = Some(slot);
    }

    pub fn attach_again(&mut self, slot: HoldSlot, timing: AttachTiming) {
        let Hold { channel, mut agent, .. } = self.holds[slot];
        if !self.agents.is_running(agent) {
            agent = self.agents.draw(None, &mut self.random);
        }
        self.holds[slot] = self.attaching(channel, agent, slot, timing);
    }

    /// The hold has been answered. It may have been displaced without knowing it yet.
    pub fn commit(&mut self, slot: HoldSlot, position: Position) {
        let Hold { channel, agent, id, .. } = self.holds[slot];
        self.channels[channel].ledger.committing(position);
        let tag = self.ask(channel, agent, Question::Commit { hold: id, position });
        let HoldState::Held { holder, .. } = &self.holds[slot].state else {
            unreachable!("it has been answered")
        };
        holder.commit(position).tag(tag);
    }

    /// Commits as a reader of tokens does, so that the library can merge. A tagged commit follows later, since the
    /// audit needs an outcome.
    pub fn commit_unawaited(&mut self, slot: HoldSlot, position: Position, now: Moment) {
        let Hold { channel, state: HoldState::Held { ref holder, .. }, .. } = self.holds[slot] else {
            unreachable!("it has been answered")
        };
        drop(holder.commit(position));
        self.channels[channel].ledger.committing(position);
        if !std::mem::replace(&mut self.channels[channel].retrying, true) {
            let is_chore = self.channels[channel].chore != Chore::None;
            self.plan(if is_chore { now } else { now + CONFIRM_AFTER }, Step::Retry(channel));
        }
    }

    /// Does nothing unless the channel has a running holder.
    pub fn detach(&mut self, channel: ChannelId) {
        let Some((&Hold { agent, id, .. }, _)) = self.holder(channel) else { return };
        self.excuse(channel);
        let tag = self.ask(channel, agent, Question::Detach { hold: id });
        let slot = self.channels[channel].hold.take().expect("it has a holder");
        if let HoldState::Held { holder, .. } = self.holds.remove(slot.0 as usize).state {
            holder.detach().tag(tag);
        }
    }

    /// By the holder if that is wanted and there is one, or else by an operator. The channel is not paused.
    pub fn suspend(
        &mut self,
        channel: ChannelId,
        by_holder: bool,
        end: SuspendEnd,
        waiting: u32,
        resumed: bool,
    ) {
        let holder = self.holder(channel).filter(|_| by_holder).map(|(hold, _)| (hold.agent, hold.id));
        let agent = holder.map_or_else(|| self.agents.draw(None, &mut self.random), |(agent, _)| agent);
        let hold = holder.map(|(_, id)| id);
        self.pause(channel, hold);
        let tag = self.ask(channel, agent, Question::Suspend { hold, end, waiting, resumed });
        let (client, address) = (&self.agents[agent].client, self.address(channel));
        let pending = match (self.holder(channel).filter(|_| by_holder), end) {
            (Some((_, holder)), SuspendEnd::ForMs(millis)) => {
                holder.suspend_for(Duration::from_millis(millis))
            }
            (Some((_, holder)), SuspendEnd::UntilMs(at)) => {
                holder.suspend_until(Moment::from_millis(at).into())
            }
            (None, SuspendEnd::ForMs(millis)) => client.suspend_for(address, Duration::from_millis(millis)),
            (None, SuspendEnd::UntilMs(at)) => client.suspend_until(address, Moment::from_millis(at).into()),
        };
        pending.tag(tag);
    }

    pub fn resume(&mut self, channel: ChannelId) {
        self.pause(channel, None);
        let (agent, tag) = self.ask_anyone(channel, Question::Resume);
        self.agents[agent].client.resume(self.address(channel)).tag(tag);
    }

    /// The channel has a running holder, and is not paused.
    pub fn fail(&mut self, channel: ChannelId) {
        let (&Hold { agent, id, .. }, _) = self.holder(channel).expect("it has a holder");
        self.pause(channel, None);
        let tag = self.ask(channel, agent, Question::Fail { hold: id });
        self.holder(channel).expect("it has a holder").1.fail().tag(tag);
    }

    pub fn read(&mut self, channel: ChannelId) {
        let (agent, tag) = self.ask_anyone(channel, Question::Read { last: REPLAYED });
        self.agents[agent].client.read(self.address(channel), Start::Last(REPLAYED), 0).tag(tag);
    }

    pub fn inspect(&mut self, channel: ChannelId) {
        let (agent, tag) = self.ask_anyone(channel, Question::Inspect);
        self.agents[agent].client.inspect(self.address(channel)).tag(tag);
    }

    /// The channel has nothing unread, and no call but a detach on its way.
    pub fn delete(&mut self, channel: ChannelId) {
        self.channels[channel].ledger.deleting();
        let (agent, tag) = self.ask_anyone(channel, Question::Delete);
        self.agents[agent].client.delete(self.address(channel), false).tag(tag);
    }

    /// A channel keeps its sender while that runs, and while the order of its sends is still open.
    fn sender(&mut self, channel: ChannelId) -> AgentId {
        let channel = &mut self.channels[channel];
        if !self.agents.is_running(channel.sender) && !channel.ledger.has_unanswered_sends() {
            channel.sender = self.agents.draw(None, &mut self.random);
        }
        channel.sender
    }

    /// A message is timed if nothing but the broker stands between it and a reader.
    fn timing(&self, channel: ChannelId, sender: AgentId, scheduled: Moment) -> Option<Timing> {
        let attended =
            self.hold(channel).map_or(self.is_pooled(channel), |hold| self.agents.is_running(hold.agent));
        let timed = attended && self.agents.is_running(sender) && !self.channels[channel].paused;
        let bystander = !self.disturbance.since(self.channels[channel].shard, scheduled);
        timed.then_some(Timing { scheduled, bystander })
    }

    fn attaching(
        &mut self,
        channel: ChannelId,
        agent: AgentId,
        slot: HoldSlot,
        timing: AttachTiming,
    ) -> Hold {
        let asked = Box::new(self.asking(channel, agent, Question::Attach));
        self.agents[agent].client.attach(self.address(channel)).tag(slot.0.into());
        Hold { channel, agent, id: HoldId(asked.number), state: HoldState::Attaching { asked, timing } }
    }

    fn pause(&mut self, channel: ChannelId, asked_by: Option<HoldId>) {
        self.excuse(channel);
        self.channels[channel].paused = true;
        let pause = Pause {
            ends: Moment::NEVER,
            audit: None,
            asked_by,
            first_later_hold: HoldId(u64::MAX),
            awaits_resume: false,
        };
        self.pauses.insert(channel, pause);
    }

    fn ask_anyone(&mut self, channel: ChannelId, question: Question) -> (AgentId, u64) {
        let agent = self.agents.draw(None, &mut self.random);
        (agent, self.ask(channel, agent, question))
    }

    /// Returns the call's tag.
    fn ask(&mut self, channel: ChannelId, agent: AgentId, question: Question) -> u64 {
        let asked = self.asking(channel, agent, question);
        self.calls.insert(asked) as u64
    }

    fn asking(&mut self, channel: ChannelId, agent: AgentId, question: Question) -> Asked {
        self.calls_made += 1;
        let now = self.now();
        Asked {
            channel,
            agent,
            number: self.calls_made,
            before: self.channels[channel].ledger.ask(now),
            question,
        }
    }

    fn address(&self, channel: ChannelId) -> runnel_client::Channel {
        runnel_client::Channel::new(self.name(channel).to_vec()).in_topic(self.class(channel).topic.clone())
    }
}
