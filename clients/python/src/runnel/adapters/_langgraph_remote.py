"""Refuses a graph whose checkpoints are out of reach, if AG-UI's `state` can't carry what it remembers.

That is a graph in another process. LangGraph's own events, which its adapter sends as `RAW`, give it away.
"""

from __future__ import annotations

from ag_ui.core import BaseEvent, RawEvent, RunFinishedEvent, RunStartedEvent, StateSnapshotEvent

from ._ag_ui_state import MESSAGES, Json

# The history gives the first. LangChain's agents keep the others for one step or one answer.
_NO_MEMORY = {MESSAGES, "jump_to", "structured_response"}


class RemoteGraph:
    """Follows one run of any agent, which has been given `state`."""

    def __init__(self, thread: str, state: Json) -> None:
        self._thread, self._given = thread, set(state)
        self._has_own_thread = False
        # The keys that the graph's nodes have written, and those of the latest snapshot.
        self._written: set[str] = set()
        self._reported: set[str] = set()

    def check(self, event: BaseEvent) -> None:
        match event:
            case RunStartedEvent():
                self._has_own_thread = self._thread not in event.thread_id
            case _ if self._has_own_thread:
                pass
            case StateSnapshotEvent(snapshot=dict(state)):
                self._reported = set(state)
            case RawEvent(event={"metadata": {"langgraph_checkpoint_ns": str(path)}} as raw):
                # A subgraph's name is followed by its task's id, unless it has `checkpointer=True`.
                _refuse({it for it in path.split("|") if it and ":" not in it and not it.isdigit()})
                if "|" not in path:
                    self._note_writes(raw)
            case RawEvent(
                event={
                    "event": "on_chain_start",
                    "parent_ids": [],
                    "data": {"input": {"messages": _} as taken},
                }
            ):
                _refuse(self._given - taken.keys())
            case RunFinishedEvent():
                _refuse(self._written - self._reported)

    def _note_writes(self, raw: Json) -> None:
        if raw.get("event") == "on_chain_end" and len(raw.get("parent_ids", ())) == 1:
            output = raw.get("data", {}).get("output")
            for each in output if isinstance(output, list) else [output]:
                match each:
                    case {"goto": _, "update": update} | update if isinstance(update, dict):
                        self._written.update(key for key, value in update.items() if value is not None)


def _refuse(names: set[str]) -> None:
    if lost := sorted(names - _NO_MEMORY):
        raise RuntimeError(
            f"a graph in another process would forget {lost} between turns; run its LangGraphAgent in this "
            "one, or keep its memory in keys of both its input and its output schema"
        )
