"""Tells from the `RAW` events of a graph in another process which messages a resume writes again.

A node that has begun and not ended at an interrupt runs again. One that has ended inside such a node does so
only if its subgraph has no checkpoints, and that shows only when it begins again (journal 3722).
"""

from __future__ import annotations

import json

from ag_ui.core import (
    BaseEvent,
    MessagesSnapshotEvent,
    RawEvent,
    ReasoningMessageStartEvent,
    RunFinishedEvent,
    TextMessageStartEvent,
    ToolCallStartEvent,
)

from ._ag_ui_state import Json


def message_begun_by(event: BaseEvent) -> str | None:
    if isinstance(event, TextMessageStartEvent | ReasoningMessageStartEvent):
        return event.message_id
    return event.parent_message_id if isinstance(event, ToolCallStartEvent) else None


class RemoteTasks:
    """A task's path is its `langgraph_checkpoint_ns`. Its place is the same when it runs with a new id."""

    def __init__(self) -> None:
        self._latest = ""
        # The place of each task that has begun, by its path.
        self._places: dict[str, str] = {}
        self.begun: set[str] = set()
        # LangChain's run for each task that has not ended, by the task's path.
        self._open: dict[str, str] = {}
        self._step = 0
        # The path of the task that has written each message, unless the graph's state has that.
        self._writers: dict[str, str] = {}
        self._is_interrupted = False

    def take(self, event: BaseEvent) -> None:
        match event:
            case RawEvent(event={"metadata": {"langgraph_checkpoint_ns": str(path)} as metadata} as raw):
                self._latest = path
                if raw.get("event") == "on_chain_start" and path not in self._open:
                    if any(it.startswith("graph:step:") for it in raw.get("tags") or ()):
                        self._begin(path, metadata, raw["run_id"])
                elif raw.get("event") == "on_chain_end" and self._open.get(path) == raw.get("run_id"):
                    self._open.pop(path, None)
            case MessagesSnapshotEvent():
                for message in event.messages:
                    self._writers.pop(message.id, None)
            case RunFinishedEvent():
                self._is_interrupted = bool(getattr(event.outcome, "interrupts", None))
            case _ if id := message_begun_by(event):
                self._writers[id] = self._latest

    def unfinished(self) -> set[str]:
        """The ids of the messages whose tasks have not ended, or are inside one that has not."""
        return {id for id, path in self._writers.items() if path.partition("|")[0] in self._open}

    def end(self) -> Json:
        """A resume `repeats` some messages, and `may_repeat` others: if a task begins in their places."""
        repeats, places = [], {}
        for id in sorted(self.unfinished()) if self._is_interrupted else ():
            names = self._writers[id].split("|")
            paths = ("|".join(names[:count]) for count in range(1, len(names) + 1))
            if ended := [it for it in paths if it in self._places and it not in self._open]:
                places[id] = self._places[ended[0]]
            else:
                repeats.append(id)
        ending = {"repeats": repeats, "may_repeat": places, "is_remote_graph": bool(self._places)}
        return {name: it for name, it in ending.items() if it}

    def _begin(self, path: str, metadata: Json, run: str) -> None:
        step = metadata.get("langgraph_step", 0)
        if "|" not in path and step != self._step:
            # A node that hands over with `Command.PARENT` has no event for its end.
            self._step, self._open = step, {}
        self._open[path] = run
        self._places[path] = json.dumps([path.rpartition(":")[0], step, metadata.get("langgraph_path")])
        self.begun.add(self._places[path])
