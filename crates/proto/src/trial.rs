//! A trial's switches and timers. `TRIAL="a=1,b=2|a=0"` names phases, which follow each other by the time of day.
#![allow(missing_docs)]

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

static PHASE: AtomicUsize = AtomicUsize::new(0);
static PHASES: LazyLock<Vec<BTreeMap<String, f64>>> = LazyLock::new(|| {
    let pair = |it: &str| it.split_once('=').map(|(name, value)| (name.to_string(), value.parse().unwrap()));
    let plan = std::env::var("TRIAL").unwrap_or_default();
    let phases = Vec::from_iter(plan.split('|').map(|phase| phase.split(',').filter_map(pair).collect()));
    let (count, length) = (phases.len(), std::env::var("TRIAL_SECONDS").map_or(5, |it| it.parse().unwrap()));
    let mut file = std::env::var("TRIAL_FILE").ok().map(|path| std::fs::File::create(path).unwrap());
    std::thread::spawn(move || {
        loop {
            let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
            std::thread::sleep(Duration::from_secs(now.as_secs() + 1) - now);
            PHASE.store((now.as_secs() as usize + 1) / length % count, Relaxed);
            let timers = TIMERS.lock().unwrap().clone();
            let cells = timers.iter().map(|it| {
                format!("\"{}\":{:?}", it.name, it.cells.each_ref().map(|cell| cell.swap(0, Relaxed)))
            });
            let line = format!("{{\"at\":{},\"t\":{{{}}}}}\n", now.as_secs(), Vec::from_iter(cells).join(","));
            file.iter_mut().for_each(|file| _ = file.write_all(line.as_bytes()));
        }
    });
    phases
});
static TIMERS: Mutex<Vec<&'static Timer>> = Mutex::new(Vec::new());

pub fn knob(name: &str) -> Option<f64> {
    PHASES[PHASE.load(Relaxed)].get(name).copied()
}

pub fn millis(name: &str) -> Option<Duration> {
    knob(name).map(|it| Duration::from_secs_f64(it / 1e3))
}

/// The weight, the weighted sum in microseconds, the count, and the longest.
pub struct Timer {
    name: &'static str,
    cells: [AtomicU64; 4],
}

impl Timer {
    pub fn named(name: &'static str) -> &'static Timer {
        LazyLock::force(&PHASES);
        let timer = Box::leak(Box::new(Timer { name, cells: Default::default() }));
        TIMERS.lock().unwrap().push(timer);
        timer
    }

    pub fn record(&self, took: Duration, weight: u64) {
        self.cells[0].fetch_add(weight, Relaxed);
        self.cells[1].fetch_add(took.as_micros() as u64 * weight, Relaxed);
        self.cells[2].fetch_add(1, Relaxed);
        self.cells[3].fetch_max(took.as_micros() as u64, Relaxed);
    }
}

#[macro_export]
macro_rules! time {
    ($name:literal, $took:expr, $weight:expr) => {{
        static TIMER: std::sync::LazyLock<&'static $crate::trial::Timer> =
            std::sync::LazyLock::new(|| $crate::trial::Timer::named($name));
        TIMER.record($took, $weight as u64)
    }};
}
