//! Connects the node's [`Clock`] to its peers, its log and its operator.

use std::time::Duration;

use runnel_cluster::clock::{Clock, Leap, Reading};
use runnel_cluster::peer::{Heartbeat, Moment, Trust};
use runnel_model::config::{Boot, TICK};
use runnel_model::notes::{Note, SavedClock};
use runnel_model::storage::Log;
use runnel_model::time::Instant;
use runnel_proto::NodeId;

use super::Node;

/// A peer's time of day is timely if the heartbeat that it echoes is no older than the link's round trip and this.
const TIMELY: Duration = Duration::from_millis(300);
/// A peer's time of day never counts if the heartbeat that it echoes is older than this.
const STALE: Duration = Duration::from_secs(3);
/// A node that has doubted the time for this long hands its shards over. After a pause, doubt lasts for a round trip.
const LONG_DOUBT: Duration = Duration::from_secs(1);
/// How often the clock is saved while the log is being written anyway, so that saving costs no sync.
const BUSY_SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// How often the clock is saved on an idle node. After a restart, a leap below an eighth of the note's age goes unseen.
/// After a reboot of all machines, expiry is late by the note's age, and it may be 10 s late.
const IDLE_SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// The least time between two reports, so that a wall clock that keeps jumping cannot flood the logs.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// What has been saved and reported of the node's clock.
#[derive(Default)]
pub struct Timekeeping {
    boot: Option<Boot>,
    /// When the clock was last saved, or `None` if it must be saved at once.
    saved_at: Option<Instant>,
    reported_leap: Option<Leap>,
    next_report_at: Instant,
    in_doubt_since: Option<Instant>,
    last_check_at: Instant,
}

impl Timekeeping {
    pub fn new(boot: Option<Boot>) -> Timekeeping {
        Timekeeping { boot, ..Timekeeping::default() }
    }

    /// Says whether to check the time in this turn. That is once for each millisecond that the wall clock shows, and
    /// once a tick if it has stopped, since access tokens expire all the same.
    pub fn is_check_due(&mut self, has_wall_moved: bool, now: Instant) -> bool {
        let is_due = has_wall_moved || now >= self.last_check_at + TICK;
        if is_due {
            self.last_check_at = now;
        }
        is_due
    }

    /// Call at each tick. Says whether the node has doubted the time for so long that another should lead.
    pub fn has_long_doubted(&mut self, is_in_doubt: bool, now: Instant) -> bool {
        self.in_doubt_since = is_in_doubt.then(|| self.in_doubt_since.unwrap_or(now));
        self.in_doubt_since.is_some_and(|since| now >= since + LONG_DOUBT)
    }
}

impl Node {
    /// The part of a heartbeat that [`Node::hear_time`] reads.
    pub(super) fn time_of_day(&self, to: NodeId, echo: Moment) -> Heartbeat {
        let is_serving = self.view.peers.all.get(&to).is_some_and(|peer| peer.health.serving);
        Heartbeat {
            sent: Moment { process: self.process, micros: self.now.to_micros() },
            echo,
            wall: self.view.clock.wall(),
            trust: self.view.clock.trust_to_tell().into(),
            earliest: self.view.clock.earliest(self.now),
            latest: self.view.clock.latest(self.now),
            is_clock_set: self.view.clock.is_checked(self.now),
            reckoning: self.view.clock.reckoning(),
            wall_errors: self.view.clock.walls.to_tell(to, self.now),
            asks_for_wall_errors: !self.view.clock.walls.is_fresh,
            has_rebooted: self.view.clock.has_rebooted,
            powered_on_at: self.view.clock.powered_on_at,
            leapt_to: self.view.clock.leapt_to,
            before_gap: Some(self.view.clock.before_gap).filter(|it| it.time != 0),
            steady_since: self.view.clock.steadiness_to_tell(is_serving, self.now),
            health: self.view.health,
            ..Heartbeat::default()
        }
    }

    /// Takes a time of day that has come by the clock's own lane. Only heartbeats say which of a node's processes is the
    /// present one, and only they show that it is alive.
    pub(super) fn time_arrived(&mut self, from: NodeId, time: &Heartbeat) {
        let since = self.echoed_moment(time);
        let Some(peer) = self.view.peers.all.get_mut(&from) else { return };
        let is_overtaken = time.sent.micros < peer.sent.micros || peer.has_told_time_of(time.sent);
        if time.sent.process != peer.sent.process || is_overtaken {
            return;
        }
        peer.time_sent = time.sent;
        if let Some(since) = since {
            self.hear_time(from, time, since);
            self.check_time();
        }
    }

    /// Takes the time of day from a peer's heartbeat, which was sent after the moment `since` on this node's clock.
    pub(super) fn hear_time(&mut self, from: NodeId, heartbeat: &Heartbeat, since: Instant) {
        let (now, clock) = (self.now, &mut self.view.clock);
        let peer = self.view.peers.all.entry(from).or_default();
        peer.claimed_time = heartbeat.wall;
        clock.has_rebooted |= heartbeat.has_rebooted && !clock.has_bounds();
        clock.before_gap = clock.before_gap.max(heartbeat.before_gap.unwrap_or_default());
        if clock.hear_records(heartbeat.powered_on_at, heartbeat.leapt_to) {
            self.timekeeping.saved_at = None;
        }
        let is_outdated = clock.is_peer_outdated(heartbeat, now);
        let trust = if is_outdated { Trust::Wrong } else { heartbeat.trust() };
        let is_quarantined = trust == Trust::Quarantined;
        if heartbeat.earliest != 0 && !is_outdated {
            clock.walls.hear(from, &heartbeat.wall_errors, heartbeat.asks_for_wall_errors, since, now);
            clock.hear_steadiness(heartbeat, since, now);
        }
        if !heartbeat.wall_errors.is_empty() {
            clock.walls.forget(|node| self.view.cluster.has_removed(node));
        }
        let round_trips = peer.round_trips.extremes(now);
        // A heartbeat that has waited out a pause or a cut measures a round trip too, but one that is far too long.
        let link_delay = round_trips.map(|extremes| extremes.shortest).filter(|&delay| delay < STALE);
        let is_timely = now < since + STALE.min(TIMELY + link_delay.unwrap_or_default());
        if is_timely && clock.follow_peer(heartbeat, since, now) {
            self.view.peers.all.values_mut().for_each(|peer| peer.wall = None);
        }
        // A late reading is only blurred. It can keep narrow bounds checked, but could not bring wide ones together.
        if is_timely || now < since + STALE && self.view.clock.is_confirmed(now) {
            // A peer that is only starting has kept time through its restart, however wide its bounds have become.
            let has_kept_time = heartbeat.health.serving || Clock::is_backed_by_bounds(heartbeat);
            let reading = match is_quarantined {
                true => Reading::quarantined(heartbeat.earliest, heartbeat.latest, since, now)
                    .reckoning(heartbeat.reckoning, since)
                    .serving(heartbeat.is_clock_set),
                false => Reading::new(heartbeat.wall, trust, since, now)
                    .serving(has_kept_time)
                    .lasting(Clock::has_lasting_leap(heartbeat)),
            };
            // The bounds would take in all of its blur, and spans would end late by that. A timely one is soon to follow.
            if is_timely || !self.view.clock.is_contradicted_by(reading) {
                self.view.peers.all.entry(from).or_default().wall = Some(reading);
            }
        }
        // A starting node cannot tell by itself whether its wall clock is wrong, so it begins with a peer's bounds.
        match heartbeat.earliest {
            0 => {}
            _ if is_timely && heartbeat.is_clock_set && !is_quarantined => self.view.clock.start_from(
                heartbeat.earliest,
                heartbeat.latest,
                heartbeat.steady_since,
                since,
            ),
            _ => {
                let earliest = self.view.clock.earliest_to_take(heartbeat);
                self.view.clock.start_provisionally_from(earliest, heartbeat.latest, since)
            }
        }
    }

    /// Updates the bounds on the time of day from the newest readings of the wall clocks.
    pub(super) fn check_time(&mut self) {
        // Two rebooted nodes could agree on a false time, while a witness that they have not heard yet knows better.
        if !self.view.clock.has_bounds() && !self.witnessing.awaited().is_empty() {
            return;
        }
        let walls = self.view.peers.all.values().filter_map(|peer| peer.wall);
        // A member that is nobody's witness yet may never have started, and must not be waited for.
        let witnesses = self.view.cluster.member(self.view.node).map_or(0, |member| member.witnesses.len());
        let (clock, me, members) = (&mut self.view.clock, self.view.node, self.view.cluster.members.len());
        let hears_peer = walls.clone().any(|reading| clock.is_current(&reading));
        let waits = clock.count_walls(me, witnesses, members, hears_peer);
        clock.check(walls.filter(|_| !waits), witnesses + 1);
        clock.count_walls(me, witnesses, members, hears_peer);
        self.report_leap();
    }

    /// Logs and counts the beginning of a leap, the end of its quarantine, and its end.
    fn report_leap(&mut self) {
        let (leap, now, state) = (self.view.clock.leap(), self.now, &mut self.timekeeping);
        if leap == state.reported_leap || now < state.next_report_at {
            return;
        }
        (state.reported_leap, state.next_report_at, state.saved_at) = (leap, now + REPORT_INTERVAL, None);
        let (node, ahead_ms) = (self.view.node.0, self.view.clock.leap_millis());
        match leap {
            Some(leap) if leap.is_quarantined => {
                self.workers.local_mut().counters.clock_leaps += 1;
                tracing::warn!(
                    node,
                    ahead_ms,
                    "the wall clock has leapt away from the cluster's time, and is ignored for ten minutes"
                );
            }
            Some(_) => tracing::warn!(
                node,
                ahead_ms,
                "the wall clock's leap has lasted ten minutes; the cluster follows it if most clocks agree"
            ),
            None => tracing::info!(node, "the wall clock agrees with the cluster's time again"),
        }
    }

    /// Appends the clock to the log if that is due, so that a restarted process can recognise a leap.
    pub(super) fn save_clock(&mut self, is_log_busy: bool, log: &mut impl Log) {
        let is_pressing = is_log_busy || self.view.clock.walls.has_unsaved_change;
        let interval = if is_pressing { BUSY_SAVE_INTERVAL } else { IDLE_SAVE_INTERVAL };
        if self.timekeeping.saved_at.is_some_and(|at| self.now < at + interval) {
            return;
        }
        (self.timekeeping.saved_at, self.view.clock.walls.has_unsaved_change) = (Some(self.now), false);
        if let Some(clock) = self.saved_clock() {
            Note { clock: Some(clock), ..Note::default() }.append(self.workers.quotas().next_space(), log);
        }
    }

    /// The clock as a note records it, unless the machine's boot cannot be identified.
    pub(super) fn saved_clock(&self) -> Option<SavedClock> {
        self.view.clock.save(self.timekeeping.boot?)
    }
}
