"""Refuses a graph whose checkpoints are out of reach, if AG-UI's `state` can't carry what it remembers.

That is a graph in another process. LangGraph's own events, which its adapter sends as `RAW`, give it away.
Without those nothing tells a graph that has private state from one that has none (journal 3722).
"""

from __future__ import annotations

from typing import Any

from ag_ui.core import BaseEvent, RawEvent, RunFinishedEvent, RunStartedEvent, StateSnapshotEvent

from ._ag_ui_state import MESSAGES, Json

# The history gives the first. LangChain's agents keep the others for one step or one answer.
_NO_MEMORY = {MESSAGES, "jump_to", "structured_response"}
# LangGraph's adapter adds its own to these.
_ADAPTER_KEYS = {"tools", "ag-ui", "copilotkit"}
# Stands for the keys of a graph that sends no `RAW` events.
_UNKNOWN = "*"


class RemoteGraph:
    """Follows one run of any agent, which has been given `state`. The last answer has left `earlier`."""

    def __init__(self, request: Json, state: Json, earlier: Json) -> None:
        self._thread: str = request["threadId"]
        self._resumes, self._given, self._earlier = bool(request["resume"]), set(state), earlier
        # A wrapper's own thread may be the same in each turn, and then forgets nothing.
        self._has_own_thread = self._has_raw_events = False
        # What only this thread has.
        self._private: set[str] = set(earlier.get("private", ()))
        # The keys that the graph's nodes have written, and those of the latest snapshot.
        self._written: set[str] = set()
        self._reported: set[str] = set()
        # The graph's input, before its reducers have had it.
        self._input: Json = {}

    @property
    def checkpoint(self) -> Json | None:
        """Lets the next answer check that it has the same thread."""
        return {"thread_id": self._thread, "private": sorted(self._private)} if self._private else None

    def check(self, event: BaseEvent) -> None:
        match event:
            case RunStartedEvent():
                self._has_own_thread, self._thread = self._thread not in event.thread_id, event.thread_id
                if self._thread != self._earlier.get("thread_id"):
                    _refuse(self._private)
            case StateSnapshotEvent(snapshot=dict(state)):
                self._reported = set(state)
                if is_graph_state(state) and not (self._has_raw_events or self._resumes):
                    self._forgets({_UNKNOWN})
            case RawEvent(event={"metadata": {"langgraph_checkpoint_ns": str(path)}} as raw):
                self._has_raw_events = True
                # A subgraph's name is followed by its task's id, unless it has `checkpointer=True`.
                self._forgets({it for it in path.split("|") if it and ":" not in it and not it.isdigit()})
                if "|" not in path and len(raw.get("parent_ids", ())) == 1:
                    self._check_node(raw)
            case RawEvent(event={"event": "on_chain_start", "parent_ids": []} as raw):
                self._has_raw_events = True
                if isinstance(taken := raw.get("data", {}).get("input"), dict) and MESSAGES in taken:
                    self._input = taken
                    self._forgets(self._given - taken.keys())
            case RunFinishedEvent():
                self._forgets(self._written - self._reported)

    def _check_node(self, raw: Json) -> None:
        match raw:
            case {"event": "on_chain_end", "data": {"output": output}}:
                for each in output if isinstance(output, list) else [output]:
                    match each:
                        case {"goto": _, "update": update} | update if isinstance(update, dict):
                            self._written.update(key for key, value in update.items() if value is not None)
            case {
                "event": "on_chain_start",
                "metadata": {"langgraph_step": 1, "langgraph_path": ["__pregel_pull", *_]},
                "data": {"input": dict(state)},
            }:
                # A reducer takes the state for an update, and may make something else of it.
                keys = (self._given & self._input.keys() & state.keys()) - _ADAPTER_KEYS
                self._forgets({key for key in keys if not _keeps(self._input[key], state[key])})

    def _forgets(self, names: set[str]) -> None:
        if self._has_own_thread:
            self._private |= names - _NO_MEMORY
        else:
            _refuse(names)


def is_graph_state(state: Any) -> bool:
    """LangGraph's adapter puts LangChain's own messages into its snapshots."""
    messages = state.get(MESSAGES) if isinstance(state, dict) else None
    return isinstance(messages, list) and any(
        isinstance(it, dict) and it.keys() >= {"additional_kwargs", "response_metadata"} for it in messages
    )


def _keeps(given: Any, reduced: Any) -> bool:
    """A schema may add fields with defaults."""
    if isinstance(given, dict) and isinstance(reduced, dict):
        return all(_keeps(value, reduced.get(key)) for key, value in given.items())
    if isinstance(given, list) and isinstance(reduced, list):
        return len(given) == len(reduced) and all(map(_keeps, given, reduced))
    return bool(given == reduced)


def _refuse(names: set[str]) -> None:
    if _UNKNOWN in names:
        raise RuntimeError(
            "a graph in another process sends no RAW events, so it might forget state between turns unseen; "
            "give its LangGraphAgent emit_raw_events=True and pass those on, or run it in this process"
        )
    if lost := sorted(names - _NO_MEMORY):
        raise RuntimeError(
            f"a graph in another process would forget {lost} between turns; run its LangGraphAgent in this "
            "one, or keep its memory in keys of both its input and its output schema, whose reducers take "
            "a whole value"
        )
