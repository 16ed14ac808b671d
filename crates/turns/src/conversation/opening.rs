//! Keeps a client's changes of a conversation behind the first snapshots of the watches that it has begun before.
//!
//! Otherwise a program that watches and then sends could find its answer in the snapshot, and get no event for it.

use std::collections::BTreeSet;

use runnel_client_core::Outcome;
use runnel_proto::Code;

use crate::io::refused;
use crate::topic::Topic;
use crate::watched::{Watched, lock};

/// A topic, a conversation, and a number that orders the client's calls.
type Key = (String, String, u64);

/// A client's watches that are reading their first snapshots.
pub type Openings = Watched<BTreeSet<Key>>;

/// Dropping this lets the changes behind it go on.
pub(super) struct Opening(Openings, Key);

impl Opening {
    pub fn begin(topic: &Topic, conversation: &str) -> Opening {
        let key = (topic.name.clone(), conversation.to_owned(), topic.io.new_number());
        let openings = lock(&topic.registry).openings.clone();
        openings.with(|all| all.insert(key.clone()));
        Opening(openings, key)
    }
}

impl Drop for Opening {
    fn drop(&mut self) {
        self.0.update(|all| all.remove(&self.1));
    }
}

/// Waits for the watches that have begun by now, of this conversation or of those in this folder.
pub fn earlier_ones(topic: &Topic, name: &str, is_folder: bool) -> impl Future<Output = Outcome<()>> + use<> {
    let is_changed = |it: &&Key| it.0 == topic.name && (it.1 == name || is_folder && it.1.starts_with(name));
    let (io, openings) = (topic.io.clone(), lock(&topic.registry).openings.clone());
    let earlier: Vec<Key> = openings.with(|all| {
        all.range((topic.name.clone(), name.to_owned(), 0)..).take_while(is_changed).cloned().collect()
    });
    async move {
        if earlier.is_empty() {
            return Ok(());
        }
        let ended = openings.until(|all| (!earlier.iter().any(|key| all.contains(key))).then_some(()));
        let why = "an earlier watch of the conversation is still reading its snapshot";
        let time_left = io.deadline().saturating_duration_since(io.now());
        io.within(time_left, ended).await.ok_or_else(|| refused(Code::Deadline, why))
    }
}
