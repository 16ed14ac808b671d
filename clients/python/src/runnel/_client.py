"""The client, and how one is set up."""

from __future__ import annotations

import asyncio
import functools
import os
import socket
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Generator, Iterable, Mapping
from datetime import datetime
from typing import Any, Literal, TypeVar

from . import _limits as limits
from . import _records as records
from . import _streams as streams
from ._admin import Admin
from ._appended import Appended, appended_from
from ._bearer import TokenOption, source_of
from ._calls import Call, as_channel, as_cluster, as_done, as_listing, as_page, as_paused
from ._connection import Dialer, check_cluster_id, new_client_id, split_address
from ._engine import Engine, Settings
from ._errors import Refused
from ._failures import SendFuture
from ._hold import Attaching
from ._holding import Holding
from ._lease import Lease
from ._limits import DEFAULT, Duration
from ._member import Member
from ._paging import paged
from ._pool import Pool, loan_deadline
from ._refusals import refuses_through_future
from ._streams import Followed, Mode, Outgoing, Producer
from ._tail import Tail
from ._threads import callable_from_any_thread
from ._tls import Tls, TlsOption
from ._values import (
    ChannelInfo,
    Location,
    Message,
    Page,
    PageStart,
    Paused,
    Position,
    Stats,
    held_from,
    position_from,
)
from ._writer import Writer
from .history import EPOCH_NS, History
from .wire import runnel_pb2 as pb
from .wire.cluster_pb2 import Cluster
from .wire.codes import Code

T = TypeVar("T")

DEFAULT_SERVERS = "127.0.0.1:7400"


@callable_from_any_thread
class Client:
    """A connection to a cluster, for any number of tasks of one event loop.

    It starts connecting when it is made. `await` and `async with` wait until a node has welcomed it;
    calls made before then wait for the cluster, up to their timeouts.

    A call is made, and takes its place in the order, when it is called and not when it is awaited. Its
    future gives the answer, or raises `Refused` or `Unknown`. Cancelling the future does not call it off.

    Other threads may make calls too. They get a `concurrent.futures.Future`, whose `result` waits for the
    answer. To take messages in another thread, use `runnel.blocking.wrap`.

    A client does not survive a `fork`. In the child its calls and holds end with `CLIENT_COPIED`, so a
    prefork server makes a client in each worker. The parent's client is not disturbed.

    Args:
        servers: `host:port` of one or more nodes, as a list or with commas. The client learns the rest
            from the first that answers. The default is `$RUNNEL_SERVERS`, or else 127.0.0.1:7400.
        cluster: The id of the only cluster to speak to, as `runnel cluster status` shows it. The default is
            `$RUNNEL_CLUSTER`, or else the first cluster that answers.
        name: What `inspect` shows for the channels that this client holds. The default is `PID@HOST`.
        tls: The file of the authorities to trust, whose changes new connections follow. `True` trusts the
            system's, and `False` connects without TLS. The default is `$RUNNEL_TLS_CA`, or else no TLS.
        tls_name: The name to expect in nodes' certificates, if not `$RUNNEL_TLS_NAME` or the dialled host.
        token: The access token, or a `Path` to read it from, or a function that gives it and may be async.
            Those two are asked again when half of a token's time is left, and after a refusal. The default
            is the file `$RUNNEL_TOKEN_FILE`, or else `$RUNNEL_TOKEN`.
        timeout: How many seconds a call may take, unless it is given its own.
        window: How many bytes may be on their way to each hold, or buffered for it. One message always may.
        max_queued_calls: With this many calls unanswered, new ones are refused with `OVERLOADED`. Follows
            are counted by themselves.
        max_queued_bytes: With this many bytes in unanswered sends, so are new sends.
        history: Where to record calls and deliveries for `runnel check`.
    """

    def __init__(
        self,
        servers: str | Iterable[str] | None = None,
        *,
        cluster: str | None = None,
        name: str = "",
        tls: TlsOption = None,
        tls_name: str | None = None,
        token: TokenOption = None,
        timeout: float = 10.0,
        window: int = limits.DEFAULT_WINDOW,
        max_queued_calls: int = 1 << 18,
        max_queued_bytes: int = 128 << 20,
        history: History | None = None,
    ) -> None:
        if servers is None:
            servers = os.environ.get("RUNNEL_SERVERS") or DEFAULT_SERVERS
        servers = [server.strip() for server in (servers.split(",") if isinstance(servers, str) else servers)]
        if not servers:
            raise Refused(Code.BAD_REQUEST, "name at least one server, as host:port")
        for server in servers:
            split_address(server)
        limits.text("a client's name", name, 0)
        timeout = limits.seconds(timeout)
        limits.integer("window", window, 1, limits.MAX_WINDOW)
        limits.integer("max_queued_calls", max_queued_calls, 1)
        limits.integer("max_queued_bytes", max_queued_bytes, 1)
        shown_as = name or f"{os.getpid()}@{socket.gethostname()[:60]}"
        client, source = new_client_id(), source_of(token)
        start = records.start(
            servers="\n".join(servers),
            client=client,
            name=shown_as,
            cluster=check_cluster_id(cluster),
            token=source if isinstance(source, str) else "",
            has_provider=not isinstance(source, str),
            timeout=timeout,
            window=window,
            max_queued_calls=max_queued_calls,
            max_queued_bytes=max_queued_bytes,
            # Lingering saves a write for each commit of a quiet client. It is off because it adds 5 ms to an
            # awaited commit. Turn it on only where no commit is awaited (journal 1490).
            lingers=False,
            epoch=EPOCH_NS / 1e9,
            recorded_as=f"{name}-{client.hex()[:12]}".lstrip("-") if history else "",
        )
        self._engine = Engine(Settings(Dialer(Tls.of(tls, tls_name)), timeout, history, source))
        self._engine.exchange(start)
        self.admin = Admin(self._engine)

    def send(
        self,
        channel: str,
        body: bytes | str,
        *,
        headers: Mapping[str, bytes | str] | Iterable[tuple[str, bytes | str]] = (),
        topic: str = DEFAULT,
        timeout: float | None = None,
    ) -> asyncio.Future[Position]:
        """Appends a message to a channel, which appears on its first send. Text is sent as UTF-8.

        Answers with the message's position once it is synced on 2 of 3 replicas. The send waits out a
        brief overload; see `room`. If it is refused, so is every later send to the channel until your task
        has seen such a refusal, so pipelined sends leave no holes.
        """
        engine = self._engine
        try:
            fields = (limits.topic_name(topic), limits.channel_name(channel), *limits.message(body, headers))
            return engine.call(SendFuture(loop=engine.loop), None, timeout, records.send, *fields)
        except Refused as error:
            return self._refuse_send(channel, topic, error)

    def writer(
        self,
        channel: str,
        *,
        topic: str = DEFAULT,
        timeout: float | None = None,
        flush_interval: Duration = 0,
    ) -> Writer:
        """Makes a `Writer`, which streams messages without awaiting each. The timeout is for each message.

        With a `flush_interval`, of 1 s at most, messages wait up to so long to leave together. The first goes
        at once, and so does the first after a pause.
        """
        timeout = self._engine.settings.timeout if timeout is None else limits.seconds(timeout)
        # `flush_interval` saves CPU on the nodes and in readers, which get several tokens in one push. It is
        # off because it adds to each later token's wait. Turn it on where CPU counts for more (journal 3841).
        if (interval_ms := limits.millis(flush_interval)) > 1000:
            raise Refused(Code.BAD_REQUEST, "a `flush_interval` is in seconds, and can be 1 at most")
        names = limits.topic_name(topic), limits.channel_name(channel)
        return Writer(self._engine, *names, timeout, interval_ms / 1000)

    def room(
        self, channel: str, *, topic: str = DEFAULT, timeout: float | None = None
    ) -> asyncio.Future[None]:
        """Waits until the channel has room for another send, which is at once unless the cluster is behind.

        Await this before each send whose answer you do not await. You then send as fast as the cluster can
        take, and no faster. It is refused with `OVERLOADED` if there is no room within the timeout.
        """
        engine = self._engine
        future: asyncio.Future[None] = engine.loop.create_future()
        try:
            fields = (limits.topic_name(topic), limits.channel_name(channel))
            engine.call(future, None, timeout, records.room, *fields)
            # If there is room the future is then done, so awaiting it does not end the batch of sends.
            engine.exchange()
        except Refused as error:
            future.set_exception(error)
        return future

    def append(
        self,
        channel: str,
        messages: bytes | str | Iterable[Outgoing] = (),
        *,
        mode: Mode = "any",
        content_type: str = "",
        close: bool = False,
        expires: Duration | datetime | None = None,
        abandon_after: Duration | None = None,
        order: bytes | str = b"",
        producer: Producer | None = None,
        expected_last: Position | Literal["any"] = "any",
        expected_unread: Position | None = None,
        generation: int | None = None,
        topic: str = DEFAULT,
        timeout: float | None = None,
    ) -> asyncio.Future[Appended]:
        """Adds several messages or none in one step, on conditions, and can make or close the channel.

        A condition that is not met raises `ConditionFailed`, which is a `Refused`. A producer's repeat of
        an append that was accepted before is ok, and has the verdict `REPEATED`.

        Args:
            messages: Each a body, or a body and its headers. Together as large as one may be.
            mode: "existing" is refused if there is no channel. "new" is refused if there is one, unless
                it has the same form and there are no messages to add.
            content_type: That of a channel which this makes. Otherwise it must match.
            close: Closes the channel after the messages.
            expires: A channel that this makes may go after so long without activity, or at a time. It
                stays while any group has unread messages, so use the topic "streams" if nobody commits.
            abandon_after: A channel that this makes closes as abandoned after so long without a send or an
                append. An append without messages keeps it open.
            order: If given, it must sort above the last one that the channel has accepted.
            expected_last: The last position that the channel must have. `Position()` requires that it does
                not exist.
            expected_unread: A message that the group `default` must not have committed or skipped.
            generation: That of the answer which gave those positions, as for `read`.
        """
        try:
            wire = limits.call_on(channel, topic)
            streams.put_messages(wire.append, messages)
            streams.put_form(wire.append.form, content_type, close, expires, abandon_after)
            streams.put_conditions(wire.append, mode, order, producer, expected_last)
            if expected_unread is not None:
                limits.put_position(wire.append.expected_unread, expected_unread)
            if (generation := streams.generation_for(generation, expected_last, expected_unread)) is not None:
                wire.append.expected_generation = generation
        except Refused as error:
            return self._refuse_send(channel, topic, error)
        return self._engine.ask(Call(wire, lambda answer: appended_from(answer.appended)), timeout)

    @refuses_through_future
    def close_channel(
        self, channel: str, *, topic: str = DEFAULT, timeout: float | None = None
    ) -> asyncio.Future[Position]:
        """Closes a channel behind the sends made before, and answers with its last position.

        Later sends are refused with `CHANNEL_CLOSED`, and each holder's loop ends after the last message.
        One that does not exist appears, closed and empty. Closing again changes nothing, but the call is
        refused if the channel has been abandoned.
        """
        wire = limits.call_on(channel, topic)
        wire.append.form.closed = True
        return self._engine.ask(Call(wire, lambda answer: position_from(answer.appended.end)), timeout)

    def attach(
        self, channel: str, *, topic: str = DEFAULT, group: str | None = None, timeout: float | None = None
    ) -> Attaching:
        """Makes this client the channel's holder, in place of any other. It works before the first send."""
        engine = self._engine
        future: asyncio.Future[Holding] = engine.loop.create_future()
        try:
            wire = limits.call_on(channel, topic, group)
            wire.attach.SetInParent()
            convert = functools.partial(Holding, engine, wire.topic, wire.channel, wire.group)
            engine.call(future, convert, timeout, records.call, wire.SerializeToString())
        except Refused as error:
            return Attaching(engine, None, engine.refuse(error))
        return Attaching(engine, engine.last_call, future)

    @refuses_through_future
    def lease(
        self,
        channel: str,
        span: Duration = 60.0,
        *,
        topic: str = DEFAULT,
        group: str | None = None,
        timeout: float | None = None,
        _condition: pb.LeaseCondition | None = None,
    ) -> asyncio.Future[Lease]:
        """Like `attach`, but the hold belongs to no client. It lasts until it has gone unused for `span`.

        The span may be an hour at most.
        """
        if not 0 < limits.millis(span) <= limits.MAX_LEASE_MS:
            raise Refused(Code.BAD_REQUEST, "a lease's span must be more than 0, and an hour at most")
        wire = pb.Call(lease=limits.millis(span), lease_condition=_condition)

        def convert(answer: pb.Answer) -> Lease:
            return Lease(self._engine, wire, answer.held.token, held_from(answer.held))

        return self._ask(wire, convert, channel, topic, group, timeout)

    def leased(self, channel: str, token: int, *, topic: str = DEFAULT, group: str | None = None) -> Lease:
        """The lease with this token, whichever client began it."""
        return Lease(self._engine, limits.call_on(channel, topic, group), token)

    def join(
        self,
        *,
        topic: str = DEFAULT,
        group: str | None = None,
        prefix: str = "",
        concurrency: int = 16,
        deadline: Duration = 30.0,
        turn: int = 64,
    ) -> Pool:
        """Joins the pool that is lent the channels which have unread messages and no holder.

        Args:
            prefix: Only channels whose names start so.
            concurrency: How many loans this member may have at once.
            deadline: A loan is recalled after this many seconds without a commit or an `extend`.
            turn: A loan ends after this many messages, so that other channels get their turn.
        """
        return self._join(topic, group, prefix, concurrency, deadline, turn, keeps_alive=False)

    def _join(
        self,
        topic: str,
        group: str | None,
        prefix: str,
        concurrency: int,
        deadline: Duration,
        turn: int,
        *,
        keeps_alive: bool,
    ) -> Pool:
        """With `keeps_alive` the caller promises to extend its loans, so an overrun shows a freeze."""
        # `keeps_alive` gains that a message which freezes workers backs off. Without it, one froze 13
        # servers in 50 s (journal 560). It is off because an ordinary worker may be silent while its
        # handler is merely slow. Turn it on only in code that extends every loan by itself.
        limits.integer("concurrency", concurrency, 1, limits.MAX_UINT32)
        limits.integer("turn", turn, 1, limits.MAX_UINT32)
        wire = limits.call_in(topic, group)
        wire.join.prefix = limits.text("a prefix", prefix, 0)
        wire.join.keeps_alive = keeps_alive
        loan = pb.Loan(deadline=loan_deadline(deadline), turn=turn)
        return Pool(self, Member(self._engine, wire, loan, concurrency))

    @refuses_through_future
    def suspend(
        self,
        channel: str,
        end: Duration | datetime,
        *,
        topic: str = DEFAULT,
        group: str | None = None,
        timeout: float | None = None,
    ) -> asyncio.Future[Paused]:
        """As an operator, stops delivery to one group or all, for so many seconds or until a time.

        The holder stops when the broker tells it to, even if it is this client. A holder that needs to
        stop at once uses its own `suspend`. `math.inf` means until a resume.
        """
        return self._ask(pb.Call(suspend=limits.suspension(end)), as_paused, channel, topic, group, timeout)

    def resume(
        self, channel: str, *, topic: str = DEFAULT, group: str | None = None, timeout: float | None = None
    ) -> asyncio.Future[None]:
        """As an operator, ends a suspension, a back-off or parking, for one group or all."""
        return self._ask(pb.Call(resume=pb.Empty()), as_done, channel, topic, group, timeout)

    @refuses_through_future
    def skip(
        self,
        channel: str,
        message: Message | Position,
        *,
        generation: int | None = None,
        topic: str = DEFAULT,
        group: str = DEFAULT,
        timeout: float | None = None,
    ) -> asyncio.Future[None]:
        """As an operator, commits a group's first unread message, and ends its back-off or parking.

        It is refused with `WRONG_POSITION` unless that message is the one named.
        `generation` is as for `read`.
        """
        wire = pb.Call()
        limits.put_position(wire.skip, message)
        streams.put_generation(wire, generation, message)
        return self._ask(wire, as_done, channel, topic, group, timeout)

    @refuses_through_future
    def read(
        self,
        channel: str,
        start: Position | datetime | None = None,
        *,
        last: int | None = None,
        limit: int | None = None,
        may_end_early: bool = False,
        generation: int | None = None,
        topic: str = DEFAULT,
        timeout: float | None = None,
    ) -> asyncio.Future[Page]:
        """Replays one page, and moves nothing: from a position, a time, the last so many, or the oldest.

        Refused with `NOT_HELD` if the start has gone. A page has at most 1,000 messages and about 1 MiB.

        Args:
            may_end_early: A slow disk gives what it has read in half a second, and at least one message.
                Only the page's `next_start` then tells whether there is more.
            generation: That of the page from which the position `start` comes, or `ANY_GENERATION`. The read
                is refused with `NOT_HELD` if a restore or a salvage has undone what came before it.
                A `next_start` brings its own, and any other position counts as from before all of those.
        """
        read = _reading(start, last, generation)
        # `may_end_early` keeps a page within its timeout on any disk. It is off because a caller who asks for
        # the last 50 messages expects all 50. Turn it on in a loop over `next_start` (journal 1351).
        read.may_end_early = limits.flag("may_end_early", may_end_early)
        if limit is not None:
            # On the wire, 0 means a full page.
            read.limit = limits.integer("a limit", limit, 1, limits.MAX_UINT32)
        return self._ask(
            pb.Call(read=read), functools.partial(as_page, self._engine.items), channel, topic, None, timeout
        )

    def replay(
        self,
        channel: str,
        start: Position | datetime | None = None,
        *,
        last: int | None = None,
        generation: int | None = None,
        topic: str = DEFAULT,
    ) -> AsyncIterator[Message]:
        """Like `read`, but goes on until it has reached the channel's end. It asks one page ahead."""

        def first_call() -> pb.Call:
            wire = limits.call_on(channel, topic)
            wire.read.CopyFrom(_reading(start, last, generation))
            return wire

        return Tail(self._engine, first_call)

    @refuses_through_future
    def follow(
        self,
        channel: str,
        after: Position | Literal["end"] | None = None,
        *,
        generation: int | None = None,
        wait: Duration = 0,
        max_bytes: int = 0,
        goes_on: bool = False,
        await_creation: bool = False,
        topic: str = DEFAULT,
        timeout: float | None = None,
    ) -> asyncio.Future[Followed]:
        """Reads without a hold, and can wait for something to read. The timeout counts from the wait's end.

        Args:
            after: Without it, from the oldest message that is held.
            generation: That of the answer which gave `after`, as for `read`.
            wait: For so long, at most 30 s, until there is a message or the channel is closed or gone.
                `math.inf` means those 30 s.
            max_bytes: The answer ends with the message that reaches this. 0 means 1 MiB, the most.
            goes_on: It carries on from an earlier answer. That is cheaper, and does not put off an expiry.
            await_creation: Until `after` is a position in the channel, the wait is for the channel to exist.
                If it still does not, the answer's `end` is None, where the call would otherwise be refused.
        """
        wire = streams.reading(channel, topic, after, generation, await_creation)
        # `goes_on` saves a log entry for each answer that has messages. The time saved was not measured. It
        # is off because such an answer need not reach all that was acknowledged before the call. Turn it on
        # for each call after a reader's first (journal 152).
        wire.follow.goes_on = limits.flag("goes_on", goes_on)
        return streams.follow(self._engine, wire, after, wait, max_bytes, timeout)

    def tail(
        self,
        channel: str,
        after: Position | Literal["end"] | None = None,
        *,
        generation: int | None = None,
        await_creation: bool = False,
        topic: str = DEFAULT,
    ) -> AsyncIterator[Message]:
        """Like `follow`, but goes on until the channel is closed, and the broker pushes each message.

        It takes no hold, and moves nothing. If the channel was abandoned, it raises `Refused` with
        `CHANNEL_CLOSED` after the last message.
        """

        def first_call() -> pb.Call:
            wire = streams.reading(channel, topic, after, generation, await_creation)
            streams.put_start(wire, after)
            return wire

        return Tail(self._engine, first_call)

    def inspect(
        self, channel: str, *, topic: str = DEFAULT, timeout: float | None = None
    ) -> asyncio.Future[ChannelInfo]:
        """Describes a channel as it is now, whether it exists or not. This does not count as activity."""
        return self._ask(pb.Call(inspect=pb.Empty()), as_channel, channel, topic, None, timeout)

    @refuses_through_future
    def delete(
        self, channel: str, *, force: bool = False, topic: str = DEFAULT, timeout: float | None = None
    ) -> asyncio.Future[None]:
        """Removes a channel with whatever it holds. Refused while anything is unread, unless forced."""
        return self._ask(
            pb.Call(delete=pb.Delete(force=limits.flag("force", force))),
            as_done,
            channel,
            topic,
            None,
            timeout,
        )

    @paged
    async def channels(
        self,
        prefix: str = "",
        *,
        topic: str = DEFAULT,
        unread: bool = False,
        group: str | None = None,
        shard: int | None = None,
        after: str = "",
        timeout: float | None = None,
    ) -> AsyncGenerator[Iterable[ChannelInfo], None]:
        """Lists a topic's channels, shard by shard and by name within each. It is not a snapshot.

        With `unread`, only those in which `group` has something unread, and the others cost nothing. With
        `shard`, only that shard's, and with `after`, only the names above that. The timeout is for each page.
        """
        if not limits.flag("unread", unread) and group is not None:
            raise Refused(Code.BAD_REQUEST, "`group` selects channels only together with `unread`")
        shards = [each.id for each in (await self.ready(timeout=timeout)).shards[1:] if not each.is_pending]
        if shard is not None and shard not in shards:
            raise Refused(Code.WRONG_SHARD, "the cluster has no such shard of channels")
        start = limits.text("a name", after, 0)
        remaining = [(each, start) for each in (shards if shard is None else [shard])]
        for each, cursor in remaining:
            while True:
                wire = limits.call_in(topic, group)
                wire.shard = each
                wire.list.CopyFrom(
                    pb.List(prefix=limits.text("a prefix", prefix, 0), after=cursor, unread=unread)
                )
                channels, next_cursor, children = await self._engine.ask(Call(wire, as_listing), timeout)
                split_off = [child for child in children if child not in shards]
                shards += split_off
                remaining += [(child, cursor) for child in split_off]
                cursor = next_cursor
                yield channels
                if not cursor:
                    break

    def locate(self, channel: str, *, topic: str = DEFAULT) -> Location | None:
        """Where a channel lives, as far as the client knows. `None` until it is `ready`."""
        return self._engine.locate(limits.call_on(channel, topic))

    def stats(self) -> Stats:
        """Counts reconnects, retries and waiting calls, to tell the client's delay from the broker's."""
        return self._engine.stats()

    async def ready(self, *, timeout: float | None = None) -> Cluster:
        """The client's own copy of the cluster's description, as soon as any node has welcomed it."""
        return await self._engine.ask(Call(pb.Call(), as_cluster), timeout)

    async def close(self) -> None:
        """Refuses new calls, detaches every hold, waits up to the timeout for calls, and disconnects.

        Follows that wait are refused with `CLOSED` at once.
        """
        await self._engine.close()

    def abort(self) -> None:
        """Disconnects at once, as a crash would. Nothing is detached, and calls end with `CLOSED`."""
        self._engine.abort()

    def __await__(self) -> Generator[Any, None, Client]:
        return self.__aenter__().__await__()

    async def __aenter__(self) -> Client:
        try:
            await self.ready()
        except BaseException:
            self.abort()
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _refuse_send(self, channel: str, topic: str, error: Refused) -> asyncio.Future[T]:
        try:
            wire = limits.call_on(channel, topic)
        except Refused:
            # No send to a channel of this name can succeed, so there is nothing to block.
            return self._engine.refuse(error)
        return self._engine.refuse_send(wire, error)

    def _ask(
        self,
        kind: pb.Call,
        convert: Callable[[pb.Answer], T],
        channel: str,
        topic: str,
        group: str | None,
        timeout: float | None,
    ) -> asyncio.Future[T]:
        try:
            kind.MergeFrom(limits.call_on(channel, topic, group))
        except Refused as error:
            return self._engine.refuse(error)
        return self._engine.ask(Call(kind, convert), timeout)


def _reading(start: Position | datetime | None, last: int | None, generation: int | None) -> pb.Read:
    """Where a read or a replay starts."""
    read = pb.Read(last=None if last is None else limits.integer("last", last))
    if start is not None and last is not None:
        raise Refused(Code.BAD_REQUEST, "a read takes `start` or `last`, not both")
    if isinstance(start, datetime):
        read.since = limits.moment(start, round_down=True)
    elif start is not None:
        # The field's name is a keyword in Python.
        limits.put_position(getattr(read, "from"), start)
        if generation is None and isinstance(start, PageStart):
            generation = start.generation
        if generation is not None:
            read.generation = limits.integer("a generation", generation)
    return read
