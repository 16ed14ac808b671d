//! The commands with which a leader changes a channel by itself. No session awaits their outcomes.

use runnel_model::channel::{Evidence, Key, Record, format7};
use runnel_model::codec::Reader;
use runnel_model::cold::ColdExtent;
use runnel_model::command::Command;
use runnel_model::ids::{GroupId, LogTime, SessionId};
use runnel_model::summary::Verdict;
use runnel_proto::Token;
use runnel_proto::wire::Topic;

use super::{Amendment, CHECKED, MISROUTED, Observer, Subject};
use crate::state::{SlotId, State};

impl State {
    /// Ends of loans and leases, and the upkeep of history.
    pub(super) fn apply_to_channel(&mut self, command: Command, slot: SlotId, observer: &mut impl Observer) {
        match command {
            Command::Recall(_, group, token) => {
                let record = self.amend(slot, |record, _| {
                    record.recall(group, token);
                    true
                });
                observer.channel_amended(self, Subject { slot, record: &record }, Amendment::Recalled);
            }
            Command::Acquit(_, group, message, token) => {
                let verdict = self.summary.remove_verdict(token);
                let record = self.amend(slot, |record, _| {
                    verdict.is_some_and(|it| record.acquit(group, message, it.is_doubtful))
                });
                observer.channel_amended(self, Subject { slot, record: &record }, Amendment::Acquitted);
            }
            Command::Redate(key, count) => {
                // A split may have been among the entries that were in doubt.
                let is_own = self.summary.owns(key);
                let generation = self.summary.generation();
                self.amend(slot, |record, _| is_own && record.redate(count, generation));
            }
            Command::Touch(_) => {
                self.amend(slot, Record::renew_ttl);
            }
            Command::Renew(_, group, token, until) => {
                let record = self.amend(slot, |record, now| record.renew(group, token, now, until));
                observer.channel_amended(self, Subject { slot, record: &record }, Amendment::LeaseRenewed);
            }
            Command::Restamp(key, message, sent_by, measured) => {
                let mut record = self.record(slot);
                let before = self.counted(key.topic, &record);
                let eras = self.summary.eras(key.topic);
                if eras.is_some_and(|eras| record.split_stamp(eras, message, sent_by, measured)) {
                    self.put(slot, &mut record, before);
                }
                // A recount passes over a record that has been written, so this must tell what that would have.
                let record = self.record(slot);
                observer.channel_amended(self, Subject { slot, record: &record }, Amendment::StampSplit);
            }
            Command::Archive(_, life, extent) => {
                let extent = ColdExtent::decode(&mut Reader(extent)).expect(CHECKED);
                let record = self.amend(slot, |record, _| record.archive(life, extent));
                self.summary.note_extent(&extent);
                observer.channel_amended(self, Subject { slot, record: &record }, Amendment::Archived);
            }
            Command::Discount(_, message, bytes) => {
                let record = self.amend(slot, |record, _| record.discount(message, bytes));
                observer.channel_amended(
                    self,
                    Subject { slot, record: &record },
                    Amendment::Discounted(bytes),
                );
            }
            _ => unreachable!("{MISROUTED}"),
        }
    }

    /// The deaths of pool workers.
    pub(super) fn apply_death(&mut self, command: Command, slot: SlotId, observer: &mut impl Observer) {
        match command {
            Command::Abandon(key, group, token, evidence, death) => {
                let is_doubtful = evidence == Evidence::Doubtful;
                self.count_death(slot, (key, group, token), is_doubtful, observer, |record, topic, now| {
                    let session = record.cursor(group)?.session();
                    record.abandon(group, token, death, topic, now).then_some(session)
                });
            }
            Command::Blame(key, group, token, evidence, death, overrun) => {
                let is_own = self.summary.owns(key);
                let is_doubtful = evidence == Evidence::Doubtful;
                self.count_death(slot, (key, group, token), is_doubtful, observer, |record, topic, now| {
                    (is_own && record.blame(group, overrun.message, death, topic, now))
                        .then_some(overrun.session)
                });
            }
            Command::DeathInFormat7(key, group, token, death) => {
                let is_own = self.summary.owns(key);
                let is_doubtful = death.evidence == format7::Evidence::Doubtful;
                self.count_death(slot, (key, group, token), is_doubtful, observer, |record, topic, now| {
                    let session = match death.overrun {
                        Some((overrun, _)) => is_own.then_some(overrun.session)?,
                        None => record.cursor(group)?.session(),
                    };
                    record.count_death_of_format_7((group, token), death, topic, now).then_some(session)
                });
            }
            _ => unreachable!("{MISROUTED}"),
        }
    }

    /// Has `count` hold a death against a loan. If it does, it gives the worker's session, which can take the verdict back.
    fn count_death(
        &mut self,
        slot: SlotId,
        (key, group, token): (Key, GroupId, Token),
        is_doubtful: bool,
        observer: &mut impl Observer,
        count: impl FnOnce(&mut Record, &Topic, LogTime) -> Option<SessionId>,
    ) {
        let mut record = self.record(slot);
        let before = self.counted(key.topic, &record);
        if let Some(eras) = self.summary.eras(key.topic)
            && let Some(session) = count(&mut record, eras.topic(), self.latest)
            && let Some(&cursor) = record.cursor(group)
        {
            self.put(slot, &mut record, before);
            self.summary.add_verdict(Verdict {
                session: session.0,
                token: token.0,
                topic: key.topic.0,
                channel: key.name.into(),
                group: group.0,
                message: record.position(cursor.committed + 1),
                is_doubtful,
            });
            observer.channel_amended(self, Subject { slot, record: &record }, Amendment::DeathCounted);
        }
    }

    /// Applies a command that is no call. The record is written only if `change` says so.
    fn amend(&mut self, slot: SlotId, change: impl FnOnce(&mut Record, LogTime) -> bool) -> Record {
        let mut record = self.record(slot);
        let before = self.counted(self.table.key(slot).topic, &record);
        if change(&mut record, self.latest) {
            self.put(slot, &mut record, before);
        }
        record
    }
}
