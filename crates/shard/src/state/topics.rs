//! The topics in a shard's state. Applying a change gives the groups that are no more, those of deleted topics included.

use std::collections::BTreeSet;

use prost::Message;
use runnel_model::channel::Eras;
use runnel_model::ids::{GroupId, LogTime, TopicId};
use runnel_model::summary::{Doubt, Summary};
use runnel_proto::wire::{Cluster, ClusterDiff, Group, Topic};

use super::State;
use super::unsaved::UnsavedParts;

impl State {
    /// The topics that may have gained channels since this same state had applied an entry, if it can still tell.
    pub fn topics_touched_since(&self, index: u64) -> Option<impl Iterator<Item = TopicId>> {
        (index >= self.saving_index).then(|| self.unsaved_parts.topics_with_changed_stats())
    }

    /// Takes all topics of a version.
    pub(super) fn replace_topics(&mut self, all: Cluster) -> Vec<GroupId> {
        let known = self.summary.topics.iter().map(|eras| eras.topic().id);
        let deleted = known.filter(|&id| all.topic_with_id(id).is_none()).collect();
        self.change_topics(all.version, all.topics, &deleted)
    }

    /// Takes those that have changed since a version that this shard has reached.
    pub(super) fn amend_topics(&mut self, diff: ClusterDiff) -> Vec<GroupId> {
        let has_base = diff.base_version <= self.summary.topics_version;
        let Some(changed) = diff.changed.filter(|_| has_base) else { return Vec::new() };
        let deleted = changed.removals.iter().map(|removal| removal.topic).collect();
        self.change_topics(changed.version, changed.topics, &deleted)
    }

    fn change_topics(&mut self, version: u64, topics: Vec<Topic>, deleted: &BTreeSet<u32>) -> Vec<GroupId> {
        let mut removed = Vec::new();
        if version <= self.summary.topics_version {
            return removed;
        }
        self.summary.topics_version = version;
        if !deleted.is_empty() {
            for eras in self.summary.topics.extract_if(.., |eras| deleted.contains(&eras.topic().id)) {
                removed.extend(eras.topic().groups.iter().map(|group| GroupId(group.id)));
            }
            // A verdict would keep one of their channels' names on the disks.
            self.summary.verdicts.retain(|verdict| !deleted.contains(&verdict.topic));
        }
        let mut has_other_groups = !removed.is_empty();
        for topic in topics {
            match self.summary.topics.binary_search_by_key(&topic.id, |eras| eras.topic().id) {
                Ok(at) => {
                    let groups = self.summary.topics[at].topic().groups.iter();
                    has_other_groups |= groups.len() != topic.groups.len();
                    removed.extend(groups.filter(|it| !topic.groups.contains(it)).map(|it| GroupId(it.id)));
                    self.change_topic(at, &topic);
                }
                Err(at) => self.summary.topics.insert(at, Eras::new(topic, self.summary.time)),
            }
        }
        if has_other_groups {
            let groups = |slot| self.summary.group_count(self.table.key(slot).topic);
            self.dirty = Default::default();
            for &slot in self.table.dirty() {
                self.dirty += self.table.unsaved_cost(slot, groups(slot));
            }
        }
        removed
    }

    /// Begins an era in each topic that has times of day, and another lead than the shard.
    pub(super) fn spread_lead(&mut self) {
        let Summary { lead, time, topics, .. } = &mut self.summary;
        for eras in topics.iter_mut().filter(|eras| eras.has_times_of_day && eras.present().lead != *lead) {
            eras.begin_era_with(eras.topic().clone(), *lead, *time);
            recount(eras, &mut self.unsaved_parts);
        }
    }

    /// Lets the lead reach all that may be a time of day, once. Says whether any topic may have begun an era for that.
    pub(super) fn mark_times_of_day(&mut self) -> bool {
        let Summary { marks_times_of_day, time, topics, .. } = &mut self.summary;
        let (is_done, mut has_begun) = (std::mem::replace(marks_times_of_day, true), false);
        for eras in topics.iter_mut().filter(|eras| !is_done && eras.stats.may_have_names(*time)) {
            // Only suspensions need a mark. A stream's `expires_at` is known for a time of day.
            eras.has_times_of_day = true;
            if eras.stats.may_have_suspensions(*time) {
                eras.begin_era_marking_times(*time);
                recount(eras, &mut self.unsaved_parts);
                has_begun = true;
            }
        }
        if !is_done && self.summary.lead.is_some() {
            self.spread_lead();
            has_begun = true;
        }
        has_begun
    }

    /// Moves the log's time ahead. Each topic begins an era, on entering which a record puts its spans off by as much.
    pub(super) fn leap_to(&mut self, time: LogTime) {
        let from = self.summary.time;
        let Some(width) = time.checked_sub(from).filter(|&width| width != 0) else { return };
        for eras in self.summary.topics.iter_mut().filter(|eras| eras.stats.may_have_names(from)) {
            eras.begin_era_after_leap(from, width);
            recount(eras, &mut self.unsaved_parts);
        }
        // Messages keep their dates, but their history now counts from later.
        self.summary.note_doubt(Doubt { until: time, width });
        self.summary.time = time;
    }

    /// Like [`State::leap_to`], for a gap that no monotonic clock has measured. Even one that skips no time may change the lead.
    pub(super) fn skip_gap(&mut self, to: LogTime) {
        let from = self.summary.time;
        for eras in self.summary.topics.iter_mut().filter(|eras| eras.stats.may_have_names(from)) {
            eras.begin_era_after_gap(from, to.saturating_sub(from));
            recount(eras, &mut self.unsaved_parts);
        }
        self.summary.skip_to(to);
    }

    fn change_topic(&mut self, at: usize, topic: &Topic) {
        let (now, eras) = (self.summary.time, &mut self.summary.topics[at]);
        let era = eras.number();
        if eras.topic().groups.iter().any(|group| !topic.groups.contains(group)) {
            eras.stats.forget_holds();
        }
        let divides_stamps = eras.would_divide_stamps(topic.history);
        let is_listed =
            |group: &&Group| eras.topic().groups.contains(group) && eras.stats.lists(GroupId(group.id));
        let new_groups = topic.groups.iter().filter(|it| !is_listed(it)).map(|it| it.id).collect();
        eras.change(topic, now);
        if divides_stamps && self.summary.lives != 0 {
            eras.periods_changed_in = eras.number();
        }
        // A shard that has never had a channel can still have names that are suspended or leased.
        if self.summary.lives == 0 && !eras.stats.may_have_names(now) {
            eras.forget_before(eras.number());
        } else if eras.number() != era {
            eras.stats.reset(self.summary.topics_version, new_groups);
        }
    }
}

/// Counts a topic again, whose era the clocks have ended.
fn recount(eras: &mut Eras, unsaved: &mut UnsavedParts) {
    // No description or split has this version, so an earlier recount is never taken for this one.
    eras.stats.restart(1 << 63 | u64::from(eras.number()));
    unsaved.stats_changed(eras);
    unsaved.topics_changed(eras.encoded_len());
}

#[cfg(test)]
mod tests {
    use runnel_model::channel::Record;
    use runnel_model::ids::SpaceId;

    use super::*;

    #[test]
    fn marking_times_of_day_recounts_only_topics_with_suspensions() {
        const NOW: LogTime = 1_000_000;
        let topic = |(id, suspended_until)| {
            let mut eras = Eras::new(Topic { id, idle: NOW, ..Topic::default() }, NOW);
            let mut record = Record::default();
            (record.life, record.active_at) = (1, NOW);
            record.suspended_without_groups_until = suspended_until;
            let entry = record.stats_entry(eras.topic());
            eras.stats.replace(None, entry, NOW);
            eras
        };
        let topics = [(1, 0), (2, 2 * NOW)].map(topic).to_vec();
        let mut state = State::new(SpaceId(1), Summary { time: NOW, topics, ..Summary::default() }, 0);
        state.mark_times_of_day();
        let marks = state.summary.topics.iter().map(|it| (it.has_times_of_day, it.stats.recount != 0));
        assert_eq!(Vec::from_iter(marks), [(true, false), (true, true)]);
    }
}
