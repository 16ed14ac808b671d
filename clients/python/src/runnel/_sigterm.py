"""Closes a worker's clients before SIGTERM ends it, or the broker would blame its jobs for that death."""

from __future__ import annotations

import asyncio
import concurrent.futures
import contextlib
import os
import signal
import threading
import weakref

from ._engine import Engine

# A cluster that is away, or a handler that blocks its loop, delays the process's end by no more than this.
CLOSE_SECONDS = 2.0

_workers: weakref.WeakSet[Engine] = weakref.WeakSet()


def close_at_sigterm(engine: Engine) -> None:
    _workers.add(engine)
    catch_sigterm()


def catch_sigterm() -> None:
    """Does nothing if the application handles or ignores the signal, or outside the main thread."""
    if signal.getsignal(signal.SIGTERM) == signal.SIG_DFL:
        with contextlib.suppress(ValueError):
            signal.signal(signal.SIGTERM, _on_sigterm)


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


def _close_and_die(engines: list[Engine]) -> None:
    try:
        closing = [asyncio.run_coroutine_threadsafe(it.close(), it.loop) for it in engines]
        concurrent.futures.wait(closing, CLOSE_SECONDS)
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
