//! Files of blobs. Each blob is compressed and checked by itself, so one ranged read fetches it.

use std::fs;
use std::io::{BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;
use zstd::bulk::{Compressor, Decompressor};

use crate::Error;
use crate::archive::create_private;
use crate::format::{Blob, ShardManifest};

/// A file ends before it grows beyond this.
const PACK_BYTES: u32 = 64 << 20;
/// No blob is nearly as large, even before compression. The largest is a block with a summary of 256 topics.
const MAX_BLOB_BYTES: u64 = 1 << 30;
/// The fastest of zstd's ordinary levels.
const COMPRESSION_LEVEL: i32 = 1;
const WRITE_BUFFER_BYTES: usize = 256 << 10;

/// Writes one shard's files of one kind.
pub struct PackWriter {
    root: PathBuf,
    /// A file's name from `root` is this, its number, and the extension.
    prefix: String,
    extension: &'static str,
    open: Option<OpenPack>,
    compressor: Compressor<'static>,
}

struct OpenPack {
    path: PathBuf,
    number: u32,
    file: BufWriter<fs::File>,
    length: u32,
}

impl PackWriter {
    pub fn new(root: &Path, prefix: String, extension: &'static str) -> Result<PackWriter, Error> {
        let compressor = Compressor::new(COMPRESSION_LEVEL).map_err(Error::io(root))?;
        Ok(PackWriter { root: root.into(), prefix, extension, open: None, compressor })
    }

    /// Adds a blob, and lists any new file in `shard`.
    pub fn push(&mut self, plain: &[u8], shard: &mut ShardManifest) -> Result<Blob, Error> {
        let bytes = self.compressor.compress(plain).map_err(Error::io(&self.root))?;
        let length = bytes.len() as u32;
        if self.open.as_ref().is_some_and(|open| open.length + length > PACK_BYTES) {
            self.close()?;
        }
        let open = match &mut self.open {
            Some(open) => open,
            closed => {
                let number = shard.files.len() as u32;
                let name = format!("{}{number}.{}", self.prefix, self.extension);
                let path = self.root.join(&name);
                let file = BufWriter::with_capacity(WRITE_BUFFER_BYTES, create_private(&path)?);
                shard.files.push(name);
                closed.insert(OpenPack { path, number, file, length: 0 })
            }
        };
        open.file.write_all(&bytes).map_err(Error::io(&open.path))?;
        let blob = Blob { file: open.number, offset: open.length, length, hash: xxh3_64(&bytes) };
        open.length += length;
        shard.bytes += u64::from(length);
        Ok(blob)
    }

    /// Makes the present file durable.
    pub fn close(&mut self) -> Result<(), Error> {
        let Some(OpenPack { path, mut file, .. }) = self.open.take() else { return Ok(()) };
        file.flush().and_then(|()| file.get_ref().sync_all()).map_err(Error::io(&path))
    }
}

/// Reads one shard's blobs. It keeps the last file open.
pub struct PackReader<'a> {
    root: &'a Path,
    files: &'a [String],
    open: Option<(u32, PathBuf, fs::File)>,
    decompressor: Decompressor<'static>,
}

impl<'a> PackReader<'a> {
    pub fn new(root: &'a Path, files: &'a [String]) -> Result<PackReader<'a>, Error> {
        let decompressor = Decompressor::new().map_err(Error::io(root))?;
        Ok(PackReader { root, files, open: None, decompressor })
    }

    /// A blob's bytes, checked and decompressed.
    pub fn read(&mut self, blob: Blob) -> Result<Vec<u8>, Error> {
        self.open.take_if(|(number, ..)| *number != blob.file);
        let (_, path, file) = match &mut self.open {
            Some(open) => open,
            closed => {
                let name = self.files.get(blob.file as usize);
                let path = self.root.join(name.ok_or_else(|| Error::damaged(self.root, "lacks a file"))?);
                let file = fs::File::open(&path).map_err(Error::reading(&path))?;
                closed.insert((blob.file, path, file))
            }
        };
        let mut bytes = vec![0; blob.length as usize];
        file.read_exact_at(&mut bytes, blob.offset.into()).map_err(Error::reading(path))?;
        if xxh3_64(&bytes) != blob.hash {
            return Err(Error::damaged(path, "fails its checksum"));
        }
        let size = zstd::zstd_safe::get_frame_content_size(&bytes).ok().flatten();
        let size = size.filter(|&size| size <= MAX_BLOB_BYTES);
        let plain = size.and_then(|size| self.decompressor.decompress(&bytes, size as usize).ok());
        plain.ok_or_else(|| Error::damaged(path, "can't be decompressed"))
    }
}
