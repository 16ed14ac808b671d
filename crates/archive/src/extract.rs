//! Reads one channel's messages out of a backup. It writes nothing, and honours erasures as a restore does.

use bytes::Bytes;
use runnel_model::backup::Messages;
use runnel_model::channel::Key;
use runnel_model::codec::Reader;
use runnel_model::ids::TopicId;
use runnel_model::message::Stored;
use runnel_proto::Position;
use runnel_proto::wire::Message;

use crate::catalog::{Catalog, State};
use crate::cold::read_copied_extent;
use crate::erasures::Erasures;
use crate::format::Manifest;
use crate::shard_reader::{Channels, Extents, malformed, read_summary};
use crate::{Archive, Error};

/// A channel as one backup has it.
pub struct Extracted {
    /// The backup's name.
    pub backup: String,
    /// All that the channel retained, in order.
    pub messages: Vec<Message>,
}

/// Takes the channel from the named backup, or else from the newest that has it.
pub fn extract(archive: &Archive, backup: Option<&str>, topic: &str, name: &str) -> Result<Extracted, Error> {
    let catalog = Catalog::read(archive)?;
    let erasures = Erasures::read(archive)?;
    let candidates = match backup {
        Some(backup) => vec![&catalog.since(backup)?[0]],
        None => catalog.backups.iter().rev().filter(|it| it.state != State::Outdated).collect(),
    };
    for listed in candidates {
        let (manifest, erased) = (archive.manifest(&listed.name)?, erasures.covering(&catalog, listed));
        let Some(described) = manifest.cluster.topic(topic.as_bytes()) else { continue };
        if erased.named.iter().any(|it| it.names.include(&manifest.cluster, described, name.as_bytes())) {
            return Err(Error::Refused(format!("{name:?} has been erased from backup {}", listed.name)));
        }
        erased.require_names(&[])?;
        let key = Key { topic: TopicId(described.id), name: name.as_bytes() };
        if let Some(messages) = read_channel(archive, &manifest, key)? {
            return Ok(Extracted { backup: listed.name.clone(), messages });
        }
    }
    let place = backup.map_or("no backup has".into(), |backup| format!("backup {backup} does not have"));
    Err(Error::Refused(format!("{place} {name:?} in the topic {topic}")))
}

fn read_channel(archive: &Archive, manifest: &Manifest, key: Key) -> Result<Option<Vec<Message>>, Error> {
    for shard in &manifest.shards {
        let summary = read_summary(archive, shard)?;
        let found = if summary.owns(key) { Channels::new(archive, shard).seek(key)? } else { None };
        let Some(channel) = found else { continue };
        let record = summary.record(key.topic, &channel.record).map_err(|_| malformed(archive))?;
        let mut messages = Vec::new();
        let mut take = |bytes: Bytes, seqs: std::ops::Range<u64>| {
            let mut reader = Reader(&bytes);
            for position in seqs.map(|seq| Position::new(record.life, seq)) {
                let (time, content) = Messages::take(&mut reader).map_err(|_| malformed(archive))?;
                if record.retains(position) {
                    let message =
                        Stored::of_content(key.topic, key.name, time, content).to_wire(position, &bytes);
                    messages.push(
                        message
                            .map_err(|_| Error::damaged(archive.path(), "lacks a message of the channel"))?,
                    );
                }
            }
            Ok::<_, Error>(())
        };
        for extent in record.cold_extents() {
            take(read_copied_extent(archive, shard, &extent)?, extent.first_readable()..extent.last() + 1)?;
        }
        let mut extents = Extents::new(archive, shard, std::slice::from_ref(&channel));
        for extent in &channel.extents {
            take(extents.read_next()?.into(), extent.first..extent.first + extent.count)?;
        }
        if record.life != 0 && messages.len() as u64 != record.last + 1 - record.first() {
            return Err(Error::damaged(archive.path(), "lacks a message of the channel"));
        }
        return Ok(Some(messages).filter(|it| !it.is_empty()));
    }
    Ok(None)
}
