"""Keeps a commit from passing over a message that the application has never seen.

A `next` that has been given up without being cancelled, as after `asyncio.wait` with a timeout, still takes a
message. A message counts as seen once anything of it has been read, or if its taker makes the commit.
"""

from __future__ import annotations

import asyncio
import inspect
import sys
import weakref
from contextvars import ContextVar
from typing import Any

from ._errors import Refused
from ._values import Message
from .wire.codes import Code

# Stands for the code on whose behalf the current task makes a blocking call.
blocking_caller: ContextVar[object] = ContextVar("blocking_caller", default=None)
_own_identity: ContextVar[object] = ContextVar("own_identity", default=None)


def identify_caller() -> object:
    """Stands for the calling thread, greenlet or executor's job. Threads' numbers are reused."""
    # Python 3.10 can raise a signal's exception between a call's return and the assignment of its result.
    # There, a caller that has been given a message has not always got it.
    if sys.version_info < (3, 11):
        return object()
    # An executor's jobs share their thread's context. Its outermost `run` is that of the job.
    frame, job = inspect.currentframe(), None
    while frame := frame and frame.f_back:
        if frame.f_code.co_name == "run" and frame.f_globals.get("__name__") == "concurrent.futures.thread":
            job = frame
    if job:
        return weakref.ref(job.f_locals["self"])
    if _own_identity.get() is None:
        _own_identity.set(object())
    return _own_identity.get()


class _Unread(Message):
    """A message that becomes an ordinary one when it is first read."""

    __slots__ = ()

    def __getattribute__(self, name: str) -> Any:
        # `isinstance` asks for this.
        if name == "__class__":
            return Message
        self.__class__ = Message  # type: ignore[assignment]
        return getattr(self, name)


class Receipts:
    """The messages of a hold's current round that were given out, and may not have been seen."""

    __slots__ = ("_given", "_loop", "_round")

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._given: list[tuple[Message, tuple[int, int], object]] = []
        self._loop, self._round = loop, 0

    def give(self, message: Message) -> None:
        given = self._given
        if message.round != self._round:
            self._round = message.round
            given.clear()
        while given and type(given[-1][0]) is Message:
            given.pop()
        given.append((message, message.position, self._caller()))
        message.__class__ = _Unread

    def check_commit(self, life: int, seq: int, end: tuple[int, int] | None) -> None:
        """Raises `Refused` if a commit up to there would pass over an unseen message.

        Whoever names a message's position knows of it, unless the hold has given that as its channel's `end`.
        """
        given, caller, covered = self._given, self._caller(), 0
        for message, position, taker in given:
            if position > (life, seq):
                break
            is_named = position == (life, seq) != end
            if type(message) is _Unread and not is_named and taker != caller:
                raise Refused(
                    Code.BAD_REQUEST,
                    f"this would pass over the message {position}, which was taken and never read; "
                    "cancel a wait that you give up, and use `suspend(0)` to get the message again",
                )
            covered += 1
        del given[:covered]

    def _caller(self) -> object:
        return blocking_caller.get() or asyncio.current_task(self._loop)
