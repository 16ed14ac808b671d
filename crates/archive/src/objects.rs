//! An archive's files, in a folder or in an S3-compatible bucket. Each is written whole, durably and once.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path as Key;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};

use crate::folders::{create_folder, names};
use crate::{Error, RUNTIME};

/// How many files are looked for at once.
const CONCURRENT_LOOKUPS: usize = 16;

/// Names are from the top of the archive, with `/` between their parts.
pub struct Objects {
    store: Box<dyn ObjectStore>,
    root: PathBuf,
    is_folder: bool,
}

/// The scheme and the rest of an archive's address, if it is a URL.
pub fn split_url(root: &Path) -> Option<(&str, &str)> {
    root.to_str()?.split_once("://")
}

impl Objects {
    /// A folder must exist.
    pub fn open(root: &Path) -> Result<Objects, Error> {
        let unusable = |cause: &dyn std::fmt::Display| Error::Refused(format!("{}: {cause}", root.display()));
        let store: Box<dyn ObjectStore> = match split_url(root) {
            None => {
                Box::new(LocalFileSystem::new_with_prefix(root).map_err(|it| unusable(&it))?.with_fsync(true))
            }
            Some(("s3", place)) => {
                let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
                let builder = s3_from_environment(bucket).map_err(|why| unusable(&why))?;
                let prefix = Key::parse(prefix).map_err(|it| unusable(&it))?;
                Box::new(PrefixStore::new(builder.build().map_err(|it| unusable(&it))?, prefix))
            }
            Some(_) => return Err(unusable(&"an archive is a folder, or s3://BUCKET/PREFIX")),
        };
        Ok(Objects { store, root: root.into(), is_folder: split_url(root).is_none() })
    }

    /// How an operator would name a file.
    pub fn path(&self, name: &str) -> PathBuf {
        self.root.join(name)
    }

    fn failed(&self, name: &str) -> impl Fn(object_store::Error) -> Error {
        move |cause| Error::io(&self.path(name))(io::Error::other(cause))
    }

    /// For a file that was written whole, so that it is damage if it is absent.
    fn failed_to_read(&self, name: &str) -> impl Fn(object_store::Error) -> Error {
        move |cause| match cause {
            object_store::Error::NotFound { .. } => Error::damaged(&self.path(name), "is missing"),
            cause => self.failed(name)(cause),
        }
    }

    pub fn put(&self, name: &str, bytes: Vec<u8>) -> Result<(), Error> {
        RUNTIME.block_on(self.upload(name, bytes))
    }

    pub async fn upload(&self, name: &str, bytes: Vec<u8>) -> Result<(), Error> {
        // In a bucket, a conditional write that was repeated after a lost answer would fail.
        let mode = if self.is_folder { PutMode::Create } else { PutMode::Overwrite };
        if self.is_folder {
            // The library would leave the folder open to other users.
            create_folder(self.path(name).parent().expect("it is in the archive"))?;
        }
        self.store.put_opts(&name.into(), bytes.into(), mode.into()).await.map_err(self.failed(name))?;
        Ok(())
    }

    pub fn get(&self, name: &str) -> Result<Bytes, Error> {
        let get = async { self.store.get(&name.into()).await?.bytes().await };
        RUNTIME.block_on(get).map_err(self.failed_to_read(name))
    }

    /// Reads some parts of a file.
    pub async fn get_ranges(&self, name: &str, ranges: &[Range<u64>]) -> Result<Vec<Bytes>, Error> {
        let key = name.into();
        let is_whole = |(part, range): (&Bytes, &Range<u64>)| part.len() as u64 == range.end - range.start;
        let is_short = |size: u64| ranges.iter().any(|range| range.end > size);
        match self.store.get_ranges(&key, ranges).await {
            Ok(parts) if parts.iter().zip(ranges).all(is_whole) => Ok(parts),
            Err(cause) if !self.store.head(&key).await.is_ok_and(|file| is_short(file.size)) => {
                Err(self.failed_to_read(name)(cause))
            }
            _ => Err(Error::damaged(&self.path(name), "is cut short")),
        }
    }

    /// Whether each of some files exists.
    pub fn exist(&self, names: impl IntoIterator<Item = String>) -> Result<Vec<bool>, Error> {
        let exists = async |name: String| match self.store.head(&name.as_str().into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            found => found.map(|_| true).map_err(self.failed(&name)),
        };
        RUNTIME.block_on(stream::iter(names).map(exists).buffered(CONCURRENT_LOOKUPS).try_collect())
    }

    pub fn exists(&self, name: String) -> Result<bool, Error> {
        Ok(self.exist([name])?[0])
    }

    /// The sorted names of the files and folders that are directly in a folder, which may be missing.
    pub fn children(&self, folder: &str) -> Result<Vec<String>, Error> {
        if self.is_folder {
            return names(&self.path(folder));
        }
        let listed = RUNTIME
            .block_on(self.store.list_with_delimiter(Some(&folder.into())))
            .map_err(self.failed(folder))?;
        let keys = listed.common_prefixes.into_iter().chain(listed.objects.into_iter().map(|it| it.location));
        let mut names = Vec::from_iter(keys.filter_map(|key| key.filename().map(str::to_owned)));
        names.sort_unstable();
        Ok(names)
    }

    /// Every file below a folder, with its size.
    pub fn sizes(&self, folder: &str) -> Result<BTreeMap<String, u64>, Error> {
        let files = self.store.list(Some(&folder.into())).map_ok(|file| (file.location.into(), file.size));
        RUNTIME.block_on(files.try_collect()).map_err(self.failed(folder))
    }

    /// Removes files, some of which may be missing.
    pub fn remove(&self, names: Vec<String>) -> Result<(), Error> {
        let removals = self.store.delete_stream(stream::iter(names).map(|name| Ok(name.into())).boxed());
        let results: Vec<_> = RUNTIME.block_on(removals.collect());
        let mut errors = results.into_iter().filter_map(Result::err);
        errors
            .find(|it| !matches!(it, object_store::Error::NotFound { .. }))
            .map_or(Ok(()), |it| Err(self.failed("")(it)))
    }

    /// Removes a folder with all that is in it, also the remains of interrupted writes.
    pub fn remove_folder(&self, folder: &str) -> Result<(), Error> {
        if !self.is_folder {
            return self.remove(self.sizes(folder)?.into_keys().collect());
        }
        match std::fs::remove_dir_all(self.path(folder)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                Err(Error::io(&self.path(folder))(error))
            }
            _ => Ok(()),
        }
    }
}

/// Takes the variables that AWS's own tools read.
fn s3_from_environment(bucket: &str) -> Result<AmazonS3Builder, &'static str> {
    use AmazonS3ConfigKey::{
        AccessKeyId, ContainerCredentialsFullUri, ContainerCredentialsRelativeUri, Endpoint,
        MetadataEndpoint, S3Endpoint, WebIdentityTokenFile,
    };
    if bucket.is_empty() || !bucket.bytes().all(|it| it.is_ascii_alphanumeric() || b"-._".contains(&it)) {
        return Err("a bucket's name has only letters, digits, dots, hyphens and underscores");
    }
    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
    // Otherwise the library would spend minutes on a metadata service that most machines lack.
    let sources = [
        AccessKeyId,
        WebIdentityTokenFile,
        ContainerCredentialsRelativeUri,
        ContainerCredentialsFullUri,
        MetadataEndpoint,
    ];
    if sources.iter().all(|source| builder.get_config_value(source).is_none()) {
        return Err(
            "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_METADATA_ENDPOINT for an instance's role",
        );
    }
    match [S3Endpoint, Endpoint].iter().find_map(|key| builder.get_config_value(key)) {
        Some(url) if url.starts_with("http://") => Ok(builder.with_allow_http(true)),
        Some(url) if !url.starts_with("https://") => {
            Err("AWS_ENDPOINT_URL must start with https:// or http://")
        }
        _ => Ok(builder),
    }
}
