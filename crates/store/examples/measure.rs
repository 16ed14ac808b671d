//! Times checkpoints and compaction on a real disk, and the lookups of new names that run beside them.
//!
//! `cargo run --release -p runnel-store --example measure -- FOLDER`, where the folder does not exist.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use runnel_model::channel::{Eras, Key, Record};
use runnel_model::ids::{SpaceId, TopicId};
use runnel_model::message::Location;
use runnel_model::storage::{Changes, Checkpoint, Job, Records};
use runnel_model::summary::Summary;
use runnel_proto::{NEVER, wire};
use runnel_store::{Error, Folder, Options, Store};
use xxhash_rust::xxh3::xxh3_64;

const SPACES: u32 = 16;
const CHECKPOINTS: u64 = 100;
const RECORDS_PER_SPACE: u64 = 6_250;
const TOPIC: TopicId = TopicId(1);

fn name(number: u64) -> String {
    format!("chat-{:016x}", xxh3_64(&number.to_le_bytes()))
}

/// Every record is a new channel with one unread message, so nothing is ever dropped.
fn checkpoint(number: u64) -> Checkpoint {
    let groups = vec![wire::Group { id: 1, name: "default".into() }];
    let topic = wire::Topic { id: TOPIC.0, idle: NEVER, groups, ..wire::Topic::default() };
    let (eras, time) = (Eras::new(topic.clone(), 0), 1_800_000_000_000);
    let changes = |space| {
        let mut records = Records::default();
        for mut life in number * RECORDS_PER_SPACE..(number + 1) * RECORDS_PER_SPACE {
            let (mut record, mut bytes) = (Record::default(), Vec::new());
            record.settle(&eras, time, |_| true);
            record
                .send(&topic, (time, time), Location::default(), &mut life)
                .expect("the topic has no limit");
            record.encode(&mut bytes);
            records.push(Key { topic: TOPIC, name: name(life).as_bytes() }, &bytes);
        }
        let summary = Summary { time, topics: vec![eras.clone()], ..Summary::default() };
        Changes { space: SpaceId(space), summary, records, ..Changes::default() }
    };
    Checkpoint { changes: (0..SPACES).map(changes).collect(), ..Checkpoint::default() }
}

/// Says how long the checkpoints took, and how long the compactions.
fn write(store: &Store) -> Result<(Duration, Duration), Error> {
    let (mut storing, mut compacting) = Default::default();
    for number in 0..CHECKPOINTS {
        let job = Job::Checkpoint(checkpoint(number));
        let start = Instant::now();
        store.run(job, &mut Vec::new())?;
        storing += start.elapsed();
        let start = Instant::now();
        while store.compact()? {}
        compacting += start.elapsed();
    }
    Ok((storing, compacting))
}

/// The sorted times of lookups of one absent name each.
fn look_up(store: &Store, finished: &AtomicBool) -> Result<Vec<Duration>, Error> {
    let mut times = Vec::new();
    for number in (u64::MAX / 2..).take_while(|_| !finished.load(Relaxed)) {
        let mut names = Records::default();
        names.push(Key { topic: TOPIC, name: name(number).as_bytes() }, &[]);
        let start = Instant::now();
        store.run(Job::Load(SpaceId(number as u32 % SPACES), names), &mut Vec::new())?;
        times.push(start.elapsed());
    }
    times.sort_unstable();
    Ok(times)
}

fn main() -> Result<(), Error> {
    let path = std::env::args_os().nth(1).expect("name a folder");
    std::fs::create_dir(&path)?;
    let folder = Folder::lock(&path)?;
    let (store, finished) = (folder.open(Options::default())?.store, AtomicBool::new(false));
    let (written, times) = std::thread::scope(|scope| {
        let reader = scope.spawn(|| look_up(&store, &finished));
        let written = write(&store);
        finished.store(true, Relaxed);
        (written, reader.join().expect("the reader does not panic"))
    });
    let ((storing, compacting), times) = (written?, times?);

    let records = CHECKPOINTS * RECORDS_PER_SPACE * u64::from(SPACES);
    println!("{records} records: checkpoints {storing:.1?}, compactions {compacting:.1?}");
    let [p50, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!("{} lookups: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}", times.len());
    Ok(std::fs::remove_dir_all(path)?)
}
