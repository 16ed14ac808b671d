"""The console in headless Chromium, against a cluster that runs turns."""

from __future__ import annotations

import asyncio
import re
import subprocess
import sys
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import pytest
from cluster import PATIENCE, PROGRAM, child, until
from playwright.async_api import Page, Route, expect
from test_console import card, find, page
from turns_kit import background

import runnel
from runnel.testing import LocalCluster
from runnel.turns import Fail, Part, Turn, Turns

__all__ = ["page"]


@pytest.fixture
def nodes() -> Iterator[LocalCluster]:
    with LocalCluster(program=PROGRAM) as nodes:
        yield nodes


@pytest.fixture
async def client(nodes: LocalCluster) -> AsyncIterator[runnel.Client]:
    async with runnel.Client(nodes.servers, timeout=PATIENCE) as client:
        yield client


@pytest.fixture
async def server(nodes: LocalCluster) -> AsyncIterator[asyncio.subprocess.Process]:
    """Answers the topic `turns`, without end."""
    script, pipe = Path(__file__).with_name("turns_server.py"), asyncio.subprocess.PIPE
    environment = {"RUNNEL_SERVERS": nodes.servers}
    async with child(sys.executable, script, "agent", "turns", stdout=pipe, env=environment) as server:
        yield server


async def hear(server: asyncio.subprocess.Process, word: str) -> None:
    assert server.stdout
    await asyncio.wait_for(server.stdout.readuntil(f"{word}\n".encode()), PATIENCE)


async def start_turn(client: runnel.Client, server: asyncio.subprocess.Process) -> Turns:
    turns = await Turns.open(client)
    await turns.send("ada/42", {"resume": True})
    await hear(server, "started")
    return turns


async def test_suspending_what_a_search_finds_holds_the_conversation_up(
    page: Page, nodes: LocalCluster, client: runnel.Client, server: asyncio.subprocess.Process
) -> None:
    turns = await start_turn(client, server)
    # The outputs are then the largest topic, as they are wherever many turns run.
    for number in range(3):
        await client.send(f"bob/{number}", "{}", topic="turns.output")
    await page.goto(nodes.urls[0])
    await find(page, "ada/4")
    found = card(page, "In all topics")
    await expect(found).to_contain_text("1 channel.")
    await expect(found).to_contain_text("Answering")
    await found.get_by_role("link").click()

    await page.get_by_role("button", name="Suspend").click()
    await expect(page.get_by_role("status")).to_have_text("Suspended.")
    await hear(server, "ended")
    assert (await turns.read("ada/42"))[0].get("suspended")
    await expect(page.get_by_role("status")).to_be_empty()
    await page.get_by_role("button", name="Resume").click()
    await hear(server, "started")


async def test_an_output_leads_to_its_conversation_and_cannot_be_suspended(
    page: Page, nodes: LocalCluster, client: runnel.Client, server: asyncio.subprocess.Process
) -> None:
    await start_turn(client, server)
    await page.goto(nodes.urls[0])
    await page.get_by_label("Topic", exact=True).select_option("turns.output")
    await find(page, "ada/42")
    link = card(page, "In turns.output").get_by_role("link")
    order = {"topic": "turns.output", "name": await link.inner_text()}
    await link.click()
    await expect(card(page, "Readers")).to_contain_text("Answer's text")
    await expect(page.get_by_role("button", name="Suspend")).to_be_hidden()
    url = f"{nodes.urls[0]}/api/suspend"
    assert (await page.request.post(url, data=order, headers={"Runnel-Console": "1"})).status == 409

    await page.get_by_role("link", name="ada/42", exact=True).click()
    await expect(card(page, "Readers")).to_contain_text(re.compile("Answering.*agent"))


async def test_a_turn_lags_only_while_nobody_answers_it_and_its_outputs_never(
    page: Page, nodes: LocalCluster, client: runnel.Client, server: asyncio.subprocess.Process
) -> None:
    await start_turn(client, server)
    await client.send("younger", "hello")
    await page.goto(nodes.urls[0])
    lagging = card(page, "Channels that lag most")
    # The search has then been through every place that has anything older.
    await expect(lagging).to_contain_text("younger")
    await expect(lagging).not_to_contain_text("Still looking")
    await expect(lagging.get_by_role("link")).to_have_text(["younger"])
    await expect(page.locator(".figure", has_text="Unread channels").locator("b")).to_have_text("2")

    server.kill()
    await expect(lagging.get_by_role("row").filter(has_text="ada/42")).to_contain_text("No holder")
    await expect(lagging.get_by_role("link")).to_have_text(["ada/42", "younger"])

    await client.delete("ada/42", topic="turns", force=True)
    await expect(lagging.get_by_role("link")).to_have_text(["younger"])
    assert [leftover async for leftover in client.channels(topic="turns.output", unread=True)]


async def test_a_conversation_is_shown_as_its_turns(
    nodes: LocalCluster, client: runnel.Client, page: Page
) -> None:
    markup, goes_on = "<img src=x onerror=alert(1)>", asyncio.Event()

    async def answer(turn: Turn) -> AsyncIterator[str | Part]:
        if turn.content != markup:
            yield "\ud83d" if turn.content else "long " * 10_000
            return
        yield {"type": "tool_call", "name": markup}
        await turn.wait("approval", "May I?")
        yield "Refunding"
        await goes_on.wait()
        raise Fail("No credit")

    turns = await Turns.open(client)
    for content in [*range(10), markup]:
        id = await turns.send("ada/42", content)
    async with background() as spawn:
        spawn(turns.serve(answer))
        await page.goto(nodes.urls[0])
        await find(page, "ada/42")
        await card(page, "In all topics").get_by_role("link").click()
        rows = card(page, "Turns").locator(".turn")
        await expect(rows.locator(".pill")).to_have_text(["waiting", *9 * ["completed"]])
        await expect(rows.first.locator("pre")).to_have_text([markup, f'tool_call: {{"name":"{markup}"}}'])
        await expect(rows.first).to_contain_text("May I?")
        await turns.reply("ada/42", id, True)
        await expect(rows.first).to_contain_text(re.compile("running.*Refunding"))
        goes_on.set()
        await expect(rows.first).to_contain_text(re.compile("failed.*No credit"))

    await page.get_by_role("button", name="Earlier turns").click()
    await expect(rows.locator("pre")).to_have_text(["0", 409 * "long " + "lon…"])
    await turns.delete("ada/42")
    await expect(rows).to_have_count(0)


async def echo(turn: Turn) -> AsyncIterator[str]:
    yield f"about {turn.content}"


async def test_an_answer_that_the_node_shares_hides_no_later_change(
    nodes: LocalCluster, client: runnel.Client, page: Page
) -> None:
    answers: dict[str, object] = {}

    async def share_for_ever(route: Route) -> None:
        """A node repeats an answer for a second, which a test cannot be sure to hit."""
        if (url := route.request.url) not in answers:
            response = await route.fetch()
            if not response.ok:
                return await route.fulfill(response=response)
            answers[url] = await response.json()
        await route.fulfill(json=answers[url])

    await page.route("**/api/turns?*", share_for_ever)
    turns, questions = await Turns.open(client), card(page, "Turns").locator(".question")
    await page.goto(f"{nodes.urls[0]}/#channel?topic=turns&name=c")
    await expect(card(page, "Turns")).to_contain_text("There are no turns here.")
    async with background() as spawn:
        spawn(turns.serve(echo))
        for contents in (["first"], ["second", "first"]):
            await turns.send("c", contents[0])
            await expect(questions).to_have_text(contents)
            await expect(card(page, "Turns").locator(".pill")).to_have_text(len(contents) * ["completed"])
    await turns.delete("c")
    await expect(questions).to_have_count(0)
    await page.unroute_all(behavior="ignoreErrors")


@pytest.mark.parametrize("route", ["turns", "messages"])
async def test_who_has_seen_a_change_shares_no_answer_from_before_it(
    nodes: LocalCluster, client: runnel.Client, page: Page, route: str
) -> None:
    turns = await Turns.open(client)
    for count in range(1, 4):
        await turns.send("c", "?")
        url = f"{nodes.urls[0]}/api/{route}?topic=turns&name=c&seen={count}"
        answer = await (await page.request.get(url, headers={"Runnel-Console": "1"})).json()
        assert len(answer[route]) == count


async def test_a_deleted_topic_s_words_are_no_longer_shown(
    nodes: LocalCluster, client: runnel.Client, page: Page
) -> None:
    await (await Turns.open(client)).send("c", "a secret")
    await page.goto(f"{nodes.urls[0]}/#channel?topic=turns&name=c")
    for title in ("Turns", "Messages"):
        await expect(card(page, title)).to_contain_text("a secret")
    subprocess.run([PROGRAM, "topic", "delete", "turns", "--yes", "-s", nodes.servers], check=True)
    await expect(page.locator("main")).not_to_contain_text("a secret")


async def test_a_folder_s_index_is_no_conversation_and_a_wait_is_no_suspension(
    nodes: LocalCluster, client: runnel.Client, page: Page
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield await turn.wait("approval")

    await (turns := await Turns.open(client)).send("ada/42", "?")
    await turns.reindex()
    async with background() as spawn:
        spawn(turns.serve(answer))
        await page.goto(nodes.urls[0])
        await find(page, "ada")
        found = card(page, "In all topics")
        await expect(found).to_contain_text("1 channel.")
        await expect(found).to_contain_text("Waiting or suspended")
        await found.get_by_role("link").click()
        await expect(card(page, "Turns")).to_contain_text("waiting")
        await expect(card(page, "Readers")).to_contain_text("Waiting")
        await page.get_by_role("button", name="Resume").click()
        await expect(page.get_by_role("status")).to_contain_text("still waiting for a reply")
    url, order = f"{nodes.urls[0]}/api/suspend", {"topic": "turns", "name": "ada/.conversations"}
    assert (await page.request.post(url, data=order, headers={"Runnel-Console": "1"})).status == 409


async def test_counts_that_leave_something_out_say_so(nodes: LocalCluster, page: Page) -> None:
    url = f"{nodes.urls[0]}/api/cluster"
    picture = await (await page.request.get(url, headers={"Runnel-Console": "1"})).json()
    assert all("is_incomplete" in topic for topic in picture["topics"])
    picture["topics"][0]["is_incomplete"] = True
    await page.route(f"{url}?*", lambda route: route.fulfill(json=picture))
    await page.goto(nodes.urls[0])
    await expect(page.locator(".figure", has_text="Live channels")).to_contain_text("incomplete")


async def test_a_wait_behind_ten_messages_is_no_suspension(
    nodes: LocalCluster, client: runnel.Client, page: Page
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield await turn.wait("approval")

    turns = await Turns.open(client)
    for _ in range(11):
        await turns.send("c", "?")
    async with background() as spawn:
        spawn(turns.serve(answer))
        await page.goto(f"{nodes.urls[0]}/#channel?topic=turns&name=c")
        await expect(card(page, "Turns")).to_contain_text("queued")
        await expect(card(page, "Readers")).to_contain_text("Waiting")
        await page.get_by_role("button", name="Resume").click()
        await expect(page.get_by_role("status")).to_contain_text(".")
        assert "still waiting for a reply" in await page.get_by_role("status").inner_text()


async def test_waiting_turns_push_no_suspension_out_of_the_list(
    nodes: LocalCluster, client: runnel.Client, page: Page
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield await turn.wait("approval")

    async def wait_for_approval(name: str) -> None:
        async def is_waiting() -> bool:
            info = await client.inspect(name, topic="turns")
            return bool(info.groups["default"].paused.suspended_until_ms)

        await turns.send(name, "?")
        await until(is_waiting)

    turns = await Turns.open(client)
    async with background() as spawn:
        spawn(turns.serve(answer))
        await asyncio.gather(*(wait_for_approval(f"ada/{number}") for number in range(120)))
        await page.goto(nodes.urls[0])
        await expect(card(page, "Topics")).to_contain_text("turns")
        # The counts of the picture that the page has don't know of this one.
        await client.suspend("zoe/quiet", 3600)
        await page.get_by_label("Only suspended").check()
        await find(page, "")
        found = card(page, "In all topics")
        await expect(found.get_by_role("link").first).to_have_text("zoe/quiet")
        await found.get_by_role("button", name="Show more").click()
        await expect(found).to_contain_text("121 channels.")
