//! What can befall a node's folder. The node must be down, or for [`copy`] at least paused.
//!
//! Nothing here knows the format of the files.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

/// Files are judged to be written or blank in pieces of this size.
const BLOCK_BYTES: u64 = 4096;
/// A smaller file is a lock or the like, and harming it would test nothing.
const MIN_FILE_BYTES: u64 = 16;

/// Where a file was harmed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Damage {
    /// The file.
    pub file: PathBuf,
    /// The byte that was changed, or the first that was cut off.
    pub offset: u64,
}

/// Leaves the folder empty, as a new disk is.
pub fn wipe(folder: &Path) -> Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder).with_context(|| format!("removing {}", folder.display()))?;
    }
    Ok(fs::create_dir_all(folder)?)
}

/// Makes `to` hold what `from` holds and nothing else. This takes an old disk, and puts it back.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    wipe(to)?;
    for entry in fs::read_dir(from).with_context(|| format!("reading {}", from.display()))? {
        let entry = entry?;
        let target = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target).with_context(|| format!("copying {}", entry.path().display()))?;
        }
    }
    Ok(())
}

/// Flips one bit that has been written, in some file at or under `path`.
pub fn flip_bit(path: &Path, random: &mut impl Rng) -> Result<Damage> {
    let damage = draw_written_byte(path, random)?;
    let file = File::options().read(true).write(true).open(&damage.file)?;
    let mut byte = [0];
    file.read_exact_at(&mut byte, damage.offset)?;
    file.write_all_at(&[byte[0] ^ (1 << random.random_range(0..8))], damage.offset)?;
    Ok(damage)
}

/// Cuts some file at or under `path` short, within what has been written.
pub fn truncate(path: &Path, random: &mut impl Rng) -> Result<Damage> {
    let damage = draw_written_byte(path, random)?;
    File::options().write(true).open(&damage.file)?.set_len(damage.offset)?;
    Ok(damage)
}

/// Drops the files at or under `path` from the page cache. The node may be running.
pub fn evict(path: &Path) -> Result<()> {
    for file in files(path).iter().filter_map(|file| File::open(file).ok()) {
        file.sync_data()?;
        evict_clean_pages(&file)?;
    }
    Ok(())
}

/// Drops what has been synced of a file from the page cache.
#[cfg(target_os = "linux")]
pub fn evict_clean_pages(file: &File) -> Result<()> {
    Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?)
}

/// Only Linux can drop files from the page cache.
#[cfg(not(target_os = "linux"))]
pub fn evict_clean_pages(_: &File) -> Result<()> {
    anyhow::bail!("only Linux can drop a file from the page cache")
}

/// The space that the files at or under `path` take up. The node may be running. A file without length, such
/// as the node's reserve of free room, holds no data and is left out.
pub fn bytes_held(path: &Path) -> u64 {
    let sizes = files(path).into_iter().filter_map(|file| file.metadata().ok());
    sizes.filter(|metadata| metadata.len() != 0).map(|metadata| metadata.blocks() * 512).sum()
}

/// Every file at or under `path`, in the order of their names. What vanishes meanwhile is left out.
pub fn files(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else {
        return Vec::from_iter(path.is_file().then(|| path.to_owned()));
    };
    let mut found: Vec<PathBuf> = entries.flatten().flat_map(|entry| files(&entry.path())).collect();
    found.sort();
    found
}

/// Every file is as likely as any other, so that small metadata files get their share. Zeros and the log's filler
/// are passed over, because a log segment is mostly blank at first and harm there would test nothing.
fn draw_written_byte(path: &Path, random: &mut impl Rng) -> Result<Damage> {
    let mut candidates = files(path);
    candidates.retain(|file| file.metadata().is_ok_and(|metadata| metadata.len() >= MIN_FILE_BYTES));
    while !candidates.is_empty() {
        let file = candidates.swap_remove(random.random_range(0..candidates.len()));
        let mut written = vec![];
        let mut reader = io::BufReader::new(File::open(&file)?);
        let mut block = vec![];
        for start in (0..).step_by(BLOCK_BYTES as usize) {
            block.clear();
            if reader.by_ref().take(BLOCK_BYTES).read_to_end(&mut block)? == 0 {
                break;
            }
            // A sector of filler is 16 bytes, repeated.
            for sector in block.chunks_exact_mut(512).filter(|sector| sector[16..] == sector[..512 - 16]) {
                sector.fill(0);
            }
            written.extend(block.iter().rposition(|&byte| byte != 0).map(|last| start..=start + last as u64));
        }
        if let Some(range) = written.choose(random) {
            return Ok(Damage { file, offset: random.random_range(range.clone()) });
        }
    }
    anyhow::bail!("nothing has been written under {}", path.display())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn harm_falls_on_what_was_written_and_a_copy_undoes_it() {
        let root = tempfile::tempdir().unwrap();
        let (folder, old) = (root.path().join("node"), root.path().join("old"));
        let segment = folder.join("log/segment");
        let content = [vec![0xAA; 100], vec![0; 1 << 20]].concat();
        wipe(&folder.join("log")).unwrap();
        fs::write(&segment, &content).unwrap();
        fs::write(folder.join("lock"), "").unwrap();
        copy(&folder, &old).unwrap();

        let flipped = flip_bit(&folder, &mut rand::rng()).unwrap();
        let differing = fs::read(&segment).unwrap().into_iter().zip(&content).map(|(now, was)| now ^ was);
        assert_eq!(differing.map(u8::count_ones).sum::<u32>(), 1);
        assert!(flipped.offset < 100);
        truncate(&folder, &mut rand::rng()).unwrap();
        assert!(segment.metadata().unwrap().len() < 100);

        fs::write(folder.join("newer"), "x").unwrap();
        copy(&old, &folder).unwrap();
        assert_eq!(files(&folder), [folder.join("lock"), segment.clone()]);
        assert_eq!(fs::read(&segment).unwrap(), content);
    }
}
