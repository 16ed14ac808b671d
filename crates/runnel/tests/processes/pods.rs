//! The start script and the probes of `deploy/kubernetes.yaml`, with processes for pods and a hosts file for
//! the headless service.

use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::Command;
use std::{env, fs};

use runnel_bench::cluster::{disk, secured};
use runnel_client::{Client, Tls};
use rustix::process::Signal;

use crate::harness::isolation::isolated;
use crate::harness::program::{RUNNEL, Running, run, runnel};
use crate::harness::*;

const SERVICE: &str = "runnel.default.svc.cluster.local";
const MANIFEST: &str = include_str!("../../../../deploy/kubernetes.yaml");

fn ip(pod: usize) -> String {
    format!("127.0.1.{}", pod + 1)
}

fn http(pod: usize) -> SocketAddr {
    format!("{}:7480", ip(pod)).parse().unwrap()
}

/// What the secret holds.
fn secret(root: &Path) -> std::path::PathBuf {
    root.join("certs").join(SERVICE)
}

fn start(root: &Path, pod: usize) -> Running {
    let path = format!("{}:{}", Path::new(RUNNEL).parent().unwrap().display(), env::var("PATH").unwrap());
    let mut command = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/start-pod"));
    command.env_clear().env("PATH", path).env("RUNNEL_DATA", root.join(pod.to_string())).envs([
        ("POD", format!("runnel-{pod}")),
        ("SERVICE", SERVICE.into()),
        ("RUNNEL_LISTEN", format!("{}:7400", ip(pod))),
        ("RUNNEL_HTTP", http(pod).to_string()),
        ("RUNNEL_SHARDS", "8".into()),
        // The last is on a machine that has no zone.
        ("RUNNEL_ZONE", ["a", "b", "c", ""][pod].into()),
    ]);
    // The optional config map.
    assert!(MANIFEST.contains("name: RUNNEL_CLUSTER"));
    command.envs(fs::read_to_string(root.join("cluster-id")).map(|id| ("RUNNEL_CLUSTER", id)));
    command.env("RUNNEL_TLS", secret(root)).env("RUNNEL_TOKEN_KEYS", root.join("token-keys.json"));
    Running::start(&mut command)
}

/// Whether the manifest's probe of that kind passes.
async fn passes(kind: &str, pod: usize) -> bool {
    let (_, probe) = MANIFEST.split_once(&format!("{kind}Probe:")).unwrap();
    let path = probe.split_once("path: ").unwrap().1.split_once(',').unwrap().0;
    assert!(probe.split_once('}').unwrap().0.contains("scheme: HTTPS"));
    web::probe(http(pod), path).is_some_and(|(status, _)| status == 200)
}

async fn until_ready(pods: std::ops::Range<usize>) {
    for pod in pods {
        until("the pod is ready", async || passes("readiness", pod).await).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pods_found_a_cluster_and_it_is_scaled_up_rolled_and_scaled_down() {
    isolated(async |namespaces| {
        let root = tempfile::tempdir().unwrap();
        let hosts: String =
            (0..4).map(|pod| format!("{} runnel-{pod}.{SERVICE} {SERVICE}\n", ip(pod))).collect();
        fs::write(root.path().join("hosts"), hosts).unwrap();
        namespaces.use_hosts(&root.path().join("hosts"));
        let prepare = async |words: &str| run(runnel(words).current_dir(&root)).await.ok();
        prepare(&format!("certs create '*.{SERVICE}' --also {SERVICE}")).await;
        prepare("token add-key").await;
        let token = prepare("token create test --admin --topic '*'").await;
        let tls = Tls::with_authority(root.path().join("certs/ca.pem")).unwrap();
        (0..4).for_each(|pod| secured::set(http(pod), Some(tls.clone().expecting(SERVICE))));
        let operate = async |words: &str| {
            run(runnel(&format!("{words} -s {SERVICE}:7400")).env("RUNNEL_TLS", secret(root.path()))).await
        };

        assert!(!passes("startup", 0).await && !passes("liveness", 0).await);
        let mut pods: Vec<Running> = (0..3).map(|pod| start(root.path(), pod)).collect();
        for pod in 0..3 {
            until("the pod has started", async || passes("startup", pod).await).await;
            until("it listens", async || TcpStream::connect((ip(pod), 7400)).is_ok()).await;
            assert!(!passes("readiness", pod).await);
        }
        // Only a node's certificate can found a cluster.
        let mut with_token = runnel(&format!("cluster init --deadline 1s -s {SERVICE}:7400"));
        run(with_token.env("RUNNEL_TOKEN", token.trim())).await.failed(3, "does not answer");
        run(with_token.env("RUNNEL_TLS_CA", root.path().join("certs/ca.pem"))).await.failed(3, "give --tls");
        assert!(operate("cluster init").await.ok().contains("8 shards"));
        until_ready(0..3).await;
        let status = operate("cluster status --json").await.json();
        fs::write(root.path().join("cluster-id"), status["cluster"].as_str().unwrap()).unwrap();
        let client = Client::builder().servers([format!("{SERVICE}:7400")]).deadline(PATIENCE);
        let client = client.tls(tls).token(token.trim()).connect().await.unwrap();
        let mut ledger = Ledger::new(&client, "chat").await;
        ledger.write(&client).await;

        // A pod that waits for its witnesses must be left alive, and not be counted on.
        pods.clear();
        pods.push(start(root.path(), 0));
        until("the pod has started", async || passes("startup", 0).await).await;
        until("it waits", async || web::probe(http(0), "/readyz").unwrap().1 == "waiting").await;
        assert!(passes("liveness", 0).await && !passes("readiness", 0).await);
        pods.extend((1..4).map(|pod| start(root.path(), pod)));
        until_ready(0..4).await;
        operate("cluster wait").await.ok();
        let members = &client.describe().await.unwrap().members;
        assert!(members.iter().map(|member| &member.zone).eq(["a", "b", "c", ""]));

        // One of them has lost its volume.
        for pod in (0..4).rev() {
            let old = pods.remove(pod);
            old.signal(Signal::TERM);
            old.end().await.ok();
            if pod == 1 {
                disk::wipe(&root.path().join("1")).unwrap();
            }
            pods.insert(pod, start(root.path(), pod));
            until_ready(pod..pod + 1).await;
            ledger.write(&client).await;
        }

        operate(&format!("node remove runnel-3.{SERVICE}:7400")).await.ok();
        pods.pop().unwrap().end().await.failed(5, "has been removed");
        assert_eq!(client.describe().await.unwrap().members.len(), 3);
        ledger.verify(&client).await;
    })
    .await;
}

/// Runs `deploy/roll` with a `kubectl` that has two outdated pods. Its first call that begins with `failing` fails with `error`.
/// Gives whether the script succeeded, and its waits and evictions.
fn roll(failing: &str, error: &str) -> (bool, Vec<String>) {
    let folder = tempfile::tempdir().unwrap();
    let fail = format!("[ -e failed ] || {{ touch failed; echo '{error}' >&2; return 1; }}");
    let answers = format!("'get pods'*) echo pod/a pod/b;; *namespace}}) echo ns;; '{failing}'*) {fail};;");
    let kubectl =
        format!("sleep() {{ :; }}; kubectl() {{ echo \"$*\" >> calls; case $* in {answers} esac; }}");
    let script = format!("{kubectl}\n{}", include_str!("../../../../deploy/roll"));
    let status = Command::new("sh").args(["-c", &script]).current_dir(&folder).status().unwrap();
    let calls = fs::read_to_string(folder.path().join("calls")).unwrap();
    let is_step =
        |call: &&str| call.contains(" pod/") && !call.contains("--for create") || call.contains("/eviction");
    (
        status.success(),
        calls.lines().filter(is_step).map(|call| call.split(" --timeout").next().unwrap().into()).collect(),
    )
}

#[test]
fn an_upgrade_evicts_a_pod_only_once_the_cluster_and_the_budget_can_spare_it() {
    assert!(MANIFEST.contains("  updateStrategy:\n    type: OnDelete\n"));
    let steps = [
        "exec pod/POD -- runnel cluster wait",
        "create --raw /api/v1/namespaces/ns/pods/POD/eviction -f -",
        "wait pod/POD --for condition=Ready",
    ];
    let all = ["a", "b"].map(|pod| steps.map(|step| step.replace("POD", pod))).concat();
    assert_eq!(roll("none", ""), (true, all.clone()));
    assert_eq!(roll("exec pod/b", ""), (false, all[..4].to_vec()));
    assert_eq!(roll("create", "it would violate the disruption budget"), (true, [&all[..2], &all].concat()));
    assert_eq!(roll("create", "it is forbidden"), (false, all[..2].to_vec()));
}
