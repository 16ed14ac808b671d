"""The client for code that does not use asyncio. Start with `Client`.

Each class here has the methods of the asyncio class with the same name, and each method waits for its answer.
Any number of threads may share one client. The work is done by the asyncio client, on a thread of its own, so
connections and holds stay alive while the application is busy.
"""

from __future__ import annotations

import asyncio
import contextlib
import functools
import inspect
import sys
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar, cast, overload

import runnel

from ._engine import Engine
from ._errors import EndOfChannel, Error, Refused, Unknown
from ._paging import Paged
from ._receipts import blocking_caller, identify_caller
from ._spawning import (
    handler_threads,
    is_exiting,
    queue_from_loop_thread,
    reporting_to_loop,
    start_loop_thread,
)
from ._tail import Tail
from ._threads import Errand, is_on
from .wire.codes import Code

__all__ = ["Admin", "Client", "Hold", "Lease", "Loan", "Pool", "Writer", "wrap"]

P = ParamSpec("P")
T = TypeVar("T")
Inner = TypeVar(
    "Inner", bound="runnel.Client | runnel.Admin | runnel.Hold | runnel.Lease | runnel.Pool | runnel.Writer"
)
_Self = TypeVar("_Self")

# Takes back what a call gave, or the error that it raised, when that never reached the application.
_Undo = Callable[[Any], None]


class _Call(Errand[Any]):
    """A blocking call, as the client's loop sees it."""

    # How it fails if there is no loop to make it on.
    too_late: type[Error] = Refused

    def __init__(self, engine: Engine, call: Callable[[], Any], undo: _Undo | None) -> None:
        super().__init__()
        self._engine, self._call, self._undo = engine, call, undo
        self._task: asyncio.Task[Any] | None = None
        self._is_abandoned = False
        self._caller = identify_caller()

    def run(self) -> Any:
        """Makes the call from the application's thread, and waits for its result.

        Python 3.10 may run a signal's handler just after any function has returned. So the outermost function
        of a call that takes a message calls this directly, and passes any error to `abandon_if_interrupted`.
        """
        engine = self._engine
        if engine.is_inherited():
            raise self.too_late(Code.CLIENT_COPIED)
        if is_on(engine.loop):
            raise RuntimeError("a blocking call would stop the client's own event loop; use another thread")
        try:
            try:
                engine.loop.call_soon_threadsafe(self.start)
            except RuntimeError:
                if engine.loop.is_closed():
                    raise self.too_late(Code.CLOSED) from None
                raise
            return self.wait(engine.loop)
        except BaseException as error:
            # This is not left to the method below, on entering which a second signal could strike.
            if error is not self.error:
                engine.interrupted.append(self.abandon)
            self.abandon_if_interrupted(error)
            raise

    def abandon_if_interrupted(self, error: BaseException) -> None:
        """Has the loop undo the call, unless `error` is the call's own outcome."""
        if error is not self.error and not self._engine.is_inherited():
            self._engine.interrupted.append(self.abandon)
            with contextlib.suppress(RuntimeError):
                self._engine.loop.call_soon_threadsafe(self._engine.undo_interrupted)

    def start(self) -> None:
        # What an interrupted call took goes back before this one can take what follows it.
        self._engine.undo_interrupted()
        if not self._is_abandoned:
            self._task = self._engine.loop.create_task(self._await_result())
            self._task.add_done_callback(self._finish)

    def abandon(self) -> None:
        """Ends a wait, which would otherwise take a message, or gives back what it has taken already."""
        if self._is_abandoned:
            return
        self._is_abandoned = True
        if self._task is not None and not self._task.cancel():
            self._finish(self._task)
        if self.has_ended and self._undo is not None:
            self._undo(self.error or self.value)

    def _finish(self, task: asyncio.Task[Any]) -> None:
        if not self.has_ended:
            self._task = None
            self.end(task.result)

    async def _await_result(self) -> Any:
        blocking_caller.set(self._caller)
        result = self._call()
        return await result if inspect.isawaitable(result) else result


class _WriterCall(_Call):
    """A writer's call speaks for its earlier messages, and only the loop can say what became of those."""

    too_late = Unknown


class _Wrapper(Generic[Inner]):
    """An object of the asyncio client, and the means to use it from another thread."""

    def __init__(self, inner: Inner) -> None:
        self._inner = inner

    def _run(self, function: Callable[[], Any], undo: _Undo | None = None) -> Any:
        """Makes a call on the client's loop, and waits for its result."""
        return _Call(self._inner._engine, function, undo).run()


class _Items(Iterator[T]):
    """A blocking iterator. Unlike a generator, it can go on after an exception has interrupted it."""

    def __init__(self, wrapper: _Wrapper[Any], take: Callable[[], Awaitable[T]], undo: _Undo) -> None:
        self._wrapper, self._take, self._undo = wrapper, take, undo

    def __next__(self) -> T:
        call = _Call(self._wrapper._inner._engine, self._take, self._undo)
        try:
            item: T = call.run()
            return item
        except StopAsyncIteration:
            raise StopIteration from None
        except BaseException as error:
            call.abandon_if_interrupted(error)
            raise


def _let_go(outcome: object) -> None:
    """Ends a hold, a loan or a membership that was made for a call which has been interrupted."""
    if isinstance(outcome, _Wrapper):
        outcome = outcome._inner
    if isinstance(outcome, runnel.Hold):
        outcome.release()
    elif isinstance(outcome, runnel.Pool):
        outcome.close()


def _waits(method: Callable[Concatenate[Any, P], Awaitable[T]]) -> Callable[Concatenate[Any, P], T]:
    """Turns a method that returns a future into one that returns its result, with the same parameters."""

    @functools.wraps(method, assigned=("__name__", "__doc__"))
    def call(self: _Wrapper[Any], /, *args: P.args, **kwargs: P.kwargs) -> T:
        result: T = self._run(lambda: method(self._inner, *args, **kwargs))
        return result

    return call


def _wraps(
    method: Callable[Concatenate[Any, P], object], wrapper: Callable[[Any], T]
) -> Callable[Concatenate[Any, P], T]:
    """Like `_waits`, for a method whose result needs a blocking wrapper of its own."""

    @functools.wraps(method, assigned=("__name__", "__doc__"))
    def call(self: _Wrapper[Any], /, *args: P.args, **kwargs: P.kwargs) -> T:
        return wrapper(self._run(lambda: method(self._inner, *args, **kwargs), _let_go))

    return call


def _iterates(
    method: Callable[Concatenate[Any, P], AsyncIterator[T]],
) -> Callable[Concatenate[Any, P], Iterator[T]]:
    """Turns a method that returns a `Paged` or a `Tail` into one that returns a plain iterator."""

    @functools.wraps(method, assigned=("__name__", "__doc__"))
    def call(self: _Wrapper[Any], /, *args: P.args, **kwargs: P.kwargs) -> Iterator[T]:
        items = method(self._inner, *args, **kwargs)
        assert isinstance(items, Paged | Tail)
        return _Items(self, items.__anext__, items.give_back)

    return call


def _forwards(method: Callable[Concatenate[Any, P], T]) -> Callable[Concatenate[Any, P], T]:
    """Exposes a method that has nothing to wait for."""

    @functools.wraps(method, assigned=("__name__", "__doc__"))
    def call(self: _Wrapper[Any], /, *args: P.args, **kwargs: P.kwargs) -> T:
        return method(self._inner, *args, **kwargs)

    return call


class _Field(Generic[T]):
    """Exposes the wrapped object's attribute of the same name."""

    def __set_name__(self, owner: type, name: str) -> None:
        self._name = name

    def __get__(self, wrapper: _Wrapper[Any] | None, owner: type) -> T:
        value: Any = self if wrapper is None else getattr(wrapper._inner, self._name)
        return value  # type: ignore[no-any-return]


class Hold(_Wrapper[runnel.Hold]):
    """A channel that this client holds. Iterate over it for messages. `with` releases it."""

    channel = _Field[str]()
    topic = _Field[str]()
    held = _Field[runnel.Held]()
    token = _Field[int]()
    committed = _Field[runnel.Position]()
    lost = _Field["runnel.HoldLost | None"]()
    finished = _Field["runnel.Position | None"]()

    commit = _waits(runnel.Hold.commit)
    suspend = _waits(runnel.Hold.suspend)
    resume = _waits(runnel.Hold.resume)
    fail = _waits(runnel.Hold.fail)
    detach = _waits(runnel.Hold.detach)

    def next(self, timeout: float | None = None) -> runnel.Message:
        """Waits for the next message. After `timeout` seconds it raises `TimeoutError`, and loses nothing.

        Nor does an exception from a signal's handler, such as `KeyboardInterrupt`.
        """
        call = self._taking(self._inner.next, timeout)
        try:
            taken: runnel.Message = call.run()
            return taken
        except BaseException as error:
            call.abandon_if_interrupted(error)
            raise

    def next_event(self, timeout: float | None = None) -> runnel.Message | runnel.Held | runnel.Finished:
        """Like `next`, but gives `Finished` at the end, and a `Held` when messages have been handed back."""
        call = self._taking(self._inner.next_event, timeout)
        try:
            taken: runnel.Message | runnel.Held | runnel.Finished = call.run()
            return taken
        except BaseException as error:
            call.abandon_if_interrupted(error)
            raise

    def release(self) -> None:
        """Like `detach`, but it neither waits for the broker nor fails."""
        with contextlib.suppress(runnel.Error):
            self._run(self._inner.release)

    def __iter__(self) -> Iterator[runnel.Message]:
        return _Items(self, self._inner.__anext__, self._give_back)

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.release()

    def _taking(self, take: Callable[[], Awaitable[T]], timeout: float | None) -> _Call:
        async def wait() -> T:
            # `take` runs in this very task, so that it cannot take a message once the task is cancelled.
            task, is_late = asyncio.current_task(), False
            assert task is not None

            def expire() -> None:
                nonlocal is_late
                is_late = task.cancel()

            timer = task.get_loop().call_later(timeout or 0, expire)
            try:
                return await take()
            except asyncio.CancelledError:
                if is_late:
                    raise TimeoutError(f"no message came within {timeout} s") from None
                raise
            finally:
                timer.cancel()

        return _Call(self._inner._engine, take if timeout is None else wait, self._give_back)

    def _give_back(self, outcome: object) -> None:
        holding = self._inner._holding
        if isinstance(outcome, EndOfChannel | StopAsyncIteration) and holding.finished is not None:
            outcome = runnel.Finished(holding.finished)
        if isinstance(outcome, runnel.Message | runnel.Held | runnel.Finished):
            holding.give_back(outcome)


class Loan(Hold):
    """A hold that a pool has lent. Iterating ends when the channel is caught up or has had its turn."""

    attempt = _Field[int]()

    extend = _waits(runnel.Loan.extend)

    def release(self) -> None:
        """See `runnel.Loan.release`."""
        # Only this thread can tell that it is raising.
        loan, is_raising = cast(runnel.Loan, self._inner), sys.exc_info()[1] is not None
        with contextlib.suppress(runnel.Error):
            self._run(lambda: loan._release(is_raising))


class Pool(_Wrapper[runnel.Pool]):
    """A membership of a pool. Iterate over it for loans, or `run` a handler. `with` closes it."""

    def run(self, handler: Callable[[Loan], object]) -> None:
        """Calls the handler with each loan, in a thread of its own, until the pool is closed.

        If the handler raises, that is logged and the message comes again after a back-off. If no thread
        can be started, the loan goes back unharmed, the pool is closed, and this raises `RuntimeError`.
        """
        failures: list[RuntimeError] = []

        async def handle(loan: runnel.Loan) -> None:
            run, outcome = reporting_to_loop(functools.partial(handler, Loan(loan)), "the handler")
            try:
                start(run)
            except RuntimeError as error:
                failures.append(error)
                self._inner.close()
            else:
                await outcome

        with handler_threads() as start:
            self._run(lambda: self._inner.run(handle))
        if failures and not is_exiting():
            raise failures[0]

    def close(self) -> None:
        """Takes no more loans. `run` returns when its handlers have."""
        with contextlib.suppress(runnel.Error):
            self._run(self._inner.close)

    def __iter__(self) -> Iterator[Loan]:
        async def take() -> Loan:
            return Loan(await anext(self._inner))

        return _Items(self, take, _let_go)

    def __enter__(self) -> Pool:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Lease(_Wrapper[runnel.Lease]):
    """The calls of a lease, which any client can carry on from its token."""

    token = _Field[int]()
    held = _Field["runnel.Held | None"]()

    follow = _waits(runnel.Lease.follow)
    commit = _waits(runnel.Lease.commit)
    suspend = _waits(runnel.Lease.suspend)
    resume = _waits(runnel.Lease.resume)
    fail = _waits(runnel.Lease.fail)
    detach = _waits(runnel.Lease.detach)


class Writer(_Wrapper[runnel.Writer]):
    """Streams messages to one channel. `write` waits only for room, and leaving a `with` flushes."""

    stored = _Field[int]()

    write = _waits(runnel.Writer.write)
    flush = _waits(runnel.Writer.flush)

    def __enter__(self) -> Writer:
        return self

    def __exit__(self, raising: type[BaseException] | None, *_: object) -> None:
        if raising is None:
            self.flush()

    def _run(self, function: Callable[[], Any], undo: _Undo | None = None) -> Any:
        return _WriterCall(self._inner._engine, function, undo).run()


class Admin(_Wrapper[runnel.Admin]):
    """An operator's calls, as `client.admin`."""

    create_topic = _waits(runnel.Admin.create_topic)
    set_topic = _waits(runnel.Admin.set_topic)
    delete_topic = _waits(runnel.Admin.delete_topic)
    describe = _waits(runnel.Admin.describe)
    topics = _waits(runnel.Admin.topics)
    drain_node = _waits(runnel.Admin.drain_node)
    undrain_node = _waits(runnel.Admin.undrain_node)
    remove_node = _waits(runnel.Admin.remove_node)
    set_heal_after = _waits(runnel.Admin.set_heal_after)


class Client(_Wrapper[runnel.Client]):
    """A connection to a cluster, for any number of threads. It takes the arguments of `runnel.Client`.

    It starts connecting when it is made, which may be at import time. `with` waits until a node has welcomed
    it, and closes it afterwards. It does not survive a `fork`: in the child, calls raise `CLIENT_COPIED`.
    """

    # What joins the thread of the event loop, and the event that ends it. A wrapped client has neither.
    _owned: tuple[Callable[[], object], asyncio.Event] | None = None

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        started, has_started = queue_from_loop_thread(), False

        async def serve() -> None:
            nonlocal has_started
            stop = asyncio.Event()
            started.put((runnel.Client(*args, **kwargs), stop))
            has_started = True
            await stop.wait()
            # The threads that wait for messages learn here that the client has been closed.
            if waiting := asyncio.all_tasks() - {asyncio.current_task()}:
                await asyncio.wait(waiting, timeout=1)

        def run() -> None:
            try:
                asyncio.run(serve())
            except BaseException as error:
                if has_started:
                    raise
                started.put(error)

        join = start_loop_thread(run)
        outcome = started.get()
        if isinstance(outcome, BaseException):
            join()
            raise outcome
        client, stop = outcome
        if is_on(client._engine.loop):
            client.abort()
            stop.set()
            raise RuntimeError(
                "threads have been patched, as by eventlet; this client needs real ones, or gevent"
            )
        super().__init__(client)
        self._owned = (join, stop)

    send = _waits(runnel.Client.send)
    writer = _wraps(runnel.Client.writer, Writer)
    room = _waits(runnel.Client.room)
    append = _waits(runnel.Client.append)
    close_channel = _waits(runnel.Client.close_channel)
    attach = _wraps(runnel.Client.attach, Hold)
    lease = _wraps(runnel.Client.lease, Lease)
    leased = _wraps(runnel.Client.leased, Lease)
    join = _wraps(runnel.Client.join, Pool)
    suspend = _waits(runnel.Client.suspend)
    resume = _waits(runnel.Client.resume)
    skip = _waits(runnel.Client.skip)
    read = _waits(runnel.Client.read)
    replay = _iterates(runnel.Client.replay)
    follow = _waits(runnel.Client.follow)
    tail = _iterates(runnel.Client.tail)
    inspect = _waits(runnel.Client.inspect)
    delete = _waits(runnel.Client.delete)
    channels = _iterates(runnel.Client.channels)
    locate = _forwards(runnel.Client.locate)
    stats = _forwards(runnel.Client.stats)
    ready = _waits(runnel.Client.ready)

    @property
    def admin(self) -> Admin:
        return Admin(self._inner.admin)

    def close(self) -> None:
        """Refuses new calls, detaches every hold, waits up to the timeout for calls, and disconnects."""
        self._end(self._inner.close)

    def abort(self) -> None:
        """Disconnects at once, as a crash would. Nothing is detached, and calls end with `CLOSED`."""
        self._end(self._inner.abort)

    def __enter__(self) -> Client:
        try:
            self.ready()
        except BaseException:
            self.abort()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _end(self, end: Callable[[], object]) -> None:
        # The only errors here say that the client has ended already.
        with contextlib.suppress(runnel.Error):
            self._run(end)
        engine = self._inner._engine
        if self._owned is not None and not engine.is_inherited():
            join, stop = self._owned
            with contextlib.suppress(RuntimeError):
                engine.loop.call_soon_threadsafe(stop.set)
            join()


@overload
def wrap(inner: runnel.Client) -> Client: ...
@overload
def wrap(inner: runnel.Loan) -> Loan: ...
@overload
def wrap(inner: runnel.Hold) -> Hold: ...
def wrap(inner: runnel.Client | runnel.Hold) -> Client | Hold:
    """Gives another thread a blocking view of a client, hold or loan that an asyncio application has."""
    if isinstance(inner, runnel.Client):
        client = Client.__new__(Client)
        _Wrapper.__init__(client, inner)
        return client
    return Loan(inner) if isinstance(inner, runnel.Loan) else Hold(inner)
