"""AG-UI's own client in front of turns, and Pydantic AI's AG-UI agent behind them."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import json
import time
import uuid
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path
from subprocess import PIPE
from typing import Any

import httpx
import pytest
from ag_ui import core
from conftest import PATIENCE, Spawn, answering, latest, until
from documented_server import AG_UI_AGENT
from fastapi import Depends, FastAPI, HTTPException, Request, Response
from model_server import Json, StandIn, call, serving

import runnel
from runnel.adapters import _parts, ag_ui
from runnel.testing import LocalCluster
from runnel.turns import Fail, Part, Postpone, Turn, Turns, TurnState
from runnel.turns.fastapi import router


class FrontEnd:
    def __init__(self, process: Any) -> None:
        self._process = process

    def start(self, **run: object) -> None:
        self._process.stdin.write(json.dumps(run).encode() + b"\n")

    async def gets(self, type: str) -> Json:
        while True:
            event: Json = json.loads(await asyncio.wait_for(self._process.stdout.readline(), PATIENCE))
            if event["type"] == type:
                return event

    async def messages(self) -> list[tuple[str, Any]]:
        messages = (await self.gets("result"))["messages"]
        return [
            (it["role"], it["toolCalls"][0]["function"] if "toolCalls" in it else it["content"])
            for it in messages
        ]


@contextlib.asynccontextmanager
async def front_end(url: str) -> AsyncIterator[FrontEnd]:
    program = Path(__file__).with_name("ag_ui_client.mjs")
    process = await asyncio.create_subprocess_exec("node", program, url, stdin=PIPE, stdout=PIPE)
    try:
        yield FrontEnd(process)
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.communicate(b"")


@pytest.fixture
async def page(turns: Turns) -> AsyncIterator[FrontEnd]:
    app = FastAPI()

    @app.post("/")
    async def run(input: core.RunAgentInput) -> Any:
        return await ag_ui.respond(turns, input.thread_id, input)

    async with serving(app) as url, front_end(url) as page:
        yield page


async def test_the_documented_route_approves_a_call(model: StandIn, spawn: Spawn) -> None:
    model.script = [["Let me see. ", call("1", "refund", order=7)], ["It is done."], ["Welcome."]]
    server = await spawn("documented_server.py")
    assert server.stdout is not None
    async with front_end(f"{(await server.stdout.readline()).decode().strip()}/ag-ui") as page:
        page.start(message="Refund 7")
        [interrupt] = (await page.gets("RUN_FINISHED"))["outcome"]["interrupts"]
        assert (interrupt["reason"], interrupt["toolCallId"]) == ("tool_call", "1")
        assert len(await page.messages()) == 3
        page.start(
            resume=[{"interruptId": interrupt["id"], "status": "resolved", "payload": {"approved": True}}]
        )
        assert len(await page.messages()) == 5
        page.start(message="Thanks")
        assert await page.messages() == [
            ("user", "Refund 7"),
            ("assistant", "Let me see. "),
            ("assistant", {"name": "refund", "arguments": '{"order": 7}'}),
            ("tool", ""),
            ("assistant", "It is done."),
            ("user", "Thanks"),
            ("assistant", "Welcome."),
        ]


async def test_a_takeover_and_a_repeated_run_double_nothing(turns: Turns, page: FrontEnd) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str | Part]:
        yield {"type": "reasoning", "text": f"thought {turn.attempt}"}
        yield {"type": "ag_ui", "event": {"type": "STATE_SNAPSHOT", "snapshot": {"n": turn.attempt}}}
        for word in ("attempt ", "number ", str(turn.attempt)):
            yield word
            await asyncio.sleep(0.15 if turn.attempt > 1 else PATIENCE)

    async with answering(turns, answer):
        page.start(message="hi")
        await page.gets("TEXT_MESSAGE_CONTENT")
    expected = [("user", "hi"), ("reasoning", "thought 2"), ("assistant", "attempt number 2")]
    async with answering(turns, answer):
        assert await page.messages() == expected
    await turns.send("c", "from another device")
    page.start()
    assert (await page.gets("STATE_SNAPSHOT"))["snapshot"] == {"n": 2}
    assert await page.messages() == expected
    assert len(await turns.read("c")) == 2


async def test_a_long_back_off_ends_a_run_and_a_postponement_does_not(
    client: runnel.Client, turns: Turns, page: FrontEnd
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield "Well"
        if turn.content == "later":
            raise Postpone(3600)
        if is_poison:
            # A server that freezes for longer than its deadline counts as dead.
            time.sleep(2)
            await asyncio.Event().wait()

    is_poison = True
    await client.admin.set_topic(turns._topic, backoff=600, max_backoff=600)
    page.start(message="poison")
    serving = asyncio.create_task(turns.serve(answer, deadline=1))
    try:
        assert (await page.gets("RUN_ERROR"))["code"] == "backing_off"
        await page.gets("result")
        page.start(message="next")
        assert (await page.gets("RUN_ERROR"))["code"] == "backing_off"
        await page.gets("result")
    finally:
        serving.cancel()
        await asyncio.wait([serving])
    assert [it["status"] for it in await turns.read("c")] == ["postponed", "queued"]

    is_poison = False
    await client.resume("c", topic=turns._topic)
    async with answering(turns, answer):
        await latest(turns, status="completed")
        page.start()
        assert (await page.messages())[-1] == ("assistant", "Well")
        page.start(message="later")
        await page.gets("TEXT_MESSAGE_CONTENT")
        await latest(turns, status="postponed")
        await asyncio.sleep(0.5)
        await turns.stop("c")
        assert (await page.gets("RUN_FINISHED"))["outcome"] == {"type": "cancelled"}


async def test_a_run_ends_as_its_turn_does(turns: Turns, page: FrontEnd) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str | Part]:
        yield {"type": "chart", "points": [1]}
        yield "Well"
        if turn.content == "fail":
            raise Fail("No credit", code="credit")
        await turn.wait("sure", "Are you sure?")

    async with answering(turns, answer):
        page.start(message="ask")
        assert (await page.gets("CUSTOM"))["value"] == {"type": "chart", "points": [1]}
        [interrupt] = (await page.gets("RUN_FINISHED"))["outcome"]["interrupts"]
        assert interrupt["message"] == "Are you sure?"
        page.start(resume=[{"interruptId": interrupt["id"], "status": "cancelled"}])
        assert (await page.gets("RUN_FINISHED"))["outcome"] == {"type": "cancelled"}
        page.start(message="fail")
        assert (await page.gets("RUN_ERROR"))["code"] == "credit"

    late = core.ResumeEntry(interrupt_id=interrupt["id"], status="resolved", payload=True)
    for status, messages in {400: [], 409: [core.UserMessage(id="id/ask", content="ask")]}.items():
        with pytest.raises(HTTPException, match=str(status)):
            await ag_ui.respond(
                turns, "c", core.RunAgentInput(thread_id="c", run_id="r", messages=messages, resume=[late])
            )


async def test_the_documented_agent_is_interrupted_and_resumed(
    turns: Turns, model: StandIn, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("MODEL", "openai:stand-in")
    names: Json = {}
    exec(AG_UI_AGENT, names)
    calls = [call(str(order), "cancel", order=order) for order in (1, 2)]
    model.script = [["Let me see. ", *calls], ["One is cancelled."], ["Welcome."]]
    async with answering(turns, names["answer"]):
        id = await turns.send("c", "Cancel both")
        for order in "12":
            wait = (await latest(turns, status="waiting"))["wait"]
            assert wait and wait["prompt"]["toolCallId"] == order
            await turns.reply("c", id, {"approved": order == "2"}, name=wait["name"])
        turn = await latest(turns, status="completed", text="Let me see. One is cancelled.")
        await turns.send("c", "Thanks")
        await latest(turns, status="completed", text="Welcome.")
    assert [part["type"] for part in turn["parts"]] == [
        "text",
        *2 * ["tool_call"],
        *2 * ["tool_result"],
        "text",
    ]
    history = json.dumps(model.requests[2]["input"])
    assert "Order 2 is cancelled." in history and "Order 1 is" not in history and "Cancel both" in history


async def test_a_long_run_is_merged_into_few_parts(turns: Turns) -> None:
    async def agent(input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        yield core.ReasoningMessageChunkEvent(message_id="r", delta="Hm")
        yield core.ToolCallChunkEvent(tool_call_id="1", tool_call_name="find", delta='{"a"')
        yield core.ToolCallChunkEvent(delta=": 1}")
        yield core.ToolCallChunkEvent(tool_call_id="2", tool_call_name="find", delta="NaN")
        for _ in range(100_000):
            yield core.TextMessageContentEvent(message_id="m", delta="word ")
        yield core.CustomEvent(name="mood", value=None)
        usage = [core.TokenUsage(output_tokens=100_000)]
        yield core.RunFinishedEvent(thread_id=input.thread_id, run_id=input.run_id, usage=usage)

    async with answering(turns, partial(ag_ui.run, agent, name="a", show=["mood"])):
        await turns.send("c", "Go on")
        turn = await latest(turns, status="completed")
    assert turn["usage"]["output_tokens"] == 100_000
    assert turn["parts"] == [
        {"type": "reasoning", "text": "Hm"},
        {"type": "tool_call", "id": "1", "name": "find", "arguments": {"a": 1}},
        {"type": "tool_call", "id": "2", "name": "find", "arguments": "NaN"},
        {"type": "text", "text": "word " * 100_000},
        {"type": "ag_ui", "event": {"type": "CUSTOM", "name": "mood", "value": None}},
    ]


@pytest.mark.parametrize("ending", [[], [core.RunErrorEvent(message="the secret is wrong")]])
async def test_a_run_that_does_not_finish_fails_its_turn(turns: Turns, ending: list[core.BaseEvent]) -> None:
    async def agent(_: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        for event in [core.TextMessageChunkEvent(message_id="m", delta="Half"), *ending]:
            yield event

    async with answering(turns, partial(ag_ui.run, agent, name="a")):
        await turns.send("c", "Hello")
        assert "secret" not in str(await latest(turns, status="failed", text="Half"))


async def test_a_cancel_applies_only_to_the_question_that_it_answers(turns: Turns) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        for name in ("first", "second"):
            yield str(await turn.wait(name))

    async def cancel(name: str) -> None:
        resume = [core.ResumeEntry(interrupt_id=f"a/{name}", status="cancelled")]
        messages = [core.UserMessage(id="a", content="?")]
        await ag_ui.respond(
            turns, "c", core.RunAgentInput(thread_id="c", run_id="r", messages=messages, resume=resume)
        )

    await turns.send("c", "?", id="a")
    async with answering(turns, answer):
        await latest(turns, status="waiting")
    await turns.reply("c", "a", True, name="first")
    with pytest.raises(HTTPException, match="409"):
        await cancel("first")
    async with answering(turns, answer):
        await latest(turns, status="waiting", text="True")
    with pytest.raises(HTTPException, match="409"):
        await cancel("first")
    for _ in range(2):
        await cancel("second")
        await latest(turns, status="stopped")


async def test_a_large_run_is_stored_at_its_interrupt_and_not_repeated(turns: Turns) -> None:
    snapshots, runs = [{"document": '"é' * 50_000, "edit": edit} for edit in range(12)], []

    async def agent(input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        runs.append(bool(input.resume))
        for snapshot in [] if input.resume else snapshots:
            yield core.StateSnapshotEvent(snapshot=snapshot)
        asking = core.RunFinishedInterruptOutcome(interrupts=[core.Interrupt(id="1", reason="tool_call")])
        yield core.RunFinishedEvent(thread_id="c", run_id="r", outcome=None if input.resume else asking)

    async with answering(turns, partial(ag_ui.run, agent, name="a", show_results=True)):
        id = await turns.send("c", "Edit it")
        await latest(turns, status="waiting")
        await turns.reply("c", id, True)
        turn = await latest(turns, status="completed")
    shown = [part["event"]["snapshot"] for part in turn["parts"] if part["type"] == "ag_ui"]
    assert shown == snapshots and runs == [False, True]


async def test_a_token_may_be_half_of_an_emoji(turns: Turns, page: FrontEnd) -> None:
    has_first_half = asyncio.Event()

    async def answer(_: Turn) -> AsyncIterator[str | Part]:
        yield {"type": "note", "text": "\ud83d"}
        yield "Hi \ud83d"
        await has_first_half.wait()
        yield "\ude00"

    async with answering(turns, answer):
        page.start(message="hi")
        await page.gets("TEXT_MESSAGE_CONTENT")
        has_first_half.set()
        assert await page.messages() == [("user", "hi"), ("assistant", "Hi 😀")]


async def test_a_reply_goes_to_the_one_of_two_agents_that_has_asked(turns: Turns) -> None:
    async def agent(name: str, input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        yield core.TextMessageChunkEvent(message_id="m", delta=f"{name} {bool(input.resume)}. ")
        asking = core.RunFinishedInterruptOutcome(interrupts=[core.Interrupt(id="1", reason="tool_call")])
        asks = name == "refunds" and not input.resume
        yield core.RunFinishedEvent(thread_id="c", run_id="r", outcome=asking if asks else None)

    async def answer(turn: Turn) -> AsyncIterator[Part]:
        for name in ("triage", "refunds"):
            async for part in ag_ui.run(partial(agent, name), turn, name=name):
                yield part

    async with answering(turns, answer):
        id = await turns.send("c", "Refund it")
        await latest(turns, status="waiting")
        await turns.reply("c", id, True)
        await latest(turns, status="completed", text="triage False. refunds False. refunds True. ")


@pytest.mark.parametrize("apart", ["a wait", "a step"])
async def test_a_skipped_run_leaves_its_approval_to_no_other(apart: str, turns: Turns) -> None:
    async def agent(deed: str, input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        done.extend((deed, entry.payload) for entry in input.resume or [])
        asking = core.RunFinishedInterruptOutcome(interrupts=[core.Interrupt(id="1", reason=deed)])
        yield core.RunFinishedEvent(thread_id="c", run_id="r", outcome=None if input.resume else asking)

    async def answer(turn: Turn) -> AsyncIterator[Part]:
        for deed in ("look", "cancel"):
            if deed == "cancel" and apart == "a wait":
                await turn.wait("next", {"reason": "go on"})
            if deed not in turn.steps:
                async for part in ag_ui.run(partial(agent, deed), turn, name=deed):
                    yield part
                await turn.step(deed, list)

    done: list[tuple[str, str]] = []
    async with answering(turns, answer), contextlib.aclosing(turns.watch("c")) as events:
        await anext(events)
        await turns.send("c", "Order 7", id="a")
        async for event in events:
            if (turn := event.get("turn", {})).get("ended_at"):
                break
            if wait := turn.get("wait"):
                await turns.reply("c", "a", wait["prompt"]["reason"], name=wait["name"])
    assert turn["status"] == "completed"
    assert done == [("look", "look"), ("cancel", "cancel")]


RUN = {"threadId": "c", "runId": "r", "messages": [{"id": "a", "role": "user", "content": "hi"}]}


@contextlib.asynccontextmanager
async def guarded(cluster: LocalCluster, members: set[str]) -> AsyncIterator[tuple[Turns, httpx.AsyncClient]]:
    """The guide's route beside a router that lets `members` in, and takes replies only from staff."""
    chat = router(
        None,
        authorize=lambda request, _: request.headers["user"] in members,
        topic=uuid.uuid4().hex,
        connect=lambda: runnel.Client(cluster.servers, timeout=PATIENCE),
        authorize_reply=lambda request, _: request.headers["user"] == "staff",
    )
    app = FastAPI()
    app.include_router(chat, prefix="/chat")

    @app.post("/")
    async def run(input: core.RunAgentInput, request: Request) -> Any:
        return await ag_ui.respond(request.state.turns, input.thread_id, input)

    async with serving(app) as url, httpx.AsyncClient(base_url=url, timeout=PATIENCE) as http:
        await until(lambda: hasattr(chat, "turns"))
        yield chat.turns, http


async def test_a_router_s_rules_cover_the_route(runnel_cluster: LocalCluster) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield await turn.wait("approval")

    async with guarded(runnel_cluster, {"ada", "staff"}) as (turns, http), answering(turns, answer):
        assert (await http.post("/", json=RUN, headers={"user": "eve"})).status_code == 403
        assert await turns.read("c") == []
        assert "a/approval" in (await http.post("/", json=RUN, headers={"user": "ada"})).text
        for user, status in {"ada": 403, "staff": 200}.items():
            resume = [{"interruptId": "a/approval", "status": "resolved", "payload": user}]
            response = await http.post("/", json={**RUN, "resume": resume}, headers={"user": user})
            assert response.status_code == status
        await latest(turns, status="completed", text="staff")


@pytest.mark.parametrize("ending", ["forbidden", "deleted"])
async def test_a_run_outlasts_neither_its_access_nor_its_conversation(
    ending: str, runnel_cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def answer(_: Turn) -> AsyncIterator[str]:
        yield "first"
        await has_lost.wait()
        yield "secret"

    monkeypatch.setattr("runnel.adapters._ag_ui_route.RECHECK_SECONDS", 0, raising=False)
    members, has_lost, rest = {"ada"}, asyncio.Event(), ""
    async with (
        guarded(runnel_cluster, members) as (turns, http),
        answering(turns, answer),
        http.stream("POST", "/", json=RUN, headers={"user": "ada"}) as response,
    ):
        async for line in response.aiter_lines():
            rest += line
            if "first" in line:
                if ending == "deleted":
                    await turns.delete("c")
                    await turns.send("c", "the next owner's", id="a")
                else:
                    members.clear()
                has_lost.set()
    assert f'"{ending}"' in rest and "secret" not in rest


@pytest.mark.parametrize("login", ["middleware notes", "middleware refuses", "dependency refuses"])
async def test_a_run_ends_at_a_logout(
    login: str, runnel_cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def answer(_: Turn) -> AsyncIterator[str]:
        yield "first"
        await until(lambda: not sessions)
        yield "secret"

    def require_login(request: Request) -> None:
        if login == "dependency refuses" and request.headers["session"] not in sessions:
            raise HTTPException(401)

    monkeypatch.setattr("runnel.adapters._ag_ui_route.RECHECK_SECONDS", 0)
    app, sessions, rest = FastAPI(dependencies=[Depends(require_login)]), {"1"}, ""
    rule = (lambda request, _: hasattr(request.state, "user")) if login == "middleware notes" else "everybody"
    connect = partial(runnel.Client, runnel_cluster.servers, timeout=PATIENCE)
    chat = router(answer, authorize=rule, topic=uuid.uuid4().hex, connect=connect, deadline=PATIENCE)
    app.include_router(chat, prefix="/chat")

    @app.middleware("http")
    async def log_in(request: Request, call_next: Any) -> Any:
        if request.headers["session"] in sessions:
            request.state.user = "ada"
        elif login == "middleware refuses":
            return Response(status_code=401)
        return await call_next(request)

    @app.post("/")
    async def run(input: core.RunAgentInput) -> Any:
        return await ag_ui.respond(chat.turns, f"ada/{input.thread_id}", input)

    async with (
        serving(app) as url,
        httpx.AsyncClient(timeout=PATIENCE) as http,
        http.stream("POST", url, json=RUN, headers={"session": "1"}) as response,
    ):
        async for line in response.aiter_lines():
            rest += line
            if "first" in line:
                sessions.clear()
    assert "first" in rest and '"forbidden"' in rest and "secret" not in rest


async def test_the_route_does_not_guess_whose_rules_apply(runnel_cluster: LocalCluster) -> None:
    app, connect = FastAPI(), partial(runnel.Client, runnel_cluster.servers, timeout=PATIENCE)
    for rule in ("everybody", lambda *_: False):
        app.include_router(router(None, authorize=rule, topic="two-routers", connect=connect))
    async with app.router.lifespan_context(app) as state:
        with pytest.raises(RuntimeError, match="ambiguous"):
            await ag_ui.respond(state["turns"], "c", core.RunAgentInput.model_validate(RUN))
        assert await state["turns"].read("c") == []


async def test_a_retried_run_keeps_its_approval(turns: Turns) -> None:
    async def agent(input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        calls.append(bool(input.resume))
        if len(calls) == 1:
            raise OSError("the model is down")
        asking = core.RunFinishedInterruptOutcome(interrupts=[core.Interrupt(id="1", reason="tool_call")])
        yield core.RunFinishedEvent(thread_id="c", run_id="r", outcome=asking if len(calls) == 2 else None)

    async def answer(turn: Turn) -> AsyncIterator[Part]:
        for _ in range(2):
            with contextlib.suppress(OSError):
                async for part in ag_ui.run(agent, turn, name="refund"):
                    yield part
                return

    calls: list[bool] = []
    async with answering(turns, answer):
        id = await turns.send("c", "Refund it")
        await latest(turns, status="waiting")
        await turns.reply("c", id, True)
        await latest(turns, status="completed")
    assert calls == [False, False, True]


async def approve_all(turns: Turns) -> TurnState:
    """Sends a message, and answers each question with its own reason until the turn ends."""
    async with contextlib.aclosing(turns.watch("c")) as events:
        await anext(events)
        await turns.send("c", "Order 7", id="a")
        while not (turn := (await anext(events)).get("turn", {})).get("ended_at"):
            if wait := turn.get("wait"):
                await turns.reply("c", "a", wait["prompt"]["reason"], name=wait["name"])
    return turn


async def asking(deed: str, done: list[Any], input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
    for entry in input.resume or []:
        done.append((deed, entry.payload))
        yield core.TextMessageChunkEvent(message_id="m", delta="Done.")
    outcome = core.RunFinishedInterruptOutcome(interrupts=[core.Interrupt(id="1", reason=deed)])
    yield core.RunFinishedEvent(thread_id="c", run_id="r", outcome=None if input.resume else outcome)


async def test_a_run_that_was_left_keeps_its_approval_from_the_next(turns: Turns) -> None:
    async def answer(turn: Turn) -> AsyncIterator[Part]:
        if "state" not in turn.steps:
            yield await anext(ag_ui.run(partial(asking, "look", done), turn, name="look"))
            await turn.step("state", list)
        await turn.wait("next", {"reason": "go on"})
        async for part in ag_ui.run(partial(asking, "cancel", done), turn, name="cancel"):
            yield part

    done: list[Any] = []
    async with answering(turns, answer):
        assert (await approve_all(turns))["status"] == "completed"
    assert done == [("look", "look"), ("cancel", "cancel")]


async def test_a_fallback_s_approval_goes_to_no_other_run(turns: Turns) -> None:
    async def answer(turn: Turn) -> AsyncIterator[Part]:
        async def first(_: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
            if turn.attempt == 1:
                raise OSError("the model is down")
            yield core.RunFinishedEvent(thread_id="c", run_id="r")

        async def run(name: str, agent: Any) -> list[Part]:
            return [part async for part in ag_ui.run(agent, turn, name=name)]

        try:
            await run("first", first)
        except OSError:
            await run("fallback", partial(asking, "fallback", done))
        for part in await run("last", partial(asking, "last", done)):
            yield part

    done: list[Any] = []
    async with answering(turns, answer):
        assert (await approve_all(turns))["status"] == "completed"
    assert done == [("last", "last")]


async def test_a_later_wait_repeats_no_finished_run(turns: Turns) -> None:
    async def triage(_: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        done.append("triage")
        yield core.TextMessageChunkEvent(message_id="m", delta="Hm.")
        yield core.RunFinishedEvent(thread_id="c", run_id="r")

    async def answer(turn: Turn) -> AsyncIterator[Part]:
        for name in ("triage", "refund", "mail"):
            agent = triage if name == "triage" else partial(asking, name, done)
            async for part in ag_ui.run(agent, turn, name=name):
                yield part

    done: list[Any] = []
    async with answering(turns, answer):
        assert (await approve_all(turns))["text"] == "Hm.\n\nDone.\n\nDone."
    assert done == ["triage", ("refund", "refund"), ("mail", "mail")]


@pytest.mark.parametrize("cause", ["step", "reply"])
async def test_a_run_that_is_skipped_after_a_postponement_keeps_its_answer(cause: str, turns: Turns) -> None:
    async def answer(turn: Turn) -> AsyncIterator[Part]:
        deed = "cancel" if "state" in turn.steps or turn.replies.get("next") else "look"
        async for part in ag_ui.run(partial(asking, deed, done), turn, name=deed):
            yield part
        if deed == "look" and cause == "step":
            await turn.step("state", list)
            raise Postpone(0.01)
        await turn.wait("next", {"reason": "go on"})

    done: list[Any] = []
    async with answering(turns, answer):
        assert (await approve_all(turns))["status"] == "completed"
    assert done == [("look", "look"), ("cancel", "cancel")]


async def test_a_run_that_is_skipped_for_an_outside_cause_keeps_its_answer(turns: Turns) -> None:
    async def answer(turn: Turn) -> AsyncIterator[Part]:
        async for part in ag_ui.run(partial(asking, deeds[0], done), turn, name=deeds[0]):
            yield part
        if deeds.pop(0) == "look":
            raise Postpone(0.01)

    deeds = ["look", "cancel"]
    done: list[Any] = []
    async with answering(turns, answer):
        turn = await approve_all(turns)
    assert turn["status"] == "completed" and done == [("look", "look"), ("cancel", "cancel")]


async def test_a_retry_stores_no_piece_of_the_failed_run_s_answer(
    turns: Turns, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def agent(_: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        yield core.TextMessageChunkEvent(message_id="m", delta=letters.pop(0) * 600_000)
        yield core.RunFinishedEvent(thread_id="c", run_id="r")

    async def time_out_at_the_second(turn: Turn, name: str, function: Any) -> Any:
        if next(steps) == 2:
            raise TimeoutError
        return await step(turn, name, function)

    async def answer(turn: Turn) -> AsyncIterator[Part]:
        for _ in range(2):
            with contextlib.suppress(TimeoutError):
                parts = [part async for part in ag_ui.run(agent, turn, name="essay")]
                break
        await turn.wait("next", {"reason": "go on"})
        for part in parts:
            yield part

    letters, steps, step = ["a", "b"], itertools.count(1), Turn.step
    monkeypatch.setattr(Turn, "step", time_out_at_the_second)
    async with answering(turns, answer):
        text = (await approve_all(turns))["text"]
    assert (set(text), len(text)) == ({"b"}, 600_000)


async def test_a_loop_s_next_run_gets_no_failed_run_s_approval(turns: Turns) -> None:
    async def answer(turn: Turn) -> AsyncIterator[Part]:
        async def agent(input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
            async for event in asking(orders[0], done, input):
                yield core.RunErrorEvent(message="down") if input.resume else event

        orders = ["7", "8"]
        while orders:
            with contextlib.suppress(RuntimeError):
                async for part in ag_ui.run(agent, turn, name=orders[0]):
                    yield part
            orders.pop(0)

    done: list[Any] = []
    async with answering(turns, answer):
        await approve_all(turns)
    # A failed run is not stored, so the attempt after the second approval makes it again.
    assert done == [("7", "7"), ("7", "7"), ("8", "8")]


def test_the_history_has_each_result_of_a_reused_id() -> None:
    poll = _parts.tool_call("1", "status", "{}")
    parts = [poll, _parts.tool_result("1", "pending"), poll, _parts.tool_result("1", "shipped")]
    assert _parts.for_model(parts) == parts


def test_the_history_gives_no_unanswered_call_a_namesake_s_result() -> None:
    look, refund = (_parts.tool_call("0", name, "{}") for name in ("look", "refund"))
    result = _parts.tool_result("0", "fine")
    assert _parts.for_model([look, result, refund]) == [look, result]
    assert _parts.for_model([refund, look, result]) == [look, result]


async def test_a_wait_after_a_run_lets_a_step_beside_it_end(turns: Turns) -> None:
    async def agent(_: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        yield core.RunFinishedEvent(thread_id="c", run_id="r")

    async def answer(turn: Turn) -> AsyncIterator[Part]:
        async def mail() -> None:
            mails.append(turn.attempt)
            await asyncio.sleep(1)

        async for part in ag_ui.run(agent, turn, name="a"):
            yield part
        await asyncio.gather(turn.wait("next", {"reason": "go on"}), turn.step("mail", mail))

    mails: list[int] = []
    async with answering(turns, answer):
        assert (await approve_all(turns))["status"] == "completed"
    assert mails == [1]


@pytest.mark.parametrize("way", ["approval", "restart", "attach"])
async def test_a_page_applies_each_change_of_state_once(way: str, turns: Turns, page: FrontEnd) -> None:
    def adding(path: str, value: Any) -> Part:
        delta = [{"op": "add", "path": path, "value": value}]
        return {"type": "ag_ui", "event": {"type": "STATE_DELTA", "delta": delta}}

    async def answer(turn: Turn) -> AsyncIterator[Part]:
        if turn.content == "Hello":
            yield adding("/cart", [])
            return
        yield adding("/cart/-", "book")
        if way == "approval":
            await turn.wait("pay")
        elif way == "restart" and turn.attempt == 1:
            await has_book.wait()
            raise Postpone(0.01)
        yield adding("/cart/-", "pen")

    has_book = asyncio.Event()
    async with answering(turns, answer):
        page.start(message="Hello")
        await page.gets("result")
        page.start(message="Buy")
        await page.gets("STATE_DELTA")
        has_book.set()
        outcome = (await page.gets("RUN_FINISHED")).get("outcome") or {}
        result = await page.gets("result")
        if way != "restart":
            ids = [it["id"] for it in outcome.get("interrupts", [])]
            page.start(resume=[{"interruptId": id, "status": "resolved", "payload": True} for id in ids])
            result = await page.gets("result")
    assert result["state"] == {"cart": ["book", "pen"]}


async def test_the_documented_agent_runs_two_calls_with_one_id(
    turns: Turns, model: StandIn, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("MODEL", "openai:stand-in")
    exec(AG_UI_AGENT, names := dict[str, Any]())
    model.script = [[call("0", "cancel", order=1)], [call("0", "cancel", order=2)], ["Done."]]
    async with answering(turns, names["answer"]):
        id = await turns.send("c", "Cancel both")
        for _ in range(2):
            wait = (await latest(turns, status="waiting"))["wait"]
            assert wait
            await turns.reply("c", id, {"approved": True}, name=wait["name"])
        await latest(turns, status="completed")
    assert "Order 2 is cancelled." in json.dumps(model.requests[-1])


async def test_a_run_needs_a_name_of_its_own() -> None:
    turn, agent = Turn("c", "a", "?", {}, [], 1, "", replies={}), partial(asking, "look", [])
    with pytest.raises(TypeError, match="name"):
        ag_ui.run(agent, turn)

    async def finishing(_: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        yield core.RunFinishedEvent(thread_id="c", run_id="r")

    assert [part async for part in ag_ui.run(finishing, turn, name="look")] == []
    with pytest.raises(ValueError, match="give each its own name"):
        await anext(ag_ui.run(agent, turn, name="look"))


async def test_only_the_default_name_continues_a_run_that_was_stored_without_one() -> None:
    def waiting() -> Turn:
        stored = {"interrupts": [], "parts": [{"type": "text", "text": "Refunded."}]}
        return Turn("c", "a", "?", {}, [], 2, "", steps={"run-1": stored})

    agent = partial(asking, "refund", [])
    async with contextlib.aclosing(ag_ui.run(agent, waiting(), name="default")) as parts:
        assert (await anext(parts))["text"] == "Refunded."
    with pytest.raises(ValueError, match="'default' continues"):
        await anext(ag_ui.run(agent, waiting(), name="refund"))


@pytest.mark.parametrize("is_state_stored", [True, False])
async def test_a_page_that_attaches_again_gets_the_right_state_or_an_error(
    is_state_stored: bool, turns: Turns, page: FrontEnd, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def answer(_: Turn) -> AsyncIterator[Part]:
        patch = [{"op": "add", "path": "/items/-", "value": 1}]
        activity = {"messageId": "plan", "activityType": "plan"}
        for event in (
            {"type": "STATE_DELTA", "delta": patch},
            {"type": "ACTIVITY_SNAPSHOT", "content": {"items": []}, "replace": False, **activity},
            {"type": "ACTIVITY_DELTA", "patch": patch, **activity},
        ):
            yield {"type": "ag_ui", "event": event}

    if not is_state_stored:
        monkeypatch.setattr("runnel.adapters._ag_ui_route.MAX_STATE_BYTES", 0)
    async with answering(turns, answer):
        page.start(message="Buy", state={"items": [0]})
        assert (await page.gets("result"))["state"] == {"items": [0, 1]}
    page.start()
    if is_state_stored:
        await page.gets("RUN_FINISHED")
    else:
        assert (await page.gets("RUN_ERROR"))["code"] == "state_unknown"
    result = await page.gets("result")
    assert (result["state"], result["messages"][-1]["content"]) == ({"items": [0, 1]}, {"items": [1]})


async def test_an_earlier_turn_s_activity_gets_no_delta_twice(turns: Turns, page: FrontEnd) -> None:
    async def answer(turn: Turn) -> AsyncIterator[Part]:
        activity = {"messageId": "plan", "activityType": "plan"}
        if turn.content == "Plan":
            yield {"type": "ag_ui", "event": {"type": "ACTIVITY_SNAPSHOT", "content": {"a": []}, **activity}}
            return
        for number in (1, 2):
            patch = [{"op": "add", "path": "/a/-", "value": number}]
            yield {"type": "ag_ui", "event": {"type": "ACTIVITY_DELTA", "patch": patch, **activity}}
            if number == 1:
                await turn.wait("sure")

    async with answering(turns, answer):
        page.start(message="Plan")
        await page.gets("result")
        page.start(message="Go")
        await page.gets("result")
        page.start(resume=[{"interruptId": "id%2FGo/sure", "status": "resolved", "payload": True}])
        assert ("activity", {"a": [1, 2]}) in await page.messages()
    page.start()
    assert (await page.gets("RUN_ERROR"))["code"] == "state_unknown"
    assert ("activity", {"a": [1, 2]}) in await page.messages()


async def test_a_repeated_resume_gets_the_state_of_the_next_wait(turns: Turns, page: FrontEnd) -> None:
    async def answer(turn: Turn) -> AsyncIterator[Part]:
        for amount in (10, 9000):
            yield {"type": "ag_ui", "event": {"type": "STATE_SNAPSHOT", "snapshot": {"pay": amount}}}
            await turn.wait(str(amount))

    async with answering(turns, answer):
        page.start(message="Pay")
        [interrupt] = (await page.gets("RUN_FINISHED"))["outcome"]["interrupts"]
        await page.gets("result")
        # The page's first resume has got through, and its response has not.
        await turns.reply("c", "id/Pay", True, name="10")
        await latest(turns, status="waiting", attempt=2)
        page.start(resume=[{"interruptId": interrupt["id"], "status": "resolved", "payload": True}])
        assert (await page.gets("result"))["state"] == {"pay": 9000}


async def test_a_request_whose_reply_is_stored_gets_no_http_error(turns: Turns) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield str(await turn.wait("approval"))

    await turns.send("c", "?", id="a")
    async with answering(turns, answer):
        await latest(turns, status="waiting")
    resume = [core.ResumeEntry(interrupt_id="a/approval", status="resolved", payload=True)]
    messages = [core.UserMessage(id=id, content="?") for id in "ab"]
    input = core.RunAgentInput(thread_id="c", run_id="r", messages=messages, resume=resume)
    response = await ag_ui.respond(turns, "c", input, when_busy="reject")
    events = [json.loads(str(it).removeprefix("data: ")) async for it in response.body_iterator]
    assert (events[-1]["type"], events[-1]["code"]) == ("RUN_ERROR", "partly_refused")
    assert [(it["id"], it["replies"]) for it in await turns.read("c")] == [("a", {"approval": True})]
