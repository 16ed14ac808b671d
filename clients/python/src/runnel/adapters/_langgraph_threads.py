"""Carries a LangGraph graph's state from one answer's thread to the next. It knows nothing of AG-UI.

A turn names the checkpoints that its answer has ended with, and the next thread begins with copies of them:

- The graph's own is copied without `messages`, which the turns' history gives.
- A subgraph with `checkpointer=True` has a namespace of its own. Its `messages` are its memory, and stay.
  Those that it shares with the graph are exchanged for the history's, or a merge by id would double them.
"""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

Json = dict[str, Any]

MESSAGES = "messages"
# The channels that start nodes. A copy has none, so a stopped run does not go on.
_TRIGGERS = ("branch:", "join:", "__start__", "__pregel_tasks")
INTERRUPT, _RESUME = "__interrupt__", "__resume__"
# A task that has written nothing but these will run again from its beginning.
NO_OUTPUT = {INTERRUPT, _RESUME, "__error__"}


@dataclass
class Ending:
    """What a run has left in its thread."""

    # The checkpoint's id for each subgraph that has a memory, by its namespace.
    subgraphs: dict[str, str] = field(default_factory=dict)
    # Whether each task has finished, by its id.
    tasks: dict[str, bool] = field(default_factory=dict)
    # How many replies the tasks have taken.
    replies: int = 0

    def will_repeat(self, task_path: str) -> bool:
        """Takes a `langgraph_checkpoint_ns`. A task without checkpoints repeats with the one around it."""
        ids = (it.partition(":")[2] for it in reversed(task_path.split("|")))
        return not next((self.tasks[id] for id in ids if id in self.tasks), True)


class Thread:
    """`config` is LangGraph's, and names the thread."""

    def __init__(self, graph: Any, config: Json) -> None:
        self._graph, self._config = graph, config
        self._saver = config["configurable"].get("__pregel_checkpointer", graph.checkpointer)
        self._id: str = config["configurable"]["thread_id"]

    async def messages(self) -> list[Any]:
        return list((await self._graph.aget_state(self._at())).values.get(MESSAGES, []))

    async def is_interrupted(self) -> bool:
        return bool((await self._graph.aget_state(self._at())).interrupts)

    async def end(self) -> tuple[Json, Ending | None]:
        """Names the latest checkpoints, for `begin_from`. Only an interrupted run has an `Ending`."""
        state = await self._graph.aget_state(self._at())
        checkpoint = {
            "thread_id": self._id,
            "checkpoint_id": state.config["configurable"].get("checkpoint_id"),
        }
        if not state.interrupts:
            return checkpoint, None
        # A resume that is stopped will have left later ones. Any other thread stays as it is now.
        ending = await self.ending()
        asked = {"interrupts": [it.id for it in state.interrupts], "replies": ending.replies}
        return checkpoint | {"subgraphs": ending.subgraphs} | asked, ending

    async def unanswered(self, checkpoint: Json) -> set[str]:
        """Which interrupts of `end`'s checkpoint are to be given their replies. A resume may have begun."""
        waiting = {it.id for it in (await self._graph.aget_state(self._at())).interrupts}
        if "interrupts" not in checkpoint:
            return waiting
        # A task that is cut short keeps its reply, and still shows its interrupt.
        has_moved_on = (await self.ending()).replies > checkpoint["replies"]
        return set() if has_moved_on else waiting.intersection(checkpoint["interrupts"])

    async def begin_from(self, checkpoint: Json, history: Sequence[Any]) -> bool:
        """Fills this empty thread, unless the checkpoint is gone. The graph is to be given `history`."""
        source = Thread(self._graph, self._at(thread_id=checkpoint["thread_id"]))
        at = source._at(**{key: checkpoint[key] for key in checkpoint.keys() & {"checkpoint_id"}})
        if (saved := await self._saver.aget_tuple(at)) is None:
            return False
        subgraphs = (
            checkpoint["subgraphs"] if "subgraphs" in checkpoint else (await source.ending()).subgraphs
        )
        shared = await source._message_ids() if subgraphs else set()
        for namespace, id in subgraphs.items():
            original, values = await source.memory(namespace, id)
            if isinstance(values.get(MESSAGES), list):
                values[MESSAGES] = _exchanged(values[MESSAGES], shared, history)
            await self.put(namespace, original, values)
        values = (await self._graph.aget_state(at)).values
        await self.put("", saved.checkpoint, {key: it for key, it in values.items() if key != MESSAGES})
        return True

    async def ending(self) -> Ending:
        """It lists the thread, since a graph does not know the subgraphs that its tools call."""
        ending, every_namespace = Ending(), self._at()
        del every_namespace["configurable"]["checkpoint_ns"]
        found: dict[str, list[tuple[str, bool, bool]]] = {}
        async for saved in self._saver.alist(every_namespace):
            writes = saved.pending_writes or []
            finished = {task for task, channel, _ in writes if channel not in NO_OUTPUT}
            waiting = {task for task, channel, _ in writes if channel == INTERRUPT} - finished
            ending.tasks |= dict.fromkeys(finished, True) | dict.fromkeys(waiting, False)
            taken = (it for _, channel, it in writes if channel == _RESUME and isinstance(it, list))
            ending.replies += sum(map(len, taken))
            # Any other subgraph has its task's id in its namespace.
            if (namespace := saved.config["configurable"]["checkpoint_ns"]) and ":" not in namespace:
                entry = saved.checkpoint["id"], saved.metadata.get("source") == "input", bool(waiting)
                found.setdefault(namespace, []).append(entry)
        for namespace, entries in found.items():
            entries.sort()
            # As with any node, an interrupted call counts for nothing. It may have a call without a result.
            if entries[-1][2]:
                del entries[max((index for index, it in enumerate(entries) if it[1]), default=0) :]
            if entries:
                ending.subgraphs[namespace] = entries[-1][0]
        return ending

    async def memory(self, namespace: str, id: str) -> tuple[Json, Json]:
        """A subgraph's checkpoint, and its values."""
        at = self._at(checkpoint_ns=namespace, checkpoint_id=id)
        if (saved := await self._saver.aget_tuple(at)) is None:
            raise RuntimeError(f"LangGraph has lost the checkpoint {id} of the subgraph {namespace!r}")
        stored = saved.checkpoint["channel_values"]
        values = {key: value for key, value in stored.items() if not key.startswith(_TRIGGERS)}
        # Some channels store only their changes or a pointer, and it takes the subgraph to read those.
        deltas = set(saved.metadata.get("counters_since_delta_snapshot") or ())
        indirect = (deltas & saved.checkpoint["channel_versions"].keys()) - values.keys()
        indirect |= {key for key, value in values.items() if hasattr(value, "transcript_id")}
        if indirect:
            path = "|".join(it for it in namespace.split("|") if not it.isdigit())
            subgraph = dict(self._graph.get_subgraphs(recurse=True)).get(path)
            if not indirect <= set(getattr(subgraph, "channels", ())):
                raise RuntimeError(
                    f"this turn would lack {sorted(indirect)} of the subgraph {namespace!r}; "
                    "make it a node, or give those keys a plain reducer"
                )
            state = await self._graph.aget_state(at)
            values |= {key: state.values[key] for key in indirect}
        return saved.checkpoint, values

    async def _message_ids(self) -> set[str]:
        """Of every message that the graph has had in this thread, even if a summary has replaced it."""
        ids = set(map(_id_of, await self.messages()))
        async for state in self._graph.aget_state_history(self._at()):
            ids.update(map(_id_of, state.values.get(MESSAGES, [])))
        return ids - {""}

    async def put(self, namespace: str, original: Json, values: Json) -> None:
        versions = dict.fromkeys(values, self._saver.get_next_version(None, None))
        copy = original | {
            "channel_values": values,
            "channel_versions": versions,
            "versions_seen": {},
            "updated_channels": None,
        }
        metadata = {"source": "fork", "step": -1, "parents": {}}
        await self._saver.aput(self._at(checkpoint_ns=namespace), copy, metadata, versions)

    def _at(self, **place: str) -> Json:
        return {
            **self._config,
            "configurable": {**self._config["configurable"], "checkpoint_ns": "", **place},
        }


def _exchanged(messages: list[Any], shared: set[str], history: Sequence[Any]) -> list[Any]:
    """A shared message is left out if the history has nothing for it."""
    by_id, kept = {it.id: it for it in history}, set(map(_id_of, messages))
    # The last answer's messages have other ids in the history, and are the latest of their kind there.
    free: dict[object, list[Any]] = {}
    for message in history:
        if message.id not in kept:
            free.setdefault(_gist(message), []).append(message)
    exchanged = []
    for message in reversed(messages):
        if (id := _id_of(message)) not in shared:
            exchanged.append(message)
        elif id in by_id:
            exchanged.append(by_id[id])
        elif alike := free.get(_gist(message)):
            exchanged.append(alike.pop())
    return exchanged[::-1]


def _id_of(message: Any) -> str:
    return getattr(message, "id", None) or ""


def _gist(message: Any) -> object:
    calls = [it["id"] for it in getattr(message, "tool_calls", ())]
    return message.type, getattr(message, "tool_call_id", None) or (calls[0] if calls else message.text)
