"""Serves turns to AG-UI's clients."""

from __future__ import annotations

import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from datetime import datetime, timezone
from functools import partial
from typing import Any
from urllib.parse import quote, unquote

from ag_ui import core
from fastapi import HTTPException, Request
from fastapi.responses import StreamingResponse
from pydantic import TypeAdapter
from starlette.types import Receive, Scope, Send

from .._errors import Error
from ..turns import Event, Part, Turns, TurnState, WhenBusy
from ..turns._link import encode
from ..turns._recheck import login_check
from ..turns.fastapi import _EVENT_HEADERS, _http_errors
from . import _parts

_Check = Callable[[], Awaitable[None]]
_ANY_EVENT: TypeAdapter[core.BaseEvent] = TypeAdapter(core.Event)
# AG-UI's clients do not reconnect, so a run can't be ended to have it checked anew. It is checked this often.
RECHECK_SECONDS = 20.0


async def respond(
    turns: Turns, conversation: str, input: core.RunAgentInput, *, when_busy: WhenBusy = "queue"
) -> StreamingResponse:
    """Sends the input's last user message and its `resume`, and streams that message's turn as one run.

    The message's id is the turn's, so repeating a request attaches to its answer, on any server.

    If `turns` is a router's, that router's `authorize` and `authorize_reply` apply. They need the request, so
    nothing is stored until the route has returned the response. Otherwise the caller must check access.
    """
    asked = [index for index, message in enumerate(input.messages) if message.role == "user"]
    if not asked:
        raise HTTPException(400, "the input must have a user's message")
    message, access = input.messages[asked[-1]].model_dump(mode="json", by_alias=True), turns._access

    run = _Run(input, asked[-1])
    if access is None or access.is_open:
        await _store(turns, conversation, input, message, when_busy, run)
    if access is None:
        events = _stream(turns, conversation, run, [])
        return StreamingResponse(events, media_type="text/event-stream", headers=_EVENT_HEADERS)

    async def begin_if_allowed(request: Request) -> AsyncIterator[str]:
        has_reply = any(entry.status != "cancelled" for entry in input.resume or [])
        await (access.check_reply if has_reply else access.check)(request, conversation)
        checks: list[_Check] = [partial(access.check, request, conversation)]
        if check := await login_check(request, access.route, conversation):
            checks.append(check)
        if not access.is_open:
            await _store(turns, conversation, input, message, when_busy, run)
        return _stream(turns, conversation, run, checks)

    return _DeferredResponse(begin_if_allowed)


class _DeferredResponse(StreamingResponse):
    """Makes its events from its request when it is sent. An `HTTPException` from that is still answered."""

    def __init__(self, begin: Callable[[Request], Awaitable[AsyncIterator[str]]]) -> None:
        super().__init__((), media_type="text/event-stream", headers=_EVENT_HEADERS)
        self._begin = begin

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        # The route has read the body, so a second read must fail instead of waiting for it.
        self.body_iterator = await self._begin(Request(scope))
        await super().__call__(scope, receive, send)


async def _store(
    turns: Turns,
    conversation: str,
    input: core.RunAgentInput,
    message: dict[str, Any],
    when_busy: WhenBusy,
    run: _Run,
) -> None:
    with _http_errors():
        if input.resume:
            run.resume(
                run.find(await turns.read(conversation, last=1)) or run.find(await turns.read(conversation))
            )
        for entry in input.resume or []:
            id, _, name = entry.interrupt_id.partition("/")
            if entry.status == "cancelled":
                await turns._cancel(conversation, unquote(id), name)
            else:
                await turns.reply(
                    conversation, unquote(id), {} if entry.payload is None else entry.payload, name=name
                )
        await turns.send(conversation, message["content"], id=message["id"], when_busy=when_busy)


def _encode(event: core.BaseEvent) -> str:
    """AG-UI's own encoder refuses half of a surrogate pair, which a model's token can be."""
    return f"data: {encode(event.model_dump(mode='json', by_alias=True)).decode()}\n\n"


async def _stream(turns: Turns, conversation: str, run: _Run, checks: list[_Check]) -> AsyncIterator[str]:
    checked_at = time.monotonic()
    yield _encode(core.RunStartedEvent(**run.ids))
    try:
        async with contextlib.aclosing(turns.watch(conversation, last=1)) as events:
            async for event in events:
                # A snapshot may be of another conversation, which has taken the name.
                is_due = event["type"] == "snapshot" or time.monotonic() >= checked_at + RECHECK_SECONDS
                if event["type"] == "snapshot":
                    turn = run.find(event["turns"]) or run.find(await turns.read(conversation))
                    if turn is None:
                        yield _encode(core.RunErrorEvent(message="the turn has been deleted", code="deleted"))
                        return
                    event = {"type": "turn", "turn": turn}
                if is_due:
                    for check in checks:
                        await check()
                    checked_at = time.monotonic()
                # A comment keeps a silent connection open.
                yield "".join(map(_encode, run.take(event))) or ":\n\n"
                if run.has_ended:
                    return
    except Error as error:
        yield _encode(core.RunErrorEvent(message=str(error), code="unavailable"))
    except HTTPException as error:
        yield _encode(core.RunErrorEvent(message=str(error.detail), code="forbidden"))


def _changes_state(part: Part) -> bool:
    match part:
        case {"type": "ag_ui", "event": {"type": "STATE_SNAPSHOT" | "STATE_DELTA"}}:
            return True
    return False


class _Run:
    """Makes one run's events of one turn's. Each part is a message."""

    def __init__(self, input: core.RunAgentInput, asked: int) -> None:
        self.ids: dict[str, Any] = {"thread_id": input.thread_id, "run_id": input.run_id}
        self.has_ended = False
        self._id = input.messages[asked].id
        self._before, answer = input.messages[: asked + 1], input.messages[asked + 1 :]
        # Whether the client has some of an answer that this run has not sent.
        self._is_stale = bool(answer)
        self._reasoning_ids = {message.id for message in answer if message.role == "reasoning"}
        self._shown: list[Part] = []
        self._created_at: int | None = None
        # The client's state when it began this run, and the answer's changes of state that are in that.
        self._state = {} if input.state is None else input.state
        self._applied: list[Part] = []
        self._resumed = {entry.interrupt_id for entry in input.resume or []}
        # How many changes of state are among the shown parts, and whether any of those has been sent.
        self._changes, self._has_sent_change = 0, False

    def resume(self, turn: TurnState | None) -> None:
        """A client that answers a wait has had all that came before it. A repeat answers an earlier wait."""
        if turn and turn["wait"] and self._interrupt_id(turn["wait"]) in self._resumed:
            self._applied = list(filter(_changes_state, turn["parts"]))

    def find(self, turns: list[TurnState]) -> TurnState | None:
        """Passes over a later conversation's turn that has the same id."""
        for turn in turns:
            if turn["id"] == self._id and self._created_at in (None, turn["created_at"]):
                self._created_at = turn["created_at"]
                return turn
        return None

    def take(self, event: Event) -> Iterator[core.BaseEvent]:
        if event["type"] == "turn" and event["turn"]["id"] == self._id:
            yield from self._replace(event["turn"]["parts"])
            if ending := self._ending(event["turn"]):
                self.has_ended = True
                yield from self._close()
                yield ending
        elif event["type"] in ("text", "part") and event["id"] == self._id:
            if "part" in event:
                part, extends = event["part"], event["index"] < len(self._shown)
            else:
                part = {"type": "text", "text": event["text"]}
                extends = bool(self._shown) and {**self._shown[-1], "text": part["text"]} == part
            yield from self._extend(part["text"]) if extends else self._add(part)

    @property
    def _message_id(self) -> str:
        return f"{self._id}-{len(self._shown) - 1}"

    def _replace(self, parts: list[Part]) -> Iterator[core.BaseEvent]:
        if parts == self._shown and not self._is_stale:
            return
        if self._shown or self._is_stale:
            yield from self._close()
            # A client keeps the reasoning that a snapshot leaves out.
            emptied = [core.ReasoningMessage(id=id, content="") for id in sorted(self._reasoning_ids)]
            yield core.MessagesSnapshotEvent(messages=[*self._before, *emptied])
        if self._has_sent_change:
            yield core.StateSnapshotEvent(snapshot=self._state)
        self._shown, self._is_stale = [], False
        self._changes, self._has_sent_change = 0, False
        for part in parts:
            yield from self._add(part)

    def _add(self, part: Part) -> Iterator[core.BaseEvent]:
        yield from self._close()
        self._shown.append(dict(part))
        id = self._message_id
        match _parts.kind_of(part):
            case "text":
                yield core.TextMessageStartEvent(message_id=id, role="assistant")
                yield from self._delta(part["text"])
            case "reasoning":
                self._reasoning_ids.add(id)
                yield core.ReasoningStartEvent(message_id=id)
                yield core.ReasoningMessageStartEvent(message_id=id)
                yield from self._delta(part["text"])
            case "tool_call":
                yield core.ToolCallStartEvent(
                    tool_call_id=part["id"], tool_call_name=part["name"], parent_message_id=id
                )
                yield core.ToolCallArgsEvent(tool_call_id=part["id"], delta=_parts.as_text(part["arguments"]))
                yield core.ToolCallEndEvent(tool_call_id=part["id"])
            case "tool_result":
                result = "" if "result_step" in part else _parts.as_text(part["result"])
                yield core.ToolCallResultEvent(message_id=id, tool_call_id=part["id"], content=result)
            case _ if _changes_state(part):
                self._changes += 1
                if self._has_sent_change or self._applied[self._changes - 1 : self._changes] != [part]:
                    self._has_sent_change = True
                    yield _ANY_EVENT.validate_python(part["event"])
            case _ if part["type"] == "ag_ui":
                yield _ANY_EVENT.validate_python(part["event"])
            case _:
                yield core.CustomEvent(name=part["type"], value=part)

    def _extend(self, text: str) -> Iterator[core.BaseEvent]:
        self._shown[-1]["text"] += text
        return self._delta(text)

    def _delta(self, text: str) -> Iterator[core.BaseEvent]:
        part = self._shown[-1]
        if part["type"] == "text":
            yield core.TextMessageContentEvent(message_id=self._message_id, delta=text)
        elif part["type"] == "reasoning":
            yield core.ReasoningMessageContentEvent(message_id=self._message_id, delta=text)
        else:
            yield core.CustomEvent(name=part["type"], value={**part, "text": text})

    def _close(self) -> Iterator[core.BaseEvent]:
        kind = _parts.kind_of(self._shown[-1]) if self._shown else None
        if kind == "text":
            yield core.TextMessageEndEvent(message_id=self._message_id)
        elif kind == "reasoning":
            yield core.ReasoningMessageEndEvent(message_id=self._message_id)
            yield core.ReasoningEndEvent(message_id=self._message_id)

    def _ending(self, turn: TurnState) -> core.BaseEvent | None:
        if error := turn["error"]:
            return core.RunErrorEvent(message=error["message"], code=error["code"])
        if turn["status"] in ("failed", "parked"):
            return core.RunErrorEvent(message=f"the turn is {turn['status']}", code=turn["status"])
        if turn["status"] in ("stopped", "interrupted"):
            return core.RunFinishedEvent(**self.ids, outcome=core.RunFinishedCancelledOutcome())
        if wait := turn["wait"]:
            outcome = core.RunFinishedInterruptOutcome(interrupts=[self._interrupt(wait, turn["until"] or 0)])
            return core.RunFinishedEvent(**self.ids, outcome=outcome)
        return core.RunFinishedEvent(**self.ids) if turn["status"] == "completed" else None

    def _interrupt_id(self, wait: dict[str, Any]) -> str:
        return f"{quote(self._id, safe='')}/{wait['name']}"

    def _interrupt(self, wait: dict[str, Any], until: int) -> core.Interrupt:
        fields: dict[str, Any] = {"reason": "input_required", "metadata": {"prompt": wait["prompt"]}}
        match wait["prompt"]:
            case {"id": str(), "reason": str()} as interrupt if wait["name"].startswith("interrupt-"):
                fields = dict(interrupt)
            case {"type": "tool_call", "id": str(call)}:
                fields.update(reason="tool_call", toolCallId=call)
            case str(question):
                fields.update(message=question)
        expiry = datetime.fromtimestamp(until / 1000, timezone.utc).isoformat()
        return core.Interrupt.model_validate({**fields, "id": self._interrupt_id(wait), "expiresAt": expiry})
