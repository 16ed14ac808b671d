"""Keeps each channel's sends in order and without holes, through refusals and overloads.

A send names the unanswered send before it in `Call.previous`, and the shard stores it only if that one was
stored. So when a send is refused, the sends behind it have had no effect and never will. After `OVERLOADED`
they all wait in their shard's throttle, and are made again under new numbers. After any other refusal they
are refused too, and so are new sends until the application has been told. Appends count as sends throughout.
"""

from __future__ import annotations

import asyncio
import heapq
import math
import weakref
from collections import deque
from collections.abc import Callable, Generator
from typing import Any, Protocol, TypeVar

from ._errors import Error, Refused
from ._nodes import log
from ._session import Queued, Session
from .wire.codes import Code

T = TypeVar("T")

# The pause after an overloaded shard refuses a send. It doubles for as long as the shard stores nothing.
FIRST_PAUSE = 0.01
LONGEST_PAUSE = 0.25
# 1 s: a refusal that the application has not looked at for this long is logged.
UNSEEN_SWEEPS = 4
# These end all of the client's calls, so they are as true of the sends behind a refused one.
_SHARED_CAUSES = frozenset(
    {
        Code.CLOSED,
        Code.CLIENT_COPIED,
        Code.WRONG_CLUSTER,
        Code.UNAUTHENTICATED,
        Code.TOKEN_EXPIRED,
        Code.EARLIER_SEND_REFUSED,
    }
)

# A topic and a channel's name, as they are on the wire.
Key = tuple[bytes, bytes]


class SendCall(Queued, Protocol):
    """A send, as its pipeline sees it."""

    def fail(self, error: Error) -> None: ...


class Block:
    """A refusal that the application has not seen yet, and because of which new sends are refused."""

    def __init__(self, key: Key, serial: int, cause: Error, siblings: list[Block]) -> None:
        # The refused send's place among all of the client's sends.
        self.serial = serial
        self.is_reported = False
        self.description = f"a send to {key[1].decode()!r} was refused: {cause}"
        # The blocks of the same channel.
        self._siblings = siblings
        self._futures: weakref.WeakSet[SendFuture[Any]] = weakref.WeakSet()
        self._code, self._message = cause.code, cause.message
        if cause.code not in _SHARED_CAUSES:
            self._code = Code.EARLIER_SEND_REFUSED
            self._message = f"an earlier send to the channel was refused: {cause}"

    def add(self, future: SendFuture[Any]) -> None:
        """Adds the future of the refused send, or of one that is refused because of it."""
        future.block = self
        self._futures.add(future)

    def is_active(self) -> bool:
        """A future that has been cancelled or dropped will never report anything, so it blocks nothing."""
        return not self.is_reported and any(not future.cancelled() for future in self._futures)

    def report(self) -> None:
        """The application has seen the refusal, which tells it that its later sends were refused too."""
        if not self.is_reported:
            for block in self._siblings:
                block.is_reported |= block.serial > self.serial
        self.is_reported = True

    def error(self) -> Refused:
        """The error for a send behind the refused one."""
        return Refused(self._code, self._message)


class SendFuture(asyncio.Future[T]):
    """The future of a send. It notes when the application looks at its refusal."""

    # Set when the send is refused. The sends that are refused because of it share its block.
    block: Block | None = None

    def result(self) -> T:
        self._report()
        return super().result()

    def exception(self) -> BaseException | None:
        self._report()
        return super().exception()

    def __await__(self) -> Generator[Any, None, T]:
        # A task that has to wait calls `result` when it wakes, but one that finds the future done does not.
        self._report()
        return super().__await__()

    def _report(self) -> None:
        if self.block is not None:
            self.block.report()


class Throttle:
    """Where a session's sends wait out an overload.

    While any send waits here, new sends to the shard join the queue, and only a window of them is in flight.
    The window shrinks to what the shard accepted when it refuses a send, and grows by one with each send that
    it stores, as in TCP's slow start. So waiting sends add little to the load, however many there are.
    """

    def __init__(self, session: Session) -> None:
        self.session = session
        self.waiting: dict[int, Slot] = {}
        self.in_flight = 0
        # The message of the shard's latest `OVERLOADED`, which says which limit was reached.
        self.cause = ""
        # A heap of the keys of `waiting`. It may also hold those of sends that have ended.
        self._order: list[int] = []
        self._window = 1
        self._pause = FIRST_PAUSE
        self._is_paused = False

    def add(self, slot: Slot) -> None:
        self.session.retries += slot.call.is_sent
        slot.call.is_sent = False
        self.waiting[slot.serial] = slot
        heapq.heappush(self._order, slot.serial)

    def back_off(self, error: Error) -> None:
        """The shard has refused a send."""
        self._window = max(self.in_flight, 1)
        if error.code == Code.OVERLOADED:
            self.cause = error.message
        if not self._is_paused:
            self._is_paused = True
            asyncio.get_running_loop().call_later(self._pause, self._unpause)
            self._pause = min(2 * self._pause, LONGEST_PAUSE)

    def widen(self) -> None:
        """The shard has accepted a send."""
        self._window += 1
        self._pause = FIRST_PAUSE

    def release(self) -> None:
        """Numbers as many of the waiting sends as the window has room for, the oldest first."""
        while self._order and not self._is_paused and self.in_flight < self._window:
            if slot := self.waiting.pop(heapq.heappop(self._order), None):
                slot.take_number(self)

    def _unpause(self) -> None:
        self._is_paused = False
        self.release()


class Slot:
    """An unanswered send's place in its channel's pipeline. Those that have numbers come before the rest."""

    __slots__ = (
        "call",
        "future",
        "key",
        "serial",
        "before",
        "behind",
        "may_repeat",
        "is_behind_unknown",
        "throttle",
    )

    def __init__(self, call: SendCall, future: SendFuture[Any], key: Key, serial: int) -> None:
        self.call, self.future, self.key, self.serial = call, future, key, serial
        self.before: Slot | None = None
        self.behind: Slot | None = None
        # Whether the send may be made again under a new number. It may not if the send before it ended as
        # unknown, since it could then leave a hole, nor if a delete is behind it, since it would pass that.
        self.may_repeat = True
        # Whether the send before it ended as unknown, so that only the shard can tell if this may be stored.
        self.is_behind_unknown = False
        # The throttle of its shard, while the send waits there or has a number.
        self.throttle: Throttle | None = None

    def is_waiting(self) -> bool:
        return self.throttle is not None and self.serial in self.throttle.waiting

    def take_number(self, throttle: Throttle) -> None:
        self.call.wire.previous = self.before.call.number if self.before else 0
        throttle.in_flight += 1
        throttle.session.push(self.call)

    def withdraw(self) -> None:
        """Takes the send out of its throttle's queue or out of its session."""
        if self.throttle is not None and self.throttle.waiting.pop(self.serial, None) is None:
            self.throttle.in_flight -= 1
            self.throttle.session.withdraw(self.call.number)

    def refuse_as_overloaded(self) -> None:
        """Ends a send that can wait no longer for an overload to pass."""
        self.call.fail(Refused(Code.OVERLOADED, self.throttle.cause if self.throttle else ""))


class Pipelines:
    """The unanswered sends of all of a client's channels, and the refusals that block channels."""

    def __init__(self, loop: asyncio.AbstractEventLoop, forget_unrouted: Callable[[Any], object]) -> None:
        self._loop = loop
        self._forget_unrouted = forget_unrouted
        self._slots: dict[SendCall, Slot] = {}
        self._newest: dict[Key, Slot] = {}
        self._blocks: dict[Key, list[Block]] = {}
        # The blocks that have not been logged, each with the sweep at which that is due.
        self._unlogged: deque[tuple[int, Block]] = deque()
        self._sweeps = 0
        self._throttles: dict[Session, Throttle] = {}
        self._last_serial = 0

    def refuse(self, key: Key, error: Error) -> SendFuture[Any]:
        """The future of a send that the library refuses on the spot."""
        future: SendFuture[Any] = SendFuture(loop=self._loop)
        self._last_serial += 1
        self._block(key, self._last_serial, future, error)
        future.set_exception(error)
        # This keeps the future alive, and so the channel blocked, at least until the application yields.
        if not self._loop.is_closed():
            self._loop.call_soon(future.done)
        return future

    def refuse_if_blocked(self, key: Key) -> SendFuture[Any] | None:
        """The future of a new send, if an earlier send's refusal has not been reported yet."""
        for block in self._blocks.get(key, ()):
            if block.is_active():
                future: SendFuture[Any] = SendFuture(loop=self._loop)
                block.add(future)
                future.set_exception(block.error())
                return future
        return None

    def add(self, key: Key, call: SendCall, future: SendFuture[Any]) -> None:
        """Adds a new send at the end of its channel's pipeline."""
        self._last_serial += 1
        slot = self._slots[call] = Slot(call, future, key, self._last_serial)
        if before := self._newest.get(key):
            slot.before, before.behind = before, slot
        self._newest[key] = slot

    def enqueue(self, call: SendCall, session: Session) -> None:
        """Gives a new send its number, unless earlier sends to its shard are waiting out an overload."""
        if (slot := self._slots.get(call)) is None:
            return
        if (throttle := self._throttles.get(session)) is None:
            throttle = self._throttles[session] = Throttle(session)
        slot.throttle = throttle
        if throttle.waiting:
            throttle.add(slot)
        else:
            slot.take_number(throttle)

    def repeat_later(self, call: SendCall, error: Error) -> None:
        """Moves a send that the shard has refused, and those behind it, to the throttle.

        The first of them that may not be repeated is refused instead, and so are the rest.
        """
        first = self._slots[call]
        throttle = first.throttle
        if not first.may_repeat or throttle is None:
            return call.fail(error)
        slot: Slot | None = first
        while slot and slot.may_repeat and not slot.is_waiting():
            slot.withdraw()
            throttle.add(slot)
            slot = slot.behind
        throttle.back_off(error)
        if slot and not slot.may_repeat:
            slot.call.fail(Refused(error.code, error.message))

    def expire_if_waiting(self, call: SendCall) -> bool:
        """Refuses a send whose deadline has passed, if it was waiting out an overload."""
        slot = self._slots[call]
        if is_waiting := slot.is_waiting():
            slot.refuse_as_overloaded()
        return is_waiting

    def keep_ahead_of_delete(self, key: Key) -> None:
        """Sees to it that no send which was made before a delete is stored after it."""
        slot, first_waiting = self._newest.get(key), None
        while slot:
            slot.may_repeat = False
            first_waiting = slot if slot.is_waiting() else first_waiting
            slot = slot.before
        if first_waiting:
            first_waiting.refuse_as_overloaded()

    def end(self, call: SendCall, error: Error | None) -> None:
        """Removes a send that has ended, and draws the consequences for the sends behind it."""
        if (slot := self._slots.get(call)) is None:
            return
        behind, throttle = slot.behind, slot.throttle
        self._remove(slot)
        if error is None:
            if throttle:
                throttle.widen()
            if behind and not behind.is_behind_unknown and not behind.before:
                # The shard may have dropped this send's outcome by the time that the next is retried.
                behind.call.wire.previous = 0
        elif isinstance(error, Refused):
            block = self._block(slot.key, slot.serial, slot.future, error)
            while behind:
                later, behind = behind, behind.behind
                self._remove(later)
                block.add(later.future)
                later.call.fail(block.error())
        elif behind:
            behind.may_repeat, behind.is_behind_unknown = False, True
            if behind.is_waiting():
                behind.call.fail(Refused(Code.EARLIER_SEND_REFUSED))
        if throttle:
            throttle.release()

    def give_up_waiting(self, code: Code, message: str = "") -> None:
        """Refuses all sends that are waiting out an overload."""
        for throttle in self._throttles.values():
            waiting = [throttle.waiting[serial] for serial in sorted(throttle.waiting)]
            for slot in waiting:
                slot.call.fail(Refused(code, message))

    def sweep(self) -> None:
        """Logs the refusals that have gone unseen, and forgets the blocks that are over."""
        self._sweeps += 1
        self.log_unseen(self._sweeps)
        for key, blocks in list(self._blocks.items()):
            blocks[:] = filter(Block.is_active, blocks)
            if not blocks:
                del self._blocks[key]

    def log_unseen(self, due_by: float = math.inf) -> None:
        """Writes one line for all the refusals that are due, so that an outage does not flood the log."""
        unseen = []
        while self._unlogged and self._unlogged[0][0] <= due_by:
            if not (block := self._unlogged.popleft()[1]).is_reported:
                unseen.append(block)
        if unseen:
            log.warning(
                "%s. Nobody has looked at this refusal (or at %d others), and the channel's later sends are "
                "refused until one of their futures is awaited or all are dropped",
                unseen[0].description,
                len(unseen) - 1,
            )

    def _block(self, key: Key, serial: int, future: SendFuture[Any], cause: Error) -> Block:
        blocks = self._blocks.setdefault(key, [])
        block = Block(key, serial, cause, blocks)
        block.add(future)
        # A new send joins the earliest refusal's block, so that seeing any such send frees the channel.
        blocks[:] = sorted([*filter(Block.is_active, blocks), block], key=lambda block: block.serial)
        # A closed client has no more sweeps. Its futures log their own failures when they are dropped.
        if cause.code not in (Code.CLOSED, Code.CLIENT_COPIED):
            self._unlogged.append((self._sweeps + UNSEEN_SWEEPS, block))
        return block

    def _remove(self, slot: Slot) -> None:
        del self._slots[slot.call]
        if slot.throttle is None:
            self._forget_unrouted(slot.call)
        slot.withdraw()
        before, behind = slot.before, slot.behind
        if before:
            before.behind = behind
        if behind:
            behind.before = before
        elif before:
            self._newest[slot.key] = before
        else:
            del self._newest[slot.key]
