//! Sends the index's new tables to the disk in small pieces while they are being written.
//!
//! `lsm-tree` syncs a table once, when it is complete. Many megabytes then enter the disk's queue together, and the
//! log's syncs, for which messages are waiting, queue behind them.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};

use lsm_tree::file::TABLES_FOLDER;
use lsm_tree::{AbstractTree, AnyTree, TableId};

/// A solid-state disk writes this much in well under a millisecond.
const PIECE_BYTES: usize = 256 << 10;

/// Syncs the tables that one ingestion or merge writes. It must be created before the first of them.
pub struct Writeback {
    folder: PathBuf,
    tree: AnyTree,
    first: TableId,
    /// The length of each of those tables when it was last synced.
    synced: BTreeMap<TableId, u64>,
    unsynced_bytes: usize,
}

impl Writeback {
    pub fn new(path: &Path, tree: &AnyTree) -> Writeback {
        Writeback {
            folder: path.join(TABLES_FOLDER),
            tree: tree.clone(),
            first: tree.next_table_id(),
            synced: BTreeMap::new(),
            unsynced_bytes: 0,
        }
    }

    /// Counts an entry that has been written, and syncs the growing tables after each piece.
    pub fn pass(&mut self, bytes: usize) {
        self.unsynced_bytes += bytes;
        if self.unsynced_bytes < PIECE_BYTES {
            return;
        }
        self.unsynced_bytes = 0;
        for id in self.first..self.tree.next_table_id() {
            let path = self.folder.join(id.to_string());
            let length = path.metadata().map_or(0, |metadata| metadata.len());
            if length > self.synced.insert(id, length).unwrap_or(0) {
                // This only saves time. The tree's own sync of the finished table reports any error.
                let _ = File::open(path).and_then(|file| file.sync_data());
            }
        }
    }
}
