//! A worker's life: preload, run the load, read back. All the while it does what is due, and takes its
//! agents' events, from one loop with one timer.

use std::cmp::Reverse;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::StreamExt;
use runnel_check::Promise;
use runnel_check::history::HoldEndReason;
use runnel_client::Event;

use super::agents::{AgentId, Condition};
use super::state::{ChannelId, Ending, HoldSlot, Step};
use super::timer::Timer;
use super::worker::Worker;
use crate::audit::Violation;
use crate::faults::{Disturbance, Plan};
use crate::measure::{ClassId, Tally};
use crate::scenario::{Action, FaultKind};
use crate::stage::Stage;
use crate::time::Moment;
use crate::traffic::{Share, Source};

/// The most steps or chores begun, and events taken from one agent, before the sockets get their turn.
const BATCH: usize = 256;
/// The longest sleep, so that news from other threads is noticed.
const MAX_SLEEP: Duration = Duration::from_millis(10);
/// Between the load and the read-back, so that the last messages are not measured under both.
const LULL: Duration = Duration::from_secs(1);

/// Runs one worker on the calling thread, to the end of its read-back.
pub fn work(stage: Arc<Stage>, plan: &Plan, disturbance: Arc<Disturbance>, share: Share) -> Result<Tally> {
    // The loop yields by itself. Tokio's budget would always run out at the same agent, starving the rest.
    let life = tokio::task::coop::unconstrained(async {
        let mut worker = Worker::new(stage, plan, disturbance, share)?;
        worker.join_pools(worker.agents.ids());
        worker.populate();
        let sources = Source::all(&worker.stage.scenario, share);
        Driver { worker, plan, sources, timer: Timer::new()?, has_events: false }.run().await
    });
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(life)
}

struct Driver<'a> {
    worker: Worker,
    plan: &'a Plan,
    sources: Vec<Source>,
    timer: Timer,
    /// Some agent had more than a batch.
    has_events: bool,
}

impl Driver<'_> {
    async fn run(mut self) -> Result<Tally> {
        let stage = self.worker.stage.clone();
        let patience = stage.scenario.limits.patience;
        let preloaded = self.sweep(Worker::begin_preloading).await;
        ensure!(preloaded, "preloading made no progress for {patience:?}, after {:?}", self.worker.ends);
        stage.progress.workers_prepared.fetch_add(1, Relaxed);
        self.until(|_| stage.schedule.get().is_some()).await;

        let schedule = stage.schedule.wait();
        self.worker.tally.begin(schedule, stage.scenario.classes.len());
        for (index, source) in self.sources.iter_mut().enumerate() {
            self.worker.plan_arrival(index, source, schedule);
        }
        for (index, (fault, _)) in self.plan.of_agents.iter().enumerate() {
            self.worker.plan(schedule.start + fault.at, Step::Fault(index));
        }
        let is_behind = |worker: &Worker| worker.steps.peek().is_some_and(|step| step.0.0 <= schedule.end);
        self.until(|worker| worker.now() > schedule.end + LULL && !is_behind(worker)).await;
        self.until(|_| stage.healed.load(Relaxed)).await;

        if self.sweep(Worker::begin_reading_back).await {
            self.await_displaced(patience).await;
        } else {
            self.worker.report_stuck_chores();
        }
        self.worker.agents.all.iter().for_each(|agent| self.worker.record_gone(&agent.name));
        Ok(self.worker.into_tally())
    }

    /// Begins a chore on each channel, and waits for them all. False if they stop making progress.
    async fn sweep(&mut self, begin: fn(&mut Worker, ChannelId)) -> bool {
        let mut channels = self.worker.channel_ids().peekable();
        let (mut last_state, mut last_change) = (None, self.worker.now());
        loop {
            let worker = &mut self.worker;
            for _ in 0..BATCH {
                let Some(channel) = channels.next_if(|_| worker.has_room_for_chore()) else { break };
                begin(worker, channel);
            }
            let next = channels.peek().copied();
            let state = Some((next, worker.open_chores, worker.delivered));
            if next.is_none() && worker.open_chores == 0 {
                return true;
            } else if state != last_state {
                (last_state, last_change) = (state, worker.now());
            } else if worker.now() > last_change + worker.stage.scenario.limits.patience {
                return false;
            }
            let has_more = next.is_some() && worker.has_room_for_chore();
            self.turn(has_more).await;
        }
    }

    /// Every displaced holder must be told, and the history needs the end of every call.
    async fn await_displaced(&mut self, patience: Duration) {
        let newest = self.worker.channels.iter().filter(|channel| channel.hold.is_some()).count();
        let give_up = self.worker.now() + patience;
        self.until(|it| (it.holds.len() <= newest && it.calls.is_empty()) || it.now() > give_up).await;
        let worker = &mut self.worker;
        let holds = worker.holds.iter().map(|(slot, hold)| (HoldSlot(slot as u32), hold.channel));
        let untold = holds.filter(|&(slot, channel)| worker.channels[channel].hold != Some(slot));
        for (_, channel) in untold.collect::<Vec<_>>() {
            let what = "a displaced holder was never told".to_owned();
            worker.judge(channel, Err(Violation { promise: Promise::NewestAttachWins, what }));
        }
    }

    async fn until(&mut self, done: impl Fn(&Worker) -> bool) {
        while !done(&self.worker) {
            self.turn(false).await;
        }
    }

    /// Does what is due, lets the sockets run, and takes events. Sleeps if there is nothing to do.
    async fn turn(&mut self, busy: bool) {
        let now = self.worker.now();
        for _ in 0..BATCH {
            let Some(&Reverse((at, step))) = self.worker.steps.peek().filter(|next| next.0.0 <= now) else {
                break;
            };
            self.worker.steps.pop();
            self.take_step(step, at);
        }
        let sleep = self.worker.steps.peek().map_or(MAX_SLEEP, |next| next.0.0.since(now).min(MAX_SLEEP));
        let busy = busy || std::mem::take(&mut self.has_events) || sleep.is_zero();
        if busy {
            tokio::task::yield_now().await;
        } else {
            self.timer.fire_by(now + sleep, self.worker.now());
        }
        let delivered = self.worker.delivered;
        poll_fn(|context| match self.take_events(context) || busy {
            true => Poll::Ready(()),
            false => self.timer.poll(context),
        })
        .await;
        if self.worker.delivered > delivered {
            self.worker.stage.progress.delivered.fetch_add(self.worker.delivered - delivered, Relaxed);
        }
    }

    /// Returns whether there were any.
    fn take_events(&mut self, context: &mut Context) -> bool {
        let (worker, mut any) = (&mut self.worker, false);
        for agent in 0..worker.agents.all.len() {
            if matches!(worker.agents.all[agent].condition, Condition::Frozen { .. }) {
                continue;
            }
            for taken in 1..=BATCH {
                let Poll::Ready(Some((tag, event))) = worker.agents.all[agent].inbox.poll_next_unpin(context)
                else {
                    break;
                };
                any = true;
                self.has_events |= taken == BATCH;
                let slot = HoldSlot(tag as u32);
                match event {
                    Event::Done(outcome) => worker.on_done(tag, outcome),
                    Event::Attached(outcome) => worker.on_attached(slot, outcome),
                    Event::Message(message) => worker.on_message(slot, &message),
                    Event::HandedBack(held) => worker.on_handed_back(slot, &held),
                    Event::Lost(error) => worker.on_lost(slot, &error),
                    Event::Lent(loan) => worker.on_lent(AgentId(agent as u16), ClassId(tag as u16), loan),
                    Event::Finished(_) => {}
                    Event::LoanEnded => worker.end_loan(slot, HoldEndReason::LoanEnded),
                }
            }
        }
        any
    }

    fn take_step(&mut self, step: Step, at: Moment) {
        let worker = &mut self.worker;
        let load = worker.stage.schedule.get().copied().filter(|schedule| at < schedule.end);
        match (step, load) {
            (Step::Send(channel), Some(_)) => worker.send(channel, at),
            (Step::Retry(channel), _) => worker.retry(channel),
            (Step::Join { agent, class }, _) => worker.join_pool(agent, class),
            (Step::Thaw { agent, since }, _) => worker.thaw(agent, since),
            // The read-back may have resumed the channel already.
            (Step::Resume(channel), _) if worker.channels[channel].paused => worker.resume(channel),
            (Step::Unpause(channel), _)
                if worker.pauses.get(&channel).is_some_and(|pause| pause.ends == at) =>
            {
                worker.unpause(channel, at);
            }
            (Step::Resume(_) | Step::Unpause(_), _) => {}
            // The rest is load, and ends with the measured time. What it leaves undone, the read-back does.
            (_, None) => {}
            (Step::Arrival(source), Some(schedule)) => {
                worker.arrive(source, &mut self.sources[source], &schedule, at)
            }
            (Step::Turn(talk), _) => match self.sources[talk.source].activity.action {
                Action::Converse(conversation) => worker.turn(talk, &conversation, at),
                _ => unreachable!("only conversations have turns"),
            },
            (Step::Return(channel), _) => worker.come_back(channel, at),
            (Step::Inspect(channel), _) => worker.inspect(channel),
            (Step::Leave(channel), _) => worker.leave(channel, Ending::Nothing),
            (Step::Attach { channel, except }, _) => {
                if worker.channels[channel].hold.is_none() {
                    worker.attach(channel, Some(except), at);
                }
            }
            (Step::Fault(fault), Some(schedule)) => self.hit_agents(fault, at, schedule.end),
        }
    }

    fn hit_agents(&mut self, fault: usize, at: Moment, end_of_load: Moment) {
        let ((fault, numbers), worker) = (&self.plan.of_agents[fault], &mut self.worker);
        for &number in numbers {
            if fault.kind == FaultKind::KillAgents {
                let Some(agent) = worker.agents.kill(number, fault.lasts, &worker.stage) else { continue };
                worker.record_gone(&worker.agents[agent].name);
                worker.excuse_agent(agent);
                worker.join_pools(worker.agents.ids().next_back());
            } else if let Some(agent) = worker.agents.freeze(number) {
                worker.plan((at + fault.lasts).min(end_of_load), Step::Thaw { agent, since: at });
                worker.excuse_agent(agent);
            }
        }
    }
}
