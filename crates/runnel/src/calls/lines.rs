//! `send --lines`. It sends all the lines that are at hand without waiting for their answers.
//!
//! The lines go through a [`Writer`](runnel_client::Writer), so what is stored is always the start of the input. Lines that
//! come faster than a quota allows wait for it.

use std::collections::VecDeque;
use std::io::{self, BufRead, BufReader};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::FutureExt;
use futures_util::future::OptionFuture;
use runnel_client::limits::{MAX_MESSAGE_BYTES, message_bytes};
use runnel_client::{Bytes, Channel, Client, Error, Failure, Header, Pending, Position};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};

use super::connection::Connection;
use super::messages::describe_sent;
use crate::{exit, output};

/// Of the lines that are sent and not yet answered, and about the most of those that wait to be.
const MAX_LINES: usize = 8_192;
const MAX_BYTES: usize = 4 << 20;
/// After a quota's refusal: the least pause, and how many lines are sent at once. Each stored line allows one more.
const MIN_PAUSE: Duration = Duration::from_millis(50);
const MIN_LINES: usize = 16;
const READ_BYTES: usize = 64 << 10;
const MARK: &[u8] = "\u{feff}".as_bytes();

/// The lines that have been sent.
struct Sent {
    /// Each with its text and its size.
    unanswered: VecDeque<(Pending<Position>, Bytes, usize)>,
    unanswered_bytes: usize,
    /// How many may be unanswered.
    window: usize,
    /// The lines that have failed, and when the first was refused that has not been stored since.
    failed: Vec<Bytes>,
    stuck_since: Option<Instant>,
    /// How many of the first lines are known to be stored, and how many might be.
    stored: u64,
    in_doubt: u64,
    failure: Option<Failure>,
}

pub async fn send(
    client: &Client,
    channel: Channel,
    headers: &[Header],
    connection: &Connection,
) -> Result<()> {
    let (mut input, mut at_hand, mut sent) = (read_in_background(), VecDeque::<Bytes>::new(), Sent::new());
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let (mut writer, mut printing) = (client.writer(&channel), None::<JoinHandle<Result<()>>>);
    let (mut input_error, mut paused_until) = (None, None);
    // `Ok` at the end of the input. After an error, only the answers that are still due are awaited, and they are not printed.
    let mut end: Option<Result<()>> = None;
    loop {
        let is_stopped = matches!(end, Some(Err(_)));
        if !is_stopped && let Some(until) = sent.pause_for_quota(connection.deadline) {
            sent.failed.drain(..).rev().for_each(|line| at_hand.push_front(line));
            (writer, paused_until) = (client.writer(&channel), Some(until));
        }
        let goes_on = !is_stopped && sent.failure.is_none() && (end.is_none() || !at_hand.is_empty());
        while goes_on
            && paused_until.is_none()
            && sent.unanswered.len() < sent.window
            && sent.unanswered_bytes < MAX_BYTES
            && let Some(line) = at_hand.pop_front()
        {
            let bytes = message_bytes(&line, headers);
            sent.unanswered.push_back((writer.send(line.clone(), headers.to_vec()), line, bytes));
            sent.unanswered_bytes += bytes;
        }
        if !goes_on && sent.unanswered.is_empty() && printing.is_none() {
            return sent.conclude(end.unwrap_or(Ok(())), input_error);
        }
        let stop = tokio::select! {
            positions = sent.answers(), if !sent.unanswered.is_empty() && printing.is_none() => {
                if !is_stopped {
                    let text: String = positions.into_iter().map(|it| describe_sent(it, connection)).collect();
                    // On a thread of its own, so that Ctrl-C works while the reader is stuck.
                    printing = Some(tokio::task::spawn_blocking(move || output::write(text.as_bytes())));
                }
                continue;
            }
            lines = input.recv(), if goes_on && end.is_none() && at_hand.is_empty() => {
                match lines {
                    Some(Ok(lines)) => at_hand = lines,
                    other => (end, input_error) = (Some(Ok(())), other.and_then(Result::err)),
                }
                continue;
            }
            Some(()) = OptionFuture::from(paused_until.map(sleep_until)) => {
                paused_until = None;
                continue;
            }
            Some(printed) = OptionFuture::from(printing.as_mut()) => printed?.err(),
            _ = interrupt.recv() => Some(exit::Interrupted(SignalKind::interrupt()).into()),
            _ = terminate.recv() => Some(exit::Interrupted(SignalKind::terminate()).into()),
        };
        (printing, end) = (None, stop.map(Err).or(end));
    }
}

impl Sent {
    fn new() -> Sent {
        Sent {
            unanswered: VecDeque::new(),
            unanswered_bytes: 0,
            window: MAX_LINES,
            failed: Vec::new(),
            stuck_since: None,
            stored: 0,
            in_doubt: 0,
            failure: None,
        }
    }

    /// Forgets a refusal that says when it passes, if no line may be stored behind it. Gives the time to send the failed lines again.
    fn pause_for_quota(&mut self, patience: Duration) -> Option<Instant> {
        let (Some(Failure::Refused(error)), true, 0) =
            (&self.failure, self.unanswered.is_empty(), self.in_doubt)
        else {
            return None;
        };
        let (now, delay) = (Instant::now(), error.retry_delay()?);
        if now + delay > *self.stuck_since.get_or_insert(now) + patience {
            return None;
        }
        (self.failure, self.window) = (None, MIN_LINES);
        Some(now + delay.max(MIN_PAUSE))
    }

    /// Waits for the oldest line's answer, and takes all that have come. Dropping the future loses nothing.
    async fn answers(&mut self) -> Vec<Position> {
        let (mut positions, mut outcome) = (Vec::new(), Some((&mut self.unanswered[0].0).await));
        while let Some(ended) = outcome {
            let (_, line, bytes) = self.unanswered.pop_front().expect("it has just ended");
            self.unanswered_bytes -= bytes;
            match ended {
                // A line is stored only if all before it are, even those whose answers were lost.
                Ok(position) => {
                    let skipped = std::mem::take(&mut self.in_doubt);
                    self.stored += skipped + 1;
                    (self.window, self.stuck_since) = (MAX_LINES.min(self.window + 1), None);
                    positions.extend(self.failure.is_none().then_some(position));
                }
                Err(failure) => {
                    self.in_doubt += u64::from(matches!(failure, Failure::Unknown(_)));
                    self.failure.get_or_insert(failure);
                    self.failed.push(line);
                }
            }
            outcome = self.unanswered.front_mut().and_then(|(send, ..)| send.now_or_never());
        }
        positions
    }

    fn conclude(self, end: Result<()>, input_error: Option<anyhow::Error>) -> Result<()> {
        let end = input_error.map_or(end, |error| Err(error.context("reading standard input")));
        let Sent { stored, in_doubt, .. } = self;
        let done = match stored {
            0 if in_doubt == 0 => "no line is stored".into(),
            0 => "no line is known to be stored".into(),
            _ => format!("the input is stored up to line {stored}"),
        };
        match (self.failure, end) {
            (Some(Failure::Unknown(cause)), _) => {
                let doubt = match in_doubt {
                    0 => "no later line is".into(),
                    _ => format!(
                        "the input may be stored up to line {}, and no later line is",
                        stored + in_doubt
                    ),
                };
                Err(Failure::Unknown(Error::new(cause.code(), format!("{}; {done}; {doubt}", cause.message)))
                    .into())
            }
            (Some(refusal), _) if stored == 0 => Err(refusal.into()),
            (Some(refusal), _) => Err(exit::after_effect(refusal.into(), done)),
            (None, Err(error)) if stored > 0 || error.is::<exit::Interrupted>() => {
                output::note!("Stopped: {done}, and the rest was not sent.");
                Err(error)
            }
            (None, end) => end,
        }
    }
}

/// Gives the lines that are at hand together, before any read that may wait. So a typed line goes at once.
fn read_in_background() -> mpsc::Receiver<Result<VecDeque<Bytes>>> {
    let (sender, receiver) = mpsc::channel(2);
    std::thread::spawn(move || {
        let (mut input, mut lines) = (BufReader::with_capacity(READ_BYTES, io::stdin()), VecDeque::new());
        let mut is_first = true;
        loop {
            // Only a read with no whole line at hand can fail or end, and `lines` is empty then.
            match next_line(&mut input, std::mem::take(&mut is_first)) {
                Ok(Some(line)) => lines.push_back(line.into()),
                Ok(None) => return,
                Err(error) => return drop(sender.blocking_send(Err(error))),
            }
            if !input.buffer().contains(&b'\n')
                && sender.blocking_send(Ok(std::mem::take(&mut lines))).is_err()
            {
                return;
            }
        }
    });
    receiver
}

/// A line without its LF or CRLF, and the first one without a byte-order mark.
fn next_line(input: impl BufRead, is_first: bool) -> Result<Option<Vec<u8>>> {
    let mut line = vec![];
    // The input may be endless, and one byte too many is enough for a refusal.
    input.take((MAX_MESSAGE_BYTES + MARK.len() + 2) as u64).read_until(b'\n', &mut line)?;
    let mut line = line.as_slice();
    if is_first {
        ensure!(!matches!(line, [0xff, 0xfe, ..] | [0xfe, 0xff, ..]), "it is in UTF-16; save it as UTF-8");
        line = line.strip_prefix(MARK).unwrap_or(line);
    }
    let body = line.strip_suffix(b"\r\n").or(line.strip_suffix(b"\n")).unwrap_or(line);
    Ok((!line.is_empty()).then(|| body.to_vec()))
}
