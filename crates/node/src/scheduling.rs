//! What Linux says of how a thread has been scheduled, and of how busy the cores are.

use std::time::Duration;

/// One thread's totals since it began.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scheduling {
    pub ran: Duration,
    /// For how long it was ready to run, and had no core.
    pub waited: Duration,
    /// How often it was given a core.
    pub turns: u64,
}

impl Scheduling {
    /// `None` on a system that keeps no such statistics.
    pub fn of_this_thread() -> Option<Scheduling> {
        let line = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
        let mut numbers = line.split_whitespace().map(|number| number.parse().ok());
        let (ran, waited, turns) = (numbers.next()??, numbers.next()??, numbers.next()??);
        Some(Scheduling { ran: Duration::from_nanos(ran), waited: Duration::from_nanos(waited), turns })
    }
}

/// How the cores that this process may use have spent their time since the machine started, in the kernel's ticks.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CoreTimes {
    idle: u64,
    stolen: u64,
    all: u64,
}

impl CoreTimes {
    /// The columns of `/proc/stat` up to stolen time. The later ones repeat parts of these.
    const COLUMNS: usize = 8;
    const STOLEN_COLUMN: usize = 7;
    /// A core is idle also while a thread waits for the disk.
    const IDLE_COLUMNS: [usize; 2] = [3, 4];

    /// `None` on a system that does not say. The `avoided` core is the process's, though not the calling thread's.
    pub fn read(avoided: Option<usize>) -> Option<CoreTimes> {
        #[cfg(target_os = "linux")]
        let allowed = rustix::thread::sched_getaffinity(None).ok()?;
        #[cfg(target_os = "linux")]
        let is_allowed = |core| core < rustix::thread::CpuSet::MAX_CPU && allowed.is_set(core);
        #[cfg(not(target_os = "linux"))]
        let is_allowed = |_| true;
        let stat = std::fs::read_to_string("/proc/stat").ok()?;
        Some(CoreTimes::parse(&stat, |core| is_allowed(core) || avoided == Some(core)))
    }

    fn parse(stat: &str, is_allowed: impl Fn(usize) -> bool) -> CoreTimes {
        let cores = stat.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' '));
        let mut times = CoreTimes::default();
        for (_, columns) in cores.filter(|(core, _)| core.parse().is_ok_and(&is_allowed)) {
            for (column, ticks) in
                columns.split(' ').flat_map(str::parse::<u64>).take(Self::COLUMNS).enumerate()
            {
                times.all += ticks;
                times.stolen += if column == Self::STOLEN_COLUMN { ticks } else { 0 };
                times.idle += if Self::IDLE_COLUMNS.contains(&column) { ticks } else { 0 };
            }
        }
        times
    }

    /// The share of their time since `earlier` for which they were idle, unless none has been counted.
    pub fn idle_since(self, earlier: CoreTimes) -> Option<f64> {
        self.share_since(earlier, |times| times.idle)
    }

    /// The same for the time that the host of a virtual machine has taken.
    pub fn stolen_since(self, earlier: CoreTimes) -> Option<f64> {
        self.share_since(earlier, |times| times.stolen)
    }

    fn share_since(self, earlier: CoreTimes, part: fn(CoreTimes) -> u64) -> Option<f64> {
        let all = self.all.checked_sub(earlier.all).filter(|&all| all > 0)?;
        Some(part(self).saturating_sub(part(earlier)) as f64 / all as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_allowed_cores_count_and_stolen_time_is_not_idle() {
        let stat =
            "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 0 0 0 900 0 0 0 0 0 0\ncpu1 40 0 10 20 5 0 5 20 7 0\nintr 1 2";
        let times = CoreTimes::parse(stat, |core| core == 1);
        assert_eq!([times.idle_since(CoreTimes::default()), times.idle_since(times)], [Some(0.25), None]);
        assert_eq!(times.stolen_since(CoreTimes::default()), Some(0.2));
    }
}
