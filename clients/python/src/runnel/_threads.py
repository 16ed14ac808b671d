"""Lets other threads use a client, whose state may only be touched by the thread of its event loop."""

from __future__ import annotations

import asyncio
import concurrent.futures
import contextlib
import functools
import importlib
import inspect
import threading
from collections.abc import Callable, Generator
from typing import Any, Generic, TypeVar

from ._driver import log
from ._engine import Engine
from ._errors import Error, Unknown
from ._spawning import patching_gevent, sender_to_hub
from .wire.codes import Code

T = TypeVar("T")
Class = TypeVar("Class", bound=type)

# How often a thread that waits for an event loop checks that the loop still runs, in seconds.
LOOP_CHECK_INTERVAL = 0.5
_LOOP_ENDED = "the client's event loop ended before the call did"


def callable_from_any_thread(cls: Class) -> Class:
    """Makes the plain public methods of a class run on the loop of its `_engine`, whoever calls them."""
    for name, member in list(vars(cls).items()):
        inner = inspect.unwrap(member) if inspect.isfunction(member) else member
        is_async = inspect.iscoroutinefunction(inner) or inspect.isasyncgenfunction(inner)
        if inspect.isfunction(member) and not is_async and not name.startswith("_"):
            setattr(cls, name, _run_on_own_loop(member))
    return cls


def is_on(loop: asyncio.AbstractEventLoop) -> bool:
    """Whether the calling thread is the one that runs `loop`."""
    try:
        return asyncio.get_running_loop() is loop
    except RuntimeError:
        return False


class Errand(Generic[T]):
    """Something that a thread has the client's loop do, and the outcome that the thread waits for.

    A signal's handler can raise almost anywhere in the waiting thread. That can leave the lock of an `Event`
    or a `concurrent.futures.Future` held, which would stop the loop for good, so neither is used here.
    """

    value: T

    def __init__(self) -> None:
        self.error: BaseException | None = None
        self.has_ended = False
        # gevent's locks are not safe for two threads to share, so its hub is asked to set an event.
        self._send_to_hub = None
        if gevent := patching_gevent():
            self._send_to_hub, self._event = (
                sender_to_hub(gevent),
                importlib.import_module("gevent.event").Event(),
            )
        else:
            self._lock = threading.RLock()
            self._changed = threading.Condition(self._lock)

    def end(self, outcome: Callable[[], T]) -> None:
        """Runs on the loop, once."""
        try:
            self.value = outcome()
        except asyncio.CancelledError:
            self.error = Unknown(Code.CLOSED, _LOOP_ENDED)
        except BaseException as error:
            self.error = error
        if self._send_to_hub is not None:
            self.has_ended = True
            self._send_to_hub(self._event.set)
            return
        with self._lock:
            self.has_ended = True
            self._changed.notify()

    def wait(self, loop: asyncio.AbstractEventLoop) -> T:
        """Raises `Unknown` if the loop ends first."""
        if self._send_to_hub is None:
            self._wait_as_thread(loop)
        while not self.has_ended:
            if loop.is_closed():
                raise Unknown(Code.CLOSED, _LOOP_ENDED)
            self._event.wait(LOOP_CHECK_INTERVAL)
        if self.error is not None:
            raise self.error
        return self.value

    def _wait_as_thread(self, loop: asyncio.AbstractEventLoop) -> None:
        try:
            self._lock.acquire()
            while not self.has_ended and not loop.is_closed():
                self._changed.wait(LOOP_CHECK_INTERVAL)
        finally:
            # An interrupted `wait` may or may not hold the lock. No call may come before this release.
            try:  # noqa: SIM105
                self._lock.release()
            except RuntimeError:
                pass


class ThreadFuture(concurrent.futures.Future[T]):
    """The future of a call that another thread made. It can also be awaited in that thread's own loop."""

    def __init__(self, source: asyncio.Future[T]) -> None:
        super().__init__()
        self._source = source
        self._unseen: BaseException | None = None
        # The call has been made, so it can no longer be cancelled.
        self.set_running_or_notify_cancel()
        source.add_done_callback(self._copy_outcome)

    def result(self, timeout: float | None = None) -> T:
        self.exception(timeout)
        return super().result()

    def exception(self, timeout: float | None = None) -> BaseException | None:
        error, self._unseen = super().exception(timeout), None
        if isinstance(error, Error):
            # A refused send blocks its channel until the application has seen the refusal. This tells the
            # loop so, behind the sends that were made earlier and ahead of those that are made next.
            with contextlib.suppress(RuntimeError):
                self._source.get_loop().call_soon_threadsafe(self._source.exception)
        return error

    def __await__(self) -> Generator[Any, None, T]:
        return asyncio.wrap_future(self).__await__()

    def __del__(self) -> None:
        # asyncio does the same for its own futures, but takes the copying of an error for its retrieval.
        if self._unseen is not None:
            log.error("a call from another thread failed, and nobody looked at its future: %s", self._unseen)

    def _copy_outcome(self, source: asyncio.Future[T]) -> None:
        # The base class's method reads the error without marking a refusal as seen.
        if error := asyncio.Future.exception(source):
            self._unseen = error
            self.set_exception(error)
        else:
            self.set_result(source.result())


def _run_on_own_loop(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def call(self: Any, *args: Any, **kwargs: Any) -> Any:
        engine: Engine = self._engine
        if is_on(engine.loop) or engine.is_inherited() or not engine.loop.is_running():
            return method(self, *args, **kwargs)
        return _hand_over(engine, functools.partial(method, self, *args, **kwargs))

    return call


def _current_task() -> int:
    """Names the caller's task, or its thread if it has no event loop."""
    try:
        return id(asyncio.current_task() or asyncio.get_running_loop())
    except RuntimeError:
        return threading.get_ident()


def _hand_over(engine: Engine, call: Callable[[], Any]) -> Any:
    """Waits until the loop has made the call, so that it has its place in the order when this returns."""
    errand: Errand[Any] = Errand()
    task = _current_task()

    def make() -> Any:
        engine.foreign_task = task
        try:
            result = call()
        finally:
            engine.foreign_task = 0
        return ThreadFuture(result) if isinstance(result, asyncio.Future) else result

    engine.loop.call_soon_threadsafe(errand.end, make)
    return errand.wait(engine.loop)
