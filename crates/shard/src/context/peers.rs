//! The other nodes: what each has last said, and when it is due a heartbeat.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use runnel_cluster::clock::Reading;
use runnel_cluster::peer::{Health, Heartbeat, Moment, Moved, ShardRoom, TopicsInForce, UsageSums};
use runnel_model::config::{HEARTBEAT, TICK};
use runnel_model::ids::LogTime;
use runnel_model::storage::Mark;
use runnel_model::time::Instant;
use runnel_proto::NodeId;

use super::link_loss::LinkLoss;
use super::link_queue::LinkQueue;
use super::timing::{Lateness, RoundTrips};

/// Heartbeats are late if none that was sent within this long has been echoed. On a quick link an echo takes two heartbeats.
const LATE_ECHO: Duration = Duration::from_millis(350);

#[derive(Default)]
pub struct Peer {
    /// When its last heartbeat came. Cleared when its connection breaks.
    pub heard_at: Option<Instant>,
    /// From that heartbeat.
    pub sent: Moment,
    /// When the heartbeat that carried `sent` arrived. Unlike `heard_at`, this outlasts the connection.
    pub sent_arrived_at: Instant,
    /// From its newest [`Kind::Time`](runnel_cluster::peer::Kind::Time), which may have overtaken its heartbeats.
    pub time_sent: Moment,
    pub lateness: Lateness,
    /// Whether a replica of this node has given it up as a silent leader since its last heartbeat.
    pub is_suspected: bool,
    pub round_trips: RoundTrips,
    pub loss: LinkLoss,
    pub queue: LinkQueue,
    /// The newest of this node's heartbeats that it has echoed.
    echoed: Instant,
    /// This node's next heartbeat must ask for an answer at once.
    pub must_probe: bool,
    next_probe_at: Instant,
    /// The last reading of its wall clock that came without delay.
    pub wall: Option<Reading>,
    /// What its wall clock showed in its last heartbeat, right or wrong.
    pub claimed_time: LogTime,
    /// The latest run in which it has been heard to serve.
    pub run: u64,
    pub health: Health,
    pub cluster_version: u64,
    pub witnessed_version: u64,
    pub moved: Vec<Moved>,
    pub shard_rooms: Vec<ShardRoom>,
    pub topics_in_force: Vec<TopicsInForce>,
    pub topics_with_excess_eras: Vec<u32>,
    pub awaited_copies: Vec<u32>,
    /// The shards of this node of which it has reported a sound copy.
    pub copies: Vec<u32>,
    /// The shards that were whole there when it last reported more than an empty replica. Only a bad disk can have changed that.
    pub whole_copies: BTreeSet<u32>,
    pub sums: Option<UsageSums>,
    pub asks_about: Vec<u32>,
    /// It asks for heartbeats, and for frequent ones.
    pub needs_heartbeats: bool,
    pub wants_heartbeats: bool,
    /// Since when it has been there and willing to lead without a break.
    pub fit_since: Option<Instant>,
    /// When it last said that it prefers that others lead.
    pub reluctant_at: Instant,
    /// This node must hear from it now and then, or depends on it.
    pub needed: bool,
    pub close: bool,
    /// Until then this node must hear from it too, because it relays a worker that has fallen silent.
    pub needed_until: Instant,
    pub heartbeat_due: Instant,
    pub cluster_sent_at: Option<Instant>,
    /// It runs on an empty folder, and has begun no run.
    pub is_provisional: bool,
}

impl Peer {
    pub fn is_needed(&self, now: Instant) -> bool {
        self.needed || now < self.needed_until
    }

    pub fn heard_within(&self, now: Instant, span: Duration) -> bool {
        self.heard_at.is_some_and(|at| now < at + span)
    }

    /// Whether frequent heartbeats take so long, in either direction, that the time of day must also go by the clock's own lane.
    pub fn are_heartbeats_late(&self, now: Instant) -> bool {
        (self.close || self.wants_heartbeats) && now > self.echoed + LATE_ECHO
    }

    /// The newest moment at which it is known to have read its clock, by either lane.
    pub fn newest_moment(&self) -> Moment {
        if self.has_told_time_of(self.sent) { self.time_sent } else { self.sent }
    }

    /// Whether a [`Kind::Time`](runnel_cluster::peer::Kind::Time) has come that was sent at that moment or later.
    pub fn has_told_time_of(&self, sent: Moment) -> bool {
        sent.process == self.time_sent.process && sent.micros <= self.time_sent.micros
    }

    /// Measures a new heartbeat's lateness and round trip. `echoed` is when this node sent the heartbeat that it echoes.
    /// Call before anything else is taken from the heartbeat.
    pub fn time_heartbeat(&mut self, heartbeat: &Heartbeat, echoed: Option<Instant>, now: Instant) {
        // Only a peer that said that it depends on this node is sure to have meant to send heartbeats again so soon.
        if let Some(previous) =
            self.heard_at.filter(|_| self.wants_heartbeats && heartbeat.sent.process == self.sent.process)
        {
            self.lateness.record(previous + HEARTBEAT, now);
        }
        if let Some(echoed) = echoed.filter(|&echoed| echoed > self.echoed) {
            let held = Duration::from_micros(heartbeat.echo_age_micros);
            self.round_trips.record((now - echoed).saturating_sub(held), now);
            self.echoed = echoed;
        }
        self.sent_arrived_at = now;
    }
}

#[derive(Default)]
pub struct Peers {
    pub all: BTreeMap<NodeId, Peer>,
    /// This node's durable mark, once it has begun a run.
    pub mark: Mark,
    /// Some heartbeat may be due.
    pub check_heartbeats: bool,
    /// Some shard may have come to have newer topics, which the control group's leader must look into.
    pub check_topics: bool,
    /// Some link was congested when the driver last looked.
    pub has_congestion: bool,
}

impl Peers {
    /// Has a heartbeat sent to a peer at the end of this turn.
    pub fn heartbeat_soon(&mut self, to: NodeId) {
        if let Some(peer) = self.all.get_mut(&to) {
            peer.heartbeat_due = Instant::ZERO;
            self.check_heartbeats = true;
        }
    }

    /// Has a heartbeat sent to a peer at the end of this turn, and answered at once.
    pub fn probe(&mut self, to: NodeId) {
        if let Some(peer) = self.all.get_mut(&to) {
            peer.must_probe = true;
            self.heartbeat_soon(to);
        }
    }

    /// Like [`Peers::probe`], but at most once a tick, however many deliveries ask for it.
    pub fn probe_sparingly(&mut self, to: NodeId, now: Instant) {
        if let Some(peer) = self.all.get_mut(&to).filter(|peer| now >= peer.next_probe_at) {
            peer.next_probe_at = now + TICK;
            self.probe(to);
        }
    }
}
