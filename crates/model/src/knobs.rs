//! A trial's switches, which the file that `KNOBS` names changes in running nodes, and its log of slow calls.
#![allow(missing_docs)]
use std::collections::BTreeMap;
use std::io::Write;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, UNIX_EPOCH};

fn load() -> BTreeMap<String, u64> {
    let text = std::fs::read_to_string(std::env::var("KNOBS").unwrap_or_default()).unwrap_or_default();
    let pairs = text.split([',', '\n']).filter_map(|it| it.split_once('='));
    pairs.map(|(name, value)| (name.to_owned(), value.parse().unwrap())).collect()
}
const NAMES: [&str; 20] = ["direct", "seg", "ckpt", "sp", "w", "iv", "io", "sl", "ab", "cs", "ml", "ov", "pi", "a", "b", "c", "d", "e", "f", "g"];
static VALUES: [AtomicU64; 20] = [const { AtomicU64::new(0) }; 20];
static ALL: LazyLock<()> = LazyLock::new(|| {
    let store = || {
        let all = load();
        NAMES.iter().zip(&VALUES).for_each(|(name, value)| value.store(all.get(*name).map_or(0, |it| it + 1), Relaxed));
    };
    store();
    std::thread::spawn(move || loop {
        std::thread::sleep(Duration::from_millis(30));
        store();
    });
});
#[inline(always)]
pub fn get(name: &str) -> Option<u64> {
    LazyLock::force(&ALL);
    VALUES[NAMES.iter().position(|it| *it == name).unwrap()].load(Relaxed).checked_sub(1)
}
#[inline(always)]
pub fn on(name: &str) -> bool {
    get(name).is_some_and(|it| it > 0)
}
pub fn note(what: &str, began: Instant) {
    if (what.starts_with("EV") || began.elapsed() > Duration::from_millis(8)) && let Ok(path) = std::env::var("KNOBS") {
        let line = format!("{} {} {} {} {what}\n", std::process::id(), UNIX_EPOCH.elapsed().unwrap().as_secs_f64(), began.elapsed().as_secs_f64() * 1e3, std::thread::current().name().unwrap_or("?"));
        _ = std::fs::File::options().append(true).create(true).open(path + ".slow").unwrap().write(line.as_bytes());
    }
}
pub fn timed<T>(what: &str, call: impl FnOnce() -> T) -> T {
    let (began, result) = (Instant::now(), call());
    note(what, began);
    result
}
