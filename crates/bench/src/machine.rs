//! The machine's cores and limits.

use std::io;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Which cores the nodes get, and which the generator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CoreSplit {
    pub brokers: Vec<usize>,
    pub generator: Vec<usize>,
}

impl CoreSplit {
    /// Gives each side what it asks for, or on a smaller machine the same proportion of what there is.
    /// The generator gets the first cores. The two share one only if there is just one.
    pub fn new(available: &[usize], brokers: usize, generator: usize) -> CoreSplit {
        let total = available.len().min(brokers + generator);
        let generator = (total * generator / (brokers + generator)).max(1);
        let first_broker = if total == 1 && brokers > 0 { 0 } else { generator };
        CoreSplit {
            brokers: available[first_broker..total].to_vec(),
            generator: available[..generator].to_vec(),
        }
    }
}

/// The `each` cores of the node with this index, or all of them if that is 0. Nodes share cores only if there are too few.
pub fn dealt(cores: &[usize], each: usize, index: usize) -> Vec<usize> {
    match each {
        0 => cores.to_vec(),
        _ => cores.iter().copied().cycle().skip(index * each).take(each).collect(),
    }
}

/// The cores on which this thread may run, which `taskset` can narrow. One that takes most of
/// the devices' interrupts comes last: a thread of the load that is pinned there falls behind.
#[cfg(target_os = "linux")]
pub fn available_cores() -> io::Result<Vec<usize>> {
    let set = rustix::thread::sched_getaffinity(None)?;
    let mut cores: Vec<usize> =
        (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect();
    let interrupted = runnel_node::interrupted_core();
    cores.sort_by_key(|&core| interrupted == Some(core));
    Ok(cores)
}

#[cfg(not(target_os = "linux"))]
pub fn available_cores() -> io::Result<Vec<usize>> {
    Ok((0..std::thread::available_parallelism()?.get()).collect())
}

/// Confines the calling thread, and what it starts, to `cores`. Empty changes nothing.
#[cfg(target_os = "linux")]
pub fn pin_thread(cores: &[usize]) -> io::Result<()> {
    if cores.is_empty() {
        return Ok(());
    }
    let mut set = rustix::thread::CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(rustix::thread::sched_setaffinity(None, &set)?)
}

/// Only Linux pins threads.
#[cfg(not(target_os = "linux"))]
pub fn pin_thread(_cores: &[usize]) -> io::Result<()> {
    Ok(())
}

/// Raises the soft limit on open files to the hard one if that is allowed, and returns the limit.
pub fn raise_open_file_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn split(cores: usize, brokers: usize, generator: usize) -> (Vec<usize>, Vec<usize>) {
        let split = CoreSplit::new(&Vec::from_iter(0..cores), brokers, generator);
        (split.brokers, split.generator)
    }

    #[test]
    fn cores_are_split_as_asked_or_in_proportion() {
        assert_eq!(split(32, 2, 1), (vec![1, 2], vec![0]));
        assert_eq!(split(8, 22, 10), (vec![2, 3, 4, 5, 6, 7], vec![0, 1]));
        assert_eq!(split(2, 22, 10), (vec![1], vec![0]));
        assert_eq!(split(1, 22, 10), (vec![0], vec![0]));
        assert_eq!(split(2, 0, 10), (vec![], vec![0, 1]));
    }

    #[test]
    fn nodes_that_are_apart_share_a_core_only_if_there_are_too_few() {
        assert_eq!([0, 1, 2].map(|index| dealt(&[4, 5, 6, 7], 2, index)), [[4, 5], [6, 7], [4, 5]]);
        assert_eq!(dealt(&[4, 5], 0, 1), [4, 5]);
    }
}
