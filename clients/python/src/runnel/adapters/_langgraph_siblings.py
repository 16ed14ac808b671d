"""Lets the nodes that run beside a failing one end, so that their results are stored.

LangGraph would cancel them at once. They would then run again after a postponement, and a tool that has had
its effect would be missing from a failed turn. Nothing tells a slow node from one that waits for the failed
one's work, so the wait has a limit. The turn then fails, and is not postponed.

A callback hears of each try's error, and not of a node's last. So the function in which LangGraph runs a
task, with its retries and its timeout, is wrapped. It acts as before outside `run` (journal 5363).
"""

from __future__ import annotations

import asyncio
import functools
from collections.abc import Awaitable
from typing import Any
from uuid import UUID

from langchain_core.callbacks import BaseCallbackHandler
from langgraph.errors import GraphBubbleUp
from langgraph.pregel import _runner
from langgraph.types import PregelExecutableTask

from ..turns import Turn
from ..turns._attempt import log
from ._langgraph_counts import Counts

# The key under which a run's `configurable` has its `Siblings`.
SIBLINGS = "__runnel_siblings"


class Siblings(BaseCallbackHandler):
    """A graph that is called in a thread waits for its nodes by itself."""

    run_inline = raise_error = True

    def __init__(self, turn: Turn, patience: float) -> None:
        self._turn, self.counts = turn, Counts()
        self.loop, self._patience = asyncio.get_running_loop(), patience
        # Whether a node has been left to be cancelled. A new attempt would repeat its effects.
        self.has_given_up = False
        # For each try of a node, the turn's steps that had begun before it.
        self._earlier_steps: dict[UUID, set[str]] = {}
        # The end of each running task, with its graph's step.
        self._running: dict[asyncio.Event, object] = {}

    def on_chain_start(self, *_: Any, run_id: UUID, **more: Any) -> None:
        is_node = any(tag.startswith("graph:step:") for tag in more.get("tags") or ())
        if is_node and asyncio._get_running_loop() is self.loop:
            self._earlier_steps[run_id] = set(self._turn._begun)

    def on_chain_error(self, error: BaseException, *, run_id: UUID, **_: Any) -> None:
        """A retry is given what this try has stored, as a new attempt is."""
        if (earlier := self._earlier_steps.pop(run_id, None)) is not None:
            for name in (self._turn._begun.keys() - earlier) & self._turn.steps.keys():
                del self._turn._begun[name]

    async def run(self, task: PregelExecutableTask, tries: Awaitable[Any]) -> Any:
        # The checkpoints that its graph and those around it are at. A node's `@task`s have the same.
        step, ended = {*task.config["configurable"]["checkpoint_map"].values()}, asyncio.Event()
        self._running[ended] = step
        try:
            try:
                result = await tries
                self.counts.note(task.id, task.writes)
                return result
            finally:
                del self._running[ended]
                ended.set()
        except Exception as error:
            # The error of a `@task` goes to its caller, and cancels nothing.
            if not isinstance(error, GraphBubbleUp) and task.path[-1] is not True:
                await self._let_end(step)
            raise

    async def _let_end(self, step: object) -> None:
        async def await_all() -> None:
            while running := [ended for ended, it in self._running.items() if it == step]:
                await running[0].wait()

        try:
            await asyncio.wait_for(await_all(), self._patience)
        except asyncio.TimeoutError:
            log.warning("a node has failed, and those beside it are cancelled after %g s", self._patience)
            self.has_given_up = True


def _wrap(original: Any) -> Any:
    @functools.wraps(original)
    async def run_task(task: PregelExecutableTask, *arguments: Any, **options: Any) -> Any:
        siblings = task.config.get("configurable", {}).get(SIBLINGS)
        tries = original(task, *arguments, **options)
        if siblings is None or siblings.loop is not asyncio.get_running_loop():
            return await tries
        return await siblings.run(task, tries)

    return run_task


vars(_runner)["arun_with_retry"] = _wrap(vars(_runner)["arun_with_retry"])
