//! The files of an archive or of cold history, in a folder or in an S3-compatible bucket. Each is written whole, durably and once.
//!
//! Callers drop copies, and give files up, by what they are told here. A gateway may answer in a bucket's place with any status,
//! so no single answer is believed:
//!
//! - A file is stored once it has been read back.
//! - A file is missing or cut short only if a listing agrees. Anything else is an outage, and never [`Error::Damaged`].
//! - A file is removed once a listing lacks it.

mod s3;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
use object_store::aws::AmazonS3;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::local::LocalFileSystem;
use object_store::path::Path as Key;
use object_store::prefix::PrefixStore;
use object_store::{
    GetOptions, OBJECT_STORE_COALESCE_DEFAULT, ObjectStore, ObjectStoreExt, PutMode, coalesce_ranges,
};

use crate::folders::{create_folder, names, sync_folder};
use crate::{Error, RUNTIME};

/// So much of the end of each upload is read back.
const READ_BACK_BYTES: usize = 4 << 10;
/// For how long after its first failure a command repeats a call to a bucket that has worked, and the pause in between.
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_GAP: Duration = Duration::from_millis(500);

const MISSING: &str = "is missing";
const CUT_SHORT: &str = "is cut short";
const NOT_THE_FILE: &str = "the answer has another size than the file. A gateway may have answered";

/// The result of one attempt.
type Answer<T> = object_store::Result<T>;
/// What has been read, or what is wrong with the file.
type Verdict<T> = Result<T, &'static str>;

/// Names are from the top of the archive, with `/` between their parts.
pub struct Objects {
    store: Box<dyn ObjectStore>,
    /// The whole bucket and the prefix in it, or `None` for a folder.
    bucket: Option<(AmazonS3, Key)>,
    root: PathBuf,
    patience: Duration,
    /// Until a call has succeeded, a failure is likelier a wrong setting than an outage, and is reported at once.
    has_worked: AtomicBool,
}

/// The scheme and the rest of an archive's address, if it is a URL.
pub fn split_url(root: &Path) -> Option<(&str, &str)> {
    root.to_str()?.split_once(":/").filter(|(scheme, rest)| *scheme == "s3" || rest.starts_with('/'))
}

fn contradiction(what: &'static str) -> object_store::Error {
    object_store::Error::Generic { store: "storage", source: what.into() }
}

impl Objects {
    /// A folder must exist.
    pub fn open(root: &Path) -> Result<Objects, Error> {
        let unusable = |cause: &dyn std::fmt::Display| Error::Refused(format!("{}: {cause}", root.display()));
        match split_url(root).map(|(scheme, rest)| (scheme, rest.strip_prefix('/'))) {
            None => {
                let store = LocalFileSystem::new_with_prefix(root).map_err(|it| unusable(&it))?;
                Ok(Objects {
                    store: Box::new(store.with_fsync(true)),
                    bucket: None,
                    root: root.into(),
                    patience: Duration::ZERO,
                    has_worked: false.into(),
                })
            }
            Some(("s3", Some(place))) => {
                let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
                let builder = s3::from_environment(bucket).map_err(|why| unusable(&why))?;
                let bucket = s3::client(builder, s3::STALL_TIME).map_err(|it| unusable(&it))?;
                Ok(Objects::in_bucket(root, bucket, Key::parse(prefix).map_err(|it| unusable(&it))?))
            }
            Some(_) => Err(unusable(&"an archive is a folder, or s3://BUCKET/PREFIX")),
        }
    }

    fn in_bucket(root: &Path, bucket: AmazonS3, prefix: Key) -> Objects {
        Objects {
            store: Box::new(PrefixStore::new(bucket.clone(), prefix.clone())),
            bucket: Some((bucket, prefix)),
            root: root.into(),
            patience: PATIENCE,
            has_worked: false.into(),
        }
    }

    /// For a node, whose callers wait for the answer and try again by themselves.
    pub fn without_patience(self) -> Objects {
        Objects { patience: Duration::ZERO, ..self }
    }

    fn is_folder(&self) -> bool {
        self.bucket.is_none()
    }

    /// How an operator would name a file.
    pub fn path(&self, name: &str) -> PathBuf {
        self.root.join(name)
    }

    /// Repeats a call about `name` through a short outage.
    async fn persist<T, F>(&self, name: &str, attempt: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Answer<T>>,
    {
        let mut failing_since = None;
        loop {
            let cause = match attempt().await {
                Ok(result) => {
                    self.has_worked.store(true, Relaxed);
                    return Ok(result);
                }
                Err(cause) => cause,
            };
            if matches!(cause, PermissionDenied { .. } | Unauthenticated { .. })
                || !self.has_worked.load(Relaxed)
                || failing_since.get_or_insert_with(Instant::now).elapsed() >= self.patience
            {
                return Err(Error::io(&self.path(name))(io::Error::other(cause)));
            }
            tokio::time::sleep(RETRY_GAP).await;
        }
    }

    pub fn put(&self, name: &str, bytes: Vec<u8>) -> Result<(), Error> {
        RUNTIME.block_on(self.upload(name, bytes))
    }

    /// Once this has succeeded, the file is durable and can be read. If it fails, the file may appear all the same, even later.
    pub async fn upload(&self, name: &str, bytes: Vec<u8>) -> Result<(), Error> {
        self.prepare_folder(name)?;
        let (key, bytes) = (&Key::from(name), &Bytes::from(bytes));
        let attempt = || async move {
            if self.is_folder() {
                return self
                    .store
                    .put_opts(key, bytes.clone().into(), PutMode::Create.into())
                    .await
                    .map(drop);
            }
            // In a bucket, a conditional write that was repeated after a lost answer would fail.
            self.store.put(key, bytes.clone().into()).await?;
            match self.reads_back(name, bytes).await? {
                true => Ok(()),
                false => Err(contradiction(
                    "an upload was confirmed, but does not read back. A gateway may have answered",
                )),
            }
        };
        self.persist(name, attempt).await
    }

    async fn reads_back(&self, name: &str, bytes: &[u8]) -> Answer<bool> {
        let size = bytes.len() as u64;
        Ok(match bytes.len().saturating_sub(READ_BACK_BYTES) {
            _ if bytes.is_empty() => self.listed_size(name).await? == Some(0),
            0 => self.read_whole(name).await? == bytes,
            start => self.read_range(name, start as u64..size, Some(size)).await? == bytes[start..],
        })
    }

    /// The library would leave a new folder open to other users.
    fn prepare_folder(&self, name: &str) -> Result<(), Error> {
        match self.is_folder() {
            true => create_folder(self.path(name).parent().expect("it is in the archive")),
            false => Ok(()),
        }
    }

    /// Reads a file that was written whole, so that it is damage if it is absent.
    pub fn get(&self, name: &str) -> Result<Bytes, Error> {
        RUNTIME.block_on(self.download(name))
    }

    /// Like [`Objects::get`], for a caller that can do without the file. The outer error is that of the whole storage, and the
    /// inner one that of this file alone.
    pub fn get_if_readable(&self, name: &str) -> Result<Result<Bytes, Error>, Error> {
        let had_worked = self.has_worked.load(Relaxed);
        match self.get(name) {
            Err(error @ Error::Io { .. }) => {
                RUNTIME.block_on(self.persist(name, || self.listed_size(name)))?;
                // The first call has had no patience.
                Ok(if had_worked { Err(error) } else { self.get(name) })
            }
            read => Ok(read),
        }
    }

    pub async fn download(&self, name: &str) -> Result<Bytes, Error> {
        let verdict = self.persist(name, || self.try_get(name)).await?;
        verdict.map_err(|why| Error::damaged(&self.path(name), why))
    }

    async fn try_get(&self, name: &str) -> Answer<Verdict<Bytes>> {
        let bytes = self.if_found(self.read_whole(name).await);
        match (bytes?, self.listed_size(name).await?) {
            (Ok(bytes), Some(size)) if bytes.len() as u64 == size => Ok(Ok(bytes)),
            (Err(_), None) => Ok(Err(MISSING)),
            (Err(cause), Some(_)) => Err(cause),
            (Ok(_), _) => Err(contradiction(NOT_THE_FILE)),
        }
    }

    /// Reads some parts of a file that was written whole, with this size.
    ///
    /// Without the size, a gateway's page can pass for the file. A caller that finds such parts wrong must ask again with the
    /// result of [`Objects::size`], before it takes that for damage.
    pub async fn get_ranges(
        &self,
        name: &str,
        ranges: &[Range<u64>],
        size: Option<u64>,
    ) -> Result<Vec<Bytes>, Error> {
        let read = |size| {
            coalesce_ranges(ranges, move |range| self.read_range(name, range, size), self.widest_gap())
        };
        let attempt = || async move {
            let cause = match read(size).await {
                Ok(parts) => return Ok(Ok(parts)),
                Err(cause) => cause,
            };
            match self.listed_size(name).await {
                Ok(None) if self.may_mean_missing(&cause) => Ok(Err(MISSING)),
                Ok(Some(listed)) if ranges.iter().any(|range| range.end > listed) => Ok(Err(CUT_SHORT)),
                Ok(Some(listed)) if size.is_some_and(|size| size != listed) => {
                    read(Some(listed)).await.map(Ok)
                }
                _ => Err(cause),
            }
        };
        self.persist(name, attempt).await?.map_err(|why| Error::damaged(&self.path(name), why))
    }

    /// Ranges that are no further apart than this are read together.
    fn widest_gap(&self) -> u64 {
        if self.is_folder() { 0 } else { OBJECT_STORE_COALESCE_DEFAULT }
    }

    async fn read_whole(&self, name: &str) -> Answer<Bytes> {
        self.store.get(&name.into()).await?.bytes().await
    }

    async fn read_range(&self, name: &str, range: Range<u64>, size: Option<u64>) -> Answer<Bytes> {
        let options = GetOptions { range: Some(range.clone().into()), ..GetOptions::default() };
        let answer = self.store.get_opts(&name.into(), options).await?;
        let is_the_file = size.is_none_or(|size| size == answer.meta.size);
        let part = answer.bytes().await?;
        match is_the_file && part.len() as u64 == range.end - range.start {
            true => Ok(part),
            false => Err(contradiction(NOT_THE_FILE)),
        }
    }

    /// Some stores deny a request for a missing key, unless the caller may list the whole bucket.
    fn may_mean_missing(&self, cause: &object_store::Error) -> bool {
        matches!(cause, NotFound { .. }) || !self.is_folder() && matches!(cause, PermissionDenied { .. })
    }

    /// Sets the refusals that may mean a missing file apart from other failures.
    fn if_found<T>(&self, answer: Answer<T>) -> Answer<Answer<T>> {
        match answer {
            Err(cause) if !self.may_mean_missing(&cause) => Err(cause),
            answer => Ok(answer),
        }
    }

    /// A file's size by a listing, which no gateway's page can pass for.
    async fn listed_size(&self, name: &str) -> Answer<Option<u64>> {
        let Some((bucket, prefix)) = &self.bucket else {
            return Ok(self.if_found(self.store.head(&name.into()).await)?.ok().map(|file| file.size));
        };
        let key = Key::from_iter(prefix.parts().chain(Key::from(name).parts()));
        let mut page_token = None;
        loop {
            let options = PaginatedListOptions { page_token, ..PaginatedListOptions::default() };
            let page = bucket.list_paginated(Some(key.as_ref()), options).await?;
            let size = page.result.objects.iter().find(|file| file.location == key).map(|file| file.size);
            page_token = page.page_token;
            if size.is_some() || page_token.is_none() {
                return Ok(size);
            }
        }
    }

    /// A file's size, or `None` if it does not exist.
    pub async fn size(&self, name: &str) -> Result<Option<u64>, Error> {
        let attempt = || async move {
            match self.listed_size(name).await? {
                None if self.if_found(self.store.head(&name.into()).await)?.is_ok() => {
                    Err(contradiction("a file is there, but a listing lacks it"))
                }
                size => Ok(size),
            }
        };
        self.persist(name, attempt).await
    }

    /// The sorted names of the files and folders that are directly in a folder, which may be missing.
    pub fn children(&self, folder: &str) -> Result<Vec<String>, Error> {
        if self.is_folder() {
            return names(&self.path(folder));
        }
        let key = folder.into();
        let listed = RUNTIME.block_on(self.persist(folder, || self.store.list_with_delimiter(Some(&key))))?;
        let keys = listed.common_prefixes.into_iter().chain(listed.objects.into_iter().map(|it| it.location));
        let mut names = Vec::from_iter(keys.filter_map(|key| key.filename().map(str::to_owned)));
        names.sort_unstable();
        Ok(names)
    }

    /// Every file below a folder, with its size.
    pub fn sizes(&self, folder: &str) -> Result<BTreeMap<String, u64>, Error> {
        RUNTIME.block_on(self.persist(folder, || self.list(folder)))
    }

    /// Every file below a folder, with the time at which the storage says that it was written.
    pub fn dates(&self, folder: &str) -> Result<BTreeMap<String, std::time::SystemTime>, Error> {
        RUNTIME.block_on(self.persist(folder, || {
            let files = self.store.list(Some(&folder.into()));
            files
                .map_ok(|file| (String::from(file.location), std::time::SystemTime::from(file.last_modified)))
                .try_collect()
        }))
    }

    async fn list(&self, folder: &str) -> Answer<BTreeMap<String, u64>> {
        let files = self.store.list(Some(&folder.into()));
        files.map_ok(|file| (file.location.into(), file.size)).try_collect().await
    }

    /// Removes files durably, some of which may be missing.
    pub fn remove(&self, names: Vec<String>) -> Result<(), Error> {
        let Some(first) = names.first() else { return Ok(()) };
        let has_all = |folder: &&Path| names.iter().all(|name| Path::new(name).starts_with(folder));
        let folder = Path::new(first).ancestors().skip(1).find(has_all).and_then(Path::to_str).unwrap_or("");
        let attempt = || async {
            let keys = stream::iter(names.clone()).map(|name| Ok(name.into()));
            let results: Vec<_> = self.store.delete_stream(keys.boxed()).collect().await;
            if let Some(cause) =
                results.into_iter().filter_map(Result::err).find(|it| !matches!(it, NotFound { .. }))
            {
                return Err(cause);
            }
            let left = if self.is_folder() { BTreeMap::new() } else { self.list(folder).await? };
            match names.iter().any(|name| left.contains_key(name)) {
                true => Err(contradiction(
                    "files are still listed after their deletion. A gateway may have answered",
                )),
                false => Ok(()),
            }
        };
        RUNTIME.block_on(self.persist(folder, attempt))?;
        self.sync_parents(&names)
    }

    /// The library syncs no removal, and callers rely on the order of theirs.
    fn sync_parents(&self, names: &[String]) -> Result<(), Error> {
        let local = names.iter().filter(|_| self.is_folder());
        let parents =
            BTreeSet::from_iter(local.filter_map(|name| Some(self.path(name).parent()?.to_owned())));
        parents.iter().filter(|parent| parent.exists()).try_for_each(|parent| sync_folder(parent))
    }

    /// Removes a folder with all that is in it, also the remains of interrupted writes.
    pub fn remove_folder(&self, folder: &str) -> Result<(), Error> {
        if !self.is_folder() {
            // An object that stands for the folder is listed without its last slash, and so can't be named.
            return self.remove(self.sizes(folder)?.into_keys().filter(|name| name != folder).collect());
        }
        match std::fs::remove_dir_all(self.path(folder)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                Err(Error::io(&self.path(folder))(error))
            }
            _ => Ok(()),
        }
    }
}
