//! Classes that are served by a pool. Every agent is a member, and a loan is kept as any other hold.
//!
//! A pool may lend a channel to any of its members, but only this worker knows the channel. So each worker
//! has a pool of its own, for the prefix that its names share.

use runnel_check::Promise;
use runnel_check::history::{HoldEndReason, HoldId};
use runnel_client::{Error, Loan, Pool};

use super::agents::AgentId;
use super::state::{Hold, HoldSlot, HoldState, Step};
use super::worker::Worker;
use crate::measure::{ClassId, End};
use crate::scenario::Span;
use crate::time::Moment;
use crate::traffic::names::PREFIX_BYTES;

impl Worker {
    /// Makes agents members of every pool.
    pub fn join_pools(&mut self, agents: impl IntoIterator<Item = AgentId>) {
        for agent in agents {
            (0..self.classes.len() as u16).for_each(|class| self.join_pool(agent, ClassId(class)));
        }
    }

    pub fn join_pool(&mut self, agent: AgentId, class: ClassId) {
        let state = &self.classes[usize::from(class.0)];
        let Some(terms) = state.spec.pool.filter(|_| !self.agents.is_killed(agent)) else { return };
        let pool = Pool::new().in_topic(state.topic.clone()).with_prefix(state.prefix.to_vec());
        self.calls_made += 1;
        self.record_join(agent, class, self.calls_made, terms);
        let member =
            self.agents[agent].client.join(pool.room(terms.room).deadline(terms.deadline).turn(terms.turn));
        let member = member.expect("the scenario has been checked");
        member.tag(class.0.into());
        self.loans.members.insert((agent, class), (self.calls_made, member));
    }

    /// A member leaves in good order, unless its agent is away already.
    pub fn leave_pool(&mut self, class: ClassId, away: Span, at: Moment) {
        let agent = self.agents.draw(None, &mut self.random);
        if let Some((number, _member)) = self.loans.members.remove(&(agent, class)) {
            self.record_leave(agent, number);
            self.count_end("leave", End::Ok);
            let back = at + away.draw(&mut self.random);
            self.plan(back, Step::Join { agent, class });
        }
    }

    pub fn on_lent(&mut self, agent: AgentId, class: ClassId, loan: Result<Loan, Error>) {
        let loan = match loan {
            _ if self.agents.is_killed(agent) => return,
            Ok(loan) => loan,
            Err(error) => return self.fault_of_pool(format!("a member was ended: {error}")),
        };
        let (lent, now) = (loan.lent().clone(), self.now());
        let digits = lent.channel.name().get(PREFIX_BYTES..PREFIX_BYTES + 16);
        let known = digits.and_then(|key| self.loans.channels.get_mut(&u64::from_str_radix(key, 16).ok()?));
        let Some((channel, newest)) = known else {
            return self
                .fault_of_pool(format!("a channel from outside the pool was lent: {:?}", lent.channel));
        };
        let (channel, is_newest) = (*channel, lent.held.token > *newest);
        *newest = lent.held.token.max(*newest);
        self.calls_made += 1;
        let id = HoldId(self.calls_made);
        let member = self.loans.members[&(agent, class)].0;
        self.record_loan((agent, channel, id), member, &lent, now);
        self.count_end("loan", End::Ok);
        // An agent that was slow to take it may find that the channel has been lent again since.
        if !is_newest {
            return self.record_end((agent, channel, id), HoldEndReason::Released, now);
        }
        let (audit, verdict) = self.channels[channel].ledger.lent(lent.held.committed);
        self.judge(channel, verdict);
        let slot = HoldSlot(self.holds.vacant_key() as u32);
        let state = HoldState::Held { holder: loan.tag(slot.0.into()), audit };
        self.holds.insert(Hold { channel, agent, id, state });
        self.channels[channel].hold = Some(slot);
    }

    /// However a loan ends, the pool sees to the channel.
    pub fn end_loan(&mut self, slot: HoldSlot, reason: HoldEndReason) {
        let Hold { channel, agent, id, .. } = self.holds[slot];
        self.record_end((agent, channel, id), reason, self.now());
        self.holds.remove(slot.0 as usize);
        self.channels[channel].hold.take_if(|newest| *newest == slot);
    }

    fn fault_of_pool(&mut self, what: String) {
        self.count_violation(format!("{}: {what}", Promise::Loans));
    }
}
