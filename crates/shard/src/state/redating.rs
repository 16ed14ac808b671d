//! The messages that are committed after a salvage, although nobody knows that a majority had them before it.
//!
//! The lost replicas may have given their positions to other messages, and a reader may have had those. So they count as
//! written in the salvage's [generation](runnel_model::channel::Record::generation_of), and that reader's position is refused.

use std::collections::BTreeMap;

use runnel_model::append::Append;
use runnel_model::channel::Key;
use runnel_model::command::{self, Action, Command};
use runnel_model::ids::LogTime;
use runnel_model::storage::MAX_ENTRY_BYTES;

use super::State;

fn voiding_entry(time: LogTime) -> Vec<u8> {
    let mut entry = time.to_le_bytes().to_vec();
    Command::EnterGeneration.encode(&mut entry);
    Command::VoidEarlierOffsets.encode(&mut entry);
    entry
}

impl State {
    /// The entry that redates the messages after `committed`, up to which this replica's log is known to be committed, if
    /// there are any. It must be committed together with the beginning of the generation.
    pub fn redating_entry(&self, committed: u64) -> Option<Vec<u8>> {
        let (mut counts, mut time) = (BTreeMap::<_, u64>::new(), self.summary.time);
        let mut names = BTreeMap::from_iter(self.bindings());
        for entry in self.pending.iter().filter(|it| !it.header.membership) {
            let ((entry_time, commands), is_in_doubt) =
                (command::decode_entry(&entry.data), entry.header.index > committed);
            time = if is_in_doubt { time.max(entry_time) } else { time };
            for command in commands.map_while(Result::ok) {
                // A call that is refused counts too. That only refuses a reader who could have gone on.
                let (count, key) = match command {
                    Command::Bind(handle, key) => (0, names.insert(handle, key)),
                    Command::Row(_, handle, _) => (1, names.get(&handle).copied()),
                    Command::AppendRow(_, handle, bytes) => {
                        (Append::decode(bytes).map_or(0, |it| it.terms.count), names.get(&handle).copied())
                    }
                    Command::Call(_, Action::Send(_)) => (1, command.key().ok().flatten()),
                    Command::Call(_, Action::Append(bytes)) => {
                        Append::decode(bytes).map_or((0, None), |it| (it.terms.count, Some(it.key)))
                    }
                    _ => (0, None),
                };
                if let (true, 1.., Some(key)) = (is_in_doubt, count, key) {
                    *counts.entry((key.topic, key.name)).or_default() += count;
                }
            }
        }
        if counts.is_empty() {
            return None;
        }
        let mut entry = time.to_le_bytes().to_vec();
        Command::EnterGeneration.encode(&mut entry);
        for ((topic, name), count) in counts {
            Command::Redate(Key { topic, name }, count).encode(&mut entry);
        }
        Some(if entry.len() > MAX_ENTRY_BYTES { voiding_entry(time) } else { entry })
    }

    /// Takes the place of [`State::redating_entry`] if it is not known which messages are in doubt.
    pub fn voiding_entry(&self) -> Vec<u8> {
        voiding_entry(self.summary.time)
    }
}

#[cfg(test)]
mod tests {
    use runnel_model::channel::Record;
    use runnel_model::command::Origin;
    use runnel_model::counters::Counters;
    use runnel_model::fingerprint::Fingerprint;
    use runnel_model::ids::{SessionId, SpaceId, TopicId};
    use runnel_model::message::{Address, Stored};
    use runnel_model::storage::EntryHeader;
    use runnel_model::summary::Summary;
    use runnel_proto::Position;

    use super::*;

    const GENERATION: u64 = 1 << 40;

    fn with_entry(term: u64, data: Vec<u8>) -> State {
        let mut state = State::new(SpaceId(1), Summary::default(), 0);
        let header = EntryHeader { space: state.space, index: 1, term, commit: 0, membership: false };
        state.append(header, Address(1), data.into());
        state
    }

    #[test]
    fn more_channels_in_doubt_than_an_entry_can_name_void_all_earlier_offsets_and_no_later_one() {
        let origin = Origin {
            session: SessionId(1),
            number: 1,
            awaited: 0,
            fingerprint: Fingerprint([0; 4]),
            previous: 0,
        };
        let mut sends = 0_u64.to_le_bytes().to_vec();
        for channel in 0..=MAX_ENTRY_BYTES / 200 {
            let name = format!("{channel:200}");
            let mut message = Vec::new();
            Stored::encode(&mut message, TopicId(1), name.as_bytes(), 0, &Default::default());
            Command::Call(origin, Action::Send(&message)).encode(&mut sends);
        }
        let before = with_entry(1, sends);
        assert_eq!(before.redating_entry(1), None);
        let entry = before.redating_entry(0).unwrap();
        assert!(entry.len() <= MAX_ENTRY_BYTES);

        let mut after = with_entry(GENERATION, entry);
        after.apply_unwatched(1, &mut Counters::default());
        let counts = |life, generation| {
            let mut record = Record::default();
            (record.life, record.last) = (life, 1);
            after.summary.has_kept(&record, Position::new(life, 1), generation)
        };
        assert_eq!([counts(7, 0), counts(7, GENERATION), counts(GENERATION + 1, 0)], [false, true, true]);
    }
}
