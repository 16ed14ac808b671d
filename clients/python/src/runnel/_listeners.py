"""What the engine asks of the holds, members and tails that it hands the core's events to."""

from __future__ import annotations

import asyncio
from collections import deque
from typing import Protocol

from ._errors import Error, Refused
from ._values import Held, Message, Position
from .wire import runnel_pb2 as pb


class HoldListener(Protocol):
    given_up_after: Position | None

    def deliver(self, message: Message) -> None: ...
    def handle_more(self) -> None: ...
    def handle_took(self, event: pb.Followed, round: int) -> None: ...
    def hasten_commits(self) -> None: ...
    def revoke(self) -> None: ...
    def release(self) -> None: ...
    def lose(self, reason: Error) -> None: ...


class MemberListener(Protocol):
    changed: asyncio.Event

    def handle_lent(self, hold: int, channel: bytes, held: Held) -> None: ...
    def end(self, failure: Error | None) -> None: ...


class TailListener(Protocol):
    messages: deque[Message]
    is_paused: bool
    _waiters: list[asyncio.Future[None]]

    def _wake(self) -> None: ...
    def _end(self, error: Refused | None) -> None: ...
