"""Keeps the steps and replies of one run of an agent from passing to another run in the same turn.

A run without a name is known by its order, within the step that it is inside of. A later attempt may skip a
run, though. If a wait lies between that one and the next, the waits that each has followed tell them apart.
Wherever else the order may differ in a later attempt, a run must have a name before it uses stored steps.
So must one whose handler has found a step or a reply that it lacked before the stored run.
"""

from __future__ import annotations

import hashlib
from collections.abc import Awaitable, Callable
from datetime import datetime
from typing import Any

from .._limits import Duration
from ..turns import Part, Turn
from ..turns._link import encode
from ..turns._lookups import lookups_in

# In the result of a run's first step: the handler's waits that came before the run.
AFTER = "after_waits"
# In the step that says that a run has ended: what the handler had looked for in vain before the run.
LACKED_STEPS, LACKED_REPLIES = "lacked_steps", "lacked_replies"
REQUEST = "request"


class Run:
    """One call of an adapter's `run`. Its numbered steps are named for `kind`, and hold objects.

    It retries a run that has raised if it has that one's name. `request` is a digest of the agent and
    its input, if the adapter can tell agents apart.
    """

    def __init__(self, turn: Turn, kind: str, name: str | None, request: str | None = None) -> None:
        self._turn, self._kind, self._name, self._request = turn, kind, name, request
        self._scope = turn._enclosing_names()
        # A step that is tried again has the same name, but another of these.
        self._scope_ends = [turn._begun[step] for step in self._scope]
        self._waits: set[str] = set()
        self._after: set[str] = set(turn._waits).difference(*(run._waits for run in turn._runs))
        # The steps that the attempt had begun when this run ended.
        self._begun_at_end: set[str] | None = None
        # If it has raised, the steps and the waits that began while it ran.
        self._to_repeat: tuple[set[str], set[str]] | None = None
        self._number: int = 0
        self._results: int = 0
        self._unstored: Callable[[], Awaitable[None]] | None = None
        self._needs_name: bool = False
        self._lacked = {
            LACKED_STEPS: sorted(_lacked_in(turn.steps).difference(turn._begun)),
            LACKED_REPLIES: sorted(_lacked_in(turn.replies)),
        }
        self.prefix: str
        if failed := self._retried():
            self._take_over(failed)
        else:
            self.prefix = self._next_prefix() if name is None else _prefix_of(name)
        if self.step_name(1) in turn._steps:
            self.mark()
        self._steps_before, self._waits_before = set(turn._begun), set(turn._waits)
        turn._runs.append(self)

    async def __aenter__(self) -> Run:
        return self

    async def __aexit__(self, error: type[BaseException] | None, *_: object) -> None:
        turn = self._turn
        if error is None:
            await self._store_end()
            self._begun_at_end = set(turn._begun)
        elif error is not GeneratorExit:
            self._to_repeat = set(turn._begun) - self._steps_before, set(turn._waits) - self._waits_before

    def step_name(self, number: int) -> str:
        return f"{self._kind}-{self.prefix}{number}"

    def mark(self) -> dict[str, Any]:
        """The fields to store with each numbered step."""
        if self._needs_name:
            raise ValueError(
                "a later attempt could take this run for another of the turn; give each a `name`"
            )
        return {AFTER: sorted(self._after)}

    async def wait(self, name: str, prompt: Any, timeout: Duration | datetime) -> Any:
        self._waits.add(name)
        return await self._turn.wait(name, prompt, timeout=timeout)

    async def conceal(self, part: Part) -> Part:
        """Leaves a tool's result to a step, so that handlers see it and readers do not."""
        if part["type"] != "tool_result":
            return part
        turn, result = self._turn, part["result"]
        while True:
            # An earlier attempt may have had other results, or these in another order.
            self._results += 1
            name = f"result-{self.prefix}{self._results}"
            if name not in turn._begun and encode(turn._steps.get(name, result)) == encode(result):
                await turn.step(name, lambda: result)
                return {**part, "result_step": name}

    async def store_last(self, store: Callable[[], Awaitable[None]]) -> None:
        """Has its last step stored. If that would make the next run need a name, it waits for a wait."""
        if self._name is not None or self.step_name(1) in self._turn._steps:
            await store()
        else:
            self._unstored = store

    async def before_wait(self, name: str) -> None:
        """After a wait of the handler's own, even a run that it has left unfinished may be skipped."""
        if store := self._unstored:
            # Going on without it would repeat the run after the reply, with another answer.
            for run in self._turn._runs:
                run.mark()
            self._unstored = None
            await store()
        if not any(name in run._waits for run in self._turn._runs):
            await self._store_end()

    async def _store_end(self) -> None:
        turn, name = self._turn, f"{self._kind}-{self.prefix}ended"
        if self._number and self.step_name(1) in turn._steps and name not in turn._begun:
            await turn.step(name, lambda: {**self._lacked, REQUEST: self._request})

    def _siblings(self) -> list[Run]:
        return [run for run in self._turn._runs if run._scope == self._scope]

    def _retried(self) -> Run | None:
        failed = (run for run in self._turn._runs if run._to_repeat and run._kind == self._kind)
        return next((run for run in failed if self._name is not None and run._name == self._name), None)

    def _take_over(self, failed: Run) -> None:
        """Lets this run be given what the failed one has stored, as in a new attempt."""
        assert failed._to_repeat
        turn, (steps, waits) = self._turn, failed._to_repeat
        self.prefix, self._number = failed.prefix, failed._number
        self._after, self._needs_name = failed._after, failed._needs_name
        turn._runs.remove(failed)
        for step in steps.intersection(turn._steps):
            turn._begun.pop(step, None)
        for wait in waits.intersection(turn._replies):
            turn._waits.pop(wait, None)

    def _next_prefix(self) -> str:
        steps, earlier = self._turn._steps, self._siblings()
        if earlier:
            last, begun = earlier[-1], set(self._turn._begun)
            self._number = max(run._number for run in earlier)
            follows_only_a_step = last._after == self._after and last._begun_at_end != begun
            self._needs_name = follows_only_a_step or not all(map(self._can_count, earlier))
            if last._number and last.step_name(1) in steps:
                self.mark()
        # a6452b6b stored a turn's first run without a prefix or a mark, wherever that was.
        is_first = not any(run._number for run in self._turn._runs)
        if is_first and AFTER not in steps.get(f"{self._kind}-1", [AFTER]):
            self._number = 1
            return ""
        while True:
            self._number += 1
            place = [*self._scope, self._number]
            prefix = "" if place == [1] else _prefix_of(place)
            stored = steps.get(f"{self._kind}-{prefix}1", {})
            end = steps.get(f"{self._kind}-{prefix}ended")
            if end is None or self._after.issubset(stored.get(AFTER, self._after)):
                self._needs_name |= end is not None and self._may_have_skipped(end)
                return prefix

    def _may_have_skipped(self, end: dict[str, Any]) -> bool:
        """Whether the handler has since found something that it lacked before the run with this end."""
        if self._request is not None and self._request == end.get(REQUEST):
            return False
        sources = {LACKED_STEPS: self._turn.steps, LACKED_REPLIES: self._turn.replies}
        return any(lookups_in(sources[kind]).get(name) for kind in sources for name in end.get(kind, []))

    def _can_count(self, earlier: Run) -> bool:
        """Whether a run has no name, and has ended with no failure that a later attempt may be spared."""
        has_ended = earlier._begun_at_end is not None
        return earlier._name is None and has_ended and earlier._scope_ends == self._scope_ends


def _prefix_of(identity: object) -> str:
    return f"{hashlib.sha256(encode(identity)).hexdigest()[:16]}-"


def _lacked_in(entries: dict[str, Any]) -> set[str]:
    return {name for name, was_there in lookups_in(entries).items() if not was_there}
