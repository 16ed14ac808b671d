//! A cluster's folder in a real bucket.

use std::io;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use runnel_model::cold::{ColdExtent, PackId};
use runnel_store::files_to_keep_open;
use tokio::sync::{Semaphore, watch};

use super::{Bucket, open_extent};
use crate::objects::Objects;
use crate::{Error, RUNTIME};

/// How long the bucket has for an extent, retries included. A call then learns why it has failed within its default timeout.
const GET_TIME: Duration = Duration::from_secs(8);
/// Each request has a socket, which counts among the files that a node leaves to its store.
const MAX_GETS: usize = 64;

/// See the module.
pub struct ColdFolder {
    objects: Objects,
    gets: Semaphore,
    stop: watch::Receiver<()>,
}

impl ColdFolder {
    /// Takes the keys from the environment, and makes no request. All requests fail at once when the sender of `stop` has been dropped.
    pub fn open(address: &str, stop: watch::Receiver<()>) -> Result<ColdFolder, Error> {
        Ok(ColdFolder {
            objects: open_objects(address)?.without_patience(),
            gets: Semaphore::new(files_to_keep_open(MAX_GETS)),
            stop,
        })
    }

    async fn unless_stopped<T>(
        &self,
        name: &str,
        request: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let mut stop = self.stop.clone();
        tokio::select! {
            result = request => result,
            _ = stop.changed() => Err(self.failure(name, io::ErrorKind::Interrupted)),
        }
    }

    /// Reads a small object of a known size, or gives `None` if it is shown to be missing.
    pub(super) fn get_note<const SIZE: usize>(&self, name: &str) -> Result<Option<[u8; SIZE]>, Error> {
        let whole = 0..SIZE as u64;
        let get = self.objects.get_ranges(name, std::slice::from_ref(&whole), Some(whole.end));
        match RUNTIME.block_on(self.in_time(name, get)) {
            Err(Error::Damaged { .. }) => Ok(None),
            parts => Ok(parts?[0].first_chunk().copied()),
        }
    }

    pub(super) fn put_note(&self, name: &str, bytes: &[u8]) -> Result<(), Error> {
        RUNTIME.block_on(self.in_time(name, self.objects.upload(name, bytes.into())))
    }

    async fn in_time<T>(
        &self,
        name: &str,
        request: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let timed_out = |_| Err(self.failure(name, io::ErrorKind::TimedOut));
        tokio::time::timeout(GET_TIME, self.unless_stopped(name, request)).await.unwrap_or_else(timed_out)
    }

    fn failure(&self, name: &str, kind: io::ErrorKind) -> Error {
        Error::io(&self.objects.path(name))(kind.into())
    }
}

/// Fetches and opens an extent.
pub(crate) async fn read_extent(objects: &Objects, extent: &ColdExtent) -> Result<Bytes, Error> {
    let (name, ranges) = (extent.pack.to_string(), [extent.range()]);
    if let Ok(messages) = open_extent(extent, &objects.get_ranges(&name, &ranges, None).await?[0]) {
        return Ok(messages);
    }
    // Those bytes may have been of a gateway's page.
    let size =
        objects.size(&name).await?.ok_or_else(|| Error::damaged(&objects.path(&name), "is missing"))?;
    open_extent(extent, &objects.get_ranges(&name, &ranges, Some(size)).await?[0])
}

pub(super) fn open_objects(address: &str) -> Result<Objects, Error> {
    if !address.starts_with("s3://") {
        return Err(Error::Refused(
            "the cluster has no bucket. `runnel cluster set --bucket` gives it one".into(),
        ));
    }
    Objects::open(Path::new(address))
}

impl Bucket for ColdFolder {
    fn put(&self, pack: PackId, bytes: Vec<u8>) -> Result<(), Error> {
        let name = pack.to_string();
        RUNTIME.block_on(self.unless_stopped(&name, self.objects.upload(&name, bytes)))
    }

    fn get(&self, extents: &[ColdExtent]) -> Vec<Result<Bytes, Error>> {
        let get = async |extent: &ColdExtent| {
            let request = async {
                let _permit = self.gets.acquire().await;
                read_extent(&self.objects, extent).await
            };
            self.in_time(&extent.pack.to_string(), request).await
        };
        RUNTIME.block_on(join_all(extents.iter().map(get)))
    }

    fn is_closed(&self) -> bool {
        self.stop.has_changed().is_err()
    }
}

/// Fails unless an object can be written to a cluster's folder, and read back. It leaves that object there.
pub fn try_bucket(address: &str) -> Result<(), Error> {
    const NAME: &str = "README";
    const TEXT: &str = "This folder has the only copy of a Runnel cluster's old messages. Let nothing but `runnel cluster prune-bucket` delete from it.\n";
    let objects = open_objects(address)?.without_patience();
    objects.put(NAME, TEXT.into())?;
    let part = objects.get_ranges(NAME, std::slice::from_ref(&(1..2)), Some(TEXT.len() as u64));
    RUNTIME.block_on(part).map(drop)
}
