"""What `ag_ui.run` makes of each of AG-UI's events, beside what AG-UI's own client makes of them."""

from __future__ import annotations

import json
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path
from typing import Any

import pytest
from ag_ui import core
from conftest import answering, latest
from fastapi import FastAPI
from fastapi.responses import Response
from model_server import Json, serving
from pydantic import TypeAdapter
from test_ag_ui import FrontEnd, front_end, page  # noqa: F401

import runnel
from runnel.adapters import ag_ui
from runnel.turns import Turn, Turns

SECRET = "card 4111"
IDS = {"threadId": "c", "runId": "r"}
ASKED = {"id": "id/hi", "role": "user", "content": "hi"}


def event(type: str, **fields: Any) -> Json:
    return {"type": type, **fields}


def text(id: str, *deltas: str, role: str = "assistant") -> list[Json]:
    contents = [event("TEXT_MESSAGE_CONTENT", messageId=id, delta=delta) for delta in deltas]
    start = event("TEXT_MESSAGE_START", messageId=id, role=role)
    return [start, *contents, event("TEXT_MESSAGE_END", messageId=id)]


def chunks(*pairs: tuple[str, str], type: str = "TEXT_MESSAGE_CHUNK") -> list[Json]:
    return [event(type, messageId=id, delta=delta) for id, delta in pairs]


def tool(id: str, result: str = SECRET) -> list[Json]:
    call = event("TOOL_CALL_CHUNK", toolCallId=id, toolCallName="look", delta="{}", parentMessageId=f"m{id}")
    return [call, event("TOOL_CALL_RESULT", messageId=f"r{id}", toolCallId=id, content=result)]


def said(id: str, content: str) -> Json:
    return {"id": id, "role": "assistant", "content": content}


def snapshot(*messages: Json) -> Json:
    return event("MESSAGES_SNAPSHOT", messages=[ASKED, *messages])


def whole(events: list[Json]) -> list[Json]:
    return [event("RUN_STARTED", **IDS), *events, event("RUN_FINISHED", **IDS)]


def agent_of(events: list[Json], inputs: list[Json] | None = None) -> ag_ui.Agent:
    async def agent(input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        (inputs if inputs is not None else []).append(input.model_dump(mode="json", by_alias=True))
        for each in whole(events):
            yield TypeAdapter(core.Event).validate_python(each)

    return agent


CALL = {"id": "1", "type": "function", "function": {"name": "look", "arguments": "{}"}}
LOOKED = [
    {"id": "m1", "role": "assistant", "toolCalls": [CALL]},
    {"id": "r1", "role": "tool", "toolCallId": "1", "content": SECRET},
]
RUNS = {
    "in a row": [*text("a", "Order ", "7"), *text("b", "2 ", "parcels")],
    "with a space between": [*text("a", "One. "), *text("b", "Two.")],
    "at once": [
        it for two in zip(text("a", "Order ", "7"), text("b", "2 ", "parcels"), strict=True) for it in two
    ],
    "in chunks": chunks(("a", "Order "), ("a", "7"), ("b", "2 parcels")),
    "in alternating chunks": chunks(("a", "Order "), ("b", "2 "), ("a", "7"), ("b", "parcels")),
    "around a call": [*text("a", "Order 7"), *tool("1"), *text("b", "2 parcels")],
    "around an event": [
        *text("a", "Or", "der")[:2],
        event("CUSTOM", name="n", value=1),
        *text("a", "Or", "der")[2:],
    ],
    "around a thought": [
        *text("a", "One. "),
        *chunks(("r", "Hm"), type="REASONING_MESSAGE_CHUNK"),
        *text("b", "Two."),
    ],
    "thoughts": [*chunks(("a", "One"), ("b", "Two"), type="REASONING_MESSAGE_CHUNK"), *text("c", "Hi")],
    "only a snapshot": [snapshot(said("a", "Order 7"), said("b", "2 parcels"))],
    "a call only in a snapshot": [snapshot(*LOOKED, said("a", "Shipped."))],
    "streamed, and in two snapshots": [
        *tool("1"),
        *text("a", "Hi"),
        *2 * [snapshot(*LOOKED, said("a", "Hi"))],
    ],
    "another id in a snapshot": [*text("a", "Hi"), snapshot(said("b", "Hi"))],
    "a snapshot splits": [
        *text("a", "Order 7", "2 parcels"),
        snapshot(said("a", "Order 7"), said("b", "2 parcels")),
    ],
    "a snapshot corrects": [*text("a", "It is 4111."), snapshot(said("a", "It is ****."))],
    "a snapshot replaces": [*text("a", "route: refunds"), snapshot(said("b", "No refund."))],
    "state": [
        event("STATE_SNAPSHOT", snapshot={"cart": []}),
        event("STATE_DELTA", delta=[{"op": "add", "path": "/cart/-", "value": 1}]),
    ],
    "an activity in a snapshot": [
        snapshot({"id": "p", "role": "activity", "activityType": "plan", "content": {"step": 1}})
    ],
    "a subagent and a step": [
        event("STEP_STARTED", stepName="s"),
        event("SUBAGENT_STARTED", subagentRunId="s", name="helper"),
        *({**it, "subagentRunId": "s"} for it in [*text("a", "7"), event("CUSTOM", name="n", value=1)]),
        event("SUBAGENT_FINISHED", subagentRunId="s"),
        event("STEP_FINISHED", stepName="s"),
        event("RAW", event={}),
        *text("b", "2"),
    ],
}
# Only these need a second attempt, to take back what the first has streamed.
CORRECTED = ["in alternating chunks", "a snapshot splits", "a snapshot corrects", "a snapshot replaces"]


async def outcome(client: FrontEnd) -> Any:
    client.start(message="hi")
    result = await client.gets("result")
    calls = [[call["function"] for call in it.get("toolCalls", [])] for it in result["messages"]]
    return result["state"], calls, [(it["role"], it.get("content")) for it in result["messages"]]


@pytest.mark.parametrize("run", RUNS)
async def test_a_page_gets_what_it_would_from_the_agent_itself(
    run: str,
    turns: Turns,
    page: FrontEnd,  # noqa: F811
) -> None:
    app, body = FastAPI(), "".join(f"data: {json.dumps(it)}\n\n" for it in whole(RUNS[run]))
    app.post("/")(lambda: Response(body, media_type="text/event-stream"))
    async with serving(app) as url, front_end(url) as direct:
        expected = await outcome(direct)
    inputs: list[Json] = []
    async with answering(turns, partial(ag_ui.run, agent_of(RUNS[run], inputs), name="a", show_results=True)):
        assert await outcome(page) == expected
        turn = await latest(turns, status="completed")
        await latest(turns, id=await turns.send("c", "And?"), status="completed")
    texts = [content for role, content in expected[2] if role == "assistant" and content]
    assert turn["text"].split() == " ".join(texts).split() and len(inputs) == 2
    assert (turn["attempt"] > 1) == (run in CORRECTED)
    history = [it.get("content") for it in inputs[1]["messages"] if it["role"] == "assistant"]
    assert [*filter(None, history)] == texts


@pytest.mark.parametrize(
    "events",
    [
        [*text("s", "Be brief.", role="system"), *text("a", "Hi")],
        [*text("a", "Hi"), event("MESSAGES_SNAPSHOT", messages=[])],
        [
            event(
                "MESSAGES_SNAPSHOT",
                messages=[said("old", "Earlier"), {**ASKED, "id": "own"}, said("a", "Hi")],
            )
        ],
    ],
)
async def test_the_answer_is_all_of_the_assistant_s_new_text_and_no_other(events: list[Json]) -> None:
    parts = ag_ui.run(agent_of(events), Turn("c", "b", "hi", {}, [], 1, ""), name="a")
    assert [part async for part in parts] == [{"type": "text", "text": "Hi"}]


async def test_a_snapshot_puts_a_message_in_its_place(turns: Turns) -> None:
    """AG-UI's client would add it at the end, and the model would get the two in the wrong order."""
    events = [*text("b", "Two"), snapshot(said("a", "One"), said("b", "Two"))]
    async with answering(turns, partial(ag_ui.run, agent_of(events), name="a")):
        await turns.send("c", "hi")
        await latest(turns, status="completed", text="One\n\nTwo")


@pytest.mark.parametrize("show", [[], ["cart", "progress"]])
async def test_readers_see_only_the_events_that_are_named(show: list[str], client: runnel.Client) -> None:
    beside = {"rawEvent": {"output": SECRET}, "metadata": {"output": SECRET}, "more": SECRET}
    patch = [{"op": "add", "path": path, "value": it} for path, it in {"/last": SECRET, "/cart/-": 1}.items()]
    events = [
        *tool("1"),
        event("STATE_SNAPSHOT", snapshot={"messages": LOOKED, "found": SECRET[::-1], "cart": []}, **beside),
        event("STATE_DELTA", delta=patch),
        event("STATE_DELTA", delta=[{"op": "move", "from": "/cart/0", "path": "/sold"}]),
        event("ACTIVITY_SNAPSHOT", messageId="p", activityType="search", content={"found": SECRET}),
        event("ACTIVITY_DELTA", messageId="p", activityType="search", patch=patch[:1]),
        event("CUSTOM", name="output", value=SECRET),
        event("CUSTOM", name="progress", value=1, **beside),
        event("RAW", event=SECRET),
        snapshot(*LOOKED),
    ]
    turns, inputs = await Turns.open(client, topic := f"shown-{len(show)}"), list[Json]()
    async with answering(turns, partial(ag_ui.run, agent_of(events, inputs), name="a", show=show)):
        for content in ("hi", "And?"):
            turn = await latest(turns, id=await turns.send("c", content), status="completed")
    records = [it.body async for it in client.replay("c", topic=topic)]
    readable = str([await turns.read("c"), *(it for it in records if not it.startswith(b'{"type":"step"'))])
    assert SECRET not in readable and SECRET[::-1] not in readable
    assert [part["event"] for part in turn["parts"] if part["type"] == "ag_ui"] == [
        event("STATE_SNAPSHOT", snapshot={"cart": []}),
        event("STATE_DELTA", delta=patch[1:]),
        event("STATE_SNAPSHOT", snapshot={"cart": []}),
        event("CUSTOM", name="progress", value=1),
    ][: 4 if show else 0]
    assert inputs[1]["state"] == {"found": SECRET[::-1], "last": SECRET, "cart": [], "sold": 1}


async def test_an_earlier_release_s_events_are_shown_unless_they_may_hold_a_result(
    client: runnel.Client,
) -> None:
    """34fe1255 wrote these records. The second turn has a tool's result, which each later event repeats."""
    turns = await Turns.open(client, "earlier-events")
    for record in (Path(__file__).parent / "stored/34fe1255-events.jsonl").read_text().splitlines():
        await client.send("c", record, topic="earlier-events")
    stored = await turns.read("c")
    assert [turn["text"] for turn in stored] == ["one", "two", "three"]
    assert stored[0]["parts"][0]["event"]["snapshot"] == {"found": None}
    assert SECRET not in str([stored, await turns.read("c", last=1)])


async def test_an_earlier_release_s_events_hide_a_result_that_only_they_have(client: runnel.Client) -> None:
    """34fe1255 wrote these records for a graph whose own node runs the tool, and reports no result."""
    turns = await Turns.open(client, "own-tool-node")
    for record in (Path(__file__).parent / "stored/34fe1255-own-tool-node.jsonl").read_text().splitlines():
        await client.send("c", record, topic="own-tool-node")
    [turn] = await turns.read("c")
    assert turn["status"] == "completed" and SECRET not in str(turn)


async def test_a_waiting_turn_of_an_earlier_release_repeats_no_result() -> None:
    parts = [{"type": "ag_ui", "event": event("STATE_SNAPSHOT", snapshot={"messages": LOOKED})}]
    turn = Turn("c", "b", "hi", {}, [], 2, "", steps={"run-1": {"interrupts": [], "parts": parts}})
    assert [part async for part in ag_ui.run(agent_of([]), turn, name="default")] == []


@pytest.mark.parametrize("later", ["Done.", "Sure?Done."])
async def test_a_resumed_run_s_snapshot_may_reuse_a_message_s_id(later: str, turns: Turns) -> None:
    async def agent(input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        yield core.MessagesSnapshotEvent(messages=[ASKED, said("a", later if input.resume else "Sure?")])
        asking = core.RunFinishedInterruptOutcome(interrupts=[core.Interrupt(id="1", reason="?")])
        yield core.RunFinishedEvent(thread_id="c", run_id="r", outcome=None if input.resume else asking)

    async with answering(turns, partial(ag_ui.run, agent, name="a")):
        id = await turns.send("c", "hi")
        await latest(turns, status="waiting")
        await turns.reply("c", id, True)
        await latest(turns, status="completed", text="Sure?\n\nDone.")


IMAGE = {"type": "image", "source": {"type": "data", "value": "AAAA", "mimeType": "image/png"}}


@pytest.mark.parametrize("image", [IMAGE, {"type": "input_image", "image_url": "data:image/png;base64,AAAA"}])
async def test_images_stay_images_unless_their_turn_has_failed(image: Json) -> None:
    call, result = (
        {"type": "tool_call", "name": "look", "arguments": {}},
        {"type": "tool_result", "result": [image]},
    )
    earlier = {"content": [image], "parts": [call | {"id": "1"}, result | {"id": "1"}]}
    history: Any = [{"id": it, "status": it, **earlier} for it in ("completed", "stopped", "failed")]
    inputs: list[Json] = []
    async for _ in ag_ui.run(agent_of([], inputs), Turn("c", "b", [image], {}, history, 1, ""), name="a"):
        pass
    given = [it["content"] for it in inputs[0]["messages"] if it["role"] != "assistant"]
    assert given == [*4 * [[IMAGE]], *2 * ["[The image is left out.]"], [IMAGE]]


async def test_a_wrong_item_beside_an_image_is_text_and_fails_nothing() -> None:
    inputs: list[Json] = []
    turn = Turn("c", "b", [IMAGE | {"id": 5}, {"type": "image", "source": 5}], {}, [], 1, "")
    assert [part async for part in ag_ui.run(agent_of([], inputs), turn, name="a")] == []
    assert inputs[0]["messages"][0]["content"] == [
        IMAGE,
        {"type": "text", "text": '{"type": "image", "source": 5}'},
    ]


async def test_an_image_that_is_refused_fails_no_later_turn() -> None:
    async def agent(input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        if "AAAA" in input.model_dump_json():
            yield core.RunErrorEvent(message="400")
        async for each in agent_of(text("a", "Four."))(input):
            yield each

    history: Any = [{"id": "a", "status": "completed", "content": [IMAGE], "parts": []}]
    parts = ag_ui.run(agent, Turn("c", "b", "2 + 2?", {}, history, 1, ""), name="a")
    assert [part["text"] async for part in parts] == ["Four."]


async def test_an_agent_that_merges_by_id_has_each_message_once_after_an_interrupt(turns: Turns) -> None:
    async def agent(input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        kept = threads.setdefault(input.thread_id, {})
        kept.update({it.id: it.content for it in input.messages})
        kept[id := f"own-{len(kept)}"] = "Done." if input.resume else "Sure?"
        yield core.TextMessageChunkEvent(message_id=id, delta=kept[id])
        asking = core.RunFinishedInterruptOutcome(interrupts=[core.Interrupt(id="1", reason="?")])
        yield core.RunFinishedEvent(thread_id="c", run_id="r", outcome=None if input.resume else asking)

    threads: dict[str, Json] = {}
    async with answering(turns, partial(ag_ui.run, agent, name="a")):
        for content in ("one", "two"):
            id = await turns.send("c", content)
            await latest(turns, id=id, status="waiting")
            await turns.reply("c", id, True)
            await latest(turns, status="completed", text="Sure?\n\nDone.")
    assert [*[*threads.values()][-1].values()] == ["one", "Sure?", "Done.", "two", "Sure?", "Done."]


async def test_an_agent_that_is_run_again_without_images_changes_the_state_once(turns: Turns) -> None:
    async def agent(input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        yield core.StateDeltaEvent(delta=[{"op": "add", "path": "/cart/-", "value": 1}])
        if len(input.messages) > 1 and "AAAA" in input.model_dump_json():
            yield core.RunErrorEvent(message="400")
        yield core.RunFinishedEvent(**IDS)

    async with answering(turns, partial(ag_ui.run, agent, name="a", show=["cart"])):
        for content in ([IMAGE], "And?"):
            turn = await latest(turns, id=await turns.send("c", content), status="completed")
            assert [part["event"]["type"] for part in turn["parts"]] == ["STATE_DELTA"]


async def test_a_snapshot_of_an_agent_s_own_history_is_no_answer() -> None:
    history: Any = [{"id": ASKED["id"], "status": "completed", "content": "hi", "parts": []}]
    agent = agent_of([snapshot(said("own", "Hello.")), *text("a", "Four.")])
    parts = ag_ui.run(agent, Turn("c", "b", "2 + 2?", {}, history, 1, ""), name="a")
    assert [part["text"] async for part in parts] == ["Four."]


async def test_a_page_has_the_agent_s_state_after_a_failed_turn(turns: Turns, page: FrontEnd) -> None:  # noqa: F811
    async def agent(input: core.RunAgentInput) -> AsyncIterator[core.BaseEvent]:
        item = input.messages[-1].content
        given.append(input.state)
        if input.state is None:
            yield core.StateSnapshotEvent(snapshot={"cart": []})
        yield core.StateDeltaEvent(delta=[{"op": "add", "path": "/cart/-", "value": item}])
        yield core.RunErrorEvent(message="down") if item == "pen" else core.RunFinishedEvent(**IDS)

    given: list[Any] = []
    async with answering(turns, partial(ag_ui.run, agent, name="a", show=["cart"])):
        for item in ("book", "pen", "ink", "pad"):
            page.start(message=item)
            state = (await page.gets("result"))["state"]
    assert (given[-1], state) == ({"cart": ["book", "ink"]}, {"cart": ["book", "ink", "pad"]})


async def test_text_beside_an_open_call_is_shown_at_the_end_if_no_snapshot_drops_it(turns: Turns) -> None:
    call, result = tool("1")
    events = [
        call,
        event("STEP_STARTED", stepName="s"),
        *text("a", "One moment."),
        result,
        *text("b", "Done."),
    ]
    async with answering(turns, partial(ag_ui.run, agent_of(events), name="a")):
        await turns.send("c", "hi")
        await latest(turns, status="completed", text="One moment.\n\nDone.")


async def test_two_runs_stay_apart_around_a_handler_s_own_part(turns: Turns) -> None:
    async def answer(turn: Turn) -> AsyncIterator[Any]:
        for name in ("7", "2"):
            yield {"type": "speaker", "name": name}
            async for part in ag_ui.run(agent_of(text("a", name)), turn, name=name):
                yield part

    async with answering(turns, answer):
        await turns.send("c", "hi")
        await latest(turns, status="completed", text="7\n\n2")


@pytest.mark.parametrize(
    ("item", "kind", "mime"),
    [
        (
            {"type": "file", "file": {"file_data": "data:application/pdf;base64,AAAA"}},
            "document",
            "application/pdf",
        ),
        ({"type": "input_audio", "input_audio": {"data": "AAAA", "format": "mp3"}}, "audio", "audio/mpeg"),
    ],
)
async def test_a_file_in_the_form_of_chat_completions_stays_one(item: Json, kind: str, mime: str) -> None:
    inputs: list[Json] = []
    async for _ in ag_ui.run(agent_of([], inputs), Turn("c", "b", [item], {}, [], 1, ""), name="a"):
        pass
    source = {"type": "data", "value": "AAAA", "mimeType": mime}
    assert inputs[0]["messages"][0]["content"] == [{"type": kind, "source": source}]


async def test_a_page_keeps_two_calls_with_one_id_apart(turns: Turns, page: FrontEnd) -> None:  # noqa: F811
    async def answer(turn: Turn) -> AsyncIterator[Any]:
        for order in (1, 2):
            yield {"type": "tool_call", "id": "0", "name": "look", "arguments": f"{turn.content}{order}"}
            yield {"type": "tool_result", "id": "0", "result": f"r{order}"}

    async with answering(turns, answer):
        for content in "ab":
            page.start(message=content)
            messages = await page.messages()
    shown = [it["arguments"] if isinstance(it, dict) else it for _, it in messages]
    assert shown == ["a", "a1", "r1", "a2", "r2", "b", "b1", "r1", "b2", "r2"]


async def test_the_names_of_steps_say_nothing_of_what_they_hide() -> None:
    """Readers see the names, and could test guesses against a hash."""

    async def names() -> set[str]:
        agent = agent_of([event("STATE_SNAPSHOT", snapshot={"pin": 1234}), *tool("1", "x" * 2**18)])
        async for _ in ag_ui.run(agent, turn := Turn("c", "b", "hi", {}, [], 1, ""), name="a"):
            pass
        [stored] = (it for it in turn.steps.values() if isinstance(it, dict) and "pieces" in it)
        return {stored["state"], *stored["pieces"]}

    assert (await names()).isdisjoint(await names())
