//! The versions of the wire and the disk that this release knows. `docs/internals/versions.md` has the rules for
//! changing them.

use std::fmt;

/// Of the protocol between clients and nodes.
pub const CLIENT_PROTOCOL: Versions = Versions { oldest: 2, newest: 2 };
/// Of all that passes between nodes, entries and shard transfers included.
pub const NODE_PROTOCOL: Versions = Versions { oldest: 9, newest: 9 };
/// Of everything in a data folder.
pub const DISK_FORMAT: Versions = Versions { oldest: 5, newest: 9 };
/// The first format from which a cluster is upgraded node by node. A folder of an earlier one gets this stamp when it is opened.
pub const FIRST_ROLLING_FORMAT: u32 = 8;

/// The first format with rows, which log a streaming channel's messages without its name.
pub const ROWS_FORMAT: u32 = 9;
/// The first format with blocks, in which a store keeps a channel's messages compressed together.
pub const BLOCKS_FORMAT: u32 = 9;

/// A range of versions, with both of its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Versions {
    /// The lowest.
    pub oldest: u32,
    /// The highest.
    pub newest: u32,
}

/// How one side's versions miss this release's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Misfit {
    /// All of them are lower.
    TooOld,
    /// All of them are higher.
    TooNew,
}

impl Versions {
    /// The range of one version.
    pub fn only(version: u32) -> Versions {
        Versions { oldest: version, newest: version }
    }

    /// The newest version that both know.
    pub fn agree(self, theirs: Versions) -> Result<u32, Misfit> {
        if theirs.newest < self.oldest {
            Err(Misfit::TooOld)
        } else if theirs.oldest > self.newest {
            Err(Misfit::TooNew)
        } else {
            Ok(self.newest.min(theirs.newest))
        }
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Versions { oldest, newest } if oldest == newest => write!(f, "{oldest}"),
            Versions { oldest, newest } => write!(f, "{oldest} to {newest}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_sides_agree_on_the_newest_version_that_they_share() {
        let range = |oldest, newest| Versions { oldest, newest };
        assert_eq!(range(2, 4).agree(range(3, 6)), Ok(4));
        assert_eq!(range(3, 6).agree(range(2, 4)), Ok(4));
        assert_eq!(range(2, 4).agree(range(1, 2)), Ok(2));
        assert_eq!(range(2, 4).agree(range(1, 1)), Err(Misfit::TooOld));
        assert_eq!(range(2, 4).agree(range(5, 9)), Err(Misfit::TooNew));
    }
}
