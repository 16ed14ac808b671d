"""Carries a LangGraph graph's state from one answer's thread to the next.

AG-UI's `state` can't do that. It has only the keys of the graph's output schema, as JSON, and it goes back in
through the input schema and the reducers. So a turn names its checkpoint, and the next begins with a copy.
"""

from __future__ import annotations

import contextlib
from collections.abc import AsyncGenerator
from typing import Any

from ag_ui.core import BaseEvent, RunAgentInput, StateSnapshotEvent

from ..turns._attempt import log
from ._ag_ui_state import MESSAGES, Json


class Graph:
    """The graph of a `LangGraphAgent`. A checkpoint is named as in LangGraph's `configurable`."""

    def __init__(self, agent: Any) -> None:
        self._run, self._graph, self._config = agent, agent.__self__.graph, agent.__self__.config or {}

    @classmethod
    def behind(cls, agent: Any) -> Graph | None:
        kinds = type(getattr(agent, "__self__", None)).__mro__
        return cls(agent) if any(it.__module__ == "ag_ui_langgraph.agent" for it in kinds) else None

    async def run(self, input: RunAgentInput, earlier: Json | None) -> AsyncGenerator[BaseEvent, None]:
        """Runs the agent in a new thread that has the state of `earlier`, and none of its messages."""
        known: Json = {}
        if earlier and await self._copy(earlier, input.thread_id):
            known, input.state = input.state or {}, None
        async with contextlib.aclosing(self._run(input)) as events:
            async for event in events:
                # Before the run's end, a snapshot has only what the input and the nodes have given.
                if isinstance(event, StateSnapshotEvent):
                    event.snapshot = known | event.snapshot
                yield event

    async def last_checkpoint(self, thread: str) -> Json:
        state = await self._graph.aget_state(self._config_of({"thread_id": thread}))
        return {"thread_id": thread, "checkpoint_id": state.config["configurable"].get("checkpoint_id")}

    async def _copy(self, checkpoint: Json, thread: str) -> bool:
        saver, source = self._graph.checkpointer, self._config_of(checkpoint)
        if (saved := await saver.aget_tuple(source)) is None:
            if "checkpoint_id" in checkpoint:
                log.warning("LangGraph has lost the checkpoint %s, and the graph's private state", checkpoint)
            return False
        state = await self._graph.aget_state(source)
        values = {key: value for key, value in state.values.items() if key != MESSAGES}
        versions = dict.fromkeys(values, saver.get_next_version(None, None))
        # It has none of the channels that start nodes, so a stopped run does not go on.
        copy = saved.checkpoint | {
            "channel_values": values,
            "channel_versions": versions,
            "versions_seen": {},
            "updated_channels": None,
        }
        metadata = {"source": "fork", "step": -1, "parents": {}}
        await saver.aput(self._config_of({"thread_id": thread}), copy, metadata, versions)
        return True

    def _config_of(self, checkpoint: Json) -> Json:
        own = self._config.get("configurable", {})
        return {**self._config, "configurable": {"checkpoint_ns": "", **own, **checkpoint}}
