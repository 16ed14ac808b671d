//! All that one thread of the load owns. The other modules here give it its behaviour.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use foldhash::HashMap;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand_distr::LogNormal;
use runnel_check::history::HoldId;
use runnel_client::Holder;
use slab::Slab;

use super::agents::Agents;
use super::backlog::Backlog;
use super::state::{Asked, Channel, ChannelId, Chore, Hold, HoldState, Loans, Pause, Step};
use crate::audit::{self, Ledger, Rules, Verdict, body};
use crate::faults::{Disturbance, Plan};
use crate::measure::{ClassId, End, Ends, Tally};
use crate::scenario::{Class, Pick};
use crate::stage::Stage;
use crate::time::Moment;
use crate::traffic::Share;
use crate::traffic::names::{self, PREFIX_BYTES, USUAL_PREFIX};

/// A class of the scenario, ready for use.
#[derive(Debug)]
pub struct ClassState {
    pub spec: Class,
    pub topic: Bytes,
    /// How its channels' names begin.
    pub prefix: [u8; PREFIX_BYTES],
    pub rules: Rules,
    pub sizes: LogNormal<f64>,
    /// False for streams, unless a history needs the outcome of every call.
    pub awaits_commits: bool,
}

impl ClassState {
    /// `owner` is different for each class of each worker.
    fn new(class: &Class, owner: u64, stage: &Stage) -> Result<ClassState> {
        let name = class.topic.as_deref().unwrap_or_default();
        let topic =
            stage.description.topic(name.as_bytes()).with_context(|| format!("there is no topic {name}"))?;
        let tolerance = stage.scenario.limits.clock_tolerance;
        let all_held_until = stage.clock.now() + Duration::from_millis(topic.history) - tolerance;
        let rules = Rules { idle: Duration::from_millis(topic.idle), tolerance, all_held_until };
        let sizes = class.size.distribution()?;
        let own = format!("{:07x}-", (body::scramble(stage.name_seed).wrapping_add(owner)) & 0xFFF_FFFF);
        let prefix = if class.pool.is_some() { own.as_bytes().try_into()? } else { USUAL_PREFIX };
        let has_streams = class.activities.values().any(|activity| matches!(activity.pick, Pick::Streams(_)));
        let awaits_commits = !has_streams || class.pool.is_some() || stage.history.is_some();
        Ok(ClassState {
            spec: class.clone(),
            topic: topic.name.clone().into(),
            prefix,
            rules,
            sizes,
            awaits_commits,
        })
    }
}

#[derive(Debug)]
pub struct Worker {
    /// First, so that the clients are gone before the holds are dropped, which would detach them.
    pub agents: Agents,
    pub stage: Arc<Stage>,
    pub disturbance: Arc<Disturbance>,
    pub share: Share,
    pub random: SmallRng,
    pub classes: Vec<ClassState>,
    pub channels: Vec<Channel>,
    pub holds: Slab<Hold>,
    pub loans: Loans,
    /// By tag. Attaches are kept in their holds.
    pub calls: Slab<Asked>,
    pub calls_made: u64,
    pub pauses: HashMap<ChannelId, Pause>,
    pub backlogs: HashMap<ChannelId, Backlog>,
    pub steps: BinaryHeap<Reverse<(Moment, Step)>>,
    /// Channels that are being preloaded or read back, and how many may be at once.
    pub open_chores: usize,
    pub chore_window: usize,
    pub ends: Ends,
    pub delivered: u64,
    pub tally: Tally,
}

impl Worker {
    pub fn new(
        stage: Arc<Stage>,
        plan: &Plan,
        disturbance: Arc<Disturbance>,
        share: Share,
    ) -> Result<Worker> {
        let classes = (share.index << 8..)
            .zip(stage.scenario.classes.values())
            .map(|(owner, class)| ClassState::new(class, owner, &stage));
        let mut random = SmallRng::seed_from_u64(body::scramble(stage.seed) ^ share.index);
        Ok(Worker {
            classes: classes.collect::<Result<_>>()?,
            agents: Agents::start(&stage, plan, share, &mut random)?,
            random,
            stage,
            disturbance,
            share,
            channels: vec![],
            holds: Slab::new(),
            loans: Loans::default(),
            calls: Slab::new(),
            calls_made: 0,
            pauses: HashMap::default(),
            backlogs: HashMap::default(),
            steps: BinaryHeap::new(),
            open_chores: 0,
            chore_window: 0,
            ends: Ends::default(),
            delivered: 0,
            tally: Tally::default(),
        })
    }

    pub fn now(&self) -> Moment {
        self.stage.clock.now()
    }

    pub fn plan(&mut self, at: Moment, step: Step) {
        self.steps.push(Reverse((at, step)));
    }

    pub fn channel_ids(&self) -> impl Iterator<Item = ChannelId> + use<> {
        (0..self.channels.len() as u32).map(ChannelId)
    }

    pub fn add_channel(&mut self, class: ClassId) -> ChannelId {
        let id = ChannelId(self.channels.len() as u32);
        let state = &self.classes[usize::from(class.0)];
        let shard = self.stage.description.shard_of(&state.topic, &names::name(state.prefix, self.key(id)));
        if state.spec.pool.is_some() {
            self.loans.add_channel(self.key(id), id);
        }
        self.channels.push(Channel {
            ledger: Ledger::default(),
            class,
            shard: shard.expect("every hash has a shard"),
            sender: self.agents.draw(None, &mut self.random),
            hold: None,
            chore: Chore::None,
            paused: false,
            retrying: false,
            fail_next: false,
            touched: false,
        });
        id
    }

    pub fn class(&self, channel: ChannelId) -> &ClassState {
        &self.classes[usize::from(self.channels[channel].class.0)]
    }

    pub fn is_pooled(&self, channel: ChannelId) -> bool {
        self.class(channel).spec.pool.is_some()
    }

    pub fn key(&self, channel: ChannelId) -> body::Key {
        names::key(self.stage.name_seed, self.share, channel)
    }

    pub fn name(&self, channel: ChannelId) -> [u8; 40] {
        names::name(self.class(channel).prefix, self.key(channel))
    }

    /// The channel's newest hold.
    pub fn hold(&self, channel: ChannelId) -> Option<&Hold> {
        Some(&self.holds[self.channels[channel].hold?])
    }

    /// The channel's newest hold, if its attach has been answered and its agent runs.
    pub fn holder(&self, channel: ChannelId) -> Option<(&Hold, &Holder)> {
        let hold = self.hold(channel).filter(|hold| self.agents.is_running(hold.agent))?;
        let HoldState::Held { holder, .. } = &hold.state else { return None };
        Some((hold, holder))
    }

    /// The channel's newest hold, if its attach has been answered and it is newer than `than`.
    pub fn successor(&self, channel: ChannelId, than: HoldId) -> Option<audit::Hold> {
        match self.hold(channel)? {
            Hold { id, state: HoldState::Held { audit, .. }, .. } if *id > than => Some(*audit),
            _ => None,
        }
    }

    /// The scenario itself keeps the channel's messages from their reader, so their waits are no samples.
    pub fn excuse(&mut self, channel: ChannelId) {
        self.backlogs.remove(&channel);
        let Channel { ledger, class, .. } = &mut self.channels[channel];
        ledger.take_timings().for_each(|timing| self.tally.withdraw_wait(*class, timing));
    }

    pub fn count_end(&mut self, what: &'static str, end: End) {
        self.ends.count(what, end);
    }

    pub fn judge(&mut self, channel: ChannelId, verdict: Verdict) {
        let Err(violation) = verdict else { return };
        let (topic, shard) = (&self.class(channel).topic, self.channels[channel].shard);
        self.count_violation(violation.describe(topic, &self.name(channel), shard, self.now()));
    }

    pub fn count_violation(&mut self, description: String) {
        self.tally.violation(description);
        self.stage.progress.violations.fetch_add(1, Relaxed);
    }

    pub fn into_tally(mut self) -> Tally {
        for backlog in self.backlogs.values() {
            backlog.time_unfinished(&mut self.tally);
        }
        self.tally.calls = self.ends.by_name();
        self.tally
    }
}
