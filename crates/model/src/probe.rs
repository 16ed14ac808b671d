//! Temporary timers and switches.
#![allow(missing_docs)]
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, Once};
pub use std::time::Instant;

pub struct Site { name: &'static str, once: Once, v: [AtomicU64; 5] }
static SITES: Mutex<Vec<&'static Site>> = Mutex::new(Vec::new());
static KNOBS: Mutex<Vec<&'static Site>> = Mutex::new(Vec::new());

fn load_knobs() {
    let text = std::env::var("PROBE").ok().and_then(|p| std::fs::read_to_string(p + ".knobs").ok()).unwrap_or_default();
    for knob in KNOBS.lock().unwrap().iter() {
        let set = text.split(',').filter_map(|it| it.trim().split_once('=')).rfind(|it| it.0 == knob.name);
        knob.v[0].store(set.and_then(|it| it.1.parse().ok()).unwrap_or(u64::MAX), Relaxed);
    }
}

fn start() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        let Ok(path) = std::env::var("PROBE") else { return };
        std::thread::spawn(move || loop {
            use std::io::Write;
            std::thread::sleep(std::time::Duration::from_millis(200));
            load_knobs();
            let mut line = format!("{{\"t\":{}", std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64());
            for site in SITES.lock().unwrap().iter() {
                line += &format!(",\"{}\":{:?}", site.name, site.v.each_ref().map(|it| it.swap(0, Relaxed)));
            }
            line += "}\n";
            _ = std::fs::File::options().append(true).create(true).open(&path).unwrap().write_all(line.as_bytes());
        });
    });
}

impl Site {
    pub const fn new(name: &'static str) -> Site { Site { name, once: Once::new(), v: [const { AtomicU64::new(0) }; 5] } }
    pub fn add(&'static self, us: u64) {
        self.once.call_once(|| { SITES.lock().unwrap().push(self); start() });
        self.v[0].fetch_add(1, Relaxed);
        self.v[1].fetch_add(us, Relaxed);
        if us > self.v[2].load(Relaxed) { self.v[2].fetch_max(us, Relaxed); }
        if us > 4000 { self.v[3].fetch_add(us, Relaxed); }
    }
    pub fn get(&'static self, default: u64) -> u64 {
        self.once.call_once(|| { KNOBS.lock().unwrap().push(self); load_knobs(); start() });
        match self.v[0].load(Relaxed) { u64::MAX => default, set => set }
    }
}
#[macro_export]
macro_rules! note { ($n:literal, $v:expr) => {{ static S: $crate::probe::Site = $crate::probe::Site::new($n); S.add($v as u64) }} }
#[macro_export]
macro_rules! lap { ($n:literal, $t:ident) => {{ let now = $crate::probe::Instant::now(); $crate::note!($n, (now - std::mem::replace(&mut $t, now)).as_micros()) }} }
#[macro_export]
macro_rules! knob { ($n:literal, $d:expr) => {{ static S: $crate::probe::Site = $crate::probe::Site::new($n); S.get($d as u64) }} }
