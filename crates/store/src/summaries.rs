//! How a summary lies in the index: in parts, of which a checkpoint writes only those that have changed.
//!
//! Nearly every entry changes a summary, if only its time. But most of its bytes are the topics' settings, which seldom
//! change. Written whole, the summaries of a few hundred shards would add a hundred MiB to the index at each checkpoint.
//!
//! All parts are written in one ingestion, so the newest value of each belongs to the same checkpoint.

use prost::Message;
use runnel_model::channel::Eras;
use runnel_model::codec::Malformed;
use runnel_model::ids::{SpaceId, TopicId};
use runnel_model::stats::Stats;
use runnel_model::summary::Summary;

use crate::error::Error;
use crate::index::Snapshot;
use crate::keys::{self, IndexKey, SummaryPart, Writes};

/// The first byte of a head. No Protobuf message begins so, which keeps a head from passing for a summary with no topics.
const HEAD_TAG: u8 = 0;

/// Adds the writes that turn a space's stored summary, if it has one, into `summary`.
pub fn write_changes(space: SpaceId, stored: Option<&Summary>, summary: &Summary, writes: &mut Writes) {
    let nothing = Summary::default();
    let stored = stored.unwrap_or(&nothing);
    writes.put_with(IndexKey::Summary(space), |out| {
        out.push(HEAD_TAG);
        out.extend(summary.head().encode_to_vec());
    });
    let mut put = |part, bytes: Vec<u8>| writes.put_or_remove(IndexKey::SummaryPart(space, part), &bytes);
    if summary.cluster != stored.cluster {
        put(
            SummaryPart::Cluster,
            Summary { cluster: summary.cluster.clone(), ..Summary::default() }.encode_to_vec(),
        );
    }
    if summary.verdicts != stored.verdicts {
        put(
            SummaryPart::Verdicts,
            Summary { verdicts: summary.verdicts.clone(), ..Summary::default() }.encode_to_vec(),
        );
    }
    for eras in &summary.topics {
        let topic = TopicId(eras.topic().id);
        let before = stored.eras(topic);
        if !before.is_some_and(|before| before.equals_but_for_stats(eras)) {
            put(SummaryPart::Eras(topic), eras.without_stats().encode_to_vec());
        }
        if before.is_none_or(|before| before.stats != eras.stats) {
            put(SummaryPart::Stats(topic), eras.stats.encode_to_vec());
        }
    }
    let earlier_topics = stored.topics.iter().map(|eras| TopicId(eras.topic().id));
    for deleted in earlier_topics.filter(|&topic| summary.eras(topic).is_none()) {
        put(SummaryPart::Eras(deleted), Vec::new());
        put(SummaryPart::Stats(deleted), Vec::new());
    }
}

/// Puts a space's summary together. One that is being imported has none yet.
pub fn load(index: &dyn Snapshot, space: SpaceId) -> Result<Option<Summary>, Error> {
    let malformed = || Error::malformed("summary");
    let Some(head) = index.get(&IndexKey::Summary(space).to_vec())? else { return Ok(None) };
    let head = head.strip_prefix(&[HEAD_TAG]).ok_or_else(malformed)?;
    let mut summary = Summary::decode(head).map_err(|_| malformed())?;
    for entry in index.range(keys::summary_parts(space)) {
        let (key, value) = entry?;
        add_part(&mut summary, &key, &value).map_err(|Malformed| malformed())?;
    }
    Ok(Some(summary))
}

/// The parts must come in the order of their keys, which has the topics by rising id and before their censuses.
fn add_part(summary: &mut Summary, key: &[u8], value: &[u8]) -> Result<(), Malformed> {
    let IndexKey::SummaryPart(_, part) = IndexKey::decode(key)? else { return Err(Malformed) };
    match part {
        SummaryPart::Cluster | SummaryPart::Verdicts => summary.merge(value)?,
        SummaryPart::Eras(_) => {
            summary.topics.push(Some(Eras::decode(value)?).filter(|eras| eras.count() > 0).ok_or(Malformed)?);
        }
        SummaryPart::Stats(topic) => summary.eras_mut(topic).ok_or(Malformed)?.stats = Stats::decode(value)?,
    }
    Ok(())
}
