"""The console in headless Chromium. It is here since this is where the browser's tools are."""

from __future__ import annotations

import contextlib
import os
import re
import shutil
import signal
import subprocess
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass
from urllib.parse import urlencode

import pytest
from cluster import PATIENCE, PROGRAM, free_ports
from playwright.async_api import Locator, Page, async_playwright, expect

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
        page.on("request", lambda it: None if "://127.0.0.1:" in it.url else errors.append(it.url))
        yield page
        await browser.close()
        assert not errors


def card(page: Page, title: str) -> Locator:
    return page.get_by_role("region", name=title, exact=True)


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
