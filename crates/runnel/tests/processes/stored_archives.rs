//! Real archives of earlier formats restore whole, and take further backups.
//!
//! `scripts/record-archives` wrote them, with their node's folder and its answers. That names a fixed port, so the nodes run in a
//! network namespace.

use std::fs;
use std::path::Path;

use serde_json::Value;

use crate::harness::isolation::isolated;
use crate::harness::program::{Ended, Running, run, runnel};
use crate::stored::{assert_says_the_same, unpack};

const FIXTURE: &str = "archives-6-a6452b6b";

async fn command(root: &Path, words: &str) -> Ended {
    run(runnel(words).current_dir(root)).await
}

fn serve(root: &Path, data: &str) -> Running {
    Running::start(runnel(&format!("serve --listen 127.0.0.1:7400 --data {data}")).current_dir(root))
}

async fn assert_restores(root: &Path, flags: &str, answers: &str) {
    command(root, &format!("restore --data restored {flags}")).await.ok();
    let node = serve(root, "restored");
    let answers: Value = serde_json::from_slice(&fs::read(root.join(answers)).unwrap()).unwrap();
    let call = async |words: &str| {
        command(root, &format!("{words} --topic chat --json --deadline 50s")).await.json_lines()
    };
    for (channel, messages) in answers.as_object().unwrap() {
        assert_says_the_same(&call(&format!("read {channel}")).await.into(), messages);
    }
    assert_eq!(call("channel list").await.len(), 6, "the erased channel must stay away");
    drop(node);
    fs::remove_dir_all(root.join("restored")).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn archives_of_format_6_restore_whole_and_take_further_backups() {
    isolated(async |_| {
        let root = unpack(FIXTURE);
        let root = root.path();
        for (folder, key) in [("plain", ""), ("encrypted", "--key-file key")] {
            let archive = format!("{folder} {key}");
            let plan =
                fs::read_dir(root.join(folder).join("plans")).unwrap().next().unwrap().unwrap().file_name();
            assert_restores(root, &format!("--plan {} --from {archive}", plan.display()), "answers.json")
                .await;
            let listed = command(root, &format!("backup list --json {archive}")).await.json_lines();
            assert_eq!(Vec::from_iter(listed.iter().map(|it| &it["state"])), ["complete"; 3]);
            let before_erasure =
                format!("--as-copy --undelete --backup {} --from {archive}", listed[1]["backup"]);
            assert_restores(root, &before_erasure, "answers.json").await;

            let node = serve(root, "data");
            command(root, &format!("cluster erase --deadline 50s --archive {archive}")).await.ok();
            drop(node);
            assert_restores(root, &before_erasure, "answers.json").await;
            command(root, &format!("backup prune --keep-last 1 {archive}")).await.ok();
            assert_restores(root, &format!("--as-copy --from {archive}"), "last-answers.json").await;
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_takes_over_none_of_the_wrong_messages_that_one_of_format_6_may_have() {
    isolated(async |_| {
        let root = unpack(FIXTURE);
        command(root.path(), "backup --to gone-back data").await.ok();
        assert_restores(root.path(), "--as-copy --from gone-back", "last-answers.json").await;
    })
    .await;
}
