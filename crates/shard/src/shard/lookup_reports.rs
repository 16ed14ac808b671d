//! Followers tell their leader how many lookups they must make before they could take its place.
//!
//! The leader [holds calls back](crate::leader) by the follower that has the fewest, so one slow disk slows nobody. If the other is
//! elected, it hands over. A follower with few lookups says nothing, and silence counts as none.

use std::collections::BTreeMap;
use std::time::Duration;

use runnel_cluster::peer::{Kind, LookupReport};
use runnel_model::config::{HEARTBEAT, SILENCE};
use runnel_model::ids::ReplicaId;
use runnel_model::time::Instant;
use runnel_proto::NodeId;

use super::{LOOKUPS_PER_JOB, Shard};
use crate::context::{Context, ReadContext};

/// A new leader that still has so many lookups to make after so long makes way for a follower that has a small part of that.
const LONG_BACKLOG: usize = 8 * LOOKUPS_PER_JOB;
const LONG_START: Duration = Duration::from_secs(1);
const SMALL_PART: usize = 4;

#[derive(Default)]
pub struct LookupReports {
    /// This replica's last report of any lookups, to whom, and when.
    told: Option<(usize, NodeId, Instant)>,
    /// The leader has asked for a report on the entries that have just come.
    pub is_asked: bool,
    heard: BTreeMap<NodeId, (LookupReport, Instant)>,
}

impl Shard {
    /// Tells the leader if the count has changed by a job's worth, and otherwise once in a heartbeat.
    #[inline]
    pub(super) fn report_lookups(&mut self, cx: &mut Context) {
        self.lookup_reports.is_asked = false;
        let count = Some(self.state.lookups_ahead()).filter(|&it| it >= LOOKUPS_PER_JOB).unwrap_or(0);
        if count == 0 && self.lookup_reports.told.is_none() {
            return;
        }
        let Some(leader) = self.consensus.leader().map(ReplicaId::node) else { return };
        let is_known = |(told, to, at): (usize, NodeId, Instant)| {
            to == leader && told.abs_diff(count) < LOOKUPS_PER_JOB && cx.now < at + HEARTBEAT
        };
        if !self.lookup_reports.told.is_some_and(is_known) {
            let is_stuck = self.state.lookups.hang(cx.now) || !cx.view.memory.is_relief_coming;
            let report = LookupReport { shard: self.shard.0, count: count as u64, is_stuck };
            cx.send(leader, Kind::Lookups(report));
            self.lookup_reports.told = (count != 0).then_some((count, leader, cx.now));
        }
    }

    pub fn lookups_reported(&mut self, from: NodeId, report: LookupReport, now: Instant) {
        self.lookup_reports.heard.insert(from, (report, now));
    }

    /// Gives the leader the fewest lookups that a voter has reported. Holding calls back would not help one that is stuck.
    #[inline]
    pub(super) fn heed_lookup_reports(&mut self, now: Instant) {
        let heard = &mut self.lookup_reports.heard;
        if heard.is_empty() {
            return;
        }
        heard.retain(|_, (report, at)| report.count != 0 && now < *at + SILENCE);
        let count = |id: ReplicaId| match self.lookup_reports.heard.get(&id.node()) {
            Some((report, _)) if !report.is_stuck => report.count as usize,
            _ => 0,
        };
        let fewest = self.voters().filter(|&id| id != self.id()).map(count).min().unwrap_or(0);
        if let Some(leader) = &mut self.leader {
            leader.set_followers_lookups(fewest);
        }
    }

    /// Whether a node's replica would serve much sooner than this leader, which has not yet caught up since `elected_at`.
    pub(super) fn would_serve_sooner(&self, node: NodeId, elected_at: Instant, cx: ReadContext) -> bool {
        let own = self.state.lookups_ahead();
        let is_far_ahead =
            |(report, _): &(LookupReport, _)| !report.is_stuck && (report.count as usize) < own / SMALL_PART;
        own >= LONG_BACKLOG
            && cx.now >= elected_at + LONG_START
            && self.leader.as_ref().is_some_and(|leader| !leader.is_announced())
            && self.lookup_reports.heard.get(&node).is_none_or(is_far_ahead)
    }
}
