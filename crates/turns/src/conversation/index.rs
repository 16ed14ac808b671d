//! The list of a folder's conversations. A conversation's folder is its name up to the last slash, such as a user.
//!
//! Each folder has an index, which is a channel beside its conversations. Every message adds an entry, which is
//! committed in the same append, so no worker is lent the index. Entries merge by taking the greater values, so their
//! order does not matter, and a compaction can repeat them all and trim what it has read.
//!
//! An entry has no title, only the position of the record that has it. Reading that record also shows whether the
//! conversation still exists, and no user's words outlast it in the index.
//!
//! Nor do names. Whoever writes a name looks for its conversation afterwards, and a deletion
//! reads the index after its conversation has gone. So whichever comes second takes the name out.
//!
//! An index expires like any channel, and a conversation can outlive it, as while a turn waits. So a list trusts an index
//! only if it is marked `complete`. Otherwise it asks every shard, adds what is missing, and sets that mark.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::future::{OptionFuture, ok, ready, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use runnel_client_core::{ANY_GENERATION, Operation, Outcome};
use runnel_proto::name::TURNS_INDEX;
use runnel_proto::wire::append::Mode;
use runnel_proto::wire::{Append, ChannelInfo, Effects, Empty, Follow, effects, follow};
use runnel_proto::{Code, Position};
use serde::{Deserialize, Serialize};

use super::removal::delete_channel;
use super::transfer::fence::TOMBSTONES;
use super::writes::MAX_RACES;
use super::{Conversation, GONE, Want, memory};
use crate::io::{outgoing, refused, unless};
use crate::json::{Fields, Object, encode};
use crate::patience::{Patience, is_setback};
use crate::topic::{Topic, check_conversation};
use crate::transcript::title_in;

const COMPACT_EVERY: u64 = 256;
/// An index is compacted that much less often for each so many bytes that it has, which bounds the cost of a message.
const COMPACTED_BYTES: u64 = 512 << 10;
/// An index that is in use is also compacted after so many milliseconds, or after the topic's `idle` if that is shorter.
const COMPACT_AFTER: u64 = 86_400_000;
const MAX_PAGE: usize = 1_000;
/// How many conversations are read or deleted at once.
pub const AT_ONCE: usize = 64;
/// A message is stored already, so its sender and its worker wait no longer than this for the entry.
pub const PATIENCE: Duration = Duration::from_secs(1);
/// A deletion waits this long for a quota that refuses its index's compaction, which is mostly enough for a rate.
const QUOTA_PATIENCE: Duration = Duration::from_secs(1);
/// A topic can stay at a limit for long, so the tries at an entry come to be this far apart.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// An import lists its conversations in records of at most this size, and in so many folders at once.
const ADDED_BYTES: usize = 16 << 10;
const ADDED_AT_ONCE: usize = 256;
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

#[derive(Default)]
struct Index {
    entries: BTreeMap<String, Entry>,
    /// The last record that has been read.
    end: Option<Position>,
    /// That of `end`.
    generation: Option<u64>,
    /// Whether it has every conversation that was there before it began.
    is_complete: bool,
}

impl Index {
    fn note(&mut self, leaf: String, title: Position, recency: Recency) {
        let entry = self.entries.entry(leaf).or_default();
        (entry.title, entry.recency) = (entry.title.max(title), entry.recency.max(recency));
    }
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

fn committing(entries: &[String], is_complete: bool, trim_through: Option<Position>) -> Append {
    let record = Object::of_type("listed").with_raw("entries", &["[", &entries.join(","), "]"]);
    let record = record.with_flag("complete", is_complete);
    let effects = Some(Effects { group: Some(effects::Group::Commit(Empty {})), trim_through });
    Append { messages: vec![outgoing(record)], effects, ..Append::default() }
}

impl Conversation {
    pub fn title_position(&self) -> Option<Position> {
        let seq = self.transcript.summary.title_seq;
        (seq != 0).then(|| Position::new(self.transcript.position.life, seq))
    }

    /// What its folder's index should say of it, if it has a folder and a message.
    pub fn listing(&self) -> Option<Listing> {
        let last = self.transcript.turns.values().next_back();
        let time = last.map_or(self.transcript.summary.last_time, |turn| turn.created_at);
        (time != 0 && self.name.contains('/')).then_some(Listing { title: self.title_position()?, time })
    }
}

#[derive(Clone, Copy, PartialEq)]
pub struct Listing {
    pub title: Position,
    /// That of the latest message.
    pub time: u64,
}

impl Listing {
    /// Safe to repeat, at any time.
    pub async fn write(self, topic: &Topic, name: &str) -> Outcome<()> {
        add(topic, name, self.title, Some(self.time)).await?;
        unlist_if_gone(topic, name).await
    }

    /// Writes it in the background, however long the index is out of reach. Gives what tells of the end.
    /// It writes nothing if `by_sender` says that the entry is stored.
    pub fn keep_writing(
        self,
        topic: &Topic,
        name: &str,
        by_sender: Option<memory::Listed>,
    ) -> oneshot::Receiver<()> {
        let (own, name, (done, listed)) = (topic.in_background(), name.to_owned(), oneshot::channel());
        topic.io.spawn(async move {
            let mut pause = PATIENCE / 2;
            let is_stored = OptionFuture::from(by_sender).await == Some(Ok(()));
            while !is_stored && let Err(failure) = self.write(&own, &name).await {
                tracing::warn!("could not list the conversation {name:?}: {failure}");
                if !is_setback(&failure) {
                    break;
                }
                pause = if failure.error().is_transient() { PATIENCE } else { LONGEST_PAUSE.min(2 * pause) };
                own.io.sleep(pause).await;
                if matches!(exists(&own, &name).await, Ok(false)) {
                    break;
                }
            }
            _ = done.send(());
        });
        listed
    }
}

async fn unlist_if_gone(topic: &Topic, name: &str) -> Outcome<()> {
    if !name.contains('/') || exists(topic, name).await? { Ok(()) } else { unlist(topic, name).await }
}

/// Lists a message for its sender, by default with the present time. `before` is what the sender had read.
/// `done` gets a value if that has left nothing for a worker to do.
pub async fn touch(
    before: &Conversation,
    title: Position,
    time: Option<u64>,
    done: Option<oneshot::Sender<()>>,
) {
    let Conversation { topic, name, transcript, .. } = before;
    let late = Listing { title, time: time.unwrap_or_else(|| topic.io.time()) };
    // An entry that came much later would give the message a wrong time.
    let io = topic.io.ending_by(topic.io.deadline().min(topic.io.now() + PATIENCE));
    match add(&Topic { io, ..topic.clone() }, name, title, time).await {
        Ok(()) => {
            let (own, name) = (topic.in_background(), name.clone());
            topic.io.spawn(async move {
                if let (Ok(()), Some(done)) = (unlist_if_gone(&own, &name).await, done) {
                    _ = done.send(());
                }
            });
        }
        // Its worker lists it too, but behind an unfinished turn that may take days.
        Err(failure) if is_setback(&failure) && transcript.current().is_some() => {
            drop(late.keep_writing(topic, name, None))
        }
        Err(_) => {}
    }
}

async fn add(topic: &Topic, name: &str, title: Position, time: Option<u64>) -> Outcome<()> {
    let Some((folder, leaf)) = name.rsplit_once('/') else { return Ok(()) };
    let entry: Stored = (leaf.into(), title.life, title.seq, time.map(|time| (time, 0)));
    append(topic, folder, committing(&[encode(entry)], false, None)).await
}

/// Lists many conversations, with one append for each folder. Those that are not marked as changed are looked up first,
/// and left as they are if their entries are current.
pub async fn add_all(topic: &Topic, listings: Vec<(String, Listing, bool)>) -> Outcome<()> {
    let mut folders = BTreeMap::<String, Vec<_>>::new();
    for (name, listing, has_changed) in listings {
        if let Some((folder, leaf)) = name.rsplit_once('/') {
            folders.entry(folder.into()).or_default().push((leaf.to_owned(), listing, has_changed));
        }
    }
    let writes = folders.into_iter().map(|(folder, mut listings)| async move {
        if listings.iter().any(|(_, _, has_changed)| !has_changed) {
            let entries = read(topic, &folder).await?.entries;
            listings.retain(|(leaf, listing, _)| {
                entries.get(leaf).is_none_or(|it| it.title < listing.title || it.recency.0 < listing.time)
            });
        }
        let entry = |(leaf, it, _): &(String, Listing, bool)| {
            encode((leaf, it.title.life, it.title.seq, (it.time, 0)))
        };
        let entries = Vec::from_iter(listings.iter().map(entry));
        let room = topic.max_record_bytes().await?.min(ADDED_BYTES).saturating_sub(RECORD_OVERHEAD);
        for some in entries.chunks((room / entries.iter().map(|it| it.len() + 1).fold(1, usize::max)).max(1))
        {
            append(topic, &folder, committing(some, false, None)).await?;
        }
        let gone = absent(topic, &folder, listings.into_iter().map(|it| it.0).collect()).await?;
        if gone.is_empty() { Ok(()) } else { compact(topic, &folder, gone).await }
    });
    stream::iter(writes).buffer_unordered(ADDED_AT_ONCE).try_collect().await
}

async fn append(topic: &Topic, folder: &str, append: Append) -> Outcome<()> {
    let seq = topic.io.append(topic.channel(&index_of(folder)), append).await?.end.unwrap_or_default().seq;
    if seq.is_multiple_of(COMPACT_EVERY) {
        let (own, folder) = (topic.in_background(), folder.to_owned());
        topic.io.spawn(async move {
            if let Ok(info) = own.io.inspect(own.channel(&index_of(&folder))).await
                && (seq / COMPACT_EVERY)
                    .is_multiple_of((1 + info.history_bytes / COMPACTED_BYTES).next_power_of_two())
            {
                _ = compact(&own, &folder, BTreeSet::new()).await;
            }
        });
    }
    Ok(())
}

/// Takes expired names out of a folder that has few messages. Each conversation looks once in a period: `previous` is
/// the time of its message before this one. Workers do this, since not every sender can.
pub async fn compact_if_old(topic: &Topic, name: &str, previous: u64) -> Outcome<()> {
    let cluster = topic.io.cluster(Operation::Ready).await?;
    let period =
        cluster.topic(topic.name.as_bytes()).map_or(COMPACT_AFTER, |it| it.idle.clamp(1, COMPACT_AFTER));
    let now = topic.io.time();
    if let Some((folder, _)) = name.rsplit_once('/').filter(|_| previous / period != now / period) {
        let oldest = Follow { max_bytes: 1, ..Follow::default() };
        let page = topic.io.follow(topic.channel(&index_of(folder)), oldest).await?;
        if page.messages.first().is_some_and(|message| message.time + period < now) {
            compact(topic, folder, BTreeSet::new()).await?;
        }
    }
    Ok(())
}

fn index_of(folder: &str) -> String {
    format!("{folder}{TURNS_INDEX}")
}

async fn read(topic: &Topic, folder: &str) -> Outcome<Index> {
    let mut index = Index::default();
    loop {
        let follow = Follow {
            start: index.end.map(follow::Start::After),
            generation: index.generation,
            ..Follow::default()
        };
        let Some(page) = unless(GONE, topic.io.follow(topic.channel(&index_of(folder)), follow).await)?
        else {
            if std::mem::take(&mut index).end.is_some() { continue } else { return Ok(index) }
        };
        for message in &page.messages {
            let body = String::from_utf8_lossy(&message.body);
            let (record, own) = (Fields::of(&body), message.position.unwrap_or_default().seq);
            index.is_complete |= record.is_true("complete");
            for (leaf, life, seq, recency) in record.get::<Vec<Stored>>("entries").unwrap_or_default() {
                index.note(leaf, Position::new(life, seq), recency.unwrap_or((message.time, own)));
            }
        }
        (index.end, index.generation) = (Some(page.next_after()), Some(page.generation));
        if index.end >= page.end {
            return Ok(index);
        }
    }
}

/// Adds the conversations that an index lacks, and stores them and the mark in the background, if the token may.
async fn complete(topic: &Topic, folder: &str, index: &mut Index) -> Outcome<()> {
    let prefix = format!("{folder}/");
    let missing_leaf = |channel: ChannelInfo| {
        let name = str::from_utf8(&channel.name).ok().filter(|name| check_conversation(name).is_ok())?;
        let leaf = name.strip_prefix(&prefix).filter(|leaf| !leaf.contains('/'))?;
        // A rename's entry has no time.
        index.entries.get(leaf).is_none_or(|entry| entry.recency.0 == 0).then(|| leaf.to_owned())
    };
    let leaves = topic.io.pick_channels(&topic.name, &prefix, false, missing_leaf).await?;
    let looks = leaves.into_iter().map(|leaf| async move {
        let loaded = Conversation::loaded(topic, &format!("{folder}/{leaf}"), Want::Last(1)).await;
        Ok(unless(&[Code::BadRequest], loaded)?.and_then(|it| it.listing()).map(|listing| (leaf, listing)))
    });
    let missing: Vec<_> =
        stream::iter(looks).buffer_unordered(AT_ONCE).try_filter_map(ok).try_collect().await?;
    for (leaf, listing) in &missing {
        index.note(leaf.clone(), listing.title, (listing.time, 0));
    }
    if !index.entries.is_empty() {
        let (own, folder, end) = (topic.in_background(), folder.to_owned(), index.end);
        // If this fails, the next list asks the shards again.
        topic.io.spawn(async move { _ = store_completion(&own, &folder, end, missing).await });
    }
    Ok(())
}

/// Marks only the index that was read through `end`, since another may lack what that one had.
async fn store_completion(
    topic: &Topic,
    folder: &str,
    end: Option<Position>,
    missing: Vec<(String, Listing)>,
) -> Outcome<()> {
    let writes = missing
        .into_iter()
        .map(|(leaf, listing)| async move { listing.write(topic, &format!("{folder}/{leaf}")).await });
    stream::iter(writes).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
    let Some(Position { life: expected_life, .. }) = end else { return Ok(()) };
    append(
        topic,
        folder,
        Append { mode: Mode::Existing.into(), expected_life, ..committing(&[], true, None) },
    )
    .await
}

async fn exists(topic: &Topic, name: &str) -> Outcome<bool> {
    let io = topic.io.ending_by(topic.io.deadline());
    let info = Patience::new(&io).repeat(|| io.inspect(topic.channel(name))).await;
    Ok(unless(&[Code::BadName], info)?.is_some_and(|info| info.exists))
}

/// Those of a folder's names that have no conversation.
async fn absent(topic: &Topic, folder: &str, leaves: Vec<String>) -> Outcome<BTreeSet<String>> {
    let looks = leaves
        .into_iter()
        .map(|leaf| async move { Ok((!exists(topic, &format!("{folder}/{leaf}")).await?).then_some(leaf)) });
    stream::iter(looks).buffer_unordered(AT_ONCE).try_filter_map(ok).try_collect().await
}

/// Takes a deleted conversation's name out of its folder's index.
pub async fn unlist(topic: &Topic, name: &str) -> Outcome<()> {
    let Some((folder, leaf)) = name.rsplit_once('/') else { return Ok(()) };
    let mut hasty = topic.clone();
    hasty.io.quota_deadline = Some(topic.io.now() + QUOTA_PATIENCE);
    let unlisted = match compact(&hasty, folder, [leaf.to_owned()].into()).await {
        // That needs no room, and the next list rebuilds it.
        Err(failure) if failure.code() == Code::QuotaExceeded => {
            delete_channel(topic, topic.channel(&index_of(folder))).await
        }
        outcome => outcome,
    };
    // No list shows the name any more. A token for this one conversation, or a full disk, leaves it to the next compaction.
    unless(&[Code::Forbidden, Code::DiskFull], unlisted).map(drop)
}

/// The next compaction makes up for one that fails.
fn compact_later(topic: &Topic, folder: &str, gone: BTreeSet<String>) {
    let (own, folder) = (topic.in_background(), folder.to_owned());
    topic.io.spawn(async move { _ = compact(&own, &folder, gone).await });
}

/// Rewrites the index without the names that have no conversation. If some are given, it does so only if it has any of them.
async fn compact(topic: &Topic, folder: &str, mut found_gone: BTreeSet<String>) -> Outcome<()> {
    loop {
        let mut index = read(topic, folder).await?;
        // One of them may have begun again.
        let listed = index.entries.keys().filter(|&leaf| found_gone.contains(leaf)).cloned().collect();
        let gone = absent(topic, folder, listed).await?;
        if gone.is_empty() && !found_gone.is_empty() {
            return Ok(());
        }
        index.entries.retain(|leaf, _| !gone.contains(leaf));
        if unless(&[Code::WrongPosition], unless(GONE, replace(topic, folder, &index).await))?
            .flatten()
            .is_none()
        {
            return Ok(());
        }
        let more = absent(topic, folder, index.entries.into_keys().collect()).await?;
        if more.is_empty() {
            return Ok(());
        }
        // Rivals that forgot a name could write it back for each other without end.
        found_gone.extend(more);
    }
}

#[derive(Serialize)]
pub struct Compacted {
    /// The compaction may have missed what went after this time.
    began: u64,
}

/// Takes the names of expired and deleted conversations out of every index of the topic, so that they can be erased.
pub async fn compact_all(topic: Topic) -> Outcome<Compacted> {
    let began = topic.io.inspect(topic.channel(TURNS_INDEX)).await.map(|info| info.time);
    let folder_of = |channel: ChannelInfo| {
        let folder = str::from_utf8(&channel.name).ok()?.strip_suffix(TURNS_INDEX)?;
        (!folder.starts_with(TOMBSTONES)).then(|| (folder.to_owned(), channel.last_cold.is_some()))
    };
    let (topic, folders) = (&topic, topic.io.pick_channels(&topic.name, "", false, folder_of).await?);
    // One folder's failure keeps no name in another. But while the bucket fails, each read from it takes seconds to be refused.
    let is_bucket_failing = &AtomicBool::new(false);
    let work = folders.into_iter().map(|(folder, is_cold)| async move {
        if is_cold && is_bucket_failing.load(Relaxed) {
            return Ok(());
        }
        drop_absent_names(topic, &folder).await.inspect_err(|failure| {
            is_bucket_failing.fetch_or(is_cold && failure.error().is_transient(), Relaxed);
        })
    });
    stream::iter(work).buffer_unordered(AT_ONCE).fold(Ok(()), |all, one| ready(all.and(one))).await?;
    Ok(Compacted { began: began? })
}

/// Takes the names that have no conversation out of a folder's index.
///
/// An index that a compaction would leave with such names is deleted, and the next list rebuilds it. A full disk refuses
/// a compaction, a trim spares what another group has yet to read, and an empty index still has its folder's name.
pub async fn drop_absent_names(topic: &Topic, folder: &str) -> Outcome<()> {
    let leaves: Vec<_> = read(topic, folder).await?.entries.into_keys().collect();
    let (count, gone) = (leaves.len(), absent(topic, folder, leaves).await?);
    if gone.len() < count {
        if gone.is_empty() {
            return Ok(());
        }
        unless(&[Code::DiskFull], compact(topic, folder, gone.clone()).await)?;
        if !read(topic, folder).await?.entries.keys().any(|leaf| gone.contains(leaf)) {
            return Ok(());
        }
    }
    delete_channel(topic, topic.channel(&index_of(folder))).await
}

/// Appends the entries, and trims the records that they were read from.
async fn replace(
    topic: &Topic,
    folder: &str,
    Index { entries, end, generation, is_complete }: &Index,
) -> Outcome<()> {
    let room = topic.max_record_bytes().await?.saturating_sub(RECORD_OVERHEAD);
    let all: Vec<_> =
        entries.iter().map(|(leaf, it)| encode((leaf, it.title.life, it.title.seq, it.recency))).collect();
    let mut left = &all[..];
    loop {
        let (mut count, mut bytes) = (0, 0);
        while count < left.len() && (count == 0 || bytes + left[count].len() < room) {
            (count, bytes) = (count + 1, bytes + left[count].len() + 1);
        }
        let append = committing(&left[..count], *is_complete, end.filter(|_| count == left.len()));
        topic
            .io
            .append(
                topic.channel(&index_of(folder)),
                Append {
                    mode: Mode::Existing.into(),
                    expected_life: end.unwrap_or_default().life,
                    expected_generation: *generation,
                    ..append
                },
            )
            .await?;
        left = &left[count..];
        if left.is_empty() {
            return Ok(());
        }
    }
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
    let mut index = read(&topic, check_folder(&folder)?).await?;
    if !index.is_complete {
        complete(&topic, check_folder(&folder)?, &mut index).await?;
    }
    let mut entries = Vec::from_iter(index.entries);
    entries.sort_unstable_by(|one, other| (other.1.recency, &other.0).cmp(&(one.1.recency, &one.0)));
    entries
        .retain(|(leaf, it)| before.as_ref().is_none_or(|before| (it.recency, leaf) < (before.0, &before.1)));
    let (mut listed, mut gone, mut left) = (Vec::new(), BTreeSet::new(), &entries[..]);
    while listed.len() < limit && !left.is_empty() {
        // Once some have turned out to be gone, many more may be.
        let count = if left.len() == entries.len() { limit } else { AT_ONCE };
        let (some, rest) = left.split_at(count.min(left.len()));
        let looks: Vec<_> = some.iter().map(|(leaf, entry)| look_up(&topic, &folder, leaf, entry)).collect();
        for (found, (leaf, _)) in try_join_all(looks).await?.into_iter().zip(some) {
            match found {
                Some(found) => listed.push(found),
                None => _ = gone.insert(leaf.clone()),
            }
        }
        left = rest;
    }
    if !gone.is_empty() {
        compact_later(&topic, check_folder(&folder)?, gone);
    }
    listed.truncate(limit);
    Ok(listed)
}

async fn look_up(topic: &Topic, folder: &str, leaf: &str, entry: &Entry) -> Outcome<Option<Listed>> {
    let (name, (time, seq)) = (format!("{folder}{leaf}"), entry.recency);
    let start =
        Some(follow::Start::After(Position::new(entry.title.life, entry.title.seq.saturating_sub(1))));
    let page = topic
        .io
        .follow(
            topic.channel(&name),
            Follow { start, generation: Some(ANY_GENERATION), max_bytes: 1, ..Follow::default() },
        )
        .await;
    if page.as_ref().is_err_and(|failure| matches!(failure.code(), Code::NoSuchChannel | Code::BadName)) {
        return Ok(None);
    }
    // The broker still gives a trimmed record that another group has yet to read.
    let cluster = topic.io.cluster(Operation::Ready).await?;
    let is_proof = cluster.topic(topic.name.as_bytes()).is_none_or(|topic| topic.groups.len() < 2);
    let mut races = 0;
    let title = match unless(&[Code::NotHeld, Code::BeyondEnd], page)?
        .and_then(|mut page| page.messages.pop())
        .filter(|_| is_proof)
    {
        Some(message) => title_in(&Fields::of(&String::from_utf8_lossy(&message.body))),
        // The record has been trimmed, or the conversation has begun again. One that has lost its start has no title.
        None => loop {
            let loaded =
                unless(&[Code::BadRequest], Conversation::loaded(topic, &name, Want::Last(0)).await)?;
            let Some(conversation) = loaded.filter(|it| it.title_position().is_some()) else { break None };
            match conversation.title().await {
                Err(failure) if GONE.contains(&failure.code()) && races < MAX_RACES => races += 1,
                title => break unless(GONE, title)?.flatten(),
            }
        },
    };
    Ok(Some(Listed { name, title, updated_at: time, cursor: format!("{time}-{seq}-{leaf}") }))
}

/// Says whether the conversation belongs in a list.
pub async fn relist(topic: &Topic, name: &str) -> Outcome<bool> {
    let conversation = Conversation::loaded(topic, name, Want::Last(1)).await?;
    let Some(listing) = conversation.listing() else { return Ok(false) };
    listing.write(topic, name).await.map(|()| true)
}

/// Lists every conversation whose name begins so, and counts them.
pub async fn rebuild(topic: Topic, prefix: String) -> Outcome<usize> {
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
