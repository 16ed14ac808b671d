//! Turns the feed's events into the lines that keep a standby up to date.
//!
//! Events come late, twice and in any order, and anybody who may send to the feed can forge one. So an event says only
//! which conversation to look at, and **the lines come from what that has now.** That goes for removals too.
//!
//! A follower gives a conversation whole when it first meets it, behind a line that says where it begins. After that it
//! gives the turns that it has not given. Each line has its [place](super::fence), and names the turn that it follows. If the
//! standby lacks that turn the import fails, and the next try gives the conversation whole.

use runnel_client_core::{Operation, Outcome};
use runnel_proto::wire::ChannelInfo;
use runnel_proto::{Code, Position};
use xxhash_rust::xxh3::xxh3_64;

use super::export::is_unreadable;
use super::line;
use crate::conversation::view::Cursor;
use crate::conversation::{Conversation, GONE, Want};
use crate::feed::deletion::is_closed;
use crate::io::{refused, unless};
use crate::json::{Fields, encode};
use crate::topic::Topic;
use crate::transcript::Place;

/// The furthest removals that events have named for one conversation.
#[derive(Clone, Copy, Default)]
pub struct Removals {
    trim: Option<Position>,
    deletion: Option<Position>,
}

impl Removals {
    pub fn note(&mut self, event: &Fields) {
        let through = Some(Position::new(event.get("life").unwrap_or(0), event.get("seq").unwrap_or(0)));
        match event.kind() {
            "trimmed" => self.trim = self.trim.max(through),
            "deleted" => self.deletion = self.deletion.max(through),
            _ => {}
        }
    }
}

/// The last turn that a follower has given of a conversation.
pub type Given = Cursor;

#[derive(Default)]
pub struct Changes {
    pub lines: Vec<String>,
    /// What the standby has after them.
    pub given: Option<Given>,
    /// Whether an event names a removal that has not happened. Earlier releases write the event first.
    pub awaits_removal: bool,
}

/// The lines that bring a standby's copy up to date.
pub async fn changes(
    topic: &Topic,
    name: &str,
    given: Option<Given>,
    removals: Removals,
) -> Outcome<Changes> {
    loop {
        match unless(GONE, try_changes(topic, name, given, removals).await) {
            Ok(None) => {}
            Ok(Some(changes)) => return Ok(changes),
            Err(failure) if is_unreadable(&failure) => {
                tracing::warn!("passing over the conversation {name:?}, which cannot be read: {failure}");
                let info = topic.io.inspect(topic.channel(name)).await?;
                let has_gone =
                    |it: &Position| is_closed(&info) || info.last.is_none_or(|last| last.life > it.life);
                let place = place_of(topic, &info, Position::default()).await?;
                let deletion = removals.deletion.filter(has_gone);
                let lines =
                    Vec::from_iter(deletion.map(|it| line::deleted(name, gone(place, &info, it.life))));
                return Ok(Changes { awaits_removal: removals.deletion != deletion, lines, given: None });
            }
            Err(failure) => return Err(failure),
        }
    }
}

async fn place_of(topic: &Topic, info: &ChannelInfo, Position { life, seq }: Position) -> Outcome<Place> {
    let cluster = topic.io.cluster(Operation::Ready).await?;
    let topic_id = cluster.topic(topic.name.as_bytes()).map(|it| it.id);
    let source = xxh3_64(encode((cluster.id, topic_id, info.generation)).as_bytes());
    Ok(Place { source, life, seq, time: info.time })
}

fn gone(place: Place, info: &ChannelInfo, life: u64) -> Place {
    Place { life, seq: Place::GONE, time: place.time.saturating_add(info.doubt), ..place }
}

async fn try_changes(
    topic: &Topic,
    name: &str,
    given: Option<Given>,
    removals: Removals,
) -> Outcome<Changes> {
    let (mut conversation, removal) = (Conversation::new(topic, name), removals.trim.max(removals.deletion));
    let want = given.filter(|_| removal.is_none()).map_or(Want::All, Want::From);
    let mut info = conversation.load_afresh(want).await?;
    let has = |it: &Conversation, given: &Given| {
        it.transcript.turns.get(&given.position.seq).is_some_and(|turn| it.cursor(turn) == *given)
    };
    if given.is_none_or(|given| !has(&conversation, &given)) && !conversation.has(Want::All) {
        info = conversation.load_afresh(Want::All).await?;
    }
    let (transcript, given) = (&conversation.transcript, given.filter(|given| has(&conversation, given)));
    if transcript.lacks_results {
        let why =
            format!("a follower needs `consume` on the topic {}, to copy the results of steps", topic.name);
        return Err(refused(Code::Forbidden, why));
    }
    let (life, place) = (transcript.position.life, place_of(topic, &info, transcript.position).await?);
    let deleted = |life| line::deleted(name, gone(place, &info, life));
    let names_this_life = removals.deletion.is_some_and(|it| it.life == life);
    if life == 0 {
        // Without a removal it has expired or has been lost, and then the standby's copy may be the only one.
        return Ok(Changes {
            lines: Vec::from_iter(removal.map(|it| deleted(it.life))),
            ..Changes::default()
        });
    } else if is_closed(&info) && (transcript.ends_with_deletion() || names_this_life) {
        return Ok(Changes { lines: vec![deleted(life)], ..Changes::default() });
    }
    let awaits_removal =
        names_this_life || removals.trim.is_some_and(|it| it.life == life && it.seq >= transcript.oldest());
    let earlier_life = removals.deletion.filter(|it| it.life < life);
    let mut lines = Vec::from_iter(earlier_life.map(|it| deleted(it.life)));
    let (Some(oldest), Some(latest)) = (conversation.exportable().next(), conversation.exportable().last())
    else {
        lines.extend(transcript.summary.trim.and(removal).map(|_| line::deleted(name, place)));
        return Ok(Changes { lines, given: None, awaits_removal });
    };
    let given = given.filter(|_| earlier_life.is_none());
    lines.extend((removal.is_some() || given.is_none()).then(|| line::trimmed(name, oldest, place)));
    lines.extend(conversation.lines_after(given.map_or(0, |it| it.position.seq), Some(place)).await?);
    Ok(Changes { lines, given: Some(conversation.cursor(latest)), awaits_removal })
}
