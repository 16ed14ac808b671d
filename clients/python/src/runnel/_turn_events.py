"""Passes the core's events about turns to the watchers, servers and attempts that they are for."""

from __future__ import annotations

import logging
from collections.abc import Callable
from typing import Protocol

from ._errors import refusal
from .wire import runnel_pb2 as pb

log = logging.getLogger("runnel")


class RunningAttempt(Protocol):
    is_idle: bool

    def cancel(self) -> None: ...


class TurnEvents:
    def __init__(self) -> None:
        # The first two are by the call's id.
        self.watchers: dict[int, Callable[[bytes], None]] = {}
        self.servers: dict[int, Callable[[int, str], None]] = {}
        self.attempts: dict[int, RunningAttempt] = {}

    def on_pulled(self, call: int, data: bytes) -> None:
        if watcher := self.watchers.get(call):
            watcher(data)

    def on_attempt_begun(self, call: int, attempt: int, turn: str) -> None:
        if begin := self.servers.get(call):
            begin(attempt, turn)

    def on_attempt_idle(self, attempt: int) -> None:
        if running := self.attempts.get(attempt):
            running.is_idle = True

    def on_attempt_cancelled(self, attempt: int) -> None:
        if running := self.attempts.get(attempt):
            running.cancel()

    def on_problem(self, call: int, conversation: str, error: bytes) -> None:
        log.error(
            "a turn of the conversation %r failed: %s", conversation, refusal(pb.Error.FromString(error))
        )
