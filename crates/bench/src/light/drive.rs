//! A light thread's life: preload, run the load, let it settle, read back.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::LogNormal;
use runnel_proto::ShardId;
use runnel_proto::limits::MAX_MESSAGE_BYTES;

use super::session::{Call, Message};
use super::worker::Worker;
use crate::audit::body::{Key, MIN_STAMPED_BYTES, scramble};
use crate::faults::Disturbance;
use crate::measure::{ClassId, Tally};
use crate::scenario::Preload;
use crate::stage::Stage;
use crate::time::{Moment, Schedule};
use crate::traffic::{ChannelId, Habits, Share, Source, names};

/// How often timeouts, retries and paused sessions are looked at.
const TIMER_PERIOD: Duration = Duration::from_millis(10);
/// The most of the schedule that is offered in one turn, so that a thread which is behind still serves its sockets.
const MAX_STRIDE: Duration = Duration::from_millis(50);
/// How long messages may still wait to be sent once the load is over and the cluster is whole.
const GRACE: Duration = Duration::from_secs(3);
/// The most unanswered calls of a thread that preloads or reads back, unless the scenario has `at_once`.
const AT_ONCE: usize = 4_096;
const HOT_SHARD: ShardId = ShardId(1);

/// Runs one thread of the light generator, to the end of its read-back.
pub fn work(stage: Arc<Stage>, disturbance: Arc<Disturbance>, share: Share) -> Result<Tally> {
    let mut driver = Driver::new(&stage, Worker::new(stage.clone(), disturbance, share)?, share)?;
    driver.add_channels();
    let is_preloaded = driver.sweep(|it, channel| it.worker.call(Call::Attach(channel)))?
        && driver.sweep(Driver::preload)?;
    let patience = stage.scenario.limits.patience;
    ensure!(
        is_preloaded,
        "preloading made no progress for {patience:?}, after {:?}",
        driver.worker.into_tally().calls
    );
    stage.progress.workers_prepared.fetch_add(1, Relaxed);
    driver.run_load()?;
    if !(driver.settle()? && driver.sweep(Driver::read_back)?) {
        driver.worker.report_stuck();
    }
    Ok(driver.worker.into_tally())
}

struct Class {
    sizes: LogNormal<f64>,
    /// How many messages each channel gets before the load.
    preloaded: u32,
}

struct Driver<'a> {
    stage: &'a Stage,
    share: Share,
    worker: Worker,
    random: SmallRng,
    classes: Vec<Class>,
    habits: Habits,
    /// The activities that are not over, each with the time of its next arrival.
    sources: Vec<(Moment, Source)>,
    /// For each agent, the messages that it keeps for a burst.
    bursts: Vec<VecDeque<Message>>,
    turn_began: Moment,
    timer_due: Moment,
    /// How long a message may wait to be sent.
    deadline: Duration,
}

impl<'a> Driver<'a> {
    fn new(stage: &'a Stage, worker: Worker, share: Share) -> Result<Driver<'a>> {
        let mut random = SmallRng::seed_from_u64(scramble(stage.seed) ^ share.index);
        let classes = stage.scenario.classes.values().map(|class| {
            Ok(Class {
                sizes: class.size.distribution()?,
                preloaded: u32::from(class.preload != Preload::None),
            })
        });
        Ok(Driver {
            classes: classes.collect::<Result<_>>()?,
            habits: Habits::new(&stage.scenario, worker.agents(), &mut random),
            sources: vec![],
            bursts: vec![VecDeque::new(); worker.agents()],
            turn_began: stage.clock.now(),
            timer_due: Moment(0),
            deadline: Duration::MAX,
            stage,
            share,
            worker,
            random,
        })
    }

    fn add_channels(&mut self) {
        let scenario = &self.stage.scenario;
        for (class, spec) in (0..).map(ClassId).zip(scenario.classes.values()) {
            for _ in self.share.items(spec.channels) {
                let id = ChannelId(self.worker.channel_ids().len() as u32);
                let mut key = names::key(self.stage.name_seed, self.share, id);
                if self.random.random_bool(scenario.light.hot_shard) {
                    while self.worker.shard_of(class, key) != HOT_SHARD {
                        key = Key(scramble(!key.0));
                    }
                }
                let sender = self.habits.draw(&mut self.random);
                let mut holders = std::iter::repeat_with(|| self.habits.draw(&mut self.random));
                let holder =
                    holders.find(|&holder| holder != sender).expect("a thread has two agents or more");
                self.worker.add_channel(class, key, sender, holder);
            }
        }
    }

    fn preload(&mut self, channel: ChannelId) {
        if self.class_of(channel).preloaded > 0 {
            self.worker.offer(Message {
                channel,
                length: MIN_STAMPED_BYTES as u32,
                scheduled: self.turn_began,
            });
        }
    }

    fn run_load(&mut self) -> Result<()> {
        let (stage, scenario) = (self.stage, &self.stage.scenario);
        self.until(|_| stage.schedule.get().is_some())?;
        let schedule = stage.schedule.wait();
        self.worker.tally.begin(schedule, scenario.classes.len());
        self.deadline = scenario.limits.deadline;
        for mut source in Source::all(scenario, self.share) {
            self.sources.extend(source.advance(scenario, schedule, &mut self.random).map(|at| (at, source)));
        }
        self.until(|_| stage.healed.load(Relaxed))?;

        let is_offered = |it: &Driver| it.sources.is_empty() && it.bursts.iter().all(VecDeque::is_empty);
        let give_up = stage.clock.now() + GRACE;
        self.until(|it| it.turn_began > give_up || is_offered(it) && it.worker.backlog() == 0)?;
        self.deadline = Duration::ZERO;
        self.worker.stop_sending();
        self.until(is_offered)
    }

    fn read_back(&mut self, channel: ChannelId) {
        let (shares, messages) = (self.stage.scenario.read_back, self.worker.messages_in(channel));
        if messages > self.class_of(channel).preloaded || self.random.random_bool(shares.untouched) {
            self.worker.call(Call::Inspect(channel));
            if messages > 0 && self.random.random_bool(shares.replayed) {
                self.worker.call(Call::Read(channel));
            }
        }
    }

    fn class_of(&self, channel: ChannelId) -> &Class {
        &self.classes[usize::from(self.worker.class_of(channel).0)]
    }

    /// Makes some calls for each channel, in a closed loop, and lets them settle.
    fn sweep(&mut self, begin: fn(&mut Self, ChannelId)) -> Result<bool> {
        let at_once =
            self.stage.scenario.at_once.map_or(AT_ONCE, |all| all.div_ceil(self.share.count).max(1) as usize);
        let (mut channels, began) = (self.worker.channel_ids(), self.stage.clock.now());
        while channels.len() > 0 {
            let room = at_once.saturating_sub(self.worker.backlog()).min(channels.len());
            channels.by_ref().take(room).for_each(|channel| begin(self, channel));
            self.stage.progress.chores.fetch_add(room as u64, Relaxed);
            self.turn()?;
            if self.is_stuck(began) {
                return Ok(false);
            }
        }
        self.settle()
    }

    /// Waits for every answer and delivery. False if the cluster stops making progress.
    fn settle(&mut self) -> Result<bool> {
        let began = self.turn_began;
        self.until(|it| it.worker.is_settled() || it.is_stuck(began))?;
        Ok(self.worker.is_settled())
    }

    fn is_stuck(&self, waiting_since: Moment) -> bool {
        self.turn_began > waiting_since.max(self.worker.progressed_at()) + self.stage.scenario.limits.patience
    }

    fn until(&mut self, is_done: impl Fn(&Driver) -> bool) -> Result<()> {
        while !is_done(self) {
            self.turn()?;
        }
        Ok(())
    }

    /// Reads and writes each connection once. A turn takes at least a tick, because a read and a write cost as
    /// much as ten messages.
    fn turn(&mut self) -> Result<()> {
        let clock = self.stage.clock;
        thread::sleep((self.turn_began + self.stage.scenario.light.tick).since(clock.now()));
        let previous = std::mem::replace(&mut self.turn_began, clock.now());
        if let Some(second) = self.worker.tally.second(previous) {
            let length = self.turn_began.since(previous);
            (0..length.as_micros() / 100).for_each(|_| second.client_read.record(length / 2));
        }
        self.worker.receive()?;
        if self.turn_began >= self.timer_due {
            self.timer_due = self.turn_began + TIMER_PERIOD;
            self.worker.on_timer(self.turn_began - self.deadline);
        }
        if let Some(schedule) = self.stage.schedule.get() {
            self.offer_arrivals(schedule, clock.now());
        }
        self.worker.flush();
        Ok(())
    }

    /// Offers the messages that are due, in the order of their arrivals.
    fn offer_arrivals(&mut self, schedule: &Schedule, now: Moment) {
        let until = self.sources.iter().map(|&(at, _)| at + MAX_STRIDE).fold(now, Moment::min);
        while let Some((index, (at, source))) = self
            .sources
            .iter_mut()
            .enumerate()
            .min_by_key(|(_, (at, _))| *at)
            .filter(|(_, (at, _))| *at <= until)
        {
            let channel = source.pick(&mut self.random).expect("a send has a channel");
            let length = self.random.sample(self.classes[usize::from(source.class.0)].sizes) + 0.5;
            let length = (length as usize).clamp(MIN_STAMPED_BYTES, MAX_MESSAGE_BYTES) as u32;
            let message = Message { channel, length, scheduled: *at };
            match source.advance(&self.stage.scenario, schedule, &mut self.random) {
                Some(next) => *at = next,
                None => drop(self.sources.remove(index)),
            }
            let sender = self.worker.sender_of(channel);
            match self.habits.next_burst(sender, message.scheduled) {
                Some(scheduled) => self.bursts[sender].push_back(Message { scheduled, ..message }),
                None => self.offer(message, now),
            }
        }
        for agent in 0..self.bursts.len() {
            while let Some(message) = self.bursts[agent].pop_front_if(|message| message.scheduled <= until) {
                self.offer(message, now);
            }
        }
    }

    fn offer(&mut self, message: Message, now: Moment) {
        if let Some(second) = self.worker.tally.second(message.scheduled) {
            second.lag.record(now.since(message.scheduled));
        }
        self.worker.offer(message);
    }
}
