//! Trial switches and timings, for journal 1640. `probe.py` sets and reads them.
#![allow(missing_docs, clippy::all)]
use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
const NAMES: [&str; 21] = [
    "wait", "ctl", "sync", "step", "fail", "cin", "crev", "cstep", "rn", "rc", "take", "peer", "req", "tick",
    "adv", "coll", "wn", "wc", "fin", "foll", "saved",
];
const SWITCHES: [&str; 16] = [
    "w", "sp", "iv", "sock", "share", "ack", "pat", "sl", "sw", "bal", "lone", "ss", "cuts", "stag", "comb",
    "bg",
];
const DEFAULTS: [u64; 16] = [0, 0, 0, 0, 1, 1, 500, 0, 0, 500, 0, 0, 8, 0, 1, 0];
static T: [[[AtomicU64; 3]; 32]; 16] = [const { [const { [const { AtomicU64::new(0) }; 3] }; 32] }; 16];
static V: [AtomicU64; 16] = [const { AtomicU64::new(0) }; 16];
static LAST: AtomicU64 = AtomicU64::new(0);
static NEXT: AtomicU64 = AtomicU64::new(0);
thread_local! {
    static LAP: std::cell::Cell<Instant> = Instant::now().into();
    static ROW: usize = NEXT.fetch_add(1, Relaxed) as usize % 16;
}
#[inline(always)]
pub fn v(name: &str) -> u64 {
    let i = SWITCHES.iter().position(|it| *it == name).unwrap();
    V[i].load(Relaxed).checked_sub(1).unwrap_or(DEFAULTS[i])
}
#[inline(always)]
pub fn us(name: &str) -> Option<Duration> {
    Some(Duration::from_micros(v(name))).filter(|it| !it.is_zero())
}
#[inline(always)]
pub fn add(name: &str, d: Duration) {
    let (us, t) =
        (d.as_nanos() as u64, &T[ROW.with(|it| *it)][NAMES.iter().position(|it| *it == name).unwrap()]);
    t[0].fetch_add(1, Relaxed);
    t[1].fetch_add(us, Relaxed);
    t[2].fetch_max(us, Relaxed);
    if us > 150_000_000 {
        eprintln!("SLOW {name} {d:?}");
    }
}
#[inline(always)]
pub fn lap(name: &str) {
    let now = Instant::now();
    let took = now - LAP.replace(now);
    if !name.is_empty() {
        add(name, took);
    }
}
pub fn dump(workers: usize) {
    let now = std::time::UNIX_EPOCH.elapsed().unwrap();
    let slot = now.as_millis() as u64 / 250;
    if LAST.swap(slot, Relaxed) == slot {
        return;
    }
    let Ok(path) = std::env::var("PROBE") else { return };
    let set = std::fs::read_to_string(format!("{path}.set")).unwrap_or_default();
    for (name, value) in SWITCHES.iter().zip(&V) {
        let found = set.split(',').filter_map(|it| it.split_once('=')).rfind(|it| it.0 == *name);
        value.store(found.map_or(0, |it| it.1.parse::<u64>().unwrap() + 1), Relaxed);
    }
    let mut line = format!("{{\"t\":{},\"workers\":{workers}", now.as_secs_f64());
    for (i, n) in NAMES.iter().enumerate() {
        let all = |k: usize| T.iter().map(move |t| t[i][k].swap(0, Relaxed));
        line += &format!(
            ",\"{n}\":[{},{},{}]",
            all(0).sum::<u64>(),
            all(1).sum::<u64>() / 1000,
            all(2).max().unwrap() / 1000
        );
    }
    line += "}\n";
    _ = std::fs::OpenOptions::new()
        .append(true)
        .create(true)
        .open(path)
        .map(|mut f| f.write_all(line.as_bytes()));
}
