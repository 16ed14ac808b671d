//! The circumstances that all channels share: tolerances, topics' settings, faults and stalled clients.

use std::collections::BTreeSet;

use foldhash::HashMap;

use super::members::Members;
use crate::flaw::Flaw;
use crate::history::{Event, FORMAT, FaultKind, Header, Name, Stall, Time, Topic};
use crate::timeline::{FOREVER, Micros, Span, Spans, micros, millis, moment};

/// The cluster counts whole milliseconds.
const CLUSTER_TICK: Micros = 1_000;
/// For so long a node goes by the last that it has heard of a peer's clock.
const NEWS_OF_CLOCKS: Micros = 3_000_000;

pub struct Run {
    pub clock_tolerance: Micros,
    /// How far a time on the cluster's clock may be from the same time on a client's. A duration that the
    /// cluster measures may be out by twice this.
    pub cluster_tolerance: Micros,
    /// Each [`Header::leap_back_us`], with the span in which nodes may have gone by it.
    pub leaps_back: Vec<(Span, Micros)>,
    /// The same for [`Header::leap_ahead_us`].
    leaps_ahead: Vec<(Span, Micros)>,
    /// The same for [`Header::round_trip_us`].
    round_trips: Vec<(Span, Micros)>,
    /// The same for [`Header::unmeasured_us`].
    unmeasured: Vec<(Span, Micros)>,
    /// The same for [`Header::is_powered_off`].
    gaps: Vec<(Span, Micros)>,
    pub patience: Micros,
    /// Until when progress is required, if it is.
    pub end: Option<Micros>,
    pub first_fault: Micros,
    pub first_disk_fault: Micros,
    pub members: Members,
    topics: HashMap<Name, Settings>,
    gone: HashMap<Name, Micros>,
    /// From the beginning and from each fault, until the next healing.
    unhealed: Spans<Span>,
    /// The part of that time which follows a fault of the network or an overload.
    disrupted: Spans<Span>,
    stalls: Spans<Stall>,
    stalls_by_client: HashMap<Name, Spans<Stall>>,
}

/// What was true of a topic under all of its recorded settings.
pub struct Settings {
    /// The groups that it always had.
    pub groups: BTreeSet<Name>,
    /// The groups that it ever had.
    pub all_groups: BTreeSet<Name>,
    /// From the shortest to the longest.
    pub idle: Span,
    pub history: Span,
    /// `None` if it changed.
    pub retry: Option<Retry>,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Retry {
    pub max_attempts: u32,
    pub backoff: Micros,
    pub max_backoff: Micros,
}

fn largest_in(periods: &[(Span, Micros)], span: Span) -> Micros {
    let touching = periods.iter().filter(|(period, _)| period.start <= span.end && span.start <= period.end);
    touching.map(|&(_, amount)| amount).max().unwrap_or(0)
}

impl Run {
    pub fn new<'a>(events: &[&'a Event]) -> Result<Run, Flaw<'a>> {
        let mut headers: Vec<&Header> = Vec::new();
        let mut topics: HashMap<Name, Settings> = HashMap::default();
        let mut gone: HashMap<Name, Micros> = HashMap::default();
        let (mut faults, mut healings, mut stalls, mut ends) = (vec![], vec![], vec![], vec![]);
        for &event in events {
            match event {
                Event::Header(header) if header.format != FORMAT => {
                    return Err(Flaw { what: "its format is not known here", events: vec![event] });
                }
                Event::Header(header) => headers.push(header),
                Event::Topic(topic) => {
                    topics.entry(topic.name.clone()).or_insert_with(|| Settings::new(topic)).widen(topic)
                }
                Event::Fault(fault) => faults.push((moment(fault.at), fault.kind)),
                Event::Healed { at } => healings.push(moment(*at)),
                Event::Stall(stall) => stalls.push(stall),
                Event::Gone { client, at } => {
                    let earliest = gone.entry(client.clone()).or_insert(FOREVER);
                    *earliest = moment(*at).min(*earliest);
                }
                Event::End { at } => ends.push(moment(*at)),
                Event::Join(_) | Event::Leave { .. } => {}
                Event::Call(_) | Event::Delivery(_) | Event::HandBack(_) | Event::HoldEnd(_) => {}
            }
        }
        if headers.is_empty() {
            return Err(Flaw { what: "it has no header", events: Vec::new() });
        }
        let largest = |field: fn(&Header) -> u64| {
            headers.iter().map(|header| micros(field(header))).fold(0, Micros::max)
        };
        let leaps = |field: fn(&Header) -> Option<u64>| {
            Vec::from_iter(headers.iter().filter_map(|header| {
                let from = moment(header.leap_at?);
                let changes = headers.iter().filter_map(|it| it.leap_at.map(moment));
                let until = changes.filter(|&at| at > from).min().map_or(FOREVER, |at| at + NEWS_OF_CLOCKS);
                Some((Span::new(from, until), micros(field(header)?)))
            }))
        };
        let clock_tolerance = largest(|header| header.clock_tolerance_us);
        let first = |chosen: fn(FaultKind) -> bool| {
            faults.iter().filter(|(_, kind)| chosen(*kind)).map(|(at, _)| *at).fold(FOREVER, Micros::min)
        };
        let mut by_client: HashMap<Name, Vec<&Stall>> = HashMap::default();
        for stall in &stalls {
            by_client.entry(stall.client.clone()).or_default().push(stall);
        }
        let index =
            |stalls: Vec<&Stall>| stalls.into_iter().map(|stall| (span_of(stall), stall.clone())).collect();
        let disruptions =
            faults.iter().filter(|(_, kind)| matches!(kind, FaultKind::Network | FaultKind::Overload));
        Ok(Run {
            clock_tolerance,
            cluster_tolerance: largest(|header| header.cluster_tolerance_us) + CLUSTER_TICK,
            leaps_back: leaps(|header| header.leap_back_us),
            leaps_ahead: leaps(|header| header.leap_ahead_us),
            round_trips: leaps(|header| header.round_trip_us),
            unmeasured: leaps(|header| header.unmeasured_us),
            gaps: leaps(|header| header.is_powered_off.then_some(0)),
            patience: largest(|header| header.patience_us),
            end: ends.into_iter().min(),
            first_fault: first(|_| true),
            first_disk_fault: first(|kind| {
                matches!(kind, FaultKind::DiskWiped | FaultKind::DiskRolledBack | FaultKind::DiskDamaged)
            }),
            members: Members::new(events, &gone)?,
            topics,
            gone,
            disrupted: until_healed(disruptions.map(|(at, _)| *at), healings.clone(), clock_tolerance),
            unhealed: until_healed(
                faults.iter().map(|(at, _)| *at).chain([-FOREVER]),
                healings,
                clock_tolerance,
            ),
            stalls: index(stalls),
            stalls_by_client: by_client.into_iter().map(|(client, stalls)| (client, index(stalls))).collect(),
        })
    }

    /// The latest that any client's clock can have shown when one showed this.
    pub fn latest(&self, time: Time) -> Micros {
        moment(time) + self.clock_tolerance
    }

    /// By how much very slow links, or a pause that no clock has measured, may lengthen a suspension or a back-off that begins in this span.
    pub fn lateness(&self, span: Span) -> Micros {
        largest_in(&self.round_trips, span) + largest_in(&self.unmeasured, span)
    }

    /// From when a lifetime that began at `from` and has not ended by `until` runs at the latest. A gap lasts until the shard serves.
    pub fn lifetime_start(&self, from: Micros, until: Micros) -> Micros {
        let gaps = self.gaps.iter().filter(|(gap, _)| gap.start <= until);
        gaps.flat_map(|&(gap, _)| self.unhealed(Span::at(gap.start))).map(|it| it.end).fold(from, Micros::max)
    }

    /// By how much the nodes may doubt the time of a message that is sent in this span.
    pub fn doubt(&self, span: Span) -> Micros {
        largest_in(&self.round_trips, span) + largest_in(&self.leaps_ahead, span)
    }

    pub fn settings(&self, topic: &str) -> Option<&Settings> {
        self.topics.get(topic)
    }

    pub fn gone_at(&self, client: &str) -> Micros {
        self.gone.get(client).copied().unwrap_or(FOREVER)
    }

    pub fn is_unhealed(&self, span: Span) -> bool {
        self.unhealed.touching(span).next().is_some()
    }

    /// The times within a span at which the cluster was not healed.
    pub fn unhealed(&self, span: Span) -> impl Iterator<Item = Span> {
        self.unhealed.touching(span).copied()
    }

    /// The times within a span at which a client could not be expected to get a channel's messages.
    pub fn disturbances(&self, client: &str, channel: &str, span: Span) -> impl Iterator<Item = Span> {
        let stalls =
            self.stalls_by_client.get(client).into_iter().flat_map(move |stalls| stalls.touching(span));
        let own = stalls.filter(move |stall| concerns(stall, client, channel)).map(span_of);
        self.unhealed.touching(span).copied().chain(own)
    }

    /// Whether a failover or a reconnect may have fallen in the span. They can lag behind the healing.
    pub fn may_have_reconnected(&self, client: &str, channel: &str, span: Span) -> bool {
        self.disturbances(client, channel, Span::new(span.start - self.patience, span.end)).next().is_some()
    }

    /// The times within a span at which a living client may have lost a connection and been slow to make another.
    /// A node's crash, pause or bad disk is not among them.
    pub fn disconnections(&self, client: &str, span: Span) -> impl Iterator<Item = Span> {
        let stalls =
            self.stalls_by_client.get(client).into_iter().flat_map(move |stalls| stalls.touching(span));
        let frozen = stalls.filter(|stall| stall.channel.is_none()).map(span_of);
        self.disrupted.touching(span).copied().chain(frozen)
    }

    /// A stall of another client or channel within the span.
    pub fn stall_elsewhere(&self, client: &str, channel: &str, span: Span) -> Option<&Stall> {
        self.stalls.touching(span).find(|stall| !concerns(stall, client, channel))
    }
}

fn concerns(stall: &Stall, client: &str, channel: &str) -> bool {
    *stall.client == *client && stall.channel.as_deref().is_none_or(|stalled| stalled == channel)
}

fn span_of(stall: &Stall) -> Span {
    Span::new(moment(stall.start), moment(stall.end))
}

fn until_healed(
    faults: impl Iterator<Item = Micros>,
    mut healings: Vec<Micros>,
    tolerance: Micros,
) -> Spans<Span> {
    healings.sort_unstable();
    let span = |fault: Micros| {
        // A healing at the very time of a fault may have been of the fault before.
        let healed = healings.get(healings.partition_point(|healed| *healed <= fault));
        Span::new(fault - tolerance, healed.map_or(FOREVER, |healed| healed + tolerance))
    };
    faults.map(span).map(|span| (span, span)).collect()
}

impl Settings {
    pub fn groups_fixed(&self) -> bool {
        self.groups == self.all_groups
    }

    fn new(topic: &Topic) -> Settings {
        let groups: BTreeSet<Name> = topic.groups.iter().cloned().collect();
        let (backoff, max_backoff) = (millis(topic.backoff_ms), millis(topic.max_backoff_ms));
        Settings {
            all_groups: groups.clone(),
            groups,
            idle: Span::at(topic.idle_ms.map_or(FOREVER, millis)),
            history: Span::at(topic.history_ms.map_or(FOREVER, millis)),
            retry: Some(Retry { max_attempts: topic.max_attempts, backoff, max_backoff }),
        }
    }

    fn widen(&mut self, topic: &Topic) {
        let other = Settings::new(topic);
        let both = |a: Span, b: Span| Span::new(a.start.min(b.start), a.end.max(b.end));
        self.groups.retain(|group| other.groups.contains(group));
        self.all_groups.extend(other.all_groups);
        self.idle = both(self.idle, other.idle);
        self.history = both(self.history, other.history);
        self.retry = self.retry.filter(|retry| Some(*retry) == other.retry);
    }
}

impl Retry {
    pub fn parks(self, attempts: u32) -> bool {
        self.max_attempts != 0 && attempts >= self.max_attempts
    }

    /// The back-off that follows so many failures, which are at least one.
    pub fn backoff_after(self, attempts: u32) -> Micros {
        self.backoff.saturating_mul(2_i64.saturating_pow(attempts - 1)).min(self.max_backoff)
    }
}
