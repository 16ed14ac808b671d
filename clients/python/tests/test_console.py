"""The console in headless Chromium. It is here since this is where the browser's tools are."""

from __future__ import annotations

import asyncio
import contextlib
import os
import re
import shutil
import signal
import subprocess
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlencode

import pytest
from cluster import PATIENCE, PROGRAM, found_cluster, free_ports
from playwright.async_api import Dialog, Error, Locator, Page, async_playwright, expect

import runnel

QUIET = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"]
ATTACK = '"><img src=x onerror="window.owned=1"><script>window.owned=1</script>'

expect.set_options(timeout=1_000 * PATIENCE)


@dataclass
class Node:
    address: str
    console: str
    pid: int


@contextlib.contextmanager
def running_demo() -> Iterator[list[Node]]:
    # The consoles listen 80 ports above the nodes.
    command = [PROGRAM, "dev", "--demo", "--port", str(free_ports(83)[0])]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as dev:
        try:
            assert dev.stdout
            rows = (line.split() for line in dev.stdout if "http://" in line)
            yield [Node(row[1], row[2], int(row[3])) for _, row in zip(range(3), rows, strict=False)]
        finally:
            dev.terminate()


@pytest.fixture(scope="module")
def demo() -> Iterator[list[Node]]:
    with running_demo() as nodes:
        yield nodes


@pytest.fixture
def small(tmp_path: Path) -> Iterator[Node]:
    """One node with few shards, since a search asks each shard for each topic."""
    address, http = (f"127.0.0.1:{port}" for port in free_ports(2))
    command = [
        PROGRAM,
        "serve",
        "--data",
        str(tmp_path),
        "--listen",
        address,
        "--http",
        http,
        "--shards",
        "6",
    ]
    with subprocess.Popen(command) as node:
        try:
            found_cluster(address)
            subprocess.run([PROGRAM, "cluster", "wait", "--allow-small", "-s", address], check=True)
            yield Node(address, f"http://{http}", node.pid)
        finally:
            node.kill()


@pytest.fixture
async def page() -> AsyncIterator[Page]:
    """Fails on an error in a script, on whatever the page's policy has to block, and on a foreign request."""
    chromium = os.environ.get("CHROMIUM") or shutil.which("chromium")
    assert chromium, "install Chromium, or name it in CHROMIUM"
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=chromium, args=QUIET)
        page = await browser.new_page(ignore_https_errors=True)
        errors: list[object] = []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda it: None if "Failed to load" in it.text else errors.append(it.text))
        page.on(
            "request",
            lambda it: None if re.match(r"https?://127\.[\d.]+:", it.url) else errors.append(it.url),
        )
        yield page
        await browser.close()
        assert not errors


def card(page: Page, title: str) -> Locator:
    return page.get_by_role("region", name=title, exact=True)


async def find(page: Page, text: str) -> None:
    await page.get_by_role("searchbox").fill(text)
    await page.get_by_role("button", name="Find").click()


@pytest.mark.parametrize("width", [1280, 360])
async def test_the_first_page_shows_the_demo(page: Page, demo: list[Node], width: int) -> None:
    await page.set_viewport_size({"width": width, "height": 800})
    await page.goto(demo[1].console)
    await expect(page).to_have_title("Healthy · Runnel")
    await expect(card(page, "Nodes")).to_contain_text("3 serving")
    await expect(card(page, "Messages a second")).to_contain_text(re.compile(r"Sends [1-9]"))
    await expect(page.locator(".plot path.calm").last).to_have_attribute("d", re.compile("L"))
    lagging = card(page, "Channels that lag most").get_by_role("row")
    states = {"bad-attachment": "Parked", "slow-reader": "Behind", "nobody-home": "No holder"}
    for name, state in {**states, "rate-limited": "Suspended"}.items():
        await expect(lagging.filter(has_text=name)).to_contain_text(state)
    assert await page.evaluate("document.documentElement.scrollWidth") <= width

    await page.get_by_role("link", name="bad-attachment").click()
    await expect(card(page, "Readers")).to_contain_text(re.compile("3 failed attempts.*agent-1"))
    await expect(card(page, "Messages")).to_contain_text("Did you get my receipt?")
    await expect(card(page, "Readers").locator("td[data-head=Unread]")).to_be_visible()
    assert await page.locator(".readers .scroll").evaluate("it => it.scrollWidth <= it.clientWidth")
    assert await page.evaluate("document.documentElement.scrollWidth") <= width


async def test_a_channel_is_found_read_suspended_and_resumed(page: Page, demo: list[Node]) -> None:
    async with runnel.Client([demo[0].address], timeout=PATIENCE) as client:
        for number in range(1, 51):
            await client.send("order-17", f"line {number}.")
        await client.send("order-18", "hello")
        await page.goto(demo[0].console)
        await page.get_by_label("Topic", exact=True).select_option("default")
        await page.get_by_role("searchbox").fill("order-")
        await page.get_by_role("button", name="Find").click()
        await expect(card(page, "In default")).to_contain_text("2 channels.")
        await page.get_by_role("link", name="order-17").click()

        bodies = page.locator(".message pre")
        for button, newest in [("Older", 30), ("First unread", 20), ("Newer", 40), ("Latest", 50)]:
            await page.get_by_role("button", name=button).click()
            await expect(bodies).to_have_text([f"line {newest - back}." for back in range(20)])
        await client.send("order-17", "line 51.")
        await expect(bodies.first).to_have_text("line 51.")

        await page.get_by_label("How long").select_option("until resumed")
        await page.get_by_role("button", name="Suspend").click()
        await expect(card(page, "Readers").get_by_role("table")).to_contain_text("Suspended until resumed")
        await page.get_by_role("button", name="Resume").click()
        await expect(card(page, "Readers").get_by_role("table")).to_contain_text("No holder")

        await client.append("order-19", "all", content_type="text/plain", close=True, expires=600)
        await page.goto(page.url.replace("order-17", "order-19"))
        await expect(page.locator(".figures")).to_contain_text("Closedtext/plain · expires after 10")


async def test_names_and_bodies_are_only_ever_text(page: Page, demo: list[Node]) -> None:
    name = f"{ATTACK}#?&name=x"
    async with runnel.Client([demo[0].address], name=ATTACK, timeout=PATIENCE) as client:
        await client.send(name, b"\xff\x00<b>")
        await client.send(name, "é" * 100_000)
        await client.send(name, ATTACK, headers={ATTACK: ATTACK.encode()})
        hold = await client.attach(name)
        await page.goto(f"{demo[2].console}/#search?{urlencode({'topic': 'default', 'name': ATTACK})}")
        await page.get_by_role("link", name=name).click()
        await expect(page.get_by_role("heading", level=1)).to_have_text(name)
        await expect(card(page, "Readers")).to_contain_text(ATTACK)
        await expect(page.locator(".message pre")).to_have_text([ATTACK, "é" * 1024 + "…", "ff 00 3c 62 3e"])
        await expect(card(page, "Messages")).to_contain_text(f"{ATTACK}: {ATTACK}")
        assert await page.locator("main img, main script").count() == 0
        assert await page.evaluate("window.owned") is None
        await hold.detach()


async def test_it_tells_of_lost_nodes_and_of_losing_its_own(page: Page) -> None:
    with running_demo() as nodes:
        await page.goto(nodes[0].console)
        await expect(page).to_have_title("Healthy · Runnel")
        os.kill(nodes[2].pid, signal.SIGKILL)
        await expect(page).to_have_title("Degraded · Runnel")
        await expect(page.get_by_text("Node 3 is down.")).to_be_visible()
        os.kill(nodes[1].pid, signal.SIGKILL)
        await expect(page).to_have_title(re.compile("shards down"))
        await expect(page.locator(".troubles code").first).to_contain_text("runnel")
        await expect(page.locator(".troubles")).not_to_contain_text("`")
        await find(page, "anything")
        await expect(card(page, "In all topics")).to_contain_text("did not answer, so the channel may exist")
        os.kill(nodes[0].pid, signal.SIGKILL)
        await expect(page).to_have_title("Unknown · Runnel")
        await expect(page.get_by_role("alert")).to_contain_text("What is shown is from")


async def test_a_failed_message_is_shown_with_its_reason_and_skipped(page: Page, demo: list[Node]) -> None:
    async with runnel.Client([demo[0].address], timeout=PATIENCE) as client:
        bad = await client.send("refund-3", "bad")
        await client.send("refund-3", "good")
        async with client.attach("refund-3") as hold:
            await hold.fail(f"no such order {ATTACK}")
        await page.goto(demo[0].console)
        await page.get_by_label("Topic", exact=True).select_option("default")
        await page.get_by_role("searchbox").fill("refund-3")
        await page.get_by_role("button", name="Find").click()
        await card(page, "In default").get_by_role("link", name="refund-3").click()
        await expect(card(page, "Readers")).to_contain_text(f"no such order {ATTACK}")
        page.once("dialog", lambda dialog: dialog.accept())
        await page.get_by_role("button", name="Skip message").click()
        await expect(card(page, "Readers")).to_contain_text("Skipped.")
        group = (await client.inspect("refund-3")).groups["default"]
        assert (group.committed, group.unread, group.failure_reason) == (bad, 1, "")


async def test_the_skip_button_acts_on_the_message_that_it_names_now(page: Page, demo: list[Node]) -> None:
    async with runnel.Client([demo[0].address], timeout=PATIENCE) as client:
        await page.goto(demo[0].console)
        first = await client.send("refund-4", "bad")
        second = await client.send("refund-4", "bad too")
        async with client.attach("refund-4") as hold:
            await hold.fail("first")
        await page.get_by_label("Topic", exact=True).select_option("default")
        await page.get_by_role("searchbox").fill("refund-4")
        await page.get_by_role("button", name="Find").click()
        await card(page, "In default").get_by_role("link", name="refund-4").click()
        await expect(page.get_by_role("button", name=f"Skip message {first.life}-1")).to_be_visible()

        # The page must not see the channel between the two failures, or it would make a new button.
        await page.context.set_offline(True)
        await client.skip("refund-4", first)
        async with client.attach("refund-4") as hold:
            await hold.fail("second")
        await page.context.set_offline(False)
        page.once("dialog", lambda dialog: dialog.accept())
        await page.get_by_role("button", name=f"Skip message {first.life}-2").click()
        await expect(card(page, "Readers")).to_contain_text("Skipped.")
        assert (await client.inspect("refund-4")).groups["default"].committed == second


async def test_a_search_covers_every_topic_keeps_up_and_outlasts_a_reload(page: Page, small: Node) -> None:
    async with runnel.Client([small.address], timeout=PATIENCE) as client:
        subprocess.run([PROGRAM, "topic", "create", "bills", "-s", small.address], check=True)
        await client.send("invoice-1", "hello", topic="bills")
        await client.send(" invoice-2", "hello")
        await page.goto(small.console)
        found = card(page, "In all topics")
        await find(page, " invoice-2")
        await expect(found.get_by_role("link")).to_have_text([" invoice-2"])
        await client.send("invoice-2", "hello")
        await find(page, "invoice- ")
        await expect(found.get_by_role("link")).to_have_text(["invoice-1", "invoice-2"])
        await client.delete("invoice-2", force=True)
        await client.send("invoice-3", "hello")
        await client.suspend("invoice-1", 600, topic="bills")
        await expect(found.get_by_role("link")).to_have_text(["invoice-1", "invoice-3"])
        await expect(found.get_by_role("row").filter(has_text="bills")).to_contain_text("Suspended")

        await page.get_by_label("Topic", exact=True).select_option("bills")
        await find(page, " invoice-1 ")
        await page.reload()
        await expect(card(page, "In bills").get_by_role("link")).to_have_text(["invoice-1"])
        await expect(page.get_by_role("searchbox")).to_have_value(" invoice-1 ")
        await expect(page.get_by_label("Topic", exact=True)).to_have_value("bills")

        await find(page, "receipt")
        await expect(card(page, "In bills")).to_contain_text("No channel found.")
        await page.goto(f"{small.console}/#search?topic=absent&name=invoice")
        await expect(card(page, "In absent")).to_contain_text("The search failed")


@pytest.mark.parametrize(("count", "size"), [(25, 300_000), (45, 65_536)])
async def test_paging_leaves_out_no_large_message(
    page: Page, demo: list[Node], count: int, size: int
) -> None:
    async with runnel.Client([demo[0].address], timeout=PATIENCE) as client:
        for number in range(1, count + 1):
            await client.send(f"large-{size}", f"line {number}.".ljust(size, "x"))
    await page.goto(f"{demo[0].console}/#channel?topic=default&name=large-{size}")

    async def expect_page(newest: int) -> None:
        lines = [re.compile(rf"^line {newest - back}\.") for back in range(20)]
        await expect(page.locator(".message pre")).to_have_text(lines)

    await expect_page(count)
    for button, newest in [("Older", max(count - 20, 20)), ("First unread", 20), ("Latest", count)]:
        await page.get_by_role("button", name=button).click()
        await expect_page(newest)


async def test_a_frozen_node_is_told_of_before_its_request_ends_and_links_to_another(page: Page) -> None:
    with running_demo() as nodes:
        place = "/#channel?topic=default&name=nobody-home"
        await page.goto(nodes[0].console + place)
        await expect(page).to_have_title("Healthy · Runnel")
        await expect(card(page, "Readers")).to_be_visible()
        timed_out: list[str] = []
        page.on("requestfailed", lambda request: timed_out.append(request.url))
        os.kill(nodes[0].pid, signal.SIGSTOP)
        try:
            await expect(page).to_have_title("Unknown · Runnel")
            assert not timed_out
            await expect(page.locator("#stale a")).to_have_text(["node 2", "node 3"])
            await page.get_by_role("link", name="node 3").click()
            await expect(page).to_have_url(nodes[2].console + place)
            await expect(page).to_have_title("Degraded · Runnel")
        finally:
            os.kill(nodes[0].pid, signal.SIGCONT)


async def test_an_overdue_picture_is_not_healthy_and_a_wildcard_is_no_link(
    page: Page, demo: list[Node]
) -> None:
    await page.goto(demo[0].console)
    await expect(page).to_have_title("Healthy · Runnel")
    url = f"{demo[0].console}/api/cluster"
    picture = await (await page.request.get(url, headers={"Runnel-Console": "1"})).json()
    picture["nodes"][1] |= {"address": "second.example:7400", "http_address": "0.0.0.0:7480"}
    picture["nodes"][2] |= {"http_address": ""}
    await page.route(f"{url}?*", lambda route: route.fulfill(json=picture))
    await expect(page).to_have_title("Checking · Runnel")
    await page.route(f"{url}?*", lambda route: route.abort())
    await expect(page.locator("#stale a")).to_have_attribute("href", "http://second.example:7480/")


async def test_suspended_channels_are_listed_although_nothing_is_unread(page: Page, small: Node) -> None:
    async with runnel.Client([small.address], timeout=PATIENCE) as client:
        # These fill more than a page of each shard, ahead of the suspended ones.
        for batch in range(35):
            await asyncio.gather(*(client.send(f"busy-{batch}-{number}", "hello") for number in range(200)))
        for name in ("quiet-1", "quiet-2"):
            position = await client.send(name, "hello")
            async with client.attach(name) as hold:
                await hold.commit(position)
            await client.suspend(name, 3600)
        await client.suspend("unborn", 3600)
        await page.goto(small.console)
        await card(page, "Topics").get_by_title("List the suspended channels").click()
        found = card(page, "In default")
        await expect(found.get_by_role("link")).to_have_text(["quiet-1", "quiet-2", "unborn"])
        await expect(found.locator(".pill")).to_have_text(["Suspended"] * 3)
        await client.resume("quiet-1")
        await expect(found.get_by_role("link")).to_have_text(["quiet-2", "unborn"])

        await find(page, "quiet")
        await expect(found.get_by_role("link")).to_have_text(["quiet-2"])
        await page.get_by_label("Only suspended").uncheck()
        await find(page, "quiet")
        await expect(found.get_by_role("link")).to_have_text(["quiet-1", "quiet-2"])


async def test_a_channel_that_does_not_exist_is_shown_as_that(page: Page, demo: list[Node]) -> None:
    await page.goto(f"{demo[0].console}/#channel?topic=default&name=mistyped")
    main, resume = page.locator("main"), page.get_by_role("button", name="Resume")
    await expect(main).to_contain_text("No such channel.")
    await expect(main).not_to_contain_text("Caught up")
    await expect(resume).to_be_hidden()

    # A name can be suspended before its first send, and only then is there anything to resume.
    await page.get_by_role("button", name="Suspend").click()
    await expect(card(page, "Readers").get_by_role("table")).to_contain_text("Suspended for another")
    await expect(main).to_contain_text("No such channel.")
    await resume.click()
    await expect(resume).to_be_hidden()

    async with runnel.Client([demo[0].address], timeout=PATIENCE) as client:
        await client.send("mistyped", "hello")
        await expect(card(page, "Readers").get_by_role("table")).to_contain_text("No holder")
        await expect(main).not_to_contain_text("No such channel.")
        await client.delete("mistyped", force=True)
        await expect(main).to_contain_text("No such channel.")
        await expect(card(page, "Readers").get_by_role("table")).to_have_count(0)


async def test_the_first_names_of_a_search_have_no_holes(page: Page, small: Node) -> None:
    names = [f"user1/chat{number:03}" for number in range(300)]
    async with runnel.Client([small.address], timeout=PATIENCE) as client:
        await asyncio.gather(*(client.send(name, "hello") for name in names))
    await page.goto(f"{small.console}/#search?topic=default&name=user1")
    await expect(card(page, "In default")).to_contain_text("There may be more.")
    await expect(card(page, "In default").get_by_role("link")).to_have_text(names[:50])


async def test_the_buttons_offer_and_claim_only_what_they_do(page: Page, small: Node) -> None:
    suspend, readers = page.get_by_role("button", name="Suspend"), card(page, "Readers")
    async with runnel.Client([small.address], timeout=PATIENCE) as client:
        await client.admin.create_topic("tails", groups=[])
        await client.append("answer", "text", topic="tails")
        await page.goto(f"{small.console}/#channel?topic=tails&name=answer")
        await expect(card(page, "Messages")).to_contain_text("text")
        await expect(suspend).to_be_hidden()

        await client.send("order", "hello")
        await page.goto(f"{small.console}/#channel?topic=default&name=order")
        await page.get_by_role("button", name="Resume").click()
        await expect(readers.get_by_role("status")).to_have_text("Any suspension has ended.")

        await page.get_by_label("How long").select_option("until resumed")
        await suspend.click()
        await expect(readers.get_by_role("table")).to_contain_text("Suspended until resumed")
        await page.get_by_label("How long").select_option("for an hour")
        questions: list[str] = []

        async def accept(dialog: Dialog) -> None:
            questions.append(dialog.message)
            await dialog.accept()

        page.once("dialog", accept)
        await suspend.click()
        await expect(readers.get_by_role("table")).to_contain_text("Suspended for another")
        assert questions == ["It is suspended until it is resumed. Suspend it only for an hour?"]


async def test_a_node_that_awaits_its_founding_says_so(page: Page, tmp_path: Path) -> None:
    address, http = (f"127.0.0.1:{port}" for port in free_ports(2))
    command = [PROGRAM, "serve", "--data", str(tmp_path), "--listen", address, "--http", http]

    async def listening() -> None:
        while True:
            with contextlib.suppress(Error):
                await page.request.get(f"http://{http}/healthz")
                return
            await asyncio.sleep(0.1)

    with subprocess.Popen(command) as node:
        try:
            await asyncio.wait_for(listening(), PATIENCE)
            await page.goto(f"http://{http}")
            await expect(page.locator("#stale")).to_contain_text("runnel cluster init")
        finally:
            node.kill()
