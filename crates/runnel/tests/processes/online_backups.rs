//! Backups of a running cluster, under load and faults. `archives` has what is done with them afterwards.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use futures_util::future::join_all;
use prost::Message;
use runnel_bench::cluster::disk;
use runnel_client::{BackupConnection, Client, NodeId, Position, ShardId, TopicChange};
use runnel_model::backup::{MessageRange, MessageRanges, Page, Query, Wanted};
use runnel_proto::wire::backup_status::Stage;
use runnel_proto::wire::backup_step::Kind;
use runnel_proto::wire::erasure_status::Obstacle;
use runnel_proto::wire::{BackupQuery, BackupStatus, BackupStep};
use tempfile::tempdir;
use tokio::task::JoinSet;

use crate::harness::*;

const CHAINS: usize = 8;

/// Calls of which each is made only once the one before has been answered. Each step sends its number to the next shard's
/// channel, and then commits the last step's message, as an agent commits a prompt after its answer.
struct Chain {
    channels: Vec<String>,
    /// The messages of the steps that are over.
    sent: Mutex<Vec<Position>>,
}

impl Chain {
    async fn new(client: &Client, number: usize) -> Arc<Chain> {
        let name_in = |shard| names_in(client, shard, "default", &format!("chain-{number}")).next().unwrap();
        Arc::new(Chain {
            channels: shards(client).await.into_iter().map(name_in).collect(),
            sent: Mutex::default(),
        })
    }

    async fn run(self: Arc<Self>, client: Client, stop: Arc<AtomicBool>) {
        let holds = join_all(self.channels.iter().map(|name| client.attach(name))).await;
        let (holds, mut last) =
            (Vec::from_iter(holds.into_iter().map(Result::unwrap)), None::<(usize, Position)>);
        for step in (0..).take_while(|_| !stop.load(Relaxed)) {
            let place = step % self.channels.len();
            let position = client.send(&self.channels[place], step.to_string()).await.unwrap();
            if let Some((place, position)) = last.replace((place, position)) {
                holds[place].commit(position).await.unwrap();
            }
            self.sent.lock().unwrap().push(position);
        }
    }

    fn steps(&self) -> usize {
        self.sent.lock().unwrap().len()
    }

    /// The cluster must have the chain's first calls and no others, and at least so many steps.
    async fn verify(&self, client: &Client, at_least: usize) {
        let (mut messages, mut commits) = (Vec::new(), Vec::new());
        for name in &self.channels {
            let committed = group(client, name).await.committed;
            for message in read_all(client, name).await {
                let step: usize = str::from_utf8(&message.body).unwrap().parse().unwrap();
                assert_eq!(self.channels[step % self.channels.len()], *name);
                messages.push((step, message.position));
                commits.extend((Some(message.position) <= committed).then_some(step));
            }
        }
        messages.sort_unstable();
        commits.sort_unstable();
        let (count, sent) = (messages.len(), self.sent.lock().unwrap());
        assert!(
            messages.into_iter().eq(sent.iter().copied().enumerate().take(count)),
            "a send is missing before another"
        );
        assert!(commits.iter().copied().eq(0..commits.len()), "a commit is missing before another");
        assert!(
            (count - 2..count).contains(&commits.len()),
            "{} commits beside {count} sends",
            commits.len()
        );
        assert!(
            commits.len() + 1 >= at_least,
            "{at_least} steps were over before the backup, which has {count} sends"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn backups_of_five_nodes_under_load_and_faults_have_all_earlier_calls_and_no_call_without_its_cause() {
    let mut cluster = Cluster::start_with(5, |options| {
        options.serve_args = ["--shards=5", "--workers=3", "--shuffle-workers"].map(Into::into).into()
    });
    let (client, archive, stop) =
        (cluster.client().await, tempdir().unwrap(), Arc::new(AtomicBool::new(false)));
    let chains = join_all((0..CHAINS).map(|number| Chain::new(&client, number))).await;
    let running =
        JoinSet::from_iter(chains.iter().map(|chain| chain.clone().run(client.clone(), stop.clone())));

    let (mut backups, mut steps) = (Vec::new(), vec![0; CHAINS]);
    for fault in ["none", "kill", "restart", "freeze", "thaw"] {
        let has_moved = async || chains.iter().zip(&steps).all(|(chain, steps)| chain.steps() > steps + 10);
        until("every chain goes on", has_moved).await;
        steps = chains.iter().map(|chain| chain.steps()).collect();
        let backup = cluster.begin_backup(archive.path(), "");
        match fault {
            "kill" => cluster.kill(NodeId(2)).unwrap(),
            "restart" => cluster.start_node(NodeId(2)).unwrap(),
            "freeze" => cluster.pause(NodeId(4)).unwrap(),
            "thaw" => cluster.resume(NodeId(4)).unwrap(),
            _ => {}
        }
        backups.push((backup.end().await.json(), steps.clone()));
        if fault == "restart" {
            cluster.until_whole();
        }
    }
    stop.store(true, Relaxed);
    running.join_all().await;
    drop(cluster);

    let mut restored = Cluster::start(1);
    for (backup, steps) in backups {
        restored.restore(archive.path(), &format!("--undelete --backup {}", backup["backup"])).await;
        restored.start_all();
        let client = restored.client().await;
        join_all(chains.iter().zip(steps).map(|(chain, steps)| chain.verify(&client, steps))).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn backups_that_meet_splits_have_all_earlier_calls_and_no_call_without_its_cause() {
    let mut cluster = Cluster::start_sharded(3, 2, 0);
    let (client, archive, stop) =
        (cluster.client().await, tempdir().unwrap(), Arc::new(AtomicBool::new(false)));
    let chains = join_all((0..CHAINS).map(|number| Chain::new(&client, number))).await;
    let running =
        JoinSet::from_iter(chains.iter().map(|chain| chain.clone().run(client.clone(), stop.clone())));

    let (mut backups, mut steps) = (Vec::new(), vec![0; CHAINS]);
    for shard in [1, 3, 2] {
        let has_moved = async || chains.iter().zip(&steps).all(|(chain, steps)| chain.steps() > steps + 10);
        until("every chain goes on", has_moved).await;
        steps = chains.iter().map(|chain| chain.steps()).collect();
        let backup = cluster.begin_backup(archive.path(), "");
        cluster.run(&format!("cluster split {shard}")).await.ok();
        backups.push((backup.end().await.json(), steps.clone()));
    }
    stop.store(true, Relaxed);
    running.join_all().await;

    for (backup, steps) in backups {
        cluster.restore(archive.path(), &format!("--undelete --backup {}", backup["backup"])).await;
        cluster.start_all();
        let client = cluster.client().await;
        join_all(chains.iter().zip(steps).map(|(chain, steps)| chain.verify(&client, steps))).await;
    }
}

/// A named pipe in the place of the last backup's file stops the command when it begins to copy that shard.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_backup_outlasts_a_node_that_it_is_copying_from_and_keeps_a_second_one_out() {
    let (mut cluster, archive) = (Cluster::start(3), tempdir().unwrap());
    let client = cluster.client().await;
    let mut ledger = Ledger::new(&client, "saved").await;
    ledger.write(&client).await;
    cluster.back_up(archive.path(), "").await;
    let first_files = disk::files(archive.path());
    let is_wanted = |name: &str| name.starts_with("1-") && name.ends_with(".records");
    let records =
        first_files.iter().find(|file| is_wanted(file.file_name().unwrap().to_str().unwrap())).unwrap();
    fs::remove_file(records).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, records, rustix::fs::Mode::RWXU).unwrap();

    ledger.write(&client).await;
    let backup = cluster.begin_backup(archive.path(), "--streams 4");
    let has_cut =
        async || disk::files(&archive.path().join("backups")).iter().any(|it| !first_files.contains(it));
    until("another shard is being copied", has_cut).await;
    let second = cluster.begin_backup(archive.path(), "--wait 1ms").end().await;
    second.failed(1, "another backup is running");
    ledger.write(&client).await;
    cluster.kill_all();
    cluster.start_all();
    let _writer = fs::File::options().read(true).write(true).open(records).unwrap();

    let ended = backup.end().await;
    assert!(ended.stderr.contains("Going on from a later moment"), "{ended:?}");
    ended.ok();
    cluster.restore(archive.path(), "").await;
    cluster.start_all();
    ledger.verify(&cluster.client().await).await;
    let stale = client.send("chat", "from before the restore").await.unwrap_err();
    assert_eq!(stale.error().code(), runnel_client::Code::WrongCluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_message_is_backed_up_once_it_is_repaired_or_else_reported() {
    let (mut cluster, archive) = (Cluster::start_sharded(3, 1, 0), tempdir().unwrap());
    let (client, body) = (cluster.client().await, random_body(200));
    client.send("chat", body.clone()).await.unwrap();
    until("all nodes have it", async || {
        cluster.nodes().all(|node| cluster.find_in_log(node, &body).is_some())
    })
    .await;
    cluster.damage_in_log(cluster.leader(ShardId(1)).await, &body);
    cluster.back_up(archive.path(), "").await;
    cluster.restore(archive.path(), "").await;
    cluster.start_all();
    assert_eq!(read_all(&cluster.client().await, "chat").await[0].body, body);

    cluster.kill_all();
    cluster.nodes().for_each(|node| _ = cluster.damage_in_log(node, &body));
    cluster.start_all();
    let dated = cluster.description().await.backed_up_at;
    let ended = cluster.begin_backup(archive.path(), "").end().await.failed(1, "is incomplete");
    assert!(ended.stderr.contains("in channel chat of topic default"), "{ended:?}");
    assert!(
        cluster.description().await.backed_up_at <= dated + 1,
        "an incomplete backup must not quiet the alert"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn frequent_backups_do_not_keep_a_cluster_from_being_at_rest() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    let recording = tokio::spawn(async move {
        while client.record_backup(now_millis()).await.is_ok() {
            tokio::time::sleep(QUIET).await;
        }
    });
    cluster.run("cluster wait --allow-small").await.ok();
    assert!(!recording.is_finished());
    recording.abort();
}

/// Takes the command's steps by hand, on one node.
struct ByHand(BackupConnection);

impl ByHand {
    async fn paused(cluster: &Cluster, node: NodeId, pause_limit: u32) -> ByHand {
        let address = cluster.address(node).to_string();
        let mut backup = ByHand(BackupConnection::open(&cluster.builder(), &address).await.unwrap());
        let has_paused = async || {
            backup.step(Kind::Prepare, 0).await.stage() == Stage::Prepared
                && backup.step(Kind::Pause, pause_limit).await.stage() == Stage::Paused
        };
        until("the node pauses", has_paused).await;
        backup
    }

    async fn saved(cluster: &Cluster, node: NodeId) -> ByHand {
        let resumed = async || {
            let mut backup = ByHand::paused(cluster, node, 1_000).await;
            (backup.step(Kind::Resume, 0).await.stage() >= Stage::Saving).then_some(backup)
        };
        let mut backup = until_some("the node resumes in time", resumed).await;
        until("it has its checkpoint", async || backup.step(Kind::Poll, 0).await.stage() == Stage::Saved)
            .await;
        backup
    }

    async fn step(&mut self, kind: Kind, pause_limit: u32) -> BackupStatus {
        self.0.step(BackupStep { id: 7, kind: kind.into(), pause_limit, cluster_version: 0 }).await.unwrap()
    }

    async fn read(&mut self, query: Vec<u8>) -> Page {
        Page::decode(self.0.query(BackupQuery { id: 7, shard: 1, query: query.into() }).await.unwrap())
            .unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_leader_answers_nothing_and_goes_on_by_itself_if_the_command_hangs() {
    let cluster = Cluster::start_sharded(1, 1, 0);
    let client = cluster.client().await;
    let mut backup = ByHand::paused(&cluster, NodeId(1), u32::MAX).await;
    client.send("chat", "waits for the pause").await.unwrap();
    assert_eq!(backup.step(Kind::Resume, 0).await.stage(), Stage::None);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_dies_during_a_backup_is_neither_reclaimed_nor_erased_until_its_connection_ends() {
    let (cluster, node) = (Cluster::start_sharded(1, 1, 0), NodeId(1));
    let (client, body) = (cluster.client().await, random_body(200));
    client.create_topic(TopicChange { history: Some(1), ..topic("brief") }).await.unwrap();
    let life = client.send(("brief", "chat"), body.clone()).await.unwrap().life;
    let topic = cluster.description().await.topic(b"brief").unwrap().id;
    let mut backup = ByHand::saved(&cluster, node).await;

    client.delete_topic("brief").await.unwrap();
    let erasing = cluster.begin("cluster erase");
    let is_waiting =
        async || cluster.status(node).await.erasure.is_some_and(|it| it.obstacle() == Obstacle::Transfer);
    until("erasure waits", is_waiting).await;
    let checkpoints = async || cluster.status(node).await.counters["checkpoints"];
    let before = checkpoints().await;
    until("reclaiming has had its chances", async || checkpoints().await > before + 1).await;

    let ranges = vec![MessageRange { topic, name: "chat".into(), life, first: 1, last: 1 }];
    let query = Query { wanted: Some(Wanted::Messages(MessageRanges { ranges })) }.encode_to_vec();
    assert!(backup.read(query.clone()).await.messages[0].bytes.ends_with(&body));
    for place in 0..query.len() {
        let mut mangled = query.clone();
        mangled[place] ^= 0x7f;
        assert!(backup.read(mangled).await.messages.is_empty());
    }
    drop(backup);
    erasing.end().await.ok();
    assert_eq!(cluster.find_in_log(node, &body), None);
}

/// A quiet shard logs the time after 1, 2, 4 and 8 s, so it has no entry in the last seconds of this channel's life.
#[tokio::test(flavor = "multi_thread")]
async fn a_quiet_shard_s_backup_lacks_what_has_expired_since_its_last_entry() {
    let history = crate::harness::history::History::begin();
    history.run("topic create brief --no-groups --idle 9s").await.ok();
    history.run("send chat hello --topic brief").await.ok();
    tokio::time::sleep(std::time::Duration::from_secs(11)).await;
    assert_eq!(history.cluster.back_up(&history.archive, "").await["channels"], 0);
}
