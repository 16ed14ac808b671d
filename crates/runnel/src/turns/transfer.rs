//! `runnel turns export` and `runnel turns import`: finished turns, as JSON Lines.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use runnel_archive::Archive;
use runnel_client::{Client, export_records};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::mpsc;

use super::{feed, millis, open};
use crate::backup::KeyFile;
use crate::calls::Connection;
use crate::exit;
use crate::output::{self, note};
use crate::units::parse_finite_duration;

/// How often a long run says how far it has got.
const PROGRESS: Duration = Duration::from_secs(2);
/// A batch has the lines that are at hand, up to about this much.
const BATCH_BYTES: usize = 8 << 20;
const READ_BYTES: usize = 256 << 10;
/// Eight times the largest answer, which leaves room for its `text` and its results.
const MAX_LINE_BYTES: u64 = 256 << 20;

#[derive(Debug, clap::Args)]
pub struct Export {
    /// One conversation [default: all]
    #[arg(conflicts_with_all = ["prefix", "start", "follow"])]
    conversation: Option<String>,
    /// The conversations' topic
    #[arg(long, short, default_value = "turns")]
    topic: String,
    /// Only the conversations whose names start so
    #[arg(long, conflicts_with = "follow")]
    prefix: Option<String>,
    /// Leave out the names that sort before this one, to resume an export
    #[arg(long, value_name = "NAME", conflicts_with = "follow")]
    start: Option<String>,
    /// Read the conversation from this archive of backups, and not from a cluster
    #[arg(long, value_name = "ARCHIVE", requires = "conversation")]
    from: Option<PathBuf>,
    /// Which of its backups [default: the newest that has the conversation]
    #[arg(long, value_name = "NAME", requires = "from")]
    backup: Option<String>,
    #[command(flatten)]
    key: KeyFile,
    /// Go on without end, with the turns, trims and deletions that the feed reports to this subscribed group
    #[arg(long, value_name = "GROUP")]
    follow: Option<String>,
    /// With --follow, how long a batch's first event waits for others
    #[arg(long, value_name = "DURATION", default_value = "250ms", value_parser = parse_finite_duration)]
    linger: Duration,
    /// With --follow, run this for each batch, with the lines on its standard input. They come again until it exits with 0
    /// [default: print them]
    #[arg(last = true, value_name = "COMMAND", requires = "follow")]
    command: Vec<OsString>,
}

#[derive(Debug, clap::Args)]
pub struct Import {
    /// The lines [default: standard input]
    file: Option<PathBuf>,
    /// The conversations' topic, which is created if it is missing
    #[arg(long, short, default_value = "turns")]
    topic: String,
    /// Leave out the lines before this one, to resume an import
    #[arg(long, value_name = "LINE", default_value_t = 1)]
    start: u64,
}

pub async fn export(args: Export, connection: &Connection) -> Result<()> {
    if let Some(group) = &args.follow {
        let request = json!({ "group": group, "linger": millis(args.linger), "follows": true });
        let lines_of = |batch: &str| Ok(serde_json::from_str::<Vec<String>>(batch)?.concat());
        crate::log::start(crate::serve::LogFormat::Text)?;
        let ended = feed::pass_batches(&args.topic, &request, lines_of, &args.command, connection).await;
        crate::log::finish();
        return ended;
    }
    if args.from.is_some() {
        return tokio::task::spawn_blocking(move || export_from_backup(&args)).await?;
    }
    connection.with_client(async |client| export_from_cluster(client, &args).await).await
}

fn export_from_backup(args: &Export) -> Result<()> {
    let (archive, name) =
        args.from.as_ref().zip(args.conversation.as_ref()).context("name a conversation")?;
    let archive = Archive::open(&args.key.locate(archive)?)?;
    let found = runnel_archive::extract(&archive, args.backup.as_deref(), &args.topic, name)?;
    let lines = export_records(&args.topic, name, &found.messages, Instant::now())?;
    output::write(lines.as_bytes())?;
    note!("Exported {} turns from backup {}.", lines.lines().count(), found.backup);
    Ok(())
}

async fn export_from_cluster(client: &Client, args: &Export) -> Result<()> {
    #[derive(Deserialize)]
    struct Line {
        conversation: String,
    }
    let [prefix, start] = [&args.prefix, &args.start].map(|it| it.as_deref().unwrap_or_default());
    let request = json!({ "conversation": args.conversation, "prefix": prefix, "start": start });
    let mut export = client.turns(&args.topic, u64::MAX).begin("export", request);
    let (mut turns, mut lacking, mut shown_at) = (0, 0, Instant::now());
    while let Some(piece) = export.pull_unless_done().await? {
        output::write(piece.as_bytes())?;
        turns += piece.lines().count();
        lacking += piece.lines().filter(|line| line.ends_with(r#","lacks_results":true}"#)).count();
        if let Some(last) = piece.lines().next_back().filter(|_| shown_at.elapsed() >= PROGRESS) {
            note!("Exported {turns} turns, through {:?}.", serde_json::from_str::<Line>(last)?.conversation);
            shown_at = Instant::now();
        }
    }
    note!("Exported {turns} turns.");
    if lacking > 0 {
        note!(
            "warning: {lacking} of them lack their steps' results, which only a token with `consume` may read."
        );
    }
    Ok(())
}

pub async fn import(args: Import, connection: &Connection) -> Result<()> {
    let input: Box<dyn Read + Send> = match args.file.as_deref().filter(|file| *file != Path::new("-")) {
        Some(file) => Box::new(File::open(file).with_context(|| format!("can't read {}", file.display()))?),
        None => Box::new(io::stdin()),
    };
    let (sender, mut pieces) = mpsc::channel(BATCH_BYTES / READ_BYTES);
    std::thread::spawn(move || {
        if let Err(error) = read_lines(input, args.start, |piece| sender.blocking_send(Ok(piece)).is_ok()) {
            _ = sender.blocking_send(Err(error));
        }
    });
    let calls = async |client: &Client| {
        let link = client.turns(&args.topic, u64::MAX);
        open(&link).await?;
        let (mut counts, mut line, mut shown_at) = (Counts::default(), args.start.max(1), Instant::now());
        let mut at_hand = Vec::new();
        while pieces.recv_many(&mut at_hand, usize::MAX).await > 0 {
            let (mut lines, mut read) = (String::new(), Ok(()));
            for piece in at_hand.drain(..) {
                read = piece.map(|piece| lines += &piece);
            }
            let request = json!({ "lines": lines, "first_line": line }).to_string();
            let done = link.ask("import", &request).await;
            counts.add(&done.map_err(|it| exit::after_effect(it.into(), "the earlier lines are stored"))?)?;
            line += lines.matches('\n').count() as u64;
            read?;
            if shown_at.elapsed() >= PROGRESS {
                note!("{}, through line {}.", counts.describe(), line - 1);
                shown_at = Instant::now();
            }
        }
        connection.answer(counts.describe() + ".", json!(counts.0))
    };
    connection.with_client(calls).await
}

/// The sums of what the batches have done.
struct Counts(BTreeMap<String, u64>);

impl Default for Counts {
    fn default() -> Counts {
        Counts(["stored", "repeated", "removed", "spared"].map(|name| (name.into(), 0)).into())
    }
}

impl Counts {
    fn add(&mut self, batch: &str) -> Result<()> {
        for (name, count) in serde_json::from_str::<BTreeMap<String, u64>>(batch)? {
            *self.0.entry(name).or_default() += count;
        }
        Ok(())
    }

    fn describe(&self) -> String {
        let others = [
            ("repeated", "were there already"),
            ("removed", "trims and deletions"),
            ("spared", "trims and deletions left out, since their conversations have turns of this cluster"),
        ];
        let others = others
            .iter()
            .filter(|it| self.0[it.0] > 0)
            .map(|(name, what)| format!("; {} {what}", self.0[*name]));
        format!("Imported {} turns{}", self.0["stored"], String::from_iter(others))
    }
}

/// Gives `send` the whole lines that are at hand before any read that may wait, until it says no.
fn read_lines(input: impl Read, start: u64, send: impl Fn(String) -> bool) -> Result<()> {
    let (mut input, mut piece, mut line) =
        (BufReader::with_capacity(READ_BYTES, input), String::new(), Vec::new());
    for number in 1.. {
        let mut read = || {
            line.clear();
            (&mut input).take(MAX_LINE_BYTES).read_until(b'\n', &mut line)?;
            ensure!((line.len() as u64) < MAX_LINE_BYTES, "it is too long; give each turn a line of its own");
            let text = str::from_utf8(&line).ok().filter(|text| !text.contains('\0'));
            if number >= start {
                piece += text.context("it is not in UTF-8; save the file as UTF-8")?;
            }
            Ok(line.is_empty())
        };
        let is_done: Result<bool> = read();
        let goes_on = matches!(is_done, Ok(false));
        let is_due = !(piece.is_empty() || goes_on && input.buffer().contains(&b'\n'));
        if is_due && !send(std::mem::take(&mut piece)) || !goes_on {
            return is_done.map(drop).with_context(|| format!("line {number}"));
        }
    }
    Ok(())
}
