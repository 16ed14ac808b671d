//! Walks through the channels and messages of one shard's replicas side by side, a page at a time.

use std::collections::{BTreeMap, VecDeque};

use runnel_model::backup::{
    MAX_RANGES, MessageRange, MessageRanges, Messages, Page, Stop, StoredChannel, Wanted,
};
use runnel_model::codec::Reader;
use runnel_model::ids::TopicId;
use runnel_model::summary::Summary;
use runnel_proto::wire::TopicCensus;
use runnel_proto::{Position, ShardId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{ComparedReplica, ComparedShard, DifferingChannel, Replica};
use crate::Error;

const MAX_EXAMPLES: usize = 5;

/// The replicas have applied the same entries.
pub fn compare(shard: ShardId, replicas: &[&Replica]) -> Result<ComparedShard, Error> {
    let mut walks = Vec::from_iter(replicas.iter().map(|replica| Walk::new(replica)));
    let (mut channels, mut differing_channels, mut examples) = (0, 0, Vec::new());
    tell_apart(&mut walks, &Vec::from_iter(replicas.iter().map(|it| gist(&it.reader.summary))));
    while let Some(next) = lowest_channel(&mut walks)? {
        let records = Vec::from_iter(walks.iter().map(|walk| walk.front_if_named(&next).cloned()));
        let differs = tell_apart(&mut walks, &records) | compare_messages(&mut walks, &next, &records)?;
        for (walk, record) in walks.iter_mut().zip(&records) {
            match record {
                Some(_) => walk.leave_channel()?,
                None => walk.found.absent_channels += 1,
            }
        }
        channels += 1;
        differing_channels += u64::from(differs);
        if differs && examples.len() < MAX_EXAMPLES {
            let eras = replicas.iter().find_map(|it| it.reader.summary.eras(TopicId(next.topic)));
            let end = |it: StoredChannel| Position::new(it.retained.life, it.retained.last);
            examples.push(DifferingChannel {
                topic: eras.map(|eras| eras.topic().name.clone()).unwrap_or_default(),
                name: next.name,
                ends: records.into_iter().map(|record| record.map(end).filter(|end| end.life != 0)).collect(),
            });
        }
    }
    let replicas = walks.into_iter().map(Walk::finish).collect();
    Ok(ComparedShard { shard, voters_left_out: 0, replicas, channels, differing_channels, examples })
}

/// What decides the answers to later calls. The rest may rightly differ, as the terms do that each replica has recorded
/// since a migration.
fn gist(summary: &Summary) -> impl PartialEq {
    (
        summary.time,
        summary.lives,
        summary.tokens,
        summary.topics_version,
        summary.first_hash,
        summary.end_hash,
        summary.last_session,
        &summary.sessions,
        &summary.generations,
        summary.offsets_void_before,
    )
}

fn lowest_channel(walks: &mut [Walk]) -> Result<Option<MessageRange>, Error> {
    walks.iter_mut().try_for_each(Walk::list_more)?;
    let fronts = walks.iter().filter_map(|walk| Some(&walk.channels.front()?.retained));
    Ok(fronts.min_by_key(|range| (range.topic, &range.name)).cloned())
}

/// Gives different versions to the replicas whose values differ, and says whether any do.
fn tell_apart<T: PartialEq>(walks: &mut [Walk], values: &[T]) -> bool {
    if values.iter().all(|value| *value == values[0]) {
        return false;
    }
    let before = Vec::from_iter(walks.iter().map(|walk| walk.found.version).zip(values));
    for (walk, own) in walks.iter_mut().zip(&before) {
        walk.found.version = before.iter().position(|other| other == own).expect("it equals itself");
    }
    true
}

/// Reads all of one channel's messages, and says whether they differ.
fn compare_messages(
    walks: &mut [Walk],
    channel: &MessageRange,
    records: &[Option<StoredChannel>],
) -> Result<bool, Error> {
    let (mut differs, mut messages) = (false, Vec::with_capacity(walks.len()));
    loop {
        messages.clear();
        for walk in &mut *walks {
            messages.push(walk.next_message(channel)?);
        }
        if messages.iter().all(Option::is_none) {
            return Ok(differs);
        }
        // A running node repairs damage by itself, so a damaged message passes for that of a replica with the same record.
        for place in 0..messages.len() {
            let stands_in = |other: &usize| {
                messages[*other] != Some(Message::Damaged) && records[*other] == records[place]
            };
            if messages[place] == Some(Message::Damaged)
                && let Some(other) = (0..messages.len()).find(stands_in)
            {
                messages[place] = messages[other];
            }
        }
        differs |= tell_apart(walks, &messages);
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Message {
    /// The hash of its time and content.
    Intact(u64),
    Damaged,
    Absent,
}

/// One replica's place in the comparison.
struct Walk<'a> {
    replica: &'a Replica,
    /// The channel after which the next page begins, or `None` after the last page.
    listed: Option<MessageRange>,
    /// The rest of the page. The first channel's range shrinks as its messages are taken.
    channels: VecDeque<StoredChannel>,
    /// The next messages of those channels.
    messages: VecDeque<Message>,
    /// By topic, the channels that have anything unread, and its bytes.
    unread: BTreeMap<u32, (u64, u64)>,
    found: ComparedReplica,
}

impl<'a> Walk<'a> {
    fn new(replica: &'a Replica) -> Walk<'a> {
        let (channels, messages, unread, version, absent_channels, absent_messages) = Default::default();
        let folder = replica.folder.clone();
        let found =
            ComparedReplica { folder, version, absent_channels, absent_messages, is_miscounted: false };
        Walk { replica, listed: Some(MessageRange::default()), channels, messages, unread, found }
    }

    fn read(&self, wanted: Wanted) -> Result<Page, Error> {
        self.replica.reader.read(&wanted).map_err(Error::folder(&self.replica.folder))
    }

    fn unreadable(&self, what: &str) -> Error {
        Error::folder(&self.replica.folder)(runnel_store::Error::Unreadable(what.into()))
    }

    fn list_more(&mut self) -> Result<(), Error> {
        if let Some(after) = self.listed.take_if(|_| self.channels.is_empty()) {
            let page = self.read(Wanted::ChannelsAfter(after))?;
            self.listed = page.channels.last().filter(|_| !page.is_last).map(|it| it.retained.clone());
            self.channels = page.channels.into();
        }
        Ok(())
    }

    fn front_if_named(&self, channel: &MessageRange) -> Option<&StoredChannel> {
        self.channels.front().filter(|front| front.retained.key() == channel.key())
    }

    /// `None` if the replica lacks the channel, or has given all of its messages.
    fn next_message(&mut self, channel: &MessageRange) -> Result<Option<Message>, Error> {
        if self.front_if_named(channel).is_none_or(|front| front.retained.first > front.retained.last) {
            return Ok(None);
        }
        if self.messages.is_empty() {
            self.read_messages()?;
        }
        self.channels[0].retained.first += 1;
        let message = self.messages.pop_front().expect("a page has a message, or says why not");
        self.found.absent_messages += u64::from(message == Message::Absent);
        Ok(Some(message))
    }

    fn read_messages(&mut self) -> Result<(), Error> {
        let ranges = self.channels.iter().map(|it| &it.retained).filter(|range| range.first <= range.last);
        let page = self
            .read(Wanted::Messages(MessageRanges { ranges: ranges.take(MAX_RANGES).cloned().collect() }))?;
        for Messages { count, bytes } in &page.messages {
            let mut reader = Reader(bytes);
            for _ in 0..*count {
                let (time, content) =
                    Messages::take(&mut reader).map_err(|_| self.unreadable("a message"))?;
                self.messages.push_back(Message::Intact(xxh3_64_with_seed(content, time)));
            }
        }
        self.messages.extend(match page.stop() {
            Stop::Full => None,
            Stop::Damaged => Some(Message::Damaged),
            Stop::Gone => Some(Message::Absent),
        });
        Ok(())
    }

    fn leave_channel(&mut self) -> Result<(), Error> {
        let StoredChannel { retained, record } = self.channels.pop_front().expect("it has the channel");
        let record = self.replica.reader.summary.record(TopicId(retained.topic), &record);
        let record = record.map_err(|_| self.unreadable("a record"))?;
        if record.is_in_use() && !record.is_uncounted {
            let (channels, bytes) = self.unread.entry(retained.topic).or_default();
            *channels += u64::from(record.read_by_all() < record.last);
            *bytes += record.backlog.bytes();
        }
        Ok(())
    }

    fn finish(self) -> ComparedReplica {
        let summary = &self.replica.reader.summary;
        let is_miscounted = summary.topics.iter().any(|eras| {
            let mut told = TopicCensus::default();
            eras.stats.add_counted_to(&mut told, summary.time);
            (told.unread_channels, told.unread_bytes)
                != self.unread.get(&eras.topic().id).copied().unwrap_or_default()
        });
        ComparedReplica { is_miscounted, ..self.found }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_differ_if_their_sessions_or_generations_do() {
        let summaries = [
            Summary::default(),
            Summary { last_session: 1, ..Summary::default() },
            Summary { sessions: vec![1], ..Summary::default() },
            Summary { generations: vec![1], ..Summary::default() },
            Summary { offsets_void_before: 1, ..Summary::default() },
        ];
        assert!(summaries[1..].iter().all(|other| gist(other) != gist(&summaries[0])));
    }
}
