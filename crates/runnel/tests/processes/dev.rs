//! `runnel dev`, on its usual ports, which a network namespace keeps free.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process, kill_process_group, test_kill_process};

use crate::harness::isolation::isolated;
use crate::harness::program::{Running, run, runnel};
use crate::harness::*;

/// A running `runnel dev`, with what it printed about each node.
struct Dev {
    process: Running,
    pids: Vec<Pid>,
    restart_commands: Vec<String>,
}

impl Dev {
    /// `folder` is where it runs, and where its temporary files go.
    fn start(words: &str, folder: &Path) -> Dev {
        let mut command = runnel(&format!("dev {words}"));
        let mut process = Running::start(command.current_dir(folder).env("TMPDIR", folder).process_group(0));
        let printed = process.read_until("Ctrl-C");
        let rows = printed.lines().filter(|line| line.contains(" serve "));
        let columns = |row: &str| {
            let pid = row.split_whitespace().nth(3).unwrap();
            let (_, restart) = row.split_once(&format!(" {pid} ")).unwrap();
            (Pid::from_raw(pid.parse().unwrap()).unwrap(), restart.trim().to_owned())
        };
        let (pids, restart_commands) = rows.map(columns).unzip();
        Dev { process, pids, restart_commands }
    }

    /// A terminal sends it to the whole process group.
    async fn ctrl_c(self) {
        kill_process_group(self.process.pid(), Signal::INT).unwrap();
        assert!(self.process.end().await.ok().contains("Stopped"));
        assert!(self.pids.iter().all(|&pid| test_kill_process(pid).is_err()), "a node has survived");
    }
}

fn is_empty(folder: &Path) -> bool {
    fs::read_dir(folder).unwrap().next().is_none()
}

#[tokio::test(flavor = "multi_thread")]
async fn dev_outlives_a_killed_node_and_ctrl_c_leaves_nothing_not_even_that_node_restarted() {
    isolated(async |_| {
        let folder = tempfile::tempdir().unwrap();
        let mut dev = Dev::start("", folder.path());
        assert_eq!(dev.pids.len(), 3);
        run(&mut runnel("send chat-1 before")).await.ok();

        kill_process(dev.pids[0], Signal::KILL).unwrap();
        dev.process.read_until("Node 1 ended");
        run(&mut runnel("send chat-1 after --deadline 60s")).await.ok();
        assert_eq!(run(&mut runnel("consume chat-1 -n 2 --raw")).await.ok(), "before\nafter\n");

        let restarted = Running::start(Command::new("sh").args(["-c", &dev.restart_commands[0]]));
        dev.process.read_until("Node 1 is back");
        let healthy = async || run(&mut runnel("cluster status --json")).await.json()["healthy"] == true;
        until("the cluster is whole", healthy).await;

        dev.ctrl_c().await;
        restarted.end().await.ok();
        assert!(is_empty(folder.path()));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn dev_keeps_its_data_across_runs_and_a_second_one_does_it_no_harm() {
    isolated(async |_| {
        let folder = tempfile::tempdir().unwrap();
        let dev = Dev::start("--nodes 5 --data 'my data'", folder.path());
        assert_eq!(dev.pids.len(), 5);
        run(&mut runnel("send chat-1 first")).await.ok();
        let second = async |words: &str| run(runnel(words).current_dir(&folder)).await;
        second("dev --nodes 5 --data 'my data'").await.failed(1, "--port");
        second("dev --nodes 5 --data 'my data' --port 7500").await.failed(1, "my data");
        run(&mut runnel("send chat-1 second")).await.ok();
        dev.ctrl_c().await;

        let dev = Dev::start("--nodes 5 --data 'my data'", folder.path());
        assert_eq!(run(&mut runnel("read chat-1 --raw")).await.ok(), "first\nsecond\n");
        dev.ctrl_c().await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_dev_takes_its_node_and_its_data_along() {
    isolated(async |_| {
        let folder = tempfile::tempdir().unwrap();
        let dev = Dev::start("--nodes 1", folder.path());
        run(&mut runnel("send chat-1 hello")).await.ok();
        dev.process.signal(Signal::KILL);
        until("the data is gone", async || is_empty(folder.path())).await;
        until("the node is gone", async || std::net::TcpStream::connect("127.0.0.1:7400").is_err()).await;
    })
    .await;
}

/// The fixtures that use `--port 0` and `--supervised` are tested in `deploy/packaging/test`.
#[tokio::test]
async fn dev_refuses_to_keep_data_for_ports_that_it_cannot_choose_again() {
    let folder = tempfile::tempdir().unwrap();
    run(runnel("dev --port 0 --data kept").current_dir(&folder)).await.failed(1, "fixed --port");
    assert!(is_empty(folder.path()));
}
