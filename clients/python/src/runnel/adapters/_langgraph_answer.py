"""Makes a turn's answer of what a LangGraph graph does.

The answer is the assistant's and the tools' messages that the graph's nodes have written to `messages`. A
subgraph that is itself a node shares that key. Nothing else is shown, but for what a public model streams.
`_langgraph_written` says which of those count, and when.
"""

from __future__ import annotations

import asyncio
import itertools
from collections import Counter
from collections.abc import Collection, Hashable, Iterator
from dataclasses import dataclass
from typing import Any
from uuid import UUID

from langchain_core.callbacks import BaseCallbackHandler
from langchain_core.messages import AIMessage, BaseMessage, HumanMessage, ToolMessage, convert_to_messages
from langgraph.constants import TAG_NOSTREAM
from langgraph.pregel import Pregel

from ..turns import Part, Turn
from . import _content, _parts
from ._json import as_json
from ._langgraph_threads import MESSAGES
from ._langgraph_values import Codec, Packer
from ._langgraph_written import HOOKS, Entry, Task, Written, items_in
from ._messages import Messages
from ._step_log import pieces_of

# The tag of a model that `public` has made.
PUBLIC = "runnel:public"


@dataclass(frozen=True)
class _Scope:
    # The ids of the tasks that a call is inside of, outermost first.
    tasks: tuple[str, ...] = ()
    is_hidden: bool = False
    is_in_tool: bool = False
    is_public: bool = False


class Answer(BaseCallbackHandler):
    """Puts parts into `parts`. LangChain calls the `on_` methods, from any thread."""

    run_inline = raise_error = True

    def __init__(
        self, graph: Any, turn: Turn, messages: Messages, earlier_ids: Collection[str | None]
    ) -> None:
        self._graph, self._turn, self._messages, self._earlier_ids = graph, turn, messages, earlier_ids
        self._soon = asyncio.get_running_loop().call_soon_threadsafe
        self.parts: asyncio.Queue[Part | None] = asyncio.Queue()
        # Those of models outside tools.
        self.model_errors: list[BaseException] = []
        self._scopes: dict[UUID | None, _Scope] = {}
        self._task_scopes: dict[str, _Scope] = {}
        self._written = Written(earlier_ids)
        # The ids of the tasks in which a model has run whose tokens readers do not get, and do get.
        self._private_tasks: set[str] = set()
        self._public_tasks: set[str] = set()
        # Whether an earlier attempt has found the graph's end, so that nothing need be shown before that.
        self.awaits_end = False
        # The text and the reasoning of the models' calls that are still streaming.
        self._streams: dict[UUID, dict[str, str]] = {}
        self._shown: Counter[Hashable] = Counter()
        # Whether a subgraph's text has been shown after something that follows it.
        self._is_out_of_order = False

    @property
    def is_right(self) -> bool:
        """Whether readers have been shown nothing but the answer."""
        return self._shown <= Counter(_gist(part) for it in self._written.answer() for part in _parts_of(it))

    @property
    def has_shown_unjudged(self) -> bool:
        """Whether a public model has streamed what its hooks have not passed."""
        unjudged = (it for it in self._written.answer() if it.awaits_hooks)
        return any(self._shown[_gist(part)] for it in unjudged for part in _parts_of(it) if "text" in part)

    def shares_messages(self, namespace: str) -> bool:
        """A graph that a node's code calls does not: that code decides what to pass on."""
        return self._graph_at(namespace) is not None

    def _graph_at(self, namespace: str) -> Any:
        graph = self._graph
        for place in filter(None, namespace.split("|")):
            graph = getattr(graph.nodes.get(place.partition(":")[0]), "bound", None)
            if not (isinstance(graph, Pregel) and MESSAGES in graph.output_channels):
                return None
        return graph

    def check_ids(self, values: list[Any], is_shown: bool) -> None:
        """Refuses what could be either an edit or an answer. What precedes a user's message is no answer."""
        # Another graph's `messages` may hold anything.
        for message in reversed(convert_to_messages(items_in(values)) if is_shown else items_in(values)):
            if isinstance(message, HumanMessage):
                return
            if isinstance(message, AIMessage) and message.id in self._earlier_ids:
                raise ValueError(
                    f"an earlier turn has a message with the id {message.id!r}; give an answer a new id or "
                    "none, and write an edit together with the user's message that follows it"
                )

    def tasks_around(self, task: str) -> list[str] | None:
        """None if readers are not to see the task's messages."""
        scope = self._task_scopes.get(task, _Scope())
        return None if scope.is_hidden and scope.tasks else list(scope.tasks)

    def has_private_model(self, task: str) -> bool:
        return task in self._private_tasks

    def writes_drafts(self, task: str) -> bool:
        """A subgraph's texts are not the graph's until it has kept them. A public model's have been shown."""
        return bool(self._task_scopes.get(task, _Scope()).tasks) and task not in self._public_tasks

    def take_writes(self, entry: dict[str, Any], values: list[Any]) -> None:
        """`entry` is the saver's."""
        nodes = getattr(self._graph_at(namespace := entry["namespace"]), "nodes", ())
        task = Task(
            entry["task"],
            namespace,
            entry["within"],
            entry.get("is_private", False),
            entry.get("writes_drafts", False),
            nodes,
        )
        self._written.take(task, values)

    def take_edit(self, old: BaseMessage, new: BaseMessage) -> None:
        self._written.edit(old, new)

    def pass_hooks(self, namespace: str) -> bool:
        return self._written.pass_hooks(namespace)

    def release(self) -> None:
        self._written.release()

    def show_question(self) -> None:
        """The graph waits. A person who is asked about calls is shown those, though their hooks go on."""
        self.release()
        self.catch_up(shows_calls=True)

    def settle(self, final: Any) -> bool:
        """Takes the graph's last `messages`. Shows the rest, unless the answer would then be wrong."""
        self._written.settle(final := convert_to_messages(final))
        self.awaits_end = False
        # What has been held back can't be put before what has been shown.
        is_shown = [it for part, it in self._with_shown() if part["type"] in ("text", "tool_call")]
        if self._is_out_of_order or not self.is_right or is_shown != sorted(is_shown, reverse=True):
            return False
        self.catch_up()
        for result in self._direct_results(final):
            text = {"type": "text", "text": str(result.text), _parts.FROM_TOOL: True}
            for part in (text, *_media_in(result)):
                self._put(self._messages.add(part, message := object()))
                self._put(self._messages.end(message))
        return True

    def _direct_results(self, final: list[BaseMessage]) -> list[BaseMessage]:
        """Those of tools with `return_direct` at which the graph has ended, and which are so its answer."""
        own = {id(it.message) for it in self._written.answer() if isinstance(it.message, ToolMessage)}
        last: list[Any] = [*itertools.takewhile(lambda it: id(it) in own, reversed(final))][::-1]
        if not last:
            return []
        graphs = self._graph, *(it for _, it in self._graph.get_subgraphs(recurse=True))
        # A remote graph has no nodes here.
        nodes = (node.bound for graph in graphs for node in getattr(graph, "nodes", {}).values())
        tools = [it for node in nodes for it in getattr(node, "tools_by_name", {}).values()]
        # Nothing says which of two tools of one name has given a result.
        direct = {it.name for it in tools} - {it.name for it in tools if not it.return_direct}
        return [it for it in last if it.name in direct and it.status != "error"]

    def catch_up(self, shows_calls: bool = False) -> None:
        """Shows what has been written, has not been streamed, and need not wait."""
        due: Counter[Hashable] = Counter()
        for entry in self._written.answer() if not self.awaits_end else []:
            for part in _parts_of(entry):
                due[gist := _gist(part)] += 1
                waits = (entry.awaits_hooks or entry.is_held or entry.is_draft) and not (
                    shows_calls and "arguments" in part
                )
                if due[gist] > self._shown[gist] and not waits:
                    self._is_out_of_order |= entry.was_draft and self._is_overtaken(part)
                    self._shown[gist] += 1
                    self._put(self._messages.add(part, message := object()))
                    self._put(self._messages.end(message))

    def _is_overtaken(self, part: Part) -> bool:
        later = itertools.dropwhile(lambda it: it[0] is not part, self._with_shown())
        return any(is_shown for it, is_shown in later if it["type"] in ("text", "tool_call"))

    def _with_shown(self) -> Iterator[tuple[Part, bool]]:
        due: Counter[Hashable] = Counter()
        for part in (part for it in self._written.answer() for part in _parts_of(it)):
            due[gist := _gist(part)] += 1
            yield part, due[gist] <= self._shown[gist]

    def _put(self, parts: Iterator[Part]) -> None:
        for part in parts:
            self.parts.put_nowait(part)

    def _enter(self, is_tool: bool, run_id: UUID, parent_run_id: UUID | None = None, **more: Any) -> None:
        outer, metadata = self._scopes.get(parent_run_id, _Scope()), more.get("metadata") or {}
        tasks, task = outer.tasks, metadata.get("langgraph_checkpoint_ns", "").rpartition(":")[2]
        if task and task not in tasks:
            self._task_scopes[task], tasks = outer, (*tasks, task)
        # LangChain's own middleware gives its models' calls an `lc_source`.
        is_hidden = is_tool or TAG_NOSTREAM in (more.get("tags") or ()) or "lc_source" in metadata
        is_hidden |= metadata.get("langgraph_node", "").endswith(HOOKS)
        is_hidden |= outer.is_hidden
        is_public = PUBLIC in (more.get("tags") or ()) and not is_hidden
        self._scopes[run_id] = _Scope(tasks, is_hidden, is_tool or outer.is_in_tool, is_public)

    def on_chain_start(self, *_: Any, **call: Any) -> None:
        self._enter(False, **call)

    def on_chat_model_start(self, *_: Any, **call: Any) -> None:
        self._enter(False, **call)
        scope = self._scopes[call["run_id"]]
        (self._public_tasks if scope.is_public else self._private_tasks).update(scope.tasks)

    def on_tool_start(self, *_: Any, **call: Any) -> None:
        """What a model says inside a tool is that tool's result."""
        self._enter(True, **call)

    def on_retriever_start(self, *_: Any, **call: Any) -> None:
        self._enter(True, **call)

    def on_llm_new_token(self, token: Any, *, chunk: Any = None, run_id: UUID, **_: Any) -> None:
        if hasattr(chunk, "message") and self._scopes[run_id].is_public:
            self._soon(self._stream, run_id, _texts_of(chunk.message))

    def on_llm_end(self, response: Any, *, run_id: UUID, **_: Any) -> None:
        self._soon(self._end_stream, run_id)
        # Each choice of a response repeats its usage.
        for choice in (choices[0] for choices in response.generations if choices):
            if usage := getattr(getattr(choice, "message", None), "usage_metadata", None):
                self._soon(self._add_usage, usage)

    def on_llm_error(self, error: BaseException, *, run_id: UUID, **_: Any) -> None:
        if not self._scopes.get(run_id, _Scope()).is_in_tool:
            self.model_errors.append(error)
        self._soon(self._end_stream, run_id)

    def _add_usage(self, usage: dict[str, int]) -> None:
        self._turn.add_usage(input_tokens=usage["input_tokens"], output_tokens=usage["output_tokens"])

    def _stream(self, call: UUID, deltas: dict[str, str]) -> None:
        texts = self._streams.setdefault(call, dict.fromkeys(deltas, ""))
        for kind, delta in deltas.items():
            texts[kind] += delta
            self._put(self._messages.add({"type": kind, "text": delta}, call))

    def _end_stream(self, call: UUID) -> None:
        self._shown.update(it for it in self._streams.pop(call, {}).items() if it[1])
        self._put(self._messages.end(call))

    def end_streams(self) -> None:
        """A node may leave a model's stream before its end."""
        for call in list(self._streams):
            self._end_stream(call)


def _parts_of(entry: Entry) -> list[Part]:
    if entry.parts is None or entry.parts[0] is not entry.message:
        entry.parts = entry.message, [*_parts_in(entry.message)]
    return entry.parts[1]


def _parts_in(message: BaseMessage) -> Iterator[Part]:
    if isinstance(message, ToolMessage):
        result = message.content if isinstance(message.content, str) else message.content_blocks
        yield _parts.tool_result(message.tool_call_id, as_json(result))
    if not isinstance(message, AIMessage):
        return
    yield from ({"type": kind, "text": text} for kind, text in _texts_of(message).items() if text)
    yield from _media_in(message)
    blocks = _blocks_of(message)
    for call in message.tool_calls:
        yield _parts.tool_call(call["id"] or "", call["name"], _parts.as_text(as_json(call["args"])))
    # A turn that is cut short has only its parts, and some models refuse calls without their reasoning.
    more = {name for name, it in message.additional_kwargs.items() if it} - {"tool_calls", "function_call"}
    if message.tool_calls and (more or any(it["type"] not in ("text", "tool_call") for it in blocks)):
        for piece in pieces_of(Packer().pack(Codec().encode(message))):
            yield {"type": _parts.OWN_MESSAGE, "of": "langgraph", "result": piece}


def _blocks_of(message: BaseMessage) -> Any:
    return [] if isinstance(message.content, str) else as_json(message.content_blocks)


def _media_in(message: BaseMessage) -> Iterator[Part]:
    if media := [it for it in _blocks_of(message) if _content.has_media([it])]:
        yield _parts.media(_content.for_ag_ui(media))


def _texts_of(message: BaseMessage) -> dict[str, str]:
    has_only_text = isinstance(message.content, str) and not message.additional_kwargs
    blocks: list[Any] = [] if has_only_text else message.content_blocks
    reasoning = "".join(it.get("reasoning", "") for it in blocks if it["type"] == "reasoning")
    return {"reasoning": reasoning, "text": str(message.text)}


def _gist(part: Part) -> Hashable:
    return (part["type"], part["text"]) if "text" in part else _parts.as_text(part)
