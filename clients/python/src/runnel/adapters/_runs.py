"""Keeps the steps and replies of one run of an agent from passing to another run in the same turn.

A run is known by its name, as a step is. Nothing else says which run a later attempt has skipped.
"""

from __future__ import annotations

import hashlib

from .. import _limits as limits
from ..turns import Part, Turn
from ..turns._attempt import _enclosing_steps
from ..turns._link import encode
from ._messages import Messages

# The name that finds the steps of a turn's first run, if an earlier release has stored them without a name.
DEFAULT_NAME = "default"


class Run:
    """One call of an adapter's `run`. Its numbered steps are named for `kind`.

    It retries an earlier run of its name, if that one or a step around it has raised.
    """

    def __init__(self, turn: Turn, kind: str, name: str) -> None:
        limits.text("a run's name", name, 1)
        self._turn, self._kind, self._results = turn, kind, 0
        self._enclosing_steps = _enclosing_steps.get()
        self._has_raised = False
        # The steps and the waits that began while it ran, once it has ended.
        self._begun: tuple[set[str], set[str]] = set(), set()
        self.prefix = self._prefix_for(name)
        # The handler may have passed another run's last text on, and this run's first must not run into it.
        last = turn._attempt and turn._attempt.last_text
        earlier = (run.messages for run in turn._runs.values())
        self.messages: Messages = Messages(next((it for it in earlier if it.ends_with(last)), None))
        if namesake := turn._runs.get(name):
            namesake._hand_over(name)
        self._steps_before, self._waits_before = set(turn._begun), set(turn._waits)
        turn._runs[name] = self

    def __enter__(self) -> Run:
        return self

    def __exit__(self, error: type[BaseException] | None, *_: object) -> None:
        self._has_raised = error not in (None, GeneratorExit)
        self._begun = set(self._turn._begun) - self._steps_before, set(self._turn._waits) - self._waits_before

    def step_name(self, number: int) -> str:
        return f"{self._kind}-{self.prefix}{number}"

    async def conceal(self, part: Part) -> Part:
        """Leaves a part's `result` to a step, so that handlers see it and readers do not."""
        if "result" not in part:
            return part
        turn, result = self._turn, part["result"]
        while True:
            # An earlier attempt may have had other results, or these in another order.
            self._results += 1
            name = f"result-{self.prefix}{self._results}"
            if name not in turn._begun and encode(turn.steps.get(name, result)) == encode(result):
                await turn.step(name, lambda: result)
                return {**part, "result_step": name}

    def _prefix_for(self, name: str) -> str:
        """Earlier releases numbered the runs without a name, within the steps that they were inside of."""
        turn, prefix = self._turn, _prefix_of(name)
        scope = [step for step, ended in turn._begun.items() if ended in self._enclosing_steps]
        unnamed = _prefix_of([*scope, 1]) if scope else "", _prefix_of([*scope, 2])
        first, second, own = (f"{self._kind}-{it}1" in turn.steps for it in (*unnamed, prefix))
        if own:
            return prefix
        if first and name == DEFAULT_NAME:
            return unnamed[0]
        if second or (first and DEFAULT_NAME not in turn._runs):
            raise ValueError(
                f"the turn has steps of a run without a name, whose tools the run {name!r} might repeat; "
                f"the name {DEFAULT_NAME!r} continues the first such run"
            )
        return prefix

    def _hand_over(self, name: str) -> None:
        """Lets a retry be given what this run has stored, as in a new attempt."""
        turn, (steps, waits) = self._turn, self._begun
        if not self._has_raised and set(self._enclosing_steps) <= set(turn._begun.values()):
            raise ValueError(f"the turn has a run named {name!r} already; give each its own name")
        for step in steps.intersection(turn.steps):
            turn._begun.pop(step, None)
        for wait in waits.intersection(turn.replies):
            turn._waits.pop(wait, None)


def _prefix_of(identity: object) -> str:
    return f"{hashlib.sha256(encode(identity)).hexdigest()[:16]}-"
