//! Rewrites a large index while checkpoints go on.
//!
//! `lsm-tree`'s own full compaction allows no other merge. For tens of gigabytes it takes so long that the new tables
//! reach their limit, and checkpoints stop. So the levels are instead merged downwards, two at a time, and those merges
//! pause now and then to gather the new tables in [`GATHERING_LEVEL`], which lies above all that is being rewritten.

use std::io;
use std::sync::Arc;

use lsm_tree::compaction::{MoveDown, PullDown};
use lsm_tree::{AbstractTree, AnyTree, SeqNo};

const GATHERING_LEVEL: u8 = 1;
/// The new tables are gathered when they make so many runs.
const GATHER_AT_RUNS: usize = 32;
/// A merge looks at the new tables after so many bytes.
const LOOK_EVERY_BYTES: u64 = 1 << 20;

/// The levels below the newest tables that have any, from the top.
pub fn occupied_levels(tree: &AnyTree) -> Vec<u8> {
    let version = tree.current_version();
    (0..)
        .zip(version.iter_levels())
        .skip(1)
        .filter(|(_, level)| !level.is_empty())
        .map(|(at, _)| at)
        .collect()
}

/// Moves a level to just above the next that is occupied, which writes no table. Gives its new place.
pub fn lower(tree: &AnyTree, level: u8) -> lsm_tree::Result<u8> {
    let occupied = occupied_levels(tree);
    match occupied.windows(2).find(|pair| pair[0] == level && pair[1] > level + 1) {
        Some(pair) => tree.compact(Arc::new(MoveDown(level, pair[1] - 1)), SeqNo::MAX).map(|()| pair[1] - 1),
        None => Ok(level),
    }
}

/// Puts what has been gathered where ordinary merges expect it.
pub fn finish(tree: &AnyTree) -> lsm_tree::Result<()> {
    lower(tree, GATHERING_LEVEL).map(drop)
}

/// Gathers the new tables from inside a long merge, on its thread.
pub struct Gatherer {
    tree: AnyTree,
    /// Gives the next merge its filter.
    prepare: Box<dyn Fn() -> io::Result<()> + Send>,
    /// How much the long merge must write before the next look.
    owed_bytes: u64,
}

impl Gatherer {
    /// `None` if the merge's `upper` level leaves none free.
    pub fn new(
        tree: &AnyTree,
        upper: u8,
        prepare: impl Fn() -> io::Result<()> + Send + 'static,
    ) -> Option<Gatherer> {
        (upper > GATHERING_LEVEL).then(|| Gatherer {
            tree: tree.clone(),
            prepare: Box::new(prepare),
            owed_bytes: 0,
        })
    }

    /// Counts an entry of the long merge.
    pub fn pass(&mut self, bytes: usize) -> lsm_tree::Result<()> {
        self.owed_bytes = self.owed_bytes.saturating_sub(bytes as u64);
        if self.owed_bytes > 0 {
            return Ok(());
        }
        self.owed_bytes = LOOK_EVERY_BYTES;
        if self.tree.current_version().l0().run_count() >= GATHER_AT_RUNS {
            (self.prepare)()?;
            self.tree.compact(Arc::new(PullDown(0, GATHERING_LEVEL)), SeqNo::MAX)?;
            // Each gathering rewrites the earlier ones. The long merge gets at least half of the time, so it ends.
            let version = self.tree.current_version();
            self.owed_bytes += version.level(GATHERING_LEVEL.into()).map_or(0, |level| level.size());
        }
        Ok(())
    }
}
