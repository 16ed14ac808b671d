//! What users add to a conversation: messages, stops, replies and titles.
//!
//! No worker is lent a conversation that is parked or suspended. So a record that ends the paused turn wakes the
//! channel in the same append, and there is no moment at which the record is stored and the pause remains.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_channel::oneshot;
use runnel_client_core::{Failure, Outcome};
use runnel_proto::name::{DEFAULT, PRIVATE_HEADER, is_private_header};
use runnel_proto::wire::append::Mode;
use runnel_proto::wire::appended::Verdict;
use runnel_proto::wire::{Append, Appended, ChannelInfo, Effects, Header, Producer, Send, Wake, effects};
use runnel_proto::{Code, Position};
use serde::Deserialize;
use serde_json::Value;

use super::proviso::Proviso;
use super::{Conversation, GONE, Want, index, removal};
use crate::io::{outgoing, refused, unless};
use crate::json::{Json, Object};
use crate::topic::{Topic, check_conversation, check_label};
use crate::transcript::{ARCHIVED_IDS, Status, Transcript, size_of_message};
use crate::watched::lock;

/// After other records have got in first this often, a writer no longer requires the last position.
pub const MAX_RACES: u32 = 3;
/// A send that keeps losing races with other records is refused within this long.
const MAX_RACING: Duration = Duration::from_secs(10);
/// A send to a full conversation waits so long for a worker to trim it, and looks this often.
const ROOM_PATIENCE: Duration = Duration::from_secs(1);
const ROOM_POLL: Duration = Duration::from_millis(20);
/// A repeated reply is recognised while its turn is among this many of the latest.
const REPLIED_TURNS: u64 = 8;
/// For a record that ends the oldest unfinished turn, whichever that is by then.
pub const WAKE_ANY: Wake = Wake { through: u64::MAX, also: 0, keeps_failures: false };

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum WhenBusy {
    Queue,
    Interrupt,
    Reject,
}

#[derive(Deserialize)]
pub struct Message {
    conversation: String,
    id: String,
    /// Whether the host has just drawn the id, so that no turn can have it.
    is_id_new: bool,
    content: Json,
    when_busy: WhenBusy,
    headers: BTreeMap<String, String>,
    /// Absent for the previous turn, and otherwise a list of one id or null.
    parent: Option<[Option<String>; 1]>,
    proviso: Option<Proviso>,
}

#[derive(Deserialize)]
pub struct Stop {
    conversation: String,
    id: Option<String>,
    key: Option<String>,
    proviso: Option<Proviso>,
}

#[derive(Deserialize)]
pub struct Reply {
    conversation: String,
    id: String,
    name: Option<String>,
    value: Json,
}

/// Stops a turn in answer to the wait that has this `name`.
#[derive(Deserialize)]
pub struct Cancel {
    conversation: String,
    id: String,
    name: String,
}

/// One client's writes to a conversation run one at a time, and so keep their order. Dropping this lets the next run.
/// An earlier write has an earlier deadline, so none waits beyond its own.
struct Ticket {
    topic: Topic,
    key: (String, String),
    number: u64,
    _ended: oneshot::Sender<()>,
}

impl Ticket {
    async fn wait(topic: &Topic, conversation: &str) -> Outcome<Ticket> {
        check_conversation(conversation)?;
        let (key, number) = ((topic.name.clone(), conversation.to_owned()), topic.io.new_number());
        let (_ended, end) = oneshot::channel();
        let earlier = lock(&topic.registry).writes.insert(key.clone(), (number, end));
        let ticket = Ticket { topic: topic.clone(), key, number, _ended };
        if let Some((_, end)) = earlier {
            _ = end.await;
        }
        Ok(ticket)
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let writes = &mut lock(&self.topic.registry).writes;
        if writes.get(&self.key).is_some_and(|(latest, _)| *latest == self.number) {
            writes.remove(&self.key);
        }
    }
}

impl Conversation {
    /// As [`Conversation::load_unless_cold`], but `None` for a token that may only send, which still gets its record in.
    async fn load_if_allowed(
        &mut self,
        can_do_without: impl FnOnce(&ChannelInfo) -> bool,
    ) -> Outcome<Option<bool>> {
        unless(&[Code::Forbidden], self.load_unless_cold(Want::Last(0), can_do_without).await)
    }

    /// A turn that readers show as skipped gets its `skip` first, so that the record passes over it.
    fn waking(&self, record: Option<Send>, wake: Wake) -> Append {
        let skipped = self.transcript.unfinished().filter(|turn| self.standing.has_skipped(turn));
        let skips =
            skipped.map(|turn| outgoing(Object::of_type("skip").with("seq", turn.seq).with("id", &turn.id)));
        let effects = Some(Effects { group: Some(effects::Group::Wake(wake)), trim_through: None });
        Append { messages: skips.chain(record).collect(), effects, ..Append::default() }
    }

    /// Appends to the conversation that was read, and says no if that is gone. Its name may have passed to somebody else.
    async fn append_unless_deleted(&self, append: Append) -> Outcome<bool> {
        let expected_life = append.expected_life.max(self.transcript.position.life);
        let append = Append { mode: Mode::Existing.into(), expected_life, ..append };
        Ok(unless(&[Code::NoSuchChannel, Code::WrongPosition], self.append(append).await)?.is_some())
    }
}

/// Only the old records can say whether a write is repeated, and a repeat must not clear a later turn's failures.
fn has_failures(info: &ChannelInfo) -> bool {
    info.groups.iter().filter_map(|group| group.paused).any(|it| it.parked || it.attempts != 0)
}

impl Message {
    fn to_append(&self, conversation: &Conversation, is_checked: bool) -> Append {
        let record = (Object::of_type("message").with("id", &self.id).with("content", &self.content))
            .with("interrupt", self.when_busy == WhenBusy::Interrupt)
            .with_some("parent", self.parent.as_ref().map(|[parent]| parent))
            .with_flag("checked", is_checked)
            .with_flag("new", !is_checked && self.is_id_new);
        let headers = self
            .headers
            .iter()
            .map(|(name, value)| Header { name: name.clone(), value: value.clone().into() });
        let message = Send { headers: headers.collect(), ..outgoing(record) };
        let append = match self.when_busy {
            WhenBusy::Interrupt => conversation.waking(Some(message), WAKE_ANY),
            _ => Append { messages: vec![message], ..Append::default() },
        };
        match self.proviso {
            Some(proviso) => proviso.bind(append, &conversation.topic.io),
            None => append,
        }
    }

    /// Whether readers make the right turn of it unchecked, and it fits. They ignore a repeated id only until that is archived or trimmed.
    fn needs_no_history(&self, info: &ChannelInfo, max_bytes: u64) -> bool {
        let uncommitted = info.groups.iter().map(|group| group.unread).max().unwrap_or(0);
        let records = info.first.zip(info.last).map_or(0, |(first, last)| last.seq + 1 - first.seq);
        let most = Transcript::most_size(records, uncommitted, info.history_bytes);
        let fits = most.saturating_add(size_of_message(&self.content, self.content.get().len())) <= max_bytes;
        let are_ids_known = info.first.is_some_and(|first| first.seq == 1)
            && info.last.is_some_and(|last| last.seq < ARCHIVED_IDS as u64);
        let may_repeat = are_ids_known && !(self.when_busy == WhenBusy::Interrupt && has_failures(info));
        fits && (self.is_id_new || may_repeat) && !matches!(self.parent, Some([Some(_)]))
    }

    /// Senders that have read the same last checked message are one producer in one epoch, so only one of them gets in.
    /// That keeps the limit on the size. With `is_strict`, any other record keeps it out too. Gives nothing if it is kept out.
    async fn append_checked(
        &self,
        conversation: &Conversation,
        is_strict: bool,
    ) -> Outcome<Option<Appended>> {
        let Transcript { position, ref summary, .. } = conversation.transcript;
        let (id, epoch) = (format!("send-{}", position.life).into(), summary.last_checked);
        let append = Append {
            producer: (position.life != 0).then_some(Producer { id, epoch, seq: 0 }),
            expected_last: is_strict.then_some(position),
            ..self.to_append(conversation, true)
        };
        conversation.with_memory(|memory, key| memory.note_send(key, position.next()));
        let appended = unless(&[Code::WrongPosition, Code::StaleEpoch], conversation.append(append).await)?;
        Ok(appended.filter(|it| it.verdict() != Verdict::Repeated))
    }

    /// Tries once without a load. Only the append confirms what is remembered, so that can let a message in, but never keep it out.
    async fn append_from_memory(&self, conversation: &mut Conversation) -> Outcome<Option<Appended>> {
        // Only an inspect says whether an unfinished turn has been skipped.
        let may_try = conversation.recall_for_send().await
            && (self.when_busy == WhenBusy::Queue || conversation.transcript.current().is_none());
        if !may_try || !self.check(conversation).await.unwrap_or(false) {
            return Ok(None);
        }
        match self.append_checked(conversation, true).await {
            // A load may show that the message is there already.
            Err(Failure::Refused(error)) if !error.is_transient() => Ok(None),
            outcome => outcome,
        }
    }

    /// Says whether the message has yet to be stored.
    async fn check(&self, conversation: &Conversation) -> Outcome<bool> {
        let Conversation { topic, name, transcript, standing, .. } = conversation;
        if !self.is_id_new && conversation.has_id(&self.id).await? {
            return Ok(false);
        }
        self.proviso.iter().try_for_each(|it| it.check(conversation, true))?;
        if self.when_busy == WhenBusy::Reject
            && transcript.unfinished().any(|turn| turn.seq > standing.committed)
        {
            return Err(refused(
                Code::NotAvailable,
                format!("the conversation {name:?} has an unfinished turn"),
            ));
        }
        if let Some([Some(parent)]) = &self.parent
            && !conversation.has_id(parent).await?
        {
            return Err(refused(
                Code::BadRequest,
                format!("the parent {parent:?} is no turn of the conversation"),
            ));
        }
        let size = transcript.size();
        if size > 0
            && size.saturating_add(size_of_message(&self.content, self.content.get().len())) > topic.max_bytes
        {
            let why = format!(
                "the conversation would pass its limit of {} bytes; start a new one",
                topic.max_bytes
            );
            return Err(refused(Code::MessageTooLarge, why));
        }
        Ok(true)
    }
}

/// Applies the `keep` of this client's server, and says whether that has taken a turn. A server trims only after an
/// answer, which a full conversation would never get.
async fn trim_for_room(topic: &Topic, name: &str) -> bool {
    let Some(keep) = lock(&topic.registry).keep.get(&topic.name).copied().flatten() else { return false };
    let trimmed = removal::trim(topic.clone(), name.to_owned(), keep).await;
    trimmed
        .inspect_err(|failure| tracing::warn!("could not trim the conversation {name:?}: {failure}"))
        .is_ok_and(|trimmed| trimmed.turns > 0)
}

/// Has a worker apply its own `keep`, and says whether one has looked. Behind an unfinished turn it does not ask, since
/// that turn's end brings a trim.
async fn ask_for_room(conversation: &Conversation) -> Outcome<bool> {
    let (io, position) = (&conversation.topic.io, conversation.transcript.position);
    if !conversation.is_all_committed() {
        return Ok(false);
    }
    let messages = vec![outgoing(Object::of_type("full"))];
    conversation.append(Append { messages, expected_last: Some(position), ..Append::default() }).await?;
    loop {
        io.sleep(ROOM_POLL).await;
        let info = io.inspect(conversation.channel()).await?;
        if info.groups.iter().any(|group| group.name == DEFAULT && group.committed > Some(position)) {
            return Ok(true);
        }
    }
}

/// A message that `reject` keeps out is refused with `NOT_AVAILABLE`.
pub async fn send(topic: Topic, message: Message) -> Outcome<()> {
    check_label("a turn's id", &message.id)?;
    if message.headers.keys().any(|name| is_private_header(name)) {
        let why = format!("a turn cannot have the header {PRIVATE_HEADER}, since its readers must see it");
        return Err(refused(Code::BadRequest, why));
    }
    let ticket = Ticket::wait(&topic, &message.conversation).await?;
    let mut conversation = Conversation::new(&topic, &message.conversation);
    // The refusal must come ahead of the call's deadline, at which the outcome would be unknown.
    let racing = MAX_RACING.min(topic.io.deadline().saturating_duration_since(topic.io.now()).mul_f32(0.9));
    let (deadline, mut races) = (topic.io.now() + racing, 0);
    let mut room_patience = Some(ROOM_PATIENCE.min(racing / 2));
    let mut appended = message.append_from_memory(&mut conversation).await?;
    while appended.is_none() {
        if races > MAX_RACES && topic.io.now() > deadline {
            let why = format!(
                "other records keep getting into the conversation {:?} first; try again",
                conversation.name
            );
            return Err(refused(Code::Overloaded, why));
        }
        races += 1;
        let mut measured = None;
        let can_do_without = |info: &ChannelInfo| {
            measured = info.last;
            message.needs_no_history(info, topic.max_bytes)
        };
        if message.when_busy == WhenBusy::Reject {
            conversation.load(Want::Last(0)).await?;
        } else if let loaded @ (None | Some(false)) = conversation.load_if_allowed(can_do_without).await? {
            message.proviso.iter().try_for_each(|it| it.check(&conversation, loaded.is_some()))?;
            let append =
                Append { expected_last: loaded.and(measured), ..message.to_append(&conversation, false) };
            let Some(appended) = unless(&[Code::WrongPosition], conversation.append(append).await)? else {
                match message.proviso.filter(|_| loaded.is_none()) {
                    Some(proviso) => return Err(proviso.refusal()),
                    None => continue,
                }
            };
            drop(ticket);
            if loaded.is_some() {
                // The earliest position leaves the title as it is.
                index::touch(
                    &conversation,
                    Position::new(appended.end.unwrap_or_default().life, 0),
                    None,
                    None,
                )
                .await;
            }
            return Ok(());
        }
        let position = conversation.transcript.position;
        let checked = message.check(&conversation).await;
        if checked.as_ref().is_err_and(|it| it.code() == Code::MessageTooLarge) {
            if trim_for_room(&topic, &message.conversation).await {
                continue;
            }
            if let Some(patience) = room_patience.take()
                && let Some(Ok(true)) = topic.io.within(patience, ask_for_room(&conversation)).await
            {
                continue;
            }
        }
        match unless(GONE, checked)? {
            None => continue,
            Some(false) => break,
            Some(true) => {}
        }
        // Any new turn must refuse a `reject`.
        let is_strict = races <= MAX_RACES || message.when_busy == WhenBusy::Reject || position.life == 0;
        appended = message.append_checked(&conversation, is_strict).await?;
    }
    drop(ticket);
    let (stored, time, done) = match appended {
        Some(Appended { end, generation, .. }) => {
            let end = end.unwrap_or_default();
            // Otherwise it may have missed a title.
            let has_read_all = end.seq == conversation.transcript.position.seq + 1;
            let note = || conversation.with_memory(|memory, key| memory.note_listing(key, end, generation));
            (end, None, has_read_all.then(note))
        }
        None => {
            (conversation.transcript.position, Some(conversation.listing().map_or(0, |it| it.time)), None)
        }
    };
    index::touch(&conversation, conversation.title_position().unwrap_or(stored), time, done).await;
    Ok(())
}

/// One that ends a turn requires no position, since the order of the records says which turn a stop ends.
pub async fn stop(topic: Topic, Stop { conversation: name, id, key, proviso }: Stop) -> Outcome<()> {
    id.iter().try_for_each(|id| check_label("a turn's id", id))?;
    key.iter().try_for_each(|key| check_label("a stop's key", key))?;
    let _ticket = Ticket::wait(&topic, &name).await?;
    let mut conversation = Conversation::new(&topic, &name);
    let can_do_without = |info: &ChannelInfo| id.is_some() || key.is_none() || !has_failures(info);
    let loaded = conversation.load_if_allowed(can_do_without).await?;
    let (may_read, transcript) = (loaded.is_some(), &conversation.transcript);
    // Each append below is bound to the life that has been loaded, so this check holds however late that comes.
    proviso.iter().try_for_each(|it| it.check(&conversation, may_read))?;
    let is_repeat = key.as_ref().is_some_and(|key| transcript.summary.stop_keys.contains(key));
    let target = transcript.unfinished().find(|turn| !is_repeat && Some(&turn.id) == id.as_ref());
    let wake = if id.is_none() && !is_repeat {
        WAKE_ANY
    } else if !may_read {
        // A worker suspends the channel again if need be, but a poison message must not get more attempts.
        Wake { keeps_failures: true, ..WAKE_ANY }
    } else {
        // A worker commits all that is before a turn's message, and only then starts the turn.
        let also = target.map_or(0, |turn| turn.seq);
        let survivor = transcript.unfinished().find(|turn| turn.halt.is_none() && turn.seq != also);
        Wake {
            through: survivor.map_or(transcript.position.seq, |turn| turn.seq - 1),
            also,
            keeps_failures: false,
        }
    };
    let is_needed = !is_repeat && (id.is_none() || !may_read || target.is_some());
    let record = Object::of_type("stop")
        .with("id", &id)
        .with_some("key", key.as_ref())
        .with_flag("unstopped", id.is_none());
    let is_idle =
        conversation.standing.pause.is_none() && transcript.unfinished().all(|turn| turn.halt.is_some());
    if is_needed && id.is_none() && loaded == Some(true) && is_idle {
        if key.is_none() {
            return Ok(());
        }
        // It only notes its key. Without the wake it has no headroom, so stops cannot pile up beyond a limit.
        let (messages, expected_last) = (vec![outgoing(record.clone())], Some(transcript.position));
        let append = Append { mode: Mode::Existing.into(), messages, expected_last, ..Append::default() };
        let outcome = unless(&[Code::NoSuchChannel], conversation.append(append).await);
        if unless(&[Code::WrongPosition], outcome)?.is_some() {
            return Ok(());
        }
    }
    let mut append = conversation.waking(is_needed.then(|| outgoing(record)), wake);
    if let Some(Proviso::Seen(cursor)) = proviso {
        append.expected_life = cursor.position.life;
    }
    let is_stored = conversation.append_unless_deleted(append).await?;
    match proviso {
        Some(seen @ Proviso::Seen(_)) if !is_stored => Err(seen.refusal()),
        _ => Ok(()),
    }
}

/// Refused with `NOT_AVAILABLE` unless this reply, or an equal one, is what the handler gets.
pub async fn reply(topic: Topic, Reply { conversation, id, name, value }: Reply) -> Outcome<()> {
    if value == Json::null() {
        return Err(refused(Code::BadRequest, "a reply cannot be null, which stands for a timeout"));
    }
    let _ticket = Ticket::wait(&topic, &conversation).await?;
    let mut conversation =
        Conversation::loaded_for_wait(&topic, &conversation, Want::Last(REPLIED_TURNS), &id).await?;
    let not_waiting =
        || refused(Code::NotAvailable, format!("the turn {id:?} is not waiting for this reply"));
    let turn = conversation.transcript.find(&id).ok_or_else(not_waiting)?;
    let awaited = turn.wait.as_ref().map(|wait| wait.name.clone());
    if name.is_none() && awaited.is_some() && !turn.replies.is_empty() {
        let why = "the turn has waited before, so a reply must have the `name` of the wait that it answers";
        return Err(refused(Code::BadRequest, why));
    }
    let name = name.or(awaited.clone()).ok_or_else(not_waiting)?;
    if awaited.as_ref() == Some(&name) {
        let record = Object::of_type("reply").with("id", &id).with("name", &name).with("value", &value);
        let record = record.with_flag("in_time", turn.delay(conversation.moment_for(turn).await?) > 0);
        let append = conversation
            .waking(Some(outgoing(record)), Wake { through: turn.seq, also: 0, keeps_failures: true });
        if !conversation.append_unless_deleted(append).await? {
            return Err(not_waiting());
        }
        conversation.catch_up().await.map_err(|failure| Failure::Unknown(failure.error().clone()))?;
    }
    let taken = conversation.transcript.find(&id).and_then(|turn| turn.replies.get(&name));
    let parse = |json: &Json| serde_json::from_str::<Value>(json.get()).map_err(|_| json.clone());
    taken.filter(|taken| parse(taken) == parse(&value)).map(drop).ok_or_else(not_waiting)
}

/// Refused with `NOT_AVAILABLE` unless the turn ends at this wait, or has ended at it.
pub async fn cancel(topic: Topic, Cancel { conversation, id, name }: Cancel) -> Outcome<()> {
    let _ticket = Ticket::wait(&topic, &conversation).await?;
    let not_waiting =
        || refused(Code::NotAvailable, format!("the turn {id:?} is not waiting for this reply"));
    loop {
        let conversation =
            Conversation::loaded_for_wait(&topic, &conversation, Want::Last(REPLIED_TURNS), &id).await?;
        let turn = conversation.transcript.find(&id).ok_or_else(not_waiting)?;
        if turn.wait.as_ref().is_none_or(|wait| wait.name != name) {
            let is_repeat = matches!(turn.status, Status::Stopped | Status::Interrupted)
                && !turn.replies.contains_key(&name);
            return is_repeat.then_some(()).ok_or_else(not_waiting);
        }
        let record = outgoing(Object::of_type("stop").with("id", &id));
        let append = Append {
            // Otherwise a reply could get in first, and the stop would end what that has approved.
            expected_last: Some(conversation.transcript.position),
            ..conversation.waking(Some(record), Wake { through: turn.seq, also: 0, keeps_failures: false })
        };
        if unless(&[Code::WrongPosition], conversation.append(append).await)?.is_some() {
            return Ok(());
        }
    }
}

pub async fn rename(topic: Topic, name: String, title: String) -> Outcome<()> {
    check_label("a title", &title)?;
    let _ticket = Ticket::wait(&topic, &name).await?;
    let messages = vec![outgoing(Object::of_type("title").with("title", title))];
    let append = Append { mode: Mode::Existing.into(), messages, ..Append::default() };
    let stored = topic.io.append(topic.channel(&name), append).await?.end.unwrap_or_default();
    // The earliest time leaves the conversation where it is in the list. A token without `consume` leaves this to a worker.
    unless(&[Code::Forbidden], index::Listing { title: stored, time: 0 }.write(&topic, &name).await)
        .map(drop)
        .map_err(|failure| Failure::Unknown(failure.error().clone()))
}
