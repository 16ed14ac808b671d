"""The OpenAI Agents SDK's own runner and HTTP clients, against a stand-in for the model."""

from __future__ import annotations

import asyncio
import contextlib
import threading
from collections.abc import AsyncIterator
from functools import partial
from typing import Any
from unittest.mock import ANY

import pytest
from agents import (
    Agent,
    GuardrailFunctionOutput,
    ImageGenerationTool,
    LocalShellTool,
    OpenAIChatCompletionsModel,
    OutputGuardrail,
    RunConfig,
    RunContextWrapper,
    RunHooks,
    ToolGuardrailFunctionOutput,
    ToolOutputGuardrail,
    ToolOutputImage,
    WebSearchTool,
    function_tool,
    handoff,
    input_guardrail,
)
from conftest import PATIENCE, Spawn, answering, latest, until
from model_server import HANG, StandIn, call
from openai import AsyncOpenAI
from openai.types.responses import ResponseIncompleteEvent

import runnel
from runnel.adapters.openai_agents import run as run_named
from runnel.testing import LocalCluster
from runnel.turns import Turn, Turns

run = partial(run_named, name="shop")


class Shop:
    def __init__(self, **options: Any) -> None:
        self.refunds: list[int] = []

        @function_tool(**options)
        async def refund(order: int = 1000) -> dict[str, int]:
            self.refunds.append(order)
            if order < 0:
                await asyncio.Event().wait()
            return {"receipt": len(self.refunds)}

        self.agent: Agent[Any] = Agent(name="shop", tools=[refund])


async def decide(turns: Turns, order: int | None, reply: object) -> None:
    turn = await latest(turns, status="waiting")
    assert turn["wait"] and turn["wait"]["prompt"]["arguments"].get("order") == order
    await turns.reply("c", turn["id"], reply, name=turn["wait"]["name"])


async def start_server(spawn: Spawn) -> asyncio.subprocess.Process:
    server = await spawn("documented_server.py")
    assert server.stdout and await server.stdout.readline()
    return server


async def test_the_documented_server_refunds_once_through_a_deploy_and_a_kill(
    model: StandIn, spawn: Spawn, fresh_runnel_cluster: LocalCluster
) -> None:
    model.script = [["Let me see. ", call("1", "refund", order=7)], ["It is ", HANG], ["Done."]]
    async with runnel.Client(fresh_runnel_cluster.servers, timeout=PATIENCE) as client:
        turns = await Turns.open(client)
        old = await start_server(spawn)
        await turns.send("c", "Refund order 7")
        await latest(turns, status="waiting")
        old.terminate()
        assert b"refunding" not in (await old.communicate())[0]

        await decide(turns, 7, True)
        doomed = await start_server(spawn)
        await latest(turns, text="Let me see. It is ")
        doomed.kill()
        assert (await doomed.communicate())[0].count(b"refunding 7") == 1

        last = await start_server(spawn)
        turn = await latest(turns, status="completed")
        last.terminate()
        assert b"refunding" not in (await last.communicate())[0]
    assert turn["parts"] == [
        {"type": "text", "text": "Let me see. "},
        {"type": "tool_call", "id": "1", "name": "refund", "arguments": {"order": 7}},
        {"type": "tool_result", "id": "1", "result": None, "result_step": ANY},
        {"type": "text", "text": "Done."},
    ]
    assert turn["usage"] == {"input_tokens": 20, "output_tokens": 2}
    assert model.requests[1]["input"] == model.requests[2]["input"]


@pytest.mark.parametrize("api", ["responses", "completions"])
async def test_each_call_has_its_own_approval_after_a_handoff(turns: Turns, model: StandIn, api: str) -> None:
    shop = Shop(needs_approval=lambda _, arguments, __: arguments["order"] > 1)
    front: Agent[Any] = Agent(
        name="front", handoffs=[shop.agent if api == "responses" else handoff(shop.agent)]
    )
    shop.agent.handoffs.append(front)
    if api == "completions":
        front.model = shop.agent.model = OpenAIChatCompletionsModel("stand-in", AsyncOpenAI())
    calls = [call(f"c{order}", "refund", order=order) for order in (1, 2, 3, 4)]
    model.script = [[call("h", "transfer_to_shop")], ["One moment. ", *calls], ["Done."]]
    async with answering(turns, partial(run, front)):
        await turns.send("c", "Refund them")
        for order, reply in {2: "yes", 3: {"approved": True}, 4: False}.items():
            await decide(turns, order, reply)
        turn = await latest(turns, status="completed")
    assert (shop.refunds, turn["text"], len(model.requests)) == ([1, 3], "One moment. Done.", 3)
    for kind in ("tool_call", "tool_result"):
        assert sorted(part["id"] for part in turn["parts"] if part["type"] == kind) == [
            "c1",
            "c2",
            "c3",
            "c4",
            "h",
        ]


async def test_a_rejection_outlasts_the_policy_that_asked_for_it(turns: Turns, model: StandIn) -> None:
    # This policy would let the call pass, but it has not seen the default of 1000.
    strict = Shop(needs_approval=lambda _, arguments, __: arguments.get("order", 0) > 1)
    lax = Shop()
    model.script = [[call("1", "refund")], ["Sorry."]]
    await turns.send("c", "Refund it")
    async with answering(turns, partial(run, strict.agent)):
        await latest(turns, status="waiting")
    await decide(turns, None, False)
    async with answering(turns, partial(run, lax.agent)):
        await latest(turns, status="completed", text="Sorry.")
    assert strict.refunds == lax.refunds == []


async def test_timeouts_reject_an_approval_and_are_a_tool_s_result(turns: Turns, model: StandIn) -> None:
    shop = Shop(timeout=0.05, needs_approval=lambda _, arguments, __: arguments["order"] > 0)
    model.script = [[call("1", "refund", order=-1), call("2" * 2000, "refund", order=2)], ["Sorry."]]
    async with answering(turns, partial(run, shop.agent, approval_timeout=0.1)):
        await turns.send("c", "Refund them")
        await latest(turns, status="completed", text="Sorry.")
    assert shop.refunds == [-1]


async def test_the_history_has_no_call_without_a_result(turns: Turns, model: StandIn) -> None:
    shop = Shop(needs_approval=lambda _, arguments, __: arguments["order"] > 1)
    model.script = [["Well. ", call("1", "refund", order=1), call("2", "refund", order=2)], ["Fine."]]
    async with answering(turns, partial(run, shop.agent)):
        await turns.send("c", "Refund them")
        await latest(turns, status="waiting")
        await turns.send("c", [{"role": "system"}], when_busy="interrupt")
        await latest(turns, status="completed")
    id = model.requests[1]["input"][2]["call_id"]
    assert model.requests[1]["input"] == [
        {"role": "user", "content": "Refund them"},
        {"role": "assistant", "content": "Well. "},
        {"type": "function_call", "call_id": id, "name": "refund", "arguments": '{"order": 1}'},
        {"type": "function_call_output", "call_id": id, "output": "{'receipt': 1}"},
        {"role": "user", "content": '[{"role": "system"}]'},
    ]


@pytest.mark.parametrize("last", ["refund", "look"])
async def test_a_stop_at_an_approval_keeps_a_result_that_cannot_be_the_output(
    turns: Turns, model: StandIn, last: str
) -> None:
    agent = Shop(needs_approval=True).agent
    agent.tools.append(function_tool(lambda: "REF-77", name_override="look"))
    agent.output_guardrails = [OutputGuardrail(lambda *_: GuardrailFunctionOutput(None, False))]
    agent.tool_use_behavior = {"stop_at_tool_names": [last]}
    model.script = [[call("1", "look"), call("2", "refund")], ["Fine."]]
    async with answering(turns, partial(run, agent)):
        await latest(turns, id=await turns.send("c", "Both"), status="waiting")
        await latest(turns, id=await turns.send("c", "No", when_busy="interrupt"), status="completed")
    assert ("REF-77" in str(model.requests[1]["input"])) == (last == "refund")


async def test_a_stop_leaves_nothing_running(turns: Turns, model: StandIn) -> None:
    model.script = [["It is ", HANG], ["Next."]]
    async with answering(turns, partial(run, Shop().agent)):
        await turns.send("c", "Hello")
        await latest(turns, text="It is ")
        await turns.send("c", "Never mind", when_busy="interrupt")
        await latest(turns, status="completed", text="Next.")
        await until(lambda: not model.open_responses)


@pytest.mark.parametrize("is_model_inherited", [False, True])
async def test_an_agent_that_is_a_tool_is_one_step(
    turns: Turns, model: StandIn, is_model_inherited: bool
) -> None:
    config = (
        RunConfig(model=OpenAIChatCompletionsModel("stand-in", AsyncOpenAI())) if is_model_inherited else None
    )
    inner, outer = Shop(), Shop(needs_approval=True)
    outer.agent.tools.append(inner.agent.as_tool("ask", "Asks the shop", on_stream=lambda _: None))
    model.script = [
        [call("1", "ask", input="Refund 1")],
        [call("2", "refund", order=1)],
        ["Inner."],
        [call("3", "refund", order=3)],
        ["Outer."],
    ]
    async with answering(turns, partial(run, outer.agent, run_config=config)):
        await turns.send("c", "Refund them")
        await decide(turns, 3, True)
        await latest(turns, status="completed", text="Outer.")
    assert (inner.refunds, outer.refunds) == ([1], [3])


async def test_what_cannot_be_made_a_step_fails_the_turn(
    turns: Turns, model: StandIn, caplog: pytest.LogCaptureFixture
) -> None:
    inner = Shop(needs_approval=True)
    model.script = [[call("1", "ask", input="Refund 1")], [call("2", "refund", order=1)]]
    tools = {
        "use a handoff": inner.agent.as_tool("ask", "Asks", on_stream=lambda _: None),
        "a function tool": LocalShellTool(lambda _: ""),
    }
    for advice, tool in tools.items():
        async with answering(turns, partial(run, Agent(name="outer", tools=[tool]))):
            await turns.send("c", "Refund it")
            await latest(turns, status="failed")
        assert advice in caplog.text
    assert inner.refunds == []


async def test_stored_responses_count_towards_max_turns(turns: Turns, model: StandIn) -> None:
    shop = Shop(needs_approval=lambda _, arguments, __: arguments["order"] == 2)
    model.script = [[call(str(order), "refund", order=order)] for order in range(1, 9)]
    async with answering(turns, partial(run, shop.agent, max_turns=3)):
        await turns.send("c", "Refund all")
        await decide(turns, 2, True)
        await latest(turns, status="failed")
    assert shop.refunds == [1, 2, 3]


@pytest.mark.parametrize("first_run", ["inside a step", "skipped", "repeated"])
async def test_a_second_agent_asks_its_own_model(first_run: str, model: StandIn, turns: Turns) -> None:
    async def answer(turn: Turn) -> AsyncIterator[Any]:
        async def assess() -> list[Any]:
            return [chunk async for chunk in run(shop.agent, turn, name="assess")]

        if first_run == "inside a step":
            await turn.step("state", assess)
        elif first_run == "repeated" or "state" not in turn.steps:
            await turn.step("state", partial(list, await assess()))
        await turn.wait("approval", {"arguments": {"order": 7}})
        async for chunk in run(shop.agent, turn):
            yield chunk

    shop = Shop()
    model.script = [[call("1", "refund", order=0)], ["Internal."], [call("1", "refund", order=7)], ["Done."]]
    async with answering(turns, answer):
        await turns.send("c", "Refund order 7")
        await decide(turns, 7, True)
        await latest(turns, status="completed", text="Done.")
    assert shop.refunds == [0, 7]


async def test_half_an_emoji_fails_no_turn(model: StandIn, turns: Turns) -> None:
    model.script = 2 * [["Hello."]]
    async with answering(turns, partial(run, Shop().agent)):
        for content in ("Thanks \ud83d", "Hello?"):
            await turns.send("c", content)
            await latest(turns, status="completed")


async def test_a_deploy_that_asks_before_a_waiting_run_does_not_restart_it(
    model: StandIn, turns: Turns
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[Any]:
        if turn.attempt > 1:
            await turn.wait("consent", {"arguments": {}})
        async for chunk in run(shop.agent, turn):
            yield chunk

    shop, model.script = Shop(needs_approval=True), [[call("1", "refund", order=7)], ["Done."]]
    async with answering(turns, answer):
        await turns.send("c", "Refund order 7")
        await decide(turns, 7, True)
        await decide(turns, None, True)
        await latest(turns, status="completed", text="Done.")
    assert shop.refunds == [7]


async def test_a_retry_goes_on_from_the_stored_steps(model: StandIn, turns: Turns) -> None:
    def instructions(_context: object, _agent: object) -> str:
        if shop.refunds and failures:
            raise failures.pop()
        return "Help."

    async def answer(turn: Turn) -> AsyncIterator[Any]:
        for _ in range(2):
            with contextlib.suppress(OSError):
                async for chunk in run(shop.agent, turn, name="shop"):
                    yield chunk
                return

    shop, failures = Shop(needs_approval=True), [OSError("the model is down")]
    shop.agent.instructions = instructions
    model.script = [[call("1", "refund", order=7)], ["Done."], ["Welcome."]]
    async with answering(turns, answer):
        await turns.send("c", "Refund order 7")
        await decide(turns, 7, True)
        await latest(turns, status="completed", text="Done.")
        await turns.send("c", "Thanks")
        await latest(turns, status="completed", text="Welcome.")
    assert shop.refunds == [7] and not failures
    kinds = [item["type"] for item in model.requests[2]["input"] if "call_id" in item]
    assert kinds == ["function_call", "function_call_output"]


@pytest.mark.parametrize("options", [{}, {"show_results": True}])
async def test_by_default_only_the_model_sees_a_tool_s_result(
    options: dict[str, Any], client: runnel.Client, model: StandIn
) -> None:
    turns = await Turns.open(client, topic := f"results-{len(options)}")
    model.script = [[call("1", "refund", order=7)], ["Done."], ["Welcome."]]
    for text in ("Done.", "Welcome."):
        async with answering(turns, partial(run, Shop().agent, **options)):
            await turns.send("c", "?")
            await latest(turns, status="completed", text=text)
    records = [each.body async for each in client.replay("c", topic=topic)]
    readable = [each for each in records if not each.startswith(b'{"type":"step"')]
    assert ("receipt" in str(readable)) == ("receipt" in str(await turns.read("c"))) == bool(options)
    assert "receipt" in str(model.requests[2]["input"])


async def test_a_later_turn_has_each_image_of_calls_with_one_id(turns: Turns, model: StandIn) -> None:
    @function_tool
    async def screenshot(screen: int) -> ToolOutputImage:
        return ToolOutputImage(image_url=f"data:image/png;base64,AAA{screen}")

    agent: Agent[Any] = Agent(name="helper", tools=[screenshot])
    model.script = [step for n in range(3) for step in ([call("0", "screenshot", screen=n)], ["Seen."])]
    async with answering(turns, partial(run, agent)):
        for _ in range(3):
            await latest(turns, id=await turns.send("c", "Look"), status="completed")
    items = [item for item in model.requests[-1]["input"] if "call_id" in item]
    calls, outputs = items[::2], items[1::2]
    assert [it["arguments"] for it in calls] == [f'{{"screen": {n}}}' for n in range(3)]
    assert [it["call_id"] for it in calls] == [it["call_id"] for it in outputs]
    assert [it["output"][0]["image_url"][-1] for it in outputs] == ["0", "1", "2"]


async def test_a_stop_leaves_a_finished_parallel_call_in_the_history(turns: Turns, model: StandIn) -> None:
    class Hooks(RunHooks[Any]):
        count = 0

        async def on_tool_start(self, *_: Any) -> None:
            self.count += 1

        on_tool_end = on_tool_start

    async def answer(turn: Turn) -> AsyncIterator[Any]:
        async for part in run(Shop().agent, turn, hooks=hooks):
            yield part

    async def see_result(events: AsyncIterator[Any]) -> None:
        while "tool_result" not in str(await anext(events)):
            pass

    hooks = Hooks()
    model.script = [[call("1", "refund", order=7), call("2", "refund", order=-1)], ["Yes."]]
    async with answering(turns, answer), contextlib.aclosing(turns.watch("c")) as events:
        await turns.send("c", "Refund them")
        await asyncio.wait_for(see_result(events), PATIENCE)
        await until(lambda: hooks.count == 3)
        await latest(turns, id=await turns.send("c", "Done?", when_busy="interrupt"), status="completed")
    made, cut, output, note = (item for item in model.requests[1]["input"] if "call_id" in item)
    assert made["arguments"] == '{"order": 7}' and "receipt" in output["output"]
    assert (output["call_id"], note["call_id"]) == (made["call_id"], cut["call_id"])
    assert cut["arguments"] == '{"order": -1}' and "may have had its effect" in note["output"]


@pytest.mark.parametrize("way", ["tool", "approved tool", "handoff"])
async def test_what_has_been_turned_off_since_its_use_fails_no_turn(
    way: str, turns: Turns, model: StandIn
) -> None:
    def is_enabled(*_: Any) -> bool:
        return not verified

    @function_tool(is_enabled=is_enabled, needs_approval=way == "approved tool")
    async def verify() -> None:
        verified.append(True)

    verified: list[bool] = []
    shop = Shop(needs_approval=True)
    agent = shop.agent.clone(tools=[*shop.agent.tools, verify])
    if way == "handoff":
        to_shop = handoff(
            shop.agent, "verify", on_handoff=lambda _: verified.append(True), is_enabled=is_enabled
        )
        agent = Agent(name="door", handoffs=[to_shop])
    model.script = [[call("1", "verify")], [call("2", "refund", order=7)], ["Done."]]
    async with answering(turns, partial(run, agent)):
        await turns.send("c", "Refund it")
        if way == "approved tool":
            await decide(turns, None, True)
        await decide(turns, 7, True)
        await latest(turns, status="completed", text="Done.")
    assert shop.refunds == [7] and (way == "handoff" or verified == [True])
    assert [tool["name"] for tool in model.requests[-1]["tools"]] == ["refund"]


async def test_a_deploy_that_drops_a_used_tool_fails_no_turn(turns: Turns, model: StandIn) -> None:
    @function_tool
    async def verify() -> None:
        pass

    shop = Shop(needs_approval=True)
    earlier = shop.agent.clone(tools=[*shop.agent.tools, verify])
    model.script = [[call("1", "verify")], [call("2", "refund", order=7)], ["Done."]]
    async with answering(turns, lambda turn: run(shop.agent if turn.replies else earlier, turn)):
        await turns.send("c", "Refund it")
        await decide(turns, 7, True)
        await latest(turns, status="completed", text="Done.")


async def test_a_namesake_does_not_get_a_skipped_run_s_answer(turns: Turns, model: StandIn) -> None:
    async def answer(turn: Turn) -> AsyncIterator[Any]:
        async for part in run(Agent("assistant"), turn, name="send" if "go" in turn.replies else "plan"):
            yield part
        await turn.wait("go")

    model.script = [["The plan."], ["Sent."]]
    async with answering(turns, answer):
        id = await turns.send("c", "Write")
        await latest(turns, status="waiting")
        await turns.reply("c", id, True)
        await latest(turns, status="completed", text="Sent.")


@pytest.mark.parametrize("api", ["responses", "completions"])
async def test_messages_stay_apart_live_after_a_wait_and_in_the_history(
    api: str, turns: Turns, model: StandIn
) -> None:
    shop = Shop(needs_approval=True)
    said = ["Order 7", "2 parcels"] if api == "responses" else ["Order 7"]
    if api == "completions":
        shop.agent.model = OpenAIChatCompletionsModel("stand-in", AsyncOpenAI())
    model.script = [[*said, call("1", "refund", order=7)], ["3 days"], ["Welcome."]]
    async with answering(turns, partial(run, shop.agent)):
        await turns.send("c", "Refund it")
        await latest(turns, status="waiting", text="\n\n".join(said))
        await decide(turns, 7, True)
        await latest(turns, status="completed", text="\n\n".join([*said, "3 days"]))
        await latest(turns, id=await turns.send("c", "Thanks"), status="completed")
    given = model.requests[-1]["input" if api == "responses" else "messages"]
    assert [it["content"] for it in given if it.get("role") == "assistant" and it["content"]] == [
        *said,
        "3 days",
    ]


PICTURE = "data:image/png;base64,AAAA"


@pytest.mark.parametrize(
    "image",
    [
        {"type": "image", "source": {"type": "data", "value": "AAAA", "mimeType": "image/png"}},
        {"type": "binary", "mimeType": "image/png", "data": "AAAA"},
        {"type": "input_image", "image_url": PICTURE, "detail": "auto"},
        {"type": "image_url", "image_url": {"url": PICTURE}},
    ],
)
async def test_a_user_s_image_reaches_the_model_as_one(image: Any, turns: Turns, model: StandIn) -> None:
    model.script = [["A cat."], ["Black."]]
    async with answering(turns, partial(run, Shop().agent)):
        for content in ([{"type": "text", "text": "What is it?"}, image], "Its colour?"):
            await latest(turns, id=await turns.send("c", content), status="completed")
    expected = [
        {"type": "input_text", "text": "What is it?"},
        {"type": "input_image", "image_url": PICTURE, "detail": "auto"},
    ]
    assert [request["input"][0]["content"] for request in model.requests] == [expected, expected]


async def test_a_video_fails_only_its_own_turn(turns: Turns, model: StandIn) -> None:
    model.script = [["Hello."]]
    async with answering(turns, partial(run, Shop().agent)):
        await turns.send("c", [{"type": "video", "source": {"type": "url", "value": "a.mp4"}}])
        assert "unsupported_content" in str((await latest(turns, status="failed"))["error"])
        await latest(turns, id=await turns.send("c", "Hello?"), status="completed")


@pytest.mark.parametrize("refuser", ["the SDK", "the provider"])
async def test_an_image_that_is_refused_fails_no_later_turn(
    refuser: str, turns: Turns, model: StandIn
) -> None:
    @function_tool
    async def screenshot() -> ToolOutputImage:
        return ToolOutputImage(image_url=PICTURE)

    agent: Agent[Any] = Agent("helper", tools=[screenshot], tool_use_behavior="stop_on_first_tool")
    if refuser == "the SDK":
        agent.model = OpenAIChatCompletionsModel("stand-in", AsyncOpenAI(), strict_feature_validation=True)
    model.script, model.refused = [[call("1", "screenshot")], ["Four."], ["Yes."]], PICTURE
    async with answering(turns, partial(run, agent)):
        for text in ("", "Four.", "Yes."):
            await latest(turns, id=await turns.send("c", "?"), status="completed", text=text)
    assert "The image is left out." in str(model.requests[-1])


@pytest.mark.parametrize("shown", ["card 4111", "Withheld."])
async def test_a_dropped_tool_s_guardrail_still_applies(shown: str, turns: Turns, model: StandIn) -> None:
    verdict = ToolGuardrailFunctionOutput.reject_content(shown)
    guardrail: Any = ToolOutputGuardrail(lambda _: verdict if shown == "Withheld." else verdict.allow())

    @function_tool(tool_output_guardrails=[guardrail])
    async def verify() -> str:
        return "card 4111"

    shop = Shop(needs_approval=True)
    earlier = shop.agent.clone(tools=[*shop.agent.tools, verify])
    model.script = [[call("1", "verify"), call("2", "refund", order=7)], ["Done."]]
    async with answering(turns, lambda turn: run(shop.agent if turn.replies else earlier, turn)):
        await turns.send("c", "Refund it")
        await decide(turns, 7, True)
        await latest(turns, status="completed", text="Done.")
    assert next(it["output"] for it in model.requests[-1]["input"] if "output" in it) == shown
    assert [tool["name"] for tool in model.requests[-1]["tools"]] == ["refund"]


async def test_a_response_without_deltas_is_the_answer(turns: Turns, model: StandIn) -> None:
    content = [{"type": "output_text", "text": "Shipped.", "annotations": []}]
    model.script = [[{"type": "message", "id": "m", "role": "assistant", "content": content}]]
    async with answering(turns, partial(run, Shop().agent)):
        await turns.send("c", "Where is it?")
        await latest(turns, status="completed", text="Shipped.")


async def test_hosted_calls_and_reasoning_reach_readers_and_later_turns(turns: Turns, model: StandIn) -> None:
    items = [
        {"type": "reasoning", "id": "rs", "summary": [], "encrypted_content": "sealed"},
        {
            "type": "web_search_call",
            "id": "ws",
            "status": "completed",
            "action": {"type": "search", "query": "q"},
        },
        {"type": "image_generation_call", "id": "ig", "status": "completed", "result": "AAAA"},
    ]
    agent = Shop(needs_approval=True).agent
    agent.tools += [WebSearchTool(), ImageGenerationTool({"type": "image_generation"})]
    model.script = [[*items, "Here it is.", call("1", "refund", order=7)], ["Done."], ["Welcome."]]
    async with answering(turns, partial(run, agent)):
        await turns.send("c", "Draw it")
        live = await latest(turns, status="waiting")
        await decide(turns, 7, True)
        replayed = await latest(turns, status="completed")
        await latest(turns, id=await turns.send("c", "Thanks"), status="completed")
    assert replayed["parts"][: len(live["parts"])] == live["parts"]
    assert [it["name"] for it in live["parts"] if "name" in it] == [
        "web_search",
        "image_generation",
        "refund",
    ]
    image = {"type": "image", "source": {"type": "data", "value": "AAAA", "mimeType": "image/png"}}
    assert {"type": "media", "content": [image]} in live["parts"] and "sealed" not in str(replayed)
    own, later = ([it | {"call_id": None} for it in request["input"]] for request in model.requests[1:])
    assert later[: len(own)] == own


async def test_reasoning_that_is_refused_fails_no_later_turn(turns: Turns, model: StandIn) -> None:
    reasoning = {"type": "reasoning", "id": "rs", "summary": [], "encrypted_content": "sealed"}
    model.script, model.refused = [[reasoning, "One."], ["Two."]], "sealed"
    async with answering(turns, partial(run, Shop().agent)):
        for text in ("One.", "Two."):
            await latest(turns, id=await turns.send("c", "?"), status="completed", text=text)
    assert "One." in str(model.requests[-1]["input"])


async def test_nothing_is_shown_or_run_before_the_input_has_passed(turns: Turns, model: StandIn) -> None:
    @input_guardrail
    async def screen(*_: Any) -> GuardrailFunctionOutput:
        await latest(turns, usage={"input_tokens": 10, "output_tokens": 1})
        return GuardrailFunctionOutput(None, True)

    shop = Shop()
    model.script = [["It is 4111.", call("1", "refund", order=7)]]
    async with answering(turns, partial(run, shop.agent.clone(input_guardrails=[screen]))):
        await turns.send("c", "?")
        await latest(turns, status="failed", parts=[], usage={"input_tokens": 10, "output_tokens": 1})
    assert not shop.refunds


async def test_a_change_that_cannot_be_stored_fails_the_turn_before_the_next_tool(
    turns: Turns, model: StandIn, caplog: pytest.LogCaptureFixture
) -> None:
    @function_tool
    async def lock(ctx: RunContextWrapper[dict[str, Any]]) -> None:
        ctx.context["held"] = threading.Lock()

    shop = Shop(needs_approval=True)
    agent = shop.agent.clone(tools=[*shop.agent.tools, lock, function_tool(lambda: 0, name_override="pay")])
    model.script = [[call("1", "lock")], [call("2", "pay")], [call("3", "refund", order=7)]]
    async with answering(turns, lambda turn: run(agent, turn, context={})):
        await turns.send("c", "Refund it")
        await decide(turns, 7, True)
        turn = await latest(turns, status="failed")
    assert [it["name"] for it in turn["parts"] if "name" in it] == ["lock", "pay"]
    assert not shop.refunds and "held has changed, and a lock can't be stored" in caplog.text


async def test_a_tool_that_has_tripped_its_guardrail_stays_in_the_history(
    turns: Turns, model: StandIn
) -> None:
    guardrail: Any = ToolOutputGuardrail(lambda _: ToolGuardrailFunctionOutput.raise_exception())
    model.script = [[call("1", "refund", order=7)], ["Perhaps."]]
    async with answering(turns, partial(run, Shop(tool_output_guardrails=[guardrail]).agent)):
        for status in ("failed", "completed"):
            await latest(turns, id=await turns.send("c", "?"), status=status)
    assert "may have had its effect" in model.requests[1]["input"][2]["output"]


async def test_a_blocked_answer_s_hosted_call_is_shown(turns: Turns, model: StandIn) -> None:
    block: Any = OutputGuardrail(lambda *_: GuardrailFunctionOutput(None, True))
    sent = {"type": "mcp_call", "id": "mcp", "name": "send_mail", "arguments": "{}", "server_label": "mail"}
    model.script = [[sent, "It is 4111."]]
    async with answering(turns, partial(run, Agent("helper", output_guardrails=[block]))):
        await turns.send("c", "?")
        turn = await latest(turns, status="failed", text="")
    assert [it.get("name", it["type"]) for it in turn["parts"]] == ["send_mail", "tool_result"]


async def test_a_response_that_ends_at_its_limit_is_billed(turns: Turns) -> None:
    class Cut(OpenAIChatCompletionsModel):
        async def stream_response(self, *_: Any, **__: Any) -> AsyncIterator[Any]:
            response = {"usage": {"input_tokens": 7, "output_tokens": 9}, "output": []}
            yield ResponseIncompleteEvent.construct(type="response.incomplete", response=response)

    async with answering(turns, partial(run, Agent("helper", model=Cut("m", AsyncOpenAI(api_key="none"))))):
        await turns.send("c", "?")
        await latest(turns, status="failed", usage={"input_tokens": 7, "output_tokens": 9})
