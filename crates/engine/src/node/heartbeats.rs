//! The node's dealings with other nodes as nodes: heartbeats, witnesses, clocks and the cluster's description.
//!
//! A node sends heartbeats often with the few that it shares shards with or is a witness for, and once a second
//! with the control group. So what an idle node does depends on neither its channels nor the cluster's size.

use std::mem::take;
use std::time::Duration;

use runnel_cluster::control::MAX_MEMBERS;
use runnel_cluster::peer::{Heartbeat, Item, Kind, MessageCopies, Reluctance, Report};
use runnel_cluster::witness::Answer;
use runnel_model::config::HEARTBEAT;
use runnel_model::notes::{Note, Witnessed};
use runnel_model::storage::{Log, Mark};
use runnel_model::time::Instant;
use runnel_proto::{NodeId, ShardId};
use runnel_shard::context::Peer;
use runnel_shard::shard::Shard;

use super::Node;
use crate::worker::shard_of_message;

/// A peer that has been silent this long gets no heartbeats that it asked for.
const FORGOTTEN: Duration = Duration::from_secs(3);

impl Node {
    /// Takes one thing that another node has said.
    pub fn handle_peer(&mut self, from: NodeId, item: Item) {
        let cluster = &self.view.cluster;
        if from == self.view.node || from.0 == 0 || self.awaits_epoch {
            return;
        }
        if cluster.has_removed(from) {
            if matches!(item.kind, Some(Kind::Heartbeat(_))) {
                self.send(from, Kind::Cluster(cluster.clone()));
            }
            return;
        }
        if self.has_admitted_nobody() {
            return self.stranger_spoke(from, item);
        }
        // A node that is not known yet may have joined while this one was away, and bring that news. Salvages make ids
        // leap, so a description, which leaves no state for its sender, is taken from any id.
        if from.0 > cluster.last_node + MAX_MEMBERS as u32 && !matches!(item.kind, Some(Kind::Cluster(_))) {
            return;
        }
        if let Some(Kind::Heartbeat(heartbeat)) = &item.kind {
            self.highest_stamp_heard = self.highest_stamp_heard.max(heartbeat.health.stamp);
        }
        match item.kind {
            _ if self.unreadable_format().is_some() => {}
            Some(Kind::Mark(mark)) => self.witnessing.hear(from, mark),
            Some(Kind::Heartbeat(heartbeat)) => self.heartbeat_arrived(from, heartbeat),
            Some(Kind::Time(time)) => self.time_arrived(from, &time),
            Some(Kind::Cluster(cluster)) => self.description_arrived(&cluster),
            Some(Kind::ClusterDiff(diff)) => self.diff_arrived(&diff),
            _ if !self.view.health.serving => {}
            Some(Kind::Alive(_)) if !self.heeds(from) => {}
            Some(Kind::Alive(_)) => self.workers.local_mut().note_alive(from, self.now),
            Some(Kind::Wanted(copies) | Kind::Found(copies)) if !self.is_after_last_salvage(&copies) => {}
            Some(Kind::Wanted(wanted))
                if let Some(parent) = self.ancestor_with_messages(ShardId(wanted.shard)) =>
            {
                self.with_shard(parent, |replica, cx| replica.copies_wanted(from, wanted, cx));
            }
            // A leader hears of every write that it counts, but that protects nothing if no start has to ask it.
            Some(Kind::Raft(_) | Kind::LogOffer(_)) if self.witnessing.has_excused(from) => {}
            Some(Kind::QuotaReport(report)) => self.quota_report_arrived(from, &report),
            Some(Kind::QuotaTotals(totals)) => self.ledger().lock().handle_totals(&totals, self.now),
            Some(Kind::Join(applicant)) => self.applicant_arrived(applicant),
            Some(kind) => {
                let shard = shard_of_message(&kind).expect("the rest has been taken");
                self.workers.of_mut(shard).handle_peer(from, kind, &self.view, self.now);
                self.take_events();
            }
            None => {}
        }
    }

    /// Whether [`Node::handle_peer`] would pass all of a node's Raft messages and chunks to their shards.
    pub(super) fn heeds(&self, node: NodeId) -> bool {
        node != self.view.node
            && self.view.cluster.member(node).is_some()
            && !self.awaits_epoch
            && self.unreadable_format().is_none()
            && !self.has_admitted_nobody()
            && !self.witnessing.has_excused(node)
    }

    /// Takes what a node says to a disk that has admitted nobody, and so must be from before that node joined.
    fn stranger_spoke(&mut self, from: NodeId, item: Item) {
        match item.kind {
            // A node without witnesses begins a run at each start, so its mark may have overtaken all that the others
            // know. That one which it has never admitted knows any mark of it is proof enough.
            Some(Kind::Heartbeat(heartbeat)) if heartbeat.heard != Mark::default() => {
                self.contradict(format!("it is from before node {from} joined, when its node was alone"));
            }
            // Nobody sends heartbeats to a removed node, so nothing else would stop it.
            Some(Kind::Cluster(cluster)) if cluster.has_removed(self.view.node) => {
                self.description_arrived(&cluster);
            }
            _ => {}
        }
    }

    /// Whether the sender and this node have both acted on their shard's last salvage. A position from before it may
    /// mean another message.
    fn is_after_last_salvage(&self, copies: &MessageCopies) -> bool {
        let known_to_both = copies.cluster_version.min(self.followed.version);
        self.view.cluster.shard(ShardId(copies.shard)).is_some_and(|it| it.salvaged_version <= known_to_both)
    }

    /// A connection to a node has been made, and what was polled for it before may have been lost.
    pub fn handle_peer_connected(&mut self, node: NodeId) {
        self.view.peers.heartbeat_soon(node);
    }

    /// The last connection to a node has broken. This only hastens things.
    pub fn handle_peer_lost(&mut self, node: NodeId) {
        if let Some(peer) = self.view.peers.all.get_mut(&node) {
            (peer.heard_at, peer.fit_since) = (None, None);
        }
        if self.view.health.serving {
            self.with_shards(|replica, cx| replica.node_lost(node, cx));
        }
    }

    /// When this process sent what a heartbeat echoes, unless another process did.
    pub(super) fn echoed_moment(&self, heartbeat: &Heartbeat) -> Option<Instant> {
        (heartbeat.echo.process == self.process)
            .then(|| Instant::from_micros(heartbeat.echo.micros).min(self.now))
    }

    fn heartbeat_arrived(&mut self, from: NodeId, mut heartbeat: Heartbeat) {
        let now = self.now;
        let moment = self.echoed_moment(&heartbeat);
        // An old description may have named witnesses that knew nothing. No second rebuild need follow from that.
        if heartbeat.heard > self.witnessing.mark
            && self.workers.shards().all(Shard::is_empty)
            && self.witnessing.outrun(heartbeat.heard)
        {
            self.must_drop_replicas = true;
            self.start_afresh();
        }
        // One that has a newer description may no longer be a witness.
        let is_answer = moment.is_some() && heartbeat.cluster_version <= self.followed.version;
        let answer = (is_answer && !self.view.health.serving).then(|| self.weigh(from, &heartbeat));
        // A record that goes if the witness's former disk returns would expose no copy of this disk, so it counts for
        // nothing. It is enough for a start only if an operator has chosen this disk.
        let is_chosen = self.witnessing.is_vouched_for() || self.is_salvage_source;
        let recorded = match heartbeat.is_provisional {
            true if is_chosen => Mark { writes: 0, ..heartbeat.recorded },
            true => Mark::default(),
            false => heartbeat.recorded,
        };
        if let Err(why) = self.witnessing.disk_record(from, heartbeat.heard, recorded, answer) {
            return self.contradict(why);
        }
        self.must_note_start |= self.witnessing.entrust();
        if let Some(moment) = moment {
            self.witnessing.answered(from, moment);
        }
        if is_answer {
            self.relayed_marks_arrived(from, &heartbeat);
        }
        self.witnessing.hear(from, heartbeat.mark);
        let peer = self.view.peers.all.entry(from).or_default();
        let is_same_process = heartbeat.sent.process == peer.sent.process;
        // A node that has not begun a run yet may have any disk, and has nothing to say of replicas.
        let is_overtaken = heartbeat.health.serving && heartbeat.mark.run < peer.run;
        if is_overtaken || is_same_process && heartbeat.sent.micros <= peer.sent.micros {
            return;
        }
        let is_back = !is_same_process
            || !peer.heard_within(now, FORGOTTEN)
            || heartbeat.health.serving != peer.health.serving;
        let is_fit = heartbeat.health.serving && !heartbeat.health.declines_leadership;
        let unbroken = peer.fit_since.filter(|_| is_same_process && peer.heard_within(now, 5 * HEARTBEAT));
        peer.fit_since = is_fit.then(|| unbroken.unwrap_or(now));
        if heartbeat.health.reluctance() != Reluctance::None {
            peer.reluctant_at = now;
        }
        let floor = &mut self.view.timeout_floor;
        if take(&mut peer.is_suspected)
            && let Some(heard_at) = peer.heard_at.filter(|_| is_same_process)
            && self.workers.shards().any(|replica| replica.has_replaced(from, heard_at))
        {
            let gap = (now - heard_at).min(self.workers.local().signs_of_life(from).longest_gap(now));
            floor.learn_from_mistake(gap, now);
        }
        floor.adopt(
            Duration::from_millis(heartbeat.timeout_floor_millis.into()),
            Duration::from_secs(heartbeat.timeout_floor_remaining_seconds.into()),
            now,
        );
        peer.time_heartbeat(&heartbeat, moment, now);
        (peer.heard_at, peer.sent) = (Some(now), heartbeat.sent);
        self.witnessing.informed(from, heartbeat.durable_version);
        (peer.health, peer.cluster_version, peer.wants_heartbeats) =
            (heartbeat.health, heartbeat.cluster_version, heartbeat.close);
        (peer.needs_heartbeats, peer.witnessed_version, peer.moved) =
            (heartbeat.needed, heartbeat.witnessed_version, take(&mut heartbeat.moved));
        (peer.sums, peer.asks_about) = (take(&mut heartbeat.sums), take(&mut heartbeat.asks_about));
        let has_newer_topics = peer.topics_in_force != heartbeat.topics_in_force;
        peer.topics_in_force = take(&mut heartbeat.topics_in_force);
        peer.topics_with_excess_eras = take(&mut heartbeat.topics_with_excess_eras);
        peer.awaited_copies = take(&mut heartbeat.awaited_copies);
        let has_copy = |it: &&Report| !it.has_no_copy && it.damaged_at.is_none() && it.last_index > 0;
        peer.copies.clear();
        peer.copies.extend(heartbeat.replicas.iter().filter(has_copy).map(|it| it.shard));
        for report in heartbeat.replicas.iter().filter(|it| it.last_index > 0 || it.has_no_copy) {
            match report.is_whole() {
                true => peer.whole_copies.insert(report.shard),
                false => peer.whole_copies.remove(&report.shard),
            };
        }
        peer.is_provisional = heartbeat.is_provisional;
        peer.loss.incoming = heartbeat.link_loss;
        peer.shard_rooms.clone_from(&heartbeat.shard_rooms);
        peer.run = if heartbeat.health.serving { heartbeat.mark.run } else { peer.run };
        let has_newest_time = !peer.has_told_time_of(heartbeat.sent);
        self.view.peers.check_topics |= has_newer_topics;
        if is_back || heartbeat.is_probe {
            self.view.peers.heartbeat_soon(from);
        }
        // Only an echo shows that a reading of the time is not an old one.
        if let Some(since) = moment.filter(|_| has_newest_time) {
            self.hear_time(from, &heartbeat, since);
        }
        if let Some(since) = moment {
            self.note_leaders(&heartbeat.replicas, since);
            self.note_voters(from, &heartbeat);
        }
        self.check_time();
        self.witnesses_changed();
        self.usage_arrived(&heartbeat.usage);

        if self.view.health.serving {
            // The sender will give up its replica of a shard when it hears that the shard was salvaged.
            let mut reports = heartbeat.replicas;
            reports.retain(|report| {
                let shard = self.view.cluster.shard(ShardId(report.shard));
                shard.is_none_or(|shard| shard.salvaged_version <= heartbeat.cluster_version)
            });
            // A leader that ignores a follower's confirmations must not stay in office on its heartbeats.
            let moment = moment.filter(|_| !self.witnessing.has_excused(from));
            let mut reports = reports.into_iter().peekable();
            self.with_shards(|replica, cx| {
                while reports.next_if(|report| report.shard < replica.shard.0).is_some() {}
                match reports.next_if(|report| report.shard == replica.shard.0) {
                    Some(report) => replica.reported(from, report, moment, cx),
                    None => replica.reported_none(from, cx),
                }
            });
        }
    }

    fn weigh(&self, from: NodeId, heartbeat: &Heartbeat) -> Answer {
        // An empty disk may wait long for its first run, which would add nothing to what it has learnt of this node.
        let has_relearnt = heartbeat.at_start == Mark::default() && heartbeat.heard != Mark::default();
        let unproven = (heartbeat.mark == Mark::default() && !has_relearnt).then_some(heartbeat.at_start);
        // A node without replicas has nothing to be wrong about.
        let has_replicas = self.workers.shards().next().is_some();
        match has_replicas && self.witnessing.has_forgotten(from, heartbeat.heard, unproven) {
            false => Answer::Sound,
            true => Answer::Forgetful,
        }
    }

    /// Takes the next step towards serving, if the witnesses now allow it.
    pub(super) fn witnesses_changed(&mut self) {
        if !self.view.health.serving {
            if !self.awaits_proof() && !self.is_removed() {
                match self.witnessing.has_unrecorded_run() {
                    // The next tick tells them of it.
                    true => self.view.peers.mark = self.witnessing.mark,
                    false => self.trust_disk(),
                }
            }
            let is_ready =
                self.witnessing.is_established() && self.followed.version == self.view.cluster.version;
            if is_ready && self.view.clock.is_set() && self.distrust.is_none() && self.is_stamped() {
                self.begin_serving();
            }
        }
        self.release_synced();
    }

    /// Whether the disk may not begin a run yet, unless an operator vouches for it.
    pub(super) fn awaits_proof(&self) -> bool {
        !self.witnessing.awaited().is_empty() || !self.unled_shards().is_empty() || self.awaits_vouch()
    }

    pub(super) fn trust_disk(&mut self) {
        self.must_note_start |= self.witnessing.begin(self.view.cluster.version);
    }

    /// A disk that holds nothing has begun another run. It waits as after a start.
    pub(super) fn start_afresh(&mut self) {
        (self.view.health.serving, self.must_note_start) = (false, true);
    }

    /// Replicas must not leap with the mark, or a copy from after the leap would pass for their latest.
    pub(super) fn drop_outrun_replicas(&mut self, log: &mut impl Log) {
        if take(&mut self.must_drop_replicas) {
            self.delete_all_replicas(log);
        }
    }

    fn begin_serving(&mut self) {
        tracing::info!(node = self.view.node.0, run = self.witnessing.mark.run, "serving");
        self.view.health.serving = true;
        if self.witnessing.at_start() != Mark::default() {
            self.with_shards(|replica, cx| replica.note_return(cx.now));
        }
        self.make_replicas();
        self.with_shards(|replica, cx| replica.begin(cx));
        self.spread_cluster();
    }

    /// Records the start of this run, which witnesses know of it, and what has been heard of other nodes' disks.
    pub(super) fn write_notes(&mut self, log: &mut impl Log) {
        self.must_note_start |= self.witnessing.mark_change();
        let unnoted = self
            .witnessing
            .others
            .iter_mut()
            .filter(|(_, disk_record)| disk_record.heard > disk_record.noted);
        // Under load every packet brings a new mark, and a note for each would double the syncs.
        let due = unnoted.filter(|(_, disk_record)| {
            self.now >= disk_record.noted_at + HEARTBEAT || disk_record.heard.run != disk_record.noted.run
        });
        let witnessed = due.map(|(node, disk_record)| {
            (disk_record.noted, disk_record.noted_at) = (disk_record.heard, self.now);
            Witnessed { node: node.0, mark: disk_record.heard }
        });
        let witnessed: Vec<Witnessed> = witnessed.collect();
        let excuse = take(&mut self.witnessing.must_note_excuse).then(|| self.witnessing.excuse().to_note());
        if take(&mut self.must_note_start) || !witnessed.is_empty() || excuse.is_some() {
            self.checkpoints.has_garbage = true;
            let note =
                Note { witnessed: witnessed.clone(), entrusted: self.entrusted(), excuse, ..Note::default() };
            let address = note.append(self.workers.quotas().next_space(), log);
            self.recording
                .extend(witnessed.into_iter().map(|Witnessed { node, mark }| (address, NodeId(node), mark)));
        }
    }

    pub(super) fn entrusted(&self) -> Vec<Witnessed> {
        self.witnessing.entrusted.iter().map(|(node, &mark)| Witnessed { node: node.0, mark }).collect()
    }

    pub(super) fn tick_peers(&mut self) {
        self.witnessing.review_excuse(self.now, self.view.config.excuse_after);
        self.witnesses_changed();
        for node in self.witnessing.witnesses() {
            self.workers.first_mut().out.tell_mark(node, self.view.peers.mark);
        }
        self.view.peers.check_heartbeats = true;
    }

    pub(super) fn send_heartbeats(&mut self) {
        if !take(&mut self.view.peers.check_heartbeats) {
            return;
        }
        let now = self.now;
        let is_listening =
            |peer: &Peer| peer.is_needed(now) || peer.needs_heartbeats && peer.heard_within(now, FORGOTTEN);
        let due =
            self.view.peers.all.iter().filter(|(_, peer)| peer.heartbeat_due <= now && is_listening(peer));
        for node in due.map(|(node, _)| *node).collect::<Vec<_>>() {
            let (heartbeat, awaits_move) = (self.heartbeat_for(node), self.awaits_move(node));
            self.usages.told(node, &heartbeat.usage);
            let peer = self.view.peers.all.get_mut(&node).expect("it was due");
            peer.must_probe = false;
            let is_there = peer.heard_within(now, FORGOTTEN);
            let is_often = peer.close || (peer.wants_heartbeats || awaits_move) && is_there;
            peer.heartbeat_due =
                if is_often { self.ticks.heartbeat_at() } else { self.ticks.slow_heartbeat_at() };
            let time_echo = (is_there && peer.are_heartbeats_late(now)).then(|| peer.newest_moment());
            let is_behind = is_there && peer.cluster_version < self.view.cluster.version;
            if is_behind && peer.cluster_sent_at.is_none_or(|at| now >= at + 3 * HEARTBEAT) {
                peer.cluster_sent_at = Some(now);
                let diff = self.view.cluster.diff_since(peer.cluster_version).map(Kind::ClusterDiff);
                self.send(node, diff.unwrap_or_else(|| Kind::Cluster(self.view.cluster.clone())));
            }
            self.send(node, Kind::Heartbeat(heartbeat));
            if let Some(echo) = time_echo {
                let time = self.time_of_day(node, echo);
                self.workers.first_mut().out.send_time(node, time);
            }
        }
    }

    /// Whether a node has a seat in the control group, and the next move may be waiting for word from this one.
    fn awaits_move(&self, node: NodeId) -> bool {
        let placed = |shard| self.view.cluster.shard(shard);
        // A leader says when a move is over, and the receiver how much room it has left.
        let is_moving = |replica: &Shard| {
            placed(replica.shard).is_some_and(|shard| {
                shard.is_moving() && replica.leader().is_some() || shard.joining.contains(&self.view.node.0)
            })
        };
        placed(ShardId::CONTROL).is_some_and(|control| control.is_on(node))
            && self.workers.shards().any(is_moving)
    }

    pub(super) fn heartbeat_for(&self, node: NodeId) -> Heartbeat {
        let peer = &self.view.peers.all[&node];
        let disk_record = self.witnessing.others.get(&node).copied().unwrap_or_default();
        let concerns = |replica: &&Shard| {
            let is_placed = self.view.cluster.shard(replica.shard).is_some_and(|shard| shard.is_on(node));
            self.view.health.serving && (is_placed || replica.member_nodes().any(|member| member == node))
        };
        let has_seat = self.view.cluster.shard(ShardId::CONTROL).is_some_and(|control| control.is_on(node));
        let (usage, sums) = self.usage_for(node);
        let awaited = self.view.awaited_copies.keys().filter(|&&(source, _)| source == node);
        Heartbeat {
            awaited_copies: awaited.map(|(_, shard)| shard.0).collect(),
            usage,
            sums,
            needed: peer.is_needed(self.now),
            witnessed_version: self.witnessing.witnessed_version(),
            durable_version: self.witnessing.durable_version,
            shard_rooms: if has_seat { self.shard_rooms() } else { Vec::new() },
            topics_in_force: if has_seat { self.topics_in_force().collect() } else { Vec::new() },
            topics_with_excess_eras: self.view.topics_with_excess_eras.iter().copied().collect(),
            moved: if has_seat { self.finished_moves() } else { Vec::new() },
            echo_age_micros: (self.now - peer.sent_arrived_at).as_micros() as u64,
            is_probe: peer.must_probe,
            link_loss: peer.loss.outgoing(),
            timeout_floor_millis: self.view.timeout_floor.timeout(self.now).as_millis() as u32,
            timeout_floor_remaining_seconds: self.view.timeout_floor.remaining_seconds(self.now),
            mark: self.view.peers.mark,
            at_start: self.witnessing.at_start(),
            is_provisional: self.is_provisional(),
            awaits_record: peer.is_provisional && self.witnessing.awaits_record_by(node),
            memberships: self.memberships_for(node),
            asks_about: self.questions_for(node),
            relayed_marks: self.relayed_marks_for(node),
            heard: disk_record.heard,
            recorded: disk_record.recorded,
            cluster_version: self.view.cluster.version,
            close: peer.close,
            replicas: self
                .workers
                .shards()
                .filter(concerns)
                .map(|replica| replica.report(node, self.read_context(replica)))
                .collect(),
            ..self.time_of_day(node, peer.sent)
        }
    }
}
