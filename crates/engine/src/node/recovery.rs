//! Starting a broker from what its disk holds. No channel is loaded but those that the log replays.

use std::collections::{BTreeMap, VecDeque};

use prost::Message;
use runnel_cluster::clock::Clock;
use runnel_cluster::excuse::Excuse;
use runnel_cluster::witness::Witnessing;
use runnel_model::config::{Boot, Config};
use runnel_model::ids::SpaceId;
use runnel_model::notes::{Note, Witnessed};
use runnel_model::storage::{Log, Logged, Recovered, Saved};
use runnel_model::time::Instant;
use runnel_proto::wire::Cluster;
use runnel_proto::{NodeId, ShardId};
use runnel_shard::StartError;
use runnel_shard::context::NodeView;
use runnel_shard::shard::{Replay, Shard};
use runnel_shard::state::Offspring;

use super::{FirstRun, Node, Timekeeping};
use crate::offline::{StoppedNode, StoppedReplica};
use crate::worker::{Worker, Workers};

/// Who a broker is.
#[derive(Clone, Debug)]
pub struct Start {
    /// Its limits.
    pub config: Config,
    /// A description of the cluster. The log may have a newer one.
    pub cluster: Cluster,
    /// Which member it is.
    pub node: NodeId,
    /// The random id that its disk got when it was empty.
    pub disk: u64,
    /// Random, and new for each start.
    pub seed: u64,
    /// The monotonic clock.
    pub now: Instant,
    /// The machine's present boot. Without it, the broker cannot recognise a leap of the wall clock across a restart.
    pub boot: Option<Boot>,
}

impl Node {
    /// Fails, saying why, if what the disk holds can't be read or can't be trusted.
    pub fn start(start: Start, recovered: Recovered) -> Result<Node, StartError> {
        let mut worker = Worker::new(&start.config, start.seed);
        let mut view = NodeView::new(start.node, start.config, start.cluster);
        let (mut identities, mut marks) = (BTreeMap::new(), BTreeMap::new());
        let (mut replays, mut replayed_bytes) = (BTreeMap::<SpaceId, Replay>::new(), 0);
        let (mut has_served, mut noted, mut entrusted) = (false, None, Vec::new());
        let mut saved_clock = None;
        let mut excuse = Excuse::default();
        for logged in recovered.log {
            match logged {
                Logged::Entry(header, address, data) => {
                    replayed_bytes += data.len() as u64;
                    replays.entry(header.space).or_default().push(header, address, data);
                }
                Logged::Note(bytes) => {
                    let mut note = Note::decode(bytes)
                        .map_err(|_| StartError::Unreadable("a note in the log".into()))?;
                    note.update_description(&mut noted);
                    // A founder that is still waiting may delete one replica before it has noted any.
                    has_served |=
                        note.has_served || note.replicas.iter().any(|identity| identity.replica != 0);
                    identities.extend(note.replicas.into_iter().map(|identity| (identity.shard, identity)));
                    marks.extend(
                        note.witnessed.into_iter().map(|witnessed| (NodeId(witnessed.node), witnessed.mark)),
                    );
                    if !note.entrusted.is_empty() {
                        entrusted = note.entrusted;
                    }
                    for noted in note.checkpoints {
                        replays.entry(SpaceId(noted.space)).or_default().note_checkpoint(noted);
                    }
                    saved_clock = note.clock.or(saved_clock);
                    excuse = note.excuse.map_or(excuse, Excuse::from_note);
                    worker.quotas.recover_next_space(SpaceId(note.next_space));
                }
            }
        }
        let noted = noted.unwrap_or_default();
        view.adopt(&noted);
        view.clock = Clock::restore(saved_clock, start.boot, start.now);
        view.clock.has_rebooted |= start.boot.is_none() && has_served;
        let mut saved: BTreeMap<SpaceId, _> =
            recovered.spaces.into_iter().map(|saved| (saved.space, saved)).collect();
        if saved.keys().any(|space| *space >= worker.quotas.next_space()) {
            return Err(StartError::Distrusted("the index is ahead of the log".into()));
        }
        let (replicas, mut cx) = worker.split(&view, start.now);
        for identity in identities.into_values().filter(|identity| identity.replica != 0) {
            let space = SpaceId(identity.space);
            replicas.insert(
                Shard::recover(
                    identity,
                    saved.remove(&space),
                    replays.remove(&space).unwrap_or_default(),
                    &mut cx,
                )?
                .into(),
            );
        }
        // A checkpoint may have stored the child of a split that had not been started yet.
        let parent_of = |it: &Saved| Some((replicas.of_space(it.fork?.parent)?, it.fork?.shard));
        let unstarted = Vec::from_iter(saved.values().filter_map(|it| Some((it.space, parent_of(it)?))));
        let has_garbage = !saved.is_empty();
        for (space, (parent, child)) in unstarted {
            let offspring = &mut replicas.get_mut(parent).expect("it has just been found").state.offspring;
            offspring.extend(saved.remove(&space).map(|saved| Offspring::recover(child, saved)));
        }
        // Only the disk that was there at the founding may make voters out of nothing, and only once.
        if !has_served
            && view.cluster.member(view.node).is_some_and(|member| member.founding_disk == start.disk)
        {
            let founded =
                view.cluster.shards_on(view.node).filter(|shard| shard.founders.contains(&view.node.0));
            for shard in founded.map(|shard| ShardId(shard.id)).collect::<Vec<_>>() {
                replicas.insert(Shard::founder(shard, &mut cx).into());
            }
        }

        let has_replicas = replicas.iter().next().is_some();
        let mut broker = Node {
            witnessing: Witnessing::new(recovered.mark, has_replicas, excuse, marks),
            is_salvage_source: false,
            awaits_epoch: false,
            superseded: None,
            relayed_marks: Default::default(),
            first_run: FirstRun::new(start.now),
            controller: Default::default(),
            joiners: Default::default(),
            backup: None,
            erasure: Default::default(),
            usages: Default::default(),
            subjects: Default::default(),
            tally: Default::default(),
            checkpoints: Default::default(),
            memory: Default::default(),
            process: worker.local.random(),
            ticks: Default::default(),
            timekeeping: Timekeeping::new(start.boot),
            unreleased: Default::default(),
            recording: VecDeque::new(),
            describing: VecDeque::new(),
            must_note_start: false,
            must_note_founders: has_replicas && !has_served,
            must_drop_replicas: false,
            must_tend_splits: true,
            split_ordered_at: None,
            followed: Cluster::default(),
            noted_version: noted.version,
            disk: start.disk,
            sends_at_tick: 0,
            room_keeper: Default::default(),
            fitness: Default::default(),
            stopping: None,
            credentials: Default::default(),
            next_expiry: u64::MAX,
            clients_checked_at: start.now,
            driver_counters: Vec::new(),
            told_unheard: Default::default(),
            now: start.now,
            turn_at: start.now,
            distrust: None,
            has_unreadable_record: false,
            highest_stamp_heard: 0,
            is_stopping: false,
            is_checkpoint_wanted: false,
            view,
            workers: Workers::new(worker),
            have_workers_appended: false,
        };
        broker.checkpoints.replayed_bytes = replayed_bytes;
        // A replica may have been deleted since the last checkpoint.
        broker.checkpoints.has_garbage = has_garbage;
        broker.witnessing.entrusted = entrusted.into_iter().map(|it| (NodeId(it.node), it.mark)).collect();
        broker.witnessing.follow(&broker.view.cluster, broker.view.node);
        broker.spread_cluster();
        broker.review_memory();
        Ok(broker)
    }

    /// The size of the entries that its replicas have yet to apply. After a start, that is what the log replays.
    pub fn unapplied_bytes(&self) -> u64 {
        self.workers.shards().map(|replica| replica.state.pending_bytes()).sum()
    }

    /// Names all founding replicas in one note. Call it before any other note names a replica: a start that finds one
    /// replica founds no others, so the rest would lose their votes.
    pub(super) fn note_founders(&mut self, log: &mut impl Log) {
        if std::mem::take(&mut self.must_note_founders) {
            let replicas = self.workers.shards().map(Shard::identity).collect();
            let checkpoints = self.workers.shards().map(Shard::checkpoint_note).collect();
            let note = Note { replicas, checkpoints, ..Note::default() };
            note.append(self.workers.quotas().next_space(), log);
        }
    }

    /// Takes apart a broker that has only been started.
    pub(crate) fn into_stopped(mut self) -> StoppedNode {
        for (_, child) in self.take_children() {
            if child.has_voters() && self.workers.shard(child.shard).is_none() {
                self.workers.insert(child);
            }
        }
        let next_space = self.workers.quotas().next_space();
        let replicas = self.workers.into_shards();
        let replicas =
            replicas.map(|replica| StoppedReplica::new(replica.identity(), replica.state)).collect();
        let own_mark = Witnessed { node: self.view.node.0, mark: self.witnessing.at_start() };
        let others = self.witnessing.others.iter();
        let witnessed = others.map(|(node, disk)| Witnessed { node: node.0, mark: disk.recorded }).collect();
        let ran_at = self.view.clock.before_gap;
        StoppedNode { cluster: self.view.cluster, replicas, next_space, own_mark, witnessed, ran_at }
    }
}
