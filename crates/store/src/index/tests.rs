//! The real index against a model, and against damage to each of its files.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use proptest::prelude::*;

use super::*;

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

fn open(path: &Path) -> Result<Lsm, Error> {
    Lsm::open(path, 1 << 20)
}

fn key(number: u32) -> Vec<u8> {
    // Of several lengths, and some the start of others.
    format!("key-{number}").into_bytes()
}

fn ingest(index: &Lsm, model: &mut Model, writes: BTreeMap<Vec<u8>, Option<Vec<u8>>>) {
    index.ingest(&mut writes.iter().map(|(key, value)| (&key[..], value.as_deref()))).unwrap();
    for (key, value) in writes {
        match value {
            Some(value) => model.insert(key, value),
            None => model.remove(&key),
        };
    }
}

/// Values that start with 0 are garbage, which may be there or not.
fn is_live(value: &[u8]) -> bool {
    value[0] != 0
}

fn filter() -> Filter {
    Box::new(|_, value| if is_live(value) { Verdict::Keep } else { Verdict::Remove })
}

/// Fails with the index's own error, and panics on a wrong answer.
fn compare(index: &dyn Snapshot, model: &Model, keys: u32) -> Result<(), Error> {
    for key in (0..keys).map(key) {
        let wanted = model.get(&key).map(Vec::as_slice);
        match index.get(&key)? {
            None => assert!(!wanted.is_some_and(is_live), "{key:?} is lost"),
            Some(value) => assert_eq!(Some(&*value), wanted),
        }
    }
    for range in [key(0)..b"l".to_vec(), key(15)..key(7), key(3)..key(30), key(7)..key(15)] {
        let found = index.range(range.clone()).collect::<Result<Vec<_>, _>>()?;
        let found = found.iter().map(|(key, value)| (&**key, &**value)).filter(|(_, value)| is_live(value));
        let wanted = model.iter().filter(|(key, value)| range.contains(*key) && is_live(value));
        assert!(found.eq(wanted.map(|(key, value)| (&key[..], &value[..]))));
    }
    Ok(())
}

fn files(path: &Path) -> Vec<PathBuf> {
    let entries = [path, &path.join("tables")].map(|folder| fs::read_dir(folder).unwrap());
    entries.into_iter().flatten().map(|entry| entry.unwrap().path()).filter(|path| path.is_file()).collect()
}

#[derive(Clone, Debug)]
enum Step {
    /// So many keys from a first one at a stride, with a value that starts so, or removed.
    Ingest(u32, u32, u32, Option<u8>),
    Compact(Reach),
    Pin,
    Reopen,
}

const KEYS: u32 = 6_000;

fn step() -> impl Strategy<Value = Step> {
    let count = prop_oneof![1..20u32, 1..KEYS];
    let ingest = (count, 0..KEYS, 1..4u32, prop::option::weighted(0.8, 0..4u8));
    prop_oneof![
        12 => ingest.prop_map(|(count, first, stride, value)| Step::Ingest(count, first, stride, value)),
        4 => Just(Step::Compact(Reach::Step)),
        1 => Just(Step::Compact(Reach::Sweep)),
        1 => Just(Step::Pin),
        2 => Just(Step::Reopen),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    #[test]
    fn it_agrees_with_a_model_and_snapshots_do_not_change(steps in prop::collection::vec(step(), 1..50)) {
        let folder = tempfile::tempdir().unwrap();
        let (mut index, mut model, mut pinned) = (open(folder.path()).unwrap(), Model::new(), None);
        for (at, step) in steps.into_iter().enumerate() {
            match step {
                Step::Ingest(count, first, stride, value) => {
                    let write = |n| (key((first + n * stride) % KEYS), value.map(|byte| vec![byte, at as u8, n as u8]));
                    ingest(&index, &mut model, (0..count).map(write).collect());
                }
                Step::Compact(reach) => _ = index.compact(reach, filter()).unwrap(),
                Step::Pin => pinned = Some((index.snapshot().unwrap(), model.clone())),
                Step::Reopen => {
                    drop((index, pinned.take()));
                    index = open(folder.path()).unwrap();
                }
            }
            index.scrub(usize::MAX, &mut None).unwrap();
            compare(&*index.snapshot().unwrap(), &model, KEYS).unwrap();
            if let Some((snapshot, model)) = &pinned {
                compare(&**snapshot, model, KEYS).unwrap();
            }
        }
    }
}

/// Enough for several tables to a run, and for a level above the last.
#[test]
fn it_agrees_with_a_model_over_several_levels_and_frees_what_it_has_merged() {
    const KEYS: u32 = 100_000;
    let folder = tempfile::tempdir().unwrap();
    let (index, mut model) = (open(folder.path()).unwrap(), Model::new());
    for round in 0..40 {
        let write = |n: u32| {
            let value = vec![(n + round) as u8 % 16; 1_500];
            (key((n * 13 + round * 7_919) % KEYS), (!n.is_multiple_of(32)).then_some(value))
        };
        ingest(&index, &mut model, (0..6_000).map(write).collect());
        while index.compact(Reach::Step, filter()).unwrap() {}
    }
    compare(&*index.snapshot().unwrap(), &model, KEYS).unwrap();

    index.compact(Reach::Sweep, filter()).unwrap();
    compare(&*index.snapshot().unwrap(), &model, KEYS).unwrap();
    let live = model.values().filter(|value| is_live(value)).count() as u64 * 1_500;
    let on_disk: u64 = files(folder.path()).iter().map(|file| file.metadata().unwrap().len()).sum();
    assert!(live > 64 << 20 && on_disk < live + live / 8, "{on_disk} bytes for {live}");
}

#[test]
fn damage_to_any_file_is_never_a_wrong_answer_and_a_tables_is_always_found() {
    const KEYS: u32 = 40;
    let folder = tempfile::tempdir().unwrap();
    let (index, mut model) = (open(folder.path()).unwrap(), Model::new());
    ingest(&index, &mut model, (0..KEYS).map(|n| (key(n), Some(vec![1]))).collect());
    ingest(&index, &mut model, (0..KEYS / 2).map(|n| (key(2 * n), (n % 2 == 0).then(|| vec![2]))).collect());
    drop(index);
    // Opening removes the older versions' files.
    drop(open(folder.path()).unwrap());

    let originals: Vec<_> =
        files(folder.path()).into_iter().map(|file| (fs::read(&file).unwrap(), file)).collect();
    assert_eq!(originals.len(), 4);
    for (bytes, file) in &originals {
        let flips = (0..bytes.len()).map(|at| {
            let mut flipped = bytes.clone();
            flipped[at] ^= 0x80 >> (at % 3);
            flipped
        });
        let cuts = (0..bytes.len()).step_by(5).map(|length| bytes[..length].to_vec());
        // A count that is as large as it can be must not be allocated for.
        let blots = (0..bytes.len()).map(|at| [&bytes[..at], &[0xff], &bytes[at + 1..]].concat());
        for harmed in flips.chain(cuts).chain(blots).filter(|harmed| harmed != bytes) {
            fs::write(file, &harmed).unwrap();
            let result = open(folder.path()).and_then(|index| {
                compare(&*index.snapshot()?, &model, KEYS)?;
                index.scrub(usize::MAX, &mut None)
            });
            // The last byte of `current` is never used.
            let is_harmless = file.ends_with("current") && harmed.starts_with(&bytes[..bytes.len() - 1]);
            assert!(matches!(result, Err(Error::Damaged(_))) || is_harmless, "{file:?}: {result:?}");
        }
        fs::write(file, bytes).unwrap();
    }
    compare(&*open(folder.path()).unwrap().snapshot().unwrap(), &model, KEYS).unwrap();
}

#[test]
fn a_compaction_does_not_launder_a_table_that_was_damaged_while_open() {
    let harms: [fn(&mut Vec<u8>); 2] = [|bytes| bytes[60] ^= 1, |bytes| bytes.truncate(60)];
    for harm in harms {
        let folder = tempfile::tempdir().unwrap();
        let index = open(folder.path()).unwrap();
        ingest(&index, &mut Model::new(), (0..100).map(|n| (key(n), Some(vec![1]))).collect());
        let table = files(folder.path()).pop().unwrap();
        let mut bytes = fs::read(&table).unwrap();
        harm(&mut bytes);
        fs::write(table, bytes).unwrap();
        assert!(matches!(index.snapshot().unwrap().get(&key(0)), Err(Error::Damaged(_))));
        assert!(matches!(index.compact(Reach::Sweep, filter()), Err(Error::Damaged(_))));
    }
}

#[test]
fn ingestion_goes_on_beside_a_damaged_old_table_that_is_avoided() {
    let (folder, mut model) = (tempfile::tempdir().unwrap(), Model::new());
    let index = open(folder.path()).unwrap();
    ingest(&index, &mut model, (0..100).map(|n| (key(n), Some(vec![1]))).collect());
    index.compact(Reach::Sweep, filter()).unwrap();
    drop(index);
    let mut index = open(folder.path()).unwrap();
    index.avoids_old_tables = true;
    let table = files(folder.path()).pop().unwrap();
    let mut bytes = fs::read(&table).unwrap();
    bytes[60] ^= 1;
    fs::write(table, bytes).unwrap();
    while !index.snapshot().unwrap().is_crowded() {
        ingest(&index, &mut model, [(key(0), Some(vec![2]))].into());
    }
    assert!(index.compact(Reach::Step, filter()).unwrap() && !index.snapshot().unwrap().is_crowded());
    assert_eq!(index.snapshot().unwrap().get(&key(0)).unwrap().as_deref(), Some(&[2][..]));
    assert!(matches!(index.snapshot().unwrap().get(&key(1)), Err(Error::Damaged(_))));
}

#[test]
fn merges_stop_resting_well_before_ingestion_would_wait_for_them() {
    let folder = tempfile::tempdir().unwrap();
    let (index, mut urgencies) = (open(folder.path()).unwrap(), Vec::new());
    while !index.snapshot().unwrap().is_crowded() {
        urgencies.push(index.snapshot().unwrap().merge_urgency());
        ingest(&index, &mut Model::new(), [(key(0), Some(vec![2]))].into());
    }
    assert!(urgencies.is_sorted());
    assert_eq!([urgencies[48], urgencies[urgencies.len() - 16]], [Urgency::NONE, Urgency::FULL]);
}

#[test]
fn an_unfinished_table_that_imitates_a_malformed_end_is_not_damage() {
    let directory = tempfile::tempdir().unwrap();
    let writes = BTreeMap::from([(key(1), Some(vec![1]))]);
    ingest(&open(directory.path()).unwrap(), &mut Model::new(), writes);
    let tables = directory.path().join("tables");
    let listed = fs::read_dir(&tables).unwrap().next().unwrap().unwrap().path();
    // The last 16 bytes point to the first, which claim a huge number of sections.
    let imitation = [&b"TOC!zzzz"[..], &[0; 16]].concat();

    fs::write(tables.join("99"), &imitation).unwrap();
    drop(open(directory.path()).unwrap());
    fs::write(listed, &imitation).unwrap();
    assert!(matches!(open(directory.path()), Err(Error::Damaged(why)) if why.contains("malformed end")));
}

#[test]
fn a_stray_file_or_folder_among_the_tables_is_named_and_is_not_damage() {
    let directory = tempfile::tempdir().unwrap();
    let writes = BTreeMap::from([(key(1), Some(vec![1]))]);
    ingest(&open(directory.path()).unwrap(), &mut Model::new(), writes);
    let tables = directory.path().join("tables");
    fs::write(tables.join(".DS_Store"), "").unwrap();

    for (name, is_folder) in [("SHA256SUMS", false), (".0.AbC", false), ("00", false), ("2027", true)] {
        let stray = tables.join(name);
        if is_folder { fs::create_dir(&stray) } else { fs::write(&stray, "") }.unwrap();
        assert!(matches!(open(directory.path()), Err(Error::Stray(path)) if path == stray), "{name}");
        if is_folder { fs::remove_dir(&stray) } else { fs::remove_file(&stray) }.unwrap();
        assert!(open(directory.path()).unwrap().snapshot().unwrap().get(&key(1)).unwrap().is_some());
    }
}

#[test]
fn an_intact_entry_that_cannot_be_read_is_not_damage() {
    let directory = tempfile::tempdir().unwrap();
    let index = open(directory.path()).unwrap();
    let writes = BTreeMap::from([(crate::keys::IndexKey::Standing.to_vec(), Some(vec![0xff]))]);
    ingest(&index, &mut Model::new(), writes);
    let loaded = crate::catalog::Catalog::load(&*index.snapshot().unwrap());
    assert!(matches!(loaded, Err(Error::Unreadable(_))));
}

#[test]
fn a_sweep_of_several_levels_drops_all_garbage_and_lets_any_number_of_ingestions_pass() {
    use lsm_tree::AbstractTree;
    const KEYS: u32 = 3_000;
    let folder = tempfile::tempdir().unwrap();
    let (index, mut model) = (Arc::new(open(folder.path()).unwrap()), Model::new());
    for (level, step) in [(6, 1), (4, 3), (1, 5)] {
        let write = |at| (key(at), (at % 7 != level).then(|| vec![((at + level) % 4) as u8; 4_000]));
        ingest(&index, &mut model, (0..KEYS).step_by(step).map(write).collect());
        index.tree.compact(Arc::new(lsm_tree::compaction::MoveDown(0, level as u8)), u64::MAX).unwrap();
    }
    let model = Arc::new(parking_lot::Mutex::new(model));
    let (busy_index, busy_model, mut judge, mut calls) = (index.clone(), model.clone(), filter(), 0);
    let ingesting_filter = move |at: &[u8], value: &[u8]| {
        calls += 1;
        if calls % 16 == 0 {
            let writes = [0, calls, 999].map(|at| (key(at), Some(format!("new {calls}").into_bytes())));
            ingest(&busy_index, &mut busy_model.lock(), writes.into());
            assert!(!busy_index.snapshot().unwrap().is_crowded());
        }
        judge(at, value)
    };
    let before = index.snapshot().unwrap();
    assert!(index.compact(Reach::Sweep, Box::new(ingesting_filter)).unwrap());
    assert!(index.has_swept_files().unwrap());
    drop(before);
    assert!(!index.has_swept_files().unwrap());
    assert_eq!(index.tree.tombstone_count(), 0);

    drop(index);
    let index = open(folder.path()).unwrap();
    assert!(index.snapshot().unwrap().range(key(0)..b"l".to_vec()).all(|entry| is_live(&entry.unwrap().1)));
    while index.compact(Reach::Step, filter()).unwrap() {}
    compare(&*index.snapshot().unwrap(), &model.lock(), KEYS).unwrap();
}

#[test]
fn a_merge_that_runs_out_of_room_spares_the_tables_that_a_snapshot_holds() {
    use lsm_tree::AbstractTree;
    let folder = tempfile::tempdir().unwrap();
    let (index, mut model, mut held) = (open(folder.path()).unwrap(), Model::new(), None);
    let gather_and_fail = || {
        for at in 0..2 {
            ingest(&index, &mut model, [(key(at), Some(vec![1])), (key(9), Some(vec![2]))].into());
        }
        held = Some(index.snapshot().unwrap());
        index.tree.compact(Arc::new(lsm_tree::compaction::PullDown(0, 1)), u64::MAX)?;
        Err(std::io::Error::from(std::io::ErrorKind::StorageFull).into())
    };
    index.merge(filter(), gather_and_fail).unwrap();
    compare(&*held.take().unwrap(), &model, 10).unwrap();
    assert_eq!(fs::read_dir(folder.path().join("tables")).unwrap().count(), 1);
}
