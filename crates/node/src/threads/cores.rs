//! Which cores the workers use, and how many there are.
//!
//! A disk with a single queue sends all its interrupts to one core. A worker there gets much less done, and falls behind.
//! The scheduler does not move it, since it counts that time as the worker's. So the workers keep off that core if they
//! can spare it, and leave it to the disk's threads (journal 4341).

use super::policy;

/// It belongs to the first worker's thread. The other workers inherit that thread's cores when it starts them.
pub struct Cores {
    interrupted: Option<usize>,
    /// The core that the node may use, and this thread does not.
    pub avoided: Option<usize>,
    /// The thread's cores after the last review. If it has others now, an operator has chosen them.
    kept: Vec<usize>,
}

impl Cores {
    pub fn new() -> Cores {
        Cores::beside(interrupted_core())
    }

    fn beside(interrupted: Option<usize>) -> Cores {
        Cores { interrupted, avoided: None, kept: Vec::new() }
    }

    /// Says how many workers the node's cores can carry. That heeds its affinity and its cgroup's quota, both of which can change.
    pub fn review(&mut self) -> usize {
        self.come_back();
        let most = policy::most_workers(std::thread::available_parallelism().map_or(1, usize::from));
        self.avoided = self.interrupted.filter(|&core| set_allowed(core, false, most));
        self.kept = allowed();
        most
    }

    fn come_back(&mut self) {
        if let Some(core) = self.avoided.take().filter(|_| allowed() == self.kept) {
            set_allowed(core, true, 0);
        }
    }
}

/// The thread may run another engine after this one.
impl Drop for Cores {
    fn drop(&mut self) {
        self.come_back();
    }
}

/// The calling thread's cores.
#[cfg(target_os = "linux")]
fn allowed() -> Vec<usize> {
    let Ok(set) = rustix::thread::sched_getaffinity(None) else { return Vec::new() };
    (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()
}

#[cfg(not(target_os = "linux"))]
fn allowed() -> Vec<usize> {
    Vec::new()
}

/// Adds a core to the calling thread's or takes it away, unless fewer than `fewest` would be left. Says whether anything changed.
#[cfg(target_os = "linux")]
fn set_allowed(core: usize, is_allowed: bool, fewest: usize) -> bool {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    let Ok(mut allowed) = sched_getaffinity(None) else { return false };
    if core >= CpuSet::MAX_CPU || allowed.is_set(core) == is_allowed {
        return false;
    }
    if is_allowed {
        allowed.set(core)
    } else {
        allowed.unset(core)
    }
    allowed.count() as usize >= fewest && sched_setaffinity(None, &allowed).is_ok()
}

#[cfg(not(target_os = "linux"))]
fn set_allowed(_core: usize, _is_allowed: bool, _fewest: usize) -> bool {
    false
}

/// The core that has taken most of the devices' interrupts since the machine started, if there is one and the system says so.
pub fn interrupted_core() -> Option<usize> {
    most_interrupted(&std::fs::read_to_string("/proc/interrupts").ok()?)
}

/// The numbered rows are the devices'.
fn most_interrupted(table: &str) -> Option<usize> {
    let mut rows = table.lines().map(str::split_whitespace);
    let cores = rows.next().into_iter().flatten().filter_map(|name| name.strip_prefix("CPU")?.parse().ok());
    let mut counts: Vec<(usize, u64)> = cores.map(|core| (core, 0)).collect();
    for mut row in rows {
        if row.next().is_some_and(|label| label.starts_with(|first: char| first.is_ascii_digit())) {
            counts.iter_mut().zip(row).for_each(|((_, sum), count)| *sum += count.parse().unwrap_or(0));
        }
    }
    let total: u64 = counts.iter().map(|(_, count)| count).sum();
    counts.into_iter().find(|&(_, count)| count > total / 2).map(|(core, _)| core)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_core_that_serves_the_disk_is_found_unless_all_do() {
        let table = |row| {
            format!("CPU0 CPU1 CPU3\n 36: {row} PCI-MSIX virtio1-req.0\nLOC: 9999 9999 0 Local timer\n")
        };
        assert_eq!(
            ["5 0 900", "300 400 300", "0 0 0"].map(|row| most_interrupted(&table(row))),
            [Some(3), None, None]
        );
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn workers_leave_a_core_only_if_they_can_spare_it_and_their_number_stays() {
        let play = || {
            while let all @ [.., last] = &allowed()[..] {
                let most = Cores::beside(None).review();
                let mut cores = Cores::beside(Some(*last));
                assert_eq!([cores.review(), cores.review()], [most; 2]);
                assert_eq!(allowed(), all[..all.len() - usize::from(most < all.len())]);
                drop(cores);
                assert_eq!(allowed(), all);
                if !set_allowed(*last, false, 1) {
                    break;
                }
            }
        };
        std::thread::scope(|scope| _ = scope.spawn(play));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn cores_that_an_operator_has_chosen_meanwhile_get_none_added() {
        let play = || {
            let mut cores = Cores::beside(allowed().pop());
            cores.review();
            let chosen = allowed()[0];
            allowed()[1..].iter().for_each(|&core| assert!(set_allowed(core, false, 1)));
            assert_eq!((cores.review(), allowed()), (1, vec![chosen]));
        };
        std::thread::scope(|scope| _ = scope.spawn(play));
    }
}
