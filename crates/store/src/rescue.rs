//! Keeps the recent log when the index, or an older segment, is damaged.
//!
//! The log since the last checkpoint began has all that a node has promised to other nodes: its replicas' terms and
//! votes, the entries that they have not checkpointed, and its testimony as a witness. A rescue makes a new index that
//! lists only that log. The broker then finds that its replicas have lost their checkpoints, and repairs them.
//!
//! A rescue that is interrupted leaves a store that fails to open as damaged, and can be rescued again.

use crate::catalog::{Catalog, Standing};
use crate::disk::Disk;
use crate::error::Error;
use crate::index::Index;
use crate::keys::Writes;
use crate::log::{self, Secret};
use crate::segments::SegmentId;

/// The part of a damaged store that is intact and enough to start from.
pub struct Rescue(Catalog);

impl Rescue {
    /// Finds and checks the recent log, and changes nothing. It fails as damaged unless all of that log is intact.
    pub fn plan(disk: &dyn Disk, old_index: Option<&dyn Index>, secret: Secret) -> Result<Rescue, Error> {
        let from = log::find_replay_start(disk, secret)?;
        // The old catalog, if it can be read, knows how much of the log was durable, even if the log has been rolled back.
        let old = old_index.and_then(|index| Catalog::load(&*index.snapshot().ok()?).ok()?);
        let mut segments = old.unwrap_or_default().segments;
        segments.retain(|&segment, _| !segment.is_kept() && segment >= SegmentId::of(from));
        segments.entry(SegmentId::of(from)).or_default();

        let standing = Standing { replay_from: from.0, ..Standing::default() };
        let catalog = Catalog { standing, segments, ..Catalog::default() };
        log::check(disk, &catalog, secret)?;
        Ok(Rescue(catalog))
    }

    /// Whether a file is a segment that nothing can be read from without the old index.
    pub fn gives_up(&self, file: &str) -> bool {
        let first = SegmentId::of(self.0.replay_from());
        SegmentId::from_file_name(file).is_some_and(|segment| segment.is_kept() || segment < first)
    }

    /// Lists the recent log in an empty index. The files that are given up must be durably gone by now.
    pub fn finish(self, new_index: &dyn Index) -> Result<(), Error> {
        let mut writes = Writes::default();
        self.0.write_changes(&Catalog::default(), &mut writes);
        new_index.ingest(&mut writes.sorted())
    }
}
