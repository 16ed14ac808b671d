//! How a command that failed ends: a line on standard error, and a status that tells a script whether
//! the call may have taken effect.

use std::process::ExitCode;

use runnel_client::Failure;

use crate::output::{ReaderGone, note};

pub const HELP: &str = "Exit status:
  0  ok
  1  an error, or a broken promise found by `bench` or `check`
  2  wrong usage
  3  refused: the call certainly had no effect
  4  unknown: the call may or may not have taken effect
  5  `serve`: the node has been removed from its cluster, or has been replaced by another machine, a restore or a salvage
  141  standard output was closed, as by `| head`";

const REFUSED: u8 = 3;
pub const UNKNOWN: u8 = 4;
/// Apart from other errors, so that what restarts a node can be told not to.
const REMOVED: u8 = 5;
/// What a shell reports for any other program whose reader has gone: 128 and SIGPIPE.
const READER_GONE: u8 = 141;

/// For an error that comes when the command has `done` something. A script may repeat a command that was refused,
/// so this one must end otherwise.
pub fn after_effect(error: anyhow::Error, done: impl std::fmt::Display) -> anyhow::Error {
    match error.downcast_ref() {
        Some(Failure::Refused(_)) => error.context(PartlyDone(done.to_string())),
        _ => error,
    }
}

pub fn is_partly_done(error: &anyhow::Error) -> bool {
    error.is::<PartlyDone>()
}

/// What a command had done before a refusal. The refusal stays inside the error, for `--json` to print.
#[derive(Debug)]
struct PartlyDone(String);

impl std::fmt::Display for PartlyDone {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// A signal has stopped a command, which has first said how far it had got.
#[derive(Debug)]
pub struct Interrupted(pub tokio::signal::unix::SignalKind);

impl std::fmt::Display for Interrupted {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("interrupted")
    }
}

impl std::error::Error for Interrupted {}

pub fn report(error: &anyhow::Error) -> ExitCode {
    if let Some(Interrupted(signal)) = error.downcast_ref() {
        // As a shell reports any other program that the signal has ended.
        return ExitCode::from(128 + signal.as_raw_value() as u8);
    }
    if error.is::<ReaderGone>() {
        return ExitCode::from(READER_GONE);
    }
    match error.downcast_ref() {
        Some(Failure::Refused(cause)) if let Some(done) = error.downcast_ref::<PartlyDone>() => {
            note!("error: {done}, and the rest was refused: {cause}");
            ExitCode::FAILURE
        }
        Some(Failure::Refused(cause)) => {
            note!("refused: {cause}");
            ExitCode::from(REFUSED)
        }
        Some(Failure::Unknown(cause)) => {
            note!("outcome unknown: {cause}");
            ExitCode::from(UNKNOWN)
        }
        None => {
            crate::log::last_words(format_args!("error: {error:#}"));
            match error.downcast_ref() {
                Some(
                    runnel_node::Error::Removed(_)
                    | runnel_node::Error::Superseded(_)
                    | runnel_node::Error::Replaced(_),
                ) => ExitCode::from(REMOVED),
                _ => ExitCode::FAILURE,
            }
        }
    }
}
