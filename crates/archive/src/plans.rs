//! The first step of a restore: a plan fixes the new cluster's id, members and generation, and what it gets of a backup.
//! It is recorded in the archive, once the cluster has its own copy of any cold history.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use runnel_engine::offline;
use runnel_proto::NodeId;
use runnel_proto::wire::Member;

use crate::archive::BACKUPS;
use crate::catalog::Catalog;
use crate::cold::restore_packs;
use crate::erasures::Erasures;
use crate::format::{Home, Names, Plan};
use crate::selection::Selection;
use crate::succession::Predecessors;
use crate::{Archive, Damage, Error};

const PLANS: &str = "plans";
const ENDPOINT_VARIABLES: [&str; 3] = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"];
/// How often a restore looks whether another has withdrawn its claim, and how long it waits in between.
const CLAIM_POLLS: usize = 50;
const CLAIM_POLL_GAP: Duration = Duration::from_millis(200);

/// What is restored of a backup, and as what.
#[derive(Clone, Debug, Default)]
pub struct RestoreOptions {
    /// The ids of the clusters in service, whose place the new one takes. Without any it is a [copy](Plan::is_copy).
    pub replaces: Vec<u64>,
    /// The operator's word for the highest number of any replaced generation that the archive does not know.
    pub above: Option<u64>,
    /// See [`Plan::prefix`]. A part of a cluster must not replace the whole.
    pub prefix: String,
    /// Accepts a backup that is not the newest, and with it the channels that have been deleted since.
    pub undelete: bool,
    /// See [`Plan::undone_erasures`].
    pub unerase: bool,
    /// The new cluster's bucket, if that is not the old one's.
    pub bucket: Option<String>,
    /// What the operator gives up, as [`assess`](crate::assess) has found it.
    pub accepted_damage: Option<Damage>,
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
/// Unless it is a copy, the new cluster replaces the named clusters and all that the archive knows of. So of two restores the later plan wins,
/// whatever the clocks say.
pub fn plan(
    archive: &Archive,
    backup: &str,
    founders: Vec<Member>,
    options: RestoreOptions,
    now: u64,
) -> Result<Plan, Error> {
    let catalog = Catalog::read(archive)?;
    let erased = Erasures::read(archive)?.covering(&catalog, &catalog.since(backup)?[0]);
    let manifest = archive.manifest(backup)?;
    if let Some(newest) = catalog.newest().filter(|it| it.name != backup && !options.undelete) {
        return Err(Error::Refused(format!(
            "backup {} is newer. A restore of this one brings back the channels that have been deleted since, unless an \
             erasure has named them. Add --undelete to accept that",
            newest.name
        )));
    }
    let mut interrupted = Vec::from_iter(erased.named.iter().map(|it| it.backup.clone()));
    interrupted.retain(|name| catalog.unfinished().contains(&name.as_str()));
    if let Some(name) = interrupted.first().filter(|_| !options.unerase && options.accepted_damage.is_none())
    {
        return Err(Error::Refused(format!(
            "an erasure has named some channels, but its backup {name} was never finished or has lost its manifest. So no later \
             backup has those of them that lived on. Add --accept-data-loss to leave them all out, or --unerase to bring them all back"
        )));
    }
    let Predecessors { replaced, highest_number: highest } =
        Predecessors::find(archive, &catalog, &options, now)?;
    let random_id = || rand::random::<u64>().max(1);
    let founders = founders.into_iter().map(|founder| Member { founding_disk: random_id(), ..founder });
    let mut cluster = offline::refound(&manifest.cluster, random_id(), founders.collect(), highest, now);
    cluster.bucket = options.bucket.unwrap_or(cluster.bucket);
    cluster.backed_up_at = manifest.taken_at.min(now).max(1);
    cluster.replace(replaced);
    let (accepts_loss, damage) =
        (options.accepted_damage.is_some(), options.accepted_damage.unwrap_or_default());
    let plan = Plan {
        backup: backup.into(),
        cluster,
        is_copy: options.replaces.is_empty(),
        prefix: options.prefix,
        later_backups: Vec::from_iter((!erased.named.is_empty()).then(|| Names::RULES.into())),
        erasures: erased.named.iter().map(|it| it.id).collect(),
        undone_erasures: if options.unerase {
            [&erased.unnamed[..], &interrupted].concat()
        } else {
            Vec::new()
        },
        accepts_loss,
        lost_blocks: damage.lost_blocks.clone(),
        lost_extents: damage.lost_extents.clone(),
        home: Some(archive.home()?),
        named_ids: options.replaces,
    };
    restore_packs(archive, &Selection::of(archive, &plan, erased)?, &plan, &damage)?;
    archive.write_sealed(&plan_file(&plan.name()), &plan, plan.cluster.stamp()).map_err(|error| {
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
            match self.read_record::<Plan>(&plan_file(&name)) {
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

    /// Whether any folder has claimed a node of the plan with this id.
    pub(crate) fn has_restored_a_node(&self, id: u64) -> Result<bool, Error> {
        let start = format!("{id:016x}.");
        Ok(self.objects.children(PLANS)?.iter().any(|it| it.starts_with(&start) && it.contains(".node-")))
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

pub(crate) fn plan_file(name: &str) -> String {
    format!("{PLANS}/{name}")
}

fn mark_file(plan: &Plan, node: NodeId, number: &str) -> String {
    plan_file(&format!("{}.{number}{}", plan.name(), mark_ending(node)))
}

fn mark_ending(node: NodeId) -> String {
    format!(".node-{node}")
}
