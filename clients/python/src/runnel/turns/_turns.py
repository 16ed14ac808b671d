"""The application's side of turns: sending, stopping, watching and serving."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import logging
import math
import re
import time
import uuid
import weakref
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping
from datetime import timedelta
from functools import partial
from typing import Any, Literal, TypeVar, get_args

from .. import _limits as limits
from .._client import Client
from .._errors import ConditionFailed, Error, Refused
from .._pool import Loan
from .._streams import Producer, Verdict
from ..wire.codes import Code
from ._outputs import keep_sweeping
from ._pauses import end_needless_pause
from ._transcript import (
    MAX_DEPTH,
    MAX_RACES,
    Event,
    Record,
    Shared,
    Transcript,
    TurnState,
    encode,
    output_topic,
    size_of_turn,
)
from ._worker import Handler, Worker

log = logging.getLogger("runnel")

T = TypeVar("T")
WhenBusy = Literal["queue", "interrupt", "reject"]

DEFAULT_TOPIC = "turns"
DEFAULT_IDLE = timedelta(days=30)
DEFAULT_MAX_ATTEMPTS = 3
DEFAULT_MAX_BYTES = 16 << 20
DEFAULT_CONCURRENCY = 256
DEFAULT_DEADLINE = 4.0
OUTPUT_IDLE = timedelta(hours=1)
# An output channel's name is the conversation's, a slash and a fencing token, and has to fit in 255 bytes.
MAX_NAME_BYTES = 230
# A send that keeps losing races with other records is refused after this long.
MAX_RACE_SECONDS = 10.0


class Busy(Exception):
    """The message was rejected and not stored, because the conversation has an unfinished turn."""


class Turns:
    """The conversations of one topic. Make one with `open`. It keeps no state, so any server can have one."""

    def __init__(self, client: Client, topic: str, max_bytes: int = DEFAULT_MAX_BYTES) -> None:
        self._client, self._topic, self._max_bytes = client, topic, max_bytes
        # A conversation's sends and stops run one at a time. They keep their order, and load one transcript.
        self._locks: weakref.WeakValueDictionary[str, asyncio.Lock] = weakref.WeakValueDictionary()
        self._watched: weakref.WeakValueDictionary[str, Shared] = weakref.WeakValueDictionary()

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
            max_attempts: A new topic parks a conversation once one message has killed more servers than this.
            max_bytes: `send` refuses a message that would make a reader of its conversation need more memory.
        """
        limits.integer("max_bytes", max_bytes, 1)
        wanted = {topic: (idle, max_attempts), output_topic(topic): (OUTPUT_IDLE, 0)}
        topics = (await client.ready()).topics
        if missing := wanted.keys() - {each.name for each in topics}:
            for name in missing:
                span, attempts = wanted[name]
                try:
                    await client.admin.create_topic(
                        name, idle=span, history=math.inf, max_attempts=attempts, holds_turns=True
                    )
                except Refused as error:
                    if error.code != Code.TOPIC_EXISTS:
                        raise
            topics = (await client.admin.describe()).topics
        for each in topics:
            if each.name in wanted and each.history < limits.NEVER:
                why = f"the topic {each.name} would drop the start of a transcript; set its history to never"
                raise Refused(Code.BAD_REQUEST, why)
            is_limited = each.max_unread_messages or each.max_unread_bytes or each.max_topic_unread_bytes
            if each.name == output_topic(topic) and is_limited:
                why = f"the topic {each.name} would stall answers; remove its limits on what is unread"
                raise Refused(Code.BAD_REQUEST, why)
        for each in topics:
            # Only what some group has not committed is safe from expiry.
            if each.name in wanted and all(group.name != limits.DEFAULT for group in each.groups):
                try:
                    await client.admin.set_topic(each.name, add_groups=[limits.DEFAULT])
                except Refused as error:
                    why = f"the topic {each.name} needs the group `default`, which was refused: {error}"
                    raise Refused(error.code, why) from None
        unmarked = [each.name for each in topics if each.name in wanted and not each.holds_turns]
        await asyncio.gather(*(_mark(client, name) for name in unmarked))
        return cls(client, topic, max_bytes)

    async def send(
        self,
        conversation: str,
        content: Any,
        *,
        id: str | None = None,
        when_busy: WhenBusy = "queue",
        headers: Mapping[str, str] | None = None,
    ) -> str:
        """Stores a user's message, which is any JSON value, and returns the id of its turn.

        Args:
            id: A message whose id the conversation already has is ignored, so it is safe to send again.
            when_busy: What happens if an earlier turn is unfinished. "queue" answers this one afterwards,
                "interrupt" stops all earlier ones, and "reject" raises `Busy`.
            headers: They reach the handler, but not the watchers.
        """
        transcript = self._transcript(conversation)
        id = str(uuid.uuid4()) if id is None else id
        limits.text("a turn's id", id, 1)
        if when_busy not in get_args(WhenBusy):
            raise Refused(Code.BAD_REQUEST, '`when_busy` must be "queue", "interrupt" or "reject"')
        record = {"type": "message", "id": id, "content": content, "interrupt": when_busy == "interrupt"}
        try:
            body = encode(record)
        except (TypeError, ValueError, RecursionError) as error:
            raise Refused(Code.BAD_REQUEST, f"a message's content must be a JSON value: {error}") from None
        if (size := size_of_turn(content, len(body))) is None:
            raise Refused(Code.BAD_REQUEST, f"a message's content may be nested {MAX_DEPTH} deep at most")
        async with self._locks.setdefault(conversation, asyncio.Lock()):
            add = partial(self._add_turn, transcript, id, body, headers or {}, size, when_busy)
            if when_busy == "interrupt":
                await _follow_up_stop(await _add_making_room(transcript, add))
            else:
                await add()
        return id

    async def _add_turn(
        self,
        transcript: Transcript,
        id: str,
        body: bytes,
        headers: Mapping[str, str],
        size: int,
        when_busy: WhenBusy,
    ) -> Transcript:
        """Returns the transcript that was checked, which is a new one if the conversation was deleted."""
        interrupts, deadline = when_busy == "interrupt", time.monotonic() + MAX_RACE_SECONDS
        for races in itertools.count():
            if races > MAX_RACES and time.monotonic() > deadline:
                break
            try:
                await transcript.catch_up()
                is_busy = when_busy == "reject" and await transcript.is_busy()
                if interrupts:
                    await _prepare_stop(transcript)
            except Refused as error:
                if error.code in (Code.NO_SUCH_CHANNEL, Code.NOT_HELD):
                    transcript = self._transcript(transcript.conversation)
                    continue
                if error.code != Code.FORBIDDEN or when_busy == "reject":
                    raise
                # A token that may only send cannot check the size.
                await transcript.append([(_with_flags(body, tentative=interrupts), headers)])
                return transcript
            if id in transcript.turns:
                return transcript
            if is_busy:
                raise Busy(f"the conversation {transcript.conversation!r} has an unfinished turn")
            if transcript.turns and transcript.size() + size > self._max_bytes:
                why = f"the conversation would pass its limit of {self._max_bytes} bytes; start a new one"
                raise Refused(Code.MESSAGE_TOO_LARGE, why)
            life = transcript.position.life
            # Senders that have read the same last checked message are one producer in one epoch, so only one
            # of them gets in. That keeps the limit on the size, but any new turn must refuse a "reject".
            producer = Producer(f"send-{life}", transcript.last_checked, 0) if life else None
            conditions: dict[str, Any] = {}
            if races < MAX_RACES or when_busy == "reject" or not life:
                conditions = (
                    transcript.as_it_stands() if interrupts else {"expected_last": transcript.position}
                )
            message = _with_flags(body, checked=True, tentative=interrupts and not conditions), headers
            try:
                appended = await transcript.append([message], producer=producer, **conditions)
                if appended.verdict != Verdict.REPEATED:
                    return transcript
            except ConditionFailed as error:
                if error.code not in (Code.WRONG_POSITION, Code.STALE_EPOCH):
                    raise
        why = f"other records keep getting into the conversation {transcript.conversation!r} first; try again"
        raise Refused(Code.OVERLOADED, why)

    async def stop(self, conversation: str, id: str | None = None, *, key: str | None = None) -> None:
        """Stops a turn, wherever it runs, or else the oldest that is unfinished and not yet stopped.

        Its text so far is kept.

        Args:
            key: A stop whose key an earlier one had is ignored, so that repeating a stop without an `id` does
                not end a second turn.
        """
        if id is not None:
            limits.text("a turn's id", id, 1)
        record = {"type": "stop", "id": id}
        if key is not None:
            limits.text("a stop's key", key, 1)
            record["key"] = key
        transcript = self._transcript(conversation)
        async with self._locks.setdefault(conversation, asyncio.Lock()):
            await _add_making_room(transcript, partial(self._add_stop, transcript, record))
            await _follow_up_stop(transcript)

    async def _add_stop(self, transcript: Transcript, record: Record) -> None:
        id = record["id"]
        for _ in range(MAX_RACES):
            try:
                await transcript.catch_up()
                await _prepare_stop(transcript)
            except Refused:
                # A stop is stored even if its token may only send.
                break
            # A skip changes the status only of a queued turn, and no turn is queued twice.
            may_be_queued = id not in transcript.turns or transcript.turns[id]["status"] == "queued"
            # A running turn stays the oldest unfinished one after its stop, until a worker ends it.
            # Naming the next one needs no `unstopped`, which an earlier release's worker would ignore.
            turn = transcript.next_to_stop
            is_passing_over = id is None and turn is not transcript.current
            aimed = {**record, "id": turn.state["id"]} if turn and is_passing_over else record
            try:
                await transcript.append(
                    [encode(aimed)], **(transcript.as_it_stands() if may_be_queued else {})
                )
                return
            except ConditionFailed as error:
                if error.code != Code.WRONG_POSITION:
                    raise
        # The order of the records gives the stop its turn, which may be one that has just been skipped.
        await transcript.append([encode({**record, "tentative": True, "unstopped": True})])

    async def read(self, conversation: str) -> list[TurnState]:
        """The conversation's turns as they are now, oldest first."""
        while True:
            transcript = self._transcript(conversation)
            try:
                await transcript.catch_up()
                return await transcript.snapshot()
            except Refused as error:
                # The conversation has been deleted during the read, and may have begun again.
                if error.code not in (Code.NO_SUCH_CHANNEL, Code.NOT_HELD):
                    raise

    async def watch(self, conversation: str) -> AsyncGenerator[Event, None]:
        """Gives a `snapshot` event, and then `turn`, `text` and `heartbeat` events without end.

        It needs only `read`, and works before the first message. If the conversation is deleted, an empty
        snapshot follows. Do not change a finished turn or any `content`, which other watchers share.
        """
        _check_name(conversation)
        shared = self._watched.setdefault(conversation, Shared())
        while True:
            transcript = Transcript(self._client, self._topic, conversation, shared)
            try:
                await transcript.catch_up()
                async with contextlib.aclosing(transcript.watch()) as events:
                    async for event in events:
                        yield event
            except Refused as error:
                if error.code not in (Code.NO_SUCH_CHANNEL, Code.NOT_HELD):
                    raise

    async def delete(self, conversation: str) -> None:
        """Deletes a conversation, if it exists, with all its answers. It needs `admin` on both topics."""
        _check_name(conversation)
        # The outputs are listed first, so that those of a new conversation with this name are spared.
        topic, prefix = output_topic(self._topic), f"{conversation}/"
        names = [each.name async for each in self._client.channels(prefix, topic=topic)]
        outputs = [(topic, name) for name in names if re.fullmatch("[0-9]+", name.removeprefix(prefix))]
        for topic, name in [(self._topic, conversation), *outputs]:
            try:
                await self._client.delete(name, topic=topic, force=True)
            except Refused as error:
                if error.code != Code.NO_SUCH_CHANNEL:
                    raise

    async def serve(
        self,
        handler: Handler,
        *,
        concurrency: int = DEFAULT_CONCURRENCY,
        deadline: limits.Duration = DEFAULT_DEADLINE,
    ) -> None:
        """Answers turns until it is cancelled. Other servers then take over its running turns at once.

        Args:
            handler: An async generator that yields the text of one answer. It is cancelled if the turn is
                stopped or taken over. If it raises anything but `Postpone`, the turn ends as failed.
            concurrency: How many turns this server may run at once.
            deadline: Another server takes over if this one's event loop is stuck for about this long.
        """
        seconds = limits.millis(deadline) / 1000

        async def work(loan: Loan) -> None:
            await Worker(self._transcript(loan.channel), loan, handler, seconds).run()

        # A loan must deliver a stop, however many records come before it.
        unlimited = limits.MAX_UINT32
        pool = self._client._join(self._topic, None, "", concurrency, seconds, unlimited, keeps_alive=True)
        sweeping = asyncio.create_task(keep_sweeping(self._client, self._topic))
        try:
            await pool.run(work)
        finally:
            sweeping.cancel()

    def _transcript(self, conversation: str) -> Transcript:
        _check_name(conversation)
        return Transcript(self._client, self._topic, conversation)


async def _mark(client: Client, topic: str) -> None:
    """Has the broker refuse the changes that would destroy conversations. A server works without that."""
    try:
        await client.admin.set_topic(topic, holds_turns=True)
    except Error as error:
        # A token that cannot answer turns leaves this to the servers that do.
        if error.code != Code.FORBIDDEN:
            log.warning("could not mark the topic %r as one of turns; the next start will: %s", topic, error)


def _with_flags(body: bytes, **flags: bool) -> bytes:
    """Adds those that are true to an encoded record, whose content the caller may have changed since."""
    return (
        body[:-1] + b"".join(b',"%b":true' % name.encode() for name, is_set in flags.items() if is_set) + b"}"
    )


async def _prepare_stop(transcript: Transcript) -> None:
    """Settles earlier stops first. This one may take the last room, and a parking cannot end unsettled."""
    if transcript.first_needed is not transcript.current:
        with contextlib.suppress(Error):
            await transcript.settle()
    await transcript.end_skipped()


async def _add_making_room(transcript: Transcript, add: Callable[[], Awaitable[T]]) -> T:
    """A conversation may be full only because an earlier stop has left it paused."""
    try:
        return await add()
    except Refused as error:
        if error.code not in (Code.LIMIT_REACHED, Code.TOPIC_FULL):
            raise
    with contextlib.suppress(Error):
        await end_needless_pause(transcript)
    return await add()


async def _follow_up_stop(transcript: Transcript) -> None:
    # The stop is stored, so nothing may refuse it now. A worker settles whatever is left.
    with contextlib.suppress(Error):
        await transcript.catch_up()
        await transcript.settle()
    await end_needless_pause(transcript)


def _check_name(conversation: str) -> None:
    if len(limits.text("a conversation's name", conversation, 1)) > MAX_NAME_BYTES:
        raise Refused(Code.BAD_NAME, f"a conversation's name may have {MAX_NAME_BYTES} bytes at most")
