"""A graph in another process, which `graph_server.py` serves by AG-UI over HTTP."""

from __future__ import annotations

import asyncio
import json
import socket
import subprocess
import sys
import uuid
from collections.abc import AsyncIterator, Callable, Iterator
from pathlib import Path
from typing import Any

import httpx
import pytest
from ag_ui import core
from conftest import PATIENCE, answering, latest
from graph_server import IMAGES
from langchain_core.language_models import FakeListChatModel
from pydantic import TypeAdapter
from test_ag_ui import front_end
from test_langgraph import ask
from test_langgraph_memory import approve

from runnel.adapters import ag_ui
from runnel.turns import Handler, Postpone, Turn, Turns

EVENT: TypeAdapter[core.BaseEvent] = TypeAdapter(core.Event)


@pytest.fixture(scope="module")
def server() -> Iterator[str]:
    command = [sys.executable, str(Path(__file__).with_name("graph_server.py"))]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            yield f"http://127.0.0.1:{int(process.stdout.readline())}"
        finally:
            process.kill()


async def events_of(url: str, input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
    async with (
        httpx.AsyncClient(timeout=PATIENCE, trust_env=False) as client,
        client.stream("POST", url, json=input.model_dump(mode="json", by_alias=True)) as response,
    ):
        async for line in response.raise_for_status().aiter_lines():
            if line.startswith("data: "):
                yield EVENT.validate_json(line.removeprefix("data: "))


def remote(url: str, thread: Callable[[str], str] = str) -> Handler:
    def agent(input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        return events_of(url, input.model_copy(update={"thread_id": thread(input.thread_id)}))

    return lambda turn: ag_ui.run(agent, turn, name="shop")


async def test_public_state_follows_the_branch(turns: Turns, server: str) -> None:
    async with answering(turns, remote(f"{server}/public")):
        first = await ask(turns, "book")
        assert (await ask(turns, "pen"))["text"] == "book pen"
        assert (await ask(turns, "ink", parent=first["id"]))["text"] == "book ink"


@pytest.mark.parametrize(
    ("path", "cause"), [("private", "would forget ['cart']"), ("private/quiet", "emit_raw_events=True")]
)
async def test_private_state_is_refused(
    turns: Turns, server: str, path: str, cause: str, caplog: pytest.LogCaptureFixture
) -> None:
    async with answering(turns, remote(f"{server}/{path}")):
        await ask(turns, "book", "failed")
    assert cause in caplog.text


async def test_a_reducer_that_changes_the_state_is_refused(
    turns: Turns, server: str, caplog: pytest.LogCaptureFixture
) -> None:
    async with answering(turns, remote(f"{server}/nested")):
        await ask(turns, "book")
        await ask(turns, "pen", "failed")
    assert "would forget ['cart']" in caplog.text


@pytest.mark.parametrize("path", ["private", "private/quiet"])
async def test_a_wrapper_s_thread_has_private_state_only_if_it_stays_the_same(
    turns: Turns, server: str, path: str, caplog: pytest.LogCaptureFixture
) -> None:
    fixed = uuid.uuid4().hex
    async with answering(turns, remote(f"{server}/{path}", lambda _: fixed)):
        await ask(turns, "book")
        assert (await ask(turns, "pen"))["text"] == "book pen"
    async with answering(turns, remote(f"{server}/{path}", lambda id: uuid.UUID(id).hex)):
        await ask(turns, "ink", "failed")
    assert "a graph in another process" in caplog.text


async def test_the_state_that_34fe1255_has_stored_goes_on(turns: Turns, server: str) -> None:
    async def earlier(turn: Turn) -> AsyncIterator[Any]:
        message = core.UserMessage(id=turn.id, content=turn.content)
        input = core.RunAgentInput(thread_id=uuid.uuid4().hex, run_id="r", messages=[message])
        async for event in events_of(f"{server}/public", input):
            if isinstance(event, core.StateSnapshotEvent):
                yield {"type": "ag_ui", "event": event.model_dump(mode="json", by_alias=True)}

    async with answering(turns, earlier):
        await ask(turns, "book")
    async with answering(turns, remote(f"{server}/public")):
        assert (await ask(turns, "pen"))["text"] == "book pen"


async def test_a_date_in_a_remote_graph_s_state_comes_back_as_from_ag_ui_s_own_client(
    turns: Turns, server: str
) -> None:
    alone = []
    async with front_end(f"{server}/dated") as page:
        for message in ("hi", "again"):
            page.start(message=message)
            alone.append((await page.messages())[-1][1])
    async with answering(turns, remote(f"{server}/dated")):
        assert [(await ask(turns, it))["text"] for it in ("hi", "again")] == alone == ["date", "str"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no event tells it from any other agent")
async def test_a_graph_that_shows_no_sign_of_being_one_keeps_its_state_or_is_refused(
    turns: Turns, server: str
) -> None:
    async def agent(input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        async for event in events_of(f"{server}/private/quiet", input):
            if not isinstance(event, core.StateSnapshotEvent):
                yield event

    async with answering(turns, lambda turn: ag_ui.run(agent, turn, name="shop")):
        for item in ("book", "pen"):
            await turns.send("c", item)
        while not (turn := (await turns.read("c"))[-1])["ended_at"]:
            await asyncio.sleep(0.05)
    assert turn["status"] == "failed" or turn["text"] == "book pen"


@pytest.mark.parametrize("place", ["node", "subgraph", "unsaved", "saved", "handoff"])
@pytest.mark.parametrize("drafts", ["aaa", "abc"])
async def test_a_node_that_speaks_before_its_interrupts_is_heard_once(
    turns: Turns, server: str, place: str, drafts: str
) -> None:
    expected = [f"hi\n\n{it}" for it in ("aaa" if place == "saved" else drafts)]
    async with answering(turns, remote(f"{server}/{place}-{drafts}")):
        turn = await ask(turns, "go", "waiting")
        assert turn["text"] == expected[0]
        await turns.reply("c", turn["id"], True)
        while (turn := await latest(turns, status="waiting"))["wait"]["prompt"]["message"] != "Really?":
            pass
        assert turn["text"] == expected[1]
        assert (await approve(turns, turn))["text"] == expected[2]


async def test_a_call_that_waits_for_approval_stays_in_the_history(turns: Turns, server: str) -> None:
    async with answering(turns, remote(f"{server}/agent")):
        assert (await approve(turns, await ask(turns, "7", "waiting")))["text"] == "Wait\n\nDone"
        prompt = json.loads((await ask(turns, "?"))["text"])
    assert [content for _, content in prompt] == ["7", "Wait", "True", "Done", "?"]


@pytest.mark.parametrize("path", ["agent", "node"])
async def test_a_tool_s_image_is_an_image_in_later_turns(turns: Turns, server: str, path: str) -> None:
    async with answering(turns, remote(f"{server}/{path}")):
        await ask(turns, "012")
        assert "UE5HUE5H" not in json.dumps(await turns.read("c"))
        prompt = json.loads((await ask(turns, "?"))["text"])
    assert prompt[2:5] == 3 * [["tool", "A parcel\n[The image follows.]"]]
    assert prompt[5][1][1::2] == 3 * IMAGES[:1]


@pytest.mark.parametrize("has_arrived", [False, True])
async def test_a_reply_is_sent_again_only_if_it_has_not_arrived(
    turns: Turns, server: str, has_arrived: bool, caplog: pytest.LogCaptureFixture
) -> None:
    async def agent(input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        is_cut = bool(input.resume and cuts and cuts.pop())
        if not is_cut or has_arrived:
            async for event in events_of(f"{server}/agent", input):
                yield event
        if is_cut:
            raise Postpone(0.01)

    cuts = [True]
    async with answering(turns, lambda turn: ag_ui.run(agent, turn, name="shop")):
        await turns.reply("c", (await ask(turns, "7", "waiting"))["id"], True)
        await latest(turns, status="failed" if has_arrived else "completed")
    assert ("was cut short after a reply" in caplog.text) == has_arrived


@pytest.mark.parametrize("has_arrived", [False, True])
async def test_a_reply_is_sent_again_after_a_refused_connection_but_not_after_a_timeout(
    turns: Turns, server: str, has_arrived: bool
) -> None:
    async def agent(input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        resumes.extend(input.resume or [])
        is_cut = len(resumes) == 1
        # As behind a proxy that buffers.
        events = [it async for it in events_of(nowhere if is_cut and not has_arrived else shop, input)]
        if is_cut:
            raise httpx.ReadTimeout("the proxy has given up")
        for event in events:
            yield event

    async def handler(turn: Turn) -> AsyncIterator[Any]:
        try:
            async for part in ag_ui.run(agent, turn, name="shop"):
                yield part
        except httpx.HTTPError as error:
            raise Postpone(0.01) from error

    resumes: list[core.ResumeEntry] = []
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        shop, nowhere = f"{server}/asking", f"http://127.0.0.1:{unused.getsockname()[1]}"
        async with answering(turns, handler):
            await turns.reply("c", (await ask(turns, "go", "waiting"))["id"], True)
            while (turn := await latest(turns))["status"] not in ("failed", "completed"):
                if turn["wait"] and turn["wait"]["prompt"]["message"] == "Really?":
                    break
    assert (turn["status"], len(resumes)) == (("failed", 1) if has_arrived else ("waiting", 2))


async def test_parallel_interrupts_fail_with_their_cause(
    turns: Turns, server: str, caplog: pytest.LogCaptureFixture
) -> None:
    async with answering(turns, remote(f"{server}/agent")):
        turn = await ask(turns, "78", "waiting")
        await turns.reply("c", turn["id"], True)
        while (name := (await latest(turns, status="waiting"))["wait"]["name"]) == turn["wait"]["name"]:
            pass
        await turns.reply("c", turn["id"], True, name=name)
        await latest(turns, status="failed")
    assert "multiple pending interrupts" in caplog.text


async def test_an_agent_without_a_graph_may_use_a_langchain_model(turns: Turns) -> None:
    async def agent(input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        yield core.RunStartedEvent(thread_id=input.thread_id, run_id=input.run_id)
        yield core.StepStartedEvent(step_name="answer")
        reply = await FakeListChatModel(responses=["Hello."]).ainvoke("?")
        assert reply.id
        yield core.TextMessageChunkEvent(message_id=reply.id, role="assistant", delta=reply.text)
        yield core.StepFinishedEvent(step_name="answer")
        answer = core.AssistantMessage(id=reply.id, content=reply.text)
        yield core.MessagesSnapshotEvent(messages=[*input.messages, answer])
        yield core.RunFinishedEvent(thread_id=input.thread_id, run_id=input.run_id)

    async with answering(turns, lambda turn: ag_ui.run(agent, turn, name="main")):
        await turns.send("c", "?")
        while not (turn := (await turns.read("c"))[-1])["ended_at"]:
            await asyncio.sleep(0.05)
    assert (turn["status"], turn["text"]) == ("completed", "Hello.")
