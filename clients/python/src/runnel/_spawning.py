"""Starts the threads of the blocking client, also where gevent has replaced threads with greenlets.

asyncio keeps its running loop for each real thread, so the client's loop needs a real one. Handlers belong
with the application's greenlets, because gevent's sockets work only on the thread that made them.
"""

from __future__ import annotations

import asyncio
import concurrent.futures
import contextlib
import sys
import threading
from collections.abc import Awaitable, Callable, Iterator
from typing import Any

# A pool's `concurrency` is what limits its handlers. The executor starts a thread only when none is idle.
_MAX_HANDLER_THREADS = 1 << 16


def _patching_gevent() -> Any:
    """The module `gevent`, if it has patched this process's threads."""
    monkey = sys.modules.get("gevent.monkey")
    return sys.modules["gevent"] if monkey and monkey.is_module_patched("threading") else None


def start_loop_thread(run: Callable[[], None]) -> Callable[[], object]:
    """Runs a function on a real daemon thread. Returns a function that joins it."""
    if _patching_gevent():
        from gevent.threadpool import ThreadPool

        pool = ThreadPool(1)
        ended = pool.spawn(run)
        return lambda: (ended.wait(), pool.kill())
    thread = threading.Thread(target=run, name="runnel-client", daemon=True)
    thread.start()
    return thread.join


@contextlib.contextmanager
def handler_threads() -> Iterator[Callable[[Callable[[], object]], Awaitable[object]]]:
    """Gives a function with which the client's loop runs a handler in its own thread or greenlet."""
    gevent = _patching_gevent()
    if not gevent:
        threads = concurrent.futures.ThreadPoolExecutor(_MAX_HANDLER_THREADS, "runnel-handler")
        try:
            yield lambda handle: asyncio.get_running_loop().run_in_executor(threads, handle)
        finally:
            threads.shutdown(wait=False)
        return
    hub = gevent.get_hub()

    def start(handle: Callable[[], object]) -> Awaitable[object]:
        outcome: concurrent.futures.Future[object] = concurrent.futures.Future()

        def run() -> None:
            if outcome.set_running_or_notify_cancel():
                try:
                    outcome.set_result(handle())
                except BaseException as error:
                    outcome.set_exception(error)

        awaited = asyncio.wrap_future(outcome)
        hub.loop.run_callback_threadsafe(gevent.spawn, run)
        return awaited

    yield start
