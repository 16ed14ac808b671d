//! The threads that write checkpoints, compact the index, measure the disk's room, scrub, reclaim and erase.

use std::io;
use std::sync::Arc;
use std::thread::Scope;
use std::time::{Duration, Instant, UNIX_EPOCH};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, bounded, unbounded};
use runnel_model::budget::Task;
use runnel_model::storage::{Done, Job};
use runnel_proto::NodeId;
use runnel_store::{Error, Store};

use super::imports::ImportCommitters;
use super::{Background, Worker, spawn};
use crate::kept_damage::Work;

/// How long background work rests when it has found nothing to do, and how long if nothing is being written either.
/// Then it is mostly there to notice that something else has filled the disk.
const RESTS: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));
/// The scrub also looks for garbage, so it must keep up with a node
/// that writes; on one that does not, it would be most of what the node costs.
const SCRUB_PAUSES: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(4));
/// The scrub takes its shorter pause only once the log has grown by this much. A step looks at over 4,000 entries of
/// the index, which is about as many as this much log can have changed.
const SCRUB_AFTER_BYTES: u64 = 512 << 10;
/// A step of the scrub makes up for no longer a delay than this, so that it stays short.
const LONGEST_SCRUB_SPAN: Duration = Duration::from_secs(10);
/// Busy nodes take turns at compacting, by their ids and their wall clocks. A shard's replicas see the same traffic, and
/// would otherwise all be slow at the same time. Each merge rewrites a level, so waiting for its turn also saves work.
const COMPACTION_TURNS: u64 = 3;
const COMPACTION_TURN_SECONDS: u64 = 4;
/// Each commit of reclaiming adds a table to the index, so a busy node gathers segments for this long.
const BUSY_RECLAIMING_REST: Duration = Duration::from_millis(700);

/// End the long rests of the background threads.
#[derive(Clone)]
pub(super) struct Bells([Sender<()>; 3]);

impl Bells {
    pub fn ring(&self) {
        self.0.iter().for_each(|bell| _ = bell.try_send(()));
    }
}

/// The threads end when this is dropped.
pub(super) struct Maintenance {
    writes: Sender<Job>,
    /// Never sent on. The background threads notice that it has gone.
    _running: Sender<()>,
    bells: Bells,
    background: Arc<Background>,
}

impl Maintenance {
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        node: NodeId,
        worker: Worker<impl Fn(Result<Done, Error>) + Clone + Send + 'scope>,
    ) -> io::Result<Maintenance> {
        let ((writes, to_write), (running, stopped)) = (unbounded::<Job>(), unbounded::<()>());
        let ((for_compact, compact_bell), (for_tidy, tidy_bell)) = (bounded(1), bounded(1));
        let (for_room, room_bell) = bounded(1);
        let has_reclaimed = for_room.clone();
        let bells = Bells([for_compact, for_tidy, for_room]);

        let (saver, has_saved) = (worker.clone(), bells.clone());
        let (for_erase, erase_bell) = bounded(1);
        let (eraser, stop) = (worker.clone(), stopped.clone());
        spawn(scope, "erase", move || erase(&eraser, &stop, &erase_bell))?;
        let committers = ImportCommitters::default();
        let background = Arc::clone(&worker.background);
        let save = move |job: Job| {
            saver.write(job);
            _ = for_erase.try_send(());
            has_saved.ring();
            committers.tend(scope, &saver);
        };
        spawn(scope, "checkpoint", move || to_write.into_iter().for_each(save))?;
        let (compactor, stop) = (worker.clone(), stopped.clone());
        let mut is_merging = false;
        let compact = move || {
            let is_turn = is_merging || may_begin_merge(node, UNIX_EPOCH.elapsed().unwrap_or_default());
            is_merging = (is_turn || !compactor.store.can_compaction_wait())
                && compactor.tend(Work::Merging, |store, _| store.compact());
            is_merging
        };
        spawn(scope, "compact", move || repeat(&stop, &compact_bell, compact))?;
        let (mut scrubbed_at, mut logged) = (Instant::now(), 0);
        let (gauge, stop) = (worker.clone(), stopped.clone());
        let report_room = move || gauge.step(None, |store, done| store.room(done).map(|()| false));
        // The broker must know its room before it takes a backlog.
        report_room();
        spawn(scope, "room", move || repeat(&stop, &room_bell, report_room))?;
        let mut rests_until = Instant::now();
        let tidy = move || {
            let is_writing = worker.store.log_bytes() >= logged + SCRUB_AFTER_BYTES;
            if scrubbed_at.elapsed() >= if is_writing { SCRUB_PAUSES.0 } else { SCRUB_PAUSES.1 } {
                let span = scrubbed_at.elapsed().min(LONGEST_SCRUB_SPAN);
                (scrubbed_at, logged) = (Instant::now(), worker.store.log_bytes());
                worker.tend(Work::Scrubbing, |store, done| store.scrub_for(span, done));
            }
            if Instant::now() < rests_until && worker.store.can_reclaiming_wait() {
                return false;
            }
            let has_work = worker.tend(Work::Reclaiming, Store::reclaim);
            if has_work {
                _ = has_reclaimed.try_send(());
            } else {
                rests_until = Instant::now() + BUSY_RECLAIMING_REST;
            }
            has_work
        };
        spawn(scope, "tidy", move || repeat(&stopped, &tidy_bell, tidy))?;
        Ok(Maintenance { writes, _running: running, bells, background })
    }

    pub fn bells(&self) -> Bells {
        self.bells.clone()
    }

    pub fn run(&self, job: Job) {
        self.background.queue_write(Task::of(&job, None));
        self.writes.send(job).expect("the disk's threads outlive this");
    }
}

/// A merge takes seconds, so it begins only in the first of the node's turn.
fn may_begin_merge(node: NodeId, wall_clock: Duration) -> bool {
    let second = wall_clock.as_secs() % (COMPACTION_TURNS * COMPACTION_TURN_SECONDS);
    second == u64::from(node.0) % COMPACTION_TURNS * COMPACTION_TURN_SECONDS
}

/// `bell` rings after every checkpoint. The thread sleeps until then whenever it has no work.
fn erase(worker: &Worker<impl Fn(Result<Done, Error>)>, stopped: &Receiver<()>, bell: &Receiver<()>) {
    while worker.tend(Work::Erasing, Store::erase) || bell.recv().is_ok() {
        if stopped.recv_timeout(Duration::ZERO) == Err(RecvTimeoutError::Disconnected) {
            return;
        }
    }
}

/// `bell` rings after every write, and ends a long rest.
fn repeat(stopped: &Receiver<()>, bell: &Receiver<()>, mut step: impl FnMut() -> bool) {
    let mut was_woken = false;
    loop {
        // The ring that ended a long rest counts too, or each of the log's syncs would bring a step.
        let (has_work, has_rung) = (step(), bell.try_recv().is_ok() | std::mem::take(&mut was_woken));
        let rested = match (has_work, has_rung) {
            (true, _) => stopped.recv_timeout(Duration::ZERO),
            (false, true) => stopped.recv_timeout(RESTS.0),
            (false, false) => bell.recv_timeout(RESTS.1).inspect(|()| was_woken = true),
        };
        if rested == Err(RecvTimeoutError::Disconnected) {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frequent_writes_do_not_each_bring_a_step() {
        let ((running, stopped), (ring, bell)) = (unbounded(), bounded(1));
        let (began, mut steps) = (Instant::now(), 0);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                repeat(&stopped, &bell, || {
                    steps += 1;
                    false
                });
            });
            for _ in 0..50 {
                std::thread::sleep(Duration::from_millis(2));
                _ = ring.try_send(());
            }
            drop((running, ring));
        });
        assert!(steps <= 2 + 2 * began.elapsed().as_millis() / RESTS.0.as_millis(), "{steps} steps");
    }

    #[test]
    fn each_of_three_nodes_gets_a_turn_at_compacting_and_then_time_to_finish() {
        let seconds = |node| {
            Vec::from_iter(
                (600..624).filter(|&second| may_begin_merge(NodeId(node), Duration::from_secs(second))),
            )
        };
        assert_eq!([1, 2, 3].map(seconds), [[604, 616], [608, 620], [600, 612]]);
    }
}
