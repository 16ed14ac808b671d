//! Applies a batch of lines. Each conversation's lines apply in their order, and many conversations at once.
//!
//! A turn that the conversation has is passed over, so a run that has failed is repeated. Another with its id is refused.
//! **A removal takes only imported turns,** since a follower may outlive a failover, after which the standby has the only
//! copy of what its users write. A follower's line that a later one has overtaken is [passed over](super::fence).

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use runnel_client_core::{Failure, Instant, Outcome};
use runnel_proto::name::DEFAULT;
use runnel_proto::wire::{ChannelInfo, GroupInfo};
use runnel_proto::{Code, Error};
use serde::{Deserialize, Serialize};

use super::fence;
use super::line::{self, Finished, Line};
use super::records::{Appender, committing};
use super::repeats::Strangers;
use crate::conversation::index::{self, Listing};
use crate::conversation::{Conversation, GONE, Want, removal};
use crate::feed::Feed;
use crate::io::{outgoing, refused, unless};
use crate::json::Object;
use crate::topic::Topic;
use crate::transcript::{Cutoff, Cuts, Hashes, Place, Turn};
use crate::watched::lock;

/// A conversation takes three round trips, so this many keep a distant cluster busy.
const AT_ONCE: usize = 512;
/// How often to look whether a worker has let go of a conversation whose turns have ended.
const HOLDER_POLL: Duration = Duration::from_millis(20);
/// A quota of bytes bounds an append's size, and only its refusal tells of that. Appends then shrink, down to this.
const LEAST_ROOM: usize = 512;

#[derive(Deserialize)]
pub struct Import {
    lines: String,
    /// The number of the first of them.
    first_line: u64,
}

#[derive(Default, Serialize)]
pub struct Imported {
    /// The turns that this call has stored, and those that were there.
    stored: usize,
    repeated: usize,
    /// The lines that have trimmed or deleted something, and those that would have taken a turn which was not imported.
    removed: usize,
    spared: usize,
}

/// The import of one conversation's lines.
struct Run {
    conversation: Conversation,
    counts: Imported,
    /// The number of the first line that may not have been applied.
    line: u64,
    /// That of the lines which are being applied, if they are a follower's.
    place: Option<Place>,
    listing: Option<Listing>,
    has_written: bool,
    /// It stops waiting for a holder, and losing races, at this time.
    deadline: Instant,
}

/// A failure names the first line that may not have been applied. All before that have been.
pub async fn import(topic: Topic, Import { lines, first_line }: Import) -> Outcome<Imported> {
    let (mut by_name, mut failures) =
        (BTreeMap::<String, Vec<(u64, Option<Place>, Line)>>::new(), BTreeMap::new());
    for (text, number) in lines.split('\n').zip(first_line..) {
        match line::parse(text, topic.io.time()) {
            Ok(Some((name, place, line))) => by_name.entry(name).or_default().push((number, place, line)),
            Ok(None) => {}
            Err(failure) => {
                failures.insert(number, failure);
                break;
            }
        }
    }
    let topic = &topic;
    let runs = by_name.into_iter().map(|(name, lines)| async move {
        let (conversation, counts, deadline) =
            (Conversation::new(topic, &name), Imported::default(), topic.io.deadline());
        let mut run =
            Run { conversation, counts, line: 0, place: None, listing: None, has_written: false, deadline };
        let failure = run.apply(&lines).await.err().map(|failure| (run.line, failure));
        (run.counts, run.listing.map(|listing| (name, listing, run.has_written)), failure)
    });
    let (mut runs, mut all, mut listings) =
        (stream::iter(runs).buffer_unordered(AT_ONCE), Imported::default(), Vec::new());
    while let Some((Imported { stored, repeated, removed, spared }, listing, failure)) = runs.next().await {
        (all.stored, all.repeated) = (all.stored + stored, all.repeated + repeated);
        (all.removed, all.spared) = (all.removed + removed, all.spared + spared);
        listings.extend(listing);
        failures.extend(failure);
    }
    if let Err(failure) = index::add_all(topic, listings).await {
        failures.entry(first_line).or_insert(failure);
    }
    let Some((number, failure)) = failures.pop_first() else { return Ok(all) };
    let error =
        Error { message: format!("line {number}: {}", failure.error().message), ..failure.error().clone() };
    Err(if matches!(failure, Failure::Refused(_)) {
        Failure::Refused(error)
    } else {
        Failure::Unknown(error)
    })
}

/// The first turn that has a different turn's id, and would be lost as its repeat, with a field in which it differs.
fn first_clash(turns: &[(u64, &Finished)]) -> Option<(usize, &'static str)> {
    let mut by_id = BTreeMap::new();
    turns.iter().enumerate().find_map(|(index, &(_, turn))| match by_id.entry(&turn.id) {
        Entry::Vacant(entry) => {
            entry.insert(turn);
            None
        }
        Entry::Occupied(earlier) => Some((index, turn.beyond(earlier.get())?)),
    })
}

fn workers(info: &ChannelInfo) -> Option<&GroupInfo> {
    info.groups.iter().find(|group| group.name == DEFAULT)
}

impl Conversation {
    /// Whether an append that commits itself would keep workers away, and pass nothing that they owe.
    fn is_at_rest(&self, info: &ChannelInfo) -> bool {
        info.last.unwrap_or_default() == self.transcript.position
            && workers(info).is_none_or(|group| group.unread == 0 && group.holder.is_none())
    }

    /// A table's rows mix their conversations, so each batch comes back to many. This spares it their loads.
    fn note_import_end(&mut self) {
        if self.transcript.current().is_none() {
            self.transcript.forget_finished();
            let key = (self.topic.name.clone(), self.name.clone());
            lock(&self.topic.registry).import_ends.remember(key, &self.transcript, self.generation);
        }
    }

    /// Takes the noted end if an inspect confirms it, and shows that no turn is owed a report. Gives that inspect.
    async fn resume_import(&mut self) -> Outcome<Option<Box<ChannelInfo>>> {
        let key = (self.topic.name.clone(), self.name.clone());
        let Some(noted) = lock(&self.topic.registry).import_ends.forget(&key) else { return Ok(None) };
        let info = self.topic.io.inspect(self.channel()).await?;
        (self.transcript, self.generation) = (noted.transcript, noted.generation);
        Ok((info.generation == self.generation && self.is_at_rest(&info)).then_some(info))
    }

    /// The turn that an import has stored only in part. A turn that is sent stays uncommitted until it has ended.
    fn half_imported(&self, info: &ChannelInfo) -> Option<&Turn> {
        self.transcript
            .current()
            .filter(|_| self.is_at_rest(info) && self.transcript.unfinished().count() == 1)
    }
}

impl Run {
    async fn apply(&mut self, lines: &[(u64, Option<Place>, Line)]) -> Outcome<()> {
        for some in
            lines.chunk_by(|a, b| a.1 == b.1 && matches!((&a.2, &b.2), (Line::Turn(_), Line::Turn(_))))
        {
            (self.line, self.place, self.deadline) =
                (some[0].0, some[0].1, self.conversation.topic.io.deadline());
            match &some[0].2 {
                Line::Deleted => self.remove(None).await?,
                Line::Trimmed(id, created_at) => self.remove(Some((id, *created_at))).await?,
                Line::Turn(_) => {
                    let turns = Vec::from_iter(some.iter().filter_map(|(number, _, line)| match line {
                        Line::Turn(turn) => Some((*number, &**turn)),
                        _ => None,
                    }));
                    self.store_distinct(&turns).await?;
                }
            }
        }
        Ok(())
    }

    async fn store_distinct(&mut self, mut left: &[(u64, &Finished)]) -> Outcome<()> {
        while !left.is_empty() {
            let (clash, before) = (first_clash(left), self.counts.stored);
            let turns;
            (turns, left) = left.split_at(clash.map_or(left.len(), |it| it.0));
            self.store(turns).await?;
            self.counts.repeated += turns.len().saturating_sub(self.counts.stored - before);
            let Some(&(number, Finished { id, .. })) = left.first() else { break };
            self.line = number;
            // The earlier line may have left any other field to the import, so the stored turn decides.
            if let Some((_, field @ ("content" | "text"))) = clash {
                let why = format!("an earlier line has the id {id:?}, and differs in `{field}`");
                return Err(refused(Code::BadRequest, why));
            }
        }
        Ok(())
    }

    async fn load(&mut self, want: Want) -> Outcome<Box<ChannelInfo>> {
        let Conversation { topic, name, .. } = &self.conversation;
        if topic.io.now() > self.deadline {
            return Err(refused(
                Code::NotAvailable,
                format!("others keep holding or changing the conversation {name:?}"),
            ));
        }
        if let Want::Last(0) = want
            && let Some(info) = self.conversation.resume_import().await?
        {
            return Ok(info);
        }
        self.conversation.load_afresh(want).await
    }

    /// Takes one step towards [rest](Conversation::is_at_rest). No turn may be unfinished.
    async fn settle(&self, info: &ChannelInfo) -> Outcome<()> {
        let conversation = &self.conversation;
        if workers(info).is_none_or(|group| group.holder.is_some() || group.unread == 0) {
            conversation.topic.io.sleep(HOLDER_POLL).await;
            return Ok(());
        }
        if let Some(feed) = Feed::of(&conversation.topic).await? {
            feed.report(conversation, conversation.committed(), 0).await?;
            feed.report_trim(conversation, conversation.committed()).await?;
        }
        let commit = committing(Vec::new(), conversation.transcript.position);
        unless(&[Code::WrongPosition], conversation.append(commit).await).map(drop)
    }

    async fn store(&mut self, turns: &[(u64, &Finished)]) -> Outcome<()> {
        let most = self.conversation.topic.max_record_bytes().await?;
        let mut room = most;
        loop {
            match self.try_to_store(turns, most, room).await {
                Ok(true) => {
                    self.conversation.note_import_end();
                    return Ok(());
                }
                Ok(false) => {}
                Err(failure) if failure.code() == Code::WrongPosition || GONE.contains(&failure.code()) => {}
                Err(failure) if failure.code() == Code::MessageTooLarge && room > LEAST_ROOM => room /= 2,
                Err(failure) => return Err(failure),
            }
        }
    }

    /// Says whether it is done.
    async fn try_to_store(&mut self, turns: &[(u64, &Finished)], most: usize, room: usize) -> Outcome<bool> {
        let info = self.load(Want::Last(0)).await?;
        let conversation = &self.conversation;
        if conversation.has_passed(self.place).await? {
            return self.drop_if_empty().await.map(|()| true);
        }
        self.listing = conversation.listing();
        let archives = conversation.archives_before(u64::MAX).await?;
        let mut known =
            Hashes::set_of(archives.iter().map(|it| &it.ids).chain([&conversation.transcript.summary.ids]));
        let repeats = turns.iter().map(|&(_, turn)| (&*turn.id, turn));
        let repeats = BTreeMap::from_iter(repeats.filter(|(id, _)| known.contains(&Hashes::of(id))));
        let Strangers { differing, dropped } = conversation.strangers(repeats, &archives).await?;
        let half = conversation.half_imported(&info).map(|turn| turn.id.clone());
        half.as_deref().iter().chain(&dropped).for_each(|id| _ = known.remove(&Hashes::of(id)));
        let (mut missing, mut refusal) = (Vec::new(), None);
        for &(number, turn) in turns {
            if let Some(field) = differing.get(&*turn.id) {
                let why = format!("a stored turn has the id {:?}, and differs in `{field}`", turn.id);
                refusal = Some((number, why));
                break;
            }
            if known.contains(&Hashes::of(&turn.id)) {
                continue;
            }
            if let Some(previous) = turn.follows.as_ref().filter(|it| !known.contains(&Hashes::of(it))) {
                refusal =
                    Some((number, format!("it follows the turn {previous:?}, which the conversation lacks")));
                break;
            }
            let parent = turn.parent.as_ref().and_then(Option::as_ref).filter(|_| !turn.may_lack_parent);
            if let Some(parent) = parent.filter(|parent| !known.contains(&Hashes::of(parent))) {
                refusal =
                    Some((number, format!("the parent {parent:?} is no earlier turn of the conversation")));
                break;
            }
            known.insert(Hashes::of(&turn.id));
            missing.push((number, turn));
        }
        let title = if refusal.is_none() { self.new_title(turns, &missing).await? } else { None };
        if !missing.is_empty() || title.is_some() {
            self.line = missing.first().map_or(self.line, |it| it.0);
            let is_resumed = half.as_ref() == missing.first().map(|it| &it.1.id);
            if conversation.transcript.current().is_some() && !(half.is_some() && is_resumed) {
                let why = format!("the conversation {:?} has an unfinished turn", conversation.name);
                return Err(refused(Code::NotAvailable, why));
            }
            // Late lines may have created the conversation since the line that says where it begins.
            let begins = missing.first().is_some_and(|it| it.1.follows.is_none()) && self.counts.spared == 0;
            let summary = &conversation.transcript.summary;
            if begins && summary.count > 0 && summary.place.zip(self.place).is_some_and(|(a, b)| a != b) {
                let why =
                    format!("another follower has just written to the conversation {:?}", conversation.name);
                return Err(refused(Code::NotAvailable, why));
            }
            if !conversation.is_at_rest(&info) {
                return self.settle(&info).await.map(|()| false);
            }
            if self.place.is_some() && info.last.is_none() {
                let not_after = info.time + fence::CREATION_WINDOW;
                self.mark(None, not_after).await?;
                if self.conversation.has_passed(self.place).await? {
                    return self.drop_if_empty().await.map(|()| true);
                }
            }
            self.write(&missing, &dropped, title, most, room).await?;
        }
        let Some((number, why)) = refusal else { return Ok(true) };
        self.line = number;
        Err(refused(Code::BadRequest, why))
    }

    /// Gives a conversation that is at rest a place, or creates an empty one.
    async fn mark(&mut self, place: Option<Place>, not_after: u64) -> Outcome<()> {
        let mut appender = Appender::new(&mut self.conversation, usize::MAX, usize::MAX);
        appender.not_after = not_after;
        appender.add(vec![fence::record_of(place)]).await?;
        appender.flush().await
    }

    /// Deletes a conversation that was created for lines which have turned out to be late.
    async fn drop_if_empty(&self) -> Outcome<()> {
        let Conversation { topic, name, transcript, .. } = &self.conversation;
        if transcript.position.seq == 1 && transcript.summary.count == 0 {
            removal::delete_conversation(topic, name, Some(transcript.position)).await?;
        }
        Ok(())
    }

    /// A repeated line does not undo a later rename.
    async fn new_title(
        &self,
        turns: &[(u64, &Finished)],
        missing: &[(u64, &Finished)],
    ) -> Outcome<Option<String>> {
        let latest = |turns: &[(u64, &Finished)]| turns.iter().rev().find_map(|it| it.1.title.clone());
        let Some(any) = latest(turns) else { return Ok(None) };
        Ok(match self.conversation.renamed_to().await? {
            None => Some(any),
            Some(present) => latest(missing).filter(|title| *title != present),
        })
    }

    async fn write(
        &mut self,
        turns: &[(u64, &Finished)],
        dropped: &BTreeSet<&str>,
        title: Option<String>,
        most: usize,
        room: usize,
    ) -> Outcome<()> {
        let place = self.place.filter(|&it| self.conversation.transcript.summary.place != Some(it));
        let mut appender = Appender::new(&mut self.conversation, most, room);
        let writing = async {
            appender.add(Vec::from_iter(place.map(|it| fence::record_of(Some(it))))).await?;
            let mut title = title.map(|title| outgoing(Object::of_type("title").with("title", title)));
            for (index, (_, turn)) in turns.iter().enumerate() {
                let title = title.take_if(|_| index + 1 == turns.len());
                appender.add_turn(turn, title, dropped.contains(&*turn.id)).await?;
            }
            appender.add(Vec::from_iter(title)).await?;
            appender.flush().await
        };
        let (outcome, stored) = (writing.await, appender.stored_turns);
        (self.counts.stored, self.has_written) = (self.counts.stored + stored, true);
        self.line = turns.get(stored).map_or(self.line, |it| it.0);
        if stored > 0 {
            self.deadline = self.conversation.topic.io.deadline();
        }
        if outcome.is_err() && stored > 0 {
            self.conversation.load_afresh(Want::Last(0)).await?;
        }
        if outcome.is_ok() || stored > 0 {
            self.listing = self.conversation.listing();
        }
        outcome
    }

    /// Removes the turns before the one with this id and this `created_at`, or all if there is no such turn.
    async fn remove(&mut self, oldest: Option<(&str, u64)>) -> Outcome<()> {
        let mut is_buried = self.place.is_none();
        loop {
            let step = self.try_to_remove(oldest, &mut is_buried).await;
            if unless(&[Code::WrongPosition], unless(GONE, step))?.flatten() == Some(true) {
                return Ok(());
            }
        }
    }

    /// Says whether it is done. Its first change to the conversation requires the position at which it has read that.
    async fn try_to_remove(&mut self, oldest: Option<(&str, u64)>, is_buried: &mut bool) -> Outcome<bool> {
        let info = self.load(Want::All).await?;
        let conversation = &self.conversation;
        let Conversation { topic, name, transcript, .. } = conversation;
        let places = transcript.summary.place.zip(self.place);
        let places = places.map(|(stored, own)| (stored.beside(own, topic.io.time()), own));
        let is_replaced = places.is_some_and(|(stored, own)| stored.is_of_another_life(own));
        let mut turns = transcript.turns.values();
        let kept = turns.clone().find(|turn| !is_replaced && Some((&*turn.id, turn.created_at)) == oldest);
        let (kept, half) = (kept.map(|turn| turn.seq), conversation.half_imported(&info));
        // A late trim of the same life takes only what the source has lost too.
        let is_late = match places {
            Some((stored, own)) if oldest.is_some() => own.is_before(stored) || own == stored,
            Some((stored, own)) => !stored.is_before(own),
            None => transcript.position.life != 0 && conversation.has_passed(self.place).await?,
        };
        if is_late && kept.is_none() || oldest.is_some() && transcript.position.life == 0 {
            return Ok(true);
        } else if kept.is_some() && kept == transcript.turns.keys().next().copied() {
            // The broker drops a trim's records only once they are committed, and a standby may have no worker.
            let is_owed = transcript.summary.trim.is_some_and(|trim| trim.seq > conversation.committed());
            if !is_owed || transcript.current().is_some() {
                return Ok(true);
            }
            self.settle(&info).await?;
        } else if turns.any(|turn| !turn.is_imported && half.is_none_or(|half| half.seq != turn.seq)) {
            self.counts.spared += 1;
            return Ok(true);
        } else if kept.is_some() && self.place.is_some() && !is_late {
            match conversation.is_at_rest(&info) {
                true => self.mark(self.place, 0).await?,
                false => self.settle(&info).await?,
            }
        } else if let Some(kept) = kept {
            let trimmed = conversation.trim(Cuts::new(Cutoff::Before(kept), transcript)).await?;
            self.counts.removed += usize::from(trimmed.turns > 0);
            return Ok(trimmed.turns == 0);
        } else if let Some(place) = self.place.filter(|_| !*is_buried) {
            match fence::bury(topic, name, place).await {
                // This makes room for the tombstone, after which the conversation is looked for again.
                Err(failure) if failure.code() == Code::TooManyChannels && transcript.position.life != 0 => {
                    removal::delete_conversation(topic, name, Some(transcript.position)).await?;
                    (self.listing, self.counts.removed) = (None, self.counts.removed + 1);
                }
                outcome => *is_buried = outcome.map(|()| true)?,
            }
        } else {
            if transcript.position.life != 0 {
                removal::delete_conversation(topic, name, Some(transcript.position)).await?;
                (self.listing, self.counts.removed) = (None, self.counts.removed + 1);
            }
            // An earlier deletion may have failed before this.
            return index::unlist(topic, name).await.map(|()| true);
        }
        Ok(false)
    }
}
