//! How a node runs on a damaged index, which it keeps while no other node could replace its copies.
//!
//! Damage always ends the broker, since nothing may go on from a half-done step. But the next broker would meet it
//! again at once, and could never give the others what they lack. So the process remembers which work has met it:
//!
//! - Background work of that kind is left out.
//! - A replica that could not be read starts as damaged, and is repaired from any node that can read that shard.
//!
//! Such a broker ends when that can help. Once other nodes have all of its shards, the index can be replaced. And if a
//! replica gets no copy from anybody, its own is tried again, since a bad sector may mend.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use runnel_engine::Node;
use runnel_engine::life_cycle::CopyQuestion;
use runnel_model::ids::SpaceId;
use runnel_model::storage::{Done, Job};
use runnel_store::Error;

const SEARCH_EVERY: Duration = Duration::from_secs(1);
/// A replica that gets no copy is tried again after this long, and then after twice as long each time.
const FIRST_RETRY: Duration = Duration::from_secs(15);
const MAX_DOUBLINGS: u32 = 6;

/// Something that reads the index, and that a broker can do without.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Work {
    Merging,
    Scrubbing,
    Reclaiming,
    Erasing,
    Replica(SpaceId),
}

impl Work {
    pub fn of(job: &Job) -> Option<Work> {
        Some(Work::Replica(match job {
            Job::Load(space, _) => *space,
            Job::Read(_, read) | Job::Measure(_, read, _) => read.space,
            Job::List(_, list) => list.space,
            Job::Export(_, export) => export.space,
            Job::Repair(_, repair) => repair.space,
            Job::FindCopies(_, search) => search.space,
            Job::Backup(_, read) => read.space,
            Job::Entries(..) | Job::Checkpoint(_) | Job::Import(..) | Job::Cold(..) => return None,
        }))
    }
}

/// What has met damage in an index that the node had already chosen to keep. Its clones are the same record.
#[derive(Clone, Default)]
pub struct KeptDamage(Arc<Mutex<Findings>>);

#[derive(Default)]
struct Findings {
    avoided: BTreeSet<Work>,
    why: String,
    retries: u32,
    has_other_copies: bool,
}

impl KeptDamage {
    pub fn note(&self, work: Option<Work>, error: &Error) {
        if let (Some(work), Error::Damaged(why)) = (work, error) {
            let mut findings = self.0.lock();
            findings.avoided.insert(work);
            findings.why.clone_from(why);
        }
    }

    pub fn avoids(&self, work: Work) -> bool {
        self.0.lock().avoided.contains(&work)
    }

    /// Takes the news that other nodes have all that a [`CopyQuestion`] has asked for.
    pub fn found_other_copies(&self) {
        self.0.lock().has_other_copies = true;
    }
}

/// Decides when one broker that avoids some work is to end.
pub struct DamageWatch {
    pub damage: KeptDamage,
    searches: Sender<CopyQuestion>,
    searched_at: Instant,
    waiting_since: Option<Instant>,
}

impl DamageWatch {
    /// The searches end when the watch is dropped.
    pub fn new(damage: KeptDamage) -> (DamageWatch, Receiver<CopyQuestion>) {
        damage.0.lock().has_other_copies = false;
        let (searches, to_search) = crossbeam_channel::bounded(0);
        (DamageWatch { damage, searches, searched_at: Instant::now(), waiting_since: None }, to_search)
    }

    /// Call before the broker's first step.
    pub fn mark_replicas(&self, broker: &mut Node) {
        let findings = self.damage.0.lock();
        for work in &findings.avoided {
            match *work {
                Work::Replica(space) => broker.handle_done(Done::Damaged(space, "a read has failed".into())),
                _ => {
                    tracing::warn!(?work, "this work has met the damage, and waits for a repair or a restart")
                }
            }
        }
    }

    /// Call a few times a second. Fails with the damage when the broker is to end.
    pub fn review(&mut self, broker: &Node, now: Instant) -> Result<(), Error> {
        let mut findings = self.damage.0.lock();
        if findings.avoided.is_empty() {
            return Ok(());
        }
        self.waiting_since = broker.awaits_good_copy().then(|| self.waiting_since.unwrap_or(now));
        let patience = FIRST_RETRY * 2u32.pow(findings.retries.min(MAX_DOUBLINGS));
        let is_retry_due = self.waiting_since.is_some_and(|since| now >= since + patience);
        if is_retry_due {
            findings.retries += 1;
            findings.avoided.retain(|work| !matches!(work, Work::Replica(_)));
        }
        if is_retry_due || findings.has_other_copies {
            return Err(Error::Damaged(findings.why.clone()));
        }
        if now >= self.searched_at + SEARCH_EVERY {
            self.searched_at = now;
            // It is dropped while the last search is still under way.
            _ = self.searches.try_send(CopyQuestion {
                cluster: broker.cluster().clone(),
                node: broker.view().node,
                wanted: 1,
                applied: broker.applied_copies(),
            });
        }
        Ok(())
    }
}
