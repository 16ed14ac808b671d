"""The examples, as a person would run them. The chat is driven in headless Chromium."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import math
import os
import re
import runpy
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from cluster import PATIENCE, PROGRAM, ROOT, Cluster, free_ports, until
from playwright.async_api import Locator, Page, Route, async_playwright, expect

import runnel

CHAT = ROOT / "examples/chat"
MODEL = runpy.run_path(str(CHAT / "model.py"))
ANSWERS = MODEL["ANSWERS"]
QUIET = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"]

expect.set_options(timeout=1_000 * PATIENCE)


@contextlib.contextmanager
def running_chat(**variables: str) -> Iterator[str]:
    ports = free_ports(6)
    command, environment = (
        [str(CHAT / "run"), "--port", str(ports[0])],
        {**os.environ, "RUNNEL": PROGRAM, **variables},
    )
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as chat:
        try:
            assert chat.stdout is not None
            yield chat.stdout.readline().split()[-1]
        finally:
            chat.send_signal(signal.SIGINT)
    assert chat.returncode == 0
    for port in ports:
        with pytest.raises(ConnectionRefusedError), socket.socket() as probe:
            probe.connect(("127.0.0.1", port))


@pytest.fixture
async def page(tmp_path: Path) -> AsyncIterator[Page]:
    chromium = os.environ.get("CHROMIUM") or shutil.which("chromium")
    assert chromium, "install Chromium, or name it in CHROMIUM"
    with running_chat(TMPDIR=str(tmp_path)) as address:
        async with async_playwright() as playwright:
            browser = await playwright.chromium.launch(executable_path=chromium, args=QUIET)
            context = await browser.new_context()
            page = await context.new_page()
            errors: list[Exception] = []
            context.on("weberror", lambda error: errors.append(error.error))
            await page.goto(address)
            yield page
            await browser.close()
            assert not errors


async def ask(page: Page, question: str) -> None:
    await page.get_by_label("Your message").fill(question)
    await page.get_by_role("button", name="Send").click()


async def test_the_chat_goes_on_with_nothing_missing_or_doubled(page: Page) -> None:
    await expect(page.get_by_text("Stand-in model: it recites")).to_be_visible()
    other = await page.context.new_page()
    await other.goto(page.url)
    harms = {
        "Reload the page": None,
        "Kill the agent server": "#agents .active [value=kill]",
        "Freeze the agent server": "#agents .active [value=freeze]",
        "Kill the leading broker": "#brokers .active [value=kill]",
    }
    expected = [ANSWERS[turn % len(ANSWERS)] for turn in range(len(harms))]
    for turn, (question, button) in enumerate(harms.items()):
        await expect(page.locator("li[data-state=up]")).to_have_count(5)
        # Between turns no agent server is active, so the one that is active next is the one that answers.
        await expect(page.locator("li.active")).to_have_count(1)
        await ask(page, question)
        row = page.locator("article").nth(turn)
        answer = row.locator(".answer")
        await expect(answer).to_have_text(re.compile(r"(\S+ ){3}"))
        if button is None:
            await page.reload()
        else:
            async with page.expect_response(re.compile("/(kill|freeze)/")):
                await page.click(button)
        assert await answer.text_content() != expected[turn], "the harm came too late to prove anything"

        await expect(row).to_have_attribute("data-status", "completed")
        assert await answer.text_content() == expected[turn]
        if "agent" in question:
            assert await row.locator(".note").text_content() == "completed, continued by another server"

    # Once as it was streamed, and once as the channel has it, with whatever the frozen server added.
    for device, _ in itertools.product([page, other], range(2)):
        await expect(device.locator("[data-status=completed]")).to_have_count(len(harms))
        assert await device.locator(".answer").all_text_contents() == expected
        assert await device.locator(".question").all_text_contents() == list(harms)
        await device.reload()

    await ask(page, "Hit the rate limit, and be stopped from the other device")
    await expect(other.locator(".answer").nth(len(harms))).to_have_text(re.compile(r"(\S+ ){3}"))
    await other.get_by_role("button", name="Stop").click()
    stopped = [await each.locator("[data-status=stopped] .answer").text_content() for each in (page, other)]
    assert (
        stopped[0] and stopped[0] == stopped[1] and ANSWERS[len(harms) % len(ANSWERS)].startswith(stopped[0])
    )


async def test_an_approved_refund_runs_once_through_deploys_and_a_kill(page: Page, tmp_path: Path) -> None:
    def logged(pattern: str) -> list[str]:
        return sorted(re.findall(pattern, "".join(map(Path.read_text, tmp_path.glob("*/agent-?.log")))))

    async def press(button: str) -> None:
        async with page.expect_response(re.compile("/(kill|deploy)/")):
            await page.click(button)

    for order, harm in enumerate(["deploy", "kill"]):
        await ask(page, f"Refund order {order}")
        row = page.locator("article").nth(order)
        await expect(row).to_have_attribute("data-status", "waiting")
        if harm == "deploy":
            await until(lambda: len(logged("Uvicorn running")) == 2)
            await press("#agent-1 [value=deploy]")
            await press("#agent-2 [value=deploy]")
            await until(lambda: len(logged("Uvicorn running")) == 4)
            await page.reload()
        await expect(row.locator("code")).to_have_text(f'refund({{"order":{order}}})')
        await expect(page.locator("li[data-state=up]")).to_have_count(5)
        await expect(page.locator("#agents .active")).to_have_count(0)
        assert len(logged("Refunded")) == order

        await row.get_by_role("button", name="Approve").click()
        await expect(row.locator(".answer")).to_have_text(re.compile(r"(\S+ ){3}"))
        receipt = await row.locator("code").inner_text()
        await press(f"#agents .active [value={harm}]")
        assert await row.locator(".answer").text_content() != MODEL["CONFIRMATION"], "the harm came too late"
        note = "completed" if harm == "deploy" else "completed, restarted by another server"
        await expect(row.locator(".note")).to_have_text(note)
        assert await row.locator(".answer").text_content() == MODEL["CONFIRMATION"]
        assert "receipt" in receipt and await row.locator("code").inner_text() == receipt

    await ask(page, "Refund order 2")
    await page.get_by_role("button", name="Decline").click()
    await expect(page.locator(".answer").nth(2)).to_have_text("I have refunded nothing.")
    assert logged(r"Refunded order (\d)") == ["0", "1"]


# The page gives a request up after 30 s by this clock, which a test can put forward.
FAST_CLOCK = (
    "const now = performance.now.bind(performance); performance.now = () => now() + (window.ahead ?? 0)"
)
# Headless Chromium shows every tab.
HIDDEN_TAB = "Object.defineProperty(document, 'hidden', { get: () => !window.isShown })"


async def test_the_chat_loses_no_message_and_says_when_it_is_cut_off(page: Page) -> None:
    await page.add_init_script(FAST_CLOCK)
    await page.set_viewport_size({"width": 360, "height": 640})
    await page.reload()
    await expect(page.locator("#hint")).to_be_visible()
    await ask(page, "   ")
    await page.context.set_offline(True)
    await ask(page, "offline")
    row = page.locator("article")
    await expect(row).to_have_attribute("data-status", "sending")
    await expect(page.locator("#connection")).to_contain_text("Reconnecting")
    await page.evaluate("window.ahead = 36_000")
    await expect(row.get_by_text("Sending failed")).to_be_in_viewport()
    await page.context.set_offline(False)
    await expect(page.locator("#connection")).to_be_empty()
    await page.reload()
    await row.get_by_role("button", name="Try again").click()
    await expect(row).to_have_attribute("data-status", "running")

    # This is what the balancer answers while both agent servers are down.
    await page.route(re.compile("/(events|messages)$"), lambda route: route.fulfill(status=503))
    await ask(page, "no servers")
    await page.reload()
    await expect(page.locator("#notice")).to_have_text("Connecting…")
    await expect(page.locator("#hint")).to_be_hidden()
    await expect(page.locator("[data-status=sending] .question")).to_have_text("no servers")
    await page.unroute_all()
    await expect(page.locator("#notice")).to_be_empty()
    await expect(page.locator("[data-status=sending], [data-status=sent]")).to_have_count(0)
    await expect(page.locator(".question")).to_have_text(["offline", "no servers"])

    await page.goto(f"{page.url}{'x' * 240}")
    await expect(page.locator("#notice")).to_have_text(re.compile("opened: [^{]*230 bytes at most[^}]*$"))


REPLY = re.compile("/reply$")
CALLS = re.compile("/(events|reply|stop)")
MODULE = ROOT / "clients/python/src/runnel/turns/browser.js"


def refunds(folder: Path) -> int:
    return "".join(map(Path.read_text, folder.glob("*/agent-?.log"))).count("Refunded order")


async def click(page: Page, *buttons: str) -> None:
    for name in buttons:
        await page.get_by_role("button", name=name).last.click()


async def ask_for_a_refund(page: Page) -> Locator:
    await expect(page.locator("li[data-state=up]")).to_have_count(5)
    await expect(page.locator("main")).to_have_attribute("data-connection", "connected")
    row = page.locator("article").nth(await page.locator("article").count())
    await ask(page, "Refund order 63")
    await expect(row).to_have_attribute("data-status", "waiting")
    return row


async def kill_the_agents(*tabs: Page) -> None:
    for agent in (1, 2):
        await tabs[0].click(f"#agent-{agent} [value=kill]")
    await expect(tabs[0].locator("#agents li[data-state=up]")).to_have_count(0)
    for tab in tabs:
        await expect(tab.locator("main")).to_have_attribute("data-connection", "connecting")


async def kill_the_agents_for_now(*tabs: Page) -> None:
    """Each tab stays cut off until it drops its route of `CALLS`."""
    for tab in tabs:
        await tab.route("**/browser.js", lambda route: route.fulfill(path=MODULE))
        await tab.route(CALLS, lambda route: route.fulfill(status=503))
    await kill_the_agents(*tabs)


@pytest.mark.parametrize(
    ("clicks", "status", "count"),
    [
        (["Approve", "Decline"], "completed", 0),
        (["Approve", "Stop"], "stopped", 0),
        (["Approve", "reload", "Decline"], "completed", 0),
        (["Approve", "reload", "Stop", "reload"], "stopped", 0),
        (["Decline", "Approve", "reload"], "completed", 1),
        (["Approve", "other tab", "Decline"], "completed", 0),
        (["Approve", "other tab", "Stop"], "stopped", 0),
        (["Approve", "leave", "other tab", "Decline", "return"], "completed", 0),
        (["Approve", "leave", "other tab", "Stop", "return"], "stopped", 0),
    ],
    ids=str,
)
async def test_the_last_click_counts_while_the_servers_are_dead(
    page: Page, tmp_path: Path, clicks: list[str], status: str, count: int
) -> None:
    # A real application's page and modules come from somewhere that is still up.
    await page.context.route("**/browser.js", lambda route: route.fulfill(path=MODULE))
    row, tab, other = await ask_for_a_refund(page), page, await page.context.new_page()
    await other.goto(page.url)
    await expect(other.locator("article")).to_have_attribute("data-status", "waiting")
    # However slow the clicks are, the servers stay away until all have been made.
    is_over = asyncio.Event()
    await page.context.route(
        re.compile("/(events|reply|stop)"),
        lambda route: route.continue_() if is_over.is_set() else route.fulfill(status=503),
    )
    bodies: list[str] = []
    page.context.on("request", lambda request: bodies.append(request.post_data or ""))
    await kill_the_agents(page, other)
    for name in clicks:
        if name == "other tab":
            tab = other
        elif name in ("leave", "return"):
            await page.goto("about:blank" if name == "leave" else other.url)
        else:
            await (tab.reload() if name == "reload" else click(tab, name))
    if "return" in clicks:
        await expect(page.locator("#notice")).to_contain_text("Your approval did not count")
    elif tab is other:
        await expect(row.locator(".reply")).to_contain_text("Your approval did not count")
    is_over.set()
    await expect(row).to_have_attribute("data-status", status)
    assert refunds(tmp_path) == count
    # An approval that raced with a stop could lose by chance.
    assert any('"value":true' in body for body in bodies) == bool(count)


@pytest.mark.parametrize(("absence", "last"), [("left", "Decline"), ("left", "Stop"), ("deaf", "Decline")])
async def test_the_last_click_outlasts_its_tab(page: Page, tmp_path: Path, absence: str, last: str) -> None:
    if absence == "deaf":
        # Like a tab that has thawed, whose timers run before it hears the others.
        await page.add_init_script("delete globalThis.BroadcastChannel")
        await page.reload()
    row, other, address = await ask_for_a_refund(page), await page.context.new_page(), page.url
    await other.goto(address)
    await expect(other.locator("article")).to_have_attribute("data-status", "waiting")
    await kill_the_agents_for_now(page, other)
    await click(page, "Approve")
    await expect(row.locator(".reply")).to_contain_text("has not been sent yet")
    if absence == "left":
        await page.goto("about:blank")
    await click(other, last)
    await other.close()
    await page.unroute(CALLS)
    if absence == "left":
        await page.goto(address)
    await expect(page.locator("main")).to_have_attribute("data-connection", "connected")
    await expect(row).to_contain_text(re.compile("did not count|completed"))
    assert refunds(tmp_path) == 0
    # The user can still change their mind, and then nothing is left in the shared storage.
    await click(page, "Approve")
    await expect(row).to_have_attribute("data-status", "completed")
    assert refunds(tmp_path) == 1
    assert await page.evaluate("localStorage.length") == 0


@pytest.mark.parametrize(("fault", "is_away"), [("blocked", True), ("full", True), ("blocked", False)])
async def test_without_the_shared_storage_a_reply_is_sent_at_its_click_or_never(
    page: Page, tmp_path: Path, fault: str, is_away: bool
) -> None:
    if fault == "blocked":
        await page.context.add_init_script(
            "Object.defineProperty(globalThis, 'localStorage', { get() { throw new Error('blocked'); } })"
        )
    else:
        await page.evaluate(
            """for (let size = 1 << 23, key = 0; size; )
                 try { localStorage.setItem(key++, "x".repeat(size)); } catch { size >>= 1; }"""
        )
    if not is_away:
        await page.add_init_script("delete globalThis.BroadcastChannel")
    await page.reload()
    row, other, address = await ask_for_a_refund(page), await page.context.new_page(), page.url
    await other.goto(address)
    await expect(other.locator("article")).to_have_attribute("data-status", "waiting")
    await kill_the_agents_for_now(page, other)
    await click(page, "Approve")
    if is_away:
        await page.goto("about:blank")
    await click(other, "Decline")
    await other.close()
    await page.unroute(CALLS)
    if is_away:
        await page.goto(address)
    await expect(page.locator("main")).to_have_attribute("data-connection", "connected")
    await expect(row).to_contain_text(re.compile("did not count|completed"))
    assert refunds(tmp_path) == 0
    await click(page, "Approve")
    await expect(row).to_have_attribute("data-status", "completed")
    assert refunds(tmp_path) == 1


async def test_a_closed_tab_s_reply_is_sent_by_no_other_and_expires(page: Page, tmp_path: Path) -> None:
    await ask_for_a_refund(page)
    await kill_the_agents_for_now(page)
    await click(page, "Approve")
    other, address = await page.context.new_page(), page.url
    await page.close()
    await other.route("**/browser.js", lambda route: route.fulfill(path=MODULE))
    await other.goto(address)
    await expect(other.get_by_role("button", name="Decline")).to_be_enabled()
    assert await other.evaluate("localStorage.length") == 1
    await other.clock.set_system_time(time.time() + 31 * 86_400)
    await other.reload()
    await expect(other.locator("article")).to_have_attribute("data-status", "waiting")
    assert await other.evaluate("localStorage.length") == 0
    assert refunds(tmp_path) == 0


async def test_a_reply_that_may_have_arrived_cannot_be_declined(page: Page, tmp_path: Path) -> None:
    # The request is lost. A stop ends its repeats, also if the stop itself is held up through a reload.
    row = await ask_for_a_refund(page)
    await page.route(re.compile("/(reply|stop)$"), lambda route: route.abort())
    await click(page, "Approve")
    await page.reload()
    await expect(row.locator(".reply")).to_contain_text("may have arrived, so this can no longer be declined")
    await expect(page.get_by_role("button", name="Decline")).to_be_disabled()
    await click(page, "Stop")
    await page.reload()
    await expect(row.locator(".reply")).to_contain_text("may have arrived (a stop has replaced it)")
    await page.unroute_all()
    await expect(row).to_have_attribute("data-status", "stopped")
    await expect(row.locator(".reply")).to_have_text("Your approval did not count: the turn ended first.")
    await expect(row.locator(".steps")).to_have_text("Steps that ran: plan")
    assert refunds(tmp_path) == 0

    # The response is lost.
    async def lose_the_response(route: Route) -> None:
        await route.fetch()
        await route.abort()

    row = await ask_for_a_refund(page)
    await page.route(REPLY, lose_the_response)
    await click(page, "Approve")
    await expect(row.locator(".answer")).not_to_be_empty()
    await click(page, "Stop")
    await expect(row.locator(".steps")).to_have_text("Steps that ran: plan, refund")
    await expect(row.locator(".reply")).to_be_empty()
    assert refunds(tmp_path) == 1


async def test_no_tab_offers_to_decline_what_another_may_have_approved(page: Page, tmp_path: Path) -> None:
    await ask_for_a_refund(page)
    tabs = [await page.context.new_page() for _ in range(2)]
    await tabs[0].goto(page.url)
    await expect(tabs[0].get_by_role("button", name="Decline")).to_be_enabled()
    held: list[Route] = []
    await page.route(REPLY, lambda route: held.append(route))
    await click(page, "Approve")
    await until(lambda: held)
    await tabs[1].goto(page.url)
    for tab in tabs:
        await expect(tab.locator(".reply")).to_contain_text("may have arrived (another tab has sent it)")
        await expect(tab.get_by_role("button", name="Decline")).to_be_disabled()
    # Closing alone ends the route too, which can let the held request through.
    await page.goto("about:blank")
    await page.close()
    await click(tabs[1], "Approve")
    for tab in tabs:
        await expect(tab.locator("article")).to_have_attribute("data-status", "completed")
        await expect(tab.locator(".reply")).to_be_empty()
    assert refunds(tmp_path) == 1


async def test_a_stop_replaces_a_reply_in_a_page_that_was_refused(page: Page, tmp_path: Path) -> None:
    row = await ask_for_a_refund(page)
    status = 503
    await page.route(re.compile("/(events|reply|stop)"), lambda route: route.fulfill(status=status))
    await kill_the_agents(page)
    await click(page, "Approve")
    status = 401
    await expect(page.locator("main")).to_have_attribute("data-connection", "closed")
    async with page.expect_response(re.compile("/stop$")):
        await click(page, "Stop")
    # The user logs in again.
    await page.unroute_all()
    await page.reload()
    await expect(row).to_have_attribute("data-status", re.compile("waiting|stopped|completed"))
    await expect(row.locator(".reply")).to_contain_text("Your approval did not count")
    assert refunds(tmp_path) == 0


async def test_a_reply_that_loses_to_another_device_is_reported(page: Page, tmp_path: Path) -> None:
    row = await ask_for_a_refund(page)
    assert page.context.browser is not None
    other = await page.context.browser.new_page()
    await other.goto(page.url)
    await page.route(REPLY, lambda route: route.fulfill(status=503))
    await click(page, "Approve")
    await expect(page.get_by_role("button", name="Decline")).to_be_disabled()
    await click(other, "Decline")
    for _ in range(2):
        await expect(row.locator(".answer")).to_have_text("I have refunded nothing.")
        await expect(row.locator(".reply")).to_have_text(
            "Your approval did not count: another reply came first."
        )
        await page.reload()
    assert refunds(tmp_path) == 0


async def test_a_double_click_discards_one_message(page: Page) -> None:
    await page.route(re.compile("/messages$"), lambda route: route.fulfill(status=400))
    for question in ("first", "second"):
        await ask(page, question)
    await expect(page.locator("[data-status=unsent]")).to_have_count(2)
    await page.get_by_role("button", name="Discard").first.dblclick()
    assert await page.locator(".question").all_text_contents() == ["second"]


async def test_the_chat_stops_one_turn_shows_a_suspension_and_works_in_many_tabs(page: Page) -> None:
    await expect(page.locator("#hint")).to_be_visible()
    tabs = [await page.context.new_page() for _ in range(7)]
    for tab in tabs:
        await tab.add_init_script(HIDDEN_TAB)
        await tab.goto(page.url)
        await expect(tab.locator("#hint")).to_be_visible()
    for question in ("first", "second"):
        await ask(page, question)
    first, second = page.locator("article").nth(0), page.locator("article").nth(1)
    await expect(second).to_have_attribute("data-status", "queued")
    await expect(first).to_have_attribute("data-status", "running")
    # The slowest double click, whose second half comes when the next turn is running.
    await page.get_by_role("button", name="Stop").click()
    await expect(second).to_have_attribute("data-status", "running")
    await expect(page.locator("#stop")).to_be_enabled()
    await page.mouse.down(click_count=2)
    await page.mouse.up(click_count=2)
    await expect(first).to_have_attribute("data-status", "stopped")
    await expect(second).to_have_attribute("data-status", re.compile("completed|stopped"))
    assert await second.locator(".note").text_content() == "completed"
    await expect(tabs[0].locator("[data-status=completed]")).to_have_count(1)

    await tabs[0].evaluate("window.isShown = true; document.dispatchEvent(new Event('visibilitychange'))")
    await ask(tabs[0], "third")
    note, address = tabs[0].locator(".note").nth(2), urlsplit(page.url)
    await expect(note).to_have_text("running")
    assert address.port is not None
    async with runnel.Client(f"127.0.0.1:{address.port + 3}", timeout=PATIENCE) as operator:
        await operator.suspend(address.fragment, math.inf, topic="turns")
        await expect(note).to_have_text("suspended by an operator")
        await tabs[0].get_by_role("button", name="Stop").click()
        await expect(note).to_have_text("stopping, once an operator's suspension ends")
        await operator.resume(address.fragment, topic="turns")
    await expect(note).to_have_text("stopped")


def test_the_pool_keeps_each_user_to_the_rate_limit(cluster: Cluster) -> None:
    command = [sys.executable, str(ROOT / "examples/pool.py")]
    printed = subprocess.check_output(command, env=cluster.environment(), text=True, timeout=PATIENCE)
    for user, count in {"ada": 6, "bo": 2, "cy": 3}.items():
        jobs = re.findall(rf"(\S+) s  user/{user}  job (\d)", printed)
        assert [int(number) for _, number in jobs] == list(range(1, count + 1))
        # The times are printed to a hundredth.
        assert all(float(b) - float(a) >= 0.48 for (a, _), (b, _) in itertools.pairwise(jobs)), printed
