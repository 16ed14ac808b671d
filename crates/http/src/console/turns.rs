//! A conversation as its turns, which the engine of turns reads.

use std::collections::BTreeMap;

use axum::extract::{Query, State};
use axum::http::Uri;
use runnel_client::Channel;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};

use super::poller::Pollers;
use super::shapes::{SHOWN_BODY_BYTES, Written};
use crate::Problem;

const TURNS: u32 = 10;
const SHOWN_PARTS: usize = 50;

#[derive(Deserialize)]
pub struct Asked {
    topic: String,
    name: String,
    /// A turn's cursor. Without it, the latest turns are given.
    before: Option<String>,
}

type Turn<'a> = BTreeMap<&'a str, &'a RawValue>;

#[derive(Deserialize)]
struct Page<'a> {
    #[serde(borrow)]
    turns: Vec<Turn<'a>>,
    more: bool,
}

pub async fn read(
    State(pollers): State<Pollers>,
    question: Uri,
    Query(asked): Query<Asked>,
) -> Result<Written, Problem> {
    let poller = pollers.visit()?;
    let own = poller.clone();
    let find = async move {
        let channel = Channel::new(asked.name.clone()).in_topic(asked.topic.clone());
        let shard = own.client.locate(channel).map_or(0, |location| location.shard.0);
        let request =
            json!({ "conversation": asked.name, "last": TURNS, "before": asked.before }).to_string();
        let page =
            own.paced(shard, |client| client.turns(&asked.topic, u64::MAX).ask("read", &request)).await?;
        let Page { turns, more } = serde_json::from_str(&page).expect("the engine has written it");
        Ok(Written::of(&json!({ "turns": turns.into_iter().map(shorten).collect::<Value>(), "more": more })))
    };
    poller.recent.answer(question, find).await
}

fn shorten(mut turn: Turn) -> Value {
    let text = turn.remove("text");
    let parts = turn.remove("parts").and_then(|parts| serde_json::from_str(parts.get()).ok());
    let parts: Vec<&RawValue> = parts.unwrap_or_else(|| Vec::from_iter(text));
    let mut shown = Map::from_iter(turn.into_iter().map(|(name, value)| (name.into(), excerpt(value))));
    shown.insert("more_parts".into(), parts.len().saturating_sub(SHOWN_PARTS).into());
    shown.insert("parts".into(), parts.into_iter().take(SHOWN_PARTS).map(excerpt).collect());
    shown.into()
}

/// A value that is large, or that has no form in Rust, such as half of a surrogate pair, becomes the start of its text.
fn excerpt(value: &RawValue) -> Value {
    let json = value.get();
    if json.len() <= SHOWN_BODY_BYTES {
        return serde_json::from_str(json).unwrap_or_else(|_| json.into());
    }
    let text: String = serde_json::from_str(json).unwrap_or_else(|_| json.into());
    format!("{}…", &text[..text.floor_char_boundary(SHOWN_BODY_BYTES)]).into()
}
