"""Lets the nodes that run beside a failing one end, so that their results are stored.

LangGraph would cancel them at once. They would then run again after a postponement, and a tool that has had
its effect would be missing from a failed turn. Nothing tells a slow node from one that waits for the failed
one's work, so the wait has a limit. The turn then fails, and is not postponed.
"""

from __future__ import annotations

import asyncio
import sys
import traceback
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any
from uuid import UUID

from langchain_core.callbacks import BaseCallbackHandler
from langgraph.errors import GraphBubbleUp
from langgraph.pregel._retry import _should_retry_on, arun_with_retry
from langgraph.types import RetryPolicy

from ..turns import Turn
from ..turns._attempt import log


@dataclass
class _Try:
    # The node's graph and step.
    step: object
    # Set once the node has failed for good, or has returned to that graph. All its tries share it.
    ended: asyncio.Event
    # The turn's steps that had begun before it.
    earlier_steps: set[str]
    policies: Sequence[RetryPolicy]
    earlier_tries: int

    def is_retried(self, error: Exception) -> bool:
        policy = next((it for it in self.policies if _should_retry_on(it, error)), None)
        return policy is not None and self.earlier_tries + 1 < policy.max_attempts


class Siblings(BaseCallbackHandler):
    """A graph that is called in a thread waits for its nodes by itself."""

    run_inline = raise_error = True

    def __init__(self, turn: Turn, patience: float) -> None:
        self._turn = turn
        self._loop, self._patience = asyncio.get_running_loop(), patience
        # Whether a node has been left to be cancelled. A new attempt would repeat its effects.
        self.has_given_up = False
        self._tries: dict[UUID, _Try] = {}
        self._ends: dict[asyncio.Task[Any], asyncio.Event] = {}

    def on_chain_start(self, *_: Any, run_id: UUID, parent_run_id: UUID | None = None, **more: Any) -> None:
        is_node = any(tag.startswith("graph:step:") for tag in more.get("tags") or ())
        if is_node and asyncio._get_running_loop() is self._loop and (task := asyncio.current_task()):
            ended = self._ends.setdefault(task, asyncio.Event())
            task.add_done_callback(lambda _: ended.set())
            step = parent_run_id, more["metadata"]["langgraph_step"]
            self._tries[run_id] = _Try(step, ended, set(self._turn._begun), *_retries_of_caller())

    async def on_chain_error(self, error: BaseException, *, run_id: UUID, **_: Any) -> None:
        if (own := self._tries.get(run_id)) is None:
            return
        # A retry is given what this try has stored, as a new attempt is.
        for name in (self._turn._begun.keys() - own.earlier_steps) & self._turn.steps.keys():
            del self._turn._begun[name]
        if not isinstance(error, Exception) or isinstance(error, GraphBubbleUp):
            own.ended.set()
        # A retry must not be held, since the others may be waiting for its work.
        elif not own.is_retried(error):
            own.ended.set()
            try:
                await asyncio.wait_for(self._await_step(own.step), self._patience)
            except asyncio.TimeoutError:
                log.warning("a node has failed, and those beside it are cancelled after %g s", self._patience)
                self.has_given_up = True

    async def _await_step(self, step: object) -> None:
        while running := [it for it in self._tries.values() if it.step == step and not it.ended.is_set()]:
            await running[0].ended.wait()


def _retries_of_caller() -> tuple[Sequence[RetryPolicy], int]:
    """The starting node's policies, and how often it has failed. LangGraph tells a callback neither."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_code is arun_with_retry.__code__:
            return frame.f_locals["retry_policy"] or (), frame.f_locals["attempts"]
    return (), 0
