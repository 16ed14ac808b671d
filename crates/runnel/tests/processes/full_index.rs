//! The real index, on a disk that has no room for its next merge.

use std::fs;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use runnel_store::{Error, Filter, Index, Lsm, Reach, Verdict};

use crate::harness::isolation::{Namespaces, isolated};

const DISK_BYTES: u64 = 96 << 20;
const VALUE_BYTES: usize = 1_000;
/// So many ingestions of [`LARGE`] keys make 30 MB, and call for a merge.
const ROUNDS: u32 = 30;
const LARGE: u32 = 1_000;

struct Rig {
    root: PathBuf,
    index: Lsm,
}

/// Each round has keys of its own, which lie between those of all the others.
fn entry(round: u32, number: u32) -> (Vec<u8>, Vec<u8>) {
    ([number, round].map(u32::to_be_bytes).concat(), vec![(round + number) as u8; VALUE_BYTES])
}

fn keep_all() -> Filter {
    Box::new(|_, _| Verdict::Keep)
}

fn bytes_in(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| bytes_in(&entry.unwrap().path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}

/// Something else on the disk takes all but so much.
fn leave_free(root: &Path, bytes: u64) {
    let others = bytes_in(root) - bytes_in(&root.join("filler"));
    fs::write(root.join("filler"), vec![1; (DISK_BYTES - others - bytes) as usize]).unwrap();
}

impl Rig {
    fn due_for_a_merge(namespaces: &Namespaces) -> Rig {
        // Only an empty mount point stays behind, with the build's other files.
        let root = Path::new(env!("CARGO_TARGET_TMPDIR")).join("small-index");
        namespaces.mount_disk(&root, DISK_BYTES as usize);
        fs::create_dir(root.join("index")).unwrap();
        let rig = Rig { index: Lsm::open(&root.join("index"), 1 << 20).unwrap(), root };
        (0..ROUNDS).for_each(|round| rig.ingest(round, LARGE));
        rig
    }

    fn ingest(&self, round: u32, keys: u32) {
        let entries: Vec<_> = (0..keys).map(|number| entry(round, number)).collect();
        self.index.ingest(&mut entries.iter().map(|(key, value)| (&key[..], Some(&value[..])))).unwrap();
    }

    fn merge(&self) -> bool {
        self.index.compact(Reach::Step, keep_all()).unwrap()
    }

    fn table_bytes(&self) -> u64 {
        bytes_in(&self.root.join("index/tables"))
    }

    fn reopened(self) -> Rig {
        drop(self.index);
        Rig { index: Lsm::open(&self.root.join("index"), 1 << 20).unwrap(), root: self.root }
    }

    fn assert_holds(&self, rounds: Range<u32>, keys: u32) {
        let snapshot = self.index.snapshot().unwrap();
        for (key, value) in rounds.flat_map(|round| (0..keys).map(move |number| entry(round, number))) {
            assert_eq!(snapshot.get(&key).unwrap().as_deref(), Some(&value[..]));
        }
        self.index.scrub(usize::MAX, &mut None).unwrap();
    }
}

#[tokio::test]
async fn a_merge_that_does_not_fit_leaves_room_for_the_log_and_waits_for_more() {
    isolated(async |namespaces| {
        const FREE: u64 = 16 << 20;
        let rig = Rig::due_for_a_merge(&namespaces);
        leave_free(&rig.root, FREE);
        assert!(rig.index.snapshot().unwrap().merge_bytes() > FREE, "the node would not refuse sends");
        let (before, most) = (rig.table_bytes(), Arc::new(AtomicU64::new(0)));
        let watch = || -> Filter {
            let (tables, most) = (rig.root.join("index/tables"), most.clone());
            Box::new(move |_, _| {
                most.fetch_max(bytes_in(&tables), Relaxed);
                Verdict::Keep
            })
        };
        assert!(!rig.index.compact(Reach::Step, watch()).unwrap());
        assert!((FREE / 4..FREE * 3 / 4).contains(&(most.swap(0, Relaxed) - before)));
        assert_eq!(rig.table_bytes(), before);

        assert!(!rig.index.compact(Reach::Step, watch()).unwrap());
        assert_eq!(most.load(Relaxed), 0, "it was tried again with no more room");
        assert!(!rig.index.compact(Reach::Sweep, keep_all()).unwrap());
        rig.ingest(ROUNDS, LARGE);
        rig.assert_holds(0..ROUNDS + 1, LARGE);

        fs::remove_file(rig.root.join("filler")).unwrap();
        assert!(rig.merge());
        rig.reopened().assert_holds(0..ROUNDS + 1, LARGE);
    })
    .await;
}

#[tokio::test]
async fn a_merge_that_did_not_fit_is_tried_again_when_its_input_may_have_become_garbage() {
    isolated(async |namespaces| {
        let rig = Rig::due_for_a_merge(&namespaces);
        leave_free(&rig.root, 16 << 20);
        assert!(!rig.merge());
        let before = rig.table_bytes();
        let merges_garbage = |round| {
            rig.ingest(round, 1);
            rig.index.compact(Reach::Step, Box::new(|_, _| Verdict::Remove)).unwrap()
        };
        assert!((ROUNDS..ROUNDS + 20).any(merges_garbage));
        assert!(rig.index.snapshot().unwrap().bytes() < before / 4);
    })
    .await;
}

#[tokio::test]
async fn a_merge_that_meets_a_full_disk_takes_back_only_what_it_wrote() {
    isolated(async |namespaces| {
        let rig = Arc::new(Rig::due_for_a_merge(&namespaces));
        let (beside, mut seen) = (rig.clone(), 0);
        let disturb = Box::new(move |_: &[u8], _: &[u8]| {
            seen += 1;
            // By then it has finished one table and begun another.
            if seen == 20 * LARGE {
                beside.ingest(ROUNDS, LARGE);
                fs::write(beside.root.join("filler"), vec![1; DISK_BYTES as usize]).unwrap_err();
            }
            Verdict::Keep
        });
        assert!(!rig.index.compact(Reach::Step, disturb).unwrap());
        assert!(rig.table_bytes() < rig.index.snapshot().unwrap().bytes() * 21 / 20);
        rig.assert_holds(0..ROUNDS + 1, LARGE);

        fs::remove_file(rig.root.join("filler")).unwrap();
        assert!(rig.merge());
        Arc::into_inner(rig).unwrap().reopened().assert_holds(0..ROUNDS + 1, LARGE);
    })
    .await;
}

/// `lsm-tree` can't record more than 255 runs in a level.
#[tokio::test]
async fn checkpoints_go_on_for_as_long_as_a_merge_does_not_fit() {
    isolated(async |namespaces| {
        const END: u32 = ROUNDS + 400;
        let rig = Rig::due_for_a_merge(&namespaces);
        while rig.merge() {}
        leave_free(&rig.root, 16 << 20);
        for round in ROUNDS..END {
            // As the ledger does.
            while rig.index.snapshot().unwrap().is_crowded() && rig.merge() {}
            // The first key and the last, so that a merge takes in every table below. They are written anew each time.
            let value = round.to_be_bytes();
            let (own, last) = (entry(round, 0), entry(0, LARGE).0);
            let writes = [(&[0][..], &value[..]), (&own.0, &own.1), (&last, &value)];
            rig.index.ingest(&mut writes.into_iter().map(|(key, value)| (key, Some(value)))).unwrap();
        }
        let rig = rig.reopened();
        rig.assert_holds(0..ROUNDS, LARGE);
        rig.assert_holds(ROUNDS..END, 1);
        let newest = rig.index.snapshot().unwrap().get(&[0]).unwrap();
        assert_eq!(newest.as_deref(), Some(&(END - 1).to_be_bytes()[..]));
    })
    .await;
}

#[tokio::test]
async fn an_ingestion_that_meets_a_full_disk_leaves_nothing_behind_and_can_be_repeated() {
    isolated(async |namespaces| {
        let rig = Rig::due_for_a_merge(&namespaces);
        let entries: Vec<_> = (0..LARGE).map(|number| entry(ROUNDS, number)).collect();
        let before = rig.table_bytes();
        // Every step of it meets the end of the disk in turn: the table, the list of tables, and `current`.
        let mut filler = fs::File::create(rig.root.join("filler")).unwrap();
        std::io::copy(&mut std::io::repeat(1), &mut filler).unwrap_err();
        let mut failures = 0;
        while let Err(error) =
            rig.index.ingest(&mut entries.iter().map(|(key, value)| (&key[..], Some(&value[..]))))
        {
            assert!(matches!(&error, Error::Io(error) if error.kind() == ErrorKind::StorageFull), "{error}");
            assert_eq!(rig.table_bytes(), before);
            filler.set_len(filler.metadata().unwrap().len() - 4_096).unwrap();
            failures += 1;
        }
        assert!(failures > 100);
        rig.reopened().assert_holds(0..ROUNDS + 1, LARGE);
    })
    .await;
}

#[tokio::test]
async fn what_a_burst_has_left_is_merged_once_the_node_is_quiet() {
    isolated(async |namespaces| {
        let rig = Rig::due_for_a_merge(&namespaces);
        while rig.merge() {}
        let merged = rig.table_bytes();
        (0..8).for_each(|round| rig.ingest(round, LARGE));
        assert!(!rig.merge());
        (0..12).for_each(|round| rig.ingest(round, 1));
        while rig.merge() {}
        assert!(rig.table_bytes() < merged + (1 << 20), "the repeated keys still take room");
    })
    .await;
}
