//! Which clusters a restore replaces, and the number above which it must count its lives and fencing tokens.
//!
//! Each restore and each salvage begins a generation, whose first number comes from the nodes' clocks, however wrong those are. The
//! archive learns it from a backup, or from the salvage's own record. A plan is refused while a generation that it would replace
//! has neither, since only the operator can then order the two. Formats 6 and 7 recorded no salvage, so one may lie behind any of their backups.

use std::collections::{BTreeMap, BTreeSet};

use runnel_engine::offline::GENERATION;
use runnel_proto::wire::Cluster;

use crate::catalog::Catalog;
use crate::format::Salvage;
use crate::{Archive, Error, RestoreOptions};

const SALVAGES: &str = "salvages";
const BACK_UP: &str = "back up that cluster or its folders";
/// While a cluster's numbers are ahead of the clocks, each salvage adds a whole generation to them. A plan leaves room for so many.
const UNSEEN_SALVAGES: u64 = 4;
/// A generation that follows another at once may begin a little ahead of the clocks.
const CLOCK_TOLERANCE_MILLIS: u64 = 1_000;

/// The records of salvages, by the id and epoch that they end, and then by their numbers. No file of an archive is ever rewritten.
type Salvages = BTreeMap<(u64, u64), BTreeMap<u64, Salvage>>;

/// What comes before a restored cluster.
pub struct Predecessors {
    /// The ids of the clusters that it replaces. A copy replaces none.
    pub replaced: BTreeSet<u64>,
    /// Its generation must lie above this.
    pub highest_number: u64,
}

impl Predecessors {
    /// They are the clusters that the operator has named, and all that the archive knows of. `now` is in milliseconds since the
    /// Unix epoch.
    pub fn find(
        archive: &Archive,
        catalog: &Catalog,
        options: &RestoreOptions,
        now: u64,
    ) -> Result<Self, Error> {
        let (plans, salvages) = (archive.plans()?, archive.salvages()?);
        let backups = Vec::from_iter(catalog.backups.iter().flat_map(|it| &it.outline));
        let clusters =
            || backups.iter().map(|it| &it.cluster).chain(plans.intact.iter().map(|it| &it.cluster));
        let numbers = backups.iter().flat_map(|it| &it.shards).map(|shard| shard.highest_number);
        let versions = clusters()
            .map(|it| it.version)
            .chain(salvages.values().flat_map(BTreeMap::values).map(|it| it.version));
        let mut highest_number = numbers.chain(versions).chain(options.above).max().unwrap_or(0);
        if options.replaces.is_empty() {
            return Ok(Predecessors { replaced: BTreeSet::new(), highest_number });
        }

        // These were ordered when they were replaced. A plan that has restored no node has taken no cluster's place.
        let mut used_plans = Vec::new();
        for plan in plans.intact.iter().filter(|it| !it.is_copy) {
            used_plans.extend(archive.has_restored_a_node(plan.cluster.id)?.then_some(&plan.cluster));
        }
        let successors = backups.iter().map(|it| &it.cluster).chain(used_plans.iter().copied());
        let succeeded = BTreeSet::from_iter(successors.flat_map(|it| it.replaced_ids.iter().copied()));
        let is_known = |id: &u64| succeeded.contains(id) || backups.iter().any(|it| it.cluster.id == *id);
        let mut may_have_run =
            Vec::from_iter(options.replaces.iter().copied().chain(used_plans.iter().map(|it| it.id)));
        for &(id, _) in &plans.damaged {
            may_have_run.extend(archive.has_restored_a_node(id)?.then_some(id));
        }
        let is_backed_up = |salvage: &Salvage| {
            let follows =
                |it: &Cluster| it.id == salvage.cluster_id && it.replaced_epochs.contains(&salvage.epoch);
            succeeded.contains(&salvage.cluster_id) || backups.iter().any(|it| follows(&it.cluster))
        };
        if options.above.is_none() {
            if let Some(id) = may_have_run.iter().find(|id| !is_known(id)) {
                return Err(unordered(archive, &format!("cluster {id:016x}"), BACK_UP));
            }
            let may_be_in_service = |id: &u64| options.replaces.contains(id) || !succeeded.contains(id);
            let is_upgraded = |id: &u64| backups.iter().any(|it| it.cluster.id == *id && it.records_salvages);
            if let Some(id) =
                backups.iter().map(|it| it.cluster.id).filter(may_be_in_service).find(|id| !is_upgraded(id))
            {
                let what =
                    format!("cluster {id:016x} since its upgrade from a release that recorded no salvage");
                return Err(unordered(archive, &what, "start that cluster with this release and back it up"));
            }
            let mut latest = salvages.values().filter_map(|records| records.values().next_back());
            if let Some(salvage) = latest.find(|it| !it.is_finished && !is_backed_up(it)) {
                let id = salvage.cluster_id;
                return Err(unordered(
                    archive,
                    &format!("cluster {id:016x} since a salvage that was begun"),
                    BACK_UP,
                ));
            }
        }

        let is_ahead = |number: u64, time: u64| number / 1_000 > time + CLOCK_TOLERANCE_MILLIS;
        if is_ahead(highest_number, now) || backups.iter().any(|it| is_ahead(it.cluster.version, it.taken_at))
        {
            highest_number += UNSEEN_SALVAGES * GENERATION;
        }
        let mut replaced = succeeded;
        replaced.extend(&options.replaces);
        replaced.extend(backups.iter().map(|it| it.cluster.id));
        replaced.extend(plans.intact.iter().filter(|it| !it.is_copy).map(|it| it.cluster.id));
        replaced.extend(plans.damaged.iter().map(|(id, _)| id));
        Ok(Predecessors { replaced, highest_number })
    }
}

fn unordered(archive: &Archive, what: &str, remedy: &str) -> Error {
    Error::Refused(format!(
        "{} has no backup of {what}, so the restored cluster might give out lower lives and fencing tokens than that one has. \
         Check the id. Then {remedy} to this archive, or add --above with the highest life or \
         fencing token that your applications have seen. --above 0 is enough if no clock of its machines was ever ahead",
        archive.path().display()
    ))
}

impl Archive {
    /// Records that a salvage of `before` is about to be ordered, and then again with the description that it has led to.
    pub fn record_salvage(&self, before: &Cluster, salvaged: Option<&Cluster>) -> Result<(), Error> {
        // Reading the manifests proves the key.
        Catalog::read(self)?;
        let number = self.last_salvage(before)?.map_or(0, |last| last + 1);
        self.write_salvage(before, number, salvaged)
    }

    /// The number of the cluster's last record in its present epoch, if that is of a salvage which was begun and not finished.
    /// `None` also if the record can't be read just now, which must not stop a backup.
    pub(crate) fn unfinished_salvage(&self, cluster: &Cluster) -> Option<u64> {
        let number = self.last_salvage(cluster).ok()??;
        let record = self.read_salvage(cluster.id, cluster.epoch, number).ok()?;
        (!record.is_finished).then_some(number)
    }

    /// Records that the salvage with this number was never ordered, since every member has been seen in its epoch since.
    pub(crate) fn call_off_salvage(&self, cluster: &Cluster, number: u64) -> Result<(), Error> {
        match self.unfinished_salvage(cluster) == Some(number) {
            true => self.write_salvage(cluster, number + 1, Some(cluster)),
            false => Ok(()),
        }
    }

    /// The number of the cluster's last record in its present epoch.
    fn last_salvage(&self, cluster: &Cluster) -> Result<Option<u64>, Error> {
        let own = self
            .list_salvages()?
            .into_iter()
            .filter(|&(id, epoch, _)| (id, epoch) == (cluster.id, cluster.epoch));
        Ok(own.map(|(.., number)| number).max())
    }

    fn write_salvage(&self, before: &Cluster, number: u64, after: Option<&Cluster>) -> Result<(), Error> {
        let (cluster_id, epoch, version) = (before.id, before.epoch, after.unwrap_or(before).version);
        let record = Salvage { cluster_id, epoch, version, is_finished: after.is_some() };
        self.write_sealed(&salvage_file(cluster_id, epoch, number), &record, before.stamp())
    }

    pub(crate) fn salvages(&self) -> Result<Salvages, Error> {
        let mut salvages = Salvages::new();
        for (cluster_id, epoch, number) in self.list_salvages()? {
            let record = self.read_salvage(cluster_id, epoch, number)?;
            salvages.entry((cluster_id, epoch)).or_default().insert(number, record);
        }
        Ok(salvages)
    }

    /// Each record's cluster, epoch and number.
    fn list_salvages(&self) -> Result<Vec<(u64, u64, u64)>, Error> {
        let parse = |name: &String| {
            let numbers = Vec::from_iter(name.split('-').map(|part| u64::from_str_radix(part, 16)));
            let [Ok(cluster_id), Ok(epoch), Ok(number)] = numbers[..] else { return None };
            Some((cluster_id, epoch, number))
        };
        Ok(self.objects.children(SALVAGES)?.iter().filter_map(parse).collect())
    }

    /// A damaged record counts as that of an unfinished salvage. So does one that an earlier release has written without the
    /// archive's key.
    fn read_salvage(&self, cluster_id: u64, epoch: u64, number: u64) -> Result<Salvage, Error> {
        match self.read_record::<Salvage>(&salvage_file(cluster_id, epoch, number)) {
            Ok(record) if (record.cluster_id, record.epoch) == (cluster_id, epoch) => Ok(record),
            Ok(_) | Err(Error::Damaged { .. } | Error::OtherKey(_)) => {
                Ok(Salvage { cluster_id, epoch, ..Salvage::default() })
            }
            Err(error) => Err(error),
        }
    }
}

fn salvage_file(cluster_id: u64, epoch: u64, number: u64) -> String {
    format!("{SALVAGES}/{cluster_id:016x}-{epoch:016x}-{number:x}")
}
