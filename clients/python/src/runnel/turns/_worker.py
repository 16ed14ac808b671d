"""What a worker does with the loan of a conversation: one attempt at its oldest unfinished turn.

An earlier worker may be only frozen, so it is fenced twice. Its output channel is closed before its text is
read, and its records are refused, because each worker writes as a producer whose epoch is its loan's token.

The committed position stays just before the message of the oldest unfinished turn. So the pool lends a
conversation exactly while it has work, and the first unread message is always the one being answered.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator, Callable, Coroutine
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any

from .. import _limits as limits
from .._errors import ConditionFailed, Error, HoldLost, Refused
from .._pool import Loan
from .._streams import Producer
from .._values import Position
from ..wire.codes import Code
from ._outputs import create, release, release_if_deleted
from ._transcript import (
    MAX_RACES,
    Record,
    Resumed,
    Status,
    Transcript,
    TurnState,
    Unfinished,
    encode,
    output_topic,
)

log = logging.getLogger("runnel")

# The broker gives this producer headroom above the limits on what is unread, since only it can make room.
PRODUCER = "loan"
# An answer's text, as JSON, has to fit in the one message that records the turn's end.
MAX_ANSWER_BYTES = 1_000_000
# That message needs at most this much besides the text and the turn's id.
END_RECORD_BYTES = 128
# How long the next turn waits for a cancelled handler to clean up.
CLEANUP_SECONDS = 1.0
# A silent handler's output channel gets an empty record this often, so that sweeps pass over it.
OUTPUT_RENEWAL_SECONDS = 600.0
# These errors mean that the turn has passed to another worker, or that a shard was out of reach. They are
# not the message's fault, so the loan is given back without being failed.
_HANDOVERS = frozenset({Code.DISPLACED, Code.STALE_EPOCH, Code.UNAVAILABLE, Code.DEADLINE})
# These errors mean that the cluster is in trouble. Failing the loan for them would park innocent
# conversations, so it is suspended for a while instead.
_SETBACKS = frozenset(
    {
        Code.OVERLOADED,
        Code.DISK_FULL,
        Code.TOPIC_FULL,
        Code.LIMIT_REACHED,
        Code.TOO_MANY_CHANNELS,
        Code.DAMAGED,
        Code.SESSION_FORGOTTEN,
    }
)
SETBACK_SECONDS = 1.0


@dataclass(slots=True)
class Turn:
    """What a handler is asked to answer."""

    conversation: str
    id: str
    # The message, which is any JSON value, and the headers that it was sent with.
    content: Any
    headers: dict[str, str]
    # The conversation's earlier turns, oldest first. All of them have finished.
    history: list[TurnState]
    # 1 the first time, and one more after each takeover or postponement.
    attempt: int
    # What earlier attempts wrote. It is discarded at the first `yield`, unless `resume` has been called.
    text_so_far: str
    # How many earlier attempts the broker has counted as failed, mostly because their servers died or froze.
    failures: int = 0
    _is_resumed: bool = field(default=False, init=False, repr=False)

    def resume(self) -> str:
        """Keeps `text_so_far` as the start of the answer, and returns it. Call this before any `yield`."""
        self._is_resumed = True
        return self.text_so_far


Handler = Callable[[Turn], AsyncIterator[str]]


class Postpone(Exception):
    """A handler raises this to be called again after so many seconds, or at a time.

    The conversation's later turns wait too. No worker is kept busy, and other conversations go on.
    """

    def __init__(self, end: limits.Duration | datetime) -> None:
        super().__init__(end)
        self.until_ms = limits.moment(end) if isinstance(end, datetime) else _now_ms() + limits.millis(end)
        if self.until_ms >= limits.NUMBER_LIMIT:
            raise ValueError("a turn cannot be postponed for ever")


class Worker:
    """Handles one loan."""

    def __init__(self, transcript: Transcript, loan: Loan, handler: Handler, deadline: float) -> None:
        self._transcript, self._loan, self._handler, self._deadline = transcript, loan, handler, deadline
        self._client = transcript.client
        self._output, self._output_topic = transcript.output_of(loan.token), output_topic(transcript.topic)
        self._committed = loan.committed
        self._next_seq = 0
        # Whether this worker has appended a `start` or an `end`, which has the text of every earlier output.
        self._has_recorded_text = False
        # The outputs that this worker has created or closed, each with its last position.
        self._outputs: dict[str, Position] = {}
        # The whole answer, and the record that has the part of it which has not been sent yet.
        self._pieces: list[str] = []
        self._unsent: Record = {"text": ""}
        self._resumed: Resumed | None = None
        self._max_answer_bytes = MAX_ANSWER_BYTES
        # How the attempt ends, once that is known. No text is accepted afterwards.
        self._ending: Record | None = None
        self._has_news = asyncio.Event()

    async def run(self) -> None:
        try:
            await _race(self._work(), self._keep_alive())
        except Error as error:
            if self._outputs and (self._loan.lost or error.code == Code.NO_SUCH_CHANNEL):
                await release_if_deleted(self._transcript, self._outputs)
            if self._loan.lost is None and error.code in _SETBACKS:
                log.warning("putting off the conversation %r: %s", self._loan.channel, error)
                with contextlib.suppress(Error):
                    await self._loan.suspend(SETBACK_SECONDS)
            elif self._loan.lost is None and error.code not in _HANDOVERS:
                raise
            log.info("leaving the conversation %r to another worker: %s", self._loan.channel, error)

    async def _work(self) -> None:
        if turn := await self._start():
            await self._answer(turn)
        for output, last in self._outputs.items():
            # Without a record of this worker's, its own output has no text.
            if self._has_recorded_text or output == self._output:
                await release(self._client, self._transcript.topic, output, last)
        await self._catch_up()
        await self._commit()
        if delay := _delay_of(self._transcript.current):
            await self._loan.suspend(delay)

    async def _keep_alive(self) -> None:
        """Waits for no answer. One that is held up would silence this worker, which would pass for frozen."""
        renewed = time.monotonic()
        failure: asyncio.Future[BaseException] = asyncio.get_running_loop().create_future()

        def note_failure(extension: asyncio.Future[None]) -> None:
            if not extension.cancelled() and (error := extension.exception()) and not failure.done():
                failure.set_result(error)

        while True:
            slept_at = time.monotonic()
            await asyncio.wait([failure], timeout=self._deadline / 4)
            if failure.done():
                raise failure.result()
            # A freeze has lost the loan, and the broker would take a late call to show that there was none.
            if time.monotonic() - slept_at < self._deadline:
                self._loan.extend().add_done_callback(note_failure)
            if time.monotonic() - renewed > OUTPUT_RENEWAL_SECONDS:
                renewed = time.monotonic()
                self._has_news.set()

    async def _start(self) -> Turn | None:
        """Takes the current turn over from any earlier worker. Returns it if the handler is to run."""
        transcript, refused_at, races = self._transcript, None, 0
        while True:
            await self._catch_up()
            if transcript.position == refused_at:
                # No record has come, so the turn has been skipped, which has also ended the loan.
                return None
            current = transcript.current
            if current is None or _delay_of(current) or transcript.epoch > self._loan.token:
                return None
            if transcript.first_needed is not current:
                continue
            await self._commit()
            if (output := transcript.output) is not None:
                last = await self._client.close_channel(output, topic=self._output_topic)
                self._outputs[output] = last
                await transcript.catch_up_output()
            state = current.state
            record: Record = {"id": state["id"], "text": state["text"]}
            # Workers never commit an unfinished turn's message, so an operator has skipped this one.
            is_skipped = current.message.position <= self._loan.committed
            if status := current.stop_status or ("failed" if is_skipped else None):
                record |= {"type": "end", "status": status, "resumed": state["resumed"]}
            else:
                record |= {"type": "start", "epoch": self._loan.token}
                self._outputs[self._output] = await create(
                    self._client, transcript.topic, self._output, encode(self._unsent)
                )
            conditions = {} if status else transcript.unless_skipped()
            # The earlier worker may have started or ended the turn meanwhile, unless it has been fenced.
            is_fenced = races >= MAX_RACES
            if not is_fenced:
                conditions["expected_last"] = transcript.position
            try:
                await self._record(record, **conditions)
            except ConditionFailed as error:
                if error.code != Code.WRONG_POSITION:
                    raise
                if is_fenced:
                    # The turn's message has been committed, so the loan has ended.
                    return None
                refused_at, races = transcript.position, races + 1
                if races == MAX_RACES:
                    # After any record of this worker's, the broker refuses those of earlier workers.
                    await self._record({"type": "wake"})
                continue
            self._has_recorded_text = True
            if status:
                return None
            turn = self._turn_of(current)
            if is_fenced:
                # A stop may have come first. Readers then ignore the `start`, unless the turn was running.
                await self._catch_up()
                if transcript.current is not current or transcript.epoch != self._loan.token:
                    return None
                if current.stop_status:
                    continue
            return turn

    def _turn_of(self, current: Unfinished) -> Turn:
        state, states = current.state, list(self._transcript.turns.values())
        return Turn(
            conversation=self._loan.channel,
            id=state["id"],
            content=state["content"],
            headers={name: value.decode(errors="replace") for name, value in current.message.headers},
            history=states[: states.index(state)],
            attempt=state["attempt"] + 1,
            text_so_far=state["text"],
            # A commit clears the count, which then belonged to an earlier record.
            failures=self._loan.attempt - 1 if self._committed == self._loan.committed else 0,
        )

    async def _answer(self, turn: Turn) -> None:
        self._pieces = [turn.text_so_far]
        for topic in (await self._client.ready()).topics:
            if topic.name in (self._transcript.topic, self._output_topic):
                room = topic.max_message_bytes - END_RECORD_BYTES - len(encode(turn.id))
                self._max_answer_bytes = min(self._max_answer_bytes, max(room, 0))
        handler = asyncio.create_task(self._call_handler(turn), name=f"turn of {turn.conversation}")
        try:
            await _race(self._write_output(), self._watch_for_stop(handler))
            assert self._ending is not None
            end = {"type": "end", "id": turn.id, "text": "".join(self._pieces), "resumed": self._resumed}
            await self._record(end | self._ending)
        finally:
            # If the attempt has no ending yet, it has lost its loan, and this status is never recorded.
            if self._end("failed"):
                handler.cancel()
            await asyncio.wait([handler], timeout=CLEANUP_SECONDS)

    async def _call_handler(self, turn: Turn) -> None:
        try:
            pieces = self._handler(turn)
            try:
                await self._collect(turn, pieces)
            finally:
                if close := getattr(pieces, "aclose", None):
                    await close()
        except Postpone as postponement:
            self._end("postponed", until=postponement.until_ms)
        except Exception:
            log.exception("the handler of the conversation %r failed", turn.conversation)
        finally:
            self._end("failed")

    async def _collect(self, turn: Turn, pieces: AsyncIterator[str]) -> None:
        size: int | None = None
        async for piece in pieces:
            if self._ending is not None:
                return
            if not isinstance(piece, str):
                raise TypeError(f"a handler must yield strings, and this one yielded {type(piece).__name__}")
            if size is None:
                size = self._continue_or_restart(turn)
            size += len(encode(piece)) - len('""')
            if size > self._max_answer_bytes:
                raise ValueError(f"an answer may have {self._max_answer_bytes} bytes at most")
            self._pieces.append(piece)
            self._unsent["text"] += piece
            self._has_news.set()
        if size is None and self._ending is None:
            self._continue_or_restart(turn)
        self._end("completed")

    def _continue_or_restart(self, turn: Turn) -> int:
        """Tells readers what becomes of the earlier attempts' text. Returns the size of what is kept."""
        if turn.text_so_far:
            self._resumed = self._unsent["resumed"] = "continued" if turn._is_resumed else "restarted"
        if not turn._is_resumed:
            self._pieces = []
        return len(encode("".join(self._pieces))) - len('""')

    def _end(self, status: Status, **details: int) -> bool:
        """Decides how the attempt ends. Returns False if that has been decided already."""
        if self._ending is not None:
            return False
        self._ending = {"status": status, **details}
        self._has_news.set()
        return True

    async def _write_output(self) -> None:
        """Keeps one append in flight, with all the text that has come since the last, until the ending."""
        is_last = False
        while not is_last:
            await self._has_news.wait()
            self._has_news.clear()
            body, self._unsent, is_last = encode(self._unsent), {"text": ""}, self._ending is not None
            try:
                topic = self._output_topic
                appended = await self._client.append(
                    self._output, body, mode="existing", close=is_last, topic=topic
                )
            except Refused as error:
                if error.code in (Code.CHANNEL_CLOSED, Code.NO_SUCH_CHANNEL):
                    raise HoldLost(Code.DISPLACED, "another worker has taken the turn over") from None
                raise
        self._outputs[self._output] = appended.end

    async def _watch_for_stop(self, handler: asyncio.Task[None]) -> None:
        """The loan delivers the conversation's new records, so a stop arrives while the handler is silent."""
        async for message in self._loan:
            self._transcript.apply(message)
            current = self._transcript.current
            if current and current.stop_status and self._end(current.stop_status):
                handler.cancel()
        raise HoldLost(Code.LOAN_ENDED)

    async def _catch_up(self) -> None:
        await self._transcript.catch_up()
        await self._transcript.settle(self._record)

    async def _record(self, record: Record, **conditions: Position) -> None:
        await self._transcript.append(
            [encode(record)],
            mode="existing",
            producer=Producer(PRODUCER, self._loan.token, self._next_seq),
            **conditions,
        )
        self._next_seq += 1

    async def _commit(self) -> None:
        """Commits everything before the message of the oldest turn that is unfinished or unsettled."""
        position = self._transcript.position
        if turn := self._transcript.first_needed:
            position = Position(position.life, turn.message.position.seq - 1)
        if position.seq and position > self._committed:
            await self._loan.commit(position)
            self._committed = position


def _now_ms() -> int:
    return int(time.time() * 1000)


def _delay_of(turn: Unfinished | None) -> float:
    """How many seconds remain until a postponed turn is due. It is 0 for any other turn."""
    until = turn.state["until"] if turn else None
    return max(until - _now_ms(), 0) / 1000 if until else 0


async def _race(*work: Coroutine[Any, Any, None]) -> None:
    """Runs coroutines until one of them returns or raises, and then cancels the others."""
    tasks = [asyncio.create_task(each) for each in work]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        next(task for task in tasks if task in done).result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
