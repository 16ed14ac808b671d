//! The bucket's list of packs that a prune has found to be garbage. A pack is deleted only when it has been on it for 30 days.
//!
//! A clone of running machines can't know that it is one. The wait gives its original the time to return and to find the clone's
//! [mark](super::marks), which stops all prunes. Only the bucket's own dates count, so no node's or operator's clock shortens it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use rayon::prelude::*;

use crate::objects::Objects;
use crate::{Error, READING_THREADS, with_threads};

/// Has an empty object for each listed pack, with that pack's name and [`SUFFIX`].
const GARBAGE: &str = "garbage/";
const SUFFIX: &str = ".listed";
/// A prune writes this object to learn the bucket's time.
const CLOCK: &str = "last-prune";
const WAIT: Duration = Duration::from_secs(30 * 86_400);

/// See the module.
pub struct GarbageList {
    listed_at: BTreeMap<String, SystemTime>,
    now: SystemTime,
}

impl GarbageList {
    /// A dry run writes nothing, and takes the newest object's date for the present.
    pub fn read(objects: &Objects, is_dry_run: bool) -> Result<GarbageList, Error> {
        if !is_dry_run {
            objects.put(CLOCK, rand::random::<[u8; 8]>().into())?;
        }
        let dates = objects.dates("")?;
        let now = if is_dry_run { dates.values().max() } else { dates.get(CLOCK) };
        let listed = dates
            .iter()
            .filter_map(|(name, &date)| Some((name.strip_prefix(GARBAGE)?.strip_suffix(SUFFIX)?, date)));
        // Another cluster's bucket may lie below this folder.
        let own = listed.filter(|(pack, _)| !pack.contains('/')).map(|(pack, date)| (pack.to_owned(), date));
        Ok(GarbageList { listed_at: own.collect(), now: now.copied().unwrap_or(SystemTime::UNIX_EPOCH) })
    }

    /// Whether a pack has been listed for long enough.
    pub fn is_due(&self, pack: &str) -> bool {
        self.listed_at.get(pack).is_some_and(|&date| date + WAIT <= self.now)
    }

    /// Leaves exactly these packs listed, each with its first date. A pack that is needed again so loses its time on the list.
    pub fn replace(&self, packs: &BTreeSet<String>, objects: &Objects) -> Result<(), Error> {
        let entry = |pack: &String| format!("{GARBAGE}{pack}{SUFFIX}");
        objects.remove(self.listed_at.keys().filter(|&pack| !packs.contains(pack)).map(entry).collect())?;
        let new = packs.par_iter().filter(|&pack| !self.listed_at.contains_key(pack));
        with_threads(READING_THREADS, || new.try_for_each(|pack| objects.put(&entry(pack), Vec::new())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pack_is_due_after_30_days_on_the_list_without_a_break() {
        let folder = tempfile::tempdir().unwrap();
        let objects = Objects::open(folder.path()).unwrap();
        let list = |packs: &[&str]| {
            let packs = packs.iter().map(|&pack| pack.to_owned()).collect();
            GarbageList::read(&objects, true).unwrap().replace(&packs, &objects).unwrap();
        };
        list(&["young", "old", "needed-again"]);
        for (pack, hours) in [("young", 719), ("old", 721), ("needed-again", 721)] {
            let entry = std::fs::File::open(objects.path(&format!("{GARBAGE}{pack}{SUFFIX}"))).unwrap();
            entry.set_modified(SystemTime::now() - Duration::from_secs(hours * 3_600)).unwrap();
        }
        list(&["young", "old"]);
        list(&["young", "old", "needed-again"]);
        let list = GarbageList::read(&objects, false).unwrap();
        let due = ["young", "old", "needed-again", "unlisted"].map(|pack| list.is_due(pack));
        assert_eq!(due, [false, true, false, false]);
    }
}
