//! Nodes that listen on every address and are known by names, as in containers.

use std::fs;
use std::path::Path;

use runnel_bench::cluster::probe::{Survey, probe};
use runnel_client::Client;
use rustix::process::Signal;

use crate::harness::isolation::isolated;
use crate::harness::program::{Running, run, runnel};
use crate::harness::*;

const PEERS: &str = "one.test:7401,two.test:7402,three.test:7403";

fn serve(root: &Path, folder: &str, words: &str) -> Running {
    Running::start(runnel(&format!("serve --insecure --data {folder} --shards 4 {words}")).current_dir(root))
}

async fn until_whole(addresses: &[&str]) -> runnel_client::Cluster {
    let addresses: Vec<_> = addresses.iter().map(|address| address.parse().unwrap()).collect();
    let whole = async || Some(Survey::take(&addresses)).filter(|survey| survey.unready().is_none());
    until_some("the cluster is whole", whole).await.cluster().unwrap().clone()
}

#[tokio::test(flavor = "multi_thread")]
async fn names_may_resolve_late_and_move_to_other_addresses() {
    isolated(async |namespaces| {
        let root = tempfile::tempdir().unwrap();
        let hosts = root.path().join("hosts");
        fs::write(&hosts, "").unwrap();
        namespaces.use_hosts(&hosts);
        let founder = |name: &str, listen: &str| {
            let port = listen.rsplit(':').next().unwrap();
            serve(
                root.path(),
                name,
                &format!("--listen {listen} --advertise {name}.test:{port} --peers {PEERS}"),
            )
        };
        let _one = founder("one", "0.0.0.0:7401");
        let two = founder("two", "0.0.0.0:7402");
        let three = founder("three", "127.0.0.3:7403");
        throughout(QUIET, async || assert!(probe("127.0.0.1:7401".parse().unwrap()).is_err())).await;
        let others = "127.0.0.2 one.test two.test four.test";
        fs::write(&hosts, format!("{others}\n127.0.0.3 three.test\n")).unwrap();
        found(PEERS).await;
        let cluster = until_whole(&["127.0.0.2:7401", "127.0.0.2:7402", "127.0.0.3:7403"]).await;
        assert!(cluster.members.iter().map(|member| member.address.as_str()).eq(PEERS.split(',')));
        let client = Client::builder().servers(["one.test:7401"]).deadline(PATIENCE).connect().await.unwrap();
        let mut ledger = Ledger::new(&client, "chat").await;
        ledger.write(&client).await;

        drop(three);
        let _three = founder("three", "127.0.0.9:7403");
        fs::write(&hosts, format!("{others}\n127.0.0.9 three.test\n")).unwrap();
        until_whole(&["127.0.0.2:7401", "127.0.0.2:7402", "127.0.0.9:7403"]).await;
        drop(two);
        ledger.write(&client).await;
        ledger.verify(&client).await;

        let twin = "--listen 0.0.0.0:7404 --advertise three.test:7403 --join one.test:7401";
        serve(root.path(), "twin", twin).end().await.failed(1, "node 3 is running");
        let mut nameless = runnel("serve --data twin --listen 0.0.0.0:7404 --join one.test:7401");
        run(nameless.current_dir(&root)).await.failed(1, "--advertise");

        let file = "listen = '0.0.0.0:7404'\nadvertise = 'four.test:7404'\njoin = ['one.test:7401']\n\
                    zone = 'east'\nmove_rate = '8MiB'";
        fs::write(root.path().join("four.toml"), file).unwrap();
        let _four = serve(root.path(), "four", "--config four.toml");
        let joined = async || client.describe().await.unwrap().members.get(3).cloned();
        let member = until_some("the fourth has joined", joined).await;
        assert_eq!((member.address.as_str(), member.zone.as_str()), ("four.test:7404", "east"));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_wakes_after_it_was_replaced_stops() {
    isolated(async |namespaces| {
        let root = tempfile::tempdir().unwrap();
        let hosts = root.path().join("hosts");
        let place_one =
            |ip| fs::write(&hosts, format!("{ip} one.test\n127.0.0.2 two.test three.test\n")).unwrap();
        place_one("127.0.0.3");
        namespaces.use_hosts(&hosts);
        let founder = |folder: &str, name: &str, ip: &str, port: u16| {
            let words = format!("--listen {ip}:{port} --advertise {name}.test:{port} --peers {PEERS}");
            serve(root.path(), folder, &words)
        };
        let old = founder("old", "one", "127.0.0.3", 7401);
        let _two = founder("two", "two", "127.0.0.2", 7402);
        let _three = founder("three", "three", "127.0.0.2", 7403);
        found(PEERS).await;
        until_whole(&["127.0.0.3:7401", "127.0.0.2:7402", "127.0.0.2:7403"]).await;

        old.signal(Signal::STOP);
        place_one("127.0.0.9");
        let new = founder("new", "one", "127.0.0.9", 7401);
        let addresses = ["127.0.0.9:7401", "127.0.0.2:7402", "127.0.0.2:7403"];
        until_whole(&addresses).await;
        let disk = || Survey::take(&[addresses[0].parse().unwrap()]).statuses().next().map(|it| it.disk);
        let before = disk();

        old.signal(Signal::CONT);
        old.end().await.failed(5, "this machine has been replaced");
        until_whole(&addresses).await;
        assert_eq!(disk(), before);

        // A supervisor may start it again at a moment when nobody answers at the name.
        new.signal(Signal::KILL);
        new.end().await;
        founder("old", "one", "127.0.0.3", 7401).end().await.failed(5, "this machine has been replaced");
        let new = founder("new", "one", "127.0.0.9", 7401);
        until_whole(&addresses).await;
        assert_eq!(disk(), before);

        // The machine to which the name leads is never kept out.
        new.signal(Signal::KILL);
        new.end().await;
        place_one("127.0.0.3");
        let _old = founder("old", "one", "127.0.0.3", 7401);
        until_whole(&["127.0.0.3:7401", "127.0.0.2:7402", "127.0.0.2:7403"]).await;
        assert!(!root.path().join("old/replaced").exists());
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_refuses_to_listen_on_a_name_that_is_loopback_only_for_itself() {
    isolated(async |namespaces| {
        let root = tempfile::tempdir().unwrap();
        let hosts = root.path().join("hosts");
        fs::write(&hosts, "127.0.1.1 one.test\n192.0.2.2 two.test\n").unwrap();
        namespaces.use_hosts(&hosts);
        let node = serve(root.path(), "one", &format!("--listen one.test:7401 --join {PEERS}"));
        node.end().await.failed(1, "loopback address 127.0.1.1 on this machine, so two.test:7402 could not");
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_benchmark_checks_a_certificate_against_the_name_that_its_node_advertises() {
    isolated(async |namespaces| {
        let root = tempfile::tempdir().unwrap();
        let hosts = root.path().join("hosts");
        fs::write(&hosts, "127.0.0.2 one.test\n").unwrap();
        namespaces.use_hosts(&hosts);
        run(runnel("certs create one.test").current_dir(&root)).await.ok();
        let _node =
            serve(root.path(), "one", "--listen one.test:7401 --peers one.test:7401 --tls certs/one.test");
        found(format!("one.test:7401 --tls {}/certs/one.test", root.path().display())).await;
        let mut bench = runnel("bench --servers one.test:7401 --tls-ca certs/ca.pem --scale 0.001");
        bench.args(["agents=2", "warm_up=0s", "measure=1s"].iter().flat_map(|setting| ["--set", setting]));
        bench.arg(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../bench/scenarios/tokens.toml"));
        run(bench.current_dir(&root)).await.ok();
    })
    .await;
}
