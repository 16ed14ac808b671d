"""Serves turns to AG-UI's clients."""

from __future__ import annotations

import contextlib
import json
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

from .._errors import Error, Refused
from .._values import Position
from ..turns import Event, Part, Turns, TurnState, WhenBusy
from ..turns._link import encode
from ..turns._recheck import login_check
from ..turns.fastapi import _EVENT_HEADERS, _http_errors
from ..wire import runnel_pb2 as pb
from ..wire.codes import Code
from . import _content, _parts
from ._records import GONE

_Check = Callable[[], Awaitable[None]]
_ANY_EVENT: TypeAdapter[core.BaseEvent] = TypeAdapter(core.Event)
# AG-UI's clients do not reconnect, so a run can't be ended to have it checked anew. It is checked this often.
RECHECK_SECONDS = 20.0
# A message's header with the state of the page that sent it, which the answer's deltas start from.
STATE_HEADER = "ag-ui-state"
# A larger state is not stored, since each message's copy counts towards the conversation's size.
MAX_STATE_BYTES = 32 << 10
# A run outlasts no longer back-off. A turn that has only shared a poison message's servers has shorter ones.
MAX_BACKOFF_MS = 60_000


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
    """An HTTP error says that nothing is stored, so one that follows a stored reply is the run's instead."""
    has_replied = False
    try:
        with _http_errors():
            if input.resume:
                latest = run.find(await turns.read(conversation, last=1))
                run.resume(latest or run.find(await turns.read(conversation)))
            else:
                run.note_latest(await turns.read(conversation, last=1))
            for entry in input.resume or []:
                await _reply(turns, conversation, entry)
                has_replied = True
            await _send(turns, conversation, message, when_busy, json.dumps(run.state))
    except HTTPException as error:
        if not (has_replied and error.status_code < 500):
            raise
        run.refusal = f"a reply has been stored, but the rest of the request is refused: {error.detail}"


async def _reply(turns: Turns, conversation: str, entry: core.ResumeEntry) -> None:
    id, _, name = entry.interrupt_id.partition("/")
    if entry.status == "cancelled":
        await turns._cancel(conversation, unquote(id), name)
    else:
        await turns.reply(
            conversation, unquote(id), {} if entry.payload is None else entry.payload, name=name
        )


async def _send(
    turns: Turns, conversation: str, message: dict[str, Any], when_busy: WhenBusy, state: str
) -> None:
    send = partial(turns.send, conversation, message["content"], id=message["id"], when_busy=when_busy)
    try:
        await send(headers={STATE_HEADER: state} if len(state) <= MAX_STATE_BYTES else None)
    except Refused as error:
        if error.code != Code.MESSAGE_TOO_LARGE:
            raise
        await send()


async def _sender_s_state(turns: Turns, conversation: str, turn: TurnState) -> bytes | None:
    """Gives None if it was not stored, has been trimmed, or is hidden from this client's token."""
    generation, life, seq = map(int, turn["cursor"].split("-"))
    try:
        page = await turns._client.read(
            conversation, Position(life, seq), limit=1, generation=generation, topic=turns._topic
        )
    except Refused as error:
        if error.code not in GONE:
            raise
        return None
    return dict(page.messages[0].headers).get(STATE_HEADER) if page.messages else None


async def _backs_off(turns: Turns, conversation: str) -> bool:
    """Whether it does so for long, by the cluster's clock. A handler's `Postpone` is no back-off."""

    def is_long(answer: pb.Answer) -> bool:
        channel = answer.channel
        default = (it for it in channel.groups if it.name == "default")
        return any(it.paused.retry_at > channel.time + MAX_BACKOFF_MS for it in default)

    return await turns._client._ask(
        pb.Call(inspect=pb.Empty()), is_long, conversation, turns._topic, None, None
    )


def _encode(event: core.BaseEvent) -> str:
    """AG-UI's own encoder refuses half of a surrogate pair, which a model's token can be."""
    return f"data: {encode(event.model_dump(mode='json', by_alias=True)).decode()}\n\n"


async def _stream(turns: Turns, conversation: str, run: _Run, checks: list[_Check]) -> AsyncIterator[str]:
    checked_at = time.monotonic()
    yield _encode(core.RunStartedEvent(**run.ids))
    if run.refusal:
        yield _encode(core.RunErrorEvent(message=run.refusal, code="partly_refused"))
        return
    try:
        async with contextlib.aclosing(turns.watch(conversation, last=1)) as events:
            async for event in events:
                # A snapshot may be of another conversation, which has taken the name.
                is_due = event["type"] == "snapshot" or time.monotonic() >= checked_at + RECHECK_SECONDS
                changed = event.get("turns") or ([event["turn"]] if "turn" in event else [])
                if event["type"] == "snapshot":
                    turn = run.find(event["turns"]) or run.find(await turns.read(conversation))
                    if turn is None:
                        yield _encode(core.RunErrorEvent(message="the turn has been deleted", code="deleted"))
                        return
                    if run.may_have_had_changes(turn):
                        run.start_from(await _sender_s_state(turns, conversation, turn))
                    event = {"type": "turn", "turn": turn}
                if is_due:
                    for check in checks:
                        await check()
                    checked_at = time.monotonic()
                # A comment keeps a silent connection open.
                yield "".join(map(_encode, run.take(event))) or ":\n\n"
                if run.has_ended:
                    return
                if any(it["status"] == "postponed" for it in changed) and await _backs_off(
                    turns, conversation
                ):
                    yield "".join(map(_encode, run.give_up()))
                    return
    except Error as error:
        yield _encode(core.RunErrorEvent(message=str(error), code="unavailable"))
    except HTTPException as error:
        yield _encode(core.RunErrorEvent(message=str(error.detail), code="forbidden"))
    except _StateUnknown:
        why = "the answer has a delta, and what that starts from is not stored"
        yield _encode(core.RunErrorEvent(message=why, code="state_unknown"))


class _StateUnknown(Exception):
    pass


def _changes_state(part: Part) -> bool:
    match part:
        case {"type": "ag_ui", "event": {"type": "STATE_SNAPSHOT" | "STATE_DELTA"}}:
            return True
    return False


def _activity_in(part: Part, kind: str) -> str | None:
    match part:
        case {"type": "ag_ui", "event": {"type": found, "messageId": str(id)}} if found == kind:
            return id
    return None


class _Run:
    """Makes one run's events of one turn's. Each part is a message, unless only events split its text."""

    def __init__(self, input: core.RunAgentInput, asked: int) -> None:
        self.ids: dict[str, Any] = {"thread_id": input.thread_id, "run_id": input.run_id}
        self.has_ended = False
        self.refusal: str | None = None
        self._id = input.messages[asked].id
        self._before, answer = input.messages[: asked + 1], input.messages[asked + 1 :]
        # Whether the client has some of an answer that this run has not sent.
        self._is_stale = bool(answer)
        self._reasoning_ids = {message.id for message in answer if message.role == "reasoning"}
        self._shown: list[Part] = []
        # A client overwrites a call that has a new one's id, and some models reuse theirs. These are the ids
        # of the earlier answers' calls, and the id that the client knows for each of this answer's.
        assistant_s = (it for it in self._before if it.role == "assistant")
        self._earlier_calls = {call.id for it in assistant_s for call in it.tool_calls or []}
        self._calls: dict[str, str] = {}
        self._created_at: int | None = None
        # The type and the id of the message of text or reasoning that has not ended.
        self._open: tuple[str, str] | None = None
        # The activities that the shown parts have begun. No snapshot takes back a delta to any other.
        self._activities: set[str] = set()
        # Those deltas: how many are shown, and the ones that the client has had, if that is known.
        self._outside_deltas = 0
        self._had_outside: list[Part] | None = None
        # A state that the client may be taken back to, and the answer's changes of state that are in that.
        self.state: Any = {} if input.state is None else input.state
        self._applied: list[Part] = []
        # Whether that is so. It is not if the client may have had some of the changes in an earlier run.
        self._is_state_known = False
        self._resumed = {entry.interrupt_id for entry in input.resume or []}
        # The conversation's latest turn before this run's message was sent, in a list.
        self._latest: list[TurnState] | None = None
        # How many changes of state are among the shown parts, and whether any of those has been sent.
        self._changes, self._has_sent_change = 0, False
        # Whether the client's state is another than `state`, although this run has sent no change.
        self._must_go_back = False

    def resume(self, turn: TurnState | None) -> None:
        """A client that answers a wait has had all that came before it. A repeat answers an earlier wait."""
        if turn and turn["wait"] and self._interrupt_id(turn["wait"]) in self._resumed:
            self._applied, self._is_state_known = list(filter(_changes_state, turn["parts"])), True
            begun = {_activity_in(part, "ACTIVITY_SNAPSHOT") for part in turn["parts"]} | {None}
            self._had_outside = [
                it for it in turn["parts"] if _activity_in(it, "ACTIVITY_DELTA") not in begun
            ]

    def note_latest(self, latest: list[TurnState]) -> None:
        self._latest = latest

    def may_have_had_changes(self, turn: TurnState) -> bool:
        """A client has had nothing of a turn that has begun since its request."""
        latest, self._latest = self._latest, None
        if latest is not None and (not latest or turn["parent"] == latest[0]["id"]):
            self._is_state_known, self._had_outside = True, []
        return not self._is_state_known

    def start_from(self, stored: bytes | None) -> None:
        if stored is not None:
            state, self._is_state_known = json.loads(stored), True
            self.state, self._must_go_back = state, state != self.state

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
            if event["turn"]["resumed"] == "restarted":
                # The client may have an earlier attempt's changes, even if this one makes none.
                yield from self._go_back()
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

    def give_up(self) -> Iterator[core.BaseEvent]:
        """AG-UI has no event for a pause, and a page that waits for hours looks broken."""
        yield from self._close()
        why = "the conversation's servers keep failing; it is tried again later, unless its turn is stopped"
        yield core.RunErrorEvent(message=why, code="backing_off")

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
            yield core.StateSnapshotEvent(snapshot=self.state)
        self._shown, self._is_stale, self._activities, self._calls = [], False, set(), {}
        self._changes, self._outside_deltas, self._has_sent_change = 0, 0, False
        for part in parts:
            yield from self._add(part)

    def _go_back(self) -> Iterator[core.BaseEvent]:
        if self._must_go_back:
            self._must_go_back = False
            yield core.StateSnapshotEvent(snapshot=self.state)

    def _add(self, part: Part) -> Iterator[core.BaseEvent]:
        kind = _parts.kind_of(part)
        goes_on = self._open is not None and self._open[0] == kind and self._shown[-1]["type"] == "ag_ui"
        if _parts.is_break(part) or not (goes_on or part["type"] == "ag_ui"):
            yield from self._close()
        self._shown.append(dict(part))
        id = self._message_id
        match kind:
            case _ if _parts.is_break(part) or part["type"] in _parts.PRIVATE:
                pass
            case _ if goes_on:
                yield from self._delta(part["text"])
            case "text":
                self._open = kind, id
                yield core.TextMessageStartEvent(message_id=id, role="assistant")
                yield from self._delta(part["text"])
            case "reasoning":
                self._open = kind, id
                self._reasoning_ids.add(id)
                yield core.ReasoningStartEvent(message_id=id)
                yield core.ReasoningMessageStartEvent(message_id=id)
                yield from self._delta(part["text"])
            case "tool_call":
                is_taken = part["id"] in self._earlier_calls or part["id"] in self._calls
                call = self._calls[part["id"]] = f"{id}-call" if is_taken else part["id"]
                yield core.ToolCallStartEvent(
                    tool_call_id=call, tool_call_name=part["name"], parent_message_id=id
                )
                yield core.ToolCallArgsEvent(tool_call_id=call, delta=_parts.as_text(part["arguments"]))
                yield core.ToolCallEndEvent(tool_call_id=call)
            case "tool_result":
                result = "" if "result_step" in part else _content.for_ag_ui(part["result"])
                call = self._calls.get(part["id"]) or part["id"]
                yield core.ToolCallResultEvent(message_id=id, tool_call_id=call, content=result)
            case _ if _changes_state(part):
                yield from self._change_state(part)
            case _ if part["type"] == "ag_ui":
                # The library leaves out an event of an earlier release that may hold a tool's result.
                if part["event"] is not None and not self._has_had(part):
                    yield self._event_of(part)
            case _:
                yield core.CustomEvent(name=part["type"], value=part)

    def _change_state(self, part: Part) -> Iterator[core.BaseEvent]:
        self._changes += 1
        if not self._has_sent_change:
            if self._applied[self._changes - 1 : self._changes] == [part]:
                return
            if part["event"]["type"] == "STATE_DELTA":
                if not self._is_state_known:
                    raise _StateUnknown
                yield from self._go_back()
        self._has_sent_change, self._must_go_back = True, False
        yield _ANY_EVENT.validate_python(part["event"])

    def _has_had(self, part: Part) -> bool:
        """Whether this is a delta to an earlier answer's activity, which the client has applied."""
        if _activity_in(part, "ACTIVITY_DELTA") in (None, *self._activities):
            return False
        had, index = self._had_outside, self._outside_deltas
        if had is None or had[index : index + 1] not in ([], [part]):
            raise _StateUnknown
        self._outside_deltas += 1
        if index < len(had):
            return True
        had.append(part)
        return False

    def _event_of(self, part: Part) -> core.BaseEvent:
        event = _ANY_EVENT.validate_python(part["event"])
        if isinstance(event, core.ActivitySnapshotEvent) and event.message_id not in self._activities:
            # A client keeps its activities through MESSAGES_SNAPSHOT, with the deltas that it has had.
            self._activities.add(event.message_id)
            event.replace = True
        return event

    def _extend(self, text: str) -> Iterator[core.BaseEvent]:
        self._shown[-1]["text"] += text
        return self._delta(text)

    def _delta(self, text: str) -> Iterator[core.BaseEvent]:
        match self._open:
            case "text", id:
                yield core.TextMessageContentEvent(message_id=id, delta=text)
            case "reasoning", id:
                yield core.ReasoningMessageContentEvent(message_id=id, delta=text)
            case _:
                yield core.CustomEvent(name=self._shown[-1]["type"], value={**self._shown[-1], "text": text})

    def _close(self) -> Iterator[core.BaseEvent]:
        ended, self._open = self._open, None
        match ended:
            case "text", id:
                yield core.TextMessageEndEvent(message_id=id)
            case "reasoning", id:
                yield core.ReasoningMessageEndEvent(message_id=id)
                yield core.ReasoningEndEvent(message_id=id)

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
        if isinstance(called := fields.get("toolCallId"), str):
            fields["toolCallId"] = self._calls.get(called, called)
        expiry = datetime.fromtimestamp(until / 1000, timezone.utc).isoformat()
        return core.Interrupt.model_validate({**fields, "id": self._interrupt_id(wait), "expiresAt": expiry})
