"""Follows docs/tutorial.md in headless Chromium, with the files and commands that the page gives.

The page's commands need its chat, so they are fenced as `bash`, which the tests of other pages leave alone.
deploy/packaging/test checks the installation of the wheels.
"""

from __future__ import annotations

import asyncio
import contextlib
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import pytest
from cluster import PATIENCE, PROGRAM, ROOT, Cluster, free_ports, until
from playwright.async_api import Page, async_playwright, expect
from test_examples import FAST_CLOCK, QUIET

import runnel
from runnel.testing import LocalCluster

TUTORIAL = (ROOT / "docs/tutorial.md").read_text()
FILES = dict(re.findall(r"Save this as `(\S+)`:\n\n```\w+\n(.*?)^```", TUTORIAL, re.M | re.S))
COMMANDS = "".join(re.findall(r"^```bash\n(.*?)^```", TUTORIAL, re.M | re.S)).splitlines()
WHOLE_COUNT = " ".join(str(number) for number in range(1, 41))
# The only change to the page's code. The stand-in model counts to 3 and then waits until the test creates a
# file, so that every fault comes in the middle of an answer however slow this machine is.
PACE = "await asyncio.sleep(0.25)"
GATE = "while number > 3 and not os.path.exists(f'finish {question}'): await asyncio.sleep(0.05)"


@contextlib.contextmanager
def running_servers(folder: Path, files: dict[str, str], servers: str, port: int) -> Iterator[None]:
    for name, text in files.items():
        (folder / name).write_text(text.replace(PACE, GATE))
    (command,) = [line.replace("8000", str(port)) for line in COMMANDS if line.startswith("uvicorn")]
    environment = {**os.environ, "RUNNEL_SERVERS": servers}
    with subprocess.Popen(
        [sys.executable, "-m", *shlex.split(command)], cwd=folder, env=environment, start_new_session=True
    ) as group:
        try:
            yield
        finally:
            os.killpg(group.pid, signal.SIGKILL)


async def is_listening(port: int) -> bool:
    with contextlib.suppress(OSError):
        _, writer = await asyncio.open_connection("127.0.0.1", port)
        writer.close()
        return True
    return False


@contextlib.asynccontextmanager
async def two_devices(port: int) -> AsyncIterator[tuple[Page, Page]]:
    chromium = os.environ.get("CHROMIUM") or shutil.which("chromium")
    assert chromium, "install Chromium, or name it in CHROMIUM"
    await until(lambda: is_listening(port))
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=chromium, args=QUIET)
        devices = await browser.new_page(), await browser.new_page()
        for device in devices:
            device.set_default_timeout(1_000 * PATIENCE)
            await device.goto(f"http://127.0.0.1:{port}")
        yield devices
        await browser.close()


async def send(page: Page, message: str) -> None:
    await page.get_by_label("Message").fill(message)
    await page.get_by_role("button", name="Send").click()


async def shows(page: Page, message: str, answer: str) -> None:
    """Waits until the answer to the message matches a regular expression."""
    await expect(page.locator("#log")).to_have_text(re.compile(rf"> {message}\n{answer}"))


async def process_answering(page: Page, message: str, other_than: int = 0) -> int:
    await shows(page, message, rf"Process (?!{other_than} )\d+ counts: 1[ \d]*\[running\]")
    (process,) = re.findall(rf"> {message}\nProcess (\d+)", await page.locator("#log").inner_text())
    return int(process)


async def follow_the_steps(page: Page, other: Page, cluster: LocalCluster, folder: Path) -> None:
    async def finish(message: str) -> None:
        (folder / f"finish {message}").touch()
        for device in (page, other):
            await shows(device, message, rf"Process \d+ counts: {WHOLE_COUNT} \[completed\]")

    await send(page, "hello")
    await process_answering(page, "hello")
    await page.reload()
    await send(other, "second")
    for device in (page, other):
        await shows(device, "second", r" \[queued\]")
    await other.get_by_role("button", name="Stop").click()
    await shows(page, "hello", r"Process \d+ counts: 1[ \d]*\[stopped\]")

    killed = await process_answering(page, "second")
    os.kill(killed, signal.SIGKILL)
    await process_answering(page, "second", other_than=killed)
    await finish("second")

    await send(page, "freeze")
    frozen = await process_answering(page, "freeze")
    os.kill(frozen, signal.SIGSTOP)
    await process_answering(page, "freeze", other_than=frozen)
    with contextlib.suppress(ProcessLookupError):
        os.kill(frozen, signal.SIGCONT)
    await finish("freeze")

    await send(page, "broker")
    await process_answering(page, "broker")
    async with runnel.Client(cluster.servers, timeout=PATIENCE) as client:
        leader = (await client.inspect("demo", topic="turns")).location.leader
    assert leader is not None
    cluster.kill(leader)
    await finish("broker")

    await send(page, "rate limit")
    await finish("rate limit")
    await send(page, "crash")
    await send(page, "still there")
    await shows(page, "crash", r" \[failed\]")
    await finish("still there")


async def test_the_tutorial_builds_a_chat_that_does_what_it_says(tmp_path: Path) -> None:
    assert len(FILES) == len(re.findall(r"^```(python|html)", TUTORIAL, re.M)) and PACE in FILES["model.py"]
    (port,) = free_ports(1)
    with LocalCluster(program=PROGRAM) as cluster, running_servers(tmp_path, FILES, cluster.servers, port):
        async with two_devices(port) as (page, other):
            await follow_the_steps(page, other, cluster, tmp_path)

        read, inspected = [
            subprocess.check_output(
                [PROGRAM, *shlex.split(line)[1:], "--servers", cluster.servers], text=True
            )
            for line in COMMANDS
            if "--topic turns" in line
        ]
        assert WHOLE_COUNT in read and '"status":"postponed"' in read and "UNREAD" in inspected


async def test_the_tutorial_s_page_loses_no_message(cluster: Cluster, tmp_path: Path) -> None:
    (port,) = free_ports(1)
    with running_servers(tmp_path, FILES, ",".join(cluster.servers), port):
        async with two_devices(port) as (page, _):
            await page.add_init_script(FAST_CLOCK)
            await page.goto(f"http://127.0.0.1:{port}/?name={port}")
            await page.context.set_offline(True)
            await send(page, "offline")
            await shows(page, "offline", r" \[sending\]")
            await page.evaluate("window.ahead = 36_000")
            await shows(page, "offline", r".* \[failed\]")
            await page.context.set_offline(False)
            await page.reload()
            await page.get_by_role("button", name="Try again").click()
            (tmp_path / "finish offline").touch()
            await shows(page, "offline", rf"Process \d+ counts: {WHOLE_COUNT} \[completed\]$")


async def test_the_tutorial_s_page_sends_the_last_click(
    cluster: Cluster, tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    (port,) = free_ports(1)
    with contextlib.ExitStack() as servers:
        servers.enter_context(running_servers(tmp_path, FILES, ",".join(cluster.servers), port))
        async with two_devices(port) as (page, _):
            await page.goto(f"http://127.0.0.1:{port}/?name={port}")
            await send(page, "refund")
            await page.click("#approve")
            await shows(page, "refund", r"Your money is on its way. \[completed\]$")
            await send(page, "refund")
            await shows(page, "refund", r" \[waiting\]")
            servers.close()
            await expect(page.locator("#log")).to_contain_text("(connecting)")
            await page.click("#approve")
            await page.click("#decline")
            await expect(page.locator("#log")).to_contain_text("(Decline: unsent)")
            servers.enter_context(running_servers(tmp_path, FILES, ",".join(cluster.servers), port))
            await shows(page, "refund", r" \[completed\]$")
    assert capfd.readouterr().out.count("Refunded") == 1


async def test_the_page_in_the_guide_works_with_the_server_in_the_readme(
    cluster: Cluster, tmp_path: Path
) -> None:
    server = (ROOT / "README.md").read_text().split("```python\n")[1].split("```")[0]
    html = (ROOT / "docs/build/turns.md").read_text().split("```html\n")[1].split("```")[0]
    route = FILES["app.py"][FILES["app.py"].index("@app.get") :]
    files = {"app.py": f"{server}from fastapi.responses import FileResponse\n{route}"}
    (port,) = free_ports(1)
    # The page's conversation has a fixed name, which the guide's other code uses too.
    files["index.html"] = html.replace("/chat/42", f"/chat/{port}")
    with running_servers(tmp_path, files, ",".join(cluster.servers), port):
        async with two_devices(port) as (page, other):
            await page.fill("#message", "hello")
            await page.click("#send")
            await shows(other, "hello", r"You said hello  \[completed\]")
