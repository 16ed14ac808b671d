//! Times the log's writer on a real disk, while checkpoints and reclaiming free its old segments.
//!
//! `cargo run --release -p runnel-store --example log -- FOLDER LOGS MB_PER_SECOND_EACH SECONDS [HISTORY_SECONDS]`,
//! where the folder does not exist. The load is open loop: each batch has what has arrived since the last. With a history, segments
//! stay for so long and leave the page cache meanwhile, as they do in an hour.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use runnel_model::message::Address;
use runnel_model::storage::{Checkpoint, EntryHeader, Job, Log, Mark};
use runnel_store::{Error, Folder, Opened, Options, Store};
use xxhash_rust::xxh3::xxh3_64;

const ENTRY_BYTES: usize = 2_000;
const MAX_BATCH_BYTES: usize = 8 << 20;
const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(500);
/// By then there are files to recycle.
const WARM_UP: Duration = Duration::from_secs(2);

/// A batch that was begun after the warm-up.
struct Sample {
    took: Duration,
    bytes: usize,
}

fn clock() -> Duration {
    static START: std::sync::LazyLock<Instant> = std::sync::LazyLock::new(Instant::now);
    START.elapsed()
}

fn reclaim(
    store: &Store,
    path: &Path,
    history: Duration,
    replay_starts: Receiver<Address>,
) -> Result<(), Error> {
    let (mut kept, mut uncached) = (VecDeque::new(), 1);
    for latest in replay_starts {
        kept.push_back(latest);
        while !history.is_zero() && uncached < latest.0 >> 32 {
            let file = std::fs::File::open(path.join(format!("log/{uncached:010}.log")))?;
            #[cfg(target_os = "linux")]
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).map_err(std::io::Error::from)?;
            uncached += 1;
        }
        if CHECKPOINT_INTERVAL * kept.len() as u32 <= history {
            continue;
        }
        let replay_from = kept.pop_front().expect("it has one");
        store.run(Job::Checkpoint(Checkpoint { replay_from, ..Checkpoint::default() }), &mut Vec::new())?;
        while store.reclaim(&mut Vec::new())? {}
    }
    Ok(())
}

fn write(
    path: &Path,
    bytes_per_second: f64,
    measured: Duration,
    history: Duration,
) -> Result<Vec<Sample>, Error> {
    std::fs::create_dir(path)?;
    let folder = Folder::lock(path)?;
    let Opened { store, mut buffer, mut writer, .. } =
        folder.open(Options { clock, ..Options::default() })?;
    let data: Vec<u8> = (0..1u64 << 17).flat_map(|word| xxh3_64(&word.to_le_bytes()).to_le_bytes()).collect();
    let mut entries = data.chunks_exact(ENTRY_BYTES).cycle();
    std::thread::scope(|scope| {
        let (checkpoint, replay_starts) = channel();
        scope.spawn(|| reclaim(&store, path, history, replay_starts).expect("reclaiming succeeds"));
        let (start, mut written, mut checkpoints, mut samples) = (Instant::now(), 0, 1, Vec::new());
        while start.elapsed() < WARM_UP + history + measured {
            let (now, mut last) = (start.elapsed(), None);
            while (written as f64) < bytes_per_second * now.as_secs_f64() && buffer.len() < MAX_BATCH_BYTES {
                last = entries.next().map(|entry| buffer.append_entry(EntryHeader::default(), entry));
                written += ENTRY_BYTES;
            }
            let (bytes, began) = (buffer.len(), Instant::now());
            let Some((batch, last)) = buffer.seal(Mark::default()).zip(last) else {
                std::thread::sleep(Duration::from_micros(100));
                continue;
            };
            writer.write(batch)?;
            samples.extend((now >= WARM_UP + history).then(|| Sample { took: began.elapsed(), bytes }));
            if now >= CHECKPOINT_INTERVAL * checkpoints {
                checkpoints += 1;
                checkpoint.send(last).expect("reclaiming goes on");
            }
        }
        let files = store.counters().into_iter().filter(|(name, _)| name.starts_with("segments_fr"));
        println!("{:?}", Vec::from_iter(files));
        Ok(samples)
    })
}

fn main() -> Result<(), Error> {
    let path = PathBuf::from(std::env::args_os().nth(1).expect("name a folder"));
    let number =
        |at| std::env::args().nth(at).and_then(|text| text.parse().ok()).expect("give three numbers");
    let [logs, megabytes, seconds]: [u32; 3] = [2, 3, 4].map(number);
    let history = Duration::from_secs(if std::env::args().len() > 5 { number(5).into() } else { 0 });
    std::fs::create_dir(&path)?;
    let run = |log: u32| {
        write(
            &path.join(log.to_string()),
            f64::from(megabytes) * 1e6,
            Duration::from_secs(seconds.into()),
            history,
        )
    };
    let results: Result<Vec<_>, _> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..logs).map(|log| scope.spawn(move || run(log))).collect();
        threads.into_iter().map(|thread| thread.join().expect("no writer panics")).collect()
    });
    let mut samples: Vec<_> = results?.into_iter().flatten().collect();
    samples.sort_unstable_by_key(|sample| sample.took);
    let [p50, p99, max] = [50, 99, 100].map(|percent| samples[(samples.len() - 1) * percent / 100].took);
    let rate = samples.iter().map(|sample| sample.bytes).sum::<usize>() / 1_000_000 / seconds as usize;
    println!("{rate} MB/s in all; {} batches: p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}", samples.len());
    Ok(std::fs::remove_dir_all(path)?)
}
