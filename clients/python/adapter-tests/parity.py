"""Runs one program with its framework alone and through turns, and compares all that can be seen of the two.

A program is written against a `World`, which has its stand-in model and notes its effects. Each request to
the model and each effect is a point at which a run can be cut. `compare` runs the program plainly, and then
once for each point with a kill there, and once with a stop. Approvals are part of a program.
"""

from __future__ import annotations

import asyncio
import contextlib
import json
import uuid
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from dataclasses import dataclass, field
from typing import Any

from conftest import PATIENCE, answering
from fastapi import FastAPI, Request, Response
from model_server import serving

from runnel.turns import Handler, Turn, Turns, TurnState

Json = dict[str, Any]

QUESTION, FOLLOW_UP, LAST_ANSWER = "Help me.", "And then?", "That is all."
# No reader and no later model may get this. A program's guardrails keep it from them.
SECRET = "swordfish"
TOKENS = 10


@dataclass(frozen=True)
class Call:
    name: str
    arguments: Json = field(default_factory=dict)


@dataclass(frozen=True)
class Reasoning:
    text: str


# The responses to each agent, by its instructions. A response is a list of texts, calls and reasoning.
Script = dict[str, list[list[str | Call | Reasoning]]]


@dataclass(frozen=True)
class Answer:
    """`text` is None if the framework has raised."""

    text: str | None
    state: Any = None


@dataclass
class Program:
    script: Script
    # Gives the answers to the question and to the follow-up.
    alone: Callable[[], Awaitable[list[Answer]]]
    handler: Handler
    # The application's state, once the handler has answered the question.
    state: Callable[[], Any] = lambda: None
    reply: bool = True
    # Readers who watch get a public model's tokens before any guardrail has seen them.
    streams_unjudged: bool = False
    # The framework's own history keeps an answer that it has rejected or rewritten, and a turn's must not.
    has_own_history: bool = True
    # The tools that the manual says run again in a replay, with their keys.
    repeats: Collection[str] = ()


class World:
    """What outlasts a server: the model, and the effects."""

    def __init__(self, url: str) -> None:
        self.id = uuid.uuid4().hex
        self.url = f"{url}/{self.id}"
        self.script: Script = {}
        self.prompts: list[list[Json]] = []
        self.tokens = 0
        # Each effect's name, and its idempotency key.
        self.effects: list[tuple[str, str]] = []
        self.turn: Turn | None = None
        self.points: list[str] = []
        self.cut_at: int | None = None
        self.is_cut, self.goes_on = asyncio.Event(), asyncio.Event()

    async def effect(self, name: str, call_id: str | None) -> None:
        """Has the key that the guides give it. A cut falls between the effect and its tool's return."""
        self.effects.append((name, self.turn.key(f"{name}-{call_id}") if self.turn else ""))
        await self._pass(name)

    async def respond(self, messages: list[Json]) -> Json:
        """A message of Chat Completions. Each call gets a new id, as from a provider."""
        await self._pass("model")
        self.prompts.append(_without_ids(messages))
        self.tokens += TOKENS
        agent = next((it for it in self.script if messages[0]["content"].startswith(it)), "")
        number = sum(it["role"] == "assistant" for it in messages)
        is_follow_up = any(it.get("content") == FOLLOW_UP for it in messages)
        message: Json = {"role": "assistant"}
        for piece in [LAST_ANSWER] if is_follow_up else self.script[agent][number]:
            if isinstance(piece, Call):
                calls = message.setdefault("tool_calls", [])
                function = {"name": piece.name, "arguments": json.dumps(piece.arguments)}
                id = f"call_{uuid.uuid4().hex[:12]}"
                calls.append({"index": len(calls), "id": id, "type": "function", "function": function})
            elif isinstance(piece, Reasoning):
                message["reasoning_content"] = piece.text
            else:
                message["content"] = piece
        return message

    async def _pass(self, point: str) -> None:
        self.points.append(point)
        if len(self.points) - 1 == self.cut_at:
            self.is_cut.set()
            await self.goes_on.wait()
            raise asyncio.CancelledError


@contextlib.asynccontextmanager
async def worlds() -> AsyncIterator[Callable[[], World]]:
    """Makes worlds, each of whose models speaks Chat Completions at its `url`."""
    made: dict[str, World] = {}
    app = FastAPI()

    @app.post("/{id}/chat/completions")
    async def complete(id: str, request: Request) -> Response:
        given = await request.json()
        try:
            message = await made[id].respond(given["messages"])
        except asyncio.CancelledError:
            return Response(status_code=400, headers={"Connection": "close"})
        kind, name = (
            ("chat.completion.chunk", "delta") if given.get("stream") else ("chat.completion", "message")
        )
        choice = {
            "index": 0,
            name: message,
            "finish_reason": "tool_calls" if "tool_calls" in message else "stop",
        }
        usage = {"prompt_tokens": TOKENS, "completion_tokens": 1, "total_tokens": TOKENS + 1}
        body = json.dumps(
            {"id": "r", "object": kind, "created": 1, "model": "m", "choices": [choice], "usage": usage}
        )
        text = f"data: {body}\n\ndata: [DONE]\n\n" if given.get("stream") else body
        media_type = "text/event-stream" if given.get("stream") else "application/json"
        return Response(text, media_type=media_type, headers={"Connection": "close"})

    def make() -> World:
        world = World(url)
        made[world.id] = world
        return world

    async with serving(app) as url:
        yield make


def _without_ids(messages: list[Json]) -> list[Json]:
    """Numbers the calls, and writes their arguments in one way."""
    text = json.dumps([{name: it for name, it in message.items() if it} for message in messages])
    ids = [call["id"] for message in messages for call in message.get("tool_calls") or []]
    for number, id in enumerate(ids):
        text = text.replace(id, str(number))
    result: list[Json] = json.loads(text)
    for call in (it for message in result for it in message.get("tool_calls", [])):
        call["function"]["arguments"] = json.loads(call["function"]["arguments"])
    return result


class _Conversation:
    """One run through turns, with a reader who has watched all of it."""

    def __init__(self, turns: Turns, world: World, make: Callable[[World], Program]) -> None:
        self._turns, self.world, self.program = turns, world, make(world)
        world.script = self.program.script
        self.seen: list[Any] = []
        self._news = asyncio.Event()

    async def _answer(self, turn: Turn) -> AsyncIterator[Any]:
        self.world.turn = turn
        async with contextlib.aclosing(self.program.handler(turn)) as parts:
            async for part in parts:
                yield part

    async def _watch(self) -> None:
        async with contextlib.aclosing(self._turns.watch("c")) as events:
            async for event in events:
                self.seen.append(event)
                self._news.set()

    async def _end(self) -> TurnState:
        """Replies to each question, until the latest turn has ended."""
        while not (turn := (await self._turns.read("c", last=1))[0])["ended_at"]:
            if turn["status"] == "waiting" and turn["wait"]:
                await self._turns.reply("c", turn["id"], self.program.reply, name=turn["wait"]["name"])
            await self._news.wait()
            self._news.clear()
        return turn

    async def run(self, cut: str | None) -> None:
        await self._turns.send("c", QUESTION)
        tasks = [asyncio.create_task(self._watch()), ending := asyncio.create_task(self._end())]
        try:
            if cut:
                async with answering(self._turns, self._answer):
                    await self.world.is_cut.wait()
                    if cut == "stop":
                        await self._turns.stop("c")
                        await ending
                self.world.goes_on.set()
            async with answering(self._turns, self._answer):
                self.first = await ending
                self.state = self.program.state()
                self.tokens, self.prompts = self.world.tokens, list(self.world.prompts)
                await self._turns.send("c", FOLLOW_UP)
                self.second = await self._end()
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)


async def compare(make: Callable[[World], Program], new_turns: Callable[[], Awaitable[Turns]]) -> None:
    async with worlds() as new_world, asyncio.timeout(2 * PATIENCE):
        program = make(alone := new_world())
        alone.script = program.script
        answers = await program.alone()
        assert answers[1].text == LAST_ANSWER

        async def through_turns(cut: str | None, point: int | None) -> _Conversation:
            conversation = _Conversation(await new_turns(), new_world(), make)
            conversation.world.cut_at = point
            await conversation.run(cut)
            try:
                _check_any(conversation)
                if cut == "stop":
                    _check_stopped(conversation, alone)
                else:
                    _check_equal(conversation, alone, answers[0], cut)
            except AssertionError as error:
                error.add_note(f"with the cut {cut} at point {point} of {conversation.world.points}")
                raise
            return conversation

        plain = await through_turns(None, None)
        points = range(len(plain.prompts) + len(plain.world.effects))
        cuts = [through_turns(cut, point) for cut in ("kill", "stop") for point in points]
        for result in await asyncio.gather(*cuts, return_exceptions=True):
            if isinstance(result, BaseException):
                raise result


def _check_any(run: _Conversation) -> None:
    assert (run.second["status"], run.second["text"]) == ("completed", LAST_ANSWER)
    assert SECRET not in json.dumps([run.first, [] if run.program.streams_unjudged else run.seen])
    assert SECRET not in json.dumps(run.world.prompts[len(run.prompts) :])
    keys: dict[str, set[str]] = {}
    for name, key in run.world.effects:
        keys.setdefault(name, set()).add(key)
    assert all(len(it) == 1 for it in keys.values()), f"an effect has changed its key: {keys}"
    assert run.first["usage"].get("input_tokens", 0) == run.tokens


def _check_equal(run: _Conversation, alone: World, answer: Answer, cut: str | None) -> None:
    assert run.first["status"] == ("failed" if answer.text is None else "completed")
    if answer.text is not None:
        assert _last_output(run.first) == answer.text
        assert run.state == answer.state
    names, expected = ([name for name, _ in it.effects] for it in (run.world, alone))
    if cut:
        # Only the calls that were running at the cut are made again.
        repeated = {it for it in names if names.count(it) > 1}
        assert repeated <= {*_running_at_cut(run.world), *run.program.repeats}
    assert sorted(set(names) if cut else names) == sorted(expected)
    count = None if run.program.has_own_history else len(run.prompts)
    assert run.world.prompts[:count] == alone.prompts[:count]


def _running_at_cut(world: World) -> set[str]:
    """The calls of one response run side by side."""
    assert world.cut_at is not None
    together = (_calls_in(it) for each in world.script.values() for it in each)
    return {name for names in together if world.points[world.cut_at] in names for name in names}


def _calls_in(response: list[str | Call | Reasoning]) -> set[str]:
    return {it.name for it in response if isinstance(it, Call)}


def _last_output(turn: TurnState) -> str:
    """The text after the last call. Without any, that call's arguments are the output."""
    calls = [index for index, it in enumerate(turn["parts"]) if it["type"] == "tool_call"]
    last = turn["parts"][calls[-1] if calls else 0 :]
    text = "".join(it["text"] for it in last if it["type"] == "text" and not it.get("break"))
    return text or json.dumps(last[0]["arguments"])


def _check_stopped(run: _Conversation, alone: World) -> None:
    assert run.first["status"] == "stopped"
    names = [name for name, _ in run.world.effects]
    assert len(names) == len(set(names)) and set(names) <= {name for name, _ in alone.effects}
    prompt = run.world.prompts[-1]
    calls = {it["id"]: it["function"]["name"] for message in prompt for it in message.get("tool_calls", [])}
    results = {it["tool_call_id"]: it.get("content", "") for it in prompt if it["role"] == "tool"}
    assert calls.keys() == results.keys()
    # A thinking model refuses a call of its own that comes back without its reasoning.
    for message in (it for it in prompt if "tool_calls" in it):
        name = message["tool_calls"][0]["function"]["name"]
        response = next(it for each in run.world.script.values() for it in each if name in _calls_in(it))
        assert message.get("reasoning_content") == next(
            (it.text for it in response if isinstance(it, Reasoning)), None
        )
    shown = {it["name"] for it in run.first["parts"] if it["type"] == "tool_call"}
    own = {name for response in run.world.script["main"] for name in _calls_in(response)}
    for name in own.intersection(names):
        assert name in shown, f"readers are not shown the call of {name}"
        told = [results[id] for id, it in calls.items() if it == name]
        assert told and "not run" not in told[0], f"the next model is not told that {name} has run"
