//! Fits a node's default budgets to the memory that it may use, so that a full one refuses work and is not killed.
//! Also decides when freed memory goes back to the system.

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

/// With this much, the usual budgets and 50,000 HTTP readers fit with room to spare.
const AMPLE_BYTES: f64 = (8_u64 << 30) as f64;
/// For what has no flag: HTTP's bodies and answers, the index's cache, and checkpoints.
const FIXED_BYTES: f64 = (768 << 20) as f64;
const LEAST_SHARE: f64 = 1.0 / 16.0;

static LIMIT: LazyLock<Option<u64>> = LazyLock::new(|| limit(Path::new("/")));
static SHARE: LazyLock<f64> = LazyLock::new(|| {
    let Some(limit) = LIMIT.filter(|&limit| share_of(limit) < 1.0) else { return 1.0 };
    tracing::info!(
        limit,
        "memory is short, so the default budgets are {:.0}% of the usual",
        100.0 * share_of(limit)
    );
    share_of(limit)
});

/// The memory that this process may use, where the system says so.
pub fn available() -> Option<u64> {
    *LIMIT
}

/// The default on this machine of a budget that is usually this.
pub fn fit(usual: u64) -> u64 {
    (usual as f64 * *SHARE) as u64
}

/// Sets for how long the allocator keeps what is freed. Its own 4 s are longer than from one checkpoint to the next.
///
/// A busy node needs the same memory again at once. The system would clear it anew in the middle of workers' steps, and the
/// allocator would split the huge pages that are most in use. So such a node keeps it, while it has plenty (journal 5031).
pub fn tune_allocator(is_busy: bool) {
    use mimalloc::sys::{
        mi_option_arena_purge_immediate_size, mi_option_arena_purge_mult, mi_option_purge_delay,
    };
    let keeps = is_busy && resident().zip(*LIMIT).is_some_and(|(resident, limit)| resident < limit / 4);
    // Without any delay, what is freed meanwhile would never go back. A block of the second size goes back at once.
    let (delay_ms, immediate_kib) = if keeps { (3_600_000, 1 << 20) } else { (250, 32 << 10) };
    mimalloc::option_set(mi_option_purge_delay, delay_ms);
    mimalloc::option_set(mi_option_arena_purge_immediate_size, immediate_kib);
    mimalloc::option_set(mi_option_arena_purge_mult, 1);
}

fn resident() -> Option<u64> {
    let pages: u64 = fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}

fn share_of(limit: u64) -> f64 {
    ((limit as f64 - FIXED_BYTES) / (AMPLE_BYTES - FIXED_BYTES)).clamp(LEAST_SHARE, 1.0)
}

/// The least of the machine's memory and the limits of the process's control groups. Only Linux has these files.
fn limit(root: &Path) -> Option<u64> {
    let read = |file: &Path| fs::read_to_string(root.join(file)).unwrap_or_default();
    let machine = read("proc/meminfo".as_ref());
    let kibibytes =
        machine.strip_prefix("MemTotal:").and_then(|rest| rest.split_whitespace().next()?.parse().ok());
    let mut limits = Vec::from_iter(kibibytes.map(|kibibytes: u64| kibibytes << 10));
    for line in read("proc/self/cgroup".as_ref()).lines() {
        let (mount, group, file) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => ("sys/fs/cgroup", group, "memory.max"),
            [_, "memory", group] => ("sys/fs/cgroup/memory", group, "memory.limit_in_bytes"),
            _ => continue,
        };
        // A parent's limit applies too, and a container may have its own group mounted as the root.
        for group in Path::new(group.trim_start_matches('/')).ancestors() {
            limits.extend(read(&Path::new(mount).join(group).join(file)).trim().parse::<u64>());
        }
    }
    limits.into_iter().min()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit_with(files: &[(&str, &str)]) -> Option<u64> {
        let root = tempfile::tempdir().unwrap();
        for (file, text) in files {
            let file = root.path().join(file);
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, text).unwrap();
        }
        limit(root.path())
    }

    #[test]
    fn the_limit_is_the_least_of_the_machine_s_and_of_every_group_above_the_process() {
        let machine = ("proc/meminfo", "MemTotal:       16384 kB\nMemFree: 1 kB\n");
        let service = ("proc/self/cgroup", "0::/system.slice/runnel.service\n");
        let unlimited = ("sys/fs/cgroup/system.slice/runnel.service/memory.max", "max\n");
        assert_eq!(limit_with(&[]), None);
        assert_eq!(limit_with(&[machine, service, unlimited]), Some(16 << 20));
        let slice = ("sys/fs/cgroup/system.slice/memory.max", "4096\n");
        assert_eq!(limit_with(&[machine, service, unlimited, slice]), Some(4_096));
        let container = ("proc/self/cgroup", "5:cpu,cpuacct:/docker/1\n4:memory:/docker/1\n");
        let own = ("sys/fs/cgroup/memory/memory.limit_in_bytes", "8192\n");
        assert_eq!(limit_with(&[machine, container, own]), Some(8_192));
    }

    #[test]
    fn the_usual_budgets_fit_in_a_smaller_limit_once_they_are_scaled() {
        let (core, node) = (runnel_model::config::Config::default(), runnel_node::Limits::default());
        let readers = u64::from(crate::serve::DEFAULT_HTTP_CONNECTIONS) * (51 << 10);
        let usual = core.cache_bytes
            + core.session_bytes
            + (node.half_sent_bytes + node.buffered_bytes + node.buffered_bytes / 4) as u64
            + readers;
        for limit in [2_u64 << 30, 4 << 30, 8 << 30] {
            let all = usual as f64 * share_of(limit) + FIXED_BYTES;
            assert!((0.7..0.9).contains(&(all / limit as f64)), "{all} of {limit}");
        }
        assert_eq!([share_of(1), share_of(64 << 30)], [LEAST_SHARE, 1.0]);
    }
}
