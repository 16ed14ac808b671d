"""Makes the parts of an answer of one run's AG-UI events.

An answer can only grow, but an agent may correct what it has streamed. So a `Reader` keeps two things: the
parts that it has given out, and `parts`, which is what the run has come to, as AG-UI's client would show it.
"""

from __future__ import annotations

import itertools
from collections.abc import Container, Iterable, Iterator
from typing import Any

from ag_ui.core import BaseEvent

from ..turns import Fail, Part, Turn
from . import _parts
from ._ag_ui_state import FIELDS, Json, State
from ._messages import Messages
from ._rate_limits import ReportedError

# In a run's own parts: the id of the agent's message. The answer's parts do not have it.
MESSAGE = "message_id"


def for_answer(parts: Iterable[Part], messages: Messages) -> Iterator[Part]:
    """Gives out whole parts, such as those of a stored run."""
    for part in parts:
        # Earlier releases have stored no ids, and have split a message at each event within it.
        message = object() if MESSAGE in part else "unknown"
        yield from messages.add(_without_id(part), message)
        yield from messages.end(message)


class Reader:
    """`request` is what the agent was given, and `before` has the parts of the runs that this one resumes.

    A snapshot does not erase the messages whose ids are in `unfinished` at that time.
    """

    def __init__(
        self,
        turn: Turn,
        request: Json,
        before: list[Part],
        state: State,
        messages: Messages,
        unfinished: Container[str],
    ) -> None:
        self._turn, self._request, self._before = turn, request, before
        self._state, self._messages, self._unfinished = state, messages, unfinished
        self.parts: list[Part] = []
        # None until the run has finished.
        self.interrupts: list[Json] | None = None
        self.adds_usage = True
        self._given: list[Part] = []
        # The parts of text and reasoning, by their types and messages' ids, and those that have not ended.
        self._texts: dict[tuple[str, str], Part] = {}
        self._open: set[tuple[str, str]] = set()
        # The ids of the messages that are not the assistant's.
        self._others: set[str] = set()
        # The calls whose arguments are still coming, by their ids.
        self._calls: dict[str, tuple[str, str | None, list[str]]] = {}
        # For each subagent, the type of its latest chunks and their ids. Another kind of event ends them.
        self._chunks: dict[str | None, tuple[str, list[str]]] = {}
        self._has_legacy_interrupt = False
        self._has_begun = False
        # The calls that had no result when the agent began its latest step, which may be running them.
        self._running: set[str] = set()
        # The messages that have begun during those calls, and are not streamed.
        self._withheld: set[tuple[str, str]] = set()

    @property
    def may_have_run_tools(self) -> bool:
        """A postponed run starts again, so each 429 would repeat them. A resume begins with approved ones."""
        has_calls = self._calls or any(it["type"] in ("tool_call", "tool_result") for it in self.parts)
        return bool(has_calls or (self._has_begun and self._request["resume"]))

    def take(self, event: BaseEvent) -> list[Part]:
        self._has_begun = True
        self._given += (parts := [*self._end_chunks(event), *self._parts_of(event)])
        return parts

    def add(self, parts: list[Part]) -> list[Part]:
        """Takes parts that no event stands for."""
        self._given += (given := [it for part in parts for it in self._add(part)])
        return given

    def end(self) -> list[Part]:
        """Gives what has been held back."""
        lanes = [part for lane in list(self._chunks) for part in self._end_lane(lane)]
        self._given += (parts := [*lanes, *self._messages.end_all()])
        return parts

    def has_given_wrong_parts(self) -> bool:
        return _gist(self._given) != _gist(for_answer(self.parts, Messages()))

    def _parts_of(self, event: Any) -> Iterator[Part]:
        match kind := event.type.value:
            case "STEP_STARTED" if not self._state.audience.sees_all:
                latest = {it["id"]: it["type"] for it in self._before + self.parts if "id" in it}
                self._running = {id for id, last in latest.items() if last == "tool_call"}
            case "TEXT_MESSAGE_START":
                self._note_role(event.message_id, event.role)
            case "TEXT_MESSAGE_CONTENT" | "REASONING_MESSAGE_CONTENT":
                yield from self._write(_type_of(kind), event.message_id, event.delta)
            case "TEXT_MESSAGE_END" | "REASONING_MESSAGE_END":
                yield from self._end_message(_type_of(kind), event.message_id)
            case "TEXT_MESSAGE_CHUNK" | "REASONING_MESSAGE_CHUNK":
                id = self._chunk_id(event, event.message_id)
                self._note_role(id, getattr(event, "role", None))
                yield from self._write(_type_of(kind), id, event.delta)
            case "TOOL_CALL_START":
                self._calls[event.tool_call_id] = event.tool_call_name, event.parent_message_id, []
            case "TOOL_CALL_ARGS":
                self._calls[event.tool_call_id][2].append(event.delta)
            case "TOOL_CALL_END":
                yield from self._end_call(event.tool_call_id)
            case "TOOL_CALL_CHUNK":
                call = event.tool_call_name, event.parent_message_id, list[str]()
                self._calls.setdefault(self._chunk_id(event, event.tool_call_id), call)[2].append(
                    event.delta or ""
                )
            case "TOOL_CALL_RESULT":
                self._running.discard(event.tool_call_id)
                result = _parts.tool_result(event.tool_call_id, _as_json(event)["content"])
                yield from self._add(result | {MESSAGE: event.message_id})
            case "MESSAGES_SNAPSHOT":
                yield from self._take_snapshot(_as_json(event)["messages"])
            case "RUN_FINISHED":
                self._add_usage(event)
                self._finish(_as_json(event).get("outcome") or {})
            case "RUN_ERROR":
                self._add_usage(event)
                # Frameworks put their exceptions' text here, which readers are not to see.
                raise ReportedError(event.code, event.message)
            case _ if kind in FIELDS:
                self._has_legacy_interrupt |= kind == "CUSTOM" and event.name == "on_interrupt"
                yield from self._add_event(_as_json(event))

    def _finish(self, outcome: Json) -> None:
        if outcome.get("type") == "cancelled":
            raise Fail("the agent's run was cancelled", code="cancelled")
        if self._has_legacy_interrupt and not outcome.get("interrupts"):
            raise RuntimeError(
                "the graph has been interrupted; give LangGraphAgent emit_interrupt_outcome=True"
            )
        self.interrupts = outcome.get("interrupts", [])

    def _add_usage(self, event: Any) -> None:
        for usage in (event.usage or []) if self.adds_usage else []:
            self._turn.add_usage(input_tokens=usage.input_tokens or 0, output_tokens=usage.output_tokens or 0)

    def _add(self, part: Part) -> Iterator[Part]:
        self.parts.append(part)
        return for_answer([part], self._messages)

    def _add_event(self, event: Json) -> Iterator[Part]:
        if shown := self._state.take(event):
            yield from self._add({"type": "ag_ui", "event": shown})

    def _note_role(self, id: str, role: str | None) -> None:
        if role not in (None, "assistant", "reasoning"):
            self._others.add(id)

    def _write(self, kind: str, id: str, delta: str | None) -> Iterator[Part]:
        if delta and id not in self._others:
            # Text that follows a call is a new part, even if the agent has one id for its whole answer.
            part = self._texts.get((kind, id))
            if part is None or ((kind, id) not in self._open and self._is_followed_by_call(part)):
                part = self._texts[kind, id] = {"type": kind, "text": "", MESSAGE: id}
                self.parts.append(part)
                # LangGraph streams a model inside a tool as the assistant, but that is the tool's result.
                (self._withheld.add if self._running else self._withheld.discard)((kind, id))
            # Python extends a string in place only if nothing else refers to it.
            text = part.pop("text")
            text += delta
            part["text"] = text
            self._open.add((kind, id))
            if (kind, id) not in self._withheld:
                yield from self._messages.add({"type": kind, "text": delta}, (kind, id))

    def _is_followed_by_call(self, part: Part) -> bool:
        later = itertools.takewhile(lambda it: it is not part, reversed(self.parts))
        return any(it["type"] in ("tool_call", "tool_result") for it in later)

    def _end_message(self, kind: str, id: str) -> Iterator[Part]:
        self._open.discard((kind, id))
        return self._messages.end((kind, id))

    def _end_call(self, id: str) -> Iterator[Part]:
        name, parent, pieces = self._calls.pop(id)
        call = _parts.tool_call(id, name, "".join(pieces))
        # A run that resumes may announce the call again that it was interrupted at.
        latest = next((it for it in reversed(self._before + self.parts) if it.get("id") == id), None)
        if latest is None or _without_id(latest) != call:
            yield from self._add(call | ({MESSAGE: parent} if parent else {}))

    def _chunk_id(self, event: Any, id: str | None) -> str:
        _, ids = self._chunks.setdefault(event.subagent_run_id, (event.type.value, []))
        if id is None:
            return ids[-1] if ids else self._chunk_id(event, "")
        ids[:] = [*(other for other in ids if other != id), id]
        return id

    def _end_chunks(self, event: Any) -> Iterator[Part]:
        kind, lane = event.type.value, getattr(event, "subagent_run_id", None)
        if lane in self._chunks and kind not in ("RAW", *FIELDS):
            earlier, ids = self._chunks[lane]
            # The chunks of parallel calls may alternate.
            is_same = kind == "TOOL_CALL_CHUNK" or getattr(event, "message_id", None) in (None, *ids)
            if kind != earlier or not is_same:
                yield from self._end_lane(lane)

    def _end_lane(self, lane: str | None) -> Iterator[Part]:
        kind, ids = self._chunks.pop(lane)
        if kind == "TOOL_CALL_CHUNK":
            for id in [it for it in self._calls if it in ids]:
                yield from self._end_call(id)
        else:
            yield from self._end_message(_type_of(kind), ids[0])

    def _take_snapshot(self, messages: list[Json]) -> Iterator[Part]:
        """Its text replaces the run's, unless it has none. A call that has been made is never taken back."""
        if answer := self._answer_in(messages):
            # The snapshot has those that were the assistant's own.
            ended = self._withheld - self._open
            self.parts = [it for it in self.parts if (it["type"], it.get(MESSAGE)) not in ended]
            self._withheld -= ended
        listed = [part for message in answer for part in _parts_in(message)]
        listed = [*_beyond(listed, self._before)]
        if any(part["type"] == "reasoning" for part in self.parts):
            listed = [part for part in listed if part["type"] != "reasoning"]
        listed = [part for part in listed if not (part["type"] == "tool_call" and part["id"] in self._calls)]
        matches = _match(listed, self.parts)
        has_text = any(part["type"] == "text" for part in listed)
        merged: list[Part] = []
        by_own_index = {own: index for index, own in matches.items()}
        taken = 0
        for own, part in enumerate(self.parts):
            if (index := by_own_index.get(own)) is not None:
                merged += (listed[it] for it in range(taken, index) if it not in matches)
                taken = max(taken, index + 1)
                part.update({name: value for name, value in listed[index].items() if name != "result"})
            elif has_text and part["type"] == "text" and ("text", part[MESSAGE]) not in self._open:
                if part[MESSAGE] not in self._unfinished:
                    continue
                # The snapshot's other messages are of nodes that have finished, so they come first.
                merged += (listed[it] for it in range(taken, len(listed)) if it not in matches)
                taken = len(listed)
            merged.append(part)
        new = [listed[index] for index in range(taken, len(listed)) if index not in matches]
        self.parts = merged + new
        self._texts = {(it["type"], it[MESSAGE]): it for it in self.parts if "text" in it}
        for part in new:
            yield from self._messages.add(_without_id(part), message := (part["type"], part[MESSAGE]))
            yield from self._messages.end(message)
        for activity in (it for it in answer if it["role"] == "activity"):
            event = {"type": "ACTIVITY_SNAPSHOT", "messageId": activity["id"], **activity}
            yield from self._add_event(event)

    def _answer_in(self, messages: list[Json]) -> list[Json]:
        """An agent may give the history ids of its own, so the answer is what follows the user's message."""
        asked = [index for index, it in enumerate(messages) if it["role"] == "user"]
        own = [index for index in asked if messages[index]["id"] == self._turn.id]
        given = {it["id"] for it in self._request["messages"]} - {it.get(MESSAGE) for it in self._before}
        start = (own or asked or [-1])[-1] + 1
        if asked and not own and messages[start - 1]["id"] in given:
            # It ends with an earlier turn.
            return []
        return [it for it in messages[start:] if it["id"] not in given]


def _parts_in(message: Json) -> Iterator[Part]:
    id = {MESSAGE: message["id"]}
    if message["role"] == "tool":
        yield _parts.tool_result(message["toolCallId"], message["content"]) | id
    elif message["role"] == "user":
        yield {"type": _parts.USER_MESSAGE, "id": message["id"], "result": message["content"]} | id
    elif message["role"] in ("assistant", "reasoning"):
        if text := message.get("content"):
            yield {"type": "text" if message["role"] == "assistant" else "reasoning", "text": text} | id
        for call in message.get("toolCalls") or []:
            yield _parts.tool_call(call["id"], call["function"]["name"], call["function"]["arguments"]) | id


def _beyond(listed: list[Part], before: list[Part]) -> Iterator[Part]:
    """What a snapshot has beyond the earlier runs' parts. An agent may extend a message, or reuse its id."""
    matches = _match(listed, before)
    for index, part in enumerate(listed):
        if index not in matches:
            yield part
        elif part["type"] == "text" and (more := part["text"].removeprefix(before[matches[index]]["text"])):
            yield part | {"text": more}


def _match(listed: list[Part], known: list[Part]) -> dict[int, int]:
    """The index of the known part that each listed one repeats. Its id or its text may have changed."""
    matches: dict[int, int] = {}
    free = dict(enumerate(known))
    for fields in (("id", MESSAGE, "text"), ("id", MESSAGE), ("id", "text")):
        for index, part in enumerate(listed):
            same = (
                own for own, it in free.items() if all(it.get(f) == part.get(f) for f in ("type", *fields))
            )
            if index not in matches and (own := next(same, None)) is not None:
                matches[index] = own
                del free[own]
    return matches


def _gist(parts: Iterable[Part]) -> list[Any]:
    """An answer's calls and results, and its messages of each type. How those alternate is no matter."""
    calls: list[Part] = []
    messages: dict[str, list[list[str]]] = {"text": [[]], "reasoning": [[]]}
    for part in parts:
        if part["type"] in ("tool_call", "tool_result", _parts.USER_MESSAGE):
            calls.append(part)
            messages["text"].append([])
        elif _parts.is_break(part):
            messages[part["type"]].append([])
        elif "text" in part:
            messages[part["type"]][-1].append(part["text"])
    return [calls, *(["".join(pieces) for pieces in each if pieces] for each in messages.values())]


def _type_of(kind: str) -> str:
    return "text" if kind.startswith("TEXT") else "reasoning"


def _without_id(part: Part) -> Part:
    return {name: value for name, value in part.items() if name != MESSAGE}


def _as_json(event: BaseEvent) -> Json:
    return event.model_dump(mode="json", by_alias=True, exclude={"raw_event"})
