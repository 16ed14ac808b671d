//! The bucket of cold history, which fails, hangs and answers late, and an operator who prunes it.
//!
//! It never loses or alters a pack by itself. So a node that finds a needed extent missing shows that a prune was wrong.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use runnel_archive::{
    Error, ExtentCache, PackCensus, cold_failure, compressor, open_extent, run_cold, seal_blob,
};
use runnel_check::history::FaultKind;
use runnel_model::backup::{MessageRange, Wanted};
use runnel_model::cold::{ColdExtent, ColdJob, ColdWork, NewExtent, PackId, PackKind};
use runnel_model::ids::SpaceId;
use runnel_model::read_queue::Ticket;
use runnel_model::storage::{Done, JobId, Missing};
use runnel_proto::wire::replica_status::Role;
use runnel_proto::{NodeId, ShardId};
use runnel_store::SpaceReader;

use super::storage::{DiskEvent, Work};
use super::{Event, World};
use crate::agenda::{Moment, millis};
use crate::chance::Chance;

/// A real node gives a request up after this long.
const TIMEOUT: Duration = millis(8_000);
/// So small that most reads need the bucket.
const CACHE_BYTES: usize = 2 << 10;

/// How the bucket treats requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BucketHealth {
    Healthy,
    /// Requests succeed, after up to three seconds.
    Late,
    /// Requests fail soon. Half of the packs are stored all the same.
    Failing,
    /// The same, but only at their timeout.
    Hung,
}

pub struct Bucket {
    health: BucketHealth,
    /// Its health changes at random, and it is pruned.
    is_stormy: bool,
    has_lost_packs: bool,
    /// The nodes write as formats 6 and 7 did, and reseal nothing.
    is_before_upgrade: bool,
    refuses_uploads: bool,
    /// Every request for one of these fails.
    unreadable: Vec<PackId>,
    /// Reads that together have more bytes than this all run out of time.
    bytes_in_time: u32,
    next_delay: Option<Duration>,
    /// When the last request that hung is given up. Healing does not hasten that.
    hangs_until: Moment,
    chance: RefCell<Chance>,
    packs: RefCell<BTreeMap<PackId, Bytes>>,
    keys: RefCell<Vec<[u8; 16]>>,
    cache: ExtentCache,
    /// Where each node has last saved each shard.
    pub spaces: BTreeMap<(NodeId, ShardId), SpaceId>,
}

impl Bucket {
    pub fn new(seed: u64) -> Bucket {
        let (packs, keys, spaces) = Default::default();
        Bucket {
            health: BucketHealth::Healthy,
            is_stormy: false,
            has_lost_packs: false,
            is_before_upgrade: false,
            refuses_uploads: false,
            unreadable: Vec::new(),
            bytes_in_time: u32::MAX,
            next_delay: None,
            hangs_until: Moment::ZERO,
            chance: Chance::new(seed.rotate_left(1)).into(),
            packs,
            keys,
            cache: ExtentCache::new(CACHE_BYTES),
            spaces,
        }
    }

    pub fn heal(&mut self) {
        (self.health, self.is_stormy) = (BucketHealth::Healthy, false);
        (self.is_before_upgrade, self.refuses_uploads) = (false, false);
    }

    /// Writes a new pack again, with a single key for each extent.
    fn use_single_keys(&self, extents: &mut [NewExtent]) {
        let (mut packs, mut bytes) = (self.packs.borrow_mut(), Vec::new());
        for NewExtent { extent, .. } in extents.iter_mut() {
            let sealed = &packs[&extent.pack][extent.offset as usize..][..extent.length as usize];
            let messages = open_extent(extent, sealed).expect("it has just been made");
            let sealed = seal_blob(extent.key, &messages, &mut compressor());
            (extent.offset, extent.length, extent.erased) = (bytes.len() as u32, sealed.len() as u32, None);
            bytes.extend(sealed);
        }
        packs.extend(extents.first().map(|new| (new.extent.pack, bytes.into())));
    }

    fn answer(&self) -> Result<(), Error> {
        match self.health {
            BucketHealth::Healthy | BucketHealth::Late => Ok(()),
            BucketHealth::Failing | BucketHealth::Hung => Err(Error::Unavailable("the bucket fails".into())),
        }
    }
}

impl runnel_archive::Bucket for Bucket {
    fn put(&self, pack: PackId, bytes: Vec<u8>) -> Result<(), Error> {
        if self.refuses_uploads {
            return Err(Error::Unavailable("the bucket takes no uploads".into()));
        }
        if self.answer().is_ok() || self.chance.borrow_mut().one_in(2) {
            let earlier = self.packs.borrow_mut().insert(pack, bytes.into());
            assert!(earlier.is_none(), "pack {pack} has been written twice");
        }
        self.answer()
    }

    fn get(&self, extents: &[ColdExtent]) -> Vec<Result<Bytes, Error>> {
        let is_late = extents.iter().map(|it| it.length).sum::<u32>() > self.bytes_in_time;
        let get = |extent: &ColdExtent| {
            self.answer()?;
            if is_late || self.unreadable.contains(&extent.pack) {
                return Err(Error::Unavailable("the pack can't be read".into()));
            }
            let bytes = self.packs.borrow().get(&extent.pack).cloned();
            let bytes =
                bytes.ok_or(Error::Damaged { path: extent.pack.to_string().into(), why: "is missing" })?;
            open_extent(extent, &bytes[extent.range().start as usize..extent.range().end as usize])
        };
        extents.iter().map(get).collect()
    }

    fn new_key(&self) -> [u8; 16] {
        let chance = &mut *self.chance.borrow_mut();
        let key = (u128::from(chance.number()) << 64 | u128::from(chance.number())).to_le_bytes();
        self.keys.borrow_mut().push(key);
        key
    }
}

impl World {
    /// Makes the bucket fail, or work again.
    pub fn set_bucket_health(&mut self, health: BucketHealth) {
        if health != BucketHealth::Healthy {
            self.fault(FaultKind::Overload, format!("the bucket is {health:?}"));
        }
        self.bucket.health = health;
    }

    /// Has every upload fail while reads work, or ends that.
    pub fn set_bucket_refuses_uploads(&mut self, refuses: bool) {
        self.fault(FaultKind::Overload, "uploads".into());
        self.bucket.refuses_uploads = refuses;
    }

    /// Gives all extents a single key, as formats 6 and 7 did, until [`World::upgrade_packs`]. Call it before anything has moved.
    pub fn write_old_packs(&mut self) {
        self.bucket.is_before_upgrade = true;
    }

    /// Lets the nodes chain their keys, and reseal the earlier extents.
    pub fn upgrade_packs(&mut self) {
        self.bucket.is_before_upgrade = false;
    }

    /// Has the bucket's answer to the next read or upload take this long.
    pub fn delay_bucket_once(&mut self, delay: Duration) {
        self.bucket.next_delay = Some(delay);
    }

    /// Empties the bucket, as no node would, and gives what it had.
    pub fn lose_packs(&mut self) -> BTreeMap<PackId, Bytes> {
        self.fault(FaultKind::DiskDamaged, "the bucket".into());
        self.bucket.has_lost_packs = true;
        self.bucket.packs.take()
    }

    /// Narrows the link to the bucket, so that it carries only so many bytes before a read gives up.
    pub fn limit_bucket_reads(&mut self, bytes: u32) {
        self.bucket.bytes_in_time = bytes;
    }

    /// Copies packs back, as from a backup.
    pub fn return_packs(&mut self, packs: BTreeMap<PackId, Bytes>) {
        self.bucket.packs.get_mut().extend(packs);
    }

    /// Has the reads of the packs that the bucket has now fail, or work again.
    pub fn set_packs_unreadable(&mut self, are_unreadable: bool) {
        self.fault(FaultKind::Overload, "some packs".into());
        self.bucket.unreadable =
            self.bucket.packs.get_mut().keys().copied().filter(|_| are_unreadable).collect();
    }

    pub(crate) fn bucket_hangs_until(&self) -> Moment {
        self.bucket.hangs_until
    }

    /// How many packs the bucket has.
    pub fn packs(&self) -> usize {
        self.bucket.packs.borrow().len()
    }

    /// The first key of every extent that has been made, oldest first.
    pub fn extent_keys(&self) -> Vec<[u8; 16]> {
        self.bucket.keys.borrow().clone()
    }

    /// Until the world is healed, changes the health of its bucket, if any, and prunes it at random moments.
    pub(crate) fn storm_bucket(&mut self) {
        self.bucket.is_stormy = self.setup.cold_after.is_some();
        self.bucket.is_before_upgrade = self.packs() == 0 && self.bucket.chance.get_mut().one_in(3);
        self.bucket_event();
    }

    pub(super) fn bucket_event(&mut self) {
        use BucketHealth::{Failing, Healthy, Hung, Late};
        if self.bucket.is_stormy {
            let chance = self.bucket.chance.get_mut();
            let ailment = chance.pick(&[Late, Late, Late, Failing, Failing, Hung]);
            let (health, gap) =
                (chance.pick(&[Healthy, Healthy, ailment]), chance.span(millis(50)..millis(1_000)));
            self.bucket.is_before_upgrade &= !chance.one_in(12);
            self.set_bucket_health(health);
            self.prune_bucket();
            self.later(gap, Event::Bucket);
        }
    }

    pub(super) fn start_cold_job(&mut self, node: NodeId, event: DiskEvent) {
        let rest = self.bucket_latency();
        self.disk_later(node, rest, event);
    }

    /// For each way.
    fn bucket_latency(&mut self) -> Duration {
        let longest = if self.bucket.health == BucketHealth::Late { 1_500 } else { 30 };
        self.bucket.chance.get_mut().span(millis(longest / 10)..millis(longest))
    }

    pub(super) fn run_cold_job(&mut self, node: NodeId, id: JobId, job: ColdJob, ticket: Option<Ticket>) {
        let (store, bucket) = (&self.process(node).expect("it is running").storage.store, &self.bucket);
        // A leader that has stepped down has dropped its reads. Its checkpoint may be older than the one that a prune went by.
        let is_deposed =
            matches!(&job.work, ColdWork::Fetch(read) if self.has_stepped_down(node, read.space));
        let is_too_early = bucket.is_before_upgrade
            && matches!(&job.work, ColdWork::Pack(order) if order.kind == PackKind::Reseal);
        let (mut done, errors) = match ticket.and_then(|ticket| ticket.skipped()) {
            Some(skipped) => (skipped, Vec::new()),
            None if job.folder.is_empty() || is_too_early => (cold_failure(id, &job.work), Vec::new()),
            None => run_cold(id, job.work, store, bucket, &bucket.cache),
        };
        if let Done::Packed(_, Some(packed)) = &mut done
            && bucket.is_before_upgrade
        {
            bucket.use_single_keys(&mut packed.extents);
        }
        let is_lost = matches!(done, Done::Fetched(_, Err(Missing::Lost))) && !is_deposed;
        assert!(!is_lost || bucket.has_lost_packs, "the bucket lacks an extent that is needed: {errors:?}");
        let hangs = !errors.is_empty() && bucket.health == BucketHealth::Hung;
        if hangs {
            self.bucket.hangs_until = self.now + TIMEOUT;
        }
        let has_asked = !matches!(&done, Done::Packed(_, Some(packed)) if packed.extents.is_empty());
        let chosen = self.bucket.next_delay.take_if(|_| has_asked);
        let delay = chosen.unwrap_or_else(|| if hangs { TIMEOUT } else { self.bucket_latency() });
        self.disk_later(node, delay, DiskEvent::Report(Work::Read, vec![done]));
    }

    /// Does what `runnel cluster prune-bucket` does, by the leaders' last checkpoints, unless some shard has no leader or two.
    pub fn prune_bucket(&mut self) {
        if let Some(census) = self.take_census() {
            let pruned =
                self.bucket.packs.get_mut().extract_if(.., |&pack, _| census.is_garbage(pack)).count();
            self.coverage.add("bucket", "packs pruned", pruned as u64);
        }
    }

    fn take_census(&self) -> Option<PackCensus> {
        let (mut census, mut ranges) = (PackCensus::default(), Vec::new());
        for shard in self.cluster.shards[1..].iter().filter(|it| !it.is_pending).map(|it| ShardId(it.id)) {
            let reader = self.leaders_checkpoint(shard)?;
            census.add_shard(shard, &reader.summary);
            ranges.push((reader.summary.first_hash, reader.summary.end_hash));
            let mut last = Some(MessageRange::default());
            while let Some(after) = last {
                let page = reader.read(&Wanted::ChannelsAfter(after)).ok()?;
                for channel in &page.channels {
                    census.add_record(
                        &reader.summary.record(channel.retained.key().topic, &channel.record).ok()?,
                    );
                }
                last = page.channels.last().filter(|_| !page.is_last).map(|it| it.retained.clone());
            }
        }
        let has_all_hashes =
            ranges.iter().all(|&(_, end)| end == 0 || ranges.iter().any(|&(first, _)| first == end));
        has_all_hashes.then_some(census)
    }

    fn is_free_of_lead(&self, node: NodeId, shard: ShardId) -> bool {
        self.replica(node, shard).is_none_or(|it| it.role() != Role::Leader)
    }

    fn has_stepped_down(&self, node: NodeId, space: SpaceId) -> bool {
        let owner = self.process(node).and_then(|process| process.storage.spaces.owner(space));
        owner.is_some_and(|(shard, _)| self.is_free_of_lead(node, shard))
    }

    fn leaders_checkpoint(&self, shard: ShardId) -> Option<SpaceReader> {
        let leader = self.leader(shard)?;
        // The command waits for every replica to catch up, which a deposed leader does only after it has stepped down.
        if self.node_ids().into_iter().any(|node| node != leader && !self.is_free_of_lead(node, shard)) {
            return None;
        }
        let (storage, &space) = (&self.process(leader)?.storage, self.bucket.spaces.get(&(leader, shard))?);
        storage
            .store
            .read_space(space)
            .filter(|_| storage.spaces.owner(space).is_some_and(|(of, _)| of == shard))
    }
}
