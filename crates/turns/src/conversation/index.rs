//! The list of a folder's conversations. A conversation's folder is its name up to the last slash, such as a user.
//!
//! Each folder has an index, which is a channel beside its conversations. Every message adds an entry, which is
//! committed in the same append, so no worker is lent the index. Entries merge by taking the greater values, so their
//! order does not matter, and a compaction can repeat them all and trim what it has read.
//!
//! An entry has no title, only the position of the record that has it. Reading that record also shows whether the
//! conversation still exists, and no user's words outlast it in the index.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::try_join_all;
use runnel_client_core::Outcome;
use runnel_proto::name::TURNS_INDEX;
use runnel_proto::wire::append::Mode;
use runnel_proto::wire::{Append, Effects, Empty, Follow, effects, follow};
use runnel_proto::{Code, Position};
use serde::{Deserialize, Serialize};

use super::writes::MAX_RACES;
use super::{Conversation, GONE, Want, next_after};
use crate::io::{outgoing, refused, unless};
use crate::json::{Fields, Object, encode};
use crate::topic::{Topic, check_conversation};
use crate::transcript::title_in;

const COMPACT_EVERY: u64 = 256;
/// A compaction keeps the newest so many, which bounds its cost if all conversations are in one folder.
const MAX_LISTED: usize = 10_000;
const MAX_PAGE: usize = 1_000;
/// How many conversations are read or deleted at once.
pub const AT_ONCE: usize = 64;
/// A message is stored already, so its sender waits no longer than this for the entry.
const PATIENCE: Duration = Duration::from_secs(1);
/// What a record of the index has besides its entries.
const RECORD_OVERHEAD: usize = 64;

/// The time of a conversation's latest message, and the `seq` of its entry to order those of one millisecond.
type Recency = (u64, u64);
/// The name within the folder, the life and `seq` of the title's record, and the recency unless it is the entry's own.
type Stored = (String, u64, u64, Option<Recency>);

#[derive(Default)]
struct Entry {
    title: Position,
    recency: Recency,
}

#[derive(Deserialize)]
pub struct List {
    folder: String,
    limit: usize,
    before: Option<String>,
}

#[derive(Serialize)]
pub struct Listed {
    name: String,
    title: Option<String>,
    updated_at: u64,
    cursor: String,
}

/// Gives the folder without its slash.
pub fn check_folder(folder: &str) -> Outcome<&str> {
    check_conversation(folder)?;
    folder
        .strip_suffix('/')
        .ok_or_else(|| refused(Code::BadName, "a folder's name must end in a slash, as in \"ada/\""))
}

fn committing(entries: &[String], trim_through: Option<Position>) -> Append {
    let record = Object::of_type("listed").with_raw("entries", &["[", &entries.join(","), "]"]);
    let effects = Some(Effects { group: Some(effects::Group::Commit(Empty {})), trim_through });
    Append { messages: vec![outgoing(record)], effects, ..Append::default() }
}

impl Conversation {
    pub fn title_position(&self) -> Option<Position> {
        let seq = self.transcript.summary.title_seq;
        (seq != 0).then(|| Position::new(self.transcript.position.life, seq))
    }
}

/// Moves a conversation to the top of its list. A failure is only logged, since the next message mends it.
pub async fn touch(topic: &Topic, name: &str, title: Position) {
    // A token without `consume` leaves this to the worker.
    if let Some(outcome) = topic.io.within(PATIENCE, add(topic, name, title, None)).await
        && let Err(failure) = unless(&[Code::Forbidden], outcome)
    {
        tracing::warn!("could not list the conversation {name:?}: {failure}");
    }
}

pub async fn add(topic: &Topic, name: &str, title: Position, time: Option<u64>) -> Outcome<()> {
    let Some((folder, leaf)) = name.rsplit_once('/') else { return Ok(()) };
    let entry: Stored = (leaf.into(), title.life, title.seq, time.map(|time| (time, 0)));
    let appended =
        topic.io.append(topic.channel(&index_of(folder)), committing(&[encode(entry)], None)).await?;
    if appended.end.is_some_and(|end| end.seq.is_multiple_of(COMPACT_EVERY)) {
        let (own, folder) = (topic.clone(), folder.to_owned());
        // The next one makes up for one that fails.
        topic.io.spawn(async move { _ = compact(&own, &folder, None).await });
    }
    Ok(())
}

fn index_of(folder: &str) -> String {
    format!("{folder}{TURNS_INDEX}")
}

/// The entries, newest first, and the last position of the index.
async fn read(topic: &Topic, folder: &str) -> Outcome<(Vec<(String, Entry)>, Option<Position>)> {
    let (mut entries, mut after) = (BTreeMap::<String, Entry>::new(), None);
    loop {
        let follow = Follow { start: after.map(follow::Start::After), ..Follow::default() };
        let Some(page) = unless(GONE, topic.io.follow(topic.channel(&index_of(folder)), follow).await)?
        else {
            entries.clear();
            if after.take().is_some() { continue } else { break }
        };
        for message in &page.messages {
            let stored: Option<Vec<Stored>> =
                Fields::of(&String::from_utf8_lossy(&message.body)).get("entries");
            for (leaf, life, seq, recency) in stored.unwrap_or_default() {
                let (entry, own) =
                    (entries.entry(leaf).or_default(), message.position.unwrap_or_default().seq);
                entry.title = entry.title.max(Position::new(life, seq));
                entry.recency = entry.recency.max(recency.unwrap_or((message.time, own)));
            }
        }
        after = Some(next_after(&page));
        if after >= page.end {
            break;
        }
    }
    let mut entries = Vec::from_iter(entries);
    entries.sort_unstable_by(|one, other| (other.1.recency, &other.0).cmp(&(one.1.recency, &one.0)));
    Ok((entries, after))
}

/// Rewrites the index, without the entry of a conversation that has been deleted.
pub async fn compact(topic: &Topic, folder: &str, deleted: Option<&str>) -> Outcome<()> {
    let room = topic.max_record_bytes().await?.saturating_sub(RECORD_OVERHEAD);
    'reading: for races in 0.. {
        let (mut entries, end) = read(topic, folder).await?;
        if let Some(leaf) = deleted {
            let Some(at) = entries.iter().position(|(name, _)| name == leaf) else { break };
            if topic.io.inspect(topic.channel(&format!("{folder}/{leaf}"))).await?.exists {
                break;
            }
            entries.remove(at);
        }
        entries.truncate(MAX_LISTED);
        let stored = |(leaf, it): (String, Entry)| encode((leaf, it.title.life, it.title.seq, it.recency));
        let all: Vec<String> = entries.into_iter().map(stored).collect();
        // Without the condition, a rival compaction may bring a deleted name back, though no list shows it.
        let (mut left, mut expected_last) = (&all[..], end.filter(|_| races < MAX_RACES));
        loop {
            let (mut count, mut bytes) = (0, 0);
            while count < left.len() && (count == 0 || bytes + left[count].len() < room) {
                (count, bytes) = (count + 1, bytes + left[count].len() + 1);
            }
            let append = committing(&left[..count], end.filter(|_| count == left.len()));
            let append =
                Append { mode: Mode::Existing.into(), expected_last: expected_last.take(), ..append };
            match topic.io.append(topic.channel(&index_of(folder)), append).await {
                Err(failure) if failure.code() == Code::WrongPosition => continue 'reading,
                Ok(_) if count < left.len() => left = &left[count..],
                outcome => return unless(GONE, outcome).map(drop),
            }
        }
    }
    Ok(())
}

pub async fn list(topic: Topic, List { folder, limit, before }: List) -> Outcome<Vec<Listed>> {
    if !(1..=MAX_PAGE).contains(&limit) {
        return Err(refused(Code::BadRequest, format!("`limit` must be from 1 to {MAX_PAGE}")));
    }
    let parse = |cursor: &str| {
        let mut fields = cursor.splitn(3, '-');
        Some(((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?), fields.next()?.to_owned()))
    };
    let unparsed = || refused(Code::BadRequest, "`before` is not the `cursor` of a listed conversation");
    let before: Option<(Recency, String)> = before.map(|it| parse(&it).ok_or_else(unparsed)).transpose()?;
    let (mut entries, _) = read(&topic, check_folder(&folder)?).await?;
    entries
        .retain(|(leaf, it)| before.as_ref().is_none_or(|before| (it.recency, leaf) < (before.0, &before.1)));
    let (mut listed, mut left) = (Vec::new(), &entries[..]);
    while listed.len() < limit && !left.is_empty() {
        // Once some have turned out to be gone, many more may be.
        let count = if left.len() == entries.len() { limit } else { AT_ONCE };
        let (some, rest) = left.split_at(count.min(left.len()));
        let looks: Vec<_> = some.iter().map(|(leaf, entry)| look_up(&topic, &folder, leaf, entry)).collect();
        listed.extend(try_join_all(looks).await?.into_iter().flatten());
        left = rest;
    }
    listed.truncate(limit);
    Ok(listed)
}

async fn look_up(topic: &Topic, folder: &str, leaf: &str, entry: &Entry) -> Outcome<Option<Listed>> {
    let (name, (time, seq)) = (format!("{folder}{leaf}"), entry.recency);
    let start =
        Some(follow::Start::After(Position::new(entry.title.life, entry.title.seq.saturating_sub(1))));
    let page =
        topic.io.follow(topic.channel(&name), Follow { start, max_bytes: 1, ..Follow::default() }).await;
    if page.as_ref().is_err_and(|failure| matches!(failure.code(), Code::NoSuchChannel | Code::BadName)) {
        return Ok(None);
    }
    let title =
        match unless(&[Code::NotHeld, Code::BeyondEnd], page)?.and_then(|mut page| page.messages.pop()) {
            Some(message) => title_in(&Fields::of(&String::from_utf8_lossy(&message.body))),
            // The record has been trimmed, or the conversation has begun again. One that has lost its start has no title.
            None => {
                let loaded =
                    unless(&[Code::BadRequest], Conversation::loaded(topic, &name, Want::Last(0)).await)?;
                loaded.and_then(|it| it.transcript.summary.title)
            }
        };
    Ok(Some(Listed { name, title, updated_at: time, cursor: format!("{time}-{seq}-{leaf}") }))
}

/// Lists every conversation whose name begins so, and counts them.
pub async fn rebuild(topic: Topic, prefix: String) -> Outcome<usize> {
    async fn relist(topic: &Topic, name: &str) -> Outcome<bool> {
        let conversation = Conversation::loaded(topic, name, Want::Last(1)).await?;
        let (Some(title), Some(last)) =
            (conversation.title_position(), conversation.transcript.turns.values().next_back())
        else {
            return Ok(false);
        };
        add(topic, name, title, Some(last.created_at)).await.map(|()| true)
    }
    let channels = topic.io.channels(&topic.name, &prefix, false).await?;
    let names = channels.iter().filter_map(|channel| str::from_utf8(&channel.name).ok());
    let names: Vec<_> = names.filter(|name| name.contains('/') && check_conversation(name).is_ok()).collect();
    let mut count = 0;
    for some in names.chunks(AT_ONCE) {
        let work: Vec<_> = some.iter().map(|name| relist(&topic, name)).collect();
        count += try_join_all(work).await?.into_iter().filter(|&is_listed| is_listed).count();
    }
    Ok(count)
}
