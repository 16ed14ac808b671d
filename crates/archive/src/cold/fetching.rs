//! Reads messages from the bucket, by the same rules as the store does from a disk.

use std::path::Path;

use bytes::Bytes;
use runnel_model::backup::Messages;
use runnel_model::channel::Key;
use runnel_model::codec::{Malformed, Reader};
use runnel_model::cold::ColdExtent;
use runnel_model::message::Stored;
use runnel_model::storage::{Missing, Read};
use runnel_proto::limits::window_cost;
use runnel_store::Store;

use super::{Bucket, ExtentCache};
use crate::Error;

/// The most extents that one read has requests for at once.
pub const CONCURRENT_EXTENTS: usize = 16;

/// Moves `read` through its extents, and empties it if it needs nothing more. After an error, its first extent is the one that
/// has failed.
pub fn fetch(read: &mut Read, bucket: &dyn Bucket, cache: &ExtentCache) -> Result<(), Error> {
    while !read.cold.is_empty() {
        let extents = next_extents(read);
        let cached = Vec::from_iter(extents.iter().map(|extent| cache.get(extent)));
        let absent =
            extents.iter().zip(&cached).filter(|(_, cached)| cached.is_none()).map(|(extent, _)| *extent);
        let mut fetched = bucket.get(&Vec::from_iter(absent)).into_iter();
        for (extent, cached) in extents.iter().zip(cached) {
            let messages = cached.map(Ok).unwrap_or_else(|| {
                let messages = fetched.next().expect("each extent has a result");
                messages.inspect(|messages| cache.insert(extent, messages.clone()))
            });
            match messages.and_then(|it| take(read, extent, &it).map_err(|_| malformed(extent))) {
                Ok(Wants::More) => _ = read.cold.remove(0),
                Err(error) if !read.may_end_early || read.so_far.is_empty() => return Err(error),
                Ok(Wants::Nothing) | Err(_) => {
                    (read.first.seq, read.cold) = (read.last + 1, Vec::new());
                    return Ok(());
                }
            }
        }
    }
    Ok(())
}

/// About as many as the read's budget allows.
fn next_extents(read: &Read) -> Vec<ColdExtent> {
    let mut bytes = 0;
    let is_wanted = |extent: &&ColdExtent| {
        let (has_room, count) =
            (bytes <= read.budget.into(), extent.last() + 1 - extent.first.max(read.first.seq));
        bytes += u64::from(extent.stored_bytes) * count / u64::from(extent.count);
        has_room
    };
    read.cold.iter().take(CONCURRENT_EXTENTS).take_while(is_wanted).copied().collect()
}

fn malformed(extent: &ColdExtent) -> Error {
    Error::damaged(Path::new(&extent.pack.to_string()), "has an extent that can't be decoded")
}

enum Wants {
    More,
    Nothing,
}

fn take(read: &mut Read, extent: &ColdExtent, messages: &Bytes) -> Result<Wants, Malformed> {
    let mut reader = Reader(messages);
    if read.first.seq < extent.first_readable() {
        return Err(Malformed);
    }
    for seq in extent.first_readable()..=extent.last().min(read.last) {
        let (time, content) = Messages::take(&mut reader)?;
        if seq < read.first.seq {
            continue;
        }
        let position = read.first;
        read.first.seq += 1;
        if time < read.since {
            continue;
        }
        let message =
            Stored::of_content(read.topic, &read.name, time, content).to_wire(position, messages)?;
        (read.since, read.budget) =
            (0, read.budget.saturating_sub(window_cost(&message.body, &message.headers)));
        read.so_far.push(message);
        if read.budget == 0 || read.so_far.len() >= read.limit as usize {
            return Ok(Wants::Nothing);
        }
    }
    Ok(Wants::More)
}

/// Why the bucket lacks a read's first extent. A prune may have removed it since the read began, and the caller must then not be
/// told of damage. A prune goes by the leader's checkpoint, so that shows whether the extent is still needed.
pub fn judge_absence(read: &Read, store: &Store) -> Missing {
    let record =
        store.read_space(read.space).and_then(|it| it.record(Key { topic: read.topic, name: &read.name }));
    let is_same =
        |extent: ColdExtent| (extent.pack, extent.offset) == (read.cold[0].pack, read.cold[0].offset);
    let is_needed = record.is_some_and(|it| it.cold_extents().any(is_same));
    if is_needed { Missing::Lost } else { Missing::Bucket }
}
