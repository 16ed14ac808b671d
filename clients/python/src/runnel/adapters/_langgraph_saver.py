"""A LangGraph checkpointer for one run of one turn, whose log is in that turn's steps.

A task's writes are stored as soon as it ends, with the checkpoints that came before them. No later task
begins until then. A checkpoint needs no step of its own: LangGraph makes it again from the last one's writes.
"""

from __future__ import annotations

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeVar

from langgraph.checkpoint.base import WRITES_IDX_MAP, BaseCheckpointSaver, CheckpointTuple, writes_sort_key
from langgraph.checkpoint.serde.types import _TranscriptWrite

from ._langgraph_answer import Answer
from ._langgraph_counts import Counts
from ._langgraph_edits import EditingCodec
from ._langgraph_questions import RESUME, Replies
from ._langgraph_threads import INTERRUPT, MESSAGES, NO_OUTPUT
from ._langgraph_values import Codec, Packer, Tree
from ._langgraph_written import HOOKS
from ._step_log import StepLog

T = TypeVar("T")
Json = dict[str, Any]

# The id of the checkpoint that a thread begins with, which stored checkpoints name as their parent.
FIRST_CHECKPOINT = "00000000-0000-6000-8000-000000000000"


@dataclass
class _Checkpoint:
    parent: str | None = None
    # LangGraph's checkpoint without its values, and its metadata.
    head: Tree = None
    values: dict[str, Tree] = field(default_factory=dict)
    # The channel and the value of each write, by the task's path, its id and the write's index.
    writes: dict[tuple[str, str, int], tuple[str, Tree]] = field(default_factory=dict)


class _Unwritten(dict[str, int]):
    """The versions of the memory that a subgraph begins a turn with.

    In a run that resumes, LangGraph resumes each subgraph that has versions, and would return that memory as
    the answer. But it keeps no value that lacks a version.
    """

    def __bool__(self) -> bool:
        return any(self.values())

    def copy(self) -> _Unwritten:
        return _Unwritten(self)


class Saver(BaseCheckpointSaver[int]):
    """What is put before `replay` is the state that the turn begins with, and is not logged."""

    def __init__(
        self, thread: str, log: StepLog, codec: EditingCodec, answer: Answer, counts: Counts
    ) -> None:
        super().__init__()
        self._counts = counts
        self._thread, self._log, self._codec, self._answer = thread, log, codec, answer
        self._loop = asyncio.get_running_loop()
        # By namespace and id. The last is the latest: the ids' order depends on the servers' clocks.
        self.checkpoints: dict[str, dict[str, _Checkpoint]] = {}
        # The same by both, with those that are yet to be put: a task may end before that.
        self._places: defaultdict[tuple[str, str], _Checkpoint] = defaultdict(_Checkpoint)
        # The ids of the interrupts whose tasks have taken their replies, and have asked again.
        self.passed_interrupts: set[str] = set()
        # What each interrupt has asked first, by its id. That is what is shown, in every attempt.
        self.questions: dict[str, Any] = {}
        self._packer = Packer()
        self._unstored: list[Json] = []
        self._storing = asyncio.Lock()
        self._failure: BaseException | None = None
        # Is given the outermost graph's values after each of its steps. The next waits for it.
        self.after_step: Callable[[Json], Awaitable[None]] | None = None

    def replay(self) -> bool:
        """Takes in what earlier attempts have stored, and says whether there was any."""
        self._unstored.clear()
        texts = self._log.texts()
        for entries in map(self._packer.unpack, texts):
            for entry in entries:
                self._apply(entry)
            self._report(entries)
        # Not sooner, or a message that a later node has replaced would be shown in every attempt.
        self._answer.catch_up()
        return bool(texts)

    async def aput(self, config: Any, checkpoint: Any, metadata: Any, new_versions: Any) -> Any:
        place, encode = config["configurable"], self._codec.encode
        namespace, parent = place["checkpoint_ns"], place.get("checkpoint_id")
        known = self.checkpoints.get(namespace, {})
        before = known[parent].values if parent in known else {}
        changed = {}
        for key, value in checkpoint["channel_values"].items():
            if isinstance(value, _TranscriptWrite):
                # A transcript is stored as the plain list that its channel also accepts.
                start = self._codec.decode(before[key])[: value.base] if value.base else []
                value = start + [it.value for it in value.entries]
            if key in new_versions or key not in before:
                changed[key] = encode(value)
        # The channels that start nodes end with their names.
        has_hook = any(it.endswith(HOOKS) for it in checkpoint.get("updated_channels") or ())
        self._add(
            namespace=namespace,
            id=checkpoint["id"],
            has_hook=has_hook,
            parent=parent,
            head=encode([checkpoint | {"channel_values": {}}, metadata], shares=False),
            changed=changed,
            kept=[key for key in checkpoint["channel_values"] if key not in changed],
        )
        if metadata.get("source") == "input" and has_memory(namespace):
            # A later attempt would take the end of the subgraph's last call for this one's.
            await self._store()
        # The next tasks wait for this call, and so for the last tasks' writes.
        async with self._storing:
            self._raise_failure()
            if not has_hook and self._answer.pass_hooks(namespace):
                self._answer.catch_up()
        if self.after_step and not namespace and metadata.get("source") == "loop":
            await self.after_step(checkpoint["channel_values"])
        # A call must be in the answer before it runs, or a stop would hide it.
        await self._answer.parts.join()
        return self._config(namespace, checkpoint["id"])

    async def aput_writes(
        self, config: Any, writes: Sequence[tuple[str, Any]], task_id: str, task_path: str = ""
    ) -> None:
        channels = {channel for channel, _ in writes}
        if "__error__" in channels and "__error_source_node__" not in channels:
            # The task has failed or was cancelled, and no node handles that. It will run again.
            return
        is_input = task_path.endswith(", __start__")
        namespace = config["configurable"]["checkpoint_ns"]
        is_shown = not is_input and self._answer.shares_messages(namespace)
        if not is_input:
            try:
                self._answer.check_ids([it for channel, it in writes if channel == MESSAGES], is_shown)
            except ValueError as error:
                self._failure = error
                raise
        edits, counts = self._codec.take_edits(), self._counts.untracked(task_id, channels)
        self._add(
            namespace=namespace,
            id=config["configurable"]["checkpoint_id"],
            task=task_id,
            path=task_path,
            writes=[[channel, self._codec.encode(value)] for channel, value in writes],
            within=self._answer.tasks_around(task_id) if is_shown else None,
            is_private=self._answer.has_private_model(task_id),
            writes_drafts=self._answer.writes_drafts(task_id),
            edits=edits,
            **({"counts": self._codec.encode(counts)} if counts else {}),
        )
        if not is_input:
            await self._store()

    async def aget_tuple(self, config: Any) -> CheckpointTuple | None:
        namespace = config["configurable"].get("checkpoint_ns", "")
        known = self.checkpoints.get(namespace, {})
        id = config["configurable"].get("checkpoint_id") or next(reversed(known), "")
        if (found := known.get(id)) is None:
            return None
        decode = self._codec.decode
        checkpoint, metadata = decode(found.head)
        checkpoint["channel_values"] = {key: decode(it) for key, it in found.values.items()}
        checkpoint["channel_values"] |= self._counts.take(namespace)
        if namespace and id == FIRST_CHECKPOINT:
            checkpoint["channel_versions"] = _Unwritten.fromkeys(checkpoint["channel_versions"], 0)
        order = sorted(found.writes, key=lambda it: writes_sort_key(*it))
        writes = [(it[1], found.writes[it][0], decode(found.writes[it][1])) for it in order]
        # A task that has asked gets its list even if that is empty: LangGraph adds the next reply to it.
        replies = {task: Replies() for task, channel, _ in writes if channel == INTERRUPT}
        replies |= {task: Replies(value) for task, channel, value in writes if channel == RESUME}
        writes = [it for it in writes if it[1] != RESUME] + [
            (task, RESUME, it) for task, it in replies.items()
        ]
        parent = self._config(namespace, found.parent) if found.parent else None
        return CheckpointTuple(self._config(namespace, id), checkpoint, metadata, parent, writes)

    async def alist(
        self, config: Any, *, limit: int | None = None, **_: Any
    ) -> AsyncIterator[CheckpointTuple]:
        wanted = config["configurable"].get("checkpoint_ns")
        places = [(it, id) for it, ids in self.checkpoints.items() if wanted in (None, it) for id in ids]
        for place in places[::-1][:limit]:
            if found := await self.aget_tuple(self._config(*place)):
                yield found

    # A node that is no coroutine calls its subgraphs in a thread, and those call these three.

    def get_tuple(self, config: Any) -> CheckpointTuple | None:
        return self._on_loop(lambda: self.aget_tuple(config))

    def put(self, config: Any, checkpoint: Any, metadata: Any, new_versions: Any) -> Any:
        stored = self._on_loop(lambda: self.aput(config, checkpoint, metadata, new_versions))
        # The last tasks' writes come from other threads, and may not have arrived.
        self._on_loop(self._store)
        return stored

    def put_writes(
        self, config: Any, writes: Sequence[tuple[str, Any]], task_id: str, task_path: str = ""
    ) -> None:
        self._on_loop(lambda: self.aput_writes(config, writes, task_id, task_path))

    def get_transcript(self, **_: Any) -> Any:
        """LangGraph takes this override for support of transcripts. It is given no pointer to look up."""
        raise LookupError("this checkpointer stores transcripts as lists")

    def with_allowlist(self, *_: Any, **__: Any) -> Saver:
        """LangGraph would make a copy, to change a serializer that this class does not use."""
        return self

    def _on_loop(self, call: Callable[[], Coroutine[Any, Any, T]]) -> T:
        if asyncio._get_running_loop() is self._loop:
            raise RuntimeError("a subgraph's invoke would block the event loop; await its ainvoke")
        return asyncio.run_coroutine_threadsafe(call(), self._loop).result()

    def _config(self, namespace: str, id: str) -> Any:
        return {"configurable": {"thread_id": self._thread, "checkpoint_ns": namespace, "checkpoint_id": id}}

    def _add(self, **entry: Any) -> None:
        self._apply(entry)
        self._unstored.append(entry)

    def _apply(self, entry: Json) -> None:
        known = self.checkpoints.setdefault(entry["namespace"], {})
        own = self._places[entry["namespace"], entry["id"]]
        if "task" not in entry:
            own.parent, own.head = entry["parent"], entry["head"]
            own.values = {key: known[entry["parent"]].values[key] for key in entry["kept"]} | entry["changed"]
            known[entry["id"]] = own
            return
        for old, new in entry.get("edits", []):
            self._codec.edit(old, new)
        # All calls of a subgraph with a memory have one namespace, and the next must not get this one's.
        if "counts" in entry and not has_memory(entry["namespace"]):
            self._counts.store(entry["namespace"], self._codec.decode(entry["counts"]))
        for index, (channel, value) in enumerate(entry["writes"]):
            key = entry["path"], entry["task"], WRITES_IDX_MAP.get(channel, index)
            if channel == INTERRUPT:
                self._counts.clear()
                self.questions = {it.id: it.value for it in self._codec.decode(value)} | self.questions
            if channel == INTERRUPT and key in own.writes:
                old, new = (
                    {it.id for it in self._codec.decode(tree)} for tree in (own.writes[key][1], value)
                )
                self.passed_interrupts |= old - new
            own.writes[key] = channel, value

    async def _store(self) -> None:
        async with self._storing:
            self._raise_failure()
            entries, self._unstored = self._unstored, []
            if not entries:
                return
            try:
                await self._log.append(self._packer.pack(entries))
            except BaseException as error:
                self._failure = error
                raise
            self._report(entries)
            self._answer.catch_up()

    def _raise_failure(self) -> None:
        """The log must have no gap, so nothing is stored after a step that has failed."""
        if self._failure:
            raise self._failure

    def _report(self, entries: list[Json]) -> None:
        for entry in entries:
            if "task" not in entry and not entry.get("has_hook"):
                self._answer.pass_hooks(entry["namespace"])
            for trees in entry.get("edits", []):
                self._answer.take_edit(*map(Codec().decode, trees))
            channels = {channel for channel, _ in entry.get("writes", [])}
            if INTERRUPT in channels:
                self._answer.release()
            if entry.get("within") is not None and channels - NO_OUTPUT:
                written = [self._codec.decode(it) for channel, it in entry["writes"] if channel == MESSAGES]
                self._answer.take_writes(entry, written)


def has_memory(namespace: str) -> bool:
    """Whether it is that of a subgraph with `checkpointer=True`. Any other has its task's id in it."""
    return bool(namespace) and ":" not in namespace
