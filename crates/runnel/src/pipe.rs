//! Writes records that may be committed only once their reader has had them all.
//!
//! A pipe takes 64 KiB that nobody has asked for, and its reader takes whatever is there, though it may use one line and end.
//! But it reads again only when it has used what it took. So the last record is written alone, once the pipe is empty.
//! When that has been taken too, the reader has come to every record.

use std::io::{self, ErrorKind, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, fstat};
use rustix::io::{Errno, ioctl_fionread};

/// A reader that is waiting has usually emptied the pipe by then, and any sleep takes longer.
const SPIN: Duration = Duration::from_micros(100);
const MAX_PAUSE: Duration = Duration::from_millis(20);

/// `last_start` is where the last record begins. It fails with `BrokenPipe` if a pipe's reader ends before it has taken that.
pub fn hand_over(mut to: impl Write + AsFd, records: &[u8], last_start: usize) -> io::Result<()> {
    if FileType::from_raw_mode(fstat(&to)?.st_mode) != FileType::Fifo {
        return to.write_all(records).and_then(|()| to.flush());
    }
    for part in [&records[..last_start], &records[last_start..]].into_iter().filter(|part| !part.is_empty()) {
        to.write_all(part).and_then(|()| to.flush())?;
        wait_until_empty(to.as_fd())?;
    }
    Ok(())
}

/// Where the last of some lines begins.
pub fn last_line_start(lines: &str) -> usize {
    lines.trim_end_matches('\n').rfind('\n').map_or(0, |end| end + 1)
}

/// The system tells of a reader that has ended, but not of a pipe that has become empty.
fn wait_until_empty(pipe: BorrowedFd) -> io::Result<()> {
    let (began, mut has_reader) = (Instant::now(), true);
    while ioctl_fionread(pipe)? > 0 {
        let waited = began.elapsed();
        if !has_reader {
            return Err(ErrorKind::BrokenPipe.into());
        } else if waited < SPIN {
            std::thread::yield_now();
            continue;
        }
        let pause = Timespec::try_from(MAX_PAUSE.min(waited / 4)).expect("it is short");
        has_reader = match poll(&mut [PollFd::new(&pipe, PollFlags::empty())], Some(&pause)) {
            Err(Errno::INTR) => true,
            events => events? == 0,
        };
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn records_are_handed_over_only_if_the_reader_comes_to_the_last() {
        for wanted in 0..=3 {
            let (reader, writer) = io::pipe().unwrap();
            let head = std::thread::spawn(move || BufReader::new(reader).lines().take(wanted).count());
            let handed = hand_over(writer, b"1\n2\n3\n", last_line_start("1\n2\n3\n"));
            assert_eq!(handed.map_err(|it| it.kind()).err(), (wanted < 3).then_some(ErrorKind::BrokenPipe));
            assert_eq!(head.join().unwrap(), wanted);
        }
    }
}
