//! The commands that name no channel. They change the summary, and tell the observer if topics are affected.

use prost::Message;
use runnel_model::cold::LastPack;
use runnel_model::command::Command;
use runnel_model::early_dates::EarlyDates;
use runnel_model::ids::{LogTime, SessionId};
use runnel_model::storage::EntryHeader;
use runnel_model::summary::Doubt;
use runnel_proto::wire::{Cluster, ClusterDiff};

use super::{MISROUTED, Observer};
use crate::state::State;

impl State {
    /// Sessions, and the generations that they are numbered in.
    pub(super) fn apply_to_sessions(&mut self, command: Command) {
        self.table.close_records();
        match command {
            Command::Open(client, _) if self.sessions.of_client(&client).is_some() => {}
            Command::Open(client, subject) => {
                self.summary.last_session += 1;
                self.summary.sessions.push(self.summary.last_session);
                self.sessions.open(SessionId(self.summary.last_session), client, subject);
            }
            Command::EnterGeneration => self.summary.enter_generation(),
            Command::VoidEarlierOffsets => self.summary.offsets_void_before = self.summary.generation(),
            Command::Forget(session) => {
                if let Ok(at) = self.summary.sessions.binary_search(&session.0) {
                    self.summary.sessions.remove(at);
                }
                self.summary.topics.iter_mut().for_each(|eras| eras.stats.forget_holds_of(session));
                self.summary.verdicts.retain(|verdict| verdict.session != session.0);
                self.sessions.forget(session);
            }
            _ => unreachable!("{MISROUTED}"),
        }
    }

    /// The cluster's description, topics' settings, and the ends of passes over their channels.
    pub(super) fn apply_to_topics(&mut self, command: Command, observer: &mut impl Observer) {
        self.table.close_records();
        match command {
            Command::Topics(bytes) => {
                let removed = self.replace_topics(Cluster::decode(bytes).expect("a leader encoded it"));
                // The next checkpoint writes those that have changed, which may be all.
                self.dirty.disk += bytes.len() as u64;
                observer.topics_changed(self, &removed);
            }
            Command::TopicsDiff(bytes) => {
                let removed = self.amend_topics(ClusterDiff::decode(bytes).expect("a leader encoded it"));
                self.unsaved_parts.topics_changed(bytes.len());
                observer.topics_changed(self, &removed);
            }
            Command::DescribeDiff(bytes) => {
                let diff = ClusterDiff::decode(bytes).expect("a leader encoded it");
                if let Some(cluster) = &mut self.summary.cluster {
                    cluster.apply(&diff);
                }
            }
            Command::Describe(bytes) => {
                let next = Cluster::decode(bytes).expect("a leader encoded it");
                if self.summary.cluster.as_ref().is_none_or(|cluster| next.version == cluster.version + 1) {
                    self.summary.cluster = Some(next);
                }
            }
            Command::Swept(topic, version) => {
                self.summary.eras_mut(topic).into_iter().for_each(|eras| eras.stats.end_recount(version))
            }
            Command::ForgetEras(topic, before) => {
                self.summary.eras_mut(topic).into_iter().for_each(|eras| eras.forget_before(before))
            }
            Command::Restamped(topic, era) => {
                if let Some(eras) = self.summary.eras_mut(topic).filter(|eras| eras.periods_changed_in == era)
                {
                    eras.periods_changed_in = 0;
                }
                observer.stamps_split(self, topic, era);
            }
            Command::Full(topic, full) => {
                self.summary.eras_mut(topic).into_iter().for_each(|eras| eras.stats.full = full)
            }
            _ => unreachable!("{MISROUTED}"),
        }
    }

    /// The disks and the bucket.
    pub(super) fn apply_to_storage(&mut self, command: Command, header: EntryHeader) {
        match command {
            Command::Resealed(time) => self.summary.resealed_before = time,
            Command::Packed { number, cold_after } => {
                let EntryHeader { term, index, .. } = header;
                self.summary.last_pack = Some(LastPack { term, number, cold_after, index });
            }
            Command::DiskFull(is_full) => self.summary.disk_full = is_full,
            _ => unreachable!("{MISROUTED}"),
        }
    }

    /// What is known of the clocks. `time` is the entry's own.
    pub(super) fn apply_to_clock(&mut self, command: Command, time: LogTime, observer: &mut impl Observer) {
        self.table.close_records();
        match command {
            Command::Doubt(millis) => {
                self.latest = self.latest.max(time.saturating_add(millis));
                self.summary.note_doubt(Doubt { until: self.latest, width: millis });
            }
            Command::DatedEarly(from, width) => {
                EarlyDates { from, to: self.summary.time, width }.add_to(&mut self.summary.early_dates)
            }
            Command::DatedInLeap(from, width) => {
                EarlyDates { from, to: self.summary.time, width }.add_to(&mut self.summary.leap_dates)
            }
            Command::ClocksAgree => self.summary.leap_dates.retain(|it| !it.is_refuted_at(self.latest)),
            Command::Lead(lead) => {
                self.summary.lead = Some(lead).filter(|lead| lead.millis != 0);
                self.spread_lead();
                observer.topics_changed(self, &[]);
            }
            Command::NoLeapSince(time) => self.summary.leap_dates.retain(|it| it.from < time),
            Command::MarkTimesOfDay => {
                if self.mark_times_of_day() {
                    observer.topics_changed(self, &[]);
                }
            }
            Command::LeapTo(time) => {
                self.leap_to(time);
                self.latest = self.latest.max(time);
                observer.topics_changed(self, &[]);
            }
            Command::Gap { to, powered_on_at } => {
                self.skip_gap(to);
                if self.summary.is_newly_restored {
                    self.number_by_own_time();
                }
                (self.summary.powered_on_at, self.summary.is_at_backup_time) = (powered_on_at, false);
                self.latest = self.latest.max(to);
                observer.topics_changed(self, &[]);
            }
            Command::TimesOfDay(topic) => {
                self.summary.eras_mut(topic).into_iter().for_each(|eras| eras.has_times_of_day = true);
                if self.summary.lead.is_some() {
                    self.spread_lead();
                    observer.topics_changed(self, &[]);
                }
            }
            _ => unreachable!("{MISROUTED}"),
        }
    }
}
