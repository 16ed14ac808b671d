"""Carries a graph's state along a conversation's branch, in parts whose `result` readers do not get.

A turn has the whole of the state but for `messages`, so it needs no earlier turn. Of `messages` it has only
its changes, so a conversation grows in step with its length, and a message goes when its turn is trimmed.
A turn that the graph has not finished gives the messages in its answer instead, as in the other adapters,
after its changes to those that precede the answer: a guardrail may have masked the user's.

State is held by namespace: the graph's is empty, and each subgraph with `checkpointer=True` has its own.
"""

from __future__ import annotations

import itertools
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

from langchain_core.messages import AIMessage, BaseMessage, HumanMessage, ToolMessage, convert_to_messages

from ..turns import Part, Turn, TurnState
from . import _content, _parts
from ._earlier_turns import beyond_history
from ._langgraph_threads import MESSAGES
from ._langgraph_values import Codec, Packer, Tree, is_same, is_same_tree
from ._step_log import Piece, pieces_of, texts_in

_CODEC = Codec()
# With a wait's name, this names a step which says that the graph has come to rest there.
ASKING = "asking-"

Values = dict[str, dict[str, Tree]]


@dataclass
class Memory:
    """The state that a turn begins with. The graph's messages end with the turn's own."""

    values: Values = field(default_factory=dict)
    messages: dict[str, list[BaseMessage]] = field(default_factory=lambda: {"": []})

    @classmethod
    async def find(cls, turn: Turn, name: str) -> Memory:
        """Looks further back if no turn in `history` has the graph's state."""
        if any(_records_in(it, name) for it in reversed(turn.history)):
            return cls.of(turn, name)
        return cls.of(
            turn, name, next((it for it in await beyond_history(turn) if _records_in(it, name)), None)
        )

    @classmethod
    def of(cls, turn: Turn, name: str, beyond: TurnState | None = None) -> Memory:
        """A turn from beyond `history` gives its state, but no messages."""
        memory = cls()
        if beyond:
            memory._take(beyond, name)
            memory.messages = {it: [] for it in memory.messages}
        for earlier in turn.history:
            memory._take(earlier, name)
        memory.messages[""].append(_asked(turn.content, turn.id))
        return memory

    def _take(self, turn: TurnState, name: str) -> None:
        records = [Packer().unpack(text) for text in _records_in(turn, name)]
        # A run that is retried gives its beginning and its changes again.
        changes = [it for record in {it[-1][0]: it for it in records}.values() for it in record]
        if changes[-1:] == [["end"]]:
            asked, *answer = list[BaseMessage]([_asked(turn["content"], turn["id"])])
        else:
            asked, *answer = _messages_in(turn)
            start = [it for change in changes if change[0] == "start" for it in change[1]]
            changes += (
                _masks_in(start, _asked(turn["content"], turn["id"])) if turn["status"] == "failed" else start
            )
        earlier = {it.id for it in self.messages[""]}
        said_earlier = {it.text for it in self.messages[""] if _is_said(it)} if answer else set()
        self.messages[""].append(asked)
        # How many messages have been put at the start of each namespace.
        first: Counter[str] = Counter()
        for change in changes:
            self._apply(change, first)
        if turn["status"] == "failed" and changes[-1:] != [["end"]]:
            self.messages[""] = [it if it.id in earlier else _without_media(it) for it in self.messages[""]]
        # A summary may be both in front and in the answer. An earlier text with a new id is no summary.
        added = {it.text for it in self.messages[""] if it.id not in earlier and _is_said(it)} - said_earlier
        self.messages[""] += (
            it for it in answer if not _is_said(it) or _calls_in(it) or it.text not in added
        )

    def _apply(self, change: list[Any], first: Counter[str]) -> None:
        match change:
            case ["begin", values, namespaces]:
                self.values = values
                self.messages = {it: self.messages.get(it, []) for it in namespaces}
            case ["set", namespace, key, value]:
                self.values.setdefault(namespace, {})[key] = value
            case ["unset", namespace, key]:
                self.values.get(namespace, {}).pop(key, None)
            case ["remove", namespace, ids]:
                gone = set(ids)
                self.messages[namespace] = [
                    it for it in self.messages.get(namespace, []) if it.id not in gone
                ]
            case ["replace", namespace, tree]:
                messages, message = self.messages.get(namespace, []), _CODEC.decode(tree)
                messages[:] = (message if it.id == message.id else it for it in messages)
            case ["insert", namespace, tree, before]:
                messages = self.messages.setdefault(namespace, [])
                if (index := _index_of(before, messages)) is None:
                    # The message that followed has been trimmed, with all before it.
                    index, first[namespace] = first[namespace], first[namespace] + 1
                messages.insert(index, _CODEC.decode(tree))

    def without_earlier_media(self) -> Memory:
        asked = self.messages[""][-1]
        messages = {
            namespace: [it if it is asked else _without_media(it) for it in earlier]
            for namespace, earlier in self.messages.items()
        }
        return Memory(self.values, messages)

    @property
    def has_only_messages(self) -> bool:
        return not self.values and len(self.messages) == 1

    def beginning(self) -> str:
        return Packer().pack([["begin", self.values, list(self.messages)]])

    def begin_with(self, beginning: str) -> None:
        self._apply(Packer().unpack(beginning)[0], Counter())

    def changes_to(self, state: dict[str, dict[str, Any]], turn_id: str) -> list[Piece]:
        """The results of the parts that make `state` of this memory."""
        return pieces_of(Packer().pack([*self._changes_to(state, turn_id), ["end"]]))

    def changes_to_start(self, messages: Any, turn_id: str) -> list[Any] | None:
        """Those that make the graph's `messages` of this memory's, up to the turn's answer.

        None if nothing tells the answer from what has taken the place of the whole history.
        """
        earlier = self.messages[""]
        if not (start := _start_of(convert_to_messages(messages), earlier)) and len(earlier) > 1:
            return None
        return [*_differences("", earlier, _mended(start, f"{turn_id}/start"))]

    def _changes_to(self, state: dict[str, dict[str, Any]], turn_id: str) -> Iterator[list[Any]]:
        for namespace, values in state.items():
            before = self.values.get(namespace, {})
            yield from (["unset", namespace, key] for key in before if key not in values)
            for key, value in values.items():
                if key == MESSAGES and (namespace == "" or _are_messages(value)):
                    messages = _mended(convert_to_messages(value), turn_id)
                    yield from _differences(namespace, self.messages.get(namespace, []), messages)
                elif not is_same_tree(tree := _CODEC.encode(value), before.get(key)) or key not in before:
                    yield ["set", namespace, key, tree]


def start_of(changes: list[Any]) -> list[Piece]:
    """The results of the parts that have what `changes_to_start` has given. The latest count."""
    return pieces_of(Packer().pack([["start", changes]]))


def _start_of(messages: list[BaseMessage], earlier: list[BaseMessage]) -> list[BaseMessage]:
    """The answer follows all earlier messages, and the user's. A summary or an example may precede those."""
    ids = {it.id for it in earlier}
    has_asked = any(it.id == earlier[-1].id for it in messages)
    known = (at for at, it in enumerate(messages) if it.id in ids or not (has_asked or _is_said(it)))
    end = max(known, default=-1) + 1
    start = [*messages[:end], *itertools.takewhile(lambda it: not _is_said(it), messages[end:])]
    # The answer's parts have the turn's own calls.
    calls = {call for it in earlier for call in _calls_in(it)}
    return [it for it in start if calls.issuperset(_calls_in(it))]


def _masks_in(changes: list[Any], asked: BaseMessage) -> list[Any]:
    """What a failed turn has added may be why it failed. Its changes count only if they mask its message."""
    is_removed = any(it[0] == "remove" and asked.id in it[2] for it in changes)
    kept = [it for it in changes if is_removed or it[0] == "replace"]
    written = [_CODEC.decode(it[2]) for it in kept if it[0] != "remove"]
    own = [it.text for it in written if is_removed or it.id == asked.id]
    if not is_removed and not all(_content.may_be_mask(it, asked.text) for it in own):
        return []
    return kept if (own or is_removed) and not any(asked.text in it for it in own) else []


def _is_said(message: BaseMessage) -> bool:
    return isinstance(message, AIMessage | ToolMessage)


def _calls_in(message: BaseMessage) -> list[str | None]:
    if isinstance(message, ToolMessage):
        return [message.tool_call_id]
    return [it["id"] for it in getattr(message, "tool_calls", ())]


def _records_in(turn: TurnState, name: str) -> list[str]:
    own = (it for it in turn["parts"] if it["type"] == _parts.GRAPH_STATE and it.get("name") == name)
    return list(texts_in(it["result"] for it in own if it.get("result")))


def _asked(content: Any, turn_id: str) -> HumanMessage:
    """A page chooses the turn's id, and must not replace a message of the graph's by that."""
    return HumanMessage(_content.for_langchain(content), id=f"turn:{turn_id}")


def _are_messages(value: Any) -> bool:
    return isinstance(value, list) and all(isinstance(it, BaseMessage) for it in value)


def _index_of(id: str | None, messages: list[BaseMessage]) -> int | None:
    """The id None is the end."""
    if id is None:
        return len(messages)
    return next((index for index, it in enumerate(messages) if it.id == id), None)


def _differences(namespace: str, old: list[BaseMessage], new: list[BaseMessage]) -> Iterator[list[Any]]:
    indexes = {it.id: index for index, it in enumerate(old)}
    kept: dict[str | None, BaseMessage] = {}
    # Each new message, with the id of the kept one that follows it.
    added: list[tuple[BaseMessage, str | None]] = []
    following, limit = None, len(old)
    for message in reversed(new):
        if indexes.get(message.id, limit) < limit:
            following, limit = message.id, indexes[message.id]
            kept[message.id] = message
        else:
            added.append((message, following))
    if gone := [it.id for it in old if it.id not in kept]:
        yield ["remove", namespace, gone]
    for id, message in kept.items():
        if not is_same(message, old[indexes[id]]):
            yield ["replace", namespace, _CODEC.encode(message)]
    for message, following in reversed(added):
        yield ["insert", namespace, _CODEC.encode(message), following]


def _mended(messages: Sequence[BaseMessage], turn_id: str) -> list[BaseMessage]:
    """Gives each message an id of its own, and each call a result, since models refuse a call without."""
    mended: list[BaseMessage] = []
    unanswered: list[str] = []
    answered = _answered_later(messages)
    for at, message in enumerate([*messages, None]):
        if not isinstance(message, ToolMessage):
            mended += (ToolMessage(_parts.NOT_RUN, tool_call_id=it, status="error") for it in unanswered)
            calls = message.tool_calls if isinstance(message, AIMessage) else []
            unanswered = [it["id"] or "" for it in calls if (at, it["id"]) not in answered]
        mended += [message] if message else []
    ids: set[str | None] = {None}
    for index, it in enumerate(mended):
        if it.id in ids:
            mended[index] = it.model_copy(update={"id": f"{turn_id}/{index}"})
        ids.add(it.id)
    return mended


def _answered_later(messages: Sequence[BaseMessage]) -> set[tuple[int, str | None]]:
    """The index and the id of each call that has a result. Some models give a later call the same id."""
    callers: dict[str | None, int] = {}
    answered: set[tuple[int, str | None]] = set()
    for index, message in enumerate(messages):
        if isinstance(message, ToolMessage) and message.tool_call_id in callers:
            answered.add((callers[message.tool_call_id], message.tool_call_id))
        callers |= {it["id"]: index for it in getattr(message, "tool_calls", ())}
    return answered


def _messages_in(turn: TurnState) -> list[BaseMessage]:
    # A graph that waits runs no node, so its open calls were waiting too.
    asked = (it["name"].removeprefix(ASKING) for it in turn.get("steps", []) if it["name"].startswith(ASKING))
    was_waiting = any(it not in turn["replies"] for it in asked)
    content, parts = _content.of_earlier_turn(turn, lambda _: not was_waiting)
    messages: list[BaseMessage] = [_asked(content, turn["id"])]
    for index, part in enumerate(parts):
        if _parts.kind_of(part) and not _parts.is_break(part):
            _add(part, messages, f"{turn['id']}/{index}")
    pieces = (
        it["result"] for it in parts if it["type"] == _parts.OWN_MESSAGE and it.get("of") == "langgraph"
    )
    for own in (_CODEC.decode(Packer().unpack(it)) for it in texts_in(filter(None, pieces))):
        messages = [_with_reasoning(it, own) for it in messages]
    return _mended(_with_results_after_calls(messages), f"{turn['id']}/mended")


def _with_reasoning(message: BaseMessage, own: Any) -> BaseMessage:
    """`own` is the model's message. Some of its calls may have been left out, and its text changed."""
    kept = {it["id"] for it in getattr(message, "tool_calls", ())}
    left_out = {it["id"] for it in own.tool_calls} - kept
    if len(left_out) == len(own.tool_calls) or not isinstance(message, AIMessage) or message.text != own.text:
        return message
    content = own.content
    if isinstance(content, list):
        ids = ({it.get("id"), it.get("call_id")} if isinstance(it, dict) else set() for it in content)
        content = [it for it, own_ids in zip(content, ids, strict=True) if own_ids.isdisjoint(left_out)]
    more = {name: it for name, it in own.additional_kwargs.items() if name != "tool_calls"}
    fields = {"content": content, "additional_kwargs": more, "response_metadata": own.response_metadata}
    return message.model_copy(update=fields)


def _add(part: Part, messages: list[BaseMessage], id: str) -> None:
    if part["type"] == "text":
        messages.append(AIMessage(_parts.as_text(part["text"]), id=id))
    elif part["type"] == _parts.USER_MESSAGE:
        messages.append(HumanMessage(_content.for_langchain(part["result"]), id=id))
    elif part["type"] == "tool_result":
        messages.append(ToolMessage(_content.for_langchain(part["result"]), tool_call_id=part["id"], id=id))
    else:
        if not isinstance(caller := messages[-1], AIMessage):
            messages.append(caller := AIMessage("", id=id))
        arguments = part["arguments"] if isinstance(part["arguments"], dict) else {}
        caller.tool_calls.append(
            {"type": "tool_call", "id": part["id"], "name": part["name"], "args": arguments}
        )


def _with_results_after_calls(messages: list[BaseMessage]) -> list[BaseMessage]:
    """Nodes that run side by side may have put other messages between the two."""
    groups: list[list[BaseMessage]] = []
    callers: dict[str | None, list[BaseMessage]] = {}
    for message in messages:
        if isinstance(message, ToolMessage):
            callers[message.tool_call_id].append(message)
        else:
            groups.append([message])
            callers |= {it["id"]: groups[-1] for it in getattr(message, "tool_calls", ())}
    return [it for group in groups for it in group]


def _without_media(message: BaseMessage) -> BaseMessage:
    if isinstance(message.content, str) or isinstance(message, AIMessage):
        return message
    content = _content.without_media(blocks := message.content_blocks)
    return message if content is blocks else message.model_copy(update={"content": content})
