//! How often each rare branch was reached. A simulation that never gets there proves nothing about it.

use std::collections::BTreeMap;
use std::fmt;

/// What only the simulator can count. The brokers, the stores and the judge bring their own.
const OWN: &[&str] = &[
    "kills",
    "power_losses",
    "pauses",
    "clock_steps",
    "workers_added",
    "workers_removed",
    "workers_halted",
    "worker_steps_cut_short",
    "shards_moved_between_workers",
    "mail_between_workers",
    "syncs_cut",
    "checkpoints_cut",
    "imports_cut",
    "relocations_cut",
    "compactions_cut",
    "recoveries_cut",
    "pauses_ended_by_appends",
    "suspensions_by_appends",
    "commits_by_appends",
    "histories_trimmed",
    "disks_nearly_full",
    "records_refused_by_full_disks",
    "service_checked_beside_a_full_disk",
    "idle_outages_named",
    "outages_explained_on_small_disks",
    "repairs_checked",
    "erasures_checked",
    "recoveries_by_deleting",
    "recoveries_by_growing",
    "disks_wiped",
    "disks_rolled_back",
    "disks_damaged",
    "recent_logs_kept",
    "repairs_in_an_outage",
    "repairs_awaiting_a_node",
    "reads_awaiting_a_repair",
    "tombstones_transferred",
    "distrusted_at_recovery",
    "distrusted_by_witness",
    "distrusted_by_store",
    "packets_lost",
    "packets_duplicated",
    "connections_backed_up",
    "packets_relayed",
    "packets_relayed_twice",
    "relays_lost",
    "calls_unknown",
    "acknowledgments_audited",
    "fenced_deliveries_audited",
    "checkpoints_compared",
    "transfers_compared",
    "bounds_checked",
    "faults_endured",
    "disks_vouched_for",
    "restarts_without_excused_witnesses",
    "rollbacks_to_an_excuse",
    "lacking_witnesses_reported",
    "nodes_joined",
    "places_taken",
    "nodes_destroyed",
    "nodes_retired",
    "dead_nodes_returned",
    "removed_nodes_returned",
    "rollbacks_past_new_witnesses",
    "backups_restored",
    "descriptions_without_founders",
    "witness_changes_audited",
    "moves_audited",
    "moves_overtaken",
    "moves_audited_for_zones",
    "deletions_audited",
    "rests_checked",
    "zone_losses_endured",
    "faults_endured_in_a_move",
    "members_ended",
    "offers_over_absent_holders",
    "unread_keys_audited",
    "late_unread_keys_audited",
    "pools_drained",
    "fairness_checked",
    "ADDED",
    "CREATED",
    "EXISTS",
    "REPEATED",
    "OTHER_FORM",
    "IS_CLOSED",
    "OUT_OF_ORDER",
    "STALE_EPOCH",
    "EPOCH_BEGUN_LATE",
    "GAP",
    "sends_to_closed_channels",
    "sends_refused_behind_others",
    "appends_as_rows",
    "holds_finished",
    "follows_at_an_abandonment",
    "expiries_by_form",
    "expiries_put_off",
    "follows_woken",
    "follows_catching_up",
    "follows_behind_the_log",
    "follows_timed_out",
    "follows_at_a_closure",
    "follows_not_held",
    "follows_refused",
    "follows_displaced",
    "follows_of_lost_leases",
    "long_waits_judged",
    "leases_served",
    "leases_kept_paused",
    "leases_renewed_by_follows",
    "leases_lapsed",
    "lapsed_leases_lent",
    "leaders_deposed_unawares",
];

/// Counts by their source and name. One that is known and has never moved is 0.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage(BTreeMap<(&'static str, String), u64>, [u64; OWN.len()]);

impl Default for Coverage {
    fn default() -> Coverage {
        Coverage(BTreeMap::new(), [0; OWN.len()])
    }
}

impl Coverage {
    pub(crate) fn reach(&mut self, name: &str) {
        self.1[OWN.iter().position(|own| *own == name).expect("it is listed")] += 1;
    }

    pub(crate) fn add(&mut self, source: &'static str, name: impl ToString, count: u64) {
        *self.0.entry((source, name.to_string())).or_default() += count;
    }

    pub(crate) fn merge(&mut self, other: Coverage) {
        other.0.into_iter().for_each(|(key, count)| *self.0.entry(key).or_default() += count);
        self.1.iter_mut().zip(other.1).for_each(|(own, count)| *own += count);
    }

    fn all(&self) -> impl Iterator<Item = (String, u64)> {
        let others = self.0.iter().map(|((source, name), count)| (format!("{source}: {name}"), *count));
        others.chain(OWN.iter().map(|name| format!("simulator: {name}")).zip(self.1))
    }

    /// One count, by a name such as `broker: transfers`.
    pub fn count(&self, wanted: &str) -> u64 {
        self.all().find(|(name, _)| name == wanted).unwrap_or_else(|| panic!("nothing counts {wanted}")).1
    }

    /// The branches that were never reached.
    pub fn missed(&self) -> Vec<String> {
        self.all().filter(|(_, count)| *count == 0).map(|(name, _)| name).collect()
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.all().try_for_each(|(name, count)| writeln!(f, "{count:>14}  {name}"))
    }
}
