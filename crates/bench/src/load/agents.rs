//! A worker's agent servers. Each is a client of its own, and can be killed or frozen.

use std::ops::Index;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use runnel_check::history::Name;
use runnel_client::{Client, Inbox};
use tokio::runtime::{self, Runtime};

use crate::faults::Plan;
use crate::scenario::FaultKind;
use crate::stage::Stage;
use crate::time::Moment;
use crate::traffic::{Habits, Share};

runnel_proto::id! {
    /// One life of one agent. Its successor after a kill has another id.
    AgentId(u16)
}

#[derive(Debug)]
pub enum Condition {
    Running,
    /// Its thread is blocked until this is dropped.
    Frozen {
        _thaw: mpsc::Sender<()>,
    },
    /// Its channels get new holders after so long.
    Killed {
        outage: Duration,
    },
}

#[derive(Debug)]
pub struct Agent {
    pub name: Name,
    pub client: Client,
    pub inbox: Inbox,
    pub condition: Condition,
    seat: usize,
}

/// A place for an agent, which outlasts kills.
#[derive(Debug)]
struct Seat {
    /// In the whole run.
    number: usize,
    agent: AgentId,
    /// An agent that will be frozen has a thread of its own. Merely not taking its events would leave its
    /// library reading the sockets, and the broker would notice nothing.
    own_thread: Option<Runtime>,
}

#[derive(Debug)]
pub struct Agents {
    pub all: Vec<Agent>,
    seats: Vec<Seat>,
    habits: Habits,
}

impl Agents {
    /// Call it within the worker's runtime.
    pub fn start(stage: &Stage, plan: &Plan, share: Share, random: &mut impl Rng) -> Result<Agents> {
        let habits = Habits::new(&stage.scenario, share.items(stage.scenario.agents as u64).count(), random);
        let mut agents = Agents { all: vec![], seats: vec![], habits };
        for number in share.items(stage.scenario.agents as u64).map(|number| number as usize) {
            let mut faults = plan.of_agents.iter();
            let freezes =
                faults.any(|(fault, hit)| fault.kind == FaultKind::FreezeAgents && hit.contains(&number));
            let thread = || runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
            let own_thread = freezes.then(thread).transpose()?;
            agents.seats.push(Seat { number, agent: AgentId(0), own_thread });
            agents.fill_seat(agents.seats.len() - 1, stage)?;
        }
        Ok(agents)
    }

    pub fn is_running(&self, agent: AgentId) -> bool {
        matches!(self[agent].condition, Condition::Running)
    }

    pub fn is_killed(&self, agent: AgentId) -> bool {
        matches!(self[agent].condition, Condition::Killed { .. })
    }

    pub fn ids(&self) -> impl DoubleEndedIterator<Item = AgentId> + use<> {
        (0..self.all.len() as u16).map(AgentId)
    }

    /// A running agent other than `except`, if there is one, or else any.
    pub fn draw(&self, except: Option<AgentId>, random: &mut impl Rng) -> AgentId {
        let first = self.habits.draw(random);
        let mut agents = self.seats[first..].iter().chain(&self.seats[..first]).map(|seat| seat.agent);
        agents
            .find(|&agent| Some(agent) != except && self.is_running(agent))
            .unwrap_or(self.seats[first].agent)
    }

    /// See [`Habits::next_burst`].
    pub fn next_burst(&self, agent: AgentId, at: Moment) -> Option<Moment> {
        self.habits.next_burst(self[agent].seat, at)
    }

    /// Returns the agent, if it is one of this worker's and was running.
    pub fn freeze(&mut self, number: usize) -> Option<AgentId> {
        let seat = &self.seats[self.running_seat(number)?];
        let (thaw, thawed) = mpsc::channel();
        seat.own_thread.as_ref()?.spawn(async move { thawed.recv() });
        self.all[usize::from(seat.agent.0)].condition = Condition::Frozen { _thaw: thaw };
        Some(seat.agent)
    }

    pub fn thaw(&mut self, agent: AgentId) {
        self.all[usize::from(agent.0)].condition = Condition::Running;
    }

    /// Returns the agent, if it is one of this worker's and was running. A new one takes its seat at once.
    pub fn kill(&mut self, number: usize, outage: Duration, stage: &Stage) -> Option<AgentId> {
        let seat = self.running_seat(number)?;
        let killed = self.seats[seat].agent;
        self[killed].client.abort();
        self.all[usize::from(killed.0)].condition = Condition::Killed { outage };
        self.fill_seat(seat, stage).expect("the same settings made a client before");
        Some(killed)
    }

    fn running_seat(&self, number: usize) -> Option<usize> {
        self.seats.iter().position(|seat| seat.number == number && self.is_running(seat.agent))
    }

    fn fill_seat(&mut self, index: usize, stage: &Stage) -> Result<()> {
        let seat = &mut self.seats[index];
        seat.agent = AgentId(self.all.len().try_into()?);
        let name = format!("agent-{}.{}", seat.number, seat.agent);
        let _context = seat.own_thread.as_ref().map(Runtime::enter);
        let mut builder =
            Client::builder().servers(stage.servers.clone()).tls(stage.access.tls.clone()).name(name.clone());
        if let Some(token) = stage.access.token(seat.number) {
            builder = builder.token(token);
        }
        let client = builder.deadline(stage.scenario.limits.deadline).build()?;
        self.all.push(Agent {
            name: name.into(),
            inbox: client.inbox(),
            client,
            condition: Condition::Running,
            seat: index,
        });
        Ok(())
    }
}

impl Index<AgentId> for Agents {
    type Output = Agent;

    fn index(&self, agent: AgentId) -> &Agent {
        &self.all[usize::from(agent.0)]
    }
}

/// Detaching millions of holds would only keep the user waiting.
impl Drop for Agents {
    fn drop(&mut self) {
        self.all.iter().for_each(|agent| agent.client.abort());
        self.seats
            .iter_mut()
            .filter_map(|seat| seat.own_thread.take())
            .for_each(Runtime::shutdown_background);
    }
}
