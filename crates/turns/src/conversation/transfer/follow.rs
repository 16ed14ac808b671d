//! Turns the feed's events into the lines that keep a standby up to date.
//!
//! Events come late, twice and in any order, but an import only appends. So an event says only which conversation to
//! look at, and **the lines come from what that has now.** A follower gives a conversation whole when it first meets it,
//! behind a line that says where it begins. After that it gives the turns that it has not given. A host that fails to
//! store some lines ends the call, and with it all that the follower has noted.
//!
//! A removal's event comes just before the removal, so the follower takes its word for what it will remove.

use std::collections::BTreeMap;
use std::time::Duration;

use runnel_client_core::{Instant, Outcome};
use runnel_proto::Position;

use super::line;
use crate::conversation::view::Cursor;
use crate::conversation::{Conversation, GONE, Want};
use crate::io::unless;
use crate::json::Fields;
use crate::topic::{Topic, check_conversation};

/// What has been given is forgotten after one to two of these periods, since a standby's copy can expire.
const PERIOD: Duration = Duration::from_secs(1_800);
/// A period also ends with so many conversations.
const MAX_NOTED: usize = 250_000;

/// What a batch's events say of one conversation, besides that it has changed.
#[derive(Default)]
pub struct Removals {
    trims: Vec<Position>,
    deletions: Vec<Position>,
}

/// What a follower has given of one life of a conversation.
#[derive(Clone, Copy, Default)]
pub struct Given {
    generation: u64,
    life: u64,
    /// The `seq` of the last turn that the standby has, or 0 if that is unknown.
    through: u64,
    /// Trims have announced that they take the turns up to this one.
    trimmed: u64,
    /// A deletion has been announced, which fails unless the conversation still ends here.
    deleted_at: Option<Position>,
}

pub struct Follower {
    recent: BTreeMap<String, Given>,
    earlier: BTreeMap<String, Given>,
    period_began: Instant,
}

pub fn conversation_in(event: &str) -> Option<String> {
    Fields::of(event).get::<String>("conversation").filter(|name| check_conversation(name).is_ok())
}

impl Follower {
    pub fn new(now: Instant) -> Follower {
        Follower { recent: BTreeMap::new(), earlier: BTreeMap::new(), period_began: now }
    }

    /// The conversations that these events are about, each with what has been given of it.
    pub fn changed(&mut self, events: &[&str], now: Instant) -> BTreeMap<String, (Given, Removals)> {
        if now.saturating_duration_since(self.period_began) > PERIOD || self.recent.len() > MAX_NOTED {
            (self.earlier, self.period_began) = (std::mem::take(&mut self.recent), now);
        }
        let mut changed = BTreeMap::<String, (Given, Removals)>::new();
        for (name, event) in events.iter().filter_map(|it| Some((conversation_in(it)?, Fields::of(it)))) {
            let given = self.recent.get(&name).or(self.earlier.get(&name)).copied().unwrap_or_default();
            let (_, removals) = changed.entry(name).or_insert((given, Removals::default()));
            let through = Position::new(event.get("life").unwrap_or(0), event.get("seq").unwrap_or(0));
            match event.kind() {
                "trimmed" => removals.trims.push(through),
                "deleted" => removals.deletions.push(through),
                _ => {}
            }
        }
        changed
    }

    pub fn note(&mut self, name: String, given: Given) {
        self.recent.insert(name, given);
    }
}

/// The lines that bring a standby's copy up to date, and what it has after them.
pub async fn changes(
    topic: &Topic,
    name: &str,
    given: Given,
    removals: &Removals,
) -> Outcome<(Vec<String>, Given)> {
    loop {
        match unless(GONE, try_changes(topic, name, given, removals).await) {
            Ok(None) => {}
            Ok(Some(changes)) => return Ok(changes),
            Err(failure) if super::export::is_unreadable(&failure) => {
                tracing::warn!("passing over the conversation {name:?}, which cannot be read: {failure}");
                let lines = Vec::from_iter(removals.deletions.first().map(|_| line::deleted(name)));
                return Ok((lines, Given::default()));
            }
            Err(failure) => return Err(failure),
        }
    }
}

async fn try_changes(
    topic: &Topic,
    name: &str,
    mut given: Given,
    Removals { trims, deletions }: &Removals,
) -> Outcome<(Vec<String>, Given)> {
    let mut conversation = Conversation::new(topic, name);
    let has_removal = !(trims.is_empty() && deletions.is_empty());
    let last = Cursor { generation: given.generation, position: Position::new(given.life, given.through) };
    conversation
        .load_afresh(if has_removal || given.through == 0 { Want::All } else { Want::From(last) })
        .await?;
    let goes_on = |it: &Conversation| {
        it.transcript.turns.get(&last.position.seq).is_some_and(|turn| it.cursor(turn) == last)
    };
    if !goes_on(&conversation) && !conversation.has(Want::All) {
        conversation.load_afresh(Want::All).await?;
    }
    let (generation, end) = (conversation.generation, conversation.transcript.position);
    if (given.generation, given.life) != (generation, end.life) {
        given = Given { generation, life: end.life, ..Given::default() };
    }
    given.trimmed =
        trims.iter().filter(|it| it.life == end.life).fold(given.trimmed, |all, it| all.max(it.seq));
    given.deleted_at = deletions.iter().chain(&given.deleted_at).copied().find(|&it| it == end);
    let is_replaced = deletions.iter().any(|it| it.life != end.life);
    if is_replaced || !goes_on(&conversation) {
        given.through = 0;
    }
    let left =
        || conversation.exportable().filter(|turn| turn.seq > given.trimmed && given.deleted_at.is_none());
    let (Some(oldest), Some(latest)) = (left().next(), left().last()) else {
        // Without a removal it has expired or has been lost, and then the standby's copy may be the only one.
        return Ok((Vec::from_iter(has_removal.then(|| line::deleted(name))), Given { through: 0, ..given }));
    };
    let mut lines = Vec::from_iter(is_replaced.then(|| line::deleted(name)));
    lines.extend((has_removal || given.through == 0).then(|| line::trimmed(name, oldest)));
    lines.extend(conversation.lines_after(given.through.max(given.trimmed)).await?);
    Ok((lines, Given { through: latest.seq, ..given }))
}
