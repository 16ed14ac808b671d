//! Several appends to one stream, which are stored in their order, without a round trip between them and without a hole.
//!
//! They are made as a chain, in which the shard stores each only if it has stored the one before. If one fails and is then
//! stored at another try, the rest are made again, in chains that begin short. Otherwise the rest fail with it.

use std::time::Duration;

use axum::http::StatusCode;
use runnel_client::{Append, Appended, Code, Failure, Outcome};
use tokio::time::Instant;

use super::retries::{Writer, is_stored};
use super::trace::Traced;
use crate::Problem;

/// No append, and no second try, begins later than this after the first.
pub const PATIENCE: Duration = Duration::from_secs(10);

/// Gives `take` the last outcome of each append, in order. `first_tries` are those of a chain of them all, or else none.
pub async fn append(
    writer: Writer<'_>,
    appends: &[Append],
    first_tries: Vec<Outcome<Appended>>,
    deadline: Instant,
    mut take: impl FnMut(Result<Appended, Problem>),
) {
    let (mut tries, mut chain_length, mut rest) = (first_tries.into_iter(), appends.len(), appends);
    while let [append, later @ ..] = rest {
        let chain = std::mem::replace(&mut rest, later).iter().take(chain_length);
        if tries.len() == 0 {
            if let Err(problem) = check_still_allowed(writer, deadline) {
                take(Err(problem));
                break;
            }
            let calls = chain.map(|append| (writer.channel.clone(), append.clone().into()));
            tries = writer.client.try_append_all(calls.collect()).await.into_iter();
            chain_length = appends.len().min(2 * chain_length);
        }
        let mut outcome = tries.next().expect("the chain has it");
        if !is_stored(&outcome) && !matches!(outcome, Err(Failure::Unknown(_))) {
            (tries, chain_length) = (Vec::new().into_iter(), 1);
            if check_still_allowed(writer, deadline).is_ok() {
                outcome = Box::pin(writer.go_on(Traced::plain(append.clone()), outcome)).await;
            }
        }
        let has_failed = !is_stored(&outcome);
        take(outcome.map_err(Problem::from));
        if has_failed {
            break;
        }
    }
    // Those of the same chain as one that has ended as unknown may be stored, if that is.
    for _ in rest {
        take(match tries.next() {
            None | Some(Err(Failure::Refused(_))) => Err(behind_failure()),
            Some(outcome) => outcome.map_err(Problem::from),
        });
    }
}

/// The outcome of a line that is not stored because it would leave a hole.
pub fn behind_failure() -> Problem {
    Problem::new(StatusCode::FAILED_DEPENDENCY, "an earlier line has failed, so this one is not stored")
        .with_code(Code::EarlierSendRefused.as_str_name())
}

fn check_still_allowed(writer: Writer<'_>, deadline: Instant) -> Result<(), Problem> {
    writer.caller.confirm()?;
    match Instant::now() < deadline {
        true => Ok(()),
        false => Err(Problem::unavailable("the earlier appends to this stream took too long; try again")),
    }
}
