//! Running totals since the start, for metrics and for tests that must prove a branch was reached.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// One total.
#[derive(Debug, Default)]
pub struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, amount: usize) {
        self.0.fetch_add(amount as u64, Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

macro_rules! counters {
    ($($name:ident),* $(,)?) => {
        /// All the totals. `index_*` count what was ingested, in all and by the kind of key. `message_reads` are those for clients
        /// and leaders, `segment_reads` those for any reason, and `span_reads` those of several messages at once.
        #[derive(Debug, Default)]
        pub struct Counters {
            $(pub $name: Counter),*
        }

        impl Counters {
            pub fn list(&self) -> Vec<(&'static str, u64)> {
                vec![$((stringify!($name), self.$name.get())),*]
            }
        }
    };
}

counters! {
    log_bytes, log_syncs, torn_tails, segments_fresh, segments_from_spares,
    segment_reads, span_reads, message_reads, message_read_micros, checkpoints,
    index_entries, index_bytes, index_tombstones,
    index_records, index_record_bytes, index_runs, index_run_bytes,
    index_moves, index_move_bytes, index_contents, index_contents_bytes,
    index_entries_dropped, index_sweeps, index_scrubs,
    segments_assessed, segments_reclaimed, segments_recycled, segments_rehashed, segments_sorted,
    relocated_messages, relocated_bytes, moved_reads, exported_bytes, exports_passed_over, exports_scanned,
    blocks_written, block_bytes, packed_messages, blocks_unpacked, blocks_cut, damaged_block_reads,
    imported_bytes, scrubbed_bytes, repaired_messages,
    records_scanned, erasure_passes, erasure_judged_segments, erased_messages, erasure_written_bytes,
}
