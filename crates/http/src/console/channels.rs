//! One channel, and the search by name. Looking moves nothing and does not count as activity.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{Query, State};
use axum::http::{StatusCode, Uri};
use axum::{Extension, Json};
use futures_util::future::join_all;
use runnel_client::{ANY_GENERATION, Channel, ChannelInfo, Failure, Position, ShardId, Start};
use runnel_node::audit::{Act, Purpose};
use serde::Deserialize;
use serde_json::{Value, json};

use super::poller::{Poller, Pollers};
use super::shapes::{Written, describe, is_suspended, message};
use crate::Problem;
use crate::access::Operator;
use crate::roles::{self, Role};

const MESSAGES: u32 = 20;
/// The page shows the first 50 names of all shards, which may all be of one.
const NAMES_PER_SHARD: usize = 50;
/// One step of a search is of so many shards for each node, so that it ends soon even if they are all slow.
const STEP_PER_NODE: usize = 4;
const MAX_STEP: usize = 32;

#[derive(Deserialize)]
pub struct Named {
    topic: String,
    name: String,
    /// For a read.
    from: Option<String>,
    /// For a search: the shard to go on from. If absent, only the shard that owns the name itself is asked.
    shard: Option<u32>,
    /// For a search: only suspended channels are wanted.
    #[serde(default)]
    suspended: bool,
    /// For a search: only `shard` is asked, for the names above this one.
    after: Option<String>,
    /// For a suspend or resume. Every group if absent.
    group: Option<String>,
    /// For a suspend. Until a resume if absent.
    seconds: Option<u64>,
    /// For a skip: the position of the group's first unread message.
    message: Option<String>,
    /// For a skip: the generation in which the page got that position.
    generation: Option<u64>,
}

impl Named {
    fn channel(&self) -> Channel {
        let channel = Channel::new(self.name.clone()).in_topic(self.topic.clone());
        match &self.group {
            Some(group) => channel.for_group(group.clone()),
            None => channel,
        }
    }

    fn change(&self, call: &'static str, detail: Value) -> Act<'_> {
        Act {
            topic: Some(runnel_proto::name::or_default(self.topic.as_bytes())),
            channel: Some(self.name.as_bytes()),
            group: self.group.as_deref().map(str::as_bytes),
            detail,
            ..Act::new(call, Purpose::Change)
        }
    }

    fn shard(&self, poller: &Poller) -> u32 {
        poller.client.locate(self.channel()).map_or(0, |location| location.shard.0)
    }
}

pub async fn inspect(
    State(pollers): State<Pollers>,
    question: Uri,
    Query(named): Query<Named>,
) -> Result<Written, Problem> {
    let poller = pollers.visit()?;
    let own = poller.clone();
    let find = async move {
        let channel = own.paced(named.shard(&own), |client| client.inspect(named.channel())).await?;
        Ok(Written::of(&describe(&named.topic, own.role(&named.topic).await?, &channel)))
    };
    poller.recent.answer(question, find).await
}

pub async fn read(
    State(pollers): State<Pollers>,
    question: Uri,
    Query(named): Query<Named>,
) -> Result<Written, Problem> {
    let from = named.from.as_deref().map(str::parse::<Position>).transpose();
    let from = from.map_err(|error| Problem::new(StatusCode::BAD_REQUEST, error.to_string()))?;
    let start = from.map_or(Start::Last(MESSAGES.into()), |position| Start::Next {
        position,
        generation: ANY_GENERATION,
    });
    let poller = pollers.visit()?;
    let own = poller.clone();
    let find = async move {
        let page =
            own.paced(named.shard(&own), |client| client.read(named.channel(), start, MESSAGES)).await?;
        Ok(Written::of(&json!({ "messages": page.messages.iter().map(message).collect::<Value>() })))
    };
    poller.recent.answer(question, find).await
}

/// Names are spread over all shards, so a search goes in steps, for as long as the browser asks for the next. No index
/// has the suspended channels, so the search for those also goes through each shard's further pages.
pub async fn search(
    State(pollers): State<Pollers>,
    question: Uri,
    Query(named): Query<Named>,
) -> Result<Written, Problem> {
    let poller = pollers.visit()?;
    let own = poller.clone();
    let find = async move {
        let (picture, cluster) = (own.picture().await?, own.client.ready().await?);
        let all = &cluster.shards;
        let is_wanted = |id: &u32| match (named.shard, &named.after) {
            (None, _) => *id == named.shard(&own),
            (Some(first), None) => *id >= first,
            (Some(only), Some(_)) => *id == only,
        };
        let ids = std::collections::BTreeSet::from_iter(cluster.owners().map(|shard| shard.0));
        let mut shards = ids.into_iter().filter(is_wanted);
        let list = async |shard| {
            if picture.health.leader(shard).is_none() {
                return Ok(None);
            }
            let after = Bytes::from(named.after.clone().unwrap_or_default());
            let listing = own.client.list(&named.topic, &named.name);
            let read = || listing.page(ShardId(shard), after);
            let page = match named.suspended {
                true => own.paced_walk(shard, read).await,
                false => own.paced(shard, |_| read()).await,
            };
            match page.map_err(Problem::from) {
                // A name that is too long or a topic that is unknown must not pass for a silent shard.
                Err(problem) if problem.status.is_client_error() => Err(problem),
                page => Ok(page.ok()),
            }
        };
        let step: Vec<u32> =
            shards.by_ref().take(MAX_STEP.min(STEP_PER_NODE * cluster.members.len())).collect();
        let mut pages =
            join_all(step.iter().copied().map(list)).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        let mut further_pages = Vec::new();
        for (shard, page) in step.iter().zip(&mut pages) {
            let Some(page) = page.as_mut().filter(|_| named.suspended) else { continue };
            page.channels.retain(is_suspended);
            let after = std::mem::take(&mut page.next);
            if !after.is_empty() {
                further_pages.push(json!({ "shard": shard, "after": String::from_utf8_lossy(&after) }));
            }
        }
        let silent = step.iter().zip(&pages).filter_map(|(shard, page)| page.is_none().then_some(*shard));
        let role = Role::of(&cluster, &named.topic);
        let most = if named.suspended { usize::MAX } else { NAMES_PER_SHARD };
        // An index sorts ahead of its folder's conversations, and is easily taken for one.
        let is_shown =
            |it: &&ChannelInfo| !role.is_index(&it.name) || it.name == named.name || named.suspended;
        let channels =
            pages.iter().flatten().flat_map(|page| page.channels.iter().filter(is_shown).take(most));
        Ok(Written::of(&json!({
            "channels": channels.map(|channel| describe(&named.topic, role, channel)).collect::<Value>(),
            "has_more": pages.iter().flatten().any(|page| page.channels.len() > most || !page.next.is_empty()),
            "silent_shards": silent.collect::<Value>(),
            "further_pages": further_pages,
            "next_shard": shards.next(),
            "shards": all.len() - 1,
        })))
    };
    poller.recent.answer(question, find).await
}

pub async fn suspend(
    State(pollers): State<Pollers>,
    Extension(by): Extension<Operator>,
    Json(named): Json<Named>,
) -> Result<Written, Problem> {
    let millis = named.seconds.map_or(runnel_client::NEVER, |seconds| seconds.saturating_mul(1_000));
    by.report(named.change("suspend", json!({ "duration": millis })));
    let (poller, duration) = (pollers.visit()?, named.seconds.map_or(Duration::MAX, Duration::from_secs));
    let role = poller.role(&named.topic).await?;
    if role.for_group(named.group.as_deref().unwrap_or(roles::GROUP)) == Role::Outputs {
        let why = "this channel only has the text of an answer, which would go on; suspend its conversation instead";
        return Err(Problem::new(StatusCode::CONFLICT, why));
    }
    if role.is_index(named.name.as_bytes()) {
        let why =
            "this channel only lists a folder's conversations, which would go on; suspend those instead";
        return Err(Problem::new(StatusCode::CONFLICT, why));
    }
    let (client, channel) = (poller.client.clone(), named.channel());
    change(poller, named, by, "suspended".into(), async move { client.suspend_for(channel, duration).await })
        .await
}

pub async fn resume(
    State(pollers): State<Pollers>,
    Extension(by): Extension<Operator>,
    Json(named): Json<Named>,
) -> Result<Written, Problem> {
    by.report(named.change("resume", Value::Null));
    let poller = pollers.visit()?;
    let (client, channel) = (poller.client.clone(), named.channel());
    change(poller, named, by, "resumed".into(), async move { client.resume(channel).await }).await
}

pub async fn skip(
    State(pollers): State<Pollers>,
    Extension(by): Extension<Operator>,
    Json(named): Json<Named>,
) -> Result<Written, Problem> {
    let message = named.message.as_deref().unwrap_or_default().parse::<Position>();
    let message = message.map_err(|error| Problem::new(StatusCode::BAD_REQUEST, error.to_string()))?;
    by.report(named.change("skip", json!({ "message": message.to_string() })));
    let poller = pollers.visit()?;
    let (client, channel, how) =
        (poller.client.clone(), named.channel(), format!("moved past its message {message}"));
    let generation = named.generation.unwrap_or(0);
    change(poller, named, by, how, async move { client.skip_stored(channel, message, generation).await })
        .await
}

/// Makes a change and logs it, in a task of its own, since the request's is dropped if its browser goes.
async fn change<T>(
    poller: Arc<Poller>,
    named: Named,
    Operator { subject: by, .. }: Operator,
    how: String,
    call: impl Future<Output = Result<T, Failure>> + Send + 'static,
) -> Result<Written, Problem> {
    let task = tokio::spawn(async move {
        let outcome = call.await.map(drop);
        let has = match outcome {
            Ok(()) => "has",
            Err(Failure::Unknown(_)) => "may have",
            Err(Failure::Refused(_)) => return outcome,
        };
        let Named { topic, name, group, seconds, .. } = &named;
        tracing::info!(
            topic,
            channel = name,
            group,
            seconds,
            by,
            "a channel {has} been {how} from the console"
        );
        poller.recent.forget();
        if outcome.is_ok()
            && let Ok(channel) = poller.client.inspect(named.channel()).await
        {
            poller.lagging.lock().note(topic, [channel]);
        }
        outcome
    });
    task.await.map_err(|_| Problem::unavailable("the node is stopping"))??;
    Ok(Written::of(&json!({})))
}
