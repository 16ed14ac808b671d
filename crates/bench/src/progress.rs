//! One line on a terminal that says how far a run is. Elsewhere, a line now and then.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

const LOG_GAP: Duration = Duration::from_secs(10);
const TEMPLATE: &str = "{prefix:>12} [{bar:30}] {percent:>3}%  {msg}";

/// Writes to standard error.
#[derive(Debug)]
pub struct Display {
    bar: ProgressBar,
    phase: &'static str,
    logged: Instant,
}

impl Display {
    pub fn new() -> Display {
        let style =
            ProgressStyle::with_template(TEMPLATE).expect("the template is sound").progress_chars("=> ");
        let bar = ProgressBar::new(1).with_style(style).with_finish(ProgressFinish::AndClear);
        Display { bar, phase: "", logged: Instant::now() }
    }

    pub fn say(&self, line: &str) {
        self.bar.suspend(|| eprintln!("{line}"));
    }

    pub fn show(&mut self, phase: &'static str, done: u64, total: u64, message: String) {
        if self.bar.is_hidden() && (phase != self.phase || self.logged.elapsed() >= LOG_GAP) {
            eprintln!("{phase:>12} {:>3}%  {message}", (100 * done).checked_div(total).unwrap_or(0).min(100));
            self.logged = Instant::now();
        }
        self.phase = phase;
        self.bar.set_prefix(phase);
        self.bar.set_length(total);
        self.bar.set_position(done);
        self.bar.set_message(message);
    }
}
