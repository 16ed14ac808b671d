//! Judges promises 11 and 12 while the director's faults last, by the same [`Judge`] as the simulator's.
//!
//! One client sends a probe to every shard a few times a second, and holds the probes' channels. Beside it runs the
//! survey that `runnel cluster status` takes. When a split is ordered, the half that lacks the shard's probe gets a new one.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::stream::{FuturesUnordered, StreamExt};
use runnel_check::availability::{Conditions, Exercised, Judge, Machine};
use runnel_client::{Builder, Client, Cluster, Hold, NodeId};
use runnel_proto::name;
use tokio::time::{sleep, timeout};

use super::director::{Director, Undo};
use super::harm::CLIENTS;
use crate::stage::Stage;
use crate::time::Schedule;

/// The pause between two probes of a shard, two looks at the faults, and two surveys.
const PAUSE: Duration = Duration::from_millis(250);
/// A node that has not answered a survey by then counts as silent.
const NODE_PATIENCE: Duration = Duration::from_secs(2);
/// A look that is this late shows that the judge's own thread did not run, and so neither did its probes.
const STARVED: Duration = Duration::from_secs(2);

/// The director's faults, by the nodes' addresses, since a node has no id until it has been admitted.
#[derive(Clone, Debug, Default)]
pub struct Injected {
    machines: BTreeMap<SocketAddr, Machine>,
    cuts: Vec<[SocketAddr; 2]>,
}

impl Injected {
    fn conditions(&self, cluster: &Cluster) -> Conditions {
        let id = |address: &SocketAddr| {
            let member = cluster.members.iter().find(|member| member.address == address.to_string());
            member.map(|member| NodeId(member.id))
        };
        Conditions {
            machines: self.machines.iter().filter_map(|(at, machine)| Some((id(at)?, *machine))).collect(),
            cuts: self.cuts.iter().filter_map(|[from, to]| id(from).zip(id(to))).collect(),
            delays: BTreeMap::new(),
        }
    }
}

impl Director {
    /// Tells the judge which faults are in force.
    pub fn publish_faults(&self) {
        if !self.stage.scenario.judges_availability {
            return;
        }
        let is_dropped = |from, to| {
            self.active.iter().any(|active| matches!(&active.undo, Undo::Mend(cut) if cut.drops(from, to)))
        };
        let machine = |node: NodeId| {
            let (pid, address) = (self.cluster.pid(node), self.cluster.address(node));
            let undo = self.active.iter().find(|active| active.node == node).map(|active| &active.undo);
            // Damage may be found at any later time, and the node may then set its disk aside.
            let is_disk_bad = self.rebuilding.contains(&node) || self.damaged == Some(node);
            let machine = Machine {
                runs: pid.is_some() && !matches!(undo, Some(Undo::Resume)),
                starts: pid.unwrap_or(0).into(),
                is_hampered: pid.is_some() && matches!(undo, Some(Undo::StartWhenEnded)),
                is_disk_bad,
                is_disk_emptied: is_disk_bad,
                is_near_client: !is_dropped(CLIENTS, address.ip()) && !is_dropped(address.ip(), CLIENTS),
                ..Machine::default()
            };
            (address, machine)
        };
        let machines: BTreeMap<_, _> = self.cluster.nodes().map(machine).collect();
        let links = machines.keys().flat_map(|&from| machines.keys().map(move |&to| [from, to]));
        let cuts = links.filter(|[from, to]| from != to && is_dropped(from.ip(), to.ip())).collect();
        *self.stage.injected.lock().expect("no holder panics") = Injected { machines, cuts };
    }
}

struct Watch<'a> {
    stage: &'a Stage,
    judge: RefCell<Judge>,
    /// The newest description that a survey has found.
    cluster: RefCell<Arc<Cluster>>,
    /// When the last probe was delivered in each of the probes' channels, by the channel's hash.
    served_at: RefCell<BTreeMap<u32, Duration>>,
    observed_at: Cell<Duration>,
    violations: RefCell<Vec<String>>,
}

/// Runs until the measured time ends. Gives how much was judged, and the violations.
pub fn judge(stage: &Stage, schedule: &Schedule) -> Result<(Exercised, Vec<String>)> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let builder =
            Client::builder().servers(stage.servers.clone()).tls(stage.tls.clone()).name("availability");
        let client = builder.clone().deadline(stage.scenario.limits.deadline).connect().await?;
        let (cluster, now) = (&stage.description, now(stage));
        let conditions = stage.injected.lock().expect("no holder panics").conditions(cluster);
        let watch = Watch {
            stage,
            judge: Judge::new(conditions, cluster, now).into(),
            cluster: cluster.clone().into(),
            served_at: RefCell::default(),
            observed_at: now.into(),
            violations: RefCell::default(),
        };
        tokio::select! {
            () = sleep(schedule.end.since(stage.clock.now())) => {}
            () = watch.probe_every_shard(&client) => {}
            () = watch.judge_service() => {}
            () = watch.judge_status(builder.deadline(NODE_PATIENCE)) => {}
        }
        Ok((watch.judge.into_inner().exercised, watch.violations.into_inner()))
    })
}

fn now(stage: &Stage) -> Duration {
    Duration::from_micros(stage.clock.now().0)
}

/// The shard that has a hash once every pending split has happened.
fn shard_at(hash: u32, cluster: &Cluster) -> u32 {
    cluster.shard_at(hash).expect("every hash has a shard").id
}

fn hash(channel: &str) -> u32 {
    name::hash(b"", channel.as_bytes())
}

impl Watch<'_> {
    async fn probe_every_shard(&self, client: &Client) {
        let mut probes = FuturesUnordered::new();
        loop {
            probes.extend(self.add_channels().into_iter().map(|channel| self.probe(client, channel)));
            // No probe ever ends, so this only lets them run.
            let _ = timeout(PAUSE, probes.next()).await;
        }
    }

    /// Chooses a channel in each shard that has none.
    fn add_channels(&self) -> Vec<String> {
        let (cluster, mut served_at) = (self.cluster.borrow(), self.served_at.borrow_mut());
        let probed: BTreeSet<u32> = served_at.keys().map(|&hash| shard_at(hash, &cluster)).collect();
        let unprobed = cluster.shards[1..].iter().filter(|shard| !probed.contains(&shard.id));
        let names = (0..).map(|number| format!("availability-{number}"));
        let channel_in = |shard| names.clone().find(|name| shard_at(hash(name), &cluster) == shard);
        let channels: Vec<String> = unprobed.filter_map(|shard| channel_in(shard.id)).collect();
        served_at.extend(channels.iter().map(|channel| (hash(channel), Duration::ZERO)));
        channels
    }

    async fn probe(&self, client: &Client, channel: String) {
        let mut hold = loop {
            match client.attach(channel.clone()).await {
                Ok(hold) => break hold,
                Err(_) => sleep(PAUSE).await,
            }
        };
        loop {
            if send_and_receive(client, &channel, &mut hold).await.is_ok() {
                self.served_at.borrow_mut().insert(hash(&channel), now(self.stage));
            }
            sleep(PAUSE).await;
        }
    }

    /// Brings the judge up to date, and has it judge promise 11.
    fn observe(&self) {
        let (mut judge, cluster, now) = (self.judge.borrow_mut(), self.cluster.borrow(), now(self.stage));
        judge.observe(
            self.stage.injected.lock().expect("no holder panics").conditions(&cluster),
            &cluster,
            now,
        );
        if now >= self.observed_at.replace(now) + STARVED {
            judge.resume_probes();
        }
        for (&hash, &served_at) in self.served_at.borrow().iter() {
            self.violations
                .borrow_mut()
                .extend(judge.judge_service(shard_at(hash, &cluster), served_at).err());
        }
    }

    async fn judge_service(&self) {
        loop {
            self.observe();
            sleep(PAUSE).await;
        }
    }

    async fn judge_status(&self, asker: Builder) {
        loop {
            let (cluster, asked_at) = (self.cluster.borrow().clone(), now(self.stage));
            let members = cluster.members.iter().map(|member| member.address.clone()).collect::<Vec<_>>();
            let survey = asker.clone().servers(members).survey(cluster).await;
            self.cluster.replace(survey.cluster.clone());
            self.observe();
            if survey.statuses().next().is_some() {
                let verdict = self.judge.borrow_mut().judge_status(&survey.diagnosis, asked_at);
                self.violations.borrow_mut().extend(verdict.err());
            }
            sleep(PAUSE).await;
        }
    }
}

async fn send_and_receive(client: &Client, channel: &str, hold: &mut Hold) -> Result<()> {
    let position = client.send(channel.to_owned(), "probe").await?;
    while hold.next().await?.position < position {}
    // The next probe need not wait for this.
    drop(hold.commit(position));
    Ok(())
}
