//! The first step of a restore: a plan fixes the new cluster's id, members and generation, and what it gets of a backup.
//! It is recorded in the archive, once the cluster has its own copy of any cold history.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use runnel_engine::offline;
use runnel_proto::NodeId;
use runnel_proto::wire::Member;

use crate::archive::BACKUPS;
use crate::catalog::Catalog;
use crate::cold::restore_packs;
use crate::format::{Blob, Home, Plan};
use crate::lineage::without_superseded;
use crate::selection::{Selection, backups_to_go_by};
use crate::{Archive, Error};

const PLANS: &str = "plans";
const ENDPOINT_VARIABLES: [&str; 3] = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"];
/// How often a restore looks whether another has withdrawn its claim, and how long it waits in between.
const CLAIM_POLLS: usize = 50;
const CLAIM_POLL_GAP: Duration = Duration::from_millis(200);
/// While a cluster's numbers are ahead of the clocks, each salvage adds a whole generation to them. A plan leaves room for so many.
const UNSEEN_SALVAGES: u64 = 4;
/// A generation that follows another at once may begin a little ahead of the clocks.
const CLOCK_TOLERANCE_MILLIS: u64 = 1_000;

/// What is restored of a backup, and as what.
#[derive(Clone, Debug, Default)]
pub struct RestoreOptions {
    /// See [`Plan::is_copy`].
    pub is_copy: bool,
    /// See [`Plan::prefix`]. A part of a cluster must not replace the whole, so this makes a copy too.
    pub prefix: String,
    /// Also restores the channels that have been deleted since, unless an operator has had them erased.
    pub undelete: bool,
    /// The new cluster's bucket, if that is not the old one's.
    pub bucket: Option<String>,
    /// See [`Plan::accepts_loss`].
    pub accepts_loss: bool,
    /// See [`Plan::lost_blocks`]. [`assess`](crate::assess) finds them.
    pub lost_blocks: Vec<Blob>,
}

/// Every plan of an archive.
#[derive(Debug, Default)]
pub struct Plans {
    /// Those that can be read.
    pub intact: Vec<Plan>,
    /// The files of the others, each with the id of its cluster.
    pub damaged: Vec<(u64, PathBuf)>,
}

/// Records a plan to restore a backup on `founders`, of which it needs the addresses and zones. `now` is in milliseconds since
/// the Unix epoch.
///
/// Unless it is a copy, the new cluster replaces every cluster that the archive knows of. So of two restores the later plan
/// wins, whatever the clocks say.
pub fn plan(
    archive: &Archive,
    backup: &str,
    founders: Vec<Member>,
    options: RestoreOptions,
    now: u64,
) -> Result<Plan, Error> {
    let (catalog, plans) = (Catalog::read(archive)?, archive.plans()?);
    let later_backups = backups_to_go_by(&catalog, backup, options.undelete)?;
    let later_backups = without_superseded(later_backups, &catalog.backups);
    let manifest = archive.manifest(backup)?;
    let (mut replaced, mut highest) = (BTreeSet::from_iter(plans.damaged.iter().map(|(id, _)| *id)), 0);
    for known in catalog.backups.iter().flat_map(|it| &it.outline) {
        highest = known.shards.iter().map(|shard| shard.highest_number).fold(highest, u64::max);
        highest = highest.max(known.cluster.version);
        replaced.extend(known.cluster.replaced_ids.iter().chain([&known.cluster.id]));
    }
    for earlier in plans.intact {
        highest = highest.max(earlier.cluster.version);
        replaced.extend((!earlier.is_copy).then_some(earlier.cluster.id));
    }
    let is_copy = options.is_copy || !options.prefix.is_empty();
    let is_ahead = |number: u64, time: u64| number / 1_000 > time + CLOCK_TOLERANCE_MILLIS;
    let mut outlines = catalog.backups.iter().flat_map(|it| &it.outline);
    if !is_copy && (is_ahead(highest, now) || outlines.any(|it| is_ahead(it.cluster.version, it.taken_at))) {
        highest += UNSEEN_SALVAGES * offline::GENERATION;
    }
    let random_id = || rand::random::<u64>().max(1);
    let founders = founders.into_iter().map(|founder| Member { founding_disk: random_id(), ..founder });
    let mut cluster = offline::refound(&manifest.cluster, random_id(), founders.collect(), highest, now);
    cluster.bucket = options.bucket.unwrap_or(cluster.bucket);
    cluster.backed_up_at = manifest.taken_at.min(now).max(1);
    if !is_copy {
        cluster.replace(replaced);
    }
    let plan = Plan {
        backup: backup.into(),
        cluster,
        is_copy,
        prefix: options.prefix,
        later_backups,
        accepts_loss: options.accepts_loss,
        lost_blocks: options.lost_blocks,
        home: Some(archive.home()?),
    };
    restore_packs(archive, &Selection::of(archive, &catalog, &plan)?, &plan)?;
    archive.write_sealed(&plan_file(&plan.name()), &plan).map_err(|error| {
        Error::Refused(format!("the plan can't be recorded in the archive, which must be writable: {error}"))
    })?;
    Ok(plan)
}

impl Archive {
    /// Every plan that has been made.
    pub fn plans(&self) -> Result<Plans, Error> {
        let mut plans = Plans::default();
        for name in self.objects.children(PLANS)? {
            let Ok(id) = u64::from_str_radix(&name, 16) else { continue };
            match self.read_sealed::<Plan>(&plan_file(&name)) {
                Ok(plan) if plan.cluster.id == id => plans.intact.push(plan),
                Ok(_) | Err(Error::Damaged { .. }) => {
                    plans.damaged.push((id, self.objects.path(&plan_file(&name))))
                }
                Err(error) => return Err(error),
            }
        }
        Ok(plans)
    }

    /// The plan goes before its marks, so that it never restores a node again.
    pub(crate) fn remove_plan(&self, plan: &Plan) -> Result<(), Error> {
        self.objects.remove(vec![plan_file(&plan.name())])?;
        self.objects.remove(self.marks(plan, "")?)
    }

    /// The files of a plan's marks whose names end so, in order.
    fn marks(&self, plan: &Plan, ending: &str) -> Result<Vec<String>, Error> {
        let (names, start) = (self.objects.children(PLANS)?, format!("{}.", plan.name()));
        Ok(names
            .iter()
            .filter(|it| it.starts_with(&start) && it.ends_with(ending))
            .map(|it| plan_file(it))
            .collect())
    }

    /// Whether only other folders than the one with this number have claimed a node.
    pub(crate) fn is_claimed_by_another(
        &self,
        plan: &Plan,
        node: NodeId,
        own: Option<&str>,
    ) -> Result<bool, Error> {
        let marks = self.marks(plan, &mark_ending(node))?;
        Ok(!marks.is_empty() && own.is_none_or(|own| !marks.contains(&mark_file(plan, node, own))))
    }

    /// Claims a node for the folder with this number, and says whether it has got it.
    ///
    /// Not all storage has conditional writes. So each folder writes a mark of its own, and wins if a listing then shows no other.
    /// Of two at once, the one with the lower number waits for the other to withdraw.
    pub(crate) fn claim(&self, plan: &Plan, node: NodeId, number: &str) -> Result<bool, Error> {
        let (own, ending) = (mark_file(plan, node, number), mark_ending(node));
        if !self.marks(plan, &ending)?.contains(&own) {
            self.objects.put(&own, Vec::new())?;
        }
        for _ in 0..CLAIM_POLLS {
            match &self.marks(plan, &ending)?[..] {
                [only] if *only == own => return Ok(true),
                [first, ..] if *first != own => break,
                _ => std::thread::sleep(CLAIM_POLL_GAP),
            }
        }
        self.objects.remove(vec![own]).map(|()| false)
    }

    /// Whether this is the archive in which a plan was made, and not a copy of it.
    pub(crate) fn is_home_of(&self, plan: &Plan) -> Result<bool, Error> {
        let here = self.home()?;
        Ok(plan.home.as_ref().is_none_or(|home| {
            (&home.url, home.inode) == (&here.url, here.inode)
                && home.created_at.zip(here.created_at).is_none_or(|(then, now)| then == now)
        }))
    }

    fn home(&self) -> Result<Home, Error> {
        if !self.location.is_folder() {
            let endpoint =
                ENDPOINT_VARIABLES.iter().find_map(|name| std::env::var(name).ok()).unwrap_or_default();
            let url = [&*self.path().to_string_lossy(), endpoint.as_str()]
                .map(|it| it.trim_end_matches('/'))
                .join(" ");
            return Ok(Home { url, ..Home::default() });
        }
        let folder = self.objects.path(BACKUPS).metadata().map_err(Error::io(self.path()))?;
        let age = folder.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Ok(Home { url: String::new(), inode: folder.ino(), created_at: age.map(|it| it.as_nanos() as u64) })
    }
}

fn plan_file(name: &str) -> String {
    format!("{PLANS}/{name}")
}

fn mark_file(plan: &Plan, node: NodeId, number: &str) -> String {
    plan_file(&format!("{}.{number}{}", plan.name(), mark_ending(node)))
}

fn mark_ending(node: NodeId) -> String {
    format!(".node-{node}")
}
