//! Takes a backup of a running cluster.
//!
//! It has the nodes keep a [cut](crate::cut), and copies each shard from the node that led it then. If one of those fails,
//! it takes a new cut. The shards that it had finished are then bases like any other, so little is copied twice.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prost::Message;
use rayon::prelude::*;
use runnel_client::{BackupConnection, Builder};
use runnel_model::backup::{MessageRange, MessageRanges, Messages, Page, Query, Stop, Wanted};
use runnel_model::summary::Summary;
use runnel_proto::ShardId;
use runnel_proto::wire::{BackupQuery, Cluster};
use tokio::time::timeout;

use crate::cut::{ClusterCut, ShardCut, node_error, take_cut};
use crate::draft::Draft;
use crate::format::{Manifest, ShardManifest};
use crate::shard_writer::{ShardSource, write_shard};
use crate::sources::adopt_newer_topics;
use crate::{Archive, BackupOptions, Error, RUNTIME, Taken};

/// The limit of the leaders' pause in the first attempt, and in any. It doubles with each cut that fails.
const PAUSE_LIMITS: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(1));
/// On average. Two commands that keep each other out must not try again together.
const RETRY_GAP: Duration = Duration::from_millis(500);
/// The backup fails after so many cuts that it could not copy to the end.
pub const MAX_CUTS: usize = 10;
/// The most shards that are copied at once, from all nodes together.
const MAX_STREAMS: usize = 32;
/// How long a node has for one page.
const PAGE_TIME: Duration = Duration::from_secs(15);
/// How long a shard's copy waits for damaged messages while none is repaired, and how often it asks.
const REPAIR_TIME: Duration = Duration::from_secs(10);
const REPAIR_POLL_GAP: Duration = Duration::from_millis(100);

/// The cluster to back up, and how.
pub struct RunningCluster<'a> {
    /// Has the credentials.
    pub client: Builder,
    /// Any recent description.
    pub description: Cluster,
    /// How many shards are read from each node at once.
    pub streams_per_node: usize,
    /// For how long to try to get a cut.
    pub patience: Duration,
    /// Is told how it goes, from any thread.
    pub report: &'a (dyn Fn(Progress) + Sync),
}

/// News of a backup that is under way.
#[derive(Debug)]
pub enum Progress<'a> {
    /// A shard has been copied.
    Copied {
        /// How many have been.
        shards: usize,
        /// How many there are.
        of: usize,
        /// How much has been written to the archive.
        bytes: u64,
    },
    /// A cut has been lost for this reason, and another will be taken.
    Interrupted(&'a str),
}

/// Adds a backup to the archive. It has every call that was acknowledged before this one.
///
/// `set_backed_up_at` sets that field of the cluster's description, and then gives the description. It gives `None` if it may have failed.
pub fn back_up_cluster(
    mut source: RunningCluster,
    archive: &Archive,
    options: BackupOptions,
    set_backed_up_at: impl Fn(u64) -> Option<Arc<Cluster>>,
) -> Result<Taken, Error> {
    let (epoch, begun_salvage) = (source.description.epoch, archive.unfinished_salvage(&source.description));
    // A cut keeps other backups out, so the one that this builds on stays the newest, which no prune removes.
    let (mut cut, mut cuts) = (source.cut()?, 1);
    let draft = Draft::begin(archive, &source.description, options, cut.taken_at)?;
    let manifest = loop {
        match source.copy(&cut, &draft).and_then(|manifest| note(manifest, &set_backed_up_at)) {
            Err(Error::Unavailable(why)) if cuts < MAX_CUTS => (source.report)(Progress::Interrupted(&why)),
            result => break result?,
        }
        drop(cut);
        (cut, cuts) = (source.cut()?, cuts + 1);
    };
    let taken = draft.finish(manifest)?;
    if taken.manifest.is_noted && taken.manifest.is_complete() {
        set_backed_up_at(taken.manifest.taken_at);
    }
    if let Some(number) = begun_salvage.filter(|_| cut.has_heard_all && taken.manifest.cluster.epoch == epoch)
    {
        // The backup is whole without this, and the next one tries again.
        _ = archive.call_off_salvage(&taken.manifest.cluster, number);
    }
    Ok(taken)
}

/// Before there can be a manifest, the cluster's date of its last backup rises by a millisecond. That quiets no alert. But the
/// cluster then knows that it has backups.
fn note(
    manifest: Manifest,
    set_backed_up_at: impl Fn(u64) -> Option<Arc<Cluster>>,
) -> Result<Manifest, Error> {
    let then = &manifest.cluster;
    let now = set_backed_up_at(then.backed_up_at.saturating_add(1));
    // Until now, no erasure has asked for an archive.
    if then.backed_up_at == 0 && now.as_ref().is_none_or(|now| now.erase_before != then.erase_before) {
        let why = match now {
            Some(_) => "an erasure has been ordered meanwhile",
            None => "the cluster has not noted its first backup, so an erasure might pass over it",
        };
        return Err(Error::Unavailable(why.into()));
    }
    // A node of an earlier format takes part in no cut.
    Ok(Manifest { is_online: true, records_salvages: true, is_noted: now.is_some(), ..manifest })
}

impl RunningCluster<'_> {
    pub(crate) fn cut(&mut self) -> Result<ClusterCut, Error> {
        let (began, mut pause_limit) = (Instant::now(), PAUSE_LIMITS.0);
        loop {
            match RUNTIME.block_on(take_cut(&self.client, &mut self.description, pause_limit)) {
                Err(Error::Unavailable(_)) if began.elapsed() < self.patience => {
                    sleep(RETRY_GAP.mul_f64(rand::random_range(0.5..1.5)))
                }
                result => return result,
            }
            pause_limit = (2 * pause_limit).min(PAUSE_LIMITS.1);
        }
    }

    fn copy(&self, cut: &ClusterCut, draft: &Draft) -> Result<Manifest, Error> {
        let manifest =
            Manifest { taken_at: cut.taken_at, cluster: self.description.clone(), ..Manifest::default() };
        let manifest = Mutex::new(manifest);
        self.visit_shards(cut, |source, summary| {
            let hashes = &source.shard.hashes;
            let empty = ShardManifest {
                shard: source.id().0,
                first_hash: hashes.start,
                end_hash: hashes.end,
                ..Default::default()
            };
            let written = write_shard(draft, empty, summary, source)?;
            let manifest = &mut *manifest.lock();
            adopt_newer_topics(&mut manifest.cluster, summary);
            manifest.shards.push(written);
            let (shards, of) = (manifest.shards.len(), cut.shards.len());
            (self.report)(Progress::Copied { shards, of, bytes: draft.written_bytes() });
            Ok(())
        })?;
        let mut manifest = manifest.into_inner();
        manifest.shards.sort_by_key(|shard| shard.first_hash);
        Ok(manifest)
    }

    /// Has `visit` read each of a cut's shards, several at a time, until one fails.
    pub(crate) fn visit_shards(
        &self,
        cut: &ClusterCut,
        visit: impl Fn(&mut RemoteShard, &Summary) -> Result<(), Error> + Sync,
    ) -> Result<(), Error> {
        let mut queues = BTreeMap::<&str, Mutex<Vec<&ShardCut>>>::new();
        for shard in &cut.shards {
            queues.entry(&shard.address).or_default().get_mut().push(shard);
        }
        let has_failed = AtomicBool::new(false);
        let drain = |queue: &Mutex<Vec<&ShardCut>>| {
            let mut connection = None;
            for shard in std::iter::from_fn(|| queue.lock().pop()).take_while(|_| !has_failed.load(Relaxed)) {
                let (client, connection) = (&self.client, &mut connection);
                let mut source =
                    RemoteShard { client, backup: cut.id, shard, connection, unrepaired_since: None };
                let visited = source.summary_of_cut().and_then(|summary| visit(&mut source, &summary));
                visited.inspect_err(|_| has_failed.store(true, Relaxed))?;
            }
            Ok(())
        };
        let streams = Vec::from_iter((0..self.streams_per_node).flat_map(|_| queues.values()));
        crate::with_threads(streams.len().min(MAX_STREAMS), || {
            streams.into_iter().par_bridge().try_for_each(drain)
        })
    }
}

/// One shard of a cut, on the node that keeps it.
pub(crate) struct RemoteShard<'a> {
    client: &'a Builder,
    backup: u64,
    shard: &'a ShardCut,
    connection: &'a mut Option<BackupConnection>,
    unrepaired_since: Option<Instant>,
}

impl RemoteShard<'_> {
    pub fn id(&self) -> ShardId {
        ShardId(self.shard.cut.shard)
    }

    fn summary_of_cut(&mut self) -> Result<Summary, Error> {
        let (cut, summary) = (self.shard.cut, self.summary()?);
        if (summary.term, summary.index) != (cut.term, cut.index) {
            return Err(self.lost("has gone on before it could take its checkpoint"));
        }
        Ok(summary)
    }

    fn summary(&mut self) -> Result<Summary, Error> {
        let mut bytes = Vec::new();
        loop {
            let page = self.read(Wanted::Summary(bytes.len() as u64))?;
            bytes.extend_from_slice(&page.summary);
            if page.is_last {
                return Summary::decode(&bytes[..]).map_err(|_| self.lost("has sent a malformed summary"));
            }
        }
    }

    pub fn lost(&self, why: &str) -> Error {
        Error::Unavailable(format!("shard {} on {} {why}", self.shard.cut.shard, self.shard.address))
    }

    async fn ask(&mut self, query: BackupQuery) -> Result<bytes::Bytes, runnel_proto::Error> {
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => BackupConnection::open(self.client, &self.shard.address).await?,
        };
        let page = connection.query(query).await?;
        *self.connection = Some(connection);
        Ok(page)
    }
}

impl ShardSource for RemoteShard<'_> {
    fn read(&mut self, wanted: Wanted) -> Result<Page, Error> {
        let query = Query { wanted: Some(wanted) }.encode_to_vec().into();
        let query = BackupQuery { id: self.backup, shard: self.shard.cut.shard, query };
        // A connection ends when its token expires, or when a slow archive has kept it idle.
        let ask_twice = async {
            match self.ask(query.clone()).await {
                Err(_) => self.ask(query).await,
                page => page,
            }
        };
        let answer = RUNTIME.block_on(async { timeout(PAGE_TIME, ask_twice).await });
        let page = answer.map_err(|_| self.lost("does not answer"))?.map_err(node_error)?;
        if page.is_empty() {
            return Err(
                self.lost("has been given up, because of a restart, a move, damage or a nearly full disk")
            );
        }
        Page::decode(page).map_err(|_| self.lost("has sent a malformed page"))
    }

    fn recover(&mut self, message: MessageRange, mut why: Stop) -> Result<Option<Messages>, Error> {
        let since = *self.unrepaired_since.get_or_insert_with(Instant::now);
        while why == Stop::Damaged {
            if since.elapsed() >= REPAIR_TIME {
                return Ok(None);
            }
            sleep(REPAIR_POLL_GAP);
            let mut page = self.read(Wanted::Messages(MessageRanges { ranges: vec![message.clone()] }))?;
            if let Some(repaired) = page.messages.pop() {
                self.unrepaired_since = None;
                return Ok(Some(repaired));
            }
            why = page.stop();
        }
        Err(self.lost("has reclaimed messages since the backup began, because its disk is short of room"))
    }
}
