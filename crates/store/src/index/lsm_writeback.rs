//! Sends the index's new tables to the disk in small pieces while they are being written.
//!
//! `lsm-tree` syncs a table once, when it is complete. Many megabytes then enter the disk's queue together, and the
//! log's syncs, for which messages are waiting, queue behind them. To sync each piece would flush the device hundreds of
//! times a second, which slows the log's syncs too. Journal 1661 has the figures.

use std::collections::BTreeMap;
use std::fs::File;
use std::num::NonZero;
use std::path::{Path, PathBuf};

use lsm_tree::file::TABLES_FOLDER;
use lsm_tree::{AbstractTree, AnyTree, TableId};

/// A solid-state disk writes this much in well under a millisecond.
const PIECE_BYTES: usize = 256 << 10;

/// Starts the writeback of the tables that one ingestion or merge writes. It must be created before the first of them.
pub struct Writeback {
    folder: PathBuf,
    tree: AnyTree,
    first: TableId,
    /// The length of each of those tables after the last piece.
    sent: BTreeMap<TableId, u64>,
    unsent_bytes: usize,
}

impl Writeback {
    pub fn new(path: &Path, tree: &AnyTree) -> Writeback {
        Writeback {
            folder: path.join(TABLES_FOLDER),
            tree: tree.clone(),
            first: tree.next_table_id(),
            sent: BTreeMap::new(),
            unsent_bytes: 0,
        }
    }

    /// Counts an entry that has been written, and sends off what the tables have gained after each piece.
    pub fn pass(&mut self, bytes: usize) {
        self.unsent_bytes += bytes;
        if self.unsent_bytes < PIECE_BYTES {
            return;
        }
        self.unsent_bytes = 0;
        for id in self.first..self.tree.next_table_id() {
            let path = self.folder.join(id.to_string());
            let length = path.metadata().map_or(0, |metadata| metadata.len());
            let sent = self.sent.insert(id, length).unwrap_or(0);
            if let Some(gained) = NonZero::new(length.saturating_sub(sent))
                && let Ok(file) = File::open(path)
            {
                start_writeback(&file, sent, gained);
            }
        }
    }
}

/// This only saves time. The tree's own sync of the finished table reports any error.
#[cfg(target_os = "linux")]
fn start_writeback(file: &File, offset: u64, length: NonZero<u64>) {
    // Linux starts to write the dirty pages, and drops none that are being written. So this works like
    // `sync_file_range`, which has no safe wrapper.
    let _ = rustix::fs::fadvise(file, offset, Some(length), rustix::fs::Advice::DontNeed);
}

#[cfg(not(target_os = "linux"))]
fn start_writeback(file: &File, _: u64, _: NonZero<u64>) {
    let _ = file.sync_data();
}
