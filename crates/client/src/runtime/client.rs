//! The client, and how one is set up.

use std::fmt::Display;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use rand::TryRng;
use rand::rngs::SysRng;
use runnel_proto::wire::{
    self, Append, Appended, ChannelInfo, Cluster, Follow, Followed, Header, Paused, Topic, TopicChange,
};
use runnel_proto::{Error, NodeId, Position, ShardId, Token};
use runnel_tls::Tls;

use super::appends::PendingAppends;
use super::clock::{Patience, now};
use super::driver;
use super::handle::Handle;
use super::hold::Hold;
use super::inbox::Inbox;
use super::lease::Lease;
use super::listing::Listing;
use super::pending::{CLUSTER, Check, DONE, FOLLOWED, Finish, PAUSED, Pending};
use super::pool::Worker;
use super::provider::Provider;
use super::shared::Shared;
use super::tail::Tail;
use super::writer::Writer;
use crate::protocol::{
    Access, Channel, Config, Location, Machine, Operation, Page, Pool, Reply, Secret, Start, Stats,
    Suspension,
};

/// Long enough to sit out several elections.
const DEFAULT_DEADLINE: Duration = Duration::from_secs(10);

pub(super) const SENT: Finish<Position> =
    Finish::Reply(|reply| if let Reply::Sent(position) = reply { Some(position) } else { None });
const APPENDED: Finish<Appended> =
    Finish::Reply(|reply| if let Reply::Appended(appended) = reply { Some(appended) } else { None });
const CLOSED_AT: Finish<Position> =
    Finish::Reply(|reply| if let Reply::Appended(appended) = reply { appended.end } else { None });
const LEASED: Finish<wire::Held> =
    Finish::Reply(|reply| if let Reply::Leased(held) = reply { Some(*held) } else { None });
const PAGE: Finish<Page> =
    Finish::Reply(|reply| if let Reply::Page(page) = reply { Some(page) } else { None });
/// The answer's time is left out, so that two inspects of an unchanged channel are equal.
const CHANNEL: Finish<ChannelInfo> = Finish::Reply(|reply| {
    if let Reply::Channel(info) = reply {
        Some(ChannelInfo { time: 0, doubt: 0, lead: 0, doubts: Vec::new(), powered_on_at: 0, ..*info })
    } else {
        None
    }
});
const TOPICS: Finish<Vec<Topic>> =
    Finish::Reply(
        |reply| if let Reply::Cluster(cluster) = reply { Some(cluster.topics.clone()) } else { None },
    );

/// The settings of a [`Client`]. Only the servers have no default.
#[derive(Clone, Debug)]
#[must_use]
pub struct Builder {
    pub(super) config: Config,
    provider: Option<Provider>,
    pub(super) deadline: Duration,
    pub(super) tls: Option<Tls>,
}

impl Builder {
    /// `host:port` of one or more nodes. The client learns the rest from the first that answers.
    pub fn servers(mut self, servers: impl IntoIterator<Item = impl Into<String>>) -> Builder {
        self.config.servers = servers.into_iter().map(Into::into).collect();
        self
    }

    /// Connects by TLS, as in `.tls(Tls::with_authority("ca.pem")?)`. The default is to connect without.
    pub fn tls(mut self, tls: impl Into<Option<Tls>>) -> Builder {
        self.tls = tls.into();
        self
    }

    /// The access token to show. When it expires, calls and holds end with `TOKEN_EXPIRED`.
    pub fn token(mut self, token: impl AsRef<str>) -> Builder {
        (self.config.access, self.provider) = (Access::Token(Secret(token.as_ref().trim().into())), None);
        self
    }

    /// Gets access tokens from `provide`: at the start, when half of a token's time is left, and after a
    /// refusal. Holds go on through a renewal as long as the subject stays the same.
    pub fn token_provider<F, E>(mut self, provide: impl Fn() -> F + Send + Sync + 'static) -> Builder
    where
        F: Future<Output = Result<String, E>> + Send + 'static,
        E: Display,
    {
        (self.config.access, self.provider) = (Access::Provider, Some(Provider::new(provide)));
        self
    }

    /// A [provider](Self::token_provider) that reads a file, which something else keeps fresh.
    pub fn token_file(self, path: impl Into<PathBuf>) -> Builder {
        let path = path.into();
        self.token_provider(move || {
            let path = path.clone();
            async move {
                let bytes =
                    tokio::fs::read(&path).await.map_err(|error| format!("{}: {error}", path.display()));
                // As its byte-order mark says, if it has one.
                bytes.map(|bytes| encoding_rs::UTF_8.decode(&bytes).0.into_owned())
            }
        })
    }

    /// For a connection that is made once.
    pub(super) async fn present_token(&self) -> Result<String, String> {
        match (&self.provider, &self.config.access) {
            (Some(provider), _) => provider.clone().ask().await,
            (None, Access::Token(token)) => Ok(token.0.clone()),
            (None, Access::Provider) => unreachable!("the two are set together"),
        }
    }

    /// The name that `inspect` shows for the channels that this client holds. The default is `PID@HOST`.
    pub fn name(mut self, name: impl Into<String>) -> Builder {
        self.config.name = name.into();
        self
    }

    /// The id of the only cluster that the client may speak to, such as `0xa756387c5b4fa5ba`. Without it, the client keeps to
    /// the first cluster that answers, which may be a machine that a restore has replaced.
    pub fn cluster_id(mut self, id: impl Into<Option<u64>>) -> Builder {
        self.config.cluster_id = id.into();
        self
    }

    /// How long each call may take. The default is 10 s.
    pub fn deadline(mut self, deadline: Duration) -> Builder {
        self.deadline = deadline;
        self
    }

    /// How many bytes may be on their way to each hold, or buffered for it. One message always may. The
    /// default is 256 KiB, and the most 16 MiB.
    pub fn window(mut self, bytes: u32) -> Builder {
        self.config.window = bytes;
        self
    }

    /// With this many calls unanswered, new ones are refused with `OVERLOADED`. The default is 262,144.
    pub fn max_queued_calls(mut self, calls: usize) -> Builder {
        self.config.max_queued_calls = calls;
        self
    }

    /// With this many bytes in unanswered sends, new sends are refused with `OVERLOADED`. The default is
    /// 128 MiB.
    pub fn max_queued_bytes(mut self, bytes: usize) -> Builder {
        self.config.max_queued_bytes = bytes;
        self
    }

    /// Makes each send stand alone, for a gateway whose sends come from unrelated users. A refused send then
    /// fails no later one, and an overloaded node's refusal is reported at once instead of being waited out.
    /// Pipelined sends can leave holes, unless they are appends with a producer.
    ///
    /// The gain was not measured. It is off because of those holes: without the usual rule, 66 of 400 pipelined
    /// sends to an overloaded node were stored after one (journal 174). Turn it on only in such a gateway.
    pub fn independent_sends(mut self) -> Builder {
        self.config.independent_sends = true;
        self
    }

    /// While many calls are unanswered, has each append wait up to 2 ms, so that those of unrelated tasks share a packet.
    ///
    /// That saves a gateway and the leaders CPU. It is off because an application's own appends mostly come in bursts,
    /// which share packets anyway, and would only wait. Turn it on where each comes from a request of its own (journal 4171).
    pub fn gather_appends(mut self) -> Builder {
        self.config.gathers_appends = true;
        self
    }

    /// Starts the client and returns at once. Its calls wait for the cluster, up to their deadlines.
    ///
    /// # Panics
    ///
    /// Outside a tokio runtime. Once it is built, the client can be used from any thread.
    pub fn build(mut self) -> Result<Client, Error> {
        if self.config.name.is_empty() {
            // The name must fit in 255 bytes.
            let host: String = gethostname::gethostname().to_string_lossy().chars().take(60).collect();
            self.config.name = format!("{}@{host}", std::process::id());
        }
        // The thread's own generator would give the same id to every child of a process that forks.
        let mut id = [0; 16];
        SysRng.try_fill_bytes(&mut id).expect("the operating system provides random bytes");
        let mut machine = Machine::new(self.config, id, now())?;
        machine.set_time_of_day(now(), std::time::UNIX_EPOCH.elapsed().unwrap_or_default());
        let shared = Arc::new(Shared::new(machine));
        driver::spawn(shared.clone(), self.tls, self.provider);
        let patience = Patience::new(self.deadline);
        Ok(Client { handle: Handle::new(shared, patience), patience })
    }

    /// Starts the client, and waits until a node has welcomed it.
    pub async fn connect(self) -> Result<Client, Error> {
        let client = self.build()?;
        client.ready().await.map_err(|failure| failure.error().clone())?;
        Ok(client)
    }
}

/// A connection to a cluster. Clones are cheap, and share it.
///
/// When the last clone is dropped, and every hold, inbox and pending call that came from it, it closes in
/// the background as [`close`](Self::close) does.
///
/// A client does not survive a `fork`. In the child, its calls and holds end with `CLIENT_COPIED`.
#[derive(Clone, Debug)]
pub struct Client {
    handle: Handle,
    patience: Patience,
}

impl Client {
    /// Starts from the default settings.
    pub fn builder() -> Builder {
        Builder { config: Config::default(), deadline: DEFAULT_DEADLINE, tls: None, provider: None }
    }

    /// Connects with the default settings, given `host:port` of one or more nodes.
    pub async fn connect(servers: impl IntoIterator<Item = impl Into<String>>) -> Result<Client, Error> {
        Client::builder().servers(servers).connect().await
    }

    /// The same client with another deadline, as in `client.with_deadline(deadline).send(..)`.
    #[must_use]
    pub fn with_deadline(&self, deadline: Duration) -> Client {
        Client { handle: self.handle.clone(), patience: Patience::new(deadline) }
    }

    /// Appends a message to a channel, which appears on its first send. Answers with the message's
    /// position once it is synced on 2 of 3 replicas.
    #[must_use = "a refusal goes unnoticed unless the call is awaited or tagged"]
    pub fn send(&self, channel: impl Into<Channel>, body: impl Into<Bytes>) -> Pending<Position> {
        self.send_with_headers(channel, body, Vec::new())
    }

    /// Like [`send`](Self::send), with headers.
    #[must_use = "a refusal goes unnoticed unless the call is awaited or tagged"]
    pub fn send_with_headers(
        &self,
        channel: impl Into<Channel>,
        body: impl Into<Bytes>,
        headers: Vec<Header>,
    ) -> Pending<Position> {
        self.call(Operation::Send(channel.into(), body.into(), headers), SENT)
    }

    /// Makes a [`Writer`], which streams messages to a channel without awaiting each. Each has the client's deadline.
    pub fn writer(&self, channel: impl Into<Channel>) -> Writer {
        Writer::new(self.handle.clone(), self.patience, channel.into())
    }

    /// Waits until the channel has room for another send, which is at once unless the cluster is behind.
    ///
    /// Await this before each send whose answer you do not await. You then send as fast as the cluster can take, and
    /// no faster. It is refused with `OVERLOADED` if there is no room by the deadline.
    #[must_use = "it does nothing unless it is awaited"]
    pub fn room(&self, channel: impl Into<Channel>) -> Pending<()> {
        let channel = channel.into();
        Pending::new(&self.handle, self.patience, DONE, |state, now, deadline| {
            state.machine.await_room(now, deadline, &channel)
        })
    }

    /// Adds several messages or none in one step, on conditions, and can make or close the channel with that.
    ///
    /// If a condition is not met, the call is refused with a code that names it, such as `STALE_EPOCH` or
    /// `WRONG_POSITION`. A producer's repeat of an append that was accepted before is ok.
    ///
    /// Give `expected_generation` with any position. Without it, one that a restore or a salvage may have given out twice
    /// is refused with `NOT_HELD`.
    #[must_use = "a refusal goes unnoticed unless the call is awaited or tagged"]
    pub fn append(&self, channel: impl Into<Channel>, append: Append) -> Pending<Appended> {
        let check: Check = match (append.messages.is_empty(), runnel_client_core::has_bare_position(&append))
        {
            (true, false) => |reply| reply.check_verdict(false),
            (false, false) => |reply| reply.check_verdict(true),
            (true, true) => |reply| reply.check_bare_position()?.check_verdict(false),
            (false, true) => |reply| reply.check_bare_position()?.check_verdict(true),
        };
        self.try_append(channel, append).checked(check)
    }

    /// Like [`append`](Self::append), but a condition that is not met is an ok outcome. The caller must look at the
    /// [verdict](Appended::verdict), and also gets the channel's last position and the producer's state.
    #[must_use = "only the verdict says whether anything was stored"]
    pub fn try_append(&self, channel: impl Into<Channel>, append: Append) -> Pending<Appended> {
        self.call(Operation::Append(channel.into(), Box::new(append)), APPENDED)
    }

    /// Like [`try_append`](Self::try_append) for each in turn, but far cheaper. The client does nothing else meanwhile, so
    /// give it a few hundred at most.
    ///
    /// Even with [`independent_sends`](Builder::independent_sends), one that directly follows another to its channel is stored
    /// only if that is. It may then be refused with `EARLIER_SEND_REFUSED` also if that is stored, and can be made again.
    #[must_use = "only the verdicts say whether anything was stored"]
    pub fn try_append_all(&self, appends: Vec<(Channel, Box<Append>)>) -> PendingAppends {
        PendingAppends::new(&self.handle, self.patience, appends)
    }

    /// Closes a channel behind the sends made before, and answers with its last position. Later sends are refused
    /// with `CHANNEL_CLOSED`, and each holder is [told](crate::HoldEvent::Finished) after the last message.
    ///
    /// One that does not exist appears, closed and empty. Closing again changes nothing, but the call is refused if
    /// the channel has been abandoned.
    pub fn close_channel(&self, channel: impl Into<Channel>) -> Pending<Position> {
        let form = wire::Form { closed: true, ..wire::Form::default() };
        let append = Append { form: Some(form), ..Append::default() };
        self.call(Operation::Append(channel.into(), Box::new(append)), CLOSED_AT)
            .checked(|reply| reply.check_verdict(false))
    }

    /// Reads without a hold, and can wait for something to read. The deadline counts from the end of that wait.
    pub fn follow(&self, channel: impl Into<Channel>, follow: Follow) -> Pending<Followed> {
        let patience = self.patience.after(follow.wait);
        Pending::call(&self.handle, patience, FOLLOWED, Operation::Follow(channel.into(), follow))
    }

    /// Like [`follow`](Self::follow), but goes on until the channel is closed, and the broker pushes each message.
    ///
    /// `first` is the first call. Without a `wait`, it fails within the client's deadline if no node is reached.
    pub fn tail(&self, channel: impl Into<Channel>, first: Follow) -> Tail {
        Tail::open(&self.handle, self.patience, channel.into(), first)
    }

    /// Like [`attach`](Self::attach), but the hold belongs to no client. It lasts until it has gone unused for
    /// `span`, which may be an hour at most, and whoever knows its token can [use it](Self::leased).
    pub fn lease(&self, channel: impl Into<Channel>, span: Duration) -> Pending<wire::Held> {
        self.call(Operation::Lease(channel.into(), span), LEASED)
    }

    /// Like [`lease`](Self::lease), but refused with `NOT_AVAILABLE` unless the condition holds.
    pub fn lease_if(
        &self,
        channel: impl Into<Channel>,
        span: Duration,
        condition: wire::LeaseCondition,
    ) -> Pending<wire::Held> {
        self.call(Operation::LeaseIf(channel.into(), span, condition), LEASED)
    }

    /// The calls of the lease with this token, whichever client began it.
    pub fn leased(&self, channel: impl Into<Channel>, token: Token) -> Lease {
        Lease::new(self.handle.clone(), self.patience, channel.into(), token)
    }

    /// Makes this client the channel's holder, in place of any other. It works before the first send.
    pub fn attach(&self, channel: impl Into<Channel>) -> Pending<Hold> {
        self.call(Operation::Attach(channel.into()), Finish::Hold(Hold::new))
    }

    /// Joins a pool, to be lent channels that have unread messages and no holder. This fails only for terms
    /// that make no sense, or a closed client; what the cluster refuses comes out of [`Worker::next`].
    pub fn join(&self, pool: Pool) -> Result<Worker, Error> {
        let id = self.handle.turn(|state| state.machine.join(now(), pool))?;
        Ok(Worker::new(self.handle.clone(), self.patience, id))
    }

    /// As an operator, stops a channel's delivery and hands back what is uncommitted. Sends are still
    /// accepted. `Duration::MAX` means until a resume.
    ///
    /// The holder stops when the broker tells it to, even if it is this client. A holder that needs to
    /// stop at once uses [its own call](crate::Holder::suspend_for).
    pub fn suspend_for(&self, channel: impl Into<Channel>, duration: Duration) -> Pending<Paused> {
        self.call(Operation::Suspend(channel.into(), Suspension::For(duration)), PAUSED)
    }

    /// Like [`suspend_for`](Self::suspend_for), until a time on the cluster's clock.
    pub fn suspend_until(&self, channel: impl Into<Channel>, time: SystemTime) -> Pending<Paused> {
        self.call(Operation::Suspend(channel.into(), Suspension::until(time)), PAUSED)
    }

    /// As an operator, ends a suspension, a back-off or parking.
    pub fn resume(&self, channel: impl Into<Channel>) -> Pending<()> {
        self.call(Operation::Resume(channel.into()), DONE)
    }

    /// As an operator, commits the first unread message of the channel's group, and ends the back-off or parking that it
    /// caused. It is refused with `WRONG_POSITION` unless that message is the one named.
    pub fn skip(&self, channel: impl Into<Channel>, message: Position) -> Pending<()> {
        self.skip_stored(channel, message, 0)
    }

    /// Like [`skip`](Self::skip), for a position from an answer of that generation. It is refused with `NOT_HELD` if a restore
    /// or a salvage has undone the position. A plain `skip` counts its position as from before any of those.
    pub fn skip_stored(
        &self,
        channel: impl Into<Channel>,
        message: Position,
        generation: u64,
    ) -> Pending<()> {
        self.call(Operation::Skip(channel.into(), message, Some(generation)), DONE)
    }

    /// Replays up to `limit` messages, and moves nothing. A page holds at most 1,000, which is also what 0
    /// means, and about 1 MiB. Go on from [`Page::next_start`].
    pub fn read(&self, channel: impl Into<Channel>, start: Start, limit: u32) -> Pending<Page> {
        self.call(Operation::Read(channel.into(), start, limit), PAGE)
    }

    /// Like [`Client::read`], but a slow disk gives what it has read in half a second, and at least one message. So
    /// only [`Page::next_start`] tells whether there is more. Prefer this in a loop, since no page outlasts its timeout.
    pub fn read_some(&self, channel: impl Into<Channel>, start: Start, limit: u32) -> Pending<Page> {
        self.call(Operation::ReadSome(channel.into(), start, limit), PAGE)
    }

    /// Describes a channel as it is now, whether it exists or not. This does not count as activity.
    pub fn inspect(&self, channel: impl Into<Channel>) -> Pending<ChannelInfo> {
        self.call(Operation::Inspect(channel.into()), CHANNEL)
    }

    /// Removes a channel with whatever it holds. Refused while anything is unread, unless forced.
    pub fn delete(&self, channel: impl Into<Channel>, force: bool) -> Pending<()> {
        self.call(Operation::Delete { channel: channel.into(), force }, DONE)
    }

    /// Lists a topic's channels whose names start with `prefix`.
    #[must_use]
    pub fn list(&self, topic: &str, prefix: &str) -> Listing {
        Listing::new(self.handle.clone(), self.patience, topic, prefix)
    }

    /// Creates a topic. The settings that are absent take their defaults.
    ///
    /// A topic for which `add_groups` is empty gets the group `default`. To create one without groups, also put
    /// `default` in `remove_groups`.
    pub fn create_topic(&self, topic: TopicChange) -> Pending<()> {
        self.call(Operation::CreateTopic(topic), DONE)
    }

    /// Changes a topic. The settings that are absent stay as they are.
    pub fn set_topic(&self, change: TopicChange) -> Pending<()> {
        self.call(Operation::SetTopic(change), DONE)
    }

    /// Removes a topic and all of its channels, read or not.
    pub fn delete_topic(&self, name: &str) -> Pending<()> {
        self.call(Operation::DeleteTopic(name.to_owned()), DONE)
    }

    /// The topics as they are now.
    pub fn topics(&self) -> Pending<Vec<Topic>> {
        self.call(Operation::Describe, TOPICS)
    }

    /// The cluster's members, shards and topics as they are now. It needs the control group's leader.
    pub fn describe(&self) -> Pending<Arc<Cluster>> {
        self.call(Operation::Describe, CLUSTER)
    }

    /// Has a node's replicas moved to other nodes, and answers as soon as that is decided. It is over when
    /// the [description](Self::describe) says that the node [is emptied](Cluster::is_emptied). Refused
    /// with `UNSAFE` if the other nodes could not take them.
    pub fn drain_node(&self, node: NodeId) -> Pending<()> {
        self.call(Operation::DrainNode(node), DONE)
    }

    /// Calls off a drain, or ends it, so that the node gets its share of replicas again.
    pub fn undrain_node(&self, node: NodeId) -> Pending<()> {
        self.call(Operation::UndrainNode(node), DONE)
    }

    /// Has the nodes of a zone hand over the shards that they lead. They keep their replicas. It ends when that has begun.
    pub fn drain_zone(&self, zone: impl Into<String>) -> Pending<()> {
        self.call(Operation::DrainZone(zone.into()), DONE)
    }

    /// Lets the nodes of a [drained zone](Self::drain_zone) lead again.
    pub fn undrain_zone(&self, zone: impl Into<String>) -> Pending<()> {
        self.call(Operation::UndrainZone(zone.into()), DONE)
    }

    /// Forgets a node for good, and has it stop if it runs. Refused with `UNSAFE` until it has been
    /// [drained](Self::drain_node).
    pub fn remove_node(&self, node: NodeId) -> Pending<()> {
        self.call(Operation::RemoveNode(node), DONE)
    }

    /// Sets how long a node may be away before its replicas are rebuilt on others. It must be at least
    /// 5 s, and `Duration::MAX` means never.
    pub fn set_heal_after(&self, duration: Duration) -> Pending<()> {
        self.call(Operation::SetHealAfter(duration), DONE)
    }

    /// Orders a shard to be split in two. That is over once the [description](Self::describe) has a new shard with it as
    /// `parent`, which is no longer pending. Refused with `UNSAFE` while the shard is being moved or split.
    pub fn split_shard(&self, shard: ShardId) -> Pending<()> {
        self.call(Operation::SplitShard(shard), DONE)
    }

    /// Ends an upgrade, after which no release that does not read `format` can run in the cluster. It is refused with `UNSAFE`
    /// while a member is absent or runs such a release. The description shows when the format has become active.
    pub fn finalize(&self, format: u32) -> Pending<()> {
        self.call(Operation::Finalize(format), DONE)
    }

    /// Sets whether shards split by themselves, which they do in a new cluster.
    pub fn set_auto_split(&self, is_on: bool) -> Pending<()> {
        self.call(Operation::SetAutoSplit(is_on), DONE)
    }

    /// Gives the cluster a bucket for cold history, as `s3://BUCKET/PREFIX`. That can't be changed afterwards, and this call
    /// does not try the bucket.
    pub fn set_bucket(&self, address: &str) -> Pending<()> {
        self.call(Operation::SetBucket(address.into()), DONE)
    }

    /// Sets for how long a channel is quiet before its messages move to the bucket. It must be at least 100 ms.
    pub fn set_cold_after(&self, quiet: Duration) -> Pending<()> {
        self.call(Operation::SetColdAfter(quiet), DONE)
    }

    /// Sets how long deleted and expired data may stay in the nodes' files. It must be at least 10 s, and
    /// `Duration::MAX` means until [`Client::erase`] is called.
    pub fn set_erase_within(&self, duration: Duration) -> Pending<()> {
        self.call(Operation::SetEraseWithin(duration), DONE)
    }

    /// Has every node begin to erase what has been deleted or has expired. A node has finished when the `erased_before`
    /// in its [status](crate::NodeStatus::erasure) has reached the cluster's `erase_before`.
    pub fn erase(&self) -> Pending<()> {
        self.call(Operation::Erase, DONE)
    }

    /// Records the moment of a backup that has been completed, from which the nodes count `runnel_backup_age_seconds`.
    pub fn record_backup(&self, unix_millis: u64) -> Pending<()> {
        self.call(Operation::RecordBackup(unix_millis), DONE)
    }

    /// The client's own copy of the description, as soon as any node has welcomed it. It needs no leader.
    pub fn ready(&self) -> Pending<Arc<Cluster>> {
        self.call(Operation::Ready, CLUSTER)
    }

    /// Where a channel lives, as far as the client knows. `None` until it is [ready](Self::ready).
    pub fn locate(&self, channel: impl Into<Channel>) -> Option<Location> {
        let channel = channel.into();
        self.handle.turn(|state| state.machine.locate(&channel))
    }

    /// Counts reconnects, retries and waiting calls, which tell a delay in the client from one in the broker.
    pub fn stats(&self) -> Stats {
        self.handle.turn(|state| state.machine.stats())
    }

    /// The client's one queue of tagged events. Each event goes to one taker, however many there are.
    #[must_use]
    pub fn inbox(&self) -> Inbox {
        Inbox::new(self.handle.clone())
    }

    /// Refuses new calls, leaves every pool, detaches every hold, waits up to the deadline for the calls
    /// made so far, and disconnects. This closes all clones.
    pub async fn close(&self) {
        self.handle.close(self.patience).await;
    }

    /// Disconnects at once, as a crash would. Nothing is detached, and calls end with `CLOSED`.
    pub fn abort(&self) {
        self.handle.turn(|state| state.machine.abort());
    }

    /// The turns of a topic, for Runnel's own programs.
    #[doc(hidden)]
    pub fn turns(&self, topic: &str, max_bytes: u64) -> super::TurnsLink {
        super::TurnsLink::new(self.handle.clone(), self.patience, topic, max_bytes)
    }

    fn call<T>(&self, operation: Operation, finish: Finish<T>) -> Pending<T> {
        Pending::call(&self.handle, self.patience, finish, operation)
    }
}
