//! Files of blobs. Each blob is compressed and encrypted by itself, so one ranged read fetches it.

use std::collections::BTreeMap;
use std::ops::Range;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
pub use runnel_store::compression::compressor;
use zstd::bulk::{Compressor, Decompressor};

use crate::draft::Draft;
use crate::format::{Blob, File, ShardManifest};
use crate::{Archive, Error, RUNTIME};

/// A file ends before it grows beyond this, unless it has only one blob. It is kept in memory until then.
const PACK_BYTES: usize = 16 << 20;
/// No blob is nearly as large, even before compression. The largest is a block with a channel of a terabyte.
const MAX_BLOB_BYTES: u64 = 1 << 30;
/// Blobs that lie no further apart are read together.
const MAX_GAP_BYTES: u64 = 4 << 10;
/// How many files one reader has requests for at once.
const CONCURRENT_FILES: usize = 8;

fn key_of(blob: Blob) -> [u8; 16] {
    (u128::from(blob.key_high) << 64 | u128::from(blob.key_low)).to_le_bytes()
}

fn cipher(key: [u8; 16]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key).expect("it has the right length"))
}

/// Each key encrypts only once.
fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; NONCE_LEN])
}

/// Compresses and encrypts. The key must be new.
pub fn seal_blob(key: [u8; 16], plain: &[u8], compressor: &mut Compressor) -> Vec<u8> {
    encrypt(key, compressor.compress(plain).expect("it makes room for the worst case"))
}

/// Encrypts, and appends a tag. The key must be new.
pub fn encrypt(key: [u8; 16], mut bytes: Vec<u8>) -> Vec<u8> {
    let sealed = cipher(key).seal_in_place_append_tag(nonce(), Aad::empty(), &mut bytes);
    sealed.expect("a blob is far below the cipher's limit");
    bytes
}

/// Undoes [`encrypt`] in place.
pub fn decrypt(key: [u8; 16], sealed: &mut [u8]) -> Result<&mut [u8], &'static str> {
    cipher(key).open_in_place(nonce(), Aad::empty(), sealed).map_err(|_| "fails its checksum")
}

/// Undoes [`seal_blob`], or says what is wrong with the blob's file.
pub fn open_blob(
    key: [u8; 16],
    sealed: &[u8],
    decompressor: &mut Decompressor,
) -> Result<Vec<u8>, &'static str> {
    decompress(decrypt(key, &mut sealed.to_vec())?, decompressor)
}

/// Undoes what a [`compressor`] has done.
pub fn decompress(bytes: &[u8], decompressor: &mut Decompressor) -> Result<Vec<u8>, &'static str> {
    runnel_store::compression::decompress(bytes, MAX_BLOB_BYTES, decompressor).ok_or("can't be decompressed")
}

/// Writes one shard's files of one kind.
pub struct PackWriter<'a> {
    draft: &'a Draft<'a>,
    extension: &'static str,
    /// The present file's place in [`ShardManifest::files`], and its bytes.
    open: Option<(u32, Vec<u8>)>,
    compressor: Compressor<'static>,
}

impl<'a> PackWriter<'a> {
    pub fn new(draft: &'a Draft, extension: &'static str) -> PackWriter<'a> {
        PackWriter { draft, extension, open: None, compressor: compressor() }
    }

    /// Adds a blob, and lists any new file in `shard`.
    pub fn push(&mut self, plain: &[u8], shard: &mut ShardManifest) -> Result<Blob, Error> {
        let keyed = Blob { key_low: rand::random(), key_high: rand::random(), ..Blob::default() };
        let bytes = seal_blob(key_of(keyed), plain, &mut self.compressor);
        if self.open.as_ref().is_some_and(|(_, pack)| pack.len() + bytes.len() > PACK_BYTES) {
            self.close(shard)?;
        }
        let (number, pack) = self.open.get_or_insert_with(|| {
            shard.files.push(File {
                name: self.draft.new_file_name(shard.shard, self.extension),
                ..File::default()
            });
            (shard.files.len() as u32 - 1, Vec::with_capacity(PACK_BYTES))
        });
        let blob = Blob { file: *number, offset: pack.len() as u32, length: bytes.len() as u32, ..keyed };
        pack.extend_from_slice(&bytes);
        let file = &mut shard.files[*number as usize];
        (file.bytes, file.used_bytes) = (pack.len() as u64, pack.len() as u64);
        Ok(blob)
    }

    /// Makes the present file durable.
    pub fn close(&mut self, shard: &ShardManifest) -> Result<(), Error> {
        let Some((number, pack)) = self.open.take() else { return Ok(()) };
        self.draft.put(&shard.files[number as usize].name, pack)
    }
}

/// Reads one shard's blobs, many at a time.
pub struct PackReader<'a> {
    archive: &'a Archive,
    files: &'a [File],
    /// What was fetched last, by file and offset.
    fetched: BTreeMap<(u32, u64), Bytes>,
    decompressor: Decompressor<'static>,
}

impl<'a> PackReader<'a> {
    pub fn new(archive: &'a Archive, shard: &'a ShardManifest) -> PackReader<'a> {
        PackReader {
            archive,
            files: &shard.files,
            fetched: BTreeMap::new(),
            decompressor: Decompressor::default(),
        }
    }

    /// Fetches some blobs with as few requests as it can, in place of the last ones. Damage shows only when a blob is opened.
    pub fn fetch(&mut self, blobs: impl IntoIterator<Item = Blob>) -> Result<(), Error> {
        let mut blobs = Vec::from_iter(blobs);
        blobs.sort_unstable_by_key(|blob| (blob.file, blob.offset));
        let mut wanted = BTreeMap::<u32, Vec<Range<u64>>>::new();
        for blob in &blobs {
            let (ranges, start) = (wanted.entry(blob.file).or_default(), u64::from(blob.offset));
            let end = start + u64::from(blob.length);
            match ranges.last_mut() {
                Some(last) if start <= last.end + MAX_GAP_BYTES => last.end = end.max(last.end),
                _ => ranges.push(start..end),
            }
        }
        let (archive, files, blobs) = (self.archive, self.files, &blobs);
        let fetch_file = async |(number, ranges): (u32, Vec<Range<u64>>)| {
            let file =
                files.get(number as usize).ok_or_else(|| Error::damaged(archive.path(), "lacks a file"))?;
            let parts = match archive.objects.get_ranges(&file.name, &ranges, Some(file.bytes)).await {
                // A file that is cut short still has its first blobs.
                Err(Error::Damaged { .. }) => match archive.objects.download(&file.name).await {
                    Err(Error::Damaged { .. }) => return Ok(Vec::new()),
                    Ok(whole) if whole.is_empty() => return Ok(Vec::new()),
                    whole => return Ok(vec![((number, 0), whole?)]),
                },
                Err(error) if error.is_bad_sector() => {
                    return fetch_singly(archive, file, blobs.iter().filter(|blob| blob.file == number))
                        .await;
                }
                parts => parts?,
            };
            Ok::<_, Error>(Vec::from_iter(ranges.iter().map(|range| (number, range.start)).zip(parts)))
        };
        self.fetched.clear();
        let parts = stream::iter(wanted).map(fetch_file).buffer_unordered(CONCURRENT_FILES);
        self.fetched.extend(RUNTIME.block_on(parts.try_concat())?);
        Ok(())
    }

    /// A blob that has been fetched, checked and decompressed.
    pub fn open(&mut self, blob: Blob) -> Result<Vec<u8>, Error> {
        let damaged =
            |why| Error::damaged(&self.archive.objects.path(&self.files[blob.file as usize].name), why);
        let part = self.fetched.range((blob.file, 0)..=(blob.file, blob.offset.into())).next_back();
        let ((_, start), part) = part.ok_or_else(|| damaged("is missing"))?;
        if part.is_empty() {
            return Err(damaged("has a sector that can't be read"));
        }
        let from = (u64::from(blob.offset) - start) as usize;
        let sealed = part.get(from..from + blob.length as usize).ok_or_else(|| damaged("is cut short"))?;
        open_blob(key_of(blob), sealed, &mut self.decompressor).map_err(damaged)
    }
}

/// So that a bad sector costs only the blobs that it touches. Those are empty.
async fn fetch_singly(
    archive: &Archive,
    file: &File,
    blobs: impl Iterator<Item = &Blob>,
) -> Result<Vec<((u32, u64), Bytes)>, Error> {
    let mut parts = Vec::new();
    for blob in blobs {
        let range = u64::from(blob.offset)..u64::from(blob.offset) + u64::from(blob.length);
        let part = match archive
            .objects
            .get_ranges(&file.name, std::slice::from_ref(&range), Some(file.bytes))
            .await
        {
            Err(error) if error.is_bad_sector() || matches!(error, Error::Damaged { .. }) => Bytes::new(),
            part => part?.remove(0),
        };
        parts.push(((blob.file, range.start), part));
    }
    Ok(parts)
}
