"""Starts the threads of the blocking client, also where gevent has replaced threads with greenlets.

asyncio keeps its running loop for each real thread, so the client's loop needs a real one. Handlers belong
with the application's greenlets, because gevent's sockets work only on the thread that made them.
"""

from __future__ import annotations

import _queue  # gevent replaces `queue.SimpleQueue` with one that real threads cannot share.
import _thread
import asyncio
import atexit
import contextlib
import os
import queue
import sys
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Iterator
from types import ModuleType
from typing import Any

_senders: weakref.WeakKeyDictionary[Any, Callable[[Callable[[], object]], None]] = weakref.WeakKeyDictionary()


def patching_gevent() -> Any:
    """The module `gevent`, if it has patched this process's threads."""
    monkey = sys.modules.get("gevent.monkey")
    return sys.modules["gevent"] if monkey and monkey.is_module_patched("threading") else None


def unpatched(module: ModuleType, name: str) -> Any:
    """What a module of the standard library had under a name before gevent replaced it."""
    if patching_gevent():
        return sys.modules["gevent.monkey"].get_original(module.__name__, name)
    return getattr(module, name)


def sender_to_hub(gevent: Any) -> Callable[[Callable[[], object]], None]:
    """Gives a function with which any thread has the calling thread's hub call something.

    gevent's `run_callback_threadsafe` changes its loop's count of watchers, which races with timers.
    The loop then takes itself for idle, and raises `LoopExit`. Sending to an async watcher changes no count.
    """
    hub = gevent.get_hub()
    if hub not in _senders:
        waiting: deque[Callable[[], object]] = deque()
        watcher = hub.loop.async_(ref=False)

        def receive() -> None:
            while waiting:
                waiting.popleft()()

        def send(callback: Callable[[], object]) -> None:
            waiting.append(callback)
            watcher.send()

        watcher.start(receive)
        _senders[hub] = send
    return _senders[hub]


def _start_real_thread(function: Callable[..., None], *arguments: object) -> None:
    # A process's first hub imports modules, and a thread that waits for an import needs a hub.
    # So two threads that both make the first one can recurse without end, or wait for each other.
    patching_gevent().get_hub()
    unpatched(_thread, "start_new_thread")(function, arguments)


class DaemonThread:
    """A real thread that nobody joins. It runs functions in their order, and ends once this object has gone.

    Under gevent a socket belongs to one thread, so a function that keeps one must always run there.
    """

    def __init__(self, name: str) -> None:
        self._work: _queue.SimpleQueue[Callable[[], None] | None] = _queue.SimpleQueue()
        if patching_gevent():
            _start_real_thread(_run_all, self._work)
        else:
            threading.Thread(target=_run_all, args=(self._work,), name=name, daemon=True).start()
        weakref.finalize(self, self._work.put, None).atexit = False

    def run(self, function: Callable[[], None]) -> None:
        self._work.put(function)


class _Mark:
    """Lives as long as the real thread that made it, which lets go of its local values last."""

    def __init__(self) -> None:
        _real_local.mark = self


_real_local = unpatched(_thread, "_local")()
# The threads that are destroying their hubs. An exit would end them in a greenlet, and may crash.
_ending: set[weakref.ref[Any]] = set()
os.register_at_fork(after_in_child=_ending.clear)


def _run_all(work: _queue.SimpleQueue[Callable[[], None] | None]) -> None:
    while run := work.get():
        run()
        del run
    if patching_gevent():
        _destroy_hub(weakref.ref(_Mark()))


def _destroy_hub(mark: weakref.ref[_Mark]) -> None:
    """Ends a real thread's use of gevent. Nothing else closes the files of its hub."""
    # This frame outlives the thread, so it must not hold the mark itself.
    _ending.add(entry := weakref.ref(mark(), _ending.discard))
    if _has_exited:
        # It is too late to end safely, and a daemon may wait for ever.
        _ending.discard(entry)
        _queue.SimpleQueue().get()
    if (hub := sys.modules["gevent._hub_local"].get_hub_if_exists()) is not None:
        hub.destroy(True)


class _ThreadUnderGevent:
    """A real thread that any greenlet of any thread can join, once `run` has been seen to begin."""

    def __init__(self, run: Callable[[], None]) -> None:
        _start_real_thread(self._run, run)

    def _run(self, run: Callable[[], None]) -> None:
        self._mark = weakref.ref(_Mark())
        try:
            run()
        finally:
            _destroy_hub(self._mark)

    def join(self) -> None:
        while self._mark() is not None and not _has_exited:
            sys.modules["gevent"].sleep(0.001)


def queue_from_loop_thread() -> queue.Queue[Any] | _queue.SimpleQueue[Any]:
    """A queue for a brief wait, which blocks gevent's hub, since real threads cannot share gevent's locks."""
    return _queue.SimpleQueue() if patching_gevent() else queue.Queue()


def start_loop_thread(run: Callable[[], None]) -> Callable[[], object]:
    """Runs a function on a real daemon thread. Returns a function that joins it."""
    if patching_gevent():
        return _ThreadUnderGevent(run).join
    thread = threading.Thread(target=run, name="runnel-client", daemon=True)
    thread.start()
    return thread.join


def reporting_to_loop(
    function: Callable[[], object], name: str
) -> tuple[Callable[[], None], asyncio.Future[object]]:
    """Gives what another thread must run to call `function`, and the running loop's future of its outcome."""
    loop = asyncio.get_running_loop()
    outcome: asyncio.Future[object] = loop.create_future()

    def report(settle: Callable[[Any], None], value: object) -> None:
        with contextlib.suppress(RuntimeError):
            loop.call_soon_threadsafe(lambda: None if outcome.done() else settle(value))

    def run() -> None:
        try:
            try:
                if not outcome.cancelled():
                    report(outcome.set_result, function())
            except (StopIteration, SystemExit, KeyboardInterrupt, GeneratorExit) as error:
                # A future cannot carry the first of these, and the others would end the client's event loop.
                raise RuntimeError(f"{name} raised {type(error).__name__}") from error
        except BaseException as error:
            report(outcome.set_exception, error)

    return run, outcome


def is_exiting() -> bool:
    """Whether only handlers keep the process from ending."""
    return _is_exiting


class _HandlerThreads:
    """Starts a thread only when none is idle. A `ThreadPoolExecutor` would end with the main thread.

    They are daemons, since the threads that a handler starts inherit that. The process still joins them.
    """

    def __init__(self) -> None:
        self._work: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self._idle = threading.Semaphore(0)

    def start(self, run: Callable[[], None]) -> None:
        if _is_exiting:
            raise RuntimeError("the process is ending")
        if not self._idle.acquire(blocking=False):
            thread = threading.Thread(target=self._serve, name="runnel-handler", daemon=True)
            thread.start()
            _handler_threads[thread] = self
        self._work.put(run)

    def close(self) -> None:
        self._work.put(None)

    def _serve(self) -> None:
        while run := self._work.get():
            run()
            del run
            self._idle.release()
        self.close()


_is_exiting = _has_exited = False
_handler_threads: weakref.WeakKeyDictionary[threading.Thread, _HandlerThreads] = weakref.WeakKeyDictionary()


@atexit.register
def _wait_for_threads() -> None:
    global _is_exiting, _has_exited
    _is_exiting = True
    for reference in _handler_threads.keyrefs():
        if thread := reference():
            _handler_threads[thread].close()
            thread.join()
    _has_exited = True
    while _ending:
        unpatched(time, "sleep")(0.001)


@contextlib.contextmanager
def handler_threads() -> Iterator[Callable[[Callable[[], None]], object]]:
    """Gives a function with which the client's loop starts a handler in its own thread or greenlet.

    That function raises `RuntimeError` if the handler cannot be started.
    """
    if gevent := patching_gevent():
        send = sender_to_hub(gevent)
        yield lambda run: send(lambda: gevent.spawn(run))
    else:
        with contextlib.closing(_HandlerThreads()) as threads:
            yield threads.start
