//! The store on a real file system, and the folder that it lives in.

use std::fs;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use runnel_proto::wire::{Cluster, Shard};
use runnel_store::{Error, Folder, Identity};

use crate::rig::{HISTORY, IDLE, Rig, TINY, random, tidy};

fn used_folder() -> (tempfile::TempDir, Folder) {
    let directory = tempfile::tempdir().unwrap();
    let folder = Folder::lock(directory.path()).unwrap();
    assert_eq!(folder.identity().unwrap(), None);
    folder.save_identity(&Identity { disk: 7, ..Identity::default() }).unwrap();
    Rig::new(folder.open(TINY).unwrap(), IDLE, HISTORY).chatter(20).unwrap();
    (directory, folder)
}

#[test]
fn a_folder_has_one_user_at_a_time_and_remembers_whose_it_is() {
    let (directory, folder) = used_folder();
    let Err(Error::Locked { holder, .. }) = Folder::lock(directory.path()) else { panic!("not locked") };
    assert_eq!(holder, std::process::id().to_string());
    drop(folder);
    assert_eq!(Folder::lock(directory.path()).unwrap().identity().unwrap().unwrap().disk, 7);
}

#[test]
fn somebody_elses_folder_is_left_alone() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("thesis.tex"), "").unwrap();
    assert!(matches!(Folder::lock(directory.path()), Err(Error::Foreign { .. })));
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
}

#[test]
fn a_missing_identity_index_or_log_is_damage() {
    for name in ["identity", "index", "index/current", "index/tables", "log"] {
        let (directory, folder) = used_folder();
        fs::rename(directory.path().join(name), directory.path().join(".lost")).unwrap();
        let opened = folder.identity().and_then(|_| folder.open(TINY));
        assert!(matches!(opened, Err(Error::Damaged(_))), "{name}");
    }
}

#[test]
fn setting_aside_leaves_a_blank_folder_even_if_it_was_cut_short() {
    let (directory, folder) = used_folder();
    let aside = directory.path().join("set-aside");
    fs::create_dir_all(aside.join("moving")).unwrap();
    fs::rename(directory.path().join("identity"), aside.join("moving/identity")).unwrap();
    drop(folder);

    let folder = Folder::lock(directory.path()).unwrap();
    assert_eq!(folder.identity().unwrap(), None);
    assert!(["identity", "log", "index"].iter().all(|name| aside.join("1").join(name).exists()));
    assert!(folder.open(TINY).unwrap().recovered.spaces.is_empty());
    assert_eq!(folder.set_aside().unwrap(), aside.join("2"));
    folder.date_set_aside(&aside.join("2"), &Cluster::default());
    folder.discard_set_aside(&Cluster::default()).unwrap();
    assert!(!aside.exists());
}

#[test]
fn what_was_set_aside_before_a_salvage_is_never_discarded() {
    let (_directory, folder) = used_folder();
    let shards = vec![Shard { salvaged_version: 100, ..Shard::default() }];
    let salvaged = Cluster { version: 100, shards, ..Cluster::default() };
    let [earlier, undated, later] = [(); 3].map(|()| folder.set_aside().unwrap());
    folder.date_set_aside(&earlier, &Cluster { version: 99, ..Cluster::default() });
    folder.date_set_aside(&later, &salvaged);
    assert_eq!(folder.discard_set_aside(&salvaged).unwrap().len(), 2);
    assert!(earlier.join("log").exists() && undated.exists() && !later.exists());
}

#[test]
fn what_was_set_aside_in_another_cluster_is_never_discarded() {
    let (_directory, folder) = used_folder();
    let [former, present] = [1, 2].map(|id| Cluster { id, ..Cluster::default() });
    let dated = folder.set_aside().unwrap();
    folder.date_set_aside(&dated, &former);
    let [undated, own] = [&former, &present].map(|cluster| {
        folder.save_identity(&Identity { cluster: Some(cluster.clone()), ..Identity::default() }).unwrap();
        folder.set_aside().unwrap()
    });
    assert_eq!(folder.discard_set_aside(&present).unwrap().len(), 2);
    assert!(dated.join("log").exists() && undated.exists() && !own.exists());
}

#[test]
fn what_was_set_aside_without_a_note_or_an_intact_identity_is_never_discarded() {
    let harms: [fn(&Path) -> io::Result<()>; 2] = [|it| fs::write(it, "damaged"), |it| fs::remove_file(it)];
    for harm in harms {
        let (directory, folder) = used_folder();
        harm(&directory.path().join("identity")).unwrap();
        let place = folder.set_aside().unwrap();
        let archive = place.with_extension("tar");
        fs::write(&archive, "an operator's copy").unwrap();
        assert_eq!(folder.discard_set_aside(&Cluster { id: 2, ..Cluster::default() }).unwrap().len(), 2);
        assert!(place.join("log").exists() && archive.exists());
    }
}

#[test]
fn checkpoints_that_were_set_aside_just_before_a_crash_are_known_to_be_the_clusters_own() {
    let directory = tempfile::tempdir().unwrap();
    let folder = Folder::lock(directory.path()).unwrap();
    let [former, present] = [1, 2].map(|id| Cluster { id, ..Cluster::default() });
    folder.save_identity(&Identity { cluster: Some(former.clone()), ..Identity::default() }).unwrap();
    let mut rig = Rig::new(folder.open(TINY).unwrap(), IDLE, HISTORY);
    rig.chatter(20).unwrap();
    rig.note_replay_start();
    rig.checkpoint().unwrap();
    drop(rig);
    let place = folder.set_checkpoints_aside(TINY).unwrap();
    assert_eq!(folder.discard_set_aside(&present).unwrap(), [place]);
    assert!(folder.discard_set_aside(&former).unwrap().is_empty());
}

#[test]
fn checkpoints_of_an_irreplaceable_disk_are_kept_when_they_are_set_aside() {
    let directory = tempfile::tempdir().unwrap();
    let folder = Folder::lock(directory.path()).unwrap();
    let cluster = Cluster { id: 1, ..Cluster::default() };
    folder.save_identity(&Identity { cluster: Some(cluster.clone()), ..Identity::default() }).unwrap();
    let mut rig = Rig::new(folder.open(TINY).unwrap(), IDLE, HISTORY);
    rig.chatter(20).unwrap();
    rig.note_replay_start();
    rig.checkpoint().unwrap();
    drop(rig);
    folder.mark_irreplaceable().unwrap();
    let place = folder.set_checkpoints_aside(TINY).unwrap();
    assert_eq!(folder.discard_set_aside(&cluster).unwrap(), [place]);
    assert!(folder.is_marked_irreplaceable().unwrap(), "the recent log is as irreplaceable");
}

#[test]
fn a_start_closes_an_identity_that_was_restored_as_public() {
    let (directory, folder) = used_folder();
    drop(folder);
    let identity = directory.path().join("identity");
    fs::set_permissions(&identity, fs::Permissions::from_mode(0o644)).unwrap();
    Folder::lock(directory.path()).unwrap();
    assert_eq!(identity.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn no_other_user_can_reach_the_data_even_in_a_folder_that_was_restored_as_public() {
    let (directory, folder) = used_folder();
    let path = |name| directory.path().join(name);
    let is_private = |name| path(name).metadata().unwrap().permissions().mode() & 0o077 == 0;
    assert!(["identity", "log", "log/0000000001.log", "index"].into_iter().all(is_private));
    for name in ["log", "index"] {
        fs::set_permissions(path(name), fs::Permissions::from_mode(0o755)).unwrap();
    }
    drop(folder.open(TINY).unwrap());
    folder.set_aside().unwrap();
    assert!(["set-aside", "set-aside/1/log", "set-aside/1/index"].into_iter().all(is_private));
}

#[test]
fn real_files_hold_everything_while_background_threads_work_and_across_restarts() {
    live_on_real_files(TINY);
}

#[test]
fn so_do_those_of_a_very_busy_log_which_are_read_through_the_page_cache_and_written_past_it() {
    live_on_real_files(runnel_store::Options { tunes_for_peaks: true, ..TINY });
}

fn live_on_real_files(options: runnel_store::Options) {
    let directory = tempfile::tempdir().unwrap();
    let (folder, random) = (Folder::lock(directory.path()).unwrap(), &mut random(0));
    let mut rig = Rig::new(folder.open(options).unwrap(), IDLE, HISTORY);
    for _ in 0..3 {
        let (store, finished) = (rig.store.clone(), AtomicBool::new(false));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !finished.load(Relaxed) {
                    assert!(tidy(&store).unwrap().is_empty());
                }
            });
            let broker = scope.spawn(|| {
                for _ in 0..40 {
                    rig.live(random, 1).unwrap();
                    rig.check();
                }
            });
            let lived = broker.join();
            finished.store(true, Relaxed);
            lived.unwrap();
        });
        assert!(rig.counter("relocated_messages") > 0 && rig.counter("index_entries_dropped") > 0);
        rig = rig.resume(folder.open(options).unwrap());
        rig.check();
    }
}
