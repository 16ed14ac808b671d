//! Has a running cluster's nodes keep one state of every shard, all of the same moment. The protocol, and why it is right,
//! are in the engine's `node/backup.rs`.
//!
//! A node that is down or slow is left out. The cut needs only that every shard has a leader among the others.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use runnel_client::{BackupConnection, Builder};
use runnel_proto::versions::{DISK_FORMAT, FIRST_ROLLING_FORMAT};
use runnel_proto::wire::backup_status::{Cut, Stage};
use runnel_proto::wire::backup_step::Kind;
use runnel_proto::wire::{BackupStatus, BackupStep, Cluster};
use runnel_proto::{Code, ShardId};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::Error;

/// How long a node has to accept the connection or to answer, at the least.
const ANSWER_TIME: Duration = Duration::from_secs(2);
/// How long the nodes have for each of the two checkpoints.
const CHECKPOINT_TIME: Duration = Duration::from_secs(8);
const POLL_GAP: Duration = Duration::from_millis(20);
/// A node ends the backup when its connection has been silent for a minute.
const KEEP_ALIVE_GAP: Duration = Duration::from_secs(5);

/// The nodes keep their checkpoints until this is dropped.
pub struct ClusterCut {
    /// The nodes know the backup by this.
    pub id: u64,
    /// Everything that was acknowledged before this time of the nodes' clocks is in the cut.
    pub taken_at: u64,
    pub shards: Vec<ShardCut>,
    /// Every member has shown its description.
    pub has_heard_all: bool,
    _keep_alives: JoinSet<()>,
}

/// One shard's state, and where it is kept.
pub struct ShardCut {
    pub address: String,
    pub hashes: Range<u64>,
    pub cut: Cut,
}

struct Participant {
    address: String,
    connection: BackupConnection,
    status: BackupStatus,
}

struct Attempt<'a> {
    id: u64,
    pause_limit: Duration,
    cluster: &'a mut Cluster,
    nodes: Vec<Participant>,
    /// Why the last node dropped out.
    last_loss: Option<String>,
}

/// A node's refusal of the caller is final. Anything else may pass.
pub fn node_error(error: runnel_proto::Error) -> Error {
    match error.code() {
        Code::Unavailable | Code::Overloaded | Code::Deadline => Error::Unavailable(error.to_string()),
        _ => Error::Denied(error),
    }
}

/// Makes one attempt, in which no leader pauses for much longer than `pause_limit`. It brings `cluster` up to the moment of the pause.
pub async fn take_cut(
    client: &Builder,
    cluster: &mut Cluster,
    pause_limit: Duration,
) -> Result<ClusterCut, Error> {
    let mut attempt =
        Attempt { id: rand::random(), pause_limit, cluster, nodes: Vec::new(), last_loss: None };
    attempt.connect(client).await?;
    // Nobody is paused unless that is likely to be of use.
    let leaders = attempt.repeat_until(Kind::Prepare, |attempt| attempt.shards_at(Stage::Prepared)).await?;
    let taken_at = attempt.median_time();
    let has_heard_all =
        attempt.cluster.members.iter().all(|it| attempt.nodes.iter().any(|node| node.address == it.address));
    attempt.nodes.retain(|node| leaders.iter().any(|shard| shard.address == node.address));

    attempt.step(Kind::Pause, pause_limit).await?;
    attempt.step(Kind::Resume, attempt.answer_time()).await?;
    attempt.shards_at(Stage::Saving)?;
    let shards = attempt.repeat_until(Kind::Poll, |attempt| attempt.shards_at(Stage::Saved)).await?;

    let poll = BackupStep { id: attempt.id, cluster_version: u64::MAX, ..BackupStep::default() };
    let keep_alive = |Participant { mut connection, .. }| async move {
        while connection.renew_token().await.is_ok() && connection.step(poll).await.is_ok() {
            sleep(KEEP_ALIVE_GAP).await;
        }
    };
    Ok(ClusterCut {
        id: attempt.id,
        taken_at,
        shards,
        has_heard_all,
        _keep_alives: attempt.nodes.into_iter().map(keep_alive).collect(),
    })
}

impl Attempt<'_> {
    /// It grows with the limit of the pause, which later attempts raise.
    fn answer_time(&self) -> Duration {
        ANSWER_TIME.max(8 * self.pause_limit)
    }

    /// What the nodes' clocks have shown at their last answers. Prunes and alerts go by it, so no one clock may decide it.
    fn median_time(&self) -> u64 {
        let mut times = Vec::from_iter(self.nodes.iter().map(|node| node.status.time));
        times.sort_unstable();
        times[times.len() / 2]
    }

    async fn connect(&mut self, client: &Builder) -> Result<(), Error> {
        let client = client.clone().cluster_id(Some(self.cluster.id)).deadline(self.answer_time());
        let opened =
            join_all(self.cluster.members.iter().map(|it| BackupConnection::open(&client, &it.address)))
                .await;
        for (member, opened) in self.cluster.members.iter().zip(opened) {
            match opened.map_err(node_error) {
                Ok(connection) => self.nodes.push(Participant {
                    address: member.address.clone(),
                    connection,
                    status: Default::default(),
                }),
                Err(Error::Unavailable(why)) => self.last_loss = Some(why),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Has all nodes take a step at once, and leaves out from now on those that don't answer in time.
    async fn step(&mut self, kind: Kind, patience: Duration) -> Result<(), Error> {
        // Once leaders go on, a description may have a change that came after calls which the cut lacks. So none is asked for.
        let is_before_cut = matches!(kind, Kind::Prepare | Kind::Pause);
        let cluster_version = if is_before_cut { self.cluster.version } else { u64::MAX };
        let pause_limit = self.pause_limit.as_millis() as u32;
        let step = BackupStep { id: self.id, kind: kind.into(), pause_limit, cluster_version };
        let answers =
            join_all(self.nodes.iter_mut().map(|node| timeout(patience, node.connection.step(step)))).await;
        for (node, answer) in std::mem::take(&mut self.nodes).into_iter().zip(answers) {
            match answer.map(|answer| answer.map_err(node_error)) {
                Ok(Ok(status)) if !(FIRST_ROLLING_FORMAT..=DISK_FORMAT.newest).contains(&status.format) => {
                    let (address, format) = (node.address, status.format);
                    return Err(Error::Refused(format!(
                        "{address} has disk format {format}. Use the nodes' own release"
                    )));
                }
                Ok(Ok(mut status)) => {
                    if let Some(newer) =
                        status.cluster.take().filter(|it| it.recency() > self.cluster.recency())
                    {
                        *self.cluster = newer;
                    }
                    self.nodes.push(Participant { status, ..node });
                }
                Ok(Err(Error::Unavailable(why))) => self.last_loss = Some(why),
                Ok(Err(error)) => return Err(error),
                Err(_) => {
                    self.last_loss = Some(format!("{} has not answered within {patience:?}", node.address))
                }
            }
        }
        Ok(())
    }

    async fn repeat_until<T>(
        &mut self,
        kind: Kind,
        judge: impl Fn(&Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let deadline = Instant::now() + CHECKPOINT_TIME;
        loop {
            let before = self.nodes.len();
            self.step(kind, self.answer_time()).await?;
            // Nobody waits for a node that is lost, nor for another backup, which may be waiting for this one's nodes.
            let is_available =
                |stage| stage != Stage::Busy && (stage != Stage::None || kind == Kind::Prepare);
            let available = self.nodes.iter().filter(|node| is_available(node.status.stage())).count();
            let is_hopeful = available == before && available > 0 && Instant::now() < deadline;
            match judge(self) {
                Err(_) if is_hopeful => sleep(POLL_GAP).await,
                verdict => return verdict,
            }
        }
    }

    /// Each shard's newest leader among the nodes that have reached `stage`. Together they must have every hash.
    fn shards_at(&self, stage: Stage) -> Result<Vec<ShardCut>, Error> {
        let nodes = self.nodes.iter().filter(|node| node.status.stage() >= stage);
        let mut cuts =
            Vec::from_iter(nodes.flat_map(|node| node.status.cuts.iter().map(move |cut| (node, *cut))));
        cuts.retain(|(_, cut)| cut.is_proven || stage != Stage::Saved);
        cuts.sort_by_key(|(_, cut)| cut.term);
        let leaders =
            BTreeMap::from_iter(cuts.into_iter().map(|(node, cut)| (ShardId(cut.shard), (node, cut))));
        let with_leader = |(shard, hashes): (ShardId, Range<u64>)| match leaders.get(&shard) {
            Some(&(node, cut)) if cut.end_hash == hashes.end => {
                Ok(ShardCut { address: node.address.clone(), hashes, cut })
            }
            _ => Err(Error::Unavailable(self.why_not(shard))),
        };
        self.cluster.hash_ranges().map(with_leader).collect()
    }

    fn why_not(&self, shard: ShardId) -> String {
        match (self.nodes.iter().find(|node| node.status.stage() == Stage::Busy), &self.last_loss) {
            (Some(node), _) => format!("another backup is running on {}", node.address),
            (None, Some(loss)) => format!("no leader of shard {shard} has taken part ({loss})"),
            (None, None) => format!("no leader of shard {shard} has taken part in time"),
        }
    }
}
