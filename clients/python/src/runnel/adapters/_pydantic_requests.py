"""Keeps the requests of a Pydantic AI run that are not what AG-UI's events say, for its later runs.

The events have a result as its tool has returned it. The run's history has it as a processor has masked it,
with what was enqueued and which capabilities were loaded. Such a request is kept in private parts, and takes
the place of the user's message or of the results that it was made of (journal 5368).
"""

from __future__ import annotations

import dataclasses
import itertools
import json
import uuid
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from ag_ui.core import RunAgentInput
from pydantic_ai import CallToolsNode, ModelRequestNode, RunContext
from pydantic_ai.capabilities import AbstractCapability, CapabilityOrdering
from pydantic_ai.messages import (
    ModelMessage,
    ModelMessagesTypeAdapter,
    ModelRequest,
    ModelResponse,
    ToolReturnPart,
    UserPromptPart,
)

from ..turns import Part
from . import _content, _parts
from ._pydantic_steps import Json, Tell, packed, unpacked
from ._step_log import pieces_of, texts_in

_OF = "pydantic-ai-request"
# Each run makes its own instructions and settings, and what it has rejected is for no later one.
_KEPT = (
    "user-prompt",
    "system-prompt",
    "tool-return",
    "capability",
    "tool-availability-delta",
    "capability-load-delta",
)
_LEFT_OUT = "[An attachment has been left out.]"


class Requests(AbstractCapability[Any]):
    """For one run. `tell` returns once the answer has the parts.

    `added` is how many messages in the user's role a wrapper has put after the turn's own.
    """

    def __init__(self, tell: Tell, output_tools: set[str], added: int) -> None:
        self._tell, self._output_tools, self._added = tell, output_tools, added
        # The ids of the latest response's calls. None before the first.
        self._calls: list[str] | None = None
        # What the events have said of the next request.
        self._known: list[bytes] = []
        # The history's prompts before the processors, and the indexes of those that begin the next request.
        self._prompts: list[UserPromptPart] = []
        self._asked = range(0)

    def get_ordering(self) -> CapabilityOrdering:
        return CapabilityOrdering(position="innermost")

    async def before_node_run(self, ctx: RunContext[Any], *, node: Any) -> Any:
        if isinstance(node, CallToolsNode):
            calls = node.model_response.tool_calls
            self._calls = [it.tool_call_id for it in calls if it.tool_name not in self._output_tools]
        elif isinstance(node, ModelRequestNode):
            messages = [*(it for it in ctx.messages if it is not node.request), node.request]
            self._prompts = _prompts_in(messages)
            end = len(self._prompts) - (self._added if self._calls is None else 0)
            count = 1 if self._calls is None else len(_prompts_in(_after(messages, None) or []))
            self._asked = range(max(end - count, 0), end)
            said = (
                it for it in _parts_in(self._own(messages)) if isinstance(it, ToolReturnPart | UserPromptPart)
            )
            # Only an enqueued message follows a response without calls.
            self._known = [] if self._calls == [] else [*map(_gist, said)]
        return node

    async def before_model_request(self, ctx: RunContext[Any], request_context: Any) -> Any:
        if (own := self._own(ctx.messages)) and [*map(_gist, _parts_in(own))] != self._known:
            await self._tell(self._parts_of(own))
        return request_context

    def at_pause(self, messages: list[ModelMessage]) -> list[Part]:
        """What has been enqueued waits in the history for the run that resumes."""
        own = self._own(messages) if self._calls else []
        return [] if all(isinstance(it, ToolReturnPart) for it in _parts_in(own)) else self._parts_of(own)

    def _own(self, messages: Sequence[ModelMessage]) -> list[ModelMessage]:
        """What the run has added since its latest response."""
        if self._calls:
            tail = _after(messages, self._calls) or []
            parts = [*_parts_in(tail)]
        else:
            tail, parts = self._from_prompt(messages)
        parts = [
            it for it in parts if not isinstance(it, ToolReturnPart) or it.tool_call_id in (self._calls or ())
        ]
        kept = {id(it) for it in parts if it.part_kind in _KEPT}
        return _with_parts(tail, lambda it: _bare(it) if id(it) in kept else None)

    def _from_prompt(self, messages: Sequence[ModelMessage]) -> tuple[list[ModelMessage], list[Any]]:
        """The messages and the parts from the request's own prompt on. Nothing if that can't be told."""
        now = _counterparts(self._prompts, _prompts_in(messages))
        if not self._asked or (first := now[self._asked[0]]) is None:
            return [], []
        start = next(at for at, it in enumerate(messages) if any(each is first for each in it.parts))
        others = {id(it) for at, it in enumerate(now) if at not in self._asked}
        parts = itertools.dropwhile(lambda it: it is not first, _parts_in(messages[start:]))
        return [*messages[start:]], [it for it in parts if id(it) not in others]

    def _parts_of(self, own: list[ModelMessage]) -> list[Part]:
        text = json.dumps({"calls": self._calls or [], "messages": [*map(packed, own)]})
        parts: list[Part] = [{"type": _parts.OWN_MESSAGE, "of": _OF, "result": it} for it in pieces_of(text)]
        if self._calls == []:
            words = "\n".join(_text_of(it) for it in _parts_in(own) if isinstance(it, UserPromptPart))
            parts.insert(
                0, {"type": _parts.USER_MESSAGE, "id": uuid.uuid4().hex, "result": words or _LEFT_OUT}
            )
        return parts


@dataclasses.dataclass(frozen=True)
class Answered:
    """A turn, with the parts that the agent's messages were made of."""

    id: str
    parts: list[Part]
    # Whether a model may have refused anything in it but its text.
    is_suspect: bool


def with_requests(
    messages: list[ModelMessage],
    given: Sequence[Any],
    request: Json,
    turns: list[Answered],
    owners: dict[int, str],
) -> list[ModelMessage]:
    """`messages` were made of AG-UI's `given`. What a wrapper has changed in the `request` stands.

    `owners` has the id of the call that each content of a result has come with, by that part's own id.
    """
    if not (records := [*_records_in(turns)]):
        return messages
    sent = RunAgentInput.model_validate(request).messages
    contents, users = {it.id: it.content for it in sent}, [it.id for it in sent if it.role == "user"]
    changed = [it for it in given if it.id in contents and it.content != contents[it.id]]
    skipped = {getattr(it, "tool_call_id", it.id) for it in changed}
    asked = [it.id for it in given if it.role == "user" and it.content != []]
    found = [it for it in _parts_in(messages) if isinstance(it, UserPromptPart) and id(it) not in owners]
    prompts = dict(zip(asked, found, strict=True)) if len(asked) == len(found) else {}
    # The latest record of a place counts.
    after_responses: dict[int, list[ModelMessage]] = {}
    for_prompts: dict[int, list[ModelMessage]] = {}
    for turn, index, calls, own in records:
        if not calls and turn.id in users:
            number = sum(it["type"] == _parts.USER_MESSAGE for it in turn.parts[:index])
            if (user := users[users.index(turn.id) + number]) in prompts and user not in skipped:
                for_prompts[id(prompts[user])] = _mask_of(prompts[user], own) if turn.is_suspect else own
        elif skipped.isdisjoint(calls) and (caller := _caller_of(calls, turn, index, turns, messages)):
            results = _with_parts(own, lambda it: it if isinstance(it, ToolReturnPart) else None)
            after_responses[id(caller)] = results if turn.is_suspect else own
    return [*_replacing_prompts(_replacing_results(messages, after_responses, owners), for_prompts)]


def _mask_of(prompt: UserPromptPart, own: list[ModelMessage]) -> list[ModelMessage]:
    """What a processor has added may be why the model refused. Only a mask of the prompt counts."""
    edited = [it for it in _prompts_in(own)[:1] if _text_of(prompt) not in _text_of(it)]
    edited = [it for it in edited if _content.may_be_mask(_text_of(it), _text_of(prompt))]
    return [ModelRequest(parts=edited or [prompt])]


def _records_in(turns: list[Answered]) -> Iterator[tuple[Answered, int, list[str], list[ModelMessage]]]:
    for turn in turns:
        own = [(at, it["result"]) for at, it in enumerate(turn.parts) if it.get("of") == _OF]
        ends = [at for at, (index, count, _) in own if index + 1 == count]
        for at, record in zip(ends, map(json.loads, texts_in(it for _, it in own)), strict=True):
            messages = [*map(unpacked, record["messages"])]
            if turn.is_suspect:
                messages = _with_parts([it for it in messages if isinstance(it, ModelRequest)], _plain)
            yield turn, at, record["calls"], messages


def _caller_of(
    calls: list[str], turn: Answered, index: int, turns: list[Answered], messages: list[ModelMessage]
) -> ModelResponse | None:
    """Some models give a later call the same id, and a wrapper may have left the first messages out."""
    after = next(at for at, it in enumerate(turns) if it is turn) + 1
    later = [*turn.parts[index:], *(part for it in turns[after:] for part in it.parts)]
    responses = [it for it in reversed(messages) if isinstance(it, ModelResponse)]
    for call in (it for it in calls if _count_of(it, turn.parts[:index])):
        callers = [it for it in responses for each in it.tool_calls if each.tool_call_id == call]
        return next(iter(callers[_count_of(call, later) :]), None)
    return None


def _count_of(call: str, parts: list[Part]) -> int:
    return sum(it["type"] == "tool_call" and it.get("id") == call for it in parts)


def _replacing_results(
    messages: list[ModelMessage], records: dict[int, list[ModelMessage]], owners: dict[int, str]
) -> Iterator[ModelMessage]:
    covered: set[str] = set()

    def other(part: Any) -> Any:
        call = part.tool_call_id if isinstance(part, ToolReturnPart) else owners.get(id(part))
        return None if call in covered else part

    for message in messages:
        if isinstance(message, ModelRequest):
            yield from _with_parts([message], other) if covered else [message]
            continue
        yield message
        own = _fitting(records.get(id(message), []), message)
        covered = {it.tool_call_id for it in _parts_in(own) if isinstance(it, ToolReturnPart)}
        yield from own


def _fitting(own: list[ModelMessage], response: ModelResponse) -> list[ModelMessage]:
    """A stop may have left a call out."""
    made = {it.tool_call_id for it in response.tool_calls}
    return _with_parts(
        own, lambda it: None if isinstance(it, ToolReturnPart) and it.tool_call_id not in made else it
    )


def _replacing_prompts(
    messages: Iterator[ModelMessage], records: dict[int, list[ModelMessage]]
) -> Iterator[ModelMessage]:
    for message in messages:
        start = 0
        for at, part in enumerate(message.parts):
            if isinstance(message, ModelRequest) and id(part) in records:
                yield from [dataclasses.replace(message, parts=message.parts[start:at])] if at > start else []
                yield from records[id(part)]
                start = at + 1
        if not start:
            yield message
        elif isinstance(message, ModelRequest) and start < len(message.parts):
            yield dataclasses.replace(message, parts=message.parts[start:])


def _after(messages: Sequence[ModelMessage], calls: list[str] | None) -> list[ModelMessage] | None:
    """Those after the response that has made these calls, or without any after the last."""
    for at, it in reversed([*enumerate(messages)]):
        if isinstance(it, ModelResponse) and (
            not calls or any(c.tool_call_id in calls for c in it.tool_calls)
        ):
            return [*messages[at + 1 :]]
    return None if calls else [*messages]


def _prompts_in(messages: Sequence[ModelMessage]) -> list[UserPromptPart]:
    return [it for it in _parts_in(messages) if isinstance(it, UserPromptPart)]


def _counterparts(before: list[UserPromptPart], after: list[UserPromptPart]) -> list[UserPromptPart | None]:
    """What a processor has made of each prompt: the same object, a copy, or a new one in its place."""
    same = {id(it) for it in after}
    counts = Counter(it.timestamp for it in [*before, *after])
    copies = {it.timestamp: it for it in after if counts[it.timestamp] == 2}
    found = [it if id(it) in same else copies.get(it.timestamp) for it in before]
    if len(before) == len(after) and all(
        it is None or it is now for it, now in zip(found, after, strict=True)
    ):
        # If two new ones differ from those in their places, they may have changed places.
        edited = (
            it is None and old.content != now.content
            for it, old, now in zip(found, before, after, strict=True)
        )
        return [*after] if sum(edited) <= 1 else found
    return found


def _parts_in(messages: Sequence[ModelMessage]) -> Iterator[Any]:
    return (part for it in messages if isinstance(it, ModelRequest) for part in it.parts)


def _with_parts(messages: Sequence[ModelMessage], change: Callable[[Any], Any]) -> list[ModelMessage]:
    """A part that becomes None is left out, and so is a request without parts."""
    changed = (
        dataclasses.replace(it, parts=[*filter(None, map(change, it.parts))], instructions=None)
        if isinstance(it, ModelRequest)
        else it
        for it in messages
    )
    return [it for it in changed if it.parts]


def _bare(part: Any) -> Any:
    """No model is given a result's metadata, which may be any object."""
    return dataclasses.replace(part, metadata=None) if isinstance(part, ToolReturnPart) else part


def _plain(part: Any) -> Any:
    if isinstance(part, UserPromptPart):
        return UserPromptPart(_text_of(part))
    if isinstance(part, ToolReturnPart):
        text = part.model_response_str() + (f"\n{_LEFT_OUT}" if part.files else "")
        return ToolReturnPart(part.tool_name, text, part.tool_call_id)
    return None


def _text_of(prompt: UserPromptPart) -> str:
    items = [prompt.content] if isinstance(prompt.content, str) else prompt.content
    texts = (it if isinstance(it, str) else getattr(it, "content", _LEFT_OUT) for it in items)
    return "\n".join(map(str, texts))


def _gist(part: Any) -> bytes:
    return ModelMessagesTypeAdapter.dump_json([ModelRequest(parts=[part])], fallback=str)
