//! What a task can ask of the world. Each request is queued, and the [`Engine`](crate::Engine) carries it out.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Either, select, try_join_all};
use runnel_client_core::{
    Channel, Failure, Held, HoldId, HoldOperation, Instant, MemberId, Operation, Outcome, Pool, Reply, TailId,
};
use runnel_proto::name::PRIVATE_HEADER;
use runnel_proto::wire::{
    Append, Appended, ChannelInfo, Cluster, Follow, Followed, Header, Send as Outgoing,
};
use runnel_proto::{Code, Error, Position, ShardId};

use crate::conversation::memory::Key;
use crate::json::Object;
use crate::patience::Patience;
use crate::transcript::Moment;
use crate::watched::{Watched, lock};

const TIME_LASTS: Duration = Duration::from_secs(60);

/// What the engine tells its host.
#[derive(Debug)]
#[allow(missing_docs, reason = "each event's text describes its fields")]
pub enum Event {
    /// A call has ended, with JSON or a failure.
    Ended { call: u64, outcome: Outcome<String> },
    /// Answers a pull of a watch.
    Pulled { call: u64, data: String },
    /// The call `serve` wants its handler run. `turn` is JSON.
    AttemptBegun { call: u64, attempt: u64, turn: String },
    /// All of an attempt's chunks are stored, so its next one should not wait for another batch.
    AttemptIdle { attempt: u64 },
    /// The attempt takes no more chunks, and its handler is to be cancelled.
    AttemptCancelled { attempt: u64 },
    /// The call `serve` has failed a turn or a loan, for a cause that the handler has not seen.
    Problem { call: u64, conversation: String, error: Error },
}

pub type Answerer = oneshot::Sender<Outcome<Reply>>;

pub enum Request {
    /// The instant is the call's deadline.
    Call(Operation, Instant, Answerer),
    OpenSnapshot(u64, Channel, Answerer),
    CallForSnapshot(Operation, Instant, Answerer),
    CloseSnapshot(u64),
    CallHold(HoldId, HoldOperation, Answerer),
    Fail {
        hold: HoldId,
        reason: String,
        handler_died: bool,
        answerer: Answerer,
    },
    OpenTail(TailId, Channel, Follow),
    NextPage(TailId, Answerer),
    CloseTail(TailId),
    Release(HoldId),
    Join(MemberId, Pool, Watched<Membership>),
    Leave(MemberId),
    Spawn(BoxFuture<'static, ()>),
}

pub struct Queues {
    pub now: Instant,
    /// A moment, and its time on the host's clock, in milliseconds since the Unix epoch.
    pub time_of_day: (Instant, u64),
    /// The same on the cluster's clock, from the latest inspect.
    pub cluster_time: Option<(Instant, u64)>,
    /// How far that was ahead of the time of day.
    pub lead: u64,
    pub requests: Vec<Request>,
    pub events: VecDeque<Event>,
    pub timers: BTreeMap<(Instant, u64), Waker>,
    last_number: u64,
}

#[derive(Clone)]
pub struct Io {
    queues: Arc<Mutex<Queues>>,
    pub began: Instant,
    pub timeout: Duration,
    /// The deadline that all calls through this handle share. Without one, each has the timeout to itself.
    pub shared_deadline: Option<Instant>,
    /// No refusal by a quota is waited out beyond this.
    pub quota_deadline: Option<Instant>,
    /// Whether its queries are the later parts of a [`Snapshot`].
    pub is_for_snapshot: bool,
}

pub fn refused(code: Code, why: impl Into<String>) -> Failure {
    Failure::Refused(Error::new(code, why.into()))
}

/// For a failure that comes after a call has had an effect.
pub fn unknown(failure: Failure) -> Failure {
    Failure::Unknown(failure.error().clone())
}

/// Makes a failure with one of these codes into `None`.
pub fn unless<T>(codes: &[Code], outcome: Outcome<T>) -> Outcome<Option<T>> {
    match outcome {
        Err(Failure::Refused(error)) if codes.contains(&error.code()) => Ok(None),
        outcome => outcome.map(Some),
    }
}

pub fn outgoing(record: Object) -> Outgoing {
    Outgoing { body: record.finish().into(), headers: Vec::new() }
}

/// A record that only the conversation's handlers can read. The flag takes [`PRIVATE_HEADER`]'s length of its room.
pub fn private(record: Object) -> Outgoing {
    let flag = Header { name: PRIVATE_HEADER.into(), ..Header::default() };
    Outgoing { headers: vec![flag], ..outgoing(record) }
}

/// Runs both until one has ended.
pub async fn race<T>(one: impl Future<Output = T>, other: impl Future<Output = T>) -> T {
    select(pin!(one), pin!(other)).await.factor_first().0
}

macro_rules! expecting {
    ($kind:ident, $call:expr) => {
        $call.map(|outcome| match outcome? {
            Reply::$kind(reply) => Ok(reply),
            _ => Err(Failure::unfitting_answer()),
        })
    };
}

/// A read that the broker pushes to, until this is dropped.
pub struct Tail {
    io: Io,
    id: TailId,
    next: Option<Pending>,
}

impl Tail {
    /// Must not be called after a failure, or after a page that is finished.
    pub fn poll_page(&mut self, context: &mut Context) -> Poll<Outcome<Box<Followed>>> {
        let next =
            self.next.get_or_insert_with(|| self.io.ask(|answerer| Request::NextPage(self.id, answerer)));
        let page = std::task::ready!(expecting!(Followed, next).poll_unpin(context));
        self.next = None;
        Poll::Ready(page)
    }
}

impl Drop for Tail {
    fn drop(&mut self) {
        self.io.request(Request::CloseTail(self.id));
    }
}

/// Until this is dropped, the client's later deletions and trims of the channel wait.
pub struct Snapshot {
    io: Io,
    id: u64,
    pub info: BoxFuture<'static, Outcome<Box<ChannelInfo>>>,
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        self.io.request(Request::CloseSnapshot(self.id));
    }
}

impl Io {
    /// The ids of the engine's calls and members lie above this, and the host's below.
    pub const FIRST_NUMBER: u64 = 1 << 52;

    pub fn new(now: Instant, timeout: Duration) -> Io {
        let (requests, events, timers) = Default::default();
        let queues = Queues {
            now,
            time_of_day: (now, 0),
            cluster_time: None,
            lead: 0,
            requests,
            events,
            timers,
            last_number: Io::FIRST_NUMBER,
        };
        Io {
            queues: Arc::new(Mutex::new(queues)),
            began: now,
            timeout,
            shared_deadline: None,
            quota_deadline: None,
            is_for_snapshot: false,
        }
    }

    /// A handle whose calls all end by this deadline.
    pub fn ending_by(&self, deadline: Instant) -> Io {
        Io { shared_deadline: Some(deadline), ..self.clone() }
    }

    /// That of a call which is made now.
    pub fn deadline(&self) -> Instant {
        self.shared_deadline.unwrap_or_else(|| self.now() + self.timeout)
    }

    pub fn queues(&self) -> MutexGuard<'_, Queues> {
        lock(&self.queues)
    }

    pub fn new_number(&self) -> u64 {
        let mut queues = self.queues();
        queues.last_number += 1;
        queues.last_number
    }

    pub fn now(&self) -> Instant {
        self.queues().now
    }

    /// Milliseconds since the Unix epoch, on the clock that dates records. The host's stands in for it only until
    /// the first conversation has been loaded.
    pub fn time(&self) -> u64 {
        let Queues { now, time_of_day, cluster_time, .. } = *self.queues();
        let (then, time) = cluster_time.unwrap_or(time_of_day);
        time + now.saturating_duration_since(then).as_millis() as u64
    }

    /// Whether an inspect has told the cluster's time so lately that the host's clock cannot have drifted far from it.
    pub fn knows_time(&self) -> bool {
        let Queues { now, cluster_time, .. } = *self.queues();
        cluster_time.is_some_and(|(then, _)| now.saturating_duration_since(then) < TIME_LASTS)
    }

    pub fn moment(&self) -> Moment {
        let lead = self.queues().lead;
        Moment { time: self.time(), lead, put_off: 0 }
    }

    pub fn emit(&self, event: Event) {
        self.queues().events.push_back(event);
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.request(Request::Spawn(task.boxed()));
    }

    pub fn sleep(&self, span: Duration) -> Sleep {
        Sleep { key: (self.now() + span, self.new_number()), io: self.clone() }
    }

    pub async fn within<T>(&self, span: Duration, work: impl Future<Output = T>) -> Option<T> {
        match select(pin!(work), self.sleep(span)).await {
            Either::Left((result, _)) => Some(result),
            Either::Right(_) => None,
        }
    }

    fn request(&self, request: Request) {
        self.queues().requests.push(request);
    }

    fn ask(&self, request: impl FnOnce(Answerer) -> Request) -> Pending {
        let (answerer, answer) = oneshot::channel();
        self.request(request(answerer));
        Pending(answer)
    }

    pub fn call(&self, operation: Operation) -> Pending {
        self.call_until(operation, self.deadline())
    }

    fn call_until(&self, operation: Operation, deadline: Instant) -> Pending {
        self.ask(|answerer| match self.is_for_snapshot {
            true => Request::CallForSnapshot(operation, deadline, answerer),
            false => Request::Call(operation, deadline, answerer),
        })
    }

    /// Inspects a channel ahead of all the client's later changes of it.
    pub fn open_snapshot(&self, channel: Channel) -> Snapshot {
        let id = self.new_number();
        let first = self.ask(|answerer| Request::OpenSnapshot(id, channel, answerer));
        Snapshot { io: self.clone(), id, info: expecting!(Channel, first).boxed() }
    }

    pub fn follow(&self, channel: Channel, follow: Follow) -> BoxFuture<'static, Outcome<Box<Followed>>> {
        let deadline = self.deadline() + Duration::from_millis(follow.wait.into());
        expecting!(Followed, self.call_until(Operation::Follow(channel, follow), deadline)).boxed()
    }

    /// Goes on from `first` until the channel is closed.
    pub fn tail(&self, channel: Channel, first: Follow) -> Tail {
        let id = TailId(self.new_number());
        self.request(Request::OpenTail(id, channel, first));
        Tail { io: self.clone(), id, next: None }
    }

    pub fn inspect(&self, channel: Channel) -> BoxFuture<'static, Outcome<Box<ChannelInfo>>> {
        expecting!(Channel, self.call(Operation::Inspect(channel))).boxed()
    }

    /// The operation is `Ready` or `Describe`.
    pub async fn cluster(&self, operation: Operation) -> Outcome<Arc<Cluster>> {
        expecting!(Cluster, self.call(operation)).await
    }

    /// An unmet condition is a refusal. The engine's appends come from unrelated callers, so they are not pipelined,
    /// and each waits out a transient refusal by itself, until its deadline.
    pub async fn append(&self, channel: Channel, append: Append) -> Outcome<Appended> {
        self.ending_by(self.deadline()).append_patiently(channel, append).await
    }

    /// Like [`append`](Self::append), but only a shared deadline ends the wait.
    pub async fn append_patiently(&self, channel: Channel, append: Append) -> Outcome<Appended> {
        Patience::new(self).repeat(|| self.append_once(channel.clone(), append.clone())).await
    }

    pub async fn append_once(&self, channel: Channel, append: Append) -> Outcome<Appended> {
        let has_messages = !append.messages.is_empty();
        match self.call(Operation::Append(channel, Box::new(append))).await?.check_verdict(has_messages)? {
            Reply::Appended(appended) => Ok(appended),
            _ => Err(Failure::unfitting_answer()),
        }
    }

    /// Lists all shards at once. With `is_unread`, only the channels that the group `default` has yet to read.
    pub async fn channels(&self, topic: &str, prefix: &str, is_unread: bool) -> Outcome<Vec<ChannelInfo>> {
        self.pick_channels(topic, prefix, is_unread, Some).await
    }

    /// Like [`channels`](Self::channels), but keeps only what `pick` makes of each.
    pub async fn pick_channels<T>(
        &self,
        topic: &str,
        prefix: &str,
        is_unread: bool,
        pick: impl Fn(ChannelInfo) -> Option<T>,
    ) -> Outcome<Vec<T>> {
        let cluster = self.cluster(Operation::Ready).await?;
        let page = |shard, after| Operation::List {
            shard,
            topic: topic.to_owned().into(),
            prefix: prefix.to_owned().into(),
            after,
            unread_by: is_unread.then(Default::default),
        };
        let (mut found, mut known) = (Vec::new(), BTreeSet::from_iter(cluster.owners()));
        let mut pages = Vec::from_iter(known.iter().map(|&shard| (shard, bytes::Bytes::new())));
        while !pages.is_empty() {
            let calls =
                Vec::from_iter(pages.iter().map(|(shard, after)| self.call(page(*shard, after.clone()))));
            let replies = try_join_all(calls).await?;
            for ((shard, after), reply) in std::mem::take(&mut pages).into_iter().zip(replies) {
                let Reply::Listing { channels, next, children } = reply else {
                    return Err(Failure::unfitting_answer());
                };
                found.extend(channels.into_iter().filter_map(&pick));
                pages.extend((!next.is_empty()).then_some((shard, next)));
                let split_off = children.into_iter().map(ShardId).filter(|&child| known.insert(child));
                pages.extend(split_off.map(|child| (child, after.clone())));
            }
        }
        Ok(found)
    }

    /// If the pool's channels are conversations, `topic` is theirs, and the client's memory gets the loans' records.
    pub fn join(&self, pool: Pool, topic: Option<String>) -> Member {
        let state = Watched::new(Membership { topic, ..Membership::default() });
        let member = Member { io: self.clone(), id: MemberId(self.new_number()), state };
        self.request(Request::Join(member.id, pool, member.state.clone()));
        member
    }
}

/// A call that has been made. Dropping this does not call it off.
pub struct Pending(oneshot::Receiver<Outcome<Reply>>);

impl Future for Pending {
    type Output = Outcome<Reply>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        self.0
            .poll_unpin(context)
            .map(|answer| answer.unwrap_or_else(|_| Err(Failure::Unknown(Code::Closed.into()))))
    }
}

pub struct Sleep {
    io: Io,
    key: (Instant, u64),
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        let mut queues = self.io.queues();
        if self.key.0 <= queues.now {
            return Poll::Ready(());
        }
        queues.timers.insert(self.key, context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.io.queues().timers.remove(&self.key);
    }
}

#[derive(Default)]
pub struct Membership {
    pub topic: Option<String>,
    pub loans: VecDeque<Loan>,
    pub dismissal: Option<Error>,
}

/// A member of a pool, which leaves when it is dropped.
pub struct Member {
    io: Io,
    id: MemberId,
    state: Watched<Membership>,
}

impl Member {
    pub fn next(&self) -> impl Future<Output = Result<Loan, Error>> + Unpin {
        self.state.until(|it| it.loans.pop_front().map(Ok).or_else(|| it.dismissal.clone().map(Err)))
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.io.request(Request::Leave(self.id));
    }
}

/// A loan's messages tell its worker that there are new records. Only the client's memory keeps them.
#[derive(Default)]
pub struct Deliveries {
    pub conversation: Option<Key>,
    pub last: Position,
    /// The time of each, by its `seq`.
    pub times: BTreeMap<u64, u64>,
    pub lost: Option<Error>,
}

/// A loan, which is given back when it is dropped.
pub struct Loan {
    pub io: Io,
    pub id: HoldId,
    pub name: String,
    pub held: Held,
    pub deliveries: Watched<Deliveries>,
}

impl Loan {
    pub fn call(&self, operation: HoldOperation) -> Pending {
        self.io.ask(|answerer| Request::CallHold(self.id, operation, answerer))
    }

    pub fn fail(&self, reason: String, handler_died: bool) -> Pending {
        self.io.ask(|answerer| Request::Fail { hold: self.id, reason, handler_died, answerer })
    }

    pub fn is_lost(&self) -> bool {
        self.deliveries.with(|it| it.lost.is_some())
    }

    /// The time at which the broker has dated a record. It makes no call, since the record is being delivered anyway.
    pub async fn time_of(&self, position: Position) -> Outcome<u64> {
        self.deliveries
            .until(|it| match it.times.get(&position.seq) {
                Some(&time) => Some(Ok(time)),
                None => it.lost.clone().map(|error| Err(Failure::Refused(error))),
            })
            .await
    }

    /// Waits for a record beyond `position`, and fails if the loan ends.
    pub fn news_after(&self, position: Position) -> impl Future<Output = Outcome<()>> + Unpin {
        self.deliveries.until(move |it| match &it.lost {
            Some(error) => Some(Err(Failure::Refused(error.clone()))),
            None => (it.last > position).then_some(Ok(())),
        })
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.io.request(Request::Release(self.id));
    }
}
