//! What backups, checks, prunes and restores make of an archive whose files have changed.

use std::fs;

use runnel_client::{Code, NodeId, Start};

use crate::harness::history::{History, flip_first_bit};
use crate::harness::lying_store::{Lie, LyingStore};
use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_shares_no_damaged_extent_although_nobody_has_verified_it() {
    let mut history = History::begin();
    history.send(&["a", "b"], "hello").await;
    let first = history.back_up().await;
    flip_first_bit(&history.file(&first, ".pack"));
    history.back_up().await;
    history.run(&format!("backup verify archive --backup {first}")).await.failed(1, "fails its checksum");
    assert_eq!(history.states().await, ["damaged", "complete"]);
    history.restore("").await;
    assert_eq!([history.bodies("a").await, history.bodies("b").await], [["hello"], ["hello"]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_costs_a_restore_only_the_messages_and_records_that_it_touches() {
    let mut history = History::of(Cluster::start_sharded(1, 2, 0));
    let client = history.cluster.client().await;
    let names =
        |shard| Vec::from_iter(names_in(&client, runnel_client::ShardId(shard), "default", "chat").take(3));
    let (mut first, second) = (names(1), names(2));
    first.sort_unstable();
    for name in first.iter().chain(&second) {
        client.send(name, "hello").await.unwrap();
    }
    let backup = history.back_up().await;
    let folder = history.archive.join("backups").join(&backup);
    let file_of = |shard: &str, extension: &str| {
        let files = runnel_bench::cluster::disk::files(&folder);
        let is_it = |name: &str| name.starts_with(shard) && name.ends_with(extension);
        files.into_iter().find(|file| is_it(file.file_name().unwrap().to_str().unwrap())).unwrap()
    };
    let (pack, bytes) = (file_of("1-", "pack"), fs::read(file_of("1-", "pack")).unwrap());
    fs::write(&pack, &bytes[..bytes.len() - 1]).unwrap();
    flip_first_bit(&pack);
    let records = fs::read(file_of("2-", "records")).unwrap();
    fs::write(file_of("2-", "records"), vec![0; records.len()]).unwrap();

    let planned = history.cluster.plan_restore(&history.archive, "--as-copy --accept-data-loss").await;
    assert!(
        planned.stderr.contains("records of 3 channels") && planned.stderr.contains("2 of the messages"),
        "{planned:?}"
    );
    history.restore("--accept-data-loss").await;
    assert_eq!(history.channels().await, first);
    assert_eq!(history.cluster.status(NodeId(1)).await.topics[0].channels, 3);
    assert_eq!(history.bodies(&first[1]).await, ["hello"]);
    let client = history.cluster.client().await;
    for name in [&first[0], &first[2]] {
        assert_refused(client.read(name, Start::Oldest, 0).await, Code::Damaged);
    }
    // Nobody has deleted the channels whose records were damaged.
    history.run("backup --to archive --wait 1m").await.failed(1, "is incomplete");
    fs::write(file_of("2-", "records"), records).unwrap();
    history.restore(&format!("--backup {backup} --undelete --accept-data-loss")).await;
    assert_eq!(history.channels().await.len(), 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prune_relies_only_on_a_backup_that_it_has_read() {
    let history = History::begin();
    history.send(&["chat"], "hello").await;
    let mut packs = Vec::new();
    for _ in 0..4 {
        let name = history.cluster.back_up(&history.archive, "--full").await["backup"].clone();
        packs.push(history.file(name.as_str().unwrap(), ".pack"));
    }
    flip_first_bit(&packs[2]);
    fs::remove_file(&packs[3]).unwrap();
    assert_eq!(history.states().await, ["complete", "complete", "complete", "damaged"]);
    history.run("backup prune archive --keep-last 1").await.ok();
    assert_eq!(history.states().await, ["complete", "damaged", "damaged"]);
    flip_first_bit(&packs[1]);
    history.run("backup prune archive --keep-last 1").await.failed(1, "nothing was removed");
    assert_eq!(history.states().await.len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_backup_s_damage_hinders_no_restore() {
    let mut history = History::begin();
    history.send(&["chat", "deleted"], "hello").await;
    let first = history.back_up().await;
    history.run("channel delete deleted --force").await.ok();
    flip_first_bit(&history.file(&history.back_up().await, "manifest"));
    fs::remove_file(history.file(&history.back_up().await, ".records")).unwrap();
    assert_eq!(history.states().await, ["complete", "damaged", "damaged"]);
    history.run(&format!("backup verify archive --backup {first}")).await.ok();
    history.restore(&format!("--backup {first} --undelete")).await;
    assert_eq!(history.channels().await, ["chat", "deleted"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_manifest_or_plan_passes_under_another_s_name() {
    let history = History::begin();
    fs::write(history.place.path().join("key"), "c3".repeat(32)).unwrap();
    let run = async |words: &str| history.run(&format!("{words} --key-file key")).await;
    let (mut manifests, mut plans) = (Vec::new(), Vec::new());
    for _ in 0..2 {
        let name = run("backup --json --to archive").await.json()["backup"].clone();
        manifests.push(history.file(name.as_str().unwrap(), "manifest"));
        let plan = run("restore plan --as-copy --nodes a:1 --from archive").await.ok();
        plans.push(history.archive.join("plans").join(plan.trim()));
    }
    fs::copy(&plans[0], &plans[1]).unwrap();
    run("backup verify archive").await.failed(1, "the plan");
    fs::copy(&manifests[0], &manifests[1]).unwrap();
    run("backup verify archive").await.failed(1, "is another backup's");
    run("restore --as-copy --data restored --from archive").await.failed(1, "is another backup's");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_plan_is_reported_and_its_cluster_is_still_replaced() {
    let mut history = History::begin();
    history.back_up().await;
    let plan = history.cluster.plan_restore(&history.archive, "").await.ok();
    flip_first_bit(&history.archive.join("plans").join(plan.trim()));
    history.run("backup verify archive").await.failed(1, "is damaged");
    history
        .run(&format!("restore --plan {plan} --data restored --from archive"))
        .await
        .failed(1, "make a new plan");
    history.restore("").await;
    let id = u64::from_str_radix(plan.trim(), 16).unwrap();
    assert!(history.cluster.description().await.replaced_ids.contains(&id));
}

#[tokio::test(flavor = "multi_thread")]
async fn one_bad_bit_in_the_records_costs_no_channel_and_undoes_no_erasure() {
    let mut history = History::begin();
    history.send(&["chat", "erased"], "hello").await;
    let first = history.back_up().await;
    history.run("channel delete erased --force").await.ok();
    history.run("cluster erase --archive archive --channel erased").await.ok();
    let erasure = history.run("backup verify archive --json").await.json()["backup"].clone();
    flip_first_bit(&history.file(erasure.as_str().unwrap(), ".records"));
    history.run("backup verify archive").await.failed(1, "fails its checksum");
    for flags in ["--accept-data-loss", &format!("--backup {first} --undelete")] {
        history.restore(flags).await;
        assert_eq!(history.channels().await, ["chat"]);
        assert_eq!(history.bodies("chat").await, ["hello"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unreadable_old_manifest_stops_only_what_needs_it() {
    let (history, store) = (History::begin(), LyingStore::start().await);
    let run = async |words: &str| history.begin_with(&store, words).end().await;
    history.send(&["chat"], "hello").await;
    let first = run("backup --json --to").await.json()["backup"].as_str().unwrap().to_owned();
    run("backup --full --to").await.ok();
    let manifest = format!("{first}/manifest");
    store.lie(move |request| request.key.ends_with(&manifest).then_some(Lie::Status(403)));
    for words in ["backup --to", "backup verify", "restore --as-copy --data restored --from"] {
        run(words).await.ok();
    }
    assert_eq!(run("backup list --json").await.json_lines()[0]["state"], "unreadable");
    run("backup prune --keep-last 3").await.failed(1, "can't be read");
    run("cluster erase --channel chat --archive").await.ok();
    run("backup prune --keep-last 1").await.ok();
    assert_eq!(run("backup list --json").await.json()["state"], "complete");
}

#[tokio::test(flavor = "multi_thread")]
async fn objects_that_stand_for_folders_hinder_no_prune() {
    let (history, store) = (History::begin(), LyingStore::start().await);
    let run = async |words: &str| history.begin_with(&store, words).end().await;
    for _ in 0..3 {
        let name = run("backup --json --to").await.json()["backup"].as_str().unwrap().to_owned();
        for folder in ["", "backups/", "plans/", &format!("backups/{name}/")] {
            store.objects().insert(format!("archive/{folder}"), Vec::new());
        }
        run("backup prune --keep-last 1").await.ok();
        assert_eq!(run("backup list --json").await.json()["backup"], name);
    }
    run("restore --as-copy --data restored --from").await.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_fails_at_damage_that_its_plan_has_not_given_up() {
    let history = History::begin();
    history.send(&["chat"], "hello").await;
    let backup = history.back_up().await;
    let plan = history.run("restore plan --as-copy --accept-data-loss --nodes a:1 --from archive").await.ok();
    fs::remove_file(history.file(&backup, ".pack")).unwrap();
    let restore = format!("restore --plan {plan} --address a:1 --data restored --from archive");
    history.run(&restore).await.failed(1, "has not given that up");
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_sector_that_cannot_be_read_is_damage_to_the_extents_that_it_touches() {
    use std::os::unix::fs::MetadataExt;

    let history = History::of(Cluster::start_sharded(1, 1, 0));
    let client = history.cluster.client().await;
    for name in ["a", "b", "c"] {
        client.send(name, random_body(10_000)).await.unwrap();
    }
    let pack = history.file(&history.back_up().await, ".pack");
    let (environment, order) = crate::damage::bad_sector(history.place.path());
    fs::write(order, format!("{} 2000", pack.metadata().unwrap().ino())).unwrap();
    let run = async |words: &str| {
        let mut command = program::runnel(words);
        command.envs(environment.clone()).env("RUNNEL_SERVERS", history.cluster.servers());
        program::run(command.current_dir(&history.place)).await
    };
    let restored = run("restore --as-copy --accept-data-loss --data restored --from archive").await;
    assert!(restored.stderr.contains("of 1 of the messages"), "{restored:?}");
    restored.ok();
    run("backup --to archive").await.ok();
    run("backup verify archive").await.ok();
}
