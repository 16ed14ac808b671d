"""The application's side of turns: sending, stopping, watching and serving."""

from __future__ import annotations

import asyncio
import builtins
import contextlib
import contextvars
import uuid
import weakref
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping
from datetime import timedelta
from types import EllipsisType
from typing import TYPE_CHECKING, Any, Literal, TypeVar

from .. import _limits as limits
from .. import _records as records
from .._client import Client
from .._errors import Error, Refused
from .._pool import loan_deadline
from .._threads import is_on
from ..wire.codes import Code
from . import _feed as feed
from . import _tracing as tracing
from ._attempt import Attempt, Handler
from ._link import Link
from ._states import Event, History, Listed, Shared, TurnState, with_parts
from ._transfer import Imported, Lines, import_lines

if TYPE_CHECKING:
    from ._access import Access

_T = TypeVar("_T")
WhenBusy = Literal["queue", "interrupt", "reject"]

DEFAULT_TOPIC = "turns"
DEFAULT_IDLE = timedelta(days=30)
DEFAULT_MAX_ATTEMPTS = 3
DEFAULT_MAX_BYTES = 16 << 20
DEFAULT_CONCURRENCY = 256
DEFAULT_DEADLINE = 4.0
# Kubernetes kills a pod 30 s after it has told it to stop.
DEFAULT_DRAIN = 25.0
DEFAULT_FLUSH_INTERVAL = 0.1
# How long a server that stops waits for its cancelled handlers to clean up.
CLEANUP_SECONDS = 1.0


class Busy(Exception):
    """An unfinished turn is in the way: a message was rejected and not stored, or a trim left old turns."""


class NotWaiting(Exception):
    """The reply counts for nothing: its turn has had another, has timed out, or does not wait for it."""


class Turns:
    """The conversations of one topic. Make one with `open`. It keeps no state, so any server can have one."""

    def __init__(self, client: Client, topic: str, max_bytes: int = DEFAULT_MAX_BYTES) -> None:
        self._link = Link(client._engine, topic, limits.integer("max_bytes", max_bytes, 1))
        self._client, self._topic = client, topic
        self._watched: weakref.WeakValueDictionary[str, Shared] = weakref.WeakValueDictionary()
        # The rules of the router that has opened it. They hold for AG-UI's route too.
        self._access: Access | None = None

    @classmethod
    async def open(
        cls,
        client: Client,
        topic: str = DEFAULT_TOPIC,
        *,
        idle: limits.Duration = DEFAULT_IDLE,
        max_attempts: int = DEFAULT_MAX_ATTEMPTS,
        max_bytes: int = DEFAULT_MAX_BYTES,
    ) -> Turns:
        """Creates the topic and its companion `TOPIC.output` if they are missing, which needs `admin`.

        Args:
            idle: How long a new topic keeps a conversation after its last turn.
            max_attempts: In a new topic, a message that kills more servers than this backs off for hours.
            max_bytes: `send` refuses a message that would make a reader of its conversation need more memory.
        """
        turns = cls(client, topic, max_bytes)
        await turns._link.ask("open", idle=limits.millis(idle), max_attempts=max_attempts)
        return turns

    async def send(
        self,
        conversation: str,
        content: Any,
        *,
        id: str | None = None,
        parent: str | EllipsisType | None = ...,
        when_busy: WhenBusy = "queue",
        headers: Mapping[str, str] | None = None,
    ) -> str:
        """Stores a user's message, which is any JSON value, and returns the id of its turn.

        Args:
            id: A message whose id the conversation already has is ignored, so it is safe to send again.
            parent: The turn that this one follows, if not the latest. To edit or regenerate a turn, give that
                turn's own `parent`, which is None for a first one.
            when_busy: What happens if an earlier turn is unfinished. "queue" answers this one afterwards,
                "interrupt" stops all earlier ones, and "reject" raises `Busy`.
            headers: They reach the handler, but not the watchers. Unless they have a `traceparent`, that of
                OpenTelemetry's active span is added.
        """
        return (await self._send(conversation, content, id, parent, when_busy, headers))[0]

    async def _send(
        self,
        conversation: str,
        content: Any,
        id: str | None,
        parent: str | EllipsisType | None,
        when_busy: WhenBusy,
        headers: Mapping[str, str] | None,
        proviso: object = None,
    ) -> tuple[str, object]:
        """Gives the turn's id, and a route's answer if the request's proviso is unmet."""
        own_id = str(uuid.uuid4()) if id is None else id
        trace = {} if headers and "traceparent" in headers else tracing.active_headers()
        sending = self._link.ask(
            "send",
            conversation=conversation,
            id=own_id,
            is_id_new=id is None,
            content=content,
            parent=None if parent is ... else [parent],
            when_busy=when_busy,
            headers=trace | dict(headers or {}),
            proviso=proviso,
        )
        return own_id, await _raising(Busy, sending)

    async def stop(self, conversation: str, id: str | None = None, *, key: str | None = None) -> None:
        """Stops a turn, wherever it runs, or else the oldest that is unfinished and not yet stopped.

        Its answer so far is kept.

        Args:
            key: A stop whose key an earlier one had is ignored, so that repeating a stop without an `id` does
                not end a second turn.
        """
        await self._link.ask("stop", conversation=conversation, id=id, key=key)

    async def reply(self, conversation: str, id: str, value: Any, *, name: str | None = None) -> None:
        """Answers a turn's `wait` with any JSON value but None, and has its handler called again.

        It raises `NotWaiting` unless the handler gets this value.

        Args:
            name: That of the wait. With it, a repeat is ok. Only a turn's first wait needs none.
        """
        await _raising(
            NotWaiting, self._link.ask("reply", conversation=conversation, id=id, name=name, value=value)
        )

    async def _cancel(self, conversation: str, id: str, name: str) -> None:
        """Stops a turn in answer to one of its waits. It raises `NotWaiting` if that has had a reply."""
        await _raising(NotWaiting, self._link.ask("cancel", conversation=conversation, id=id, name=name))

    async def read(
        self, conversation: str, *, last: int | None = None, before: str | None = None
    ) -> builtins.list[TurnState]:
        """The conversation's turns as they are now, oldest first.

        Args:
            last: Only so many of the latest.
            before: Only those before the turn that has this `cursor`.
        """
        return (await self.page(conversation, last=last, before=before))["turns"]

    async def page(self, conversation: str, *, last: int | None = None, before: str | None = None) -> History:
        """Like `read`, but also says whether there may be earlier turns."""
        page = await self._link.ask("read", conversation=conversation, last=last, before=before)
        return {"turns": [*map(with_parts, page["turns"])], "more": page["more"]}

    def watch(self, conversation: str, *, last: int | None = None) -> AsyncGenerator[Event, None]:
        """Gives a `snapshot` event, and then `turn`, `text`, `part` and `heartbeat` events without end.

        It needs only `read`, and works before the first message. It begins at this call, so the client's
        later calls come as events. If the conversation is deleted or trimmed, a new snapshot follows. Do not
        change a finished turn or any `content`, which other watchers share.

        Args:
            last: A snapshot has only so many of the latest turns, and every unfinished one.
        """
        events = self._events(conversation, last, begins_now := is_on(self._link.engine.loop))
        if begins_now:
            # A generator would make its call only at the first wait for an event.
            with contextlib.suppress(StopIteration):
                events.asend(None).send(None)
        return events

    async def _events(
        self, conversation: str, last: int | None, announces: bool
    ) -> AsyncGenerator[Any, None]:
        shared = self._watched.setdefault(conversation, Shared())
        turns: builtins.list[TurnState] = []
        pieces = self._link.watch("watch", True, conversation=conversation, last=last, sse=False)
        async with contextlib.aclosing(pieces):
            await anext(pieces)
            if announces:
                yield None
            async for piece in pieces:
                for event in shared.events_in(piece, turns):
                    yield event

    async def list(self, folder: str, *, limit: int = 50, before: str | None = None) -> builtins.list[Listed]:
        """The conversations directly in a folder, such as "ada/", with the latest message first.

        Args:
            before: The `cursor` of the previous page's last conversation.
        """
        listed: builtins.list[Listed] = await self._link.ask(
            "list", folder=folder, limit=limit, before=before
        )
        return listed

    async def rename(self, conversation: str, title: str) -> None:
        """Sets the title that `list` gives, in place of the start of the first message."""
        await self._link.ask("rename", conversation=conversation, title=title)

    async def reindex(self, prefix: str = "") -> int:
        """Adds every conversation whose name begins so to the list of its folder, and counts them."""
        return int(await self._link.ask("reindex", prefix=prefix))

    async def trim(self, conversation: str, older_than: limits.Duration) -> int:
        """Removes the oldest turns as far as they ended so long ago, and counts them. It needs `admin`.

        Raises:
            Busy: Old turns are left, since a turn that was queued behind them must stay. Trim again later.
        """
        trimming = self._link.ask("trim", conversation=conversation, older_than=limits.millis(older_than))
        return int(await _raising(Busy, trimming))

    async def delete(self, conversation: str) -> None:
        """Deletes a conversation, if it exists, with all its answers. It needs `admin` on both topics."""
        await self._link.ask("delete", conversation=conversation)

    async def delete_all(self, folder: str) -> int:
        """Deletes every conversation in or below a folder, such as "ada/", and counts them."""
        return int(await self._link.ask("delete_all", folder=folder))

    async def subscribe(self, group: str) -> None:
        """Turns on the feed of finished turns, which then keeps each event until this group has consumed it.

        It needs `admin` on `TOPIC.feed`, unless the group is there already.
        """
        await self._link.ask("subscribe", group=group)

    async def consume(
        self, group: str, sink: feed.Sink, *, linger: limits.Duration = 1.0, stop: asyncio.Event | None = None
    ) -> None:
        """Passes a subscribed group's events to the sink, at least once each, until `stop` is set.

        Args:
            sink: Stores a list of events, and may be async. They come again unless it returns.
            linger: How long a batch's first event waits for others.
        """
        await feed.consume(self._link, group, sink, limits.millis(linger), stop or asyncio.Event())

    async def export(
        self, conversation: str | None = None, *, prefix: str = "", start: str = ""
    ) -> AsyncGenerator[str, None]:
        """Gives finished turns as lines of JSON, each with its line break, by their conversations' names.

        Args:
            conversation: Only this one, which must exist.
            prefix: Only those whose names start so.
            start: Leaves out the names that sort before this one, to resume an export.
        """
        pieces = self._link.watch("export", conversation=conversation, prefix=prefix, start=start)
        async with contextlib.aclosing(pieces):
            async for piece in pieces:
                for line in piece.decode().split("\n")[:-1]:
                    yield line + "\n"

    async def import_(
        self, lines: Lines, *, on_progress: Callable[[Imported], object] | None = None
    ) -> Imported:
        """Stores the finished turns of an export. No handler runs, and a repeat stores nothing.

        An error names its line, and all earlier ones are stored.

        Args:
            lines: Lines of JSON, as from an open file, or the dicts that they would have.
            on_progress: Called after each batch.

        Raises:
            Busy: A conversation that lacks some of the turns has an unfinished one.
        """
        return await _raising(Busy, import_lines(self._link, lines, on_progress))

    async def follow(
        self,
        group: str,
        sink: Callable[[builtins.list[str]], object],
        *,
        linger: limits.Duration = 0.25,
        stop: asyncio.Event | None = None,
    ) -> None:
        """Like `consume`, but the sink gets the lines that keep a standby up to date, as by its `import_`."""
        await feed.consume(self._link, group, sink, limits.millis(linger), stop or asyncio.Event(), True)

    async def metrics(self) -> str:
        """This server's metrics for the topic, in Prometheus's format. See docs/operate/monitoring.md."""
        return str(await self._link.ask("metrics"))

    async def serve(
        self,
        handler: Handler,
        *,
        stop: asyncio.Event | None = None,
        drain: limits.Duration = DEFAULT_DRAIN,
        concurrency: int = DEFAULT_CONCURRENCY,
        deadline: limits.Duration = DEFAULT_DEADLINE,
        # A bound gains that a turn costs the same in a conversation of any length. There is none by default,
        # since a handler would silently lose context. Set it to what your prompt uses (journal 1761).
        history: int | None = None,
        keep: limits.Duration | None = None,
        flush_interval: limits.Duration = DEFAULT_FLUSH_INTERVAL,
    ) -> None:
        """Answers turns until `stop` is set. If it is cancelled, other servers take its turns over at once.

        Args:
            handler: An async generator that yields the chunks of one answer. It is cancelled if the turn is
                stopped or taken over. If it raises anything but `Postpone`, the turn ends as failed.
            stop: Once this is set, the server takes no new turns, and returns after its running ones.
            drain: After so long, it hands those that still run to other servers.
            concurrency: How many turns this server may run at once.
            deadline: Another server takes over if this one's event loop is stuck for about this long.
            history: A handler's `history` has at most so many turns.
            keep: After each turn, those that ended longer ago than this are trimmed. It needs `admin`.
            flush_interval: Chunks that follow each other closely are stored together, once in this long.
        """
        link, engine, context = self._link, self._link.engine, contextvars.copy_context()
        was_open, attempts = not engine.is_closed, set[Attempt]()
        drain_seconds = limits.seconds(drain)

        def begin(number: int, described: str) -> None:
            attempts.add(attempt := context.copy().run(Attempt, link, number, handler, described))
            attempt.task.add_done_callback(lambda _: attempts.discard(attempt))

        async def drain_when_stopped() -> None:
            await (stop or asyncio.Event()).wait()
            engine.queue(records.drain(call, drain_seconds))

        serving = link.ask(
            "serve",
            concurrency=limits.integer("concurrency", concurrency, 1, limits.MAX_UINT32),
            deadline=loan_deadline(deadline),
            history=None if history is None else limits.integer("history", history),
            keep=None if keep is None else limits.millis(keep),
            flush_interval=limits.millis(flush_interval),
        )
        engine.servers[call := engine.last_call] = begin
        draining = asyncio.create_task(drain_when_stopped())
        try:
            await serving
        except Error as error:
            if not (was_open and error.code == Code.CLOSED):
                raise
        finally:
            draining.cancel()
            del engine.servers[call]
            link.call_off(call, serving)
            for attempt in attempts:
                attempt.cancel()
            if attempts:
                await asyncio.wait([attempt.task for attempt in attempts], timeout=CLEANUP_SECONDS)


async def _raising(conflict: type[Exception], call: Awaitable[_T]) -> _T:
    try:
        return await call
    except Refused as error:
        raise conflict(error.message) if error.code == Code.NOT_AVAILABLE else error from None
