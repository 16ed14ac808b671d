//! Deleting conversations, and trimming their old turns.
//!
//! Each has one point of no return: a trim's record, a channel's deletion, or [with a feed](crate::feed::deletion) its
//! closing. Whatever could be refused is proved before it, and any failure after it is an unknown outcome.

use futures_util::future::try_join_all;
use runnel_client_core::{Channel, Operation, Outcome};
use runnel_proto::name::TURNS_INDEX;
use runnel_proto::wire::append::Mode;
use runnel_proto::wire::{Append, ChannelInfo, Effects, Message};
use runnel_proto::{Code, Position};

use super::index::{self, AT_ONCE, check_folder};
use super::load::SHORT_PAGE_BYTES;
use super::{Conversation, GONE, Want};
use crate::feed::Feed;
use crate::feed::deletion::Condition;
use crate::io::{outgoing, refused, unknown, unless};
use crate::json::Object;
use crate::topic::{Topic, check_conversation};
use crate::transcript::{Checkpoint, Cutoff, Cuts, Hashes, Transcript};

/// What a hash takes of an `ids` record, with its share of the other fields.
const ARCHIVED_ID_BYTES: usize = 12;

pub(super) async fn delete_channel(topic: &Topic, channel: Channel) -> Outcome<()> {
    unless(&[Code::NoSuchChannel], topic.io.call(Operation::Delete { channel, force: true }).await).map(drop)
}

/// Is refused unless the client may delete the channels whose names start so. No channel ends at the position that it names.
async fn prove_right(topic: &Topic, topic_name: &str, prefix: &str) -> Outcome<()> {
    let channel = Channel::new(prefix.to_owned()).in_topic(topic_name.to_owned());
    let trial = topic.io.call(Operation::DeleteIfEndsAt(channel, Position::default()));
    unless(&[Code::NoSuchChannel, Code::WrongPosition], trial.await).map(drop)
}

/// With `end`, it is refused with `WRONG_POSITION` if the conversation ends elsewhere.
pub(super) async fn delete_conversation(topic: &Topic, name: &str, end: Option<Position>) -> Outcome<()> {
    let plainly = async || match end {
        Some(end) => {
            let deletion = topic.io.call(Operation::DeleteIfEndsAt(topic.channel(name), end));
            unless(&[Code::NoSuchChannel], deletion.await).map(drop)
        }
        None => delete_channel(topic, topic.channel(name)).await,
    };
    if Feed::of(topic).await?.is_none() {
        if unless(&[Code::BadRequest], plainly().await)?.is_some() {
            return Ok(());
        }
        // The broker may know of a feed that this client has yet to hear of.
        topic.io.cluster(Operation::Describe).await?;
    }
    match Feed::of(topic).await? {
        Some(feed) => feed.delete(name, end.map_or(Condition::None, Condition::EndsAt)).await.map(drop),
        None => plainly().await,
    }
}

async fn delete_listed(topic: &Topic, topic_name: &str, channels: &[ChannelInfo]) -> Outcome<()> {
    for some in channels.chunks(AT_ONCE) {
        let channel = |info: &ChannelInfo| Channel::new(info.name.clone()).in_topic(topic_name.to_owned());
        let deletions: Vec<_> = some.iter().map(|info| delete_channel(topic, channel(info))).collect();
        try_join_all(deletions).await?;
    }
    Ok(())
}

pub async fn delete(topic: Topic, name: String) -> Outcome<()> {
    check_conversation(&name)?;
    // The outputs are listed first, so that those of a new conversation with this name are spared.
    let mut outputs = topic.io.channels(&topic.outputs, &format!("{name}/"), false).await?;
    outputs.retain(|output| Topic::parse_output(&output.name).is_some_and(|(owner, _)| owner == name));
    if !outputs.is_empty() {
        prove_right(&topic, &topic.outputs, &format!("{name}/")).await?;
    }
    delete_conversation(&topic, &name, None).await?;
    delete_listed(&topic, &topic.outputs, &outputs).await.map_err(unknown)?;
    index::unlist(&topic, &name).await.map_err(unknown)
}

/// Asks every shard, and so does not depend on an index. Counts the conversations.
pub async fn delete_all(topic: Topic, folder: String) -> Outcome<usize> {
    check_folder(&folder)?;
    let mut outputs = topic.io.channels(&topic.outputs, &folder, false).await?;
    outputs.retain(|output| {
        Topic::parse_output(&output.name).is_some_and(|(owner, _)| owner.starts_with(&folder))
    });
    let channels = topic.io.channels(&topic.name, &folder, false).await?;
    let (indexes, conversations): (Vec<_>, Vec<_>) =
        channels.into_iter().partition(|channel| channel.name.ends_with(TURNS_INDEX.as_bytes()));
    if !outputs.is_empty() {
        prove_right(&topic, &topic.outputs, &folder).await?;
    }
    if !(conversations.is_empty() && indexes.is_empty()) {
        prove_right(&topic, &topic.name, &folder).await?;
    }
    if let Some(feed) = Feed::of(&topic).await?.filter(|_| !conversations.is_empty()) {
        feed.for_removal(&folder).prove(&folder).await?;
    }
    let deletions = async {
        for some in conversations.chunks(AT_ONCE) {
            let names = Vec::from_iter(some.iter().map(|info| String::from_utf8_lossy(&info.name)));
            try_join_all(Vec::from_iter(names.iter().map(|name| delete_conversation(&topic, name, None))))
                .await?;
        }
        delete_listed(&topic, &topic.outputs, &outputs).await?;
        delete_listed(&topic, &topic.name, &indexes).await?;
        // A conversation that has begun meanwhile has just lost its entry.
        unless(&[Code::Forbidden, Code::DiskFull], index::rebuild(topic.clone(), folder).await)
    };
    deletions.await.map_err(unknown)?;
    Ok(conversations.len())
}

/// What a trim has done.
#[derive(Clone, Copy)]
pub struct Trimmed {
    pub turns: usize,
    /// Whether old turns are left, because their records lie behind the message of a turn that must stay.
    falls_short: bool,
}

/// Like [`trim`], but refused with `NOT_AVAILABLE` if old turns are left. Counts the turns that it has taken.
pub async fn trim_fully(topic: Topic, name: String, older_than: u64) -> Outcome<usize> {
    let Trimmed { turns, falls_short } = trim(topic, name.clone(), older_than).await?;
    if falls_short {
        let why = format!(
            "{turns} turns of the conversation {name:?} are trimmed, and other old ones are left, since a turn that \
             was queued behind them must stay; trim again once that one has ended, or is old too"
        );
        return Err(refused(Code::NotAvailable, why));
    }
    Ok(turns)
}

/// Removes the oldest turns, as far as they all ended more than so many milliseconds ago and can go with all their records.
pub async fn trim(topic: Topic, name: String, older_than: u64) -> Outcome<Trimmed> {
    check_conversation(&name)?;
    loop {
        let conversation = Conversation::loaded(&topic, &name, Want::Last(0)).await?;
        let doubts = topic.io.inspect(conversation.channel()).await?.doubts;
        let limit = topic.io.time().saturating_sub(older_than);
        // A record may be younger than its date, but it is not from the future.
        let doubt = doubts.iter().find(|doubt| doubt.until >= limit && older_than > 0);
        let cutoff = limit.saturating_sub(doubt.map_or(0, |doubt| doubt.width));
        let cuts = Cuts::new(Cutoff::Time(cutoff), &conversation.transcript);
        if let Some(Some(trimmed)) =
            unless(&[Code::WrongPosition], unless(GONE, conversation.trim(cuts).await))?
        {
            return Ok(trimmed);
        }
    }
}

impl Conversation {
    pub(super) async fn trim(&self, mut cuts: Cuts) -> Outcome<Trimmed> {
        self.replay_while(|past, message| cuts.take(past, message)).await?;
        if let Some(cut) = cuts.best() {
            let past = self.replay_while(|past, message| {
                past.apply(message);
                past.position.seq < cut.through
            });
            self.begin_at(past.await?.cut()).await?;
        } else if let Some(feed) = Feed::of(&self.topic).await? {
            // This may be the repeat of a trim that has failed before its event.
            feed.for_removal(&self.name).report_trim(self, self.committed()).await?;
        }
        Ok(Trimmed { turns: cuts.best().map_or(0, |cut| cut.turns), falls_short: cuts.falls_short() })
    }

    /// Makes an earlier state the conversation's start, and has the broker drop the records that it covers.
    async fn begin_at(&self, mut start: Checkpoint) -> Outcome<()> {
        // The first record is a message, and the title that a6452b6b has copied from it is no rename.
        if (2..start.first()).contains(&self.transcript.summary.title_seq) {
            start.summary.title = self.given_title().await?;
        }
        start.behind = Some(self.transcript.position.seq);
        let feed = Feed::of(&self.topic).await?.map(|feed| feed.for_removal(&self.name));
        let through = Position::new(self.transcript.position.life, start.as_trim(0).oldest() - 1);
        if let Some(feed) = &feed {
            feed.prove(&self.name).await?;
            // These turns have ended whatever becomes of the trim, which hides them from the next worker.
            feed.report(self, self.committed(), 0).await?;
        }
        let bytes = self.topic.max_record_bytes().await?;
        for record in start.split_queue(bytes) {
            start.note_queue_record(self.append_for_trim(record, 0).await?.seq);
        }
        let dropped = start.shrink_to(bytes);
        self.archive_ids_before(start.first(), dropped).await?;
        self.append_for_trim(start.to_record("trim"), start.first() - 1).await?;
        let Some(feed) = feed else { return Ok(()) };
        feed.report_removal("trimmed", &self.name, through).await.map_err(unknown)
    }

    /// Has `apply` take the records from the conversation's start, until it says no or they end.
    async fn replay_while(
        &self,
        mut apply: impl FnMut(&mut Transcript, &Message) -> bool,
    ) -> Outcome<Transcript> {
        let end = self.transcript.position;
        let mut past =
            Conversation { generation: self.generation, ..Conversation::new(&self.topic, &self.name) };
        past.transcript.summary.original = self.transcript.summary.original.clone();
        past.rewind(end.life, self.transcript.summary.trim).await?;
        while past.transcript.position < end {
            for message in &past.follow(past.transcript.position, SHORT_PAGE_BYTES).await?.messages {
                if message.position > Some(end) || !apply(&mut past.transcript, message) {
                    return Ok(past.transcript);
                }
            }
        }
        Ok(past.transcript)
    }

    /// Copies the archives that are about to be trimmed into one record, so that their ids stay known.
    async fn archive_ids_before(&self, first: u64, later: Option<Hashes>) -> Outcome<()> {
        let mut ids = Hashes::default();
        ids.merge(self.archives_before(first).await?.into_iter().map(|it| it.ids).chain(later));
        if ids != Hashes::default() {
            ids.keep_latest((self.topic.max_record_bytes().await? / ARCHIVED_ID_BYTES) as u64);
            let record = Object::of_type("ids").with("life", self.transcript.position.life);
            let record = record.with("before", first).with("ids", ids).with("defers", true);
            self.append_for_trim(record, 0).await?;
        }
        Ok(())
    }

    /// Even a record that takes nothing, through 0, has a trim's headroom above a quota.
    async fn append_for_trim(&self, record: Object, through: u64) -> Outcome<Position> {
        let life = self.transcript.position.life;
        let append = Append {
            mode: Mode::Existing.into(),
            messages: vec![outgoing(record)],
            effects: Some(Effects { group: None, trim_through: Some(Position::new(life, through)) }),
            // The name may have passed to somebody else.
            expected_life: life,
            ..Append::default()
        };
        Ok(self.append(append).await?.end.unwrap_or_default())
    }
}
