//! A process's disk threads. Each piece of work takes effect at one moment and is reported at a later
//! one, so results overtake each other as they do between threads. Only syncs keep their order, and
//! checkpoints, imports and repairs theirs.

use std::time::Duration;

use runnel_engine::life_cycle::Ending;
use runnel_model::budget::Task;
use runnel_model::read_queue::Ticket;
use runnel_model::storage::{Done, Job};
use runnel_proto::NodeId;
use runnel_store::{Error, Store};

use super::nodes::{Input, Node, ProcessId};
use super::splits::SplitStep;
use super::storage::{DiskEvent, Storage, Work};
use super::{Event, World};
use crate::agenda::millis;

fn storage(node: &mut Node) -> &mut Storage {
    &mut node.process.as_mut().expect("it is running").storage
}

impl World {
    pub(super) fn disk_later(&mut self, id: NodeId, rest: Duration, event: DiskEvent) {
        let healthy = self.setup.disk_latency.clone();
        let longest = self.node(id).slowness.unwrap_or(healthy.end);
        let delay = rest + self.chance.span(healthy.start..longest) / 2;
        self.later(delay, Event::Disk(id, self.process(id).expect("it is running").id, event));
    }

    /// The names of the files in which a node has its log and its messages.
    pub fn segments(&self, id: NodeId) -> Vec<String> {
        let names = self.nodes[id.0 as usize - 1].drive.files().into_iter().map(|(name, _)| name);
        names.filter(|name| !name.ends_with(".spare") && !name.ends_with(".sums")).collect()
    }

    /// The name and the bytes of each file on a node's disk that can be read. The index is not among them.
    pub fn file_contents(&self, id: NodeId) -> Vec<(String, Vec<u8>)> {
        let drive = &self.nodes[id.0 as usize - 1].drive;
        let read = |(name, _): (String, u64)| drive.contents(&name).ok().map(|bytes| (name, bytes));
        drive.files().into_iter().filter_map(read).collect()
    }

    /// Whether some bytes are anywhere on a node's disk, be it in a spare or in an outdated entry of the index.
    pub fn disk_has(&self, id: NodeId, bytes: &[u8]) -> bool {
        self.nodes[id.0 as usize - 1].drive.has(bytes)
    }

    /// What the files on a node's disk take.
    pub fn used_bytes(&self, id: NodeId) -> u64 {
        self.nodes[id.0 as usize - 1].drive.used_bytes()
    }

    /// What is left of the size of a node's disk.
    pub fn free_bytes(&self, id: NodeId) -> u64 {
        self.nodes[id.0 as usize - 1].disk_bytes.saturating_sub(self.used_bytes(id))
    }

    /// The size of a running node's index.
    pub fn index_bytes(&self, id: NodeId) -> Option<u64> {
        self.store_counter(id, "held_index_bytes")
    }

    /// One of the counters of a running node's store.
    pub fn store_counter(&self, id: NodeId, wanted: &str) -> Option<u64> {
        let counters = self.process(id)?.storage.store.counters();
        counters.into_iter().find(|(name, _)| *name == wanted).map(|(_, count)| count)
    }

    /// How often any node has put off a task for the sake of its budget.
    pub fn rests_of(&mut self, task: Task) -> u64 {
        self.coverage.add("budget", format!("rests of {task:?}"), 0);
        self.coverage.count(&format!("budget: rests of {task:?}"))
    }

    pub(super) fn begin_chores(&mut self, id: NodeId) {
        let mut done = Vec::new();
        storage(self.node(id)).store.room(&mut done).expect("a drive always knows its room");
        done.into_iter().for_each(|done| self.report(id, done));
        for work in [Work::Reclaim, Work::Compact, Work::Scrub] {
            self.rest_from(id, work);
        }
    }

    fn rest_from(&mut self, id: NodeId, work: Work) {
        let longest = match work {
            Work::Scrub => millis(8_000),
            // A real node that writes looks at its free room this often. That matters only if its disk can fill.
            Work::Reclaim if self.setup.disk_bytes != u64::MAX => millis(100),
            _ => millis(1_000),
        };
        let rest = self.chance.span(longest / 16..longest);
        self.disk_later(id, rest, DiskEvent::Chore(work));
    }

    /// Hands to the disk what a turn has left for it.
    pub(super) fn start_disk_work(&mut self, id: NodeId, jobs: Vec<(Job, Option<Ticket>)>) {
        let packs_blocks = self.setup.packs_blocks;
        let process = self.process_mut(id).expect("it is running");
        let (storage, mut events) = (&mut process.storage, Vec::new());
        storage.seal();
        if std::mem::take(&mut storage.must_start_sync) {
            events.push(DiskEvent::Sync);
        }
        let has_fork =
            |job: &Job| matches!(job, Job::Checkpoint(it) if it.changes.iter().any(|it| it.fork.is_some()));
        let has_split = jobs.iter().any(|(job, _)| has_fork(job));
        for (mut job, ticket) in jobs {
            match &mut job {
                Job::Checkpoint(checkpoint) => checkpoint.allows_blocks &= packs_blocks,
                Job::Import(_, import) => import.allows_blocks &= packs_blocks,
                _ => {}
            }
            match job {
                Job::Checkpoint(_) | Job::Import(..) | Job::Repair(..) => storage.writes.push_back(job),
                Job::Cold(id, job) => events.push(DiskEvent::Cold(id, job, ticket)),
                _ if let Some(ticket) = ticket => {
                    events.push(DiskEvent::TakeRead { is_small: ticket.is_small() });
                    storage.reads[usize::from(ticket.is_small())].push(ticket.place, (job, ticket));
                }
                _ => events.push(DiskEvent::Read(job)),
            }
        }
        if !storage.writes.is_empty() && !std::mem::replace(&mut storage.is_writing, true) {
            events.push(DiskEvent::Write);
        }
        for event in events {
            match event {
                DiskEvent::Cold(..) => self.start_cold_job(id, event),
                DiskEvent::Read(Job::Load(..)) => {
                    let delay = self.node(id).lookup_delay;
                    self.disk_later(id, delay, event)
                }
                DiskEvent::Read(Job::List(..)) => {
                    let delay = self.node(id).sweep_delay;
                    self.disk_later(id, delay, event)
                }
                _ => self.disk_later(id, Duration::ZERO, event),
            }
        }
        if has_split {
            self.split_step(id, SplitStep::Applied);
        }
    }

    pub(super) fn disk_event(&mut self, id: NodeId, process: ProcessId, event: DiskEvent) {
        let is_hung = self.node(id).is_hung
            || self.node(id).do_reads_hang
                && matches!(event, DiskEvent::Read(_) | DiskEvent::TakeRead { .. });
        let now = self.now;
        let Some(process) = self.process_mut(id).filter(|running| running.id == process) else { return };
        if process.is_paused || is_hung {
            return process.storage.put_off.push(event);
        }
        if let Some((rest, task)) = process.storage.rest_before(&event, now) {
            self.coverage.add("budget", format!("rests of {task:?}"), 1);
            return self.disk_later(id, rest, event);
        }
        let (store, mut done) = (process.storage.store.clone(), Vec::new());
        let syncs_before = self.node(id).drive.syncs();
        let process = self.process_mut(id).expect("it is running");
        let (work, result) = match event {
            DiskEvent::Report(work, done) => {
                process.storage.is_writing &= !matches!(work, Work::Checkpoint | Work::Import);
                let pause = process.storage.writer.pause();
                if work == Work::Sync && !pause.is_zero() {
                    process.storage.is_pausing = true;
                    let paused = Event::Disk(id, process.id, DiskEvent::Paused);
                    self.later(pause, paused);
                }
                return done.into_iter().for_each(|done| self.report(id, done));
            }
            DiskEvent::Paused => {
                process.storage.is_pausing = false;
                return self.start_disk_work(id, Vec::new());
            }
            DiskEvent::Sync => (Work::Sync, self.sync(id, &mut done)),
            DiskEvent::Read(job) => (Work::Read, store.run(job, &mut done)),
            DiskEvent::TakeRead { is_small } => {
                let (job, ticket) =
                    process.storage.reads[usize::from(is_small)].pop().expect("one is waiting");
                done.extend(ticket.skipped());
                (Work::Read, if done.is_empty() { store.run(job, &mut done) } else { Ok(()) })
            }
            DiskEvent::Write => match process.storage.writes.pop_front().expect("one is waiting") {
                job @ Job::Checkpoint(_) => (Work::Checkpoint, self.checkpoint(id, job, &mut done)),
                job => (Work::Import, self.import(id, job, &mut done)),
            },
            DiskEvent::Cold(job, work, ticket) => return self.run_cold_job(id, job, *work, ticket),
            DiskEvent::Chore(work) => return self.do_chore(id, work, &store),
        };
        match result {
            Ok(()) => {
                let node = self.node(id);
                storage(node).charge_for(&done, now);
                let delay = node.sync_delay * (node.drive.syncs() - syncs_before) as u32;
                if work == Work::Sync {
                    storage(node).writer.record_duration(delay);
                }
                self.disk_later(id, delay, DiskEvent::Report(work, done))
            }
            Err(error) => self.store_failed(id, work, error),
        }
    }

    fn report(&mut self, id: NodeId, done: Done) {
        match &done {
            &Done::Synced(end, mark) if self.process(id).is_some_and(|it| !it.threads.is_empty()) => {
                return self.publish_sync(id, end, mark);
            }
            Done::NearlyFull(true) => self.coverage.reach("disks_nearly_full"),
            Done::Damaged(_, why) => self.assert_bad(id, why),
            Done::DamagedMessages(_) => self.assert_bad(id, "a message is damaged"),
            Done::Unrepaired(..) => self.coverage.reach("reads_awaiting_a_repair"),
            Done::Imported(_, Ok(Some(saved))) => {
                if saved.missing_messages > 0 {
                    self.coverage.reach("tombstones_transferred");
                }
                storage(self.node(id)).spaces.imported(saved.space, saved.summary.index)
            }
            _ => {}
        }
        self.post(id, Input::Disk(done.into()));
    }

    fn sync(&mut self, id: NodeId, done: &mut Vec<Done>) -> Result<(), Error> {
        let (batch, appends) = storage(self.node(id)).sealed.take().expect("a batch is sealed");
        let synced = self.with_trap(id, Work::Sync, |node| storage(node).writer.write(batch))?;
        let Done::Synced(_, mark) = synced else { unreachable!("a write gives a sync") };
        let node = &mut self.nodes[id.0 as usize - 1];
        let places =
            self.audit.synced((id, mark), &mut storage(node).spaces, &appends, self.now, &mut self.coverage);
        node.past.synced(mark, places.into_iter(), self.now);
        for (shard, arrival) in storage(node).spaces.take_adopted() {
            self.audit.states.adopted(id, shard, arrival, &mut self.coverage);
        }
        self.watch_for_splits(id, &appends);
        done.push(synced);
        Ok(())
    }

    /// The process is about to end. A batch that is on its way to the disk gets part of the way.
    pub(super) fn interrupt_sync(&mut self, id: NodeId) {
        let changes = self.chance.within(0..4);
        let node = self.node(id);
        if let Some((batch, _)) = node.process.as_mut().and_then(|process| process.storage.sealed.take()) {
            node.drive.fail_after(Some(changes));
            let is_cut = storage(node).writer.write(batch).is_err();
            node.drive.fail_after(None);
            if is_cut {
                self.coverage.reach("syncs_cut");
            }
        }
    }

    fn checkpoint(&mut self, id: NodeId, job: Job, done: &mut Vec<Done>) -> Result<(), Error> {
        let Job::Checkpoint(checkpoint) = &job else { unreachable!("it is a checkpoint") };
        let saved: Vec<_> =
            checkpoint.changes.iter().map(|it| (it.space, it.summary.clone(), it.sessions.clone())).collect();
        let forks = Vec::from_iter(checkpoint.changes.iter().filter_map(|it| Some((it.space, it.fork?))));
        self.with_trap(id, Work::Checkpoint, |node| storage(node).store.run(job, done))?;
        for (space, fork) in forks {
            storage(self.node(id)).spaces.forked(space, fork);
            self.split_step(id, SplitStep::Saved);
        }
        let storage = storage(&mut self.nodes[id.0 as usize - 1]);
        for (space, summary, sessions) in saved {
            let (shard, replica) = storage.spaces.owner(space).expect("a space is noted before it is saved");
            self.most_eras = summary.topics.iter().map(|eras| eras.count()).fold(self.most_eras, usize::max);
            self.bucket.spaces.insert((id, shard), space);
            self.audit.groups.saved((shard, replica), space, summary.index);
            self.audit.model.iter_mut().for_each(|it| it.logs.known((shard, replica, space), summary.index));
            self.audit.states.saved((id, &storage.store), (shard, space), summary, &mut self.coverage);
            self.audit.states.sessions_saved(id, shard, &sessions);
        }
        Ok(())
    }

    fn import(&mut self, id: NodeId, job: Job, done: &mut Vec<Done>) -> Result<(), Error> {
        self.with_trap(id, Work::Import, |node| storage(node).store.run(job, done))?;
        let storage = storage(&mut self.nodes[id.0 as usize - 1]);
        if let Some(Done::Imported(_, Ok(Some(saved)))) = done.last() {
            storage.spaces.arrived((id, &storage.store), saved, &mut self.coverage);
        }
        Ok(())
    }

    fn do_chore(&mut self, id: NodeId, work: Work, store: &Store) {
        let mut done = Vec::new();
        let result = self.with_trap(id, work, |_| match work {
            Work::Reclaim => {
                let has_work = store.reclaim(&mut done)? | store.erase(&mut done)?;
                store.room(&mut done).map(|()| has_work)
            }
            Work::Compact => store.compact(),
            _ => store.scrub(&mut done),
        });
        done.into_iter().for_each(|done| self.report(id, done));
        match result {
            Ok(true) => self.disk_later(id, Duration::ZERO, DiskEvent::Chore(work)),
            Ok(false) => self.rest_from(id, work),
            Err(error) => self.store_failed(id, work, error),
        }
    }

    pub(super) fn with_trap<T>(&mut self, id: NodeId, work: Work, act: impl FnOnce(&mut Node) -> T) -> T {
        let node = self.node(id);
        node.drive.fail_after(node.trap.filter(|trap| trap.work == work).map(|trap| trap.changes));
        let result = act(node);
        node.drive.fail_after(None);
        result
    }

    /// Does what the node does when its store fails: it sets a damaged disk aside, and otherwise stops.
    pub(super) fn store_failed(&mut self, id: NodeId, work: Work, error: Error) {
        if let Error::Damaged(why) = &error {
            self.coverage.reach(if work == Work::Recovery {
                "distrusted_at_recovery"
            } else {
                "distrusted_by_store"
            });
            return self.broker_ended(id, Ending::Damaged(why.clone()));
        }
        tracing::info!(node = id.0, at = ?self.now, ?work, %error, "stops");
        let trap = self.node(id).trap.take_if(|trap| trap.work == work);
        assert!(trap.is_some() || self.node(id).is_filled, "a healthy disk has failed: {error}");
        match work {
            Work::Recovery => self.coverage.reach("recoveries_cut"),
            Work::Sync => self.coverage.reach("syncs_cut"),
            Work::Checkpoint => self.coverage.reach("checkpoints_cut"),
            Work::Import => self.coverage.reach("imports_cut"),
            Work::Reclaim => self.coverage.reach("relocations_cut"),
            Work::Compact => self.coverage.reach("compactions_cut"),
            Work::Read | Work::Scrub => {}
        }
        if trap.is_some_and(|trap| trap.cuts_power) {
            self.cut_power(id)
        } else {
            self.kill(id)
        }
        self.restart_soon(id);
    }
}
