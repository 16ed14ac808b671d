//! What a host may ask, as JSON: `{"topic": "turns", "max_bytes": 1000, "op": {"send": {...}}}`. Durations are milliseconds.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, ready};
use runnel_client_core::{Instant, Outcome};
use runnel_proto::Code;
use serde::{Deserialize, Serialize};

use crate::conversation::transfer::{export, import};
use crate::conversation::{index, proviso, removal, watch, writes};
use crate::feed::{self, consumer};
use crate::io::{Io, refused};
use crate::json::encode;
use crate::server::{self, draft, outputs};
use crate::topic::{Open, Registry, Topic};
use crate::watched::{Watched, lock};

/// What the host has said about a call since it began.
#[derive(Default)]
pub struct Control {
    pub is_pulled: bool,
    pub drain: Option<Duration>,
}

#[derive(Deserialize)]
struct Request {
    topic: String,
    max_bytes: u64,
    op: Op,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Op {
    Open(Open),
    Send(writes::Message),
    Stop(writes::Stop),
    Reply(writes::Reply),
    Cancel(writes::Cancel),
    Rename { conversation: String, title: String },
    Read(watch::Read),
    Watch(watch::Watch),
    List(index::List),
    Reindex { prefix: String },
    Trim { conversation: String, older_than: u64 },
    Delete { conversation: String },
    DeleteAll { folder: String },
    Unlist { conversation: String },
    CheckBody { body: String },
    CompactIndexes {},
    CompactIndex { folder: String },
    Subscribe { group: String },
    Consume(consumer::Consume),
    DeleteReporting { conversation: String, force: bool },
    Export(export::Export),
    Import(import::Import),
    Serve(server::Serve),
    Metrics {},
    Sweep { quiet: u64 },
    Attempt { attempt: u64, note: draft::Note },
}

fn task<T: Serialize>(
    work: impl Future<Output = Outcome<T>> + Send + 'static,
) -> BoxFuture<'static, Outcome<String>> {
    work.map(|outcome| outcome.map(encode)).boxed()
}

/// What must keep its order among the host's commands happens before this returns.
pub fn begin(
    io: &Io,
    registry: &Arc<Mutex<Registry>>,
    call: u64,
    made_at: Instant,
    control: Watched<Control>,
    request: &[u8],
) -> BoxFuture<'static, Outcome<String>> {
    let Request { topic, max_bytes, op } = match serde_json::from_slice(request) {
        Ok(request) => request,
        Err(error) => {
            let why = error.to_string();
            return ready(Err(refused(
                Code::BadRequest,
                why.rsplit_once(" at line").map_or(&*why, |it| it.0),
            )))
            .boxed();
        }
    };
    let io = match op {
        // These go on for as long as there is work, as a listing of channels does, and end at the first step that fails.
        Op::Open(_)
        | Op::Watch(_)
        | Op::Subscribe { .. }
        | Op::Consume(_)
        | Op::Export(_)
        | Op::Import(_)
        | Op::Serve(_)
        | Op::Reindex { .. }
        | Op::DeleteAll { .. }
        | Op::CompactIndexes {}
        | Op::CompactIndex { .. }
        | Op::Sweep { .. } => io.clone(),
        _ => io.ending_by(made_at + io.timeout),
    };
    let topic = Topic::new(io, registry.clone(), topic, max_bytes);
    match op {
        Op::Open(open) => task(topic.open(open)),
        Op::Send(message) => task(proviso::answer(topic.clone(), writes::send(topic, message))),
        Op::Stop(stop) => task(proviso::answer(topic.clone(), writes::stop(topic, stop))),
        Op::Reply(reply) => task(writes::reply(topic, reply)),
        Op::Cancel(cancel) => task(writes::cancel(topic, cancel)),
        Op::Rename { conversation, title } => task(writes::rename(topic, conversation, title)),
        Op::Read(read) => watch::read(topic, read).boxed(),
        Op::Watch(request) => task(watch::watch(topic, call, control, request)),
        Op::List(list) => task(index::list(topic, list)),
        Op::Reindex { prefix } => task(index::rebuild(topic, prefix)),
        Op::Trim { conversation, older_than } => task(removal::trim_fully(topic, conversation, older_than)),
        Op::Delete { conversation } => task(removal::delete(topic, conversation)),
        Op::DeleteAll { folder } => task(removal::delete_all(topic, folder)),
        Op::Unlist { conversation } => task(async move { index::unlist(&topic, &conversation).await }),
        Op::CompactIndexes {} => task(index::compact_all(topic)),
        Op::CompactIndex { folder } => task(async move { index::drop_absent_names(&topic, &folder).await }),
        Op::Subscribe { group } => task(feed::subscribe(topic, group)),
        Op::Consume(request) => task(consumer::consume(topic, call, control, request)),
        Op::DeleteReporting { conversation, force } => {
            task(async move { feed::deletion::delete(&topic, &conversation, force).await })
        }
        Op::Export(request) => task(export::export(topic, call, control, request)),
        Op::Import(request) => task(import::import(topic, request)),
        Op::Serve(settings) => task(server::serve(topic, call, control, settings)),
        Op::CheckBody { body } => task(ready(crate::body::check(&body))),
        Op::Metrics {} => task(ready(Ok(topic.with_metrics(|metrics| metrics.to_text(&topic.name))))),
        Op::Sweep { quiet } => task(async move { outputs::sweep(&topic, quiet).await }),
        Op::Attempt { attempt, note } => {
            task(draft::take_note(lock(registry).drafts.get(&attempt).cloned(), note))
        }
    }
}
