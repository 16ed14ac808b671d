//! Keeps a follower's late lines out of a standby.
//!
//! Each line has its [`Place`] in the source. A copy has the place of its latest change, and every change requires the
//! copy's last position. A deletion first leaves its place in a **tombstone**, a channel that is named by a hash of the
//! conversation's name, and that expires as a conversation does.
//!
//! "There is no such channel" holds again after a deletion, so no turn is stored on that condition. An import creates an
//! empty conversation, then reads the tombstone, and then appends. A deletion writes the tombstone, and then looks for
//! the conversation. So either the import sees the tombstone, or the deletion takes what the import's append requires.

use runnel_client_core::Outcome;
use runnel_proto::name::TURNS_INDEX;
use runnel_proto::wire::{Append, Follow, Send, follow};
use runnel_proto::{Code, Position};
use xxhash_rust::xxh3::xxh3_128;

use super::records::committing;
use crate::conversation::{Conversation, GONE};
use crate::io::{outgoing, unless};
use crate::json::{Fields, Object};
use crate::topic::Topic;
use crate::transcript::Place;

/// A tombstone's name starts so. It ends as an index's does, so that no release takes it for a conversation's.
pub const TOMBSTONES: &str = ".removed/";
/// The append that creates an empty conversation is refused after so many milliseconds. One that came after its import had
/// ended would leave a deleted conversation's name behind.
pub const CREATION_WINDOW: u64 = 3_000;

/// The record that gives a copy its place. One without a place only creates the channel.
pub fn record_of(place: Option<Place>) -> Send {
    outgoing(Object::of_type("copied").with_some("place", place))
}

#[derive(Default)]
struct Tombstone {
    place: Option<Place>,
    end: Position,
    generation: Option<u64>,
}

fn name_of_tombstone(name: &str) -> String {
    format!("{TOMBSTONES}{:032x}{TURNS_INDEX}", xxh3_128(name.as_bytes()))
}

async fn read(topic: &Topic, name: &str) -> Outcome<Tombstone> {
    let mut found = Tombstone::default();
    loop {
        let start = found.generation.map(|_| follow::Start::After(found.end));
        let follow = Follow { start, generation: found.generation, ..Follow::default() };
        let Some(page) =
            unless(GONE, topic.io.follow(topic.channel(&name_of_tombstone(name)), follow).await)?
        else {
            if std::mem::take(&mut found).generation.is_some() { continue } else { return Ok(found) }
        };
        let mut places =
            page.messages.iter().filter_map(|it| Fields::of(str::from_utf8(&it.body).ok()?).get("place"));
        let place = places.next_back().or(found.place);
        found = Tombstone { place, end: page.next_after(), generation: Some(page.generation) };
        if Some(found.end) >= page.end {
            return Ok(found);
        }
    }
}

/// Keeps out the lines that are older than a deletion, which must follow.
pub async fn bury(topic: &Topic, name: &str, place: Place) -> Outcome<()> {
    loop {
        let Tombstone { place: present, end, generation } = read(topic, name).await?;
        let present = present.map(|it| it.beside(place, topic.io.time()));
        if present.is_some_and(|present| place == present || place.is_before(present)) {
            return Ok(());
        }
        // `cluster erase` of 38686322 deletes an index that lists nothing which exists, so a tombstone lists itself.
        let record = Object::of_type("copied").with("place", place);
        let mut append = Append {
            expected_generation: generation,
            removes: name.to_owned().into(),
            ..committing(vec![outgoing(record.with("entries", [(&TURNS_INDEX[1..], 0, 0, (0, 0))]))], end)
        };
        append.effects.get_or_insert_default().trim_through = generation.map(|_| end);
        let buried = topic.io.append(topic.channel(&name_of_tombstone(name)), append).await;
        if unless(&[Code::WrongPosition], buried)?.is_some() {
            return Ok(());
        }
    }
}

impl Conversation {
    /// Whether a later change than this line's has been applied to the conversation as it was loaded.
    pub(super) async fn has_passed(&self, place: Option<Place>) -> Outcome<bool> {
        let Some(place) = place else { return Ok(false) };
        let latest = match self.transcript.summary.place {
            None => read(&self.topic, &self.name).await?.place,
            own => own,
        };
        Ok(latest.is_some_and(|latest| place.is_before(latest.beside(place, self.topic.io.time()))))
    }
}
