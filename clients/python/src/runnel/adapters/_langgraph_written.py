"""Says which of the messages that a graph's nodes have written are its answer, and which may be shown yet.

An answer can only grow, and any later node may be a guardrail. So what a private model has written waits
until the graph waits or ends, and a subgraph's other texts until the graph has kept them. A message with
calls must be shown before they run, so it waits only for the `after_model` hooks of its agent.
"""

from __future__ import annotations

from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from langchain_core.messages import AIMessage, BaseMessage, RemoveMessage, ToolMessage, convert_to_messages
from langgraph.graph.message import REMOVE_ALL_MESSAGES
from langgraph.types import Overwrite

from ..turns import Part
from ._langgraph_values import is_same

# LangChain names a middleware's nodes so. Their models write summaries and verdicts.
HOOKS = (".before_agent", ".before_model", ".after_model", ".after_agent")


@dataclass(frozen=True)
class Task:
    """A task whose messages readers are to see."""

    id: str
    namespace: str
    # The ids of the tasks that it is inside of, outermost first.
    within: list[str]
    has_private_model: bool
    # Whether its texts wait until the outermost graph has kept them.
    writes_drafts: bool
    # The names of its graph's nodes.
    nodes: Collection[str]


@dataclass
class Entry:
    task: Task
    message: BaseMessage
    # Whether a hook that follows has yet to pass it.
    awaits_hooks: bool
    # Whether it waits until the graph waits or ends.
    is_held: bool
    # Whether it waits until the outermost graph has kept it, or has done so.
    is_draft: bool = False
    was_draft: bool = False
    is_removed: bool = False
    # The answer's parts for it, and the message that they were made of.
    parts: tuple[BaseMessage, list[Part]] | None = None

    @property
    def calls(self) -> list[Any]:
        return self.message.tool_calls if isinstance(self.message, AIMessage) else []


class Written:
    def __init__(self, earlier_ids: Collection[str | None]) -> None:
        self._earlier_ids = earlier_ids
        # By the ids of the tasks that have finished, in that order.
        self._entries: dict[str, list[Entry]] = {}

    def take(self, task: Task, values: list[Any]) -> None:
        """Takes a task's writes to `messages`."""
        messages = convert_to_messages(items_in(values))
        clears = any(isinstance(it, Overwrite) for it in values)
        clears |= any(isinstance(it, RemoveMessage) and it.id == REMOVE_ALL_MESSAGES for it in messages)
        removed = {it.id for it in messages if isinstance(it, RemoveMessage)}
        self._entries.pop(task.id, None)
        for entry in (it for it in self._all() if it.task.namespace == task.namespace):
            entry.is_removed |= clears or entry.message.id in removed
        # A node may pass on what another has written, as a subgraph's does.
        known: dict[str | None, Entry] = {it.message.id: it for it in self._all() if it.message.id}
        self._entries[task.id] = [
            _entry_of(task, it, known.get(it.id))
            for it in messages
            if it.id not in self._earlier_ids and not isinstance(it, RemoveMessage)
        ]

    def edit(self, old: BaseMessage, new: BaseMessage) -> None:
        for entry in self._all():
            if entry.message.id == old.id and is_same(entry.message, old):
                entry.message = new

    def pass_hooks(self, namespace: str) -> bool:
        """A graph has taken a step that no hook follows. Says whether any message has waited for that."""
        passed = [it for it in self._all() if it.awaits_hooks and it.task.namespace == namespace]
        for entry in passed:
            entry.awaits_hooks = False
        return bool(passed)

    def release(self) -> None:
        """The graph waits for a person, who is to see all that its hooks have passed."""
        for entry in self._all():
            entry.is_held &= entry.awaits_hooks
            entry.is_draft &= entry.awaits_hooks

    def settle(self, final: Sequence[BaseMessage]) -> None:
        """The graph has ended with these messages. Its reducer may have dropped or changed any."""
        entries, by_id = self.answer(), {it.id: it for it in final if it.id}
        known = {it.message.id for it in entries} | {*self._earlier_ids}
        # A message may have been given its id only by the reducer. The latest come first.
        free = [it for it in reversed(final) if not it.id or it.id not in known]
        unfound = []
        for entry in reversed(entries):
            entry.awaits_hooks = entry.is_held = entry.is_draft = False
            if found := by_id.get(entry.message.id or ""):
                entry.message, entry.is_removed = found, False
            elif not _take_alike(entry, free, lambda it: (it.type, it.content)):
                unfound.append(entry)
        for entry in unfound:
            entry.is_removed |= bool(entry.message.id) or not _take_alike(entry, free, lambda it: it.type)

    def answer(self) -> list[Entry]:
        """A call that has been made stays in it, even if a summary has taken its place in the state."""
        latest: dict[object, Entry] = {}
        for entry in self._all():
            # A node that has finished has passed on those of its subgraph's messages that count.
            if self._entries.keys().isdisjoint(entry.task.within):
                latest[entry.message.id or id(entry)] = entry
        made = {it.message.tool_call_id for it in latest.values() if isinstance(it.message, ToolMessage)}
        return [
            it
            for it in latest.values()
            if not it.is_removed
            or isinstance(it.message, ToolMessage)
            or any(call["id"] in made for call in it.calls)
        ]

    def _all(self) -> Iterator[Entry]:
        return (it for entries in self._entries.values() for it in entries)


def _take_alike(entry: Entry, free: list[BaseMessage], gist: Callable[[BaseMessage], object]) -> bool:
    index = next((at for at, it in enumerate(free) if gist(it) == gist(entry.message)), None)
    if index is None or entry.is_removed:
        return False
    entry.message = free.pop(index)
    return True


def _entry_of(task: Task, message: BaseMessage, before: Entry | None) -> Entry:
    entry = Entry(task, message, False, False)
    if isinstance(message, AIMessage):
        hooks = ".after_model" if entry.calls else (".after_model", ".after_agent")
        entry.awaits_hooks = any(it.endswith(hooks) for it in task.nodes)
        entry.is_held = not entry.calls and (before.is_held if before else task.has_private_model)
        entry.was_draft = not entry.calls and (before.was_draft if before else task.writes_drafts)
        entry.is_draft = entry.was_draft and bool(task.within) and (not before or before.is_draft)
        if before and before.task.namespace == task.namespace:
            entry.awaits_hooks &= before.awaits_hooks
    return entry


def items_in(values: list[Any]) -> list[Any]:
    values = [it.value if isinstance(it, Overwrite) else it for it in values]
    return [it for value in values for it in (value if isinstance(value, list) else [value])]
