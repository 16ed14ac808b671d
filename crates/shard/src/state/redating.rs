//! The messages that a salvage commits without a majority.
//!
//! The lost replicas may have given their positions to other messages, and a reader may have had those. So they count as
//! written in the salvage's [generation](runnel_model::channel::Record::generation_of), and that reader's position is refused.

use std::collections::BTreeMap;

use runnel_model::append::Append;
use runnel_model::channel::Key;
use runnel_model::command::{self, Action, Command};

use super::State;

const ENTRY_BYTES: usize = 256 << 10;

impl State {
    /// The entries that must follow a salvage's own, if the replica's log was known to be committed up to `committed`.
    pub fn redating_entries(&self, committed: u64) -> Vec<Vec<u8>> {
        let (mut counts, mut time) = (BTreeMap::<_, u64>::new(), self.summary.time);
        for entry in self.pending.iter().filter(|it| it.header.index > committed && !it.header.membership) {
            let (entry_time, commands) = command::decode_entry(&entry.data);
            time = time.max(entry_time);
            for command in commands.map_while(Result::ok) {
                // A call that is refused counts too. That only refuses a reader who could have gone on.
                let count = match command {
                    Command::Call(_, Action::Send(_)) => 1,
                    Command::Call(_, Action::Append(bytes)) => {
                        Append::decode(bytes).map_or(0, |it| it.terms.count)
                    }
                    _ => 0,
                };
                if let (1.., Ok(Some(key))) = (count, command.key()) {
                    *counts.entry((key.topic, key.name)).or_default() += count;
                }
            }
        }
        let mut entries = Vec::<Vec<u8>>::new();
        for ((topic, name), count) in counts {
            if entries.last().is_none_or(|entry| entry.len() >= ENTRY_BYTES) {
                let mut entry = time.to_le_bytes().to_vec();
                Command::EnterGeneration.encode(&mut entry);
                entries.push(entry);
            }
            Command::Redate(Key { topic, name }, count)
                .encode(entries.last_mut().expect("there is one by now"));
        }
        entries
    }
}
