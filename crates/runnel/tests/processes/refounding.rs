//! Founders that have lost their disks and are cut off must not found a second cluster.
//!
//! The operator here changes a command line only when a node asks for that, and otherwise goes on using it.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;

use runnel_bench::cluster::probe::{Survey, probe};
use runnel_bench::cluster::{disk, free_addresses};
use runnel_client::Client;

use crate::harness::isolation::{Namespaces, isolated};
use crate::harness::program::{Ended, Running, run, runnel};
use crate::harness::*;

/// A node, and the command line in its unit file.
struct Unit {
    address: SocketAddr,
    folder: tempfile::TempDir,
    flags: String,
    running: Option<Running>,
}

impl Unit {
    fn start(address: SocketAddr, flags: &str) -> Unit {
        let mut unit =
            Unit { address, folder: tempfile::tempdir().unwrap(), flags: flags.into(), running: None };
        unit.restart();
        unit
    }

    fn data(&self) -> PathBuf {
        self.folder.path().join("data")
    }

    fn command(&self, flags: &str) -> Command {
        let mut command = runnel(&format!("serve --listen {} --shards 4 {flags}", self.address));
        command.arg("--data").arg(self.data());
        command
    }

    fn restart(&mut self) {
        self.running = None;
        self.running = Some(Running::start(&mut self.command(&self.flags)));
    }

    fn lose_disk(&mut self) {
        self.running = None;
        disk::wipe(&self.data()).unwrap();
        self.restart();
    }

    /// The flag that it says a founder must be given, if it does so before it has been admitted.
    fn asks_for(&mut self) -> Option<String> {
        let said = self.running.as_mut().unwrap().read_errors_until_any(&["recovered", ASKING]);
        Some(format!("--join {}", said.split_once(ASKING)?.1.split_once('`')?.0))
    }
}

const ASKING: &str = "`--join ";

fn list(addresses: &[SocketAddr]) -> String {
    addresses.iter().map(ToString::to_string).collect::<Vec<_>>().join(",")
}

async fn connect(addresses: &[SocketAddr]) -> Client {
    Client::builder()
        .servers(addresses.iter().map(ToString::to_string))
        .deadline(PATIENCE)
        .connect()
        .await
        .unwrap()
}

async fn operate(addresses: &[SocketAddr], words: &str) {
    run(&mut runnel(&format!("{words} --servers {}", list(addresses)))).await.ok();
}

/// Starts the joiners one by one. If one asks, the last founder gets the flag that it names.
async fn grow(founders: &mut [Unit], joiners: &[SocketAddr]) -> Vec<Unit> {
    let (mut joined, is_single) = (vec![], founders.len() == 1);
    for &address in joiners {
        let mut joiner = Unit::start(address, &format!("--join {}", founders[0].address));
        if let Some(flag) = joiner.asks_for() {
            let founder = founders.last_mut().unwrap();
            founder.flags += &format!(" {flag}");
            founder.restart();
            if is_single {
                let vouch = format!("node vouch {}", founder.address);
                until("it takes a vouch", async || run(&mut runnel(&vouch)).await.status == Some(0)).await;
            }
        }
        until_serving(address).await;
        joined.push(joiner);
    }
    operate(joiners, "cluster wait").await;
    joined
}

fn separate(network: &Namespaces, these: &[SocketAddr], those: &[SocketAddr]) {
    for (this, that) in these.iter().flat_map(|this| those.iter().map(move |that| (this.ip(), that.ip()))) {
        network.cut(this, that);
        network.cut(that, this);
    }
}

/// A new client that reaches only these gets no send acknowledged.
async fn assert_nothing_is_acknowledged(addresses: &[SocketAddr]) {
    let sent =
        run(&mut runnel(&format!("send lost hello --deadline 5s --servers {}", list(addresses)))).await;
    assert!(matches!(sent.status, Some(3 | 4)), "a second cluster took it: {sent:?}");
    assert!(addresses.iter().all(|&address| probe(address).is_err()));
}

async fn first_of_a_grown_cluster_is_emptied(network: Namespaces, flags: fn(SocketAddr) -> String) {
    let all = free_addresses(3).unwrap();
    let mut first = [Unit::start(all[0], &flags(all[0]))];
    found(all[0]).await;
    let client = connect(&all[..1]).await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;
    let _others = grow(&mut first, &all[1..]).await;

    separate(&network, &all[..1], &all[1..]);
    first[0].lose_disk();
    assert_nothing_is_acknowledged(&all[..1]).await;
    ledger.write(&client).await;
    network.heal();
    assert_eq!(until_serving(all[0]).await, 1);
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_node_of_a_cluster_that_grew_from_one_is_emptied_while_cut_off() {
    isolated(async |network| first_of_a_grown_cluster_is_emptied(network, |_| String::new()).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_is_one_that_was_its_own_only_peer() {
    isolated(async |network| {
        first_of_a_grown_cluster_is_emptied(network, |own| format!("--peers {own}")).await
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn all_three_founders_are_drained_and_then_emptied_while_cut_off() {
    isolated(async |network| {
        let all = free_addresses(6).unwrap();
        let (old, new) = all.split_at(3);
        let start = |&address| Unit::start(address, &format!("--peers {}", list(old)));
        let mut founders: Vec<Unit> = old.iter().map(start).collect();
        found(old[0]).await;
        let client = connect(old).await;
        let mut ledger = Ledger::new(&client, "chat").await;
        ledger.write(&client).await;
        let _joined = grow(&mut founders, new).await;
        for node in 1..=3 {
            operate(new, &format!("node drain {node}")).await;
        }
        operate(new, "cluster wait").await;

        separate(&network, old, new);
        founders.iter_mut().for_each(|founder| founder.running = None);
        founders.iter_mut().for_each(Unit::lose_disk);
        assert_nothing_is_acknowledged(old).await;
        ledger.write(&client).await;
        network.heal();
        for (node, &address) in (1..).zip(old) {
            assert_eq!(until_serving(address).await, node);
        }
        ledger.verify(&client).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn founders_with_peers_admit_any_number_of_newcomers_without_a_restart() {
    let mut cluster = Cluster::start(3);
    cluster.client().await.set_auto_split(false).await.unwrap();
    for _ in 4..=7 {
        cluster.add_node().unwrap();
    }
    cluster.until_even(7).await;
}

async fn all_start_without_their_volumes(count: usize, flags: fn(&[SocketAddr]) -> String) {
    let (_turn, all) = (Turn::wait(), free_addresses(count).unwrap());
    let mut units = Vec::from_iter(all.iter().map(|&address| Unit::start(address, &flags(&all))));
    found(all[0]).await;
    let client = connect(&all).await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;

    let volume = |unit: &Unit| unit.folder.path().join("volume");
    units.iter_mut().for_each(|unit| unit.running = None);
    for unit in &mut units {
        std::fs::rename(unit.data(), volume(unit)).unwrap();
        unit.restart();
        unit.running.as_mut().unwrap().read_errors_until("see that its volume is mounted");
    }
    assert_nothing_is_acknowledged(&all).await;

    // The volumes come while the nodes wait, and the operator takes the wrong advice.
    for unit in &units {
        std::fs::remove_dir_all(unit.data()).unwrap();
        std::fs::rename(volume(unit), unit.data()).unwrap();
    }
    let first = units.iter_mut().min_by_key(|unit| unit.address.to_string()).unwrap();
    let init = Running::start(&mut runnel(&format!("cluster init --deadline 60s --servers {}", all[0])));
    first.running.take().unwrap().end().await.failed(1, "was replaced while the node waited");
    drop(init);
    units.iter_mut().for_each(Unit::restart);
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bare_node_waits_when_its_volume_is_missing() {
    all_start_without_their_volumes(1, |_| String::new()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn founders_with_peers_wait_when_all_their_volumes_are_missing() {
    all_start_without_their_volumes(3, |all| format!("--peers {}", list(all))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_refuses_a_command_line_with_which_it_would_run_alone() {
    let _turn = Turn::wait();
    let all = free_addresses(3).unwrap();
    let peers = format!("--peers {}", list(&all));
    let mut founders: Vec<Unit> = all.iter().map(|&address| Unit::start(address, &peers)).collect();
    found(all[0]).await;
    let until_whole = async || until("it is whole", async || Survey::take(&all).unready().is_none()).await;
    until_whole().await;

    let first = &mut founders[0];
    first.running = None;
    for flags in [String::new(), format!("--peers {}", all[0])] {
        run(&mut first.command(&flags)).await.failed(1, &format!("{ASKING}{}`", all[1]));
    }
    first.restart();
    until_whole().await;
}

/// Starts nodes that wait for `runnel cluster init`.
fn start_waiting(addresses: &[SocketAddr], named: &[SocketAddr]) -> Vec<Unit> {
    addresses.iter().map(|&address| Unit::start(address, &format!("--join {}", list(named)))).collect()
}

async fn init(addresses: &[SocketAddr], deadline: &str) -> Ended {
    run(&mut runnel(&format!("cluster init --deadline {deadline} --servers {}", list(addresses)))).await
}

async fn cluster_founded_by_init_grows_and_its_founders_are_emptied(network: Namespaces, count: usize) {
    let all = free_addresses(count + 3).unwrap();
    let (old, new) = all.split_at(count);
    let mut founders = start_waiting(old, old);
    assert_nothing_is_acknowledged(old).await;
    // The first names the others.
    assert!(init(&old[..1], "30s").await.ok().contains(&list(old).replace(',', ", ")));
    let client = connect(old).await;
    let mut ledger = Ledger::new(&client, "chat").await;
    ledger.write(&client).await;

    let _joined = start_waiting(new, &old[..1]);
    for &address in new {
        until_serving(address).await;
    }
    for node in 1..=count {
        operate(new, &format!("node drain {node}")).await;
    }
    operate(new, "cluster wait").await;

    separate(&network, old, new);
    founders.iter_mut().for_each(|founder| founder.running = None);
    founders.iter_mut().for_each(Unit::lose_disk);
    assert_nothing_is_acknowledged(old).await;
    ledger.write(&client).await;
    network.heal();
    for (node, &address) in (1..).zip(old) {
        assert_eq!(until_serving(address).await, node);
    }
    ledger.verify(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn three_founders_by_init_admit_nodes_without_a_restart_and_never_found_again() {
    isolated(async |network| cluster_founded_by_init_grows_and_its_founders_are_emptied(network, 3).await)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_founder_by_init_admits_nodes_without_a_restart_and_never_founds_again() {
    isolated(async |network| cluster_founded_by_init_grows_and_its_founders_are_emptied(network, 1).await)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn init_needs_every_founder_and_founds_one_cluster_however_often_it_is_run() {
    let _turn = Turn::wait();
    let all = free_addresses(3).unwrap();
    let mut founders = start_waiting(&all[..2], &all);
    init(&all[..1], "2s").await.failed(3, "every founder must be running");

    founders.extend(start_waiting(&all[2..], &all));
    let at_once = tokio::join!(init(&all[..1], "30s"), init(&all[1..2], "30s"), init(&all[2..], "30s"));
    let at_once = <[Ended; 3]>::from(at_once);
    assert_eq!(at_once.iter().filter(|ended| ended.status == Some(0)).count(), 1, "{at_once:?}");
    operate(&all, "cluster wait").await;
    init(&all, "30s").await.failed(3, "already");

    // An operator who mistakes an emptied member for a new cluster is stopped by the nodes that it names.
    founders.iter_mut().for_each(|founder| founder.running = None);
    founders[0].lose_disk();
    init(&all[..1], "2s").await.failed(3, "every founder must be running");
    founders.iter_mut().skip(1).for_each(Unit::restart);
    init(&all[..1], "30s").await.failed(3, "already");
    operate(&all, "cluster wait").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn init_refuses_several_founders_of_which_one_runs_alone() {
    let (_turn, all) = (Turn::wait(), free_addresses(3).unwrap());
    let _nodes = (Unit::start(all[0], ""), start_waiting(&all[1..], &all[..1]));
    init(&all, "30s").await.failed(3, "runs alone");
}

#[tokio::test(flavor = "multi_thread")]
async fn init_asks_all_the_servers_that_it_is_given_even_if_they_are_the_default() {
    isolated(async |_| {
        let all = [7400, 7401, 7402].map(|port| ([127, 0, 0, 1], port).into());
        let _nodes = (Unit::start(all[0], ""), start_waiting(&all[1..], &all[..1]));
        init(&all, "30s").await.failed(3, "runs alone");
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_single_node_is_founded_without_flags_and_after_join_runs_alone_only_if_told_to() {
    isolated(async |_| {
        let mut node = Unit::start("127.0.0.1:7400".parse().unwrap(), "");
        run(&mut runnel("cluster init --deadline 60s")).await.ok();
        node.flags = format!("--join {}", node.address);
        node.restart();
        node.running.take().unwrap().read_errors_until("recovered");
        run(&mut node.command("")).await.failed(1, "has been started with --join before");
        node.flags = "--alone".into();
        node.restart();
        until_serving(node.address).await;
    })
    .await;
}
