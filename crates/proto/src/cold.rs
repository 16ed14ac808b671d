//! The settings of cold history.

use crate::wire::Cluster;

/// The default of [`Cluster::cold_after`], in milliseconds.
const DEFAULT_COLD_AFTER: u64 = 15 * 60_000;
/// The least that it may be set to.
pub const MIN_COLD_AFTER: u64 = 100;
const MAX_ADDRESS_BYTES: usize = 512;

impl Cluster {
    /// `cold_after`, or its default.
    pub fn cold_delay(&self) -> u64 {
        if self.cold_after == 0 { DEFAULT_COLD_AFTER } else { self.cold_after }
    }

    /// The address of the folder that has this cluster's packs and no other's, or nothing if it has no bucket.
    pub fn cold_folder(&self) -> Option<String> {
        (!self.bucket.is_empty()).then(|| format!("{}/{:016x}", self.bucket.trim_end_matches('/'), self.id))
    }
}

/// Says what is wrong with an address for [`Cluster::bucket`].
pub fn check_bucket(address: &str) -> Result<(), &'static str> {
    let is_name = |name: &str| {
        !["", ".", ".."].contains(&name)
            && name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-._".contains(&it))
    };
    let place = address.strip_prefix("s3://").filter(|_| address.len() <= MAX_ADDRESS_BYTES);
    match place.is_some_and(|place| place.strip_suffix('/').unwrap_or(place).split('/').all(is_name)) {
        true => Ok(()),
        false => Err(
            "a bucket is s3://BUCKET or s3://BUCKET/PREFIX, in up to 512 letters, digits, dots, hyphens and underscores",
        ),
    }
}
