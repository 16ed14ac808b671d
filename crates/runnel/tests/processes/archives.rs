//! An archive through time: increments, encryption, `verify`, `prune`, and restores of a part, as `docs/operate/backups.md` has them.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use runnel_auth::Action;
use runnel_bench::cluster::disk;
use serde_json::Value;
use tempfile::tempdir;

use crate::harness::backups::{REPLACE, back_up};
use crate::harness::bucket::{BUCKET, Bucket};
use crate::harness::guarded::{Guarded, on_prefix};
use crate::harness::history::History;
use crate::harness::program::{Ended, run, runnel};
use crate::harness::web::{Scrape, watched_cluster};
use crate::harness::*;

const BODY_BYTES: usize = 100_000;

async fn upkeep(archive: &Path, words: &str) -> Ended {
    run(runnel(&format!("backup {words} --json")).arg(archive)).await
}

async fn states(archive: &Path) -> Vec<Value> {
    upkeep(archive, "list").await.json_lines().into_iter().map(|line| line["state"].clone()).collect()
}

/// Rounded down, which leaves out the records.
fn bodies_written(backup: &Value) -> u64 {
    backup["written_bytes"].as_u64().unwrap() / BODY_BYTES as u64
}

fn bodies_stored(archive: &Path) -> u64 {
    disk::files(archive).iter().map(|file| file.metadata().unwrap().len()).sum::<u64>() / BODY_BYTES as u64
}

fn newest_file(archive: &Path, ending: &str) -> PathBuf {
    disk::files(archive).into_iter().filter(|file| file.to_str().unwrap().ends_with(ending)).max().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_writes_only_what_is_new_and_pruning_frees_only_what_no_backup_needs() {
    let ((mut cluster, http), folder) = (watched_cluster(1), tempdir().unwrap());
    let (client, archive) = (cluster.client().await, folder.path());
    let [kept, reused] =
        Vec::from_iter(names_in(&client, runnel_client::ShardId(1), "default", "chat").take(2))
            .try_into()
            .unwrap();
    for name in [&kept, &reused, &reused, &reused] {
        client.send(name, random_body(BODY_BYTES)).await.unwrap();
    }
    let age = async || Scrape::of(&http).sum("backup_age_seconds");
    assert_eq!(age().await, 0.0);
    assert_eq!(bodies_written(&cluster.back_up(archive, "").await), 4);
    until("the backup has an age", async || age().await > 0.0).await;
    assert_eq!(bodies_written(&cluster.back_up(archive, "").await), 0);
    client.send(&kept, random_body(BODY_BYTES)).await.unwrap();
    cluster.run(&format!("channel delete {reused} --force")).await.ok();
    client.send(&reused, random_body(BODY_BYTES)).await.unwrap();
    send_numbers(&client, &reused, 2).await;
    assert_eq!(bodies_written(&cluster.back_up(archive, "").await), 2);

    let pruned = async |flags| {
        upkeep(archive, &format!("prune {flags}")).await.json()["backups"].as_array().unwrap().len()
    };
    assert_eq!((pruned("--keep-within 1h").await, pruned("--keep-last 1 --dry-run").await), (0, 2));
    assert_eq!((pruned("--keep-last 2").await, pruned("--keep-last 0").await), (1, 1));
    assert_eq!((states(archive).await, bodies_stored(archive)), (vec!["complete".into()], 6));
    upkeep(archive, "verify").await.ok();
    assert_eq!(
        bodies_written(&cluster.back_up(archive, "").await),
        1,
        "a pack that is mostly dead is given up"
    );
    assert_eq!((pruned("--keep-last 1").await, bodies_stored(archive)), (1, 3));

    let before = [read_all(&client, &kept).await, read_all(&client, &reused).await];
    cluster.restore(archive, "").await;
    cluster.start_all();
    let client = cluster.client().await;
    assert!(before == [read_all(&client, &kept).await, read_all(&client, &reused).await]);
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_is_found_and_neither_built_upon_nor_kept_in_the_place_of_a_good_backup() {
    let (cluster, folder) = (Cluster::start_sharded(1, 1, 0), tempdir().unwrap());
    let archive = folder.path();
    cluster.client().await.send("chat", random_body(BODY_BYTES)).await.unwrap();
    for flags in ["", "--full", ""] {
        cluster.back_up(archive, flags).await;
    }
    disk::flip_bit(&newest_file(archive, ".pack"), &mut rand::rng()).unwrap();
    upkeep(archive, "verify").await.failed(1, "fails its checksum");
    upkeep(archive, "prune --keep-last 1").await.ok();
    assert_eq!(states(archive).await, ["complete", "damaged", "damaged"]);
    assert_eq!(bodies_written(&cluster.back_up(archive, "").await), 1);

    for ending in [".pack", ".records"] {
        fs::remove_file(newest_file(archive, ending)).unwrap();
        assert_eq!(bodies_written(&cluster.back_up(archive, "").await), 1);
        upkeep(archive, "verify").await.ok();
    }
    cluster.back_up(archive, "--full").await;
    fs::remove_file(newest_file(archive, "manifest")).unwrap();
    upkeep(archive, "prune --keep-last 1").await.ok();
    assert_eq!(states(archive).await, ["complete", "unfinished"]);
    assert_eq!(bodies_stored(archive), 2, "the files of a backup that may be under way stay");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_leaves_out_only_what_an_erasure_has_named_and_what_lacks_its_prefix() {
    let (mut cluster, folder) = (Cluster::start(1), tempdir().unwrap());
    let (client, archive) = (cluster.client().await, folder.path());
    for name in ["alice/1", "alice/2", "bob/1", "bob/2", "carol/1", "dave/1"] {
        client.send(name, format!("the words of {name}")).await.unwrap();
    }
    let first = cluster.back_up(archive, "").await["backup"].clone();
    cluster.run("channel purge alice/ --force").await.ok();
    client.send("alice/2", "somebody else's").await.unwrap();
    cluster.run("cluster erase").await.failed(1, "the cluster has backups");
    let erase = format!("cluster erase --archive '{}'", archive.display());
    cluster.run(&erase).await.failed(1, "--prefix, --channel or --topic");
    cluster.run("cluster erase --ignore-backups --prefix alice/").await.failed(1, "need --archive");
    cluster.run(&format!("{erase} --prefix alice/")).await.ok();
    cluster.run("channel purge bob/ --force").await.ok();
    cluster.back_up(archive, "").await;

    let restore_first = async |cluster: &mut Cluster, flags: &str, expected: &[&str]| {
        cluster.restore(archive, &format!("--backup {first} {flags}")).await;
        assert_eq!(cluster.find_in_log(runnel_client::NodeId(1), b"alice"), None);
        cluster.start_all();
        let listed = cluster.run("channel list --json").await.json_lines();
        let mut names = Vec::from_iter(listed.iter().map(|line| line["name"].as_str().unwrap()));
        names.sort_unstable();
        assert_eq!(names, expected);
        assert_eq!(cluster.status(runnel_client::NodeId(1)).await.topics[0].channels, expected.len() as u64);
        for name in names {
            assert_eq!(
                read_all(&cluster.client().await, name.to_owned()).await[0].body,
                format!("the words of {name}")
            );
        }
    };
    restore_first(&mut cluster, "--undelete --prefix bob/", &["bob/1", "bob/2"]).await;
    assert!(cluster.description().await.replaced_ids.is_empty(), "a part must not stop the whole");
    restore_first(&mut cluster, "--undelete", &["bob/1", "bob/2", "carol/1", "dave/1"]).await;
    cluster.plan_restore(archive, &format!("--backup {first}")).await.failed(1, "--undelete");
}

#[tokio::test(flavor = "multi_thread")]
async fn encrypted_backups_in_a_bucket_are_taken_checked_pruned_and_restored() {
    let mut cluster = Cluster::start(3);
    let (client, bucket, keys) = (cluster.client().await, Bucket::start().await, tempdir().unwrap());
    for (name, text) in [
        ("right", format!("\u{feff}{}\r\n", "5A".repeat(32))),
        ("wrong", "5b".repeat(32)),
        ("short", "5a".into()),
    ] {
        fs::write(keys.path().join(name), text).unwrap();
    }
    let (archive, servers) = (format!("s3://{BUCKET}/prod/chat"), cluster.servers());
    let command = |words: &str| {
        let mut command = runnel(&words.replace("ARCHIVE", &archive));
        bucket.introduce_to(&mut command).env("RUNNEL_SERVERS", &servers).current_dir(keys.path());
        command
    };
    let operate = async |words: &str| run(command(words).env("RUNNEL_BACKUP_KEY_FILE", "right")).await;
    operate("backup list ARCHIVE").await.failed(1, "holds no backup");
    let mut ledger = Ledger::new(&client, "saved").await;
    for _ in 0..2 {
        ledger.write(&client).await;
        operate("backup --to ARCHIVE").await.ok();
    }
    run(&mut command("backup --to ARCHIVE")).await.failed(1, "is encrypted");
    operate("backup --to ARCHIVE --key-file wrong").await.failed(1, "another key");
    operate("backup prune ARCHIVE --keep-last 1 --key-file wrong").await.failed(1, "another key");
    operate("backup list ARCHIVE --key-file short").await.failed(1, "64 hexadecimal digits");
    run(command("backup list ARCHIVE").env("AWS_SECRET_ACCESS_KEY", "mistyped")).await.failed(1, "403");
    operate(&format!("backup --to s3://{BUCKET}")).await.failed(1, "and no backups");
    operate("backup --to gs://other/chat").await.failed(1, "is a folder, or s3://");

    assert!(operate("backup prune ARCHIVE --keep-last 1").await.ok().contains("Removed 1 backups"));
    assert_eq!(operate("backup list ARCHIVE --json").await.json()["messages"], 160);
    operate("backup verify ARCHIVE").await.ok();
    cluster.kill_all();
    let plan = operate(&format!("restore plan {REPLACE} --from ARCHIVE --nodes {servers}")).await.ok();
    for node in cluster.nodes() {
        let (address, data) = (cluster.address(node), cluster.folder(node));
        disk::wipe(&data).unwrap();
        operate(&format!(
            "restore --from ARCHIVE --plan {plan} --address {address} --data '{}'",
            data.display()
        ))
        .await
        .ok();
    }
    cluster.start_all();
    ledger.verify(&cluster.client().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_operator_may_take_a_backup_and_an_encrypted_one_shows_no_name_or_body() {
    let (guarded, folder) = (Guarded::start(1, &[]), tempdir().unwrap());
    let (cluster, archive, key) =
        (&guarded.cluster, folder.path().join("archive"), folder.path().join("key"));
    let client = cluster.client().await;
    client.create_topic(topic("private-topic")).await.unwrap();
    client.send(("private-topic", "private-name"), "private body").await.unwrap();
    fs::write(&key, "c3".repeat(32)).unwrap();
    let back_up = async |action, topic| {
        let mut command = runnel(&format!("backup --servers {} --to", cluster.servers()));
        cluster.introduce_to(command.arg(&archive).arg("--key-file").arg(&key));
        run(command.env("RUNNEL_TOKEN", guarded.token("somebody", &[on_prefix(action, topic, "")]))).await
    };
    back_up(Action::Read, "*").await.failed(3, "does not grant admin");
    back_up(Action::Admin, "private-topic").await.failed(3, "does not grant admin");
    assert!(disk::files(&archive).is_empty());
    assert!(back_up(Action::Admin, "*").await.ok().contains("1 messages"));
    for file in disk::files(&archive) {
        assert_eq!(memchr::memmem::find(&fs::read(&file).unwrap(), b"private"), None, "in {file:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_salvage_does_not_take_a_node_that_refuses_its_token_for_a_lost_one() {
    let guarded = Guarded::start(1, &[]);
    let mut command = runnel(&format!("cluster salvage --servers {}", guarded.cluster.servers()));
    guarded.cluster.introduce_to(&mut command);
    let token = guarded.token("somebody", &[on_prefix(Action::Admin, "default", "")]);
    run(command.env("RUNNEL_TOKEN", token)).await.failed(3, "FORBIDDEN");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_removes_interrupted_ones_and_none_that_is_under_way_or_has_lost_its_manifest() {
    let history = History::begin();
    let (first, backups) = (history.back_up().await, history.archive.join("backups"));
    assert!(!backups.join(&first).join("unfinished").exists());
    let [interrupted, running, whole] = [2, 3, 4].map(|number| {
        let folder = backups.join(format!("00000{number}{}", &first[6..]));
        std::fs::create_dir(&folder).unwrap();
        std::fs::write(folder.join("1-0.pack"), "messages").unwrap();
        folder
    });
    for draft in [&interrupted, &running] {
        std::fs::write(draft.join("unfinished"), "\n").unwrap();
    }
    let lock = std::fs::File::options().write(true).open(running.join("unfinished")).unwrap();
    lock.lock().unwrap();
    history.back_up().await;
    assert_eq!([interrupted, running, whole].map(|it| it.exists()), [false, true, true]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_folders_lacks_what_has_expired_since_a_quiet_shard_s_last_entry() {
    // A quiet shard logs the time after about 8 and 16 seconds.
    let mut history = History::of(Cluster::start_sharded(1, 2, 0));
    history.run("topic create brief --no-groups --idle 10s").await.ok();
    let client = history.cluster.client().await;
    let [quiet, busy] = [1, 2].map(runnel_proto::ShardId);
    let expiring = names_in(&client, quiet, "brief", "gone").next().unwrap();
    let other = names_in(&client, busy, "default", "kept").next().unwrap();
    client.send(("brief", expiring.as_str()), "secret").await.unwrap();
    tokio::time::sleep(Duration::from_secs(10)).await;
    // A node whose log is written saves its clock once a second.
    for _ in 0..20 {
        client.send(other.clone(), "hello").await.unwrap();
        tokio::time::sleep(Duration::from_millis(150)).await;
    }
    history.cluster.kill_all();
    back_up(&history.archive, &history.cluster.folders()).await.ok();
    history.restore("").await;
    assert!(history.cluster.run("channel list --topic brief --json").await.json_lines().is_empty());
    assert_eq!(history.channels().await, [other]);
}
