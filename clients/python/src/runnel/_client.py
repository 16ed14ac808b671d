"""The client, and how one is set up."""

from __future__ import annotations

import asyncio
import contextlib
import copy
import os
from collections.abc import AsyncIterator, Generator, Iterable, Mapping
from datetime import datetime
from typing import Any, TypeVar

from . import _limits as limits
from ._admin import Admin
from ._bearer import TokenOption, source_of
from ._calls import CHANNEL, DONE, LISTING, PAGE, PAUSED, SENT, Budget, Call, Reply
from ._connection import Dialer, split_address
from ._engine import Engine, Settings
from ._errors import Refused
from ._hold import Attaching
from ._holding import Attach
from ._limits import DEFAULT, Duration
from ._member import Member
from ._pool import Pool, loan_deadline
from ._tls import Tls, TlsOption
from ._values import ChannelInfo, Location, Message, Page, Paused, Position
from .history import History
from .wire import runnel_pb2 as pb
from .wire.cluster_pb2 import Cluster
from .wire.codes import Code

T = TypeVar("T")

DEFAULT_SERVERS = "127.0.0.1:7400"


class Client:
    """A connection to a cluster, for any number of tasks of one event loop.

    It starts connecting when it is made. `await` and `async with` wait until a node has welcomed it;
    calls made before then wait for the cluster, up to their timeouts.

    A call is made, and takes its place in the order, when it is called and not when it is awaited. Its
    future gives the answer, or raises `Refused` or `Unknown`. Cancelling the future does not call it off.

    Args:
        servers: `host:port` of one or more nodes, as a list or with commas. The client learns the rest
            from the first that answers. The default is `$RUNNEL_SERVERS`, or else 127.0.0.1:7400.
        name: What `inspect` shows for the channels that this client holds.
        tls: The file of the authorities to trust, whose changes new connections follow. `True` trusts the
            system's, and `False` connects without TLS. The default is `$RUNNEL_TLS_CA`, or else no TLS.
        tls_name: The name to expect in nodes' certificates, if not `$RUNNEL_TLS_NAME` or the dialled host.
        token: The access token, or a `Path` to read it from, or a function that gives it and may be async.
            Those two are asked again when half of a token's time is left, and after a refusal. The default
            is the file `$RUNNEL_TOKEN_FILE`, or else `$RUNNEL_TOKEN`.
        timeout: How many seconds a call may take, unless it is given its own.
        window: How many bytes may be on their way to each hold, or buffered for it. One message always may.
        max_queued_calls: With this many calls unanswered, new ones are refused with `OVERLOADED`.
        max_queued_bytes: With this many bytes in unanswered sends, so are new sends.
        history: Where to record calls and deliveries for `runnel check`.
    """

    def __init__(
        self,
        servers: str | Iterable[str] | None = None,
        *,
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
        if not 1 <= window <= limits.MAX_WINDOW:
            raise Refused(Code.BAD_REQUEST, f"a window must be 1 to {limits.MAX_WINDOW} bytes")
        dialer, budget = Dialer(name, Tls.of(tls, tls_name)), Budget(max_queued_calls, max_queued_bytes)
        recorder = history.recorder(f"{name}-{dialer.client.hex()[:12]}".lstrip("-")) if history else None
        self._engine = Engine(Settings(servers, dialer, timeout, window, budget, recorder, source_of(token)))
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

        Answers with the message's position once it is synced on 2 of 3 replicas.
        """
        try:
            wire = limits.call_on(channel, topic)
            size = limits.fill(wire.send, body, headers.items() if isinstance(headers, Mapping) else headers)
        except Refused as error:
            return self._engine.refuse(error)
        return self._engine.ask(Call(wire, SENT, size), timeout)

    def attach(
        self, channel: str, *, topic: str = DEFAULT, group: str | None = None, timeout: float | None = None
    ) -> Attaching:
        """Makes this client the channel's holder, in place of any other. It works before the first send."""
        try:
            call = Attach(self._engine, limits.call_on(channel, topic, group))
        except Refused as error:
            return Attaching(self._engine, None, self._engine.refuse(error))
        return Attaching(self._engine, call, self._engine.ask(call, timeout, tape=call.tape))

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
        if concurrency < 1 or turn < 1:
            raise Refused(Code.BAD_REQUEST, "a pool's concurrency and turn must be at least 1")
        wire = limits.call_in(topic, group)
        wire.join.prefix = limits.text("a prefix", prefix, 0)
        loan = pb.Loan(deadline=loan_deadline(deadline), turn=min(turn, limits.MAX_UINT32))
        return Pool(Member(self._engine, wire, loan, concurrency))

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
        return self._ask(pb.Call(suspend=limits.suspension(end)), PAUSED, channel, topic, group, timeout)

    def resume(
        self, channel: str, *, topic: str = DEFAULT, group: str | None = None, timeout: float | None = None
    ) -> asyncio.Future[None]:
        """As an operator, ends a suspension, a back-off or parking, for one group or all."""
        return self._ask(pb.Call(resume=pb.Empty()), DONE, channel, topic, group, timeout)

    def read(
        self,
        channel: str,
        start: Position | datetime | None = None,
        *,
        last: int | None = None,
        limit: int = 0,
        topic: str = DEFAULT,
        timeout: float | None = None,
    ) -> asyncio.Future[Page]:
        """Replays one page, and moves nothing: from a position, a time, the last so many, or the oldest.

        Refused with `NOT_HELD` if the start has gone. A page has at most 1,000 messages and about 1 MiB.
        """
        read = pb.Read(limit=min(limit, limits.MAX_UINT32), last=last)
        if start is not None and last is not None:
            return self._engine.refuse(Refused(Code.BAD_REQUEST, "a read takes `start` or `last`, not both"))
        if isinstance(start, datetime):
            read.since = limits.millis(start.timestamp())
        elif start is not None:
            # The field's name is a keyword in Python.
            getattr(read, "from").CopyFrom(pb.Position(life=start.life, seq=start.seq))
        return self._ask(pb.Call(read=read), PAGE, channel, topic, None, timeout)

    async def replay(
        self,
        channel: str,
        start: Position | datetime | None = None,
        *,
        last: int | None = None,
        topic: str = DEFAULT,
    ) -> AsyncIterator[Message]:
        """Like `read`, but goes on page by page until it has reached the channel's end."""
        while True:
            page = await self.read(channel, start, last=last, topic=topic)
            for message in page.messages:
                yield message
            start, last = page.next_start, None
            if start is None:
                return

    def inspect(
        self, channel: str, *, topic: str = DEFAULT, timeout: float | None = None
    ) -> asyncio.Future[ChannelInfo]:
        """Describes a channel as it is now, whether it exists or not. This does not count as activity."""
        return self._ask(pb.Call(inspect=pb.Empty()), CHANNEL, channel, topic, None, timeout)

    def delete(
        self, channel: str, *, force: bool = False, topic: str = DEFAULT, timeout: float | None = None
    ) -> asyncio.Future[None]:
        """Removes a channel with whatever it holds. Refused while anything is unread, unless forced."""
        return self._ask(pb.Call(delete=pb.Delete(force=force)), DONE, channel, topic, None, timeout)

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
    ) -> AsyncIterator[ChannelInfo]:
        """Lists a topic's channels, shard by shard and by name within each. It is not a snapshot.

        With `unread`, only those in which `group` has something unread, and the others cost nothing. With
        `shard`, only that shard's, and with `after`, only the names above that. The timeout is for each page.
        """
        shards = [each.id for each in (await self.ready(timeout=timeout)).shards[1:]]
        if shard is not None and shard not in shards:
            raise Refused(Code.WRONG_SHARD, "the cluster has no such shard of channels")
        for each in shards if shard is None else [shard]:
            cursor = limits.text("a name", after, 0)
            while True:
                wire = limits.call_in(topic, group)
                wire.shard = each
                wire.list.CopyFrom(
                    pb.List(prefix=limits.text("a prefix", prefix, 0), after=cursor, unread=unread)
                )
                channels, cursor = await self._engine.ask(Call(wire, LISTING), timeout)
                for channel in channels:
                    yield channel
                if not cursor:
                    break

    def locate(self, channel: str, *, topic: str = DEFAULT) -> Location | None:
        """Where a channel lives, as far as the client knows. `None` until it is `ready`."""
        wire, nodes = limits.call_on(channel, topic), self._engine.nodes
        if not nodes.description or (shard := nodes.description.shard_of(wire.topic, wire.channel)) is None:
            return None
        _, leader = nodes.leaders.get(shard, (0, 0))
        replicas = next(each.nodes for each in nodes.description.cluster.shards if each.id == shard)
        return Location(shard, None if nodes.description.has_removed(leader) else leader, tuple(replicas))

    async def ready(self, *, timeout: float | None = None) -> Cluster:
        """The client's own copy of the cluster's description, as soon as any node has welcomed it."""
        engine = self._engine
        if not engine.has_started.is_set():
            with contextlib.suppress(asyncio.TimeoutError):
                patience = engine.settings.timeout if timeout is None else timeout
                await asyncio.wait_for(engine.has_started.wait(), patience)
        if not engine.is_running:
            raise Refused(Code.CLOSED)
        if engine.nodes.description is None:
            if engine.shut_out is not None:
                raise Refused(engine.shut_out.code, engine.shut_out.message)
            raise Refused(Code.UNAVAILABLE, engine.nodes.unavailable())
        return copy.deepcopy(engine.nodes.description.cluster)

    async def close(self) -> None:
        """Refuses new calls, detaches every hold, waits up to the timeout for calls, and disconnects."""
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

    def _ask(
        self,
        kind: pb.Call,
        reply: Reply[T],
        channel: str,
        topic: str,
        group: str | None,
        timeout: float | None,
    ) -> asyncio.Future[T]:
        try:
            kind.MergeFrom(limits.call_on(channel, topic, group))
        except Refused as error:
            return self._engine.refuse(error)
        return self._engine.ask(Call(kind, reply), timeout)
