//! Notices when two copies of one data folder have run, even clones that nothing on their machines tells apart.
//!
//! A node keeps a **mark** in the bucket, and notes each in its folder before it writes it. So a mark that a folder does not know
//! was written by another copy of that folder. Whichever copy finds one writes [`COPIED`], which stops the prunes of both.

use std::time::Duration;

use runnel_store::Folder;

use super::ColdFolder;
use crate::Error;

/// While this object exists, only an operator can say which copy of the cluster counts.
pub(super) const COPIED: &str = "copied";
/// The folder of the marks, which are named after their disks.
pub(super) const MARKS: &str = "marks/";
/// A node checks its mark this often.
pub const MARK_CHECK_GAP: Duration = Duration::from_millis(2_500);
/// The counter of a node's checks.
pub const MARK_CHECKS: &str = "bucket_checks";
/// A mark is renewed at least once in so many checks, so that a snapshot of a running machine soon lacks it.
const CHECKS_PER_MARK: u64 = 24;

/// A folder knows the last marks of so many processes, among them always the one whose mark it has found last.
const MAX_KNOWN: usize = 8;

/// A process's random id, and how many marks it has made.
#[derive(Clone, Copy, PartialEq)]
struct Mark {
    process: u64,
    count: u64,
}

impl Mark {
    fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.process) << 64 | u128::from(self.count)).to_be_bytes()
    }

    fn from_bytes(bytes: [u8; 16]) -> Mark {
        let both = u128::from_be_bytes(bytes);
        Mark { process: (both >> 64) as u64, count: both as u64 }
    }
}

pub(super) fn mark_name(disk: u64) -> String {
    format!("{MARKS}{disk:016x}")
}

/// Keeps one node's mark.
pub struct Marker<'a> {
    folder: &'a Folder,
    name: String,
    /// The bucket may have any of these, or an earlier one of the same process, since an upload that has failed may yet appear.
    known: Vec<Mark>,
    own: Mark,
    checks: u64,
}

impl<'a> Marker<'a> {
    /// `disk` is the id in the folder's identity.
    pub fn new(folder: &'a Folder, disk: u64) -> Marker<'a> {
        Marker {
            folder,
            name: mark_name(disk),
            known: folder.bucket_marks().as_chunks().0.iter().copied().map(Mark::from_bytes).collect(),
            own: Mark { process: rand::random(), count: 0 },
            checks: 0,
        }
    }

    /// Checks the mark, and renews it if that is due. Gives how many checks have succeeded.
    pub fn check(&mut self, bucket: &ColdFolder, must_renew: bool) -> Result<u64, Error> {
        let found = bucket.get_note(&self.name)?.map(Mark::from_bytes);
        let is_known =
            |mark: Mark| self.known.iter().any(|it| it.process == mark.process && it.count >= mark.count);
        if !found.is_none_or(is_known) {
            bucket.put_note(COPIED, self.name.as_bytes())?;
            self.known.extend(found);
        }
        if found != Some(self.own) || must_renew || self.checks.is_multiple_of(CHECKS_PER_MARK) {
            self.own.count += 1;
            self.known.retain(|it| it.process != self.own.process);
            self.known.sort_by_key(|it| found.is_some_and(|found| found.process == it.process));
            self.known.push(self.own);
            self.known.drain(..self.known.len().saturating_sub(MAX_KNOWN));
            let bytes = Vec::from_iter(self.known.iter().flat_map(|it| it.to_bytes()));
            self.folder.save_bucket_marks(&bytes).map_err(Error::io("the data folder".as_ref()))?;
            bucket.put_note(&self.name, &self.own.to_bytes())?;
        }
        self.checks += 1;
        Ok(self.checks)
    }
}
