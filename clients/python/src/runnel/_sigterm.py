"""Closes a worker's clients before SIGTERM ends it, or the broker would blame its jobs for that death.

The application is told nothing of that. A pool that it saw end would pass for one whose work is done.
"""

from __future__ import annotations

import contextlib
import os
import signal
import threading
import time
import weakref
from collections.abc import Callable
from typing import cast

from . import _records as records
from ._engine import Engine

# A cluster that is away, or a handler that blocks its loop, delays the process's end by no more than this.
CLOSE_SECONDS = 2.0
# The events that a core needs handled in order to reach its nodes.
NETWORK_EVENTS = ("on_connect", "on_write", "on_disconnect", "on_alarm", "on_flush_wanted")

_workers: weakref.WeakSet[Engine] = weakref.WeakSet()


def close_at_sigterm(engine: Engine) -> None:
    _workers.add(engine)
    catch_sigterm()


def catch_sigterm() -> None:
    """Does nothing if the application handles or ignores the signal, or outside the main thread."""
    if signal.getsignal(signal.SIGTERM) == signal.SIG_DFL:
        with contextlib.suppress(ValueError):
            signal.signal(signal.SIGTERM, _on_sigterm)


def is_own_handler(handler: object) -> bool:
    return handler is _on_sigterm


def _on_sigterm(*_: object) -> None:
    # The application's own handler may call the one that it has replaced.
    if signal.getsignal(signal.SIGTERM) is not _on_sigterm:
        return
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    # No thread can be started once the interpreter is shutting down.
    with contextlib.suppress(RuntimeError):
        if engines := [it for it in _workers if not it.is_closed and it.loop.is_running()]:
            threading.Thread(target=_close_and_die, args=(engines,), daemon=False).start()
            return
    _die()


class _SilentClose:
    """Takes the events of a core that is closing, and drops all that would reach the application."""

    def __init__(self, engine: Engine) -> None:
        self._engine, self.ended = engine, threading.Event()
        engine.loop.call_soon_threadsafe(self._begin)

    def _begin(self) -> None:
        if self._engine.is_closed:
            return self.ended.set()
        self._engine.diversion = cast(records.Events, self)
        self._engine.exchange(records.close())

    def on_closed(self, _: bytes) -> None:
        self.ended.set()

    def __getattr__(self, event: str) -> Callable[..., None]:
        return getattr(self._engine, event) if event in NETWORK_EVENTS else lambda *_: None


def _close_and_die(engines: list[Engine]) -> None:
    deadline = time.monotonic() + CLOSE_SECONDS
    try:
        for close in list(map(_SilentClose, engines)):
            close.ended.wait(deadline - time.monotonic())
    finally:
        _die()


def _die() -> None:
    signal.raise_signal(signal.SIGTERM)
    # A container's first process is not ended by a signal's default action.
    os._exit(128 + signal.SIGTERM)


def _forget_parent() -> None:
    _workers.clear()
    if signal.getsignal(signal.SIGTERM) is _on_sigterm:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget_parent)
