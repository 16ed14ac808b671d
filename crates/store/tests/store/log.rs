//! Recovery gives back all that was synced, in order, or says that the disk is damaged.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use proptest::prelude::*;
use runnel_model::message::Address;
use runnel_model::storage::{Checkpoint, Done, EntryHeader, Job, Log, Logged, Mark};
use runnel_store::memory::Drive;
use runnel_store::{Error, Folder, Opened, Options};

use crate::rig::{TINY, counter, random, run, tidy};

/// The batches that were handed to the writer, and what is known of them.
#[derive(Clone, Default)]
struct Written {
    /// Each append's address and bytes. A batch's mark counts the batches up to it.
    batches: Vec<Vec<(Address, Vec<u8>)>>,
    synced: usize,
    /// Of the last checkpoint that was handed over.
    replay_from: Address,
}

impl Written {
    fn write(
        &mut self,
        opened: &mut Opened,
        random: &mut impl FnMut() -> u64,
        batches: usize,
    ) -> Result<(), Error> {
        for _ in 0..batches {
            let mut appends = Vec::new();
            for _ in 0..=random() % 3 {
                let length = [0, 20, 700, 3_000][random() as usize % 4];
                let bytes: Vec<u8> = (0..length).map(|_| random() as u8).collect();
                let address = match random() % 2 {
                    0 => opened.buffer.append_note(&bytes),
                    _ => opened.buffer.append_entry(EntryHeader::default(), &bytes),
                };
                appends.push((address, bytes));
            }
            self.batches.push(appends);
            let batch = opened.buffer.seal(Mark { run: 1, writes: self.batches.len() as u64 }).unwrap();
            let Done::Synced(end, _) = opened.writer.write(batch)? else { panic!("not synced") };
            assert!(self.batches.iter().flatten().all(|(address, _)| *address < end));
            self.synced = self.batches.len();
        }
        Ok(())
    }

    /// Lets go of all but the last two batches.
    fn checkpoint(&mut self, opened: &Opened) -> Result<(), Error> {
        self.replay_from = self.batches[self.synced - 2].last().unwrap().0;
        let checkpoint = Checkpoint { replay_from: self.replay_from, ..Checkpoint::default() };
        run(&opened.store, Job::Checkpoint(checkpoint))?;
        tidy(&opened.store).map(drop)
    }

    fn work(&mut self, opened: &mut Opened, random: &mut impl FnMut() -> u64) -> Result<(), Error> {
        for _ in 0..4 {
            self.write(opened, random, 6)?;
            self.checkpoint(opened)?;
        }
        self.write(opened, random, 6)
    }

    /// Requires whole batches with no gap, from `replay_from` or before. Says how many there are.
    fn check(&self, opened: &Opened) -> usize {
        let count = opened.recovered.mark.writes as usize;
        let written = self.batches[..count].concat();
        let needed = written.iter().filter(|(address, _)| *address >= self.replay_from).count();
        assert!((needed..=written.len()).contains(&opened.recovered.log.len()));
        for (logged, (address, bytes)) in opened.recovered.log.iter().rev().zip(written.iter().rev()) {
            match logged {
                Logged::Entry(_, at, data) => assert_eq!((at, &data[..]), (address, &bytes[..])),
                Logged::Note(note) => assert_eq!(note, bytes),
            }
        }
        count
    }
}

#[test]
fn a_crash_at_any_change_loses_nothing_that_was_synced() {
    crash_at_every_change(TINY);
}

#[test]
fn nor_does_one_while_the_log_is_very_busy() {
    crash_at_every_change(PEAK);
}

#[test]
fn a_real_file_has_all_that_a_very_busy_log_has_written_past_the_page_cache() {
    let directory = tempfile::tempdir().unwrap();
    let (folder, random) = (Folder::lock(directory.path()).unwrap(), &mut random(0));
    let (options, mut written) = (Options { segment_bytes: 256 << 10, ..PEAK }, Written::default());
    for _ in 0..2 {
        let mut opened = folder.open(options).unwrap();
        for batch in 0..60 {
            // The largest batch takes two writes.
            let (count, length) =
                if batch == 40 { (70, 70_001) } else { (1, [20, 3_500, 70_001][random() as usize % 3]) };
            let append = |_| {
                let bytes = Vec::from_iter((0..length).map(|_| random() as u8));
                (opened.buffer.append_entry(EntryHeader::default(), &bytes), bytes)
            };
            written.batches.push((0..count).map(append).collect());
            written.synced += 1;
            opened
                .writer
                .write(opened.buffer.seal(Mark { run: 1, writes: written.synced as u64 }).unwrap())
                .unwrap();
        }
        drop(opened);
        assert_eq!(written.check(&folder.open(options).unwrap()), written.synced);
    }
}

#[test]
fn segments_are_long_only_while_the_log_is_very_busy_and_has_ample_room() {
    static SECONDS: AtomicU64 = AtomicU64::new(0);
    let clock = || Duration::from_secs(SECONDS.load(Relaxed));
    let (drive, mut written) = (Drive::new(0), Written::default());
    let mut opened = drive.open(Options { tunes_for_peaks: true, clock, ..TINY }).unwrap();
    let mut longest_after = |seconds_per_batch| {
        let mut longest = 0;
        for round in 0..20 {
            for _ in 0..20 {
                SECONDS.fetch_add(seconds_per_batch, Relaxed);
                written.write_one(&mut opened, vec![7; 800]).unwrap();
                let offset = written.batches.last().unwrap()[0].0.0 as u32;
                longest = if round < 10 { 0 } else { longest.max(offset) };
            }
            written.checkpoint(&opened).unwrap();
        }
        longest.div_ceil(TINY.segment_bytes)
    };
    assert_eq!([1, 0, 1, 0].map(&mut longest_after), [1, 2, 1, 2]);
    drive.set_capacity(1 << 20);
    assert_eq!(longest_after(0), 1);
}

fn crash_at_every_change(options: Options) {
    let (mut torn, mut reused) = (0, 0);
    for seed in 0..8 {
        for cut in 0.. {
            let (drive, mut written, random) = (Drive::new(seed), Written::default(), &mut random(seed));
            let mut is_cut = false;
            // The later runs are cut at random, often during recovery itself.
            for limit in [cut, random() % 8, random() % 60] {
                drive.fail_after(Some(limit));
                let result = drive.open(options).and_then(|mut opened| {
                    let result = written.work(&mut opened, random);
                    reused += counter(&opened.store, "segments_from_spares");
                    result
                });
                assert!(matches!(result, Ok(()) | Err(Error::Io(_))), "{result:?}");
                is_cut |= limit == cut && result.is_err();
                // Sometimes only the process dies, and the power goes after it has recovered.
                if random().is_multiple_of(3) {
                    drive.fail_after(None);
                } else {
                    drive.crash(&mut *random);
                }
                let opened = drive.open(TINY).unwrap();
                torn += counter(&opened.store, "torn_tails");
                let count = written.check(&opened);
                assert!(count >= written.synced);
                drive.crash(&mut *random);
                assert_eq!(written.check(&drive.open(TINY).unwrap()), count, "what is recovered is durable");
                written.batches.truncate(count);
                written.synced = count;
            }
            if !is_cut {
                break;
            }
        }
    }
    assert!(torn > 0 && reused > 0);
}

fn worked(seed: u64) -> (Drive, Written) {
    let (drive, mut written) = (Drive::new(seed), Written::default());
    written.work(&mut drive.open(TINY).unwrap(), &mut random(seed)).unwrap();
    (drive, written)
}

fn segments(drive: &Drive) -> Vec<(String, u64)> {
    drive.files().into_iter().filter(|(name, _)| name.ends_with(".log")).collect()
}

/// `None` for damage, which must have left the files as they were.
fn recovered_batches(drive: &Drive, written: &Written) -> Option<usize> {
    let before = drive.files();
    match drive.open(TINY) {
        Ok(opened) => Some(written.check(&opened)),
        Err(Error::Damaged(_)) => {
            assert_eq!(drive.files(), before);
            None
        }
        Err(error) => panic!("{error}"),
    }
}

#[test]
fn a_flipped_bit_is_damage_or_loses_nothing() {
    let (drive, written) = worked(1);
    let mut outcomes = Vec::new();
    for (file, length) in segments(&drive) {
        for byte in (0..length).step_by(7) {
            let copy = drive.clone();
            copy.flip_bit(&file, byte * 8 + byte % 8);
            let outcome = recovered_batches(&copy, &written).map(|count| written.synced - count);
            assert!(matches!(outcome, None | Some(0)), "byte {byte} of {file}");
            outcomes.push(outcome);
        }
    }
    assert!([None, Some(0)].iter().all(|outcome| outcomes.contains(outcome)));
}

/// Harms each sector of the newest segment in each way.
fn unnoticed_losses(drive: &Drive, written: &Written) -> Vec<String> {
    type Harm = fn(&Drive, &str, u64);
    let harms: [(&str, Harm); 6] = [
        ("zeros", Drive::zero_sector),
        ("a bad sector", Drive::spoil_sector),
        ("a cut", Drive::truncate),
        ("a flip", |drive, file, offset| drive.flip_bit(file, (offset + 20) * 8)),
        ("noise", |drive, file, offset| {
            (offset..offset + 512).step_by(15).for_each(|at| drive.flip_bit(file, at * 8))
        }),
        ("a lost file", |drive, file, _| drive.lose(file)),
    ];
    let ((file, length), mut losses) = (segments(drive).pop().unwrap(), Vec::new());
    for offset in (0..length).step_by(512) {
        for (harm, act) in harms {
            let copy = drive.clone();
            act(&copy, &file, offset);
            let batches = recovered_batches(&copy, written).map_or(0, |count| written.synced - count);
            losses.extend((batches > 0).then(|| format!("{harm} at {offset} loses {batches} batches")));
        }
    }
    losses
}

fn assert_that_the_end_is_guarded(drive: &Drive, written: &Written) {
    let losses = unnoticed_losses(drive, written);
    assert!(losses.is_empty(), "{losses:?}");
}

/// A second passes between any two batches, so the log is busy only with a large one.
fn slow_clock() -> Duration {
    static SECONDS: AtomicU64 = AtomicU64::new(0);
    Duration::from_secs(SECONDS.fetch_add(1, Relaxed))
}

/// Calls `test` after each of many batches, in new and recycled files. It gets the drive as it was before the batch too.
fn after_each_batch(options: Options, mut test: impl FnMut(&Drive, &Drive, &Written)) {
    let (drive, mut written, random) = (Drive::new(0), Written::default(), &mut random(0));
    let mut opened = drive.open(options).unwrap();
    for batch in 1..=40 {
        let before = drive.clone();
        written.write(&mut opened, random, 1).unwrap();
        test(&before, &drive, &written);
        if batch % 8 == 0 {
            written.checkpoint(&opened).unwrap();
        }
    }
    assert_eq!(counter(&opened.store, "segments_from_spares") > 0, options.min_free_bytes < u64::MAX);
}

/// A busy log, a quiet one, one that is short of room and so has next to no filler and no spares, and a very busy one.
const KINDS_OF_LOG: [Options; 4] =
    [TINY, Options { clock: slow_clock, ..TINY }, Options { min_free_bytes: u64::MAX, ..TINY }, PEAK];
const PEAK: Options = Options { tunes_for_peaks: true, ..TINY };

#[test]
fn no_harm_to_a_batch_passes_for_a_torn_tail_from_the_moment_that_it_is_reported_as_synced() {
    for options in KINDS_OF_LOG {
        after_each_batch(options, |_, killed, written| assert_that_the_end_is_guarded(killed, written));
    }
}

#[test]
fn no_harm_to_a_batch_passes_for_a_torn_tail_after_a_power_cut() {
    for options in KINDS_OF_LOG {
        after_each_batch(options, |_, drive, written| {
            let after_power_cut = drive.clone();
            after_power_cut.crash(|| 0);
            assert_that_the_end_is_guarded(&after_power_cut, written);
        });
    }
}

#[test]
fn every_mixture_of_old_and_new_sectors_is_a_tear_and_no_flipped_bit_is() {
    // With zeros or with the same byte throughout, many sectors of a batch equal the old ones.
    let (mut torn, mut recycled) = (0, 0);
    for (options, byte) in KINDS_OF_LOG.into_iter().flat_map(|options| [0, 7].map(|byte| (options, byte))) {
        let (drive, mut written) = (Drive::new(0), Written::default());
        let mut opened = drive.open(options).unwrap();
        for batch in 1..=40 {
            let before = drive.clone();
            written.write_one(&mut opened, vec![byte; [20, 1_700, 1_100][batch % 3]]).unwrap();
            let after = drive.clone();
            after.crash(|| 0);
            let (address, bytes) = &written.batches[batch - 1][0];
            let (file, start) = (segments(&drive).pop().unwrap().0, u64::from(address.0 as u32));
            // The batch's sectors, and the filler behind it. A segment's first batch is whole before it has a name.
            let sectors: Vec<u64> = (start / 512..=(start + bytes.len() as u64) / 512 + 1).collect();
            for lost in (0..1u32 << sectors.len()).filter(|_| before.contents(&file).is_ok()) {
                let copy = after.clone();
                for (_, sector) in sectors.iter().enumerate().filter(|(bit, _)| lost >> bit & 1 == 1) {
                    copy.revert_sector(&file, sector * 512, &before);
                }
                let reopened =
                    copy.open(options).unwrap_or_else(|error| panic!("{lost:b} of {batch}: {error}"));
                assert!(written.check(&reopened) >= batch - 1);
                torn += counter(&reopened.store, "torn_tails");
            }
            for offset in (start..start + bytes.len() as u64).step_by(256) {
                let copy = after.clone();
                copy.flip_bit(&file, offset * 8);
                assert_eq!(recovered_batches(&copy, &written), None, "at {offset} of {file}");
            }
            if batch % 8 == 0 {
                written.checkpoint(&opened).unwrap();
            }
        }
        recycled += counter(&opened.store, "segments_from_spares");
    }
    assert!(torn > 0 && recycled > 0);
}

#[test]
fn a_batch_that_a_start_has_recovered_is_guarded_although_its_writer_was_stopped() {
    for cut in 0..40 {
        let (drive, mut written) = worked(3);
        let mut opened = drive.open(TINY).unwrap();
        drive.fail_after(Some(cut));
        written.write(&mut opened, &mut random(0), 40).unwrap_err();
        drive.fail_after(None);
        written.synced = written.check(&drive.open(TINY).unwrap());
        drive.crash(|| 0);
        assert_that_the_end_is_guarded(&drive, &written);
    }
}

#[test]
fn a_batch_that_reaches_beyond_the_filler_is_never_torn_into_damage() {
    let short_of_room = Options { min_free_bytes: u64::MAX, ..TINY };
    for seed in 0..500 {
        let (drive, mut written, random) = (Drive::new(seed), Written::default(), &mut random(seed));
        let mut opened = drive.open(short_of_room).unwrap();
        drive.fail_after(Some(seed % 50));
        written.write(&mut opened, random, 50).unwrap_err();
        drive.crash(&mut *random);
        assert!(written.check(&drive.open(short_of_room).unwrap()) >= written.synced);
    }
}

#[test]
fn a_power_cut_during_a_batch_of_any_size_in_a_recycled_file_is_never_damage() {
    let mut torn = 0;
    for seed in 0..600 {
        let (drive, mut written, random) = (Drive::new(seed), Written::default(), &mut random(seed));
        let mut opened = drive.open(TINY).unwrap();
        for batch in 1..=26 {
            written.write_one(&mut opened, vec![batch; 900]).unwrap();
            if batch == 20 {
                written.checkpoint(&opened).unwrap();
            }
        }
        assert_eq!(counter(&opened.store, "segments_from_spares"), 1);
        // The larger batch outruns the file's length.
        drive.fail_after(Some(1 + seed / 2 % 4));
        _ = written.write_one(&mut opened, vec![0xaa; [5_000, 40_000][seed as usize % 2]]);
        // With this number, every sector arrives and the length lags.
        let lagging = drive.clone();
        lagging.crash(|| 3);
        assert!(written.check(&lagging.open(TINY).unwrap()) >= written.synced);
        drive.crash(&mut *random);
        let opened = drive.open(TINY).unwrap();
        assert!(written.check(&opened) >= written.synced);
        torn += counter(&opened.store, "torn_tails");
    }
    assert!(torn > 0);
}

#[test]
fn a_new_log_survives_a_kill_at_any_change_and_then_a_power_cut_at_any_change_of_the_next_start() {
    for (kill, cut, seed) in (0..20).flat_map(|kill| (0..160).map(move |it| (kill, it % 10, it))) {
        let (drive, mut written, random) = (Drive::new(seed), Written::default(), &mut random(seed));
        drive.fail_after(Some(kill));
        drive.open(TINY).and_then(|mut opened| written.write(&mut opened, random, 20)).unwrap_err();
        drive.fail_after(Some(cut));
        assert!(matches!(drive.open(TINY), Ok(_) | Err(Error::Io(_))));
        drive.crash(&mut *random);
        assert!(written.check(&drive.open(TINY).unwrap()) >= written.synced);
    }
}

#[test]
fn kills_power_cuts_and_full_disks_in_any_order_are_never_damage_and_leave_the_end_guarded() {
    for seed in 0..300 {
        let (drive, mut written, random) = (Drive::new(seed), Written::default(), &mut random(seed));
        let kind = if seed < 200 { TINY } else { PEAK };
        for _ in 0..8 {
            let options = Options { min_free_bytes: [0, u64::MAX][random() as usize % 2], ..kind };
            // Several starts are cut short in a row, with no whole recovery between them.
            for _ in 0..4 {
                let used: u64 = drive.used_bytes();
                drive.set_capacity([u64::MAX, used + random() % 20_000][random() as usize % 2]);
                drive.fail_after(Some(random() % [8, 20, 200][random() as usize % 3]));
                let result = drive.open(options).and_then(|mut opened| {
                    let count = written.check(&opened);
                    assert!(count >= written.synced, "seed {seed}");
                    written.batches.truncate(count);
                    written.synced = count;
                    written.work(&mut opened, random)
                });
                assert!(matches!(result, Ok(()) | Err(Error::Io(_))), "seed {seed}: {result:?}");
                if random().is_multiple_of(2) {
                    drive.crash(&mut *random);
                }
            }
            if written.synced > 0 && random().is_multiple_of(8) {
                let copy = drive.clone();
                let synced = written.check(&copy.open(TINY).unwrap());
                copy.crash(&mut *random);
                assert_that_the_end_is_guarded(&copy, &Written { synced, ..written.clone() });
            }
        }
    }
}

#[test]
fn a_body_that_imitates_the_log_is_not_taken_for_it() {
    const FIRST_SEGMENT: &str = "0000000001.log";
    let write = |opened: &mut Opened, body: &[u8]| {
        let address = opened.buffer.append_entry(EntryHeader::default(), body);
        (address, opened.writer.write(opened.buffer.seal(Mark::default()).unwrap()))
    };
    // The client knows all but the disk's secret, so it copies the batches from a log of its own.
    let own = Drive::new(1);
    let mut opened = own.open(TINY).unwrap();
    (0..10).for_each(|_| _ = write(&mut opened, b"forged"));
    let forged = own.contents(FIRST_SEGMENT).unwrap();

    // The body's batch reaches the disk without its header, so recovery finds the body behind the log's end.
    let body_start = 512 + 48 + 7;
    let drive = Drive::new(2);
    let mut opened = drive.open(TINY).unwrap();
    write(&mut opened, b"genuine").1.unwrap();
    let before = drive.clone();
    let (address, _) = write(&mut opened, &forged[body_start..]);
    assert_eq!(address.0 as u32, body_start as u32);
    drive.crash(|| 0);
    drive.revert_sector(FIRST_SEGMENT, 512, &before);
    assert_eq!(drive.contents(FIRST_SEGMENT).unwrap()[1_024..2_048], forged[1_024..2_048]);
    assert_eq!(drive.open(TINY).unwrap().recovered.log.len(), 1);
}

#[test]
fn the_last_batch_is_no_torn_tail_once_a_checkpoint_has_seen_it() {
    let (drive, mut written) = worked(2);
    written.checkpoint(&drive.open(TINY).unwrap()).unwrap();
    let address = written.batches.last().unwrap()[0].0.0;
    drive.flip_bit(&format!("{:010}.log", address >> 32), (address as u32 - 1) as u64 * 8);
    assert_eq!(recovered_batches(&drive, &written), None);
}

proptest! {
    #[test]
    fn no_harm_to_the_files_is_read_as_data(
        seed: u64, harms in prop::collection::vec((0..3u8, any::<prop::sample::Index>(), any::<u64>()), 1..4),
    ) {
        let (drive, written) = worked(seed);
        for (kind, file, at) in harms {
            let files = segments(&drive);
            let Some((file, length)) = files.get(file.index(files.len().max(1))) else { break };
            match kind {
                0 => drive.flip_bit(file, at),
                1 => drive.truncate(file, at % (length + 1)),
                _ => drive.lose(file),
            }
        }
        prop_assert!(recovered_batches(&drive, &written).is_none_or(|count| count == written.synced));
    }
}

/// A segment of this size has room for all the filler that follows a batch.
const ROOMY: Options = Options { segment_bytes: 1 << 20, ..TINY };
const FILLER_BYTES: u64 = 512 << 10;

#[test]
fn the_log_recovers_from_a_torn_batch_that_filler_follows() {
    let mut torn = 0;
    for seed in 0..100 {
        let (drive, mut written, random) = (Drive::new(seed), Written::default(), &mut random(seed));
        let mut opened = drive.open(ROOMY).unwrap();
        written.write(&mut opened, random, 3).unwrap();
        assert!(segments(&drive)[0].1 > FILLER_BYTES, "no filler lies ahead of the log");
        // The next batch is written over the filler, and the power fails before it is synced.
        drive.fail_after(Some(1));
        written.write(&mut opened, random, 1).unwrap_err();
        drive.crash(&mut *random);

        let mut opened = drive.open(ROOMY).unwrap();
        torn += counter(&opened.store, "torn_tails");
        let count = written.check(&opened);
        assert!(count >= 3);
        written.batches.truncate(count);
        written.write(&mut opened, random, 3).unwrap();
        drive.crash(&mut *random);
        assert_eq!(written.check(&drive.open(ROOMY).unwrap()), count + 3);
    }
    assert!(torn > 0);
}

#[test]
fn filler_never_takes_the_room_that_a_disk_must_keep_free() {
    let options = Options { min_free_bytes: 256 << 10, ..ROOMY };
    for capacity in [64 << 10, FILLER_BYTES + (64 << 10)] {
        let drive = Drive::new(0);
        drive.set_capacity(capacity);
        Written::default().write(&mut drive.open(options).unwrap(), &mut random(0), 3).unwrap();
        assert!(drive.used_bytes() < 64 << 10);
    }
}

impl Written {
    /// Writes a batch with one entry.
    fn write_one(&mut self, opened: &mut Opened, bytes: Vec<u8>) -> Result<(), Error> {
        self.batches.push(vec![(opened.buffer.append_entry(EntryHeader::default(), &bytes), bytes)]);
        let batch = opened.buffer.seal(Mark { run: 1, writes: self.batches.len() as u64 }).unwrap();
        opened.writer.write(batch)?;
        self.synced = self.batches.len();
        Ok(())
    }
}

#[test]
fn crashes_and_full_disks_among_large_batches_are_never_damage_and_leave_the_last_batch_guarded() {
    let mut torn = 0;
    for seed in 0..240 {
        let (drive, mut written, random) = (Drive::new(seed), Written::default(), &mut random(seed));
        let options = Options { segment_bytes: 3 << 20, min_free_bytes: (random() % 2) << 20, ..TINY };
        drive.set_capacity([u64::MAX, random() % (4 << 20)][random() as usize % 2]);
        drive.fail_after(Some(seed % 60));
        let result = drive.open(options).and_then(|mut opened| {
            (0..40).try_for_each(|_| {
                opened.writer.record_duration([SLOW, SLOW, Duration::ZERO][random() as usize % 3]);
                let length = [20, 70_000, 200_000, 900_000][random() as usize % 4];
                written.write_one(&mut opened, vec![written.synced as u8; length])
            })
        });
        assert!(matches!(result, Err(Error::Io(_))), "seed {seed}: {result:?}");
        drive.set_capacity(u64::MAX);
        drive.crash(&mut *random);

        let opened = drive.open(options).unwrap();
        torn += counter(&opened.store, "torn_tails");
        let count = written.check(&opened);
        assert!(count >= written.synced, "seed {seed}");
        let Some((address, bytes)) = written.batches[..count].last().map(|batch| &batch[0]) else { continue };
        let (file, start) = (format!("{:010}.log", address.0 >> 32), u64::from(address.0 as u32));
        for offset in [start, start + random() % bytes.len() as u64, start + bytes.len() as u64 - 1] {
            let copy = drive.clone();
            copy.flip_bit(&file, offset * 8);
            assert!(matches!(copy.open(options), Err(Error::Damaged(_))), "seed {seed}");
        }
    }
    assert!(torn > 0);
}

#[test]
fn a_batch_is_synced_once_unless_it_outruns_the_filler_of_a_new_file() {
    for length in [4_000, 100_000] {
        let (drive, mut written) = (Drive::new(0), Written::default());
        let mut opened = drive.open(ROOMY).unwrap();
        while counter(&opened.store, "segments_from_spares") < 2 {
            let (syncs, newest) = (drive.syncs(), segments(&drive).pop().map(|(name, _)| name));
            written.write_one(&mut opened, vec![1; length]).unwrap();
            // A segment's last batch may reach beyond both the filler and a recycled file's old end.
            let offset = written.batches.last().unwrap()[0].0.0 as u32;
            let is_last = offset + 2 * length as u32 >= ROOMY.segment_bytes;
            if segments(&drive).pop().map(|(name, _)| name) == newest && !is_last {
                let is_recycled = counter(&opened.store, "segments_from_spares") > 0;
                let expected = if is_recycled || length == 4_000 { 1 } else { 2 };
                assert_eq!(drive.syncs(), syncs + expected, "batch {}", written.synced);
            }
            if segments(&drive).len() == 4 {
                written.checkpoint(&opened).unwrap();
            }
        }
    }
}

#[test]
fn a_busy_log_is_written_once_in_a_new_file_too_and_its_end_stays_guarded() {
    let (drive, mut written) = (Drive::new(0), Written::default());
    let mut opened = drive.open(ROOMY).unwrap();
    for _ in 0..30 {
        written.write_one(&mut opened, vec![1; 20_000]).unwrap();
    }
    let (file, last) = (segments(&drive).pop().unwrap().0, u64::from(written.batches[29][0].0.0 as u32));
    assert!(drive.used_bytes() < last + 32_000, "filler lies ahead of the log");
    assert!(opened.writer.shortest_interval() > Duration::ZERO);
    drive.crash(|| 0);
    for offset in (last..last + 20_000).step_by(512) {
        let copy = drive.clone();
        copy.zero_sector(&file, offset);
        assert_eq!(recovered_batches(&copy, &written), None, "at {offset}");
    }
}

#[test]
fn a_busy_log_has_one_sync_for_each_batch_while_its_disk_is_quick_and_no_filler_once_it_is_not() {
    let (drive, mut written) = (Drive::new(0), Written::default());
    let mut opened = drive.open(Options { segment_bytes: 16 << 20, ..TINY }).unwrap();
    let mut write = |batches, micros| {
        let before = drive.syncs();
        for _ in 0..batches {
            written.write_one(&mut opened, vec![1; 40_000]).unwrap();
            opened.writer.record_duration(Duration::from_micros(micros));
        }
        (drive.syncs() - before, opened.writer.shortest_interval())
    };
    write(120, 500);
    assert_eq!(write(30, 500), (30, Duration::ZERO));
    write(40, 4_000);
    assert!(matches!(write(30, 4_000), (60, interval) if interval > Duration::ZERO));
    write(90, 1_000);
    assert_eq!(write(30, 500), (30, Duration::ZERO));
}

#[test]
fn a_quiet_log_seldom_allocates_blocks() {
    let (drive, mut written, mut sizes) = (Drive::new(0), Written::default(), Vec::new());
    let mut opened = drive.open(Options { segment_bytes: 4 << 20, clock: slow_clock, ..TINY }).unwrap();
    for _ in 0..500 {
        written.write_one(&mut opened, vec![1; 4_000]).unwrap();
        sizes.push(drive.used_bytes());
    }
    sizes.dedup();
    assert!(sizes.len() <= 5, "{} syncs had to write the file system's records too", sizes.len());
}

#[test]
fn a_log_keeps_many_spares_only_while_it_is_busy_and_no_sums_outlive_their_use() {
    static SECONDS: AtomicU64 = AtomicU64::new(0);
    let (drive, mut written) = (Drive::new(0), Written::default());
    let mut opened =
        drive.open(Options { clock: || Duration::from_secs(SECONDS.load(Relaxed)), ..TINY }).unwrap();
    let count = |ending: &str| drive.files().iter().filter(|(name, _)| name.ends_with(ending)).count();
    let mut write = |opened: &mut Opened, segments: usize| {
        (0..8 * segments).for_each(|_| written.write_one(opened, vec![1; 900]).unwrap());
        written.checkpoint(opened).unwrap();
    };
    write(&mut opened, 21);
    assert_eq!(count(".sums.spare"), 20);
    write(&mut opened, 20);
    assert_eq!((counter(&opened.store, "segments_from_spares"), count(".sums")), (20, 1));
    SECONDS.store(2, Relaxed);
    tidy(&opened.store).unwrap();
    assert_eq!((count(".sums.spare"), count(".spare")), (4, 8));

    let restarted = drive.open(TINY).unwrap();
    assert_eq!(count(".spare"), 8, "a start has waited for their removal");
    tidy(&restarted.store).unwrap();
    assert_eq!(count(".spare"), 0);
}

/// A busy log whose closed segments have had their hashes stored, and have not been reclaimed.
fn with_own_sums(drive: &Drive) -> (Opened, Written, Vec<String>) {
    let (mut opened, mut written) = (drive.open(TINY).unwrap(), Written::default());
    written.write(&mut opened, &mut random(0), 40).unwrap();
    tidy(&opened.store).unwrap();
    let names = drive.files().into_iter().map(|(name, _)| name);
    (opened, written, names.filter(|name| name.ends_with(".own.sums")).collect())
}

#[test]
fn a_busy_log_recycles_its_files_without_reading_them_even_after_a_restart() {
    let drive = Drive::new(0);
    let (_, mut written, own_sums) = with_own_sums(&drive);
    assert!(own_sums.len() > 5);
    let spare_sums = |drive: &Drive, written: &mut Written| {
        let opened = drive.open(TINY).unwrap();
        written.checkpoint(&opened).unwrap();
        let names =
            drive.files().into_iter().map(|(name, _)| name).filter(|name| name.ends_with(".sums.spare"));
        let contents = Vec::from_iter(names.map(|name| drive.contents(&name).unwrap()));
        (contents, counter(&opened.store, "segments_rehashed"))
    };
    let damaged = drive.clone();
    own_sums.iter().for_each(|name| damaged.flip_bit(name, 9));
    let (kept, read) = (spare_sums(&drive, &mut written), spare_sums(&damaged, &mut written));
    assert_eq!((kept.1, read.1), (0, 4));
    assert_eq!(kept.0, read.0);
    let left = |name: &&String| drive.files().iter().any(|file| file.0 == **name);
    assert!(own_sums.iter().filter(left).count() <= 1);
}

const SLOW: Duration = Duration::from_secs(1);

#[test]
fn one_slow_batch_does_not_halve_the_bandwidth_of_a_disk_for_good() {
    const BATCH_BYTES: u64 = 1 << 20;
    const BYTES_PER_SECOND: f64 = (12 << 20) as f64;
    let (drive, mut written) = (Drive::new(0), Written::default());
    let mut opened = drive.open(Options { segment_bytes: 64 << 20, ..TINY }).unwrap();
    written.write_one(&mut opened, vec![1; BATCH_BYTES as usize]).unwrap();
    opened.writer.record_duration(SLOW);
    let mut filler = 0;
    for batch in 1..=20 {
        let before = drive.used_bytes();
        written.write_one(&mut opened, vec![1; BATCH_BYTES as usize]).unwrap();
        let (length, end) = (drive.used_bytes(), (batch + 1) * (BATCH_BYTES + 512));
        let added = length.saturating_sub(before.max(end));
        opened
            .writer
            .record_duration(Duration::from_secs_f64((BATCH_BYTES + added) as f64 / BYTES_PER_SECOND));
        filler += added;
    }
    assert!(filler < 6 * BATCH_BYTES, "{filler} bytes of filler were written");
}

#[test]
fn small_batches_seldom_lengthen_the_file_although_syncs_are_slow() {
    let (drive, mut written) = (Drive::new(0), Written::default());
    let mut opened = drive.open(Options { segment_bytes: 64 << 20, ..TINY }).unwrap();
    let mut lengths = std::collections::BTreeSet::new();
    for _ in 0..100 {
        written.write_one(&mut opened, vec![1; 4_000]).unwrap();
        opened.writer.record_duration(SLOW);
        lengths.insert(drive.used_bytes());
    }
    assert!(lengths.len() <= 2, "{} syncs had to write the file system's records too", lengths.len());
}
