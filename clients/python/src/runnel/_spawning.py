"""Starts the threads of the blocking client, also where gevent has replaced threads with greenlets.

asyncio keeps its running loop for each real thread, so the client's loop needs a real one. Handlers belong
with the application's greenlets, because gevent's sockets work only on the thread that made them.
"""

from __future__ import annotations

import _queue  # gevent replaces `queue.SimpleQueue` with one that real threads cannot share.
import asyncio
import atexit
import contextlib
import queue
import sys
import threading
import weakref
from collections import deque
from collections.abc import Callable, Iterator
from typing import Any

_senders: weakref.WeakKeyDictionary[Any, Callable[[Callable[[], object]], None]] = weakref.WeakKeyDictionary()


def patching_gevent() -> Any:
    """The module `gevent`, if it has patched this process's threads."""
    monkey = sys.modules.get("gevent.monkey")
    return sys.modules["gevent"] if monkey and monkey.is_module_patched("threading") else None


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


class DaemonThread:
    """A real thread that nobody joins. It runs functions in their order, and ends once this object has gone.

    Under gevent a socket belongs to one thread, so a function that keeps one must always run there.
    """

    def __init__(self, name: str) -> None:
        self._work: _queue.SimpleQueue[Callable[[], None] | None] = _queue.SimpleQueue()
        if patching_gevent():
            sys.modules["gevent.monkey"].get_original("_thread", "start_new_thread")(_run_all, (self._work,))
        else:
            threading.Thread(target=_run_all, args=(self._work,), name=name, daemon=True).start()
        weakref.finalize(self, self._work.put, None).atexit = False

    def run(self, function: Callable[[], None]) -> None:
        self._work.put(function)


def _run_all(work: _queue.SimpleQueue[Callable[[], None] | None]) -> None:
    while run := work.get():
        run()
        del run
    if gevent := patching_gevent():
        # Nothing else closes the files of a thread's hub.
        gevent.get_hub().destroy(destroy_loop=True)


class _ThreadOfGevent:
    """A real thread from a pool of its own, which keeps the caller's hub from taking itself for idle."""

    def __init__(self, run: Callable[[], None]) -> None:
        from gevent.threadpool import ThreadPool

        self._local = sys.modules["gevent.monkey"].get_original("_thread", "_local")()
        self._pool = ThreadPool(1)
        self._result = self._pool.spawn(self._run, run)

    def _run(self, run: Callable[[], None]) -> None:
        # A thread's local values are the last thing that it lets go of.
        self._local.mark = set()
        self._mark = weakref.ref(self._local.mark)
        run()

    def join(self) -> None:
        self._result.wait()
        self._pool.kill()
        # The thread is still in a greenlet. An interpreter that exits would end it there, and may crash.
        while self._mark() is not None:
            sys.modules["gevent"].sleep(0.001)


def queue_from_loop_thread() -> queue.Queue[Any] | _queue.SimpleQueue[Any]:
    """A queue for a brief wait, which blocks gevent's hub, since real threads cannot share gevent's locks."""
    return _queue.SimpleQueue() if patching_gevent() else queue.Queue()


def start_loop_thread(run: Callable[[], None]) -> Callable[[], object]:
    """Runs a function on a real daemon thread. Returns a function that joins it."""
    if patching_gevent():
        return _ThreadOfGevent(run).join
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


_is_exiting = False
_handler_threads: weakref.WeakKeyDictionary[threading.Thread, _HandlerThreads] = weakref.WeakKeyDictionary()


@atexit.register
def _wait_for_handlers() -> None:
    global _is_exiting
    _is_exiting = True
    for reference in _handler_threads.keyrefs():
        if thread := reference():
            _handler_threads[thread].close()
            thread.join()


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
