//! The checks of `lsm-tree`'s files that it does not make itself.
//!
//! It writes a checksum of its list of tables but never compares it, takes a missing `current` for
//! a new tree, and allocates by a count in a table before verifying it. This module knows just
//! enough of version 3.1's layout to catch those first, and checks whole tables in the background.

use std::fs;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use lsm_tree::file::{CURRENT_VERSION_FILE, TABLES_FOLDER};
use lsm_tree::{Table, TableId};
use runnel_model::codec::Reader;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

use crate::disk::sync_directory;
use crate::error::{Error, is_bad_sector};

/// A table has about ten.
const MAX_SECTIONS: u32 = 64;

/// Refuses a folder that `lsm-tree` would misread, or abort on.
pub fn check_before_opening(path: &Path) -> Result<(), Error> {
    // A process that was killed may have left its last change visible but not durable.
    sync_directory(path)?;
    let tables: Vec<fs::DirEntry> = match fs::read_dir(path.join(TABLES_FOLDER)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        tables => tables?.collect::<io::Result<_>>()?,
    };
    if let Some(stray) = tables.iter().find(|entry| is_stray(entry)) {
        return Err(Error::Stray(stray.path()));
    }
    if tables.is_empty() && !path.join(CURRENT_VERSION_FILE).try_exists()? {
        return Ok(());
    }
    // A table that is not listed may be unfinished, and then ends in a channel's name, which could imitate a
    // malformed end. `lsm-tree` removes such a table without reading it.
    let listed = listed_tables(&path.join(format!("v{}", check_version(path)?)));
    let is_listed = |table: &&fs::DirEntry| {
        listed.as_ref().is_none_or(|listed| listed.iter().any(|id| table.file_name() == *id.to_string()))
    };
    for table in tables.iter().filter(is_listed) {
        if count_sections(&fs::File::open(table.path())?).is_some_and(|count| count > MAX_SECTIONS) {
            return Err(Error::Damaged(format!("{} has a malformed end", table.path().display())));
        }
    }
    Ok(())
}

/// Whether `lsm-tree` would report this entry of the tables' folder just as it does damage. It skips what macOS leaves.
fn is_stray(entry: &fs::DirEntry) -> bool {
    let name = entry.file_name().to_string_lossy().into_owned();
    let is_table = name.parse::<TableId>().is_ok_and(|id| id.to_string() == name) && !entry.path().is_dir();
    !is_table && name != ".DS_Store" && !name.starts_with("._")
}

/// The tables that a version's file lists, by level and run. `None` if it has another layout.
fn listed_tables(version: &Path) -> Option<Vec<TableId>> {
    let mut bytes = Vec::new();
    let archive = sfa::Reader::new(version).ok()?;
    archive.toc().section(b"tables")?.buf_reader(version).ok()?.read_to_end(&mut bytes).ok()?;
    let (mut reader, mut tables) = (Reader(&bytes), Vec::new());
    for _level in 0..u8::from_le_bytes(reader.array().ok()?) {
        for _run in 0..u8::from_le_bytes(reader.array().ok()?) {
            for _table in 0..u32::from_le_bytes(reader.array().ok()?) {
                tables.push(TableId::from_le_bytes(reader.array().ok()?));
                let _checksum_and_seqno: [u8; 25] = reader.array().ok()?;
            }
        }
    }
    Some(tables)
}

/// Gives the number of the version that a start would find. `current` is that, and its file's checksum.
pub fn check_version(path: &Path) -> Result<u64, Error> {
    let (number, checksum) = read_current(path)?;
    let name = format!("v{number}");
    if xxh3_128(&read(path, &name)?) != checksum {
        return Err(Error::Damaged(format!("index/{name} fails its checksum")));
    }
    Ok(number)
}

/// The number and the checksum of the version that a start would find.
pub fn read_current(path: &Path) -> Result<(u64, u128), Error> {
    let current = read(path, CURRENT_VERSION_FILE)?;
    let mut reader = Reader(&current);
    let (Ok(number), Ok(checksum)) = (reader.array(), reader.array()) else {
        return Err(Error::Damaged("index/current is cut short".into()));
    };
    Ok((u64::from_le_bytes(number), u128::from_le_bytes(checksum)))
}

/// Reports damage if one of some tables has a sector that cannot be read. They need not be whole.
pub fn check_readable(path: &Path, is_wanted: impl Fn(TableId) -> bool) -> Result<(), Error> {
    for entry in fs::read_dir(path.join(TABLES_FOLDER))? {
        let entry = entry?;
        let is_wanted = entry.file_name().to_str().and_then(|name| name.parse().ok()).is_some_and(&is_wanted);
        let read_all = || io::copy(&mut fs::File::open(entry.path())?, &mut io::sink());
        if is_wanted && let Some(error) = read_all().err().filter(is_bad_sector) {
            return Err(Error::reading(entry.path().display(), error));
        }
    }
    Ok(())
}

/// Whether any of some tables has a file. If none has, that is durable.
pub fn has_table(path: &Path, is_wanted: impl Fn(TableId) -> bool) -> io::Result<bool> {
    let folder = path.join(TABLES_FOLDER);
    for entry in fs::read_dir(&folder)? {
        if entry?.file_name().to_str().and_then(|name| name.parse().ok()).is_some_and(&is_wanted) {
            return Ok(true);
        }
    }
    sync_directory(&folder).map(|()| false)
}

fn read(path: &Path, name: &str) -> Result<Vec<u8>, Error> {
    fs::read(path.join(name)).map_err(|error| Error::reading(format!("index/{name}"), error))
}

/// A table ends with the offset and length of its list of sections, which starts with their count.
/// `None` for a file that is not whole: `lsm-tree` refuses it.
fn count_sections(file: &fs::File) -> Option<u32> {
    let (mut offset, mut start) = ([0; 8], [0; 8]);
    file.read_exact_at(&mut offset, file.metadata().ok()?.len().checked_sub(16)?).ok()?;
    file.read_exact_at(&mut start, u64::from_le_bytes(offset)).ok()?;
    Some(u32::from_le_bytes(start.strip_prefix(b"TOC!")?.try_into().ok()?))
}

/// Hashes each table's file a piece at a time, and compares it with the checksum of its writing.
#[derive(Default)]
pub struct Scrubber {
    /// The rest of this round, the present table last. Newer tables wait for the next.
    round: Vec<TableId>,
    offset: u64,
    hasher: Xxh3Default,
}

impl Scrubber {
    /// `place` is the present table. A round goes by falling id, so a new scrubber can go on from there.
    pub fn step(
        &mut self,
        tables: &[Table],
        mut budget: usize,
        place: &mut Option<TableId>,
    ) -> Result<(), Error> {
        if self.round.is_empty() {
            self.round = tables.iter().map(Table::id).filter(|&id| place.is_none_or(|it| id <= it)).collect();
            self.round.sort_unstable();
        }
        while let Some(&id) = self.round.last() {
            if let Some(table) = tables.iter().find(|table| table.id() == id) {
                let is_whole = self
                    .hash(&table.path, &mut budget)
                    .map_err(|error| Error::reading(table.path.display(), error))?;
                if !is_whole {
                    break;
                }
                if self.hasher.digest128() != table.checksum().into_u128() {
                    return Err(Error::Damaged(format!("{} fails its checksum", table.path.display())));
                }
            }
            self.round.pop();
            self.offset = 0;
            self.hasher.reset();
        }
        *place = self.round.last().copied();
        Ok(())
    }

    /// Says whether it got to the end.
    fn hash(&mut self, path: &Path, budget: &mut usize) -> io::Result<bool> {
        let file = fs::File::open(path)?;
        let rest = file.metadata()?.len().saturating_sub(self.offset);
        let mut piece = vec![0; rest.min(*budget as u64) as usize];
        file.read_exact_at(&mut piece, self.offset)?;
        self.hasher.update(&piece);
        self.offset += piece.len() as u64;
        *budget -= piece.len();
        Ok(piece.len() as u64 == rest)
    }
}
