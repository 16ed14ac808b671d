//! All nodes lose power under load, and with it everything that they have not synced: the log, the index and
//! directory entries. They must then trust their own disks, and still have every acknowledged message and commit.

use std::collections::VecDeque;
use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::time::Duration;

use futures_util::future::join_all;
use runnel_bench::cluster::free_addresses;
use runnel_bench::cluster::probe::probe;
use runnel_client::{Bytes, Client, Code, NodeId, NodeState, Outcome, Position, TopicChange};
use rustix::process::Signal;
use tokio::task::JoinSet;

use crate::harness::program::{Running, runnel};
use crate::harness::volatile_disk::{Loss, VolatileDisk};
use crate::harness::*;

/// A topic without history. Its large messages fill the log, and can be reclaimed as soon as they are committed.
const BULK: &str = "bulk";
/// Sends that are in flight together on one channel. The last one stays unread until the next burst.
const BURST: usize = 4;
/// The pause between a small conversation's bursts.
const PACE: Duration = Duration::from_millis(20);
const LOSSES: [Loss; 2] = [Loss::Everything, Loss::TornWrites];

/// One channel, and everything that has been acknowledged on it.
struct Conversation {
    topic: &'static str,
    name: String,
    body_bytes: usize,
    /// The acknowledged messages that the broker must still retain.
    sent: VecDeque<(Position, Bytes)>,
    committed: Position,
}

impl Conversation {
    /// Sends and commits until a call fails, as it does when the client is aborted after a cut.
    async fn converse(&mut self, client: &Client) -> Outcome<()> {
        let hold = client.attach((self.topic, self.name.as_str())).await?;
        loop {
            let bodies = [(); BURST].map(|()| random_body(self.body_bytes));
            let sends = bodies.clone().map(|body| client.send((self.topic, self.name.as_str()), body));
            for (send, body) in sends.into_iter().zip(bodies) {
                self.sent.push_back((send.await?, body));
            }
            let read = self.sent[self.sent.len() - 2].0;
            hold.commit(read).await?;
            self.note_commit(read);
            if self.topic != BULK {
                tokio::time::sleep(PACE).await;
            }
        }
    }

    fn note_commit(&mut self, position: Position) {
        self.committed = position;
        if self.topic == BULK {
            self.sent.retain(|(sent, _)| *sent > position);
        }
    }

    /// Calls that were unanswered at the cut may or may not have taken effect. Whatever this check sees of them
    /// has been shown to a client, so the next check requires it too.
    async fn verify(&mut self, client: &Client) {
        let (topic, name) = (self.topic, self.name.clone());
        let committed = group(client, (topic, name.as_str())).await.committed.unwrap_or_default();
        assert!(
            committed >= self.committed,
            "{name} lost the commit of {}: it is at {committed}",
            self.committed
        );
        let last_sent = self.sent.back().map_or(Position::default(), |(position, _)| *position);
        assert!(committed <= last_sent, "{name} is at {committed}, which was never committed");
        self.note_commit(committed);

        let mut retained = read_all(client, (topic, name.as_str())).await;
        retained.retain(|message| topic != BULK || message.position > committed);
        assert!(retained.is_sorted_by(|a, b| a.position.seq + 1 == b.position.seq), "{name} has a gap");
        for (position, body) in &self.sent {
            let index = retained.binary_search_by_key(position, |message| message.position);
            let index = index.unwrap_or_else(|_| panic!("{name} lost the message at {position}"));
            assert!(retained[index].body == body, "the body at {position} in {name} has changed");
        }
        self.sent = retained.into_iter().map(|message| (message.position, message.body)).collect();
    }
}

/// A cluster on a volatile disk, with conversations in every shard.
struct Trial {
    cluster: Cluster,
    disk: VolatileDisk,
    conversations: Vec<Conversation>,
}

impl Trial {
    async fn start(nodes: usize) -> Trial {
        let disk = VolatileDisk::new();
        let cluster = disk.start_cluster(nodes);
        let client = cluster.client().await;
        client.create_topic(TopicChange { history: Some(0), ..topic(BULK) }).await.unwrap();
        let mut conversations = vec![];
        for shard in shards(&client).await {
            for (topic, channels, body_bytes) in [("default", 8, 200), (BULK, 1, 32 << 10)] {
                conversations.extend(names_in(&client, shard, topic, topic).take(channels).map(|name| {
                    Conversation {
                        topic,
                        name,
                        body_bytes,
                        sent: VecDeque::new(),
                        committed: Position::default(),
                    }
                }));
            }
        }
        Trial { cluster, disk, conversations }
    }

    /// Loads the cluster until `is_due`, and kills all nodes while the load goes on.
    async fn kill_when(&mut self, what: &str, mut is_due: impl FnMut(&mut Cluster) -> bool) {
        // This client does not wait to be connected, since a node may die before it serves.
        let client = self.cluster.builder().build().unwrap();
        let mut load = JoinSet::new();
        for mut conversation in self.conversations.drain(..) {
            let client = client.clone();
            load.spawn(async move {
                let failure = conversation.converse(&client).await.unwrap_err();
                assert_eq!(failure.code(), Code::Closed, "{}: {failure}", conversation.name);
                conversation
            });
        }
        until(what, async || is_due(&mut self.cluster)).await;
        self.cluster.kill_all();
        // A retry after the restart could put back what was lost.
        client.abort();
        self.conversations = load.join_all().await;
    }

    /// Cuts the power under load when `is_due`, restarts all nodes, and checks every conversation.
    async fn cut_when(&mut self, what: &str, loss: Loss, is_due: impl FnMut(&mut Cluster) -> bool) {
        eprintln!("cutting the power with {loss:?} when {what}");
        self.kill_when(what, is_due).await;
        self.disk.lose_unsynced(loss);
        restart(&mut self.cluster).await;
        let client = self.cluster.client().await;
        join_all(self.conversations.iter_mut().map(|conversation| conversation.verify(&client))).await;
    }
}

/// Starts all nodes after a cut, and waits until they have recovered from their own disks.
async fn restart(cluster: &mut Cluster) {
    cluster.nodes().for_each(|node| cluster.start_node(node).unwrap());
    let is_whole = async || {
        cluster.init_if_new().unwrap();
        let is_whole = cluster.survey().unready().is_none();
        assert_disks_were_trusted(cluster);
        is_whole
    };
    until("the cluster is whole", is_whole).await;
}

/// A node that finds damage logs an error and is rebuilt by the others, which would hide a missing sync from clients.
fn assert_disks_were_trusted(cluster: &Cluster) {
    for node in cluster.nodes() {
        let log = fs::read_to_string(cluster.log(node)).unwrap();
        let complaint = log.lines().find(|line| line.contains("ERROR"));
        assert!(complaint.is_none(), "node {node} logged: {}", complaint.unwrap_or_default());
    }
}

/// One of a node's counters since its start, or 0 while the node does not answer.
fn counter(cluster: &Cluster, node: NodeId, name: &str) -> u64 {
    let status = probe(cluster.address(node)).map(|answer| answer.status);
    status.ok().and_then(|status| status.counters.get(name).copied()).unwrap_or(0)
}

/// Whether the only node has been killed by [`VolatileDisk::kill_at_fsync`].
fn was_killed(cluster: &mut Cluster) -> bool {
    let exited = cluster.exited().unwrap();
    assert!(exited.iter().all(|(_, status)| status.signal() == Some(Signal::KILL.as_raw())), "{exited:?}");
    !exited.is_empty()
}

#[tokio::test(flavor = "multi_thread")]
async fn three_nodes_that_lose_power_under_load_keep_every_acknowledged_message_and_commit() {
    let mut trial = Trial::start(3).await;
    // Each milestone makes a later part of the store responsible for the acknowledged messages.
    let milestones =
        [("log_syncs", 50), ("checkpoints", 1), ("relocated_messages", 1), ("segments_from_spares", 1)];
    for (name, growth) in milestones {
        for loss in LOSSES {
            let goal = |node| (node, counter(&trial.cluster, node, name) + growth);
            let goals: Vec<_> = trial.cluster.nodes().map(goal).collect();
            let is_reached = |cluster: &mut Cluster| {
                goals.iter().all(|&(node, goal)| counter(cluster, node, name) >= goal)
            };
            trial.cut_when(&format!("{name} has grown by {growth} on every node"), loss, is_reached).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn all_replicas_lose_power_just_after_an_acknowledgment() {
    let disk = VolatileDisk::new();
    let mut cluster = disk.start_cluster(3);
    let mut acknowledged = vec![];
    for _ in 0..5 {
        let client = cluster.client().await;
        let sent = client.send("chat", "hello").await.unwrap();
        disk.cut_power(&mut cluster, Loss::Everything);
        client.abort();
        acknowledged.push(sent);
        restart(&mut cluster).await;

        let client = cluster.client().await;
        assert_eq!(positions(&read_all(&client, "chat").await), acknowledged);
        let hold = client.attach("chat").await.unwrap();
        hold.commit(sent).await.unwrap();
        disk.cut_power(&mut cluster, Loss::Everything);
        client.abort();
        restart(&mut cluster).await;
        assert_eq!(group(&cluster.client().await, "chat").await.committed, Some(sent));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn five_nodes_that_all_lost_power_come_back_unaided_with_one_missing() {
    let disk = VolatileDisk::new();
    let mut cluster = disk.start_cluster(5);
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    disk.cut_power(&mut cluster, Loss::Everything);
    cluster.nodes().skip(1).for_each(|node| cluster.start_node(node).unwrap());
    ledger.verify(&client).await;
    ledger.write(&client).await;
    cluster.start_node(NodeId(1)).unwrap();
    cluster.until_whole();
    ledger.verify(&client).await;
    assert_disks_were_trusted(&cluster);
}

/// Restarts a node again and again, and cuts its power one `fsync` later each time: in recovery, in the
/// checkpoint that follows, and in the reclaiming of the last run's log.
async fn cut_at_each_fsync(loss: Loss) {
    const NODE: NodeId = NodeId(1);
    let mut trial = Trial::start(1).await;
    for number in 1.. {
        // The run before leaves something to recover and to reclaim. It ends with a plain kill, so the next
        // start also sees files that are not durable.
        let goal = counter(&trial.cluster, NODE, "log_syncs") + 30;
        trial.kill_when("the log has grown", |cluster| counter(cluster, NODE, "log_syncs") >= goal).await;
        trial.disk.kill_at_fsync(number);
        trial.cluster.start_node(NODE).unwrap();
        let mut has_reclaimed = false;
        let is_due = |cluster: &mut Cluster| {
            has_reclaimed =
                ["checkpoints", "relocated_messages"].iter().all(|it| counter(cluster, NODE, it) > 0);
            was_killed(cluster) || has_reclaimed
        };
        trial.cut_when(&format!("fsync {number} is reached"), loss, is_due).await;
        if has_reclaimed {
            return;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_loses_everything_unsynced_at_any_step_of_a_restart_keeps_what_it_acknowledged() {
    cut_at_each_fsync(Loss::Everything).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_writes_are_torn_at_any_step_of_a_restart_keeps_what_it_acknowledged() {
    cut_at_each_fsync(Loss::TornWrites).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_loses_power_at_any_step_of_its_first_start_starts_again() {
    const NODE: NodeId = NodeId(1);
    let disk = VolatileDisk::new();
    let mut cluster = disk.start_cluster(1);
    for loss in LOSSES {
        for number in 1.. {
            cluster.kill_all();
            fs::remove_dir_all(cluster.folder(NODE)).unwrap();
            disk.lose_unsynced(Loss::TornWrites);

            eprintln!("cutting the power with {loss:?} at fsync {number}");
            disk.kill_at_fsync(number);
            cluster.start_node(NODE).unwrap();
            cluster.forget_cluster();
            let mut has_checkpoint = false;
            let is_due = async || {
                cluster.init_if_new().unwrap();
                has_checkpoint = counter(&cluster, NODE, "checkpoints") > 0;
                was_killed(&mut cluster) || has_checkpoint
            };
            until("the node is killed or has written a checkpoint", is_due).await;
            disk.cut_power(&mut cluster, loss);
            cluster.forget_cluster();
            restart(&mut cluster).await;
            cluster.client().await.send("chat", "hello").await.unwrap();
            if has_checkpoint {
                break;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_data_folder_survives_although_the_directories_above_it_were_never_synced() {
    let (disk, _turn) = (VolatileDisk::new(), Turn::wait());
    let address = free_addresses(1).unwrap()[0];
    let start = async |folder: &str, is_new: bool| {
        let mut serve = runnel(&format!("serve --listen {address} --shards 1 --data"));
        let node = Running::start(serve.arg(disk.root().join(folder)).envs(disk.environment()));
        if is_new {
            found(address).await;
        }
        let is_serving = async || probe(address).is_ok_and(|it| it.status.state() == NodeState::Serving);
        until("the node serves", is_serving).await;
        (node, Client::builder().servers([address.to_string()]).deadline(PATIENCE).connect().await.unwrap())
    };
    for (folder, exists) in [("made/by/the/node", false), ("prepared/by/an/operator", true)] {
        if exists {
            fs::create_dir_all(disk.root().join(folder)).unwrap();
        }
        let (node, client) = start(folder, true).await;
        let sent = client.send("chat", "hello").await.unwrap();
        drop((node, client));
        disk.lose_unsynced(Loss::Everything);
        let (_node, client) = start(folder, false).await;
        assert_eq!(positions(&read_all(&client, "chat").await), [sent], "in {folder}");
    }
}

#[test]
fn the_volatile_disk_keeps_exactly_what_was_synced() {
    let disk = VolatileDisk::new();
    let folder = disk.root().join("folder");
    fs::create_dir(&folder).unwrap();
    let script = "
        printf old | dd of=overwritten conv=fsync
        printf new | dd of=overwritten conv=notrunc
        printf old | dd of=removed conv=fdatasync
        printf old | dd of=renamed conv=fsync
        printf new | dd of=unsynced
        printf abc | dd of=dsync
        printf B | dd of=dsync bs=1 seek=1 conv=notrunc oflag=dsync
        sync . ..
        rm removed
        mv renamed other
        printf new | dd of=nameless conv=fsync";
    let mut shell = Command::new("sh");
    shell.args(["-ec", script]).current_dir(&folder).envs(disk.environment());
    Running::start(&mut shell).end_by_itself().ok();

    // The second cut shows that what survived the first is durable.
    for _ in 0..2 {
        disk.lose_unsynced(Loss::Everything);
        let describe = |entry: fs::DirEntry| {
            format!("{}={}", entry.file_name().display(), fs::read_to_string(entry.path()).unwrap())
        };
        let mut files: Vec<String> =
            fs::read_dir(&folder).unwrap().map(Result::unwrap).map(describe).collect();
        files.sort();
        assert_eq!(files, ["dsync=\0B", "overwritten=old", "removed=old", "renamed=old", "unsynced="]);
    }
}
