//! A holder's read, which has follows of its own, or a read of messages one by one.

use std::sync::Arc;

use axum::http::StatusCode;
use axum::response::Response;
use runnel_auth::Action;
use runnel_client::{ANY_GENERATION, Channel, Client, Follow, FollowStart, Form};

use super::hold::{self, HeldOffset};
use super::renewal::Renewal;
use super::shapes;
use crate::Problem;
use crate::streams::Streams;
use crate::streams::asked::Asked;
use crate::streams::chunk::Chunk;
use crate::streams::live::{self, Live, STEP_BYTES, Source, Step};
use crate::streams::offset::{Bookmark, Offset};

/// In milliseconds. A follow keeps its lease to the end of its wait, also if the reader has gone.
const WAIT: u32 = 10_000;

/// Attaches, if the request names a group and nothing that it has got to.
pub async fn read(streams: &Streams, asked: &Asked) -> Result<Response, Problem> {
    let (offset, has_group) = (live::offset(asked)?, asked.parameter("group")?.is_some());
    let is_holder = has_group || offset.is_some_and(hold::is_held);
    let action = if is_holder { Action::Consume } else { Action::Read };
    let (client, channel) = (&streams.client(asked)?, hold::channel(asked, action)?);
    let attaches = has_group && matches!(offset, None | Some("-1"));
    let (lists_messages, live) = (shapes::lists_messages(asked)?, Live::begin(streams, asked)?);
    let live = match live {
        Some(live) if lists_messages && !is_holder => {
            let (first, reader) = live::open(streams, asked, &channel, Offset::parse(offset)?, &live).await?;
            return live.respond(asked, listed(&first.chunk), Listing(reader)).await;
        }
        live => live,
    };
    let place = match offset {
        _ if attaches => Place::Held(hold::attach(client, asked, &channel).await?.into()),
        Some(offset) if is_holder => Place::Held(offset.parse()?),
        offset => Place::Plain(Offset::parse(offset)?),
    };
    let await_creation = live.as_ref().is_some_and(|live| live.awaits_creation);
    let renewal = match place {
        Place::Held(held) => {
            Some(Renewal::begin(asked, client.leased(&channel, held.token).in_generation(ANY_GENERATION)))
        }
        Place::Plain(_) => None,
    };
    let mut reader = Reader {
        client: client.clone(),
        channel: channel.clone(),
        place,
        renewal,
        lists_messages,
        await_creation,
    };
    let max_bytes = if live.is_some() { STEP_BYTES } else { 0 };
    let after = match reader.place {
        Place::Plain(offset) => offset.position(),
        Place::Held(held) => Some(held.position),
    };
    let first = reader.follow(Follow { max_bytes, ..Follow::default() });
    let first = streams.reads.in_turn(asked, client, &channel, after, first).await;
    if !attaches {
        return respond(asked, live, first?, reader).await;
    }
    // The caller must learn of its hold at once, or whatever gives up on the request would attach again. And it
    // must not be told of a refusal, which would say that nobody has been displaced.
    let mut first = first.unwrap_or_else(|_| reader.nothing_yet());
    first.is_news = true;
    let unknown = |problem| Problem { status: StatusCode::GATEWAY_TIMEOUT, ..problem };
    respond(asked, live, first, reader).await.map_err(unknown)
}

async fn respond(
    asked: &Asked,
    live: Option<Live>,
    first: Step,
    reader: Reader,
) -> Result<Response, Problem> {
    if let Some(live) = live {
        return live.respond(asked, first, reader).await;
    }
    let (body, offset) = first.answer(live::offset(asked)?, (&reader.client, &reader.channel)).await?;
    Ok(first.chunk.response(body, &offset))
}

/// How far a reader has got.
enum Place {
    Plain(Offset),
    Held(HeldOffset),
}

struct Reader {
    client: Client,
    channel: Channel,
    place: Place,
    renewal: Option<Arc<Renewal>>,
    lists_messages: bool,
    await_creation: bool,
}

impl Reader {
    async fn follow(&mut self, follow: Follow) -> Result<Step, Problem> {
        let followed = match self.place {
            Place::Plain(offset) => {
                let (Follow { start, generation, .. }, await_creation) =
                    (offset.follow(), self.await_creation);
                self.client.follow(&self.channel, Follow { start, generation, await_creation, ..follow })
            }
            Place::Held(HeldOffset { position, token, round }) => {
                let follow = Follow { start: Some(FollowStart::After(position)), round, ..follow };
                self.client.leased(&self.channel, token).in_generation(ANY_GENERATION).follow(follow)
            }
        };
        let followed = followed.await?;
        if let Some(renewal) = &self.renewal {
            renewal.note(&followed);
        }
        let (held, mut chunk) = (followed.held, Chunk::from(followed));
        self.place = match held {
            Some(held) => Place::Held(HeldOffset { position: chunk.next(), ..held.into() }),
            None => Place::Plain(Offset::After(chunk.next_bookmark())),
        };
        // A paused group has all that it may. Were it told that there is more, a client would ask again at once.
        if chunk.messages.is_empty() && !chunk.is_up_to_date() {
            (chunk.end, chunk.form.closed) = (chunk.after, false);
        }
        Ok(self.step(chunk))
    }

    /// Tells a holder its offset, and that it is not up to date.
    fn nothing_yet(&self) -> Step {
        let Place::Held(HeldOffset { position, .. }) = self.place else { unreachable!("it has attached") };
        self.step(Chunk {
            messages: Vec::new(),
            form: Form::default(),
            after: position,
            end: position.next(),
            generation: 0,
        })
    }

    fn step(&self, mut chunk: Chunk) -> Step {
        if self.lists_messages {
            list_messages(&mut chunk, |bookmark| self.offset(bookmark));
        }
        let mut step = Step::new(chunk);
        step.offset = self.offset(step.chunk.next_bookmark());
        step.is_for_holder = matches!(self.place, Place::Held(_));
        step
    }

    fn offset(&self, bookmark: Bookmark) -> String {
        match self.place {
            Place::Plain(_) => bookmark.to_string(),
            // A hold ends with its generation.
            Place::Held(held) => HeldOffset { position: bookmark.position, ..held }.to_string(),
        }
    }
}

impl Source for Reader {
    fn origin(&self) -> (&Client, &Channel) {
        (&self.client, &self.channel)
    }

    async fn next(&mut self) -> Result<Arc<Step>, Problem> {
        let follow = Follow { wait: WAIT, max_bytes: STEP_BYTES, goes_on: true, ..Follow::default() };
        self.follow(follow).await.map(Arc::new)
    }
}

/// Messages one by one are a JSON stream of their descriptions.
fn list_messages(chunk: &mut Chunk, offset: impl Fn(Bookmark) -> String) {
    chunk.form.content_type = "application/json".into();
    for message in &mut chunk.messages {
        let offset =
            offset(Bookmark { position: message.position.unwrap_or_default(), generation: chunk.generation });
        message.body = shapes::message(message, offset).to_string().into();
    }
}

fn listed(chunk: &Chunk) -> Step {
    let mut chunk = Chunk { messages: chunk.messages.clone(), form: chunk.form.clone(), ..*chunk };
    list_messages(&mut chunk, |bookmark| bookmark.to_string());
    Step::new(chunk)
}

/// A live read of messages one by one, without a hold. It shares the channel's feed, since otherwise one message
/// would cross the node's own connection once for each reader, ahead of every other user's calls.
struct Listing(live::Reader);

impl Listing {
    fn of(step: Arc<Step>) -> Arc<Step> {
        step.listed.get_or_init(|| Arc::new(listed(&step.chunk))).clone()
    }
}

impl Source for Listing {
    fn origin(&self) -> (&Client, &Channel) {
        self.0.origin()
    }

    async fn next(&mut self) -> Result<Arc<Step>, Problem> {
        self.0.next().await.map(Listing::of)
    }

    fn at_hand(&mut self) -> Option<Arc<Step>> {
        self.0.at_hand().map(Listing::of)
    }
}
