//! Gives the finished turns of conversations, by name and then in their order.

use std::collections::BTreeSet;

use futures_util::{StreamExt, stream};
use runnel_client_core::{Failure, Outcome};
use runnel_proto::Code;
use runnel_proto::wire::ChannelInfo;
use serde::Deserialize;

use super::line;
use crate::conversation::{Conversation, GONE, Want};
use crate::io::{Event, refused, unless};
use crate::request::Control;
use crate::topic::{Topic, check_conversation, check_label};
use crate::transcript::{Place, Turn};
use crate::watched::Watched;

/// So many conversations are loaded ahead. Short ones cost little but their round trips.
const AT_ONCE: usize = 256;
/// A piece ends with the conversation that takes it past this.
const PIECE_BYTES: usize = 256 << 10;

#[derive(Deserialize)]
pub struct Export {
    conversation: Option<String>,
    #[serde(default)]
    prefix: String,
    /// Names that sort before this one are left out.
    #[serde(default)]
    start: String,
}

impl Conversation {
    /// The turns before the oldest unfinished one. An import only appends, so a later one would lose its place.
    pub(super) fn exportable(&self) -> impl Iterator<Item = &Turn> {
        self.transcript.turns.values().map(|turn| &**turn).take_while(|turn| turn.ended_at.is_some())
    }

    /// That of the latest rename, without a read where the loaded turns show that there was none.
    pub(super) async fn renamed_to(&self) -> Outcome<Option<String>> {
        let seq = self.transcript.summary.title_seq;
        if seq == 0 || self.transcript.turns.contains_key(&seq) {
            return Ok(None);
        }
        Ok(self.given_title().await?.filter(|title| check_label("a title", title).is_ok()))
    }

    /// The lines of the turns whose `seq` is above `after`. A follower gives its place.
    pub(super) async fn lines_after(&self, after: u64, place: Option<Place>) -> Outcome<Vec<String>> {
        let turns = Vec::from_iter(self.exportable().filter(|turn| turn.seq > after));
        let Some(last) = turns.last() else { return Ok(Vec::new()) };
        let (title, mut ids) = (self.renamed_to().await?, BTreeSet::new());
        let mut previous = self.transcript.turns.range(..=after).next_back().map(|(_, turn)| &*turn.id);
        let lines = turns.iter().map(|turn| {
            let may_lack_parent = turn.parent.as_ref().is_some_and(|parent| !ids.contains(parent));
            ids.insert(&turn.id);
            let title = title.as_deref().filter(|_| turn.seq == last.seq);
            let follows = previous.replace(&turn.id).filter(|_| place.is_some());
            line::of_turn(self, turn, line::Setting { may_lack_parent, title, place, follows })
        });
        Ok(lines.collect())
    }
}

/// Each line ends with a line break. Gives nothing if there is no such conversation.
pub(super) async fn text_of(topic: &Topic, name: &str) -> Outcome<Option<String>> {
    let mut conversation = Conversation::new(topic, name);
    loop {
        conversation.load_afresh(Want::All).await?;
        if let Some(lines) = unless(GONE, conversation.lines_after(0, None).await)? {
            let text = String::from_iter(lines.iter().flat_map(|line| [line, "\n"]));
            return Ok((conversation.transcript.position.life != 0).then_some(text));
        }
    }
}

/// Whether a load has failed for a cause that lies in its conversation alone, and will not pass.
pub(super) fn is_unreadable(failure: &Failure) -> bool {
    matches!(failure.code(), Code::BadRequest | Code::Damaged)
}

/// Answers each pull with whole lines.
pub async fn export(topic: Topic, call: u64, control: Watched<Control>, request: Export) -> Outcome<()> {
    let give = async |data: String| {
        if !data.is_empty() {
            control.until(|it| std::mem::take(&mut it.is_pulled).then_some(())).await;
            topic.io.emit(Event::Pulled { call, data });
        }
    };
    if let Some(name) = &request.conversation {
        check_conversation(name)?;
        let absent = || refused(Code::NoSuchChannel, format!("there is no conversation {name:?}"));
        give(text_of(&topic, name).await?.ok_or_else(absent)?).await;
        return Ok(());
    }
    let name_of = |channel: ChannelInfo| {
        let name = str::from_utf8(&channel.name).ok()?;
        (check_conversation(name).is_ok() && *name >= *request.start).then(|| name.to_owned())
    };
    let mut names = topic.io.pick_channels(&topic.name, &request.prefix, false, name_of).await?;
    names.sort_unstable();
    names.dedup();
    let topic = &topic;
    let loads = names.into_iter().map(|name| async move { (text_of(topic, &name).await, name) });
    let (mut loads, mut piece) = (stream::iter(loads).buffered(AT_ONCE), String::new());
    let (mut unreadable, mut first_failure) = (0, None);
    while let Some((text, name)) = loads.next().await {
        match text {
            Ok(text) => piece.extend(text),
            Err(failure) if is_unreadable(&failure) => {
                tracing::warn!("could not export the conversation {name:?}: {failure}");
                unreadable += 1;
                first_failure.get_or_insert((name, failure));
            }
            Err(failure) => {
                give(piece).await;
                return Err(refused(
                    failure.code(),
                    format!("at the conversation {name:?}: {}", failure.error().message),
                ));
            }
        }
        if piece.len() >= PIECE_BYTES {
            give(std::mem::take(&mut piece)).await;
        }
    }
    give(piece).await;
    first_failure.map_or(Ok(()), |(name, failure)| {
        let (code, why) = (failure.code(), &failure.error().message);
        Err(refused(
            code,
            format!(
                "all but {unreadable} conversations are exported, and the first of those is {name:?}: {why}"
            ),
        ))
    })
}
