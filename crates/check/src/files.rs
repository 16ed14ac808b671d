//! Judges histories that are too large to hold in memory, on every core.
//!
//! A first pass notes where each channel's lines are. A second reads them back, a channel at a time. So
//! memory holds 24 bytes for each event, and the events themselves only of the channels being judged.

use std::fs::File;
use std::hash::BuildHasher;
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use foldhash::quality::FixedState;
use rayon::prelude::*;

use crate::facts::Run;
use crate::history::Event;
use crate::judge::judge_channels;
use crate::report::Report;
use crate::rules;
use crate::tally::Tally;

/// How much of a file is read before its lines are shared out to be parsed.
const CHUNK_BYTES: usize = 8 << 20;

/// A history could not be read.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("can't read {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("line {line} of {} is not an event (see docs/internals/history.md): {cause}", path.display())]
    Malformed { path: PathBuf, line: u64, cause: serde_json::Error },
}

/// Where an event is. Channels whose names hash alike are read together, and told apart then.
struct Place {
    channel_hash: u64,
    file: u32,
    offset: u64,
    length: u32,
}

#[derive(Default)]
struct Index {
    places: Vec<Place>,
    circumstances: Vec<Event>,
}

enum Line {
    OnChannel { hash: u64 },
    Circumstance(Box<Event>),
    Blank,
}

/// Judges the files as one history. They must be regular files, since each is read twice.
///
/// A file's last line is ignored if it was cut short, as a killed recorder leaves it.
pub fn check_files(paths: &[impl AsRef<Path>]) -> Result<Report, FileError> {
    let mut index = Index::default();
    let mut files = Vec::new();
    for path in paths {
        let path = path.as_ref();
        let file = File::open(path).map_err(|cause| io_error(path, cause))?;
        index.add(files.len() as u32, &file, path)?;
        files.push((file, path));
    }
    let Index { mut places, circumstances } = index;
    places.par_sort_unstable_by_key(|place| (place.channel_hash, place.file, place.offset));

    let mut tally = Tally::default();
    match Run::new(&circumstances.iter().collect::<Vec<_>>()) {
        Ok(run) => {
            tally = judge_places(&run, &places, &files)?;
            rules::conclude(&run, &mut tally);
        }
        Err(flaw) => tally.flawed(flaw),
    }
    tally.events = (places.len() + circumstances.len()) as u64;
    Ok(tally.into_report())
}

fn judge_places(run: &Run, places: &[Place], files: &[(File, &Path)]) -> Result<Tally, FileError> {
    let read = |place: &Place| -> Result<Event, FileError> {
        let (file, path) = &files[place.file as usize];
        let mut line = vec![0; place.length as usize];
        file.read_exact_at(&mut line, place.offset).map_err(|cause| io_error(path, cause))?;
        // It parsed in the first pass, so the file has changed since.
        serde_json::from_slice(&line).map_err(|cause| io_error(path, cause.into()))
    };
    places
        .par_chunk_by(|a, b| a.channel_hash == b.channel_hash)
        .try_fold(Tally::default, |mut tally, places| {
            let events = places.iter().map(read).collect::<Result<Vec<_>, _>>()?;
            judge_channels(run, &events, &mut tally);
            Ok(tally)
        })
        .try_reduce(Tally::default, |a, b| Ok(a.merge(b)))
}

impl Index {
    fn add(&mut self, number: u32, file: &File, path: &Path) -> Result<(), FileError> {
        let mut reader = BufReader::new(file);
        let (mut offset, mut line) = (0, 0);
        let mut chunk = Vec::new();
        loop {
            let ends = read_lines(&mut reader, &mut chunk).map_err(|cause| io_error(path, cause))?;
            if ends.is_empty() {
                return Ok(());
            }
            let starts = std::iter::once(&0).chain(&ends);
            let texts: Vec<&[u8]> = starts.zip(&ends).map(|(start, end)| &chunk[*start..*end]).collect();
            let parsed: Vec<_> = texts.par_iter().map(|text| parse(text)).collect();
            for (text, parsed) in texts.into_iter().zip(parsed) {
                line += 1;
                let length = text.len() as u32;
                match parsed.map_err(|cause| FileError::Malformed { path: path.into(), line, cause })? {
                    Line::OnChannel { hash } => {
                        self.places.push(Place { channel_hash: hash, file: number, offset, length })
                    }
                    Line::Circumstance(event) => self.circumstances.push(*event),
                    Line::Blank => {}
                }
                offset += text.len() as u64;
            }
        }
    }
}

/// Fills the chunk with whole lines, and says where each ends.
fn read_lines(reader: &mut impl BufRead, chunk: &mut Vec<u8>) -> io::Result<Vec<usize>> {
    chunk.clear();
    let mut ends = Vec::new();
    while chunk.len() < CHUNK_BYTES && reader.read_until(b'\n', chunk)? > 0 {
        ends.push(chunk.len());
    }
    Ok(ends)
}

fn parse(text: &[u8]) -> serde_json::Result<Line> {
    if text.trim_ascii().is_empty() {
        return Ok(Line::Blank);
    }
    match serde_json::from_slice::<Event>(text) {
        Ok(event) => Ok(match event.channel() {
            Some(name) => Line::OnChannel { hash: FixedState::default().hash_one(name) },
            None => Line::Circumstance(Box::new(event)),
        }),
        Err(cause) if cause.is_eof() && !text.ends_with(b"\n") => Ok(Line::Blank),
        Err(cause) => Err(cause),
    }
}

fn io_error(path: &Path, cause: io::Error) -> FileError {
    FileError::Io { path: path.into(), cause }
}
