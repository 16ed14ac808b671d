//! Answers that are on their way or only just given, so that all who ask the same share one call.
//!
//! An answer may thus be older than another that its asker already has. A page that will keep an answer therefore adds
//! the state of the channel that it has `seen` to the URI, and shares only a call that began after that state.

use std::collections::HashMap;
use std::time::Duration;

use axum::http::{StatusCode, Uri};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::shapes::Written;
use crate::Problem;

const FRESH: Duration = Duration::from_secs(1);
/// So many answers are kept. Only those that are on their way can keep a new question out.
const MAX_QUESTIONS: usize = 128;

type Answer = Shared<BoxFuture<'static, (Instant, Result<Written, Problem>)>>;

#[derive(Default)]
pub struct Recent(Mutex<HashMap<Uri, Answer>>);

impl Recent {
    pub async fn answer(
        &self,
        question: Uri,
        find: impl Future<Output = Result<Written, Problem>> + Send + 'static,
    ) -> Result<Written, Problem> {
        let answer = {
            let mut answers = self.0.lock();
            answers.retain(|_, answer| answer.peek().is_none_or(|(at, _)| at.elapsed() < FRESH));
            if answers.len() >= MAX_QUESTIONS && !answers.contains_key(&question) {
                let given = answers.iter().filter_map(|(asked, answer)| Some((answer.peek()?.0, asked)));
                let Some(oldest) = given.min_by_key(|&(at, _)| at).map(|(_, asked)| asked.clone()) else {
                    let why = "the console has too much to look up";
                    return Err(Problem::new(StatusCode::TOO_MANY_REQUESTS, why));
                };
                answers.remove(&oldest);
            }
            let start = || {
                let answer = find.map(|found| (Instant::now(), found)).boxed().shared();
                // Left half done by a browser that has gone, it would keep its place in a node's queue.
                tokio::spawn(answer.clone());
                answer
            };
            answers.entry(question).or_insert_with(start).clone()
        };
        answer.await.1
    }

    /// After a change, nothing from before it may be shown.
    pub fn forget(&self) {
        self.0.lock().clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_open_questions_keep_another_out() {
        let (recent, uri) = (Recent::default(), |number| format!("/{number}").parse::<Uri>().unwrap());
        let at_once = async || Ok(Written::of(&serde_json::Value::Null));
        for number in 0..3 * MAX_QUESTIONS {
            assert!(recent.answer(uri(number), at_once()).await.is_ok());
        }
        for number in 3 * MAX_QUESTIONS..4 * MAX_QUESTIONS {
            assert!(recent.answer(uri(number), std::future::pending()).now_or_never().is_none());
        }
        assert!(recent.answer(uri(4 * MAX_QUESTIONS), at_once()).await.is_err());
    }
}
