"""Lets the nodes that run beside a failing one end, so that their results are stored.

LangGraph would cancel them at once. They would then run again after a postponement, and a tool that has had
its effect would be missing from a failed turn.
"""

from __future__ import annotations

import asyncio
from typing import Any
from uuid import UUID

from langchain_core.callbacks import BaseCallbackHandler
from langgraph.errors import GraphBubbleUp


class Siblings(BaseCallbackHandler):
    """A graph that is called in a thread waits for its nodes by itself."""

    run_inline = raise_error = True

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        # Each node's graph and step, and what is set once the node has failed or returned to that graph.
        self._nodes: dict[UUID, tuple[object, asyncio.Event]] = {}

    def on_chain_start(self, *_: Any, run_id: UUID, parent_run_id: UUID | None = None, **more: Any) -> None:
        is_node = any(tag.startswith("graph:step:") for tag in more.get("tags") or ())
        if is_node and asyncio._get_running_loop() is self._loop and (task := asyncio.current_task()):
            step = parent_run_id, more["metadata"]["langgraph_step"]
            self._nodes[run_id] = step, (ended := asyncio.Event())
            task.add_done_callback(lambda _: ended.set())

    async def on_chain_error(self, error: BaseException, *, run_id: UUID, **_: Any) -> None:
        if run_id not in self._nodes:
            return
        step, own = self._nodes[run_id]
        own.set()
        if isinstance(error, Exception) and not isinstance(error, GraphBubbleUp):
            while running := [it for of, it in self._nodes.values() if of == step and not it.is_set()]:
                await running[0].wait()
