//! Judges promises 11 and 12 while the director's faults last, by the same [`Judge`] as the simulator's.
//!
//! One client sends a probe to every shard a few times a second, and holds the probes' channels. Beside it runs the
//! survey that `runnel cluster status` takes.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{join_all, try_join_all};
use runnel_check::availability::{Conditions, Exercised, Judge, Machine};
use runnel_client::{Builder, Client, Cluster, Hold, NodeId, ShardId};
use tokio::time::sleep;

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
    /// When each shard's last probe was delivered.
    served_at: BTreeMap<u32, Cell<Duration>>,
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
            served_at: cluster.shards[1..].iter().map(|shard| (shard.id, now.into())).collect(),
            observed_at: now.into(),
            violations: RefCell::default(),
        };
        let channels: Vec<String> = watch.served_at.keys().map(|&shard| channel_in(shard, cluster)).collect();
        let holds = try_join_all(channels.iter().map(|channel| client.attach(channel.clone()))).await;
        let probes = channels
            .iter()
            .zip(holds.context("attaching to the probes' channels")?)
            .zip(watch.served_at.values());
        let probes =
            probes.map(|((channel, hold), served_at)| watch.probe(&client, channel, hold, served_at));
        tokio::select! {
            () = sleep(schedule.end.since(stage.clock.now())) => {}
            _ = join_all(probes) => {}
            () = watch.judge_service() => {}
            () = watch.judge_status(builder.deadline(NODE_PATIENCE)) => {}
        }
        Ok((watch.judge.into_inner().exercised, watch.violations.into_inner()))
    })
}

fn now(stage: &Stage) -> Duration {
    Duration::from_micros(stage.clock.now().0)
}

fn channel_in(shard: u32, cluster: &Cluster) -> String {
    let mut names = (0..).map(|number| format!("availability-{number}"));
    names
        .find(|name| cluster.shard_of(b"", name.as_bytes()) == Some(ShardId(shard)))
        .expect("the names never end")
}

impl Watch<'_> {
    async fn probe(&self, client: &Client, channel: &str, mut hold: Hold, served_at: &Cell<Duration>) {
        loop {
            if send_and_receive(client, channel, &mut hold).await.is_ok() {
                served_at.set(now(self.stage));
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
        for (&shard, served_at) in &self.served_at {
            self.violations.borrow_mut().extend(judge.judge_service(shard, served_at.get()).err());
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
