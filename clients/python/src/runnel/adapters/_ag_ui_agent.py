"""Answers a turn with an agent that emits AG-UI's events."""

from __future__ import annotations

import contextlib
import itertools
import json
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterator
from datetime import datetime
from functools import partial
from typing import Any

from ag_ui.core import BaseEvent, RunAgentInput, ToolMessage
from pydantic import TypeAdapter, ValidationError

from .._limits import Duration
from ..turns import Part, Turn
from ..turns._attempt import DEFAULT_WAIT
from . import _parts
from ._records import digest
from ._runs import Run

Agent = Callable[[RunAgentInput], AsyncIterator[BaseEvent]]

# These mean something by themselves, so each is kept as a part. Other events only frame what parts hold.
KEPT_EVENTS = ("STATE_SNAPSHOT", "STATE_DELTA", "ACTIVITY_SNAPSHOT", "ACTIVITY_DELTA", "CUSTOM")
# A run's parts are stored in steps of at most so many characters of JSON. Escaping can double those.
PIECE_CHARACTERS = 256 << 10


async def run(
    agent: Agent,
    turn: Turn,
    *,
    name: str | None = None,
    show_results: bool = False,
    approval_timeout: Duration = DEFAULT_WAIT,
) -> AsyncGenerator[Part, None]:
    """Yields the agent's answer. The turn waits for a person at each interrupt, and then resumes the agent.

    Args:
        agent: Is given the conversation as a `RunAgentInput`, and yields the events of one run.
        name: Tells this run from the turn's others, if a later attempt may skip one of them.
        show_results: Lets every reader of the conversation see the tools' results.
        approval_timeout: An interrupt without an `expiresAt` is cancelled after so long.
    """
    async with Run(turn, "run", name) as own:
        earlier: list[dict[str, Any]] = []
        for each in turn.history:
            is_completed = each["status"] == "completed"
            earlier += _messages_of(
                each["id"], each["content"], _parts.for_model(each["parts"]), is_completed
            )
        parts: list[Part] = []
        resume: list[dict[str, Any]] = []
        for number in itertools.count(1):
            name = own.step_name(number)
            if name in turn._steps:
                for part in _stored_parts(turn, name):
                    yield part if show_results else await own.conceal(part)
            else:
                request = {
                    "threadId": turn.conversation,
                    "runId": turn.key(name),
                    "messages": earlier + _messages_of(turn.id, turn.content, parts, True),
                    "tools": [],
                    "context": [],
                    "resume": resume or None,
                }
                reader, events = _Reader(turn), agent(RunAgentInput.model_validate(request))
                try:
                    async for event in events:
                        for part in reader.take(event):
                            yield part if show_results else await own.conceal(part)
                finally:
                    if close := getattr(events, "aclose", None):
                        await close()
                if reader.interrupts is None:
                    raise RuntimeError("the agent's events have ended without RUN_FINISHED")
                store = partial(_store_run, own, turn, name, reader)
                if not reader.interrupts:
                    await own.store_last(store)
                    return
                await store()
            if not turn._steps[name]["interrupts"]:
                return
            parts += _stored_parts(turn, name)
            resume = [
                await _resolve(own, f"interrupt-{own.prefix}{number}-{index}", interrupt, approval_timeout)
                for index, interrupt in enumerate(turn._steps[name]["interrupts"], 1)
            ]


async def _store_run(own: Run, turn: Turn, name: str, reader: _Reader) -> None:
    """Large parts go ahead in pieces. Each is named for its text, since a failed try leaves some behind."""
    stored: dict[str, Any] = {"interrupts": reader.interrupts, **own.mark()}
    text = json.dumps(parts := reader.merged_parts())
    if len(text) <= PIECE_CHARACTERS:
        stored["parts"] = parts
    else:
        for start in range(0, len(text), PIECE_CHARACTERS):
            piece = text[start : start + PIECE_CHARACTERS]
            stored.setdefault("pieces", []).append(step := f"{name}-{digest(piece)}")
            if step not in turn._steps:
                await turn.step(step, partial(str, piece))
    await turn.step(name, lambda: stored)


def _stored_parts(turn: Turn, name: str) -> list[Part]:
    stored = turn._steps[name]
    if "parts" in stored:
        return list(stored["parts"])
    return list(json.loads("".join(turn._steps[piece] for piece in stored["pieces"])))


async def _resolve(own: Run, name: str, interrupt: dict[str, Any], timeout: Duration) -> dict[str, Any]:
    expiry = interrupt.get("expiresAt")
    reply = await own.wait(
        name, interrupt, TypeAdapter(datetime).validate_python(expiry) if expiry else timeout
    )
    status = "cancelled" if reply is None else "resolved"
    return {"interruptId": interrupt["id"], "status": status, "payload": reply}


def _messages_of(id: str, content: Any, parts: list[Part], is_accepted: bool) -> list[dict[str, Any]]:
    """`is_accepted` says that no model has refused those parts."""
    messages: list[dict[str, Any]] = [{"id": id, "role": "user", "content": _parts.as_text(content)}]
    for index, part in enumerate(parts):
        kind, own_id = _parts.kind_of(part), f"{id}-{index}"
        if kind == "tool_result":
            messages.append(_tool_message(own_id, part, is_accepted))
        elif kind in ("text", "tool_call"):
            # Calls that were made together must be in one message, which their results follow.
            if messages[-1]["role"] != "assistant":
                messages.append({"id": own_id, "role": "assistant"})
            if kind == "text":
                messages[-1]["content"] = messages[-1].get("content", "") + _parts.as_text(part["text"])
            else:
                function = {"name": part["name"], "arguments": _parts.as_text(part["arguments"])}
                messages[-1].setdefault("toolCalls", []).append({"id": part["id"], "function": function})
    return messages


def _tool_message(id: str, part: Part, is_accepted: bool) -> dict[str, Any]:
    """A result that is a list of AG-UI's own content, such as images, stays one, unless it has links."""
    text = _parts.as_text(part["result"])
    message: dict[str, Any] = {"id": id, "role": "tool", "toolCallId": part["id"], "content": text}
    if is_accepted and isinstance(part["result"], list) and part["result"]:
        with contextlib.suppress(ValidationError):
            ToolMessage.model_validate(with_content := message | {"content": json.loads(text)})
            # A link may expire, and a model would then refuse every later turn.
            if all(it["type"] == "text" or it["source"]["type"] == "data" for it in part["result"]):
                return with_content
    return message


class _Reader:
    """Makes parts of one run's events."""

    def __init__(self, turn: Turn) -> None:
        self._turn = turn
        self._parts: list[Part] = []
        # The calls whose arguments are still coming, by their ids: each one's name, and then those pieces.
        self._calls: dict[str, list[str]] = {}
        # The call that chunks are about. No event ends it, other than one about something else.
        self._chunked: str | None = None
        # None until the run has finished.
        self.interrupts: list[dict[str, Any]] | None = None

    def take(self, event: BaseEvent) -> list[Part]:
        self._parts += (parts := [*self._parts_of(event)])
        return parts

    def merged_parts(self) -> list[Part]:
        parts: list[Part] = []
        for kind, group in itertools.groupby(self._parts, lambda part: part["type"]):
            run, is_text = [*group], kind in ("text", "reasoning")
            parts += [{"type": kind, "text": "".join(part["text"] for part in run)}] if is_text else run
        return parts

    def _parts_of(self, event: Any) -> Iterator[Part]:
        kind = event.type.value
        goes_on = kind == "TOOL_CALL_CHUNK" and event.tool_call_id in (None, self._chunked)
        if self._chunked and not goes_on and kind not in ("RAW", *KEPT_EVENTS):
            yield self._end_call(self._chunked)
            self._chunked = None
        match kind:
            case "TEXT_MESSAGE_CONTENT" | "TEXT_MESSAGE_CHUNK" if event.delta:
                yield {"type": "text", "text": event.delta}
            case "REASONING_MESSAGE_CONTENT" | "REASONING_MESSAGE_CHUNK" if event.delta:
                yield _parts.reasoning(event.delta)
            case "TOOL_CALL_START":
                self._calls[event.tool_call_id] = [event.tool_call_name]
            case "TOOL_CALL_ARGS":
                self._calls[event.tool_call_id].append(event.delta)
            case "TOOL_CALL_END":
                yield self._end_call(event.tool_call_id)
            case "TOOL_CALL_CHUNK":
                self._chunked = self._chunked or event.tool_call_id
                self._calls.setdefault(self._chunked, [event.tool_call_name]).append(event.delta or "")
            case "TOOL_CALL_RESULT":
                yield _parts.tool_result(event.tool_call_id, _as_json(event)["content"])
            case "RUN_ERROR":
                # Frameworks put their exceptions' text here, which readers are not to see.
                raise RuntimeError(f"the agent has failed: {event.message}")
            case "RUN_FINISHED":
                self.interrupts = _as_json(event).get("outcome", {}).get("interrupts", [])
                for usage in event.usage or []:
                    self._turn.add_usage(
                        input_tokens=usage.input_tokens or 0, output_tokens=usage.output_tokens or 0
                    )
            case _ if kind in KEPT_EVENTS:
                yield {"type": "ag_ui", "event": _as_json(event)}

    def _end_call(self, id: str) -> Part:
        name, *pieces = self._calls.pop(id)
        return _parts.tool_call(id, name, "".join(pieces))


def _as_json(event: BaseEvent) -> dict[str, Any]:
    return event.model_dump(mode="json", by_alias=True)
