"""Keeps the steps and replies of one run of an agent from passing to another run in the same turn.

A run without a name is known by its order, within the step that it is inside of. A later attempt may skip a
run, though. If a wait lies between that one and the next, the waits that each has followed tell them apart.
If only a step does, nothing can, so they must have names.
"""

from __future__ import annotations

import hashlib
from datetime import datetime
from typing import Any

from .._limits import Duration
from ..turns import Turn
from ..turns._link import encode

# In the result of a run's first step: the handler's waits that came before the run.
AFTER = "after_waits"


class Run:
    """One call of an adapter's `run`. Its numbered steps are named for `kind`, and hold objects."""

    def __init__(self, turn: Turn, kind: str, name: str | None) -> None:
        self._turn, self._kind, self._scope = turn, kind, turn._enclosing_names()
        self._waits: set[str] = set()
        self._after = set(turn._waits).difference(*(run._waits for run in turn._runs))
        # The steps that the attempt had begun when this run ended.
        self._begun_at_end: set[str] | None = None
        self._number, self._needs_name = 0, False
        self.prefix: str = self._next_prefix() if name is None else _prefix_of(name)
        turn._runs.append(self)

    def step_name(self, number: int) -> str:
        return f"{self._kind}-{self.prefix}{number}"

    def mark(self) -> dict[str, Any]:
        """The fields to store with each numbered step."""
        if self._needs_name:
            raise ValueError("a later attempt could take this run for the one before it; give each a `name`")
        return {AFTER: sorted(self._after)}

    async def wait(self, name: str, prompt: Any, timeout: Duration | datetime) -> Any:
        self._waits.add(name)
        return await self._turn.wait(name, prompt, timeout=timeout)

    async def end(self) -> None:
        """Only a run that has ended can be skipped."""
        if self._number and self.step_name(1) in self._turn.steps:
            await self._turn.step(f"{self._kind}-{self.prefix}ended", dict)
        self._begun_at_end = set(self._turn._begun)

    def fail(self) -> None:
        """Leaves its number to the run that retries it, since a later attempt may need no retry."""
        self._number = 0

    def _next_prefix(self) -> str:
        steps, runs = self._turn.steps, [run for run in self._turn._runs if run._number]
        if earlier := [run for run in runs if run._scope == self._scope]:
            last, begun = earlier[-1], set(self._turn._begun)
            self._number = last._number
            self._needs_name = last._after == self._after and last._begun_at_end not in (None, begun)
            if last.step_name(1) in steps:
                self.mark()
        # a6452b6b stored a turn's first run without a prefix or a mark, wherever that was.
        if not runs and AFTER not in steps.get(f"{self._kind}-1", [AFTER]):
            self._number = 1
            return ""
        while True:
            self._number += 1
            place = [*self._scope, self._number]
            prefix = "" if place == [1] else _prefix_of(place)
            stored = steps.get(f"{self._kind}-{prefix}1", {})
            has_ended = f"{self._kind}-{prefix}ended" in steps
            if not has_ended or self._after.issubset(stored.get(AFTER, self._after)):
                return prefix


def _prefix_of(identity: object) -> str:
    return f"{hashlib.sha256(encode(identity)).hexdigest()[:16]}-"
