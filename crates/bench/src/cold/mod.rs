//! A scenario's `[cold]` table: history that is not in the page cache, and the clients that read it.
//!
//! 1. Before the ordinary load is prepared, the [`conversations`] are stored, interleaved at random.
//! 2. From the warm-up until the cluster has healed, the nodes' [`disks`] are kept cold, and perhaps slow.
//! 3. In the measured time, [`clients`] of their own replay or drain the conversations.
//! 4. At the end some are read back, which is what checks a node that was rebuilt.

mod clients;
mod conversations;
mod disks;
mod report;
mod spec;

use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use runnel_client::ReplicaRole;

use self::clients::Clients;
use self::conversations::Conversations;
pub use self::report::{Report, Seen};
pub use self::spec::Spec;
use crate::cluster::LocalCluster;
use crate::stage::Stage;
use crate::time::Schedule;
use crate::traffic::Share;

const POLL: Duration = Duration::from_millis(20);

/// The threads of steps 2 and 3.
pub struct Cold {
    stage: Arc<Stage>,
    disks: JoinHandle<Result<()>>,
    readers: Vec<JoinHandle<Clients>>,
}

impl Cold {
    /// Returns once the conversations are stored.
    pub fn start(spec: &Spec, stage: &Arc<Stage>, cluster: &LocalCluster, threads: usize) -> Result<Cold> {
        let shares = Share::ALL.divide(spec.clients.min(threads as u64));
        let stored = in_parallel(shares, |share| {
            let mut clients =
                Clients::connect(spec, stage, share, Conversations::new(spec, stage.name_seed))?;
            clients.store().map(|()| clients)
        });
        let readers = stored.into_iter().map(|clients| {
            let (mut clients, stage) = (clients?, stage.clone());
            Ok(thread::Builder::new().name("cold".into()).spawn(move || {
                clients.read(await_schedule(&stage));
                clients
            })?)
        });
        let readers = readers.collect::<Result<_>>()?;
        let folders = Vec::from_iter(cluster.nodes().map(|node| cluster.folder(node)));
        let (every, for_disks) = (spec.evict_every, stage.clone());
        let disks = thread::spawn(move || disks::keep_cold(&for_disks, &folders, every));
        Ok(Cold { stage: stage.clone(), disks, readers })
    }

    /// Call once the cluster has healed.
    pub fn finish(self, cluster: &LocalCluster) -> Result<Seen> {
        self.disks.join().expect("evicting does not panic")?;
        await_leaders_everywhere(cluster, self.stage.scenario.limits.patience)?;
        let readers = self.readers.into_iter().map(|reader| reader.join().expect("reading does not panic"));
        Ok(in_parallel(readers, Clients::read_back).into_iter().fold(Seen::default(), Seen::plus))
    }
}

fn await_schedule(stage: &Stage) -> Schedule {
    *stage.schedule.wait()
}

/// Only a leader answers reads, so a rebuilt node's copy can be checked only once it leads.
fn await_leaders_everywhere(cluster: &LocalCluster, patience: Duration) -> Result<()> {
    let began = Instant::now();
    let leads = |status: &runnel_client::NodeStatus| {
        status.replicas.iter().any(|replica| replica.shard != 0 && replica.role() == ReplicaRole::Leader)
    };
    while !cluster.survey().statuses().all(leads) {
        ensure!(began.elapsed() < patience, "a node leads no shard {patience:?} after healing");
        thread::sleep(POLL);
    }
    Ok(())
}

fn in_parallel<T: Send, U: Send>(inputs: impl Iterator<Item = T>, work: impl Fn(T) -> U + Sync) -> Vec<U> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(inputs.map(|input| scope.spawn(|| work(input))));
        threads.into_iter().map(|thread| thread.join().expect("the work does not panic")).collect()
    })
}
