"""Runs a handler for the core, and passes on what it yields and asks for."""

from __future__ import annotations

import asyncio
import contextvars
import inspect
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from typing import Any

from .. import _limits as limits
from .. import _records as records
from . import _tracing as tracing
from ._link import Link, encode
from ._states import Part, TurnState, decode, with_parts

log = logging.getLogger("runnel")

DEFAULT_WAIT = timedelta(days=7)
_QUIET_ROUNDS = 32
# The ends of the steps that the running code is inside of.
_enclosing_steps: contextvars.ContextVar[tuple[asyncio.Event, ...]] = contextvars.ContextVar(
    "steps", default=()
)


class Postpone(Exception):
    """A handler raises this to be called again after so many seconds, or at a time.

    The conversation's later turns wait too. No worker is kept busy, and other conversations go on.
    """

    def __init__(self, end: limits.Duration | datetime) -> None:
        super().__init__(end)
        self.until_ms, self._due = _moment_of(end), _due_of(end)


class Fail(Exception):
    """A handler raises this to fail its turn with a reason that readers are shown."""

    def __init__(self, message: str, code: str = "failed") -> None:
        super().__init__(message, code)
        self.message, self.code = message, code


class Restart(BaseException):
    """An adapter raises this to take back what it has yielded. The next attempt begins at once.

    It is no `Exception`, so that a handler's own `except` does not take it for a failure.
    """


def _moment_of(end: limits.Duration | datetime) -> int:
    moment = limits.moment(end) if isinstance(end, datetime) else int(time.time() * 1000) + limits.millis(end)
    if moment >= limits.NUMBER_LIMIT:
        raise ValueError("a turn cannot be postponed, or wait, for ever")
    return moment


def _due_of(end: limits.Duration | datetime) -> dict[str, int]:
    """The core counts a span from the cluster's time, since this machine's clock may be wrong."""
    moment = _moment_of(end)
    return {"at": moment} if isinstance(end, datetime) else {"after": limits.millis(end)}


@dataclass(slots=True)
class Turn:
    """What a handler is asked to answer."""

    conversation: str
    id: str
    # The message, which is any JSON value, and the headers that it was sent with.
    content: Any
    headers: dict[str, str]
    # The turn's parent, that one's parent and so on, oldest first. All of them have finished.
    history: list[TurnState]
    # 1 the first time, and one more after each takeover, postponement or wait.
    attempt: int
    # What earlier attempts wrote. It is discarded at the first `yield`, unless `resume` has been called.
    text_so_far: str
    # How many earlier attempts the broker has counted as failed, mostly because their servers died or froze.
    failures: int = 0
    parts_so_far: list[Part] = field(default_factory=list)
    # The stored results of steps, and the replies to waits, by their names.
    steps: dict[str, Any] = field(default_factory=dict)
    replies: dict[str, Any] = field(default_factory=dict)
    _key: str = field(default="", repr=False)
    # A turn that a test has made has none.
    _attempt: Attempt | None = field(default=None, repr=False)
    _parent: str | None = field(default=None, repr=False)
    # The steps that this attempt has begun, each with what is set when it has ended.
    _begun: dict[str, asyncio.Event] = field(default_factory=dict, init=False, repr=False)
    # The results on their way. Cancelling a step does not call one back, so a repeat of the step awaits it.
    _storing: dict[str, tuple[asyncio.Future[None], Any]] = field(
        default_factory=dict, init=False, repr=False
    )
    # The runs of agents that adapters have begun, by their names.
    _runs: dict[str, Any] = field(default_factory=dict, init=False, repr=False)
    # The waits that it has begun, each with the ends of the steps that it is inside of.
    _waits: dict[str, tuple[asyncio.Event, ...]] = field(default_factory=dict, init=False, repr=False)

    def resume(self) -> str:
        """Keeps the answer so far, and returns its text. Call it before any `yield`."""
        if self._attempt:
            self._attempt.tell("resume")
        return self.text_so_far

    def add_usage(self, **amounts: float) -> None:
        """Adds to the turn's `usage`, which sums all attempts, as in `add_usage(output_tokens=12)`."""
        if any(type(amount) not in (int, float) for amount in amounts.values()):
            raise TypeError("usage must be numbers")
        if self._attempt:
            self._attempt.tell({"usage": amounts})

    def key(self, name: str) -> str:
        """A key for idempotency, which is the same in all attempts and differs for each turn and name."""
        return f"{self._key}-{name}"

    async def step(self, name: str, function: Callable[[], Any]) -> Any:
        """Calls the function and stores its result, unless an earlier attempt has. Gives that result.

        The function may be async, and must give a JSON value. It runs again if its attempt ends before the
        result is stored, so pass `key(name)` to whatever must happen once. An exception is not stored.
        """
        limits.text("a step's name", name, 1)
        if name in self._begun:
            raise ValueError(f"the turn has a step named {name!r} already; give each its own name")
        ended = self._begun[name] = asyncio.Event()
        inside = _enclosing_steps.set((*_enclosing_steps.get(), ended))
        try:
            if name not in self.steps and name not in self._storing:
                await self._ask({"begin_step": name})
                result = await value if inspect.isawaitable(value := function()) else value
                storing = asyncio.ensure_future(self._ask({"end_step": {"name": name, "result": result}}))
                # Nobody awaits it any more if the attempt ends first.
                storing.add_done_callback(lambda ended: ended.cancelled() or ended.exception())
                # Every attempt gets the same, such as a list for a tuple, even if the original changes now.
                self._storing[name] = storing, decode(encode(result).decode())
            if name not in self.steps:
                await asyncio.shield(self._storing[name][0])
                self.steps[name] = self._storing.pop(name)[1]
            return self.steps[name]
        except BaseException as error:
            if isinstance(error, Exception):
                self._storing.pop(name, None)
            del self._begun[name]
            self._waits = {wait: steps for wait, steps in self._waits.items() if ended not in steps}
            raise
        finally:
            _enclosing_steps.reset(inside)
            ended.set()

    async def wait(
        self, name: str, prompt: Any = None, *, timeout: limits.Duration | datetime = DEFAULT_WAIT
    ) -> Any:
        """Gives a person's reply, or None after the timeout. Readers are shown the name and the prompt.

        If there is none yet, this attempt is cancelled once its other steps have ended. The handler is then
        called again from its beginning, on any server, and this call returns at once.

        Each wait needs its own name, so that no reply passes for the answer to a second question.
        """
        if name in self._waits:
            raise ValueError(f"the turn has a wait named {name!r} already; give each its own name")
        self._waits[name] = _enclosing_steps.get()
        if name not in self.replies:
            note = {"wait": {"wait": {"name": name, "prompt": prompt}, "until": _due_of(timeout)}}
            if self._attempt is None:
                raise LookupError(f"this turn was made without a reply named {name!r}")
            for own in _enclosing_steps.get():
                own.set()
            # Code beside the wait needs a round of the event loop for each task on the way to its next step.
            quiet_rounds = 0
            while quiet_rounds < _QUIET_ROUNDS:
                await asyncio.sleep(0)
                quiet_rounds = quiet_rounds + 1 if all(map(asyncio.Event.is_set, self._begun.values())) else 0
                await self._await_steps()
            await self._ask(note)
            await asyncio.Event().wait()
        return self.replies[name]

    async def _await_steps(self) -> None:
        while running := [ended for ended in self._begun.values() if not ended.is_set()]:
            await running[0].wait()

    def _ask(self, note: object) -> Awaitable[None]:
        return self._attempt.note(note) if self._attempt else asyncio.sleep(0)


Handler = Callable[[Turn], AsyncIterator[str | Part]]


class Attempt:
    def __init__(self, link: Link, number: int, handler: Handler, described: str) -> None:
        self._link, self._number = link, number
        # Whether the core waits for the next chunk. Otherwise it will come for it.
        self.is_idle = True
        self._is_cancelled = False
        # The latest chunk that has text.
        self.last_text: str | Part | None = None
        link.engine.attempts[number] = self
        self.task = link.engine.loop.create_task(self._run(handler, described))
        # Not in the task, which may be cancelled before it starts.
        self.task.add_done_callback(self._report_end)

    def cancel(self) -> None:
        if not self._is_cancelled:
            self._is_cancelled = True
            self.task.cancel()

    def note(self, note: object) -> asyncio.Future[None]:
        return self._link.ask("attempt", attempt=self._number, note=note)

    def tell(self, note: object) -> None:
        """For a note that is refused only once the attempt has ended."""
        self.note(note).add_done_callback(asyncio.Future.exception)

    async def _run(self, handler: Handler, described: str) -> dict[str, object] | None:
        # An eager task would otherwise run the handler in the middle of a batch of events.
        await asyncio.sleep(0)
        turn = self._turn_of(decode(described))
        del described
        self.task.set_name(f"turn of {turn.conversation}")
        try:
            with tracing.continuing(turn.headers):
                await self._pass_on(handler(turn))
            return {"status": "completed"}
        except Postpone as postponement:
            return {"status": "postponed", "until": postponement._due}
        except Restart:
            return {"status": "postponed", "until": _due_of(0)}
        except Fail as failure:
            return _failed(failure.code, failure.message)
        except Exception:
            log.exception("the handler of the conversation %r failed", turn.conversation)
            return None

    async def _pass_on(self, chunks: AsyncIterator[str | Part]) -> None:
        engine, number = self._link.engine, self._number
        try:
            async for chunk in chunks:
                if self._is_cancelled:
                    return
                if not isinstance(chunk, dict) or "text" in chunk:
                    self.last_text = chunk
                is_urgent, self.is_idle = self.is_idle, False
                engine.queue(records.chunk(number, encode(chunk)), is_urgent)
        finally:
            if close := getattr(chunks, "aclose", None):
                await close()

    def _report_end(self, task: asyncio.Task[dict[str, object] | None]) -> None:
        del self._link.engine.attempts[self._number]
        ending = None if task.cancelled() or task.exception() else task.result()
        self.tell({"done": ending or _failed("handler_error", "the handler has failed")})

    def _turn_of(self, described: Any) -> Turn:
        state = with_parts(described["turn"])
        return Turn(
            conversation=described["conversation"],
            id=state["id"],
            content=state["content"],
            headers=described["headers"],
            history=[*map(with_parts, described["history"])],
            attempt=state["attempt"],
            text_so_far=state["text"],
            failures=described["failures"],
            parts_so_far=state["parts"],
            steps=described["steps"],
            replies=state["replies"],
            _key=described["key"],
            _attempt=self,
            _parent=state["parent"],
        )


def _failed(code: object, message: object) -> dict[str, object]:
    code, message = (str(each).encode(errors="replace").decode() for each in (code, message))
    return {"status": "failed", "error": {"code": code, "message": message}}
