//! A trial's switches, which the file that `KNOBS` names changes in running nodes, and its log of slow calls.
#![allow(missing_docs)]
use std::collections::BTreeMap;
use std::io::Write;
use std::sync::{LazyLock, RwLock};
use std::time::{Duration, Instant, UNIX_EPOCH};

fn load() -> BTreeMap<String, u64> {
    let text = std::fs::read_to_string(std::env::var("KNOBS").unwrap_or_default()).unwrap_or_default();
    let pairs = text.split([',', '\n']).filter_map(|it| it.split_once('='));
    pairs.map(|(name, value)| (name.to_owned(), value.parse().unwrap())).collect()
}
static ALL: LazyLock<RwLock<BTreeMap<String, u64>>> = LazyLock::new(|| {
    std::thread::spawn(|| loop {
        std::thread::sleep(Duration::from_millis(100));
        let all = load();
        *ALL.write().unwrap() = all;
    });
    RwLock::new(load())
});
pub fn get(name: &str) -> Option<u64> {
    ALL.read().unwrap().get(name).copied()
}
pub fn on(name: &str) -> bool {
    get(name).is_some_and(|it| it > 0)
}
pub fn note(what: &str, began: Instant) {
    if began.elapsed() > Duration::from_millis(8) && let Ok(path) = std::env::var("KNOBS") {
        let line = format!("{} {} {} {what}\n", UNIX_EPOCH.elapsed().unwrap().as_secs_f64(), began.elapsed().as_millis(), std::thread::current().name().unwrap_or("?"));
        _ = std::fs::File::options().append(true).create(true).open(path + ".slow").unwrap().write(line.as_bytes());
    }
}
pub fn timed<T>(what: &str, call: impl FnOnce() -> T) -> T {
    let (began, result) = (Instant::now(), call());
    note(what, began);
    result
}
