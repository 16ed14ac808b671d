"""Answers a turn with an agent that emits AG-UI's events.

The turns are the only record of the conversation. An agent's own checkpoints know nothing of an edit, a stop
or a dead server, so each answer begins in a new thread, and is given the history and the state.
"""

from __future__ import annotations

import contextlib
import itertools
import json
import sys
import uuid
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Collection, Iterator
from datetime import datetime
from typing import TYPE_CHECKING, Any

from ag_ui.core import BaseEvent, RunAgentInput, StateSnapshotEvent
from pydantic import TypeAdapter

from .._limits import Duration
from ..turns import Fail, Part, Postpone, Turn, TurnState
from ..turns._attempt import DEFAULT_WAIT, Restart, log
from . import _content, _parts
from ._ag_ui_reader import MESSAGE, Reader, for_answer
from ._ag_ui_state import Audience, Json, State
from ._langgraph import GraphRun
from ._langgraph_remote import is_graph_state
from ._langgraph_remote_media import with_media_after_results
from ._langgraph_replies import at_most_once
from ._model_errors import causes_of, status_of
from ._rate_limits import postpone_if_limited
from ._runs import Run

if TYPE_CHECKING:
    from ._pydantic_ai import PydanticRun

Agent = Callable[[RunAgentInput], AsyncIterator[BaseEvent]]

# A run's parts are stored in steps of at most so many characters of JSON. Escaping can double those.
PIECE_CHARACTERS = 256 << 10


async def run(
    agent: Agent,
    turn: Turn,
    *,
    name: str,
    show: Collection[str] = (),
    show_results: bool = False,
    approval_timeout: Duration = DEFAULT_WAIT,
) -> AsyncGenerator[Part, None]:
    """Yields the agent's answer. The turn waits for a person at each interrupt, and then resumes the agent.

    Args:
        agent: Is given the conversation as a `RunAgentInput`, and yields the events of one run.
        name: Tells this run from the turn's others in every attempt, as a step's name does.
        show: The keys of the state, the custom events and the types of activity that readers may see.
        show_results: Lets every reader of the conversation see the tools' results, and so those events too.
        approval_timeout: An interrupt without an `expiresAt` is cancelled after so long.
    """
    if isinstance(show, str):
        raise TypeError("`show` takes a list of names")
    with Run(turn, "run", name) as own:
        thread = _Thread(agent, turn, own, name, Audience(show, show_results))
        for number in itertools.count(1):
            step = own.step_name(number)
            async with contextlib.aclosing(thread.run(step)) as parts:
                async for part in parts:
                    is_shown = show_results and part["type"] == "tool_result"
                    yield part if is_shown else await own.conceal(part)
            if not (interrupts := turn.steps[step]["interrupts"]):
                return
            thread.resume = [
                await _resolve(turn, wait, interrupt, approval_timeout)
                for wait, interrupt in zip(_waits_after(turn, step), interrupts, strict=True)
            ]


class _Thread:
    """The agent's runs for one answer. Each but the first resumes the one before."""

    def __init__(self, agent: Agent, turn: Turn, own: Run, name: str, audience: Audience) -> None:
        self._agent, self._turn, self._messages = agent, turn, own.messages
        self._name, self._audience = name, audience
        self._id = ""
        # The steps of the runs so far, and their parts.
        self._steps: list[str] = []
        self._parts: list[Part] = []
        self._has_earlier_media = True
        kept = (part for each in turn.history for part in each["parts"] if part["type"] == _parts.STATE)
        # Earlier releases have stored no state, and the conversation was their thread.
        first = {"checkpoint": {"thread_id": turn.conversation}, "result": _graph_state_in(turn)}
        last: Json = [first if turn.history else {}, *(part for part in kept if part.get("name") == name)][-1]
        self._state: Any = last.get("result")
        self._checkpoint = last.get("checkpoint")
        self.resume: list[Json] = []

    async def run(self, step: str) -> AsyncGenerator[Part, None]:
        """Yields a stored run, or else has the agent make it, and stores that."""
        turn, had_state = self._turn, self._state is not None
        if step in turn.steps:
            for part in for_answer(self._vetted(_stored_parts(turn, step)), self._messages):
                yield part
        else:
            async with contextlib.aclosing(self._ask(step)) as parts:
                async for part in parts:
                    yield part
        # Earlier releases have stored none of these fields, and the conversation was their thread.
        stored = turn.steps[step]
        self._id, self._has_earlier_media = stored.get("thread", turn.conversation), stored.get("media", True)
        self._state = turn.steps[stored["state"]] if stored.get("state") else None
        self._steps.append(step)
        self._parts += _stored_parts(turn, step)
        if had_state or self._state is not None or "checkpoint" in stored:
            kept = {"type": _parts.STATE, "name": self._name, "result": self._state}
            if "checkpoint" in stored:
                self._checkpoint = kept["checkpoint"] = stored["checkpoint"]
            for part in self._messages.add(kept):
                yield part

    def _vetted(self, parts: list[Part]) -> Iterator[Part]:
        """Earlier releases have stored each event whole, and a deploy may have changed what readers see."""
        state = State(self._state, self._audience)
        for part in parts:
            if part["type"] != "ag_ui":
                yield part
            elif shown := state.take(part["event"]):
                yield {"type": "ag_ui", "event": shown}

    async def _ask(self, step: str) -> AsyncGenerator[Part, None]:
        turn, has_given_failed_parts = self._turn, False
        places = {it for step in self._steps for it in turn.steps[step].get("may_repeat", {}).values()}
        repeated: set[str] = set()
        while True:
            request, state = self._request(step), State(self._state, self._audience)
            graph = GraphRun(self._checkpoint, resumes=bool(self._id))
            reader = Reader(turn, request, self._parts, state, self._messages, graph.unfinished)
            events = graph.events(self._agent, request)
            if pydantic := self._pydantic_run(step):
                events = pydantic.events(events, request)
            if self._steps and turn.steps[self._steps[-1]].get("is_remote_graph"):
                events = at_most_once(turn, step, events)
            try:
                if self._may_differ_from_pages():
                    for part in reader.take(StateSnapshotEvent(snapshot=self._state)):
                        yield part
                async for event in events:
                    if (begun := places & graph.remote_tasks.begun) != repeated:
                        repeated = begun
                        self._parts[:] = [it for run in self._steps for it in _stored_parts(turn, run, begun)]
                    if pydantic and pydantic.is_used:
                        # Its responses are billed as they end.
                        reader.adds_usage = False
                        for part in reader.add(pydantic.take_parts()):
                            yield part
                    for part in reader.take(event):
                        yield part
                break
            except (Fail, Postpone):
                raise
            except Exception as error:
                for part in reader.end():
                    yield part
                would_repeat_tools = reader.may_have_run_tools
                if pydantic and pydantic.is_used:
                    would_repeat_tools = pydantic.would_repeat_tools
                    if isinstance(pydantic.error, Fail | Postpone):
                        raise pydantic.error from None
                    error.__cause__ = error.__cause__ or pydantic.error
                if not would_repeat_tools:
                    await postpone_if_limited(error, turn)
                # An outage says nothing of the images, and an answer without them might be wrong.
                if any((status_of(it) or 0) >= 500 for it in causes_of(error)):
                    raise
                if self.resume or any(it["type"] != "ag_ui" for it in reader.parts) or not self._drop_media():
                    raise
                has_given_failed_parts = bool(reader.parts)
                log.warning("an agent has failed, and is run again without earlier images", exc_info=True)
            finally:
                await events.aclose()
        for part in reader.end():
            yield part
        if reader.interrupts is None:
            raise RuntimeError("the agent's events have ended without RUN_FINISHED")
        stored = {
            "interrupts": reader.interrupts,
            "thread": request["threadId"],
            "media": self._has_earlier_media,
            **await graph.end(),
            **({"repeated": sorted(repeated)} if repeated else {}),
        }
        if (kept := state.to_keep) is not None:
            stored["state"] = await _store_ahead(turn, f"{step}-state", kept)
        await _store_run(turn, step, reader.parts, stored)
        if turn._attempt and (has_given_failed_parts or repeated or reader.has_given_wrong_parts()):
            raise Restart

    def _pydantic_run(self, step: str) -> PydanticRun | None:
        """Pydantic AI need not be installed, and takes a second to import."""
        if "pydantic_ai" not in sys.modules:
            return None
        try:
            from ._pydantic_ai import PydanticRun
            from ._pydantic_requests import Answered
        except ImportError as error:
            if "pydantic_ai.ui.ag_ui" in sys.modules:
                raise ImportError(
                    "turns need Pydantic AI 2.86, or a later one that fits the adapter"
                ) from error
            return None
        turn = self._turn
        earlier = (
            Answered(it["id"], _content.of_earlier_turn(it)[1], self._is_suspect(it)) for it in turn.history
        )
        return PydanticRun(turn, step, self._steps, [*earlier, Answered(turn.id, [*self._parts], False)])

    def _is_suspect(self, turn: TurnState) -> bool:
        """A failed turn's own messages are left out like its images, as they may be why."""
        return not self._has_earlier_media or turn["status"] == "failed"

    def _earlier_parts(self) -> list[Part]:
        turns = [it for it in self._turn.history if not self._is_suspect(it)]
        return [part for it in turns for part in _content.of_earlier_turn(it)[1]]

    def _may_differ_from_pages(self) -> bool:
        """Pages have had the changes of state of a run that was cut short, and the agent goes on without."""
        was_cut_short = any(it["status"] != "completed" for it in self._turn.history[-1:])
        return was_cut_short and self._state is not None and not self.resume

    def _drop_media(self) -> bool:
        """An image that the model refuses must not fail every later turn. Says whether there was any."""
        has_own_messages = any(it["type"] == _parts.OWN_MESSAGE for it in self._earlier_parts())
        earlier, self._has_earlier_media = self._history(), False
        return has_own_messages or self._history() != earlier

    def _history(self) -> list[Json]:
        messages: list[Json] = []
        for each in self._turn.history:
            messages += _messages_of(each["id"], *_content.of_earlier_turn(each))
        if not self._has_earlier_media:
            for message in (it for it in messages if "content" in it):
                message["content"] = _content.without_media(message["content"])
        return messages

    def _request(self, step: str) -> Json:
        turn = self._turn
        messages = self._history() + _messages_of(turn.id, turn.content, self._parts)
        return {
            "threadId": self._id or str(uuid.uuid4()),
            "runId": turn.key(step),
            "state": self._state,
            "messages": with_media_after_results(messages),
            "tools": [],
            "context": [],
            "resume": self.resume or None,
        }


def _graph_state_in(turn: Turn) -> Any:
    """Earlier releases have stored a graph's snapshots whole. One in another process has nothing else."""
    for part in (part for each in reversed(turn.history) for part in reversed(each["parts"])):
        match part:
            case {"type": "ag_ui", "event": {"type": "STATE_SNAPSHOT", "snapshot": state}}:
                return State(state, Audience((), False)).to_keep if is_graph_state(state) else None
    return None


async def _store_ahead(turn: Turn, prefix: str, value: Any) -> str:
    """Gives a new name, since a failed try leaves steps behind. Readers see it, so it is no hash."""
    await turn.step(name := f"{prefix}-{uuid.uuid4().hex}", lambda: value)
    return name


async def _store_run(turn: Turn, name: str, parts: list[Part], stored: dict[str, Any]) -> None:
    """Large parts go ahead in pieces."""
    text = json.dumps(parts)
    if len(text) <= PIECE_CHARACTERS:
        stored["parts"] = parts
    else:
        for start in range(0, len(text), PIECE_CHARACTERS):
            piece = text[start : start + PIECE_CHARACTERS]
            stored.setdefault("pieces", []).append(await _store_ahead(turn, name, piece))
    await turn.step(name, lambda: stored)


def _stored_parts(turn: Turn, name: str, repeated: Collection[str] = ()) -> list[Part]:
    """Once the run can be resumed, it lacks the messages that the agent will then write again.

    It also lacks those whose tasks have been `repeated`, by the run in progress or by a stored one.
    """
    stored = turn.steps[name]
    pieces = (turn.steps[piece] for piece in stored.get("pieces", []))
    parts: list[Part] = stored["parts"] if "parts" in stored else json.loads("".join(pieces))
    waits = _waits_after(turn, name)
    repeats = stored.get("repeats", []) if waits and all(it in turn.replies for it in waits) else []
    if places := stored.get("may_repeat"):
        prefix, _, number = name.rpartition("-")
        names = (f"{prefix}-{it}" for it in itertools.count(int(number) + 1))
        later = (turn.steps[it] for it in itertools.takewhile(turn.steps.__contains__, names))
        repeated = {*repeated, *(place for run in later for place in run.get("repeated", ()))}
        repeats = [*repeats, *(id for id, place in places.items() if place in repeated)]
    made = {part["id"] for part in parts if part["type"] == "tool_result"}
    return [part for part in parts if part.get(MESSAGE) not in repeats or part.get("id") in made]


def _waits_after(turn: Turn, step: str) -> list[str]:
    """The name of a wait for each of a stored run's interrupts."""
    count = len(turn.steps[step]["interrupts"])
    return [f"interrupt-{step.removeprefix('run-')}-{index}" for index in range(1, count + 1)]


async def _resolve(turn: Turn, name: str, interrupt: dict[str, Any], timeout: Duration) -> dict[str, Any]:
    expiry = interrupt.get("expiresAt")
    until = TypeAdapter(datetime).validate_python(expiry) if expiry else timeout
    reply = await turn.wait(name, interrupt, timeout=until)
    wants_approval = (interrupt.get("responseSchema") or {}).get("required") == ["approved"]
    if reply is not None and wants_approval and not isinstance(_approval_in(reply), bool):
        # A reply can't be taken back, so one that does not fit must not fail the turn. Only `true` approves.
        reply = {"approved": reply is True}
    status = "cancelled" if reply is None else "resolved"
    return {"interruptId": interrupt["id"], "status": status, "payload": reply}


def _approval_in(reply: Any) -> Any:
    return reply.get("approved") if isinstance(reply, dict) else None


def _messages_of(id: str, content: Any, parts: list[Part]) -> list[Json]:
    """A thread's own messages keep their ids, by which the agent may merge them into its checkpoint."""
    messages: list[Json] = [{"id": id, "role": "user", "content": _content.for_ag_ui(content)}]
    for index, part in enumerate(parts):
        kind, last = _parts.kind_of(part), messages[-1]
        is_new_id = part.get(MESSAGE) and all(message["id"] != part[MESSAGE] for message in messages)
        own_id = part[MESSAGE] if is_new_id else f"{id}-{index}"
        if kind == "tool_result":
            result = _content.for_ag_ui(part["result"])
            messages.append({"id": own_id, "role": "tool", "toolCallId": part["id"], "content": result})
        elif kind == _parts.USER_MESSAGE:
            messages.append({"id": own_id, "role": "user", "content": _content.for_ag_ui(part["result"])})
        elif kind in ("text", "tool_call") and not _parts.is_break(part):
            begins = is_new_id or (index > 0 and _parts.is_break(parts[index - 1]))
            # Calls that were made together must be in one message, which their results follow.
            if last["role"] != "assistant" or (begins and "toolCalls" not in last):
                messages.append(last := {"id": own_id, "role": "assistant"})
            elif begins and kind == "text" and last.get("content"):
                last["content"] += "\n\n"
            if kind == "text":
                last["content"] = last.get("content", "") + _parts.as_text(part["text"])
            else:
                function = {"name": part["name"], "arguments": _parts.as_text(part["arguments"])}
                last.setdefault("toolCalls", []).append({"id": part["id"], "function": function})
    return messages
