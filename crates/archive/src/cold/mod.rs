//! All that touches the bucket of [cold history](runnel_model::cold).
//!
//! ```text
//! BUCKET/CLUSTER/SHARD-TERM-NUMBER-CHECKSUM.cold    a pack: extents, one after another
//! BUCKET/CLUSTER/folders/FIRST_PLACE-PLACE          empty: this copy of a data folder is the one that counts
//! BUCKET/CLUSTER/folders/powered-on-TIME            empty: so are the machines that started then, after all had been off
//! BUCKET/CLUSTER/marks/DISK                         which process has last run on a data folder, or on a copy of it
//! BUCKET/CLUSTER/copied                             two copies of the cluster have run, so neither may prune
//! BUCKET/CLUSTER/restored                           empty: a restore has made this folder, so no data folder is older
//! BUCKET/CLUSTER/garbage/PACK.listed                empty: no record has named that pack since this object's date
//! BUCKET/CLUSTER/last-prune                         its date is the present, for a prune that is running
//! ```
//!
//! A cluster uses only the folder with its own id. A backup has copies of the packs, and a restore copies those to the new cluster's
//! folder. So whether a pack is needed depends on one cluster alone.

mod cache;
mod chain;
mod compression;
mod copies;
mod fetching;
mod folder;
mod garbage;
mod marks;
mod packing;
mod pruning;
mod referrers;

use bytes::Bytes;
use runnel_model::cold::{ColdExtent, ColdWork, PackId};
use runnel_model::storage::{Done, JobId, Missing};
use runnel_store::Store;

pub use self::cache::ExtentCache;
pub use self::chain::open_extent;
pub(crate) use self::copies::{PackCopies, check_copies, read_copied_extent, restore_packs};
#[cfg(test)]
pub(crate) use self::folder::read_extent;
pub use self::folder::{ColdFolder, try_bucket};
pub use self::marks::{MARK_CHECK_GAP, MARK_CHECKS, Marker};
pub use self::pruning::{PackCensus, PruneBucketOptions, PrunedPacks, prune_bucket};
pub use self::referrers::claim_bucket;
use crate::Error;

/// One cluster's packs, as its nodes use them. The server has a [`ColdFolder`], and the simulator a bucket of its own.
pub trait Bucket {
    /// Once this has succeeded, the pack is durable and can be read. If it fails, the pack may appear all the same.
    fn put(&self, pack: PackId, bytes: Vec<u8>) -> Result<(), Error>;
    /// Fetches some extents at once, and [opens](open_extent) them. One whose pack is shown to be missing or altered is [`Error::Damaged`].
    fn get(&self, extents: &[ColdExtent]) -> Vec<Result<Bytes, Error>>;
    /// Whether the node is stopping, and waits for its jobs to end.
    fn is_closed(&self) -> bool {
        false
    }
    /// The key for a new extent.
    fn new_key(&self) -> [u8; 16] {
        rand::random()
    }
}

/// Runs a node's job. It comes with the causes of what has failed, for the node's log.
pub fn run_cold(
    id: JobId,
    work: ColdWork,
    store: &Store,
    bucket: &dyn Bucket,
    cache: &ExtentCache,
) -> (Done, Vec<Error>) {
    let (failed, mut errors) = (cold_failure(id, &work), Vec::new());
    let result = match work {
        ColdWork::Pack(order) => {
            packing::pack(&order, store, bucket, &mut errors).map(|packed| Done::Packed(id, Some(packed)))
        }
        ColdWork::Fetch(mut read) => match fetching::fetch(&mut read, bucket, cache) {
            Err(error @ Error::Damaged { .. }) => {
                errors.push(error);
                Ok(Done::Fetched(id, Err(fetching::judge_absence(&read, store))))
            }
            fetched => fetched.map(|()| Done::Fetched(id, Ok(read))),
        },
    };
    (result.map_err(|error| errors.push(error)).unwrap_or(failed), errors)
}

/// The result of a job that can't get at the bucket.
pub fn cold_failure(id: JobId, work: &ColdWork) -> Done {
    match work {
        ColdWork::Pack(_) => Done::Packed(id, None),
        ColdWork::Fetch(_) => Done::Fetched(id, Err(Missing::Bucket)),
    }
}
