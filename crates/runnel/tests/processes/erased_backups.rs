//! What `cluster erase --archive` records, and what restores and prunes make of that.

use std::time::Duration;

use std::fs;

use runnel_bench::cluster::disk;
use runnel_client::{Channel, Client};
use serde_json::{Value, json};

use crate::harness::history::{History, flip_first_bit};

/// Gives the names of a backup that has `alice/1` and `bob`, and of the one that was then taken to erase the first.
async fn erase_alice() -> (History, String, String) {
    let history = History::begin();
    history.send(&["alice/1", "bob"], "hello").await;
    let first = history.back_up().await;
    history.run("channel purge alice/ --force").await.ok();
    history.run("cluster erase --archive archive --prefix alice/").await.ok();
    let erasure = history.run("backup verify archive --json").await.json()["backup"].as_str().unwrap().into();
    (history, first, erasure)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_or_missing_record_blocks_the_earlier_backups_until_the_names_are_given_again() {
    let (mut history, first, erasure) = erase_alice().await;
    let (record, older) =
        (history.archive.join("erasures").join(&erasure), format!("--undelete --backup {first}"));
    for is_missing in [false, true] {
        if is_missing {
            fs::remove_file(&record).unwrap()
        } else {
            flip_first_bit(&record)
        }
        assert_eq!(history.states().await, ["blocked", "complete"]);
        history.run(&format!("backup verify archive --backup {first}")).await.failed(1, "name-erased");
        history.cluster.plan_restore(&history.archive, &older).await.failed(1, "name-erased");
        history.cluster.plan_restore(&history.archive, "").await.ok();
        let name_at = async |backup: &str| {
            history.run(&format!("backup name-erased archive --backup {backup} --prefix alice/")).await
        };
        name_at(&first).await.failed(1, "taken for an erasure");
        name_at(&erasure).await.ok();
        history.restore(&older).await;
        assert_eq!(history.channels().await, ["bob"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_outlasts_its_own_backup_and_covers_none_that_takes_a_lost_number() {
    let (mut history, first, erasure) = erase_alice().await;
    let folder = |name: &str| history.archive.join("backups").join(name);
    let (first_folder, erasure_folder) = (folder(&first), folder(&erasure));
    fs::remove_dir_all(erasure_folder).unwrap();
    history.restore("").await;
    assert_eq!(history.channels().await, ["bob"]);

    fs::remove_dir_all(first_folder).unwrap();
    history.send(&["alice/2"], "she has come back").await;
    history.back_up().await;
    history.restore("").await;
    assert_eq!(history.channels().await, ["alice/2", "bob"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prune_removes_the_names_with_the_last_backup_that_has_them() {
    let (history, ..) = erase_alice().await;
    let has_name = || {
        let mut files = disk::files(&history.archive).into_iter();
        files.any(|file| memchr::memmem::find(&fs::read(file).unwrap(), b"alice").is_some())
    };
    history.run("backup prune archive --keep-last 2").await.ok();
    assert!(has_name());
    history.run("backup prune archive --keep-last 1").await.ok();
    assert!(!has_name());
    assert_eq!(history.states().await, ["complete"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_named_channel_that_lives_on_is_in_the_erasure_s_own_backup_and_in_no_earlier_one() {
    let mut history = History::begin();
    history.send(&["chat", "chat/1", "chatter"], "hello").await;
    let first = history.back_up().await;
    history.run("cluster erase --archive archive --channel chat").await.ok();
    history.run("topic create other").await.ok();
    history.run("cluster erase --archive archive --channel chatter --topic other").await.ok();
    history.restore("").await;
    assert_eq!(history.channels().await, ["chat", "chat/1", "chatter"]);
    history.restore(&format!("--undelete --backup {first}")).await;
    assert_eq!(history.channels().await, ["chatter"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_covers_a_backup_that_only_a_mirror_of_the_archive_has_kept() {
    let mut history = History::begin();
    history.send(&["alice/1", "bob"], "hello").await;
    let (first, mirror) = (history.back_up().await, history.place.path().join("mirror"));
    disk::copy(&history.archive, &mirror).unwrap();
    history.cluster.back_up(&history.archive, "--full").await;
    history.run("backup prune archive --keep-last 1").await.ok();
    history.run("channel purge alice/ --force").await.ok();
    history.run("cluster erase --archive archive --prefix alice/").await.ok();
    // Like `rsync` and `aws s3 sync` by default, this deletes nothing.
    for file in disk::files(&history.archive) {
        let copy = mirror.join(file.strip_prefix(&history.archive).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(file, copy).unwrap();
    }
    history.archive = mirror;
    history.restore(&format!("--undelete --backup {first}")).await;
    assert_eq!(history.channels().await, ["bob"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn names_that_would_leave_nothing_out_are_refused() {
    let (history, _, erasure) = erase_alice().await;
    fs::remove_dir_all(history.archive.join("erasures")).unwrap();
    for command in
        ["cluster erase --archive archive", &format!("backup name-erased archive --backup {erasure}")]
    {
        history.run(&format!("{command} --channel alice/")).await.failed(1, "--prefix");
        history.run(&format!("{command} --prefix alice/ --topic defualt")).await.failed(1, "\"defualt\"");
    }
    assert_eq!(history.states().await, ["blocked", "complete"]);

    history.run("topic create gone").await.ok();
    history.back_up().await;
    history.run("topic delete gone --yes").await.ok();
    history.back_up().await;
    history.run("cluster erase --archive archive --topic gone").await.ok();
}

async fn ask_turns(client: &Client, operation: &str, request: Value) -> Value {
    let answer = client.turns("chat", u64::MAX).ask(operation, &request.to_string()).await;
    serde_json::from_str(&answer.unwrap()).unwrap()
}

/// Each of `ada/kept` and `ada/secret` is a conversation in the topic `chat`, and has an output.
async fn begin_conversations() -> History {
    let history = History::begin();
    let client = history.cluster.client().await;
    ask_turns(&client, "open", json!({ "max_attempts": 3 })).await;
    for name in ["ada/kept", "ada/secret"] {
        let message = json!({
            "conversation": name, "id": "1", "is_id_new": true, "content": "Hello", "when_busy": "queue", "headers": {}
        });
        ask_turns(&client, "send", message).await;
        client.send(Channel::new(format!("{name}/7")).in_topic("chat.output"), "an answer").await.unwrap();
    }
    history
}

async fn names_in(history: &History, topic: &str) -> Vec<Value> {
    let listed = history.run(&format!("channel list --topic {topic} --json")).await.json_lines();
    listed.into_iter().map(|line| line["name"].clone()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_conversation_s_answers_and_its_name_in_the_index_go_with_it_and_its_neighbours_stay_listed() {
    for names in ["--channel ada/secret", "--starts-with ada/s --topic chat"] {
        let mut history = begin_conversations().await;
        let list = json!({ "folder": "ada/", "limit": 10 });
        ask_turns(&history.cluster.client().await, "list", list.clone()).await;
        history.run("topic create plain").await.ok();
        history.run("send --topic plain ada/.conversations mine").await.ok();
        let first = history.back_up().await;
        history.run("channel delete ada/secret --topic chat --force").await.ok();
        history.run(&format!("cluster erase --archive archive {names}")).await.ok();

        history.restore(&format!("--undelete --backup {first}")).await;
        assert_eq!(names_in(&history, "chat.output").await, ["ada/kept/7"]);
        assert_eq!(names_in(&history, "chat").await, ["ada/kept"]);
        assert_eq!(names_in(&history, "plain").await, ["ada/.conversations"]);
        let listed = ask_turns(&history.cluster.client().await, "list", list).await;
        assert_eq!(Vec::from_iter(listed.as_array().unwrap().iter().map(|it| &it["name"])), ["ada/kept"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_purge_of_a_topic_of_turns_deletes_their_answers_too() {
    let history = begin_conversations().await;
    let client = history.cluster.client().await;
    let output = Channel::new("ada/secret/7").in_topic("chat.output");
    client.lease(output, Duration::from_secs(600)).await.unwrap();
    let index = "read ada/.conversations --topic chat";
    assert!(history.run(index).await.ok().contains("secret"));
    history.run("channel purge --starts-with ada/s --topic chat --force").await.ok();
    assert_eq!(names_in(&history, "chat.output").await, ["ada/kept/7"]);
    let listed = history.run(index).await.ok();
    assert!(listed.contains("kept") && !listed.contains("secret"), "{listed}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_without_its_backup_takes_no_living_channel_unasked() {
    let mut history = History::begin();
    history.send(&["chat", "other"], "hello").await;
    let first = history.back_up().await;
    history.run("cluster erase --archive archive --channel chat").await.ok();
    let is_second_manifest = |file: &&std::path::PathBuf| {
        file.ends_with("manifest") && file.to_string_lossy().contains("backups/000002-")
    };
    fs::remove_file(disk::files(&history.archive).iter().find(is_second_manifest).unwrap()).unwrap();

    let flags = format!("--backup {first}");
    history.cluster.plan_restore(&history.archive, &flags).await.failed(1, "--unerase");
    history.restore(&format!("{flags} --unerase")).await;
    assert_eq!(history.channels().await, ["chat", "other"]);
    history.restore(&format!("{flags} --accept-data-loss")).await;
    assert_eq!(history.channels().await, ["other"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_that_leaves_channels_out_is_only_for_builds_that_leave_out_the_same() {
    let history = History::begin();
    history.send(&["chat"], "hello").await;
    let first = history.back_up().await;
    history.run("cluster erase --archive archive --channel chat").await.ok();
    history.cluster.plan_restore(&history.archive, &format!("--undelete --backup {first}")).await.ok();

    let location = runnel_archive::Location { path: history.archive.clone(), key: None };
    let data = history.place.path().join("restored");
    let restore_as_an_earlier_plan = move || {
        let archive = runnel_archive::Archive::open(&location).unwrap();
        let mut plan = archive.plans().unwrap().intact.remove(0);
        assert!(!std::mem::take(&mut plan.later_backups).is_empty(), "an earlier build would accept it");
        runnel_archive::restore(&archive, &plan, &plan.cluster.members[0].address, &data)
    };
    let refusal = tokio::task::spawn_blocking(restore_as_an_earlier_plan).await.unwrap().unwrap_err();
    assert!(refusal.to_string().contains("earlier release's"), "{refusal}");
}
