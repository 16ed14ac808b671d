//! Results go to standard output, and remarks to standard error. A write has been flushed when it
//! returns, and a closed pipe is an error, where `println!` would panic.

use std::io::{self, Write};
use std::{array, fmt, iter};

use anyhow::{Context, Result};

/// Prints a line of results.
macro_rules! say {
    ($($format:tt)*) => {
        $crate::output::write(format!("{}\n", format_args!($($format)*)).as_bytes())
    };
}

/// Prints a remark. If that fails there is nowhere left to say so.
macro_rules! note {
    ($($format:tt)*) => {{
        use std::io::Write;
        let _ = writeln!(std::io::stderr(), $($format)*);
    }};
}

pub(crate) use {note, say};

/// Nobody reads standard output any more, as after `| head`.
#[derive(Debug)]
pub struct ReaderGone;

impl fmt::Display for ReaderGone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("standard output has been closed")
    }
}

impl std::error::Error for ReaderGone {}

pub fn write(bytes: &[u8]) -> Result<()> {
    let mut stdout = io::stdout().lock();
    explain(stdout.write_all(bytes).and_then(|()| stdout.flush()))
}

/// Prints records that are then committed. See [`pipe::hand_over`](crate::pipe::hand_over).
pub async fn hand_over(records: Vec<u8>, last_start: usize) -> Result<()> {
    // On a thread of its own, so that Ctrl-C works while the reader is stuck.
    let write = move || crate::pipe::hand_over(io::stdout().lock(), &records, last_start);
    explain(tokio::task::spawn_blocking(write).await?)
}

fn explain(written: io::Result<()>) -> Result<()> {
    match written {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(ReaderGone.into()),
        written => written.context("writing to standard output"),
    }
}

/// Prints columns that are as wide as their widest cell.
pub fn table<const N: usize>(heads: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> Result<()> {
    let rows: Vec<[String; N]> = iter::once(heads.map(String::from)).chain(rows).collect();
    let widths: [usize; N] =
        array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).fold(0, usize::max));
    rows.iter().try_for_each(|row| {
        let cells = iter::zip(row, widths).map(|(cell, width)| format!("{cell:width$}  "));
        say!("{}", cells.collect::<String>().trim_end())
    })
}

/// Anyone's bytes as one line that can't steer a terminal.
pub fn printable(bytes: &[u8]) -> String {
    let mut text = String::new();
    for chunk in bytes.utf8_chunks() {
        for character in chunk.valid().chars() {
            // These turn the rest of the line round, which may be another user's text or the command's own.
            if character.is_control()
                || matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
            {
                text.extend(character.escape_default());
            } else {
                text.push(character);
            }
        }
        text += &chunk.invalid().escape_ascii().to_string();
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_characters_and_stray_bytes_are_escaped() {
        assert_eq!(printable(b"caf\xc3\xa9 \"x\"\n\x1b[2J\xff"), r#"café "x"\n\u{1b}[2J\xff"#);
        assert_eq!(printable("a\u{202e}b\u{2067} שלום".as_bytes()), r"a\u{202e}b\u{2067} שלום");
    }
}
