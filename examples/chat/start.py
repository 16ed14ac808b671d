"""Starts three brokers, two agent servers and the balancer, and serves the page with its buttons.

A process that is killed, by a button or by hand, is started again shortly. All stop with this one.
"""

import argparse
import asyncio
import contextlib
import os
import signal
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import aiohttp
from aiohttp import web
from aiohttp.typedefs import Handler
from balancer import Balancer

import runnel
from runnel.turns.fastapi import BROWSER_JS

HERE = Path(__file__).parent
# How long a process stays killed or frozen. A frozen agent server loses its turn after four seconds.
OUTAGE_SECONDS = 6.0


class Process:
    def __init__(self, name: str, command: list[str], log: Path) -> None:
        self.name, self.state = name, "up"
        self._command, self._log = command, log
        self._process = self._start()

    async def keep_running(self) -> None:
        while True:
            await asyncio.sleep(0.05)
            if self._process.poll() is not None:
                if self.state != "draining":
                    self.state = "killed"
                    await asyncio.sleep(OUTAGE_SECONDS)
                self._process, self.state = self._start(), "up"
            elif self.state == "frozen":
                await asyncio.sleep(OUTAGE_SECONDS)
                self._process.send_signal(signal.SIGCONT)
                self.state = "up"

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()
        self.state = "killed"

    def freeze(self) -> None:
        if self.state == "up":
            self._process.send_signal(signal.SIGSTOP)
            self.state = "frozen"

    def deploy(self) -> None:
        """Tells it to stop. Its successor starts as soon as it has."""
        if self.state == "up":
            self._process.terminate()
            self.state = "draining"

    def _start(self) -> "subprocess.Popen[bytes]":
        with open(self._log, "ab") as log:
            return subprocess.Popen(self._command, stdout=log, stderr=log)


@web.middleware
async def own_page_only(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Other sites that are open in the browser may not press the buttons."""
    if request.headers.get("Origin", f"http://{request.host}") != f"http://{request.host}":
        raise web.HTTPForbidden
    return await handler(request)


def front(processes: dict[str, Process], client: runnel.Client, balancer: Balancer) -> web.Application:
    async def page(_: web.Request) -> web.FileResponse:
        return web.FileResponse(HERE / "page/index.html")

    async def browser_js(_: web.Request) -> web.FileResponse:
        """The agent servers have this too, but the page should load even while both of them are down."""
        return web.FileResponse(BROWSER_JS)

    async def status(request: web.Request) -> web.Response:
        leader = holder = None
        with contextlib.suppress(runnel.Error):
            channel = await client.inspect(request.query["conversation"], topic="turns", timeout=0.25)
            leader, holder = f"broker-{channel.location.leader}", channel.groups["default"].holder
        states = {process.name: process.state for process in processes.values()}
        return web.json_response({"leader": leader, "holder": holder, "states": states})

    async def harm(request: web.Request) -> web.Response:
        process = processes[request.match_info["name"]]
        {"kill": process.kill, "freeze": process.freeze, "deploy": process.deploy}[
            request.match_info["harm"]
        ]()
        return web.Response()

    app = web.Application(middlewares=[own_page_only])
    app.router.add_get("/", page)
    app.router.add_static("/page", HERE / "page")
    app.router.add_get("/chat/browser.js", browser_js)
    app.router.add_route("*", "/chat/{rest:.*}", balancer.handle)
    app.router.add_get("/status", status)
    app.router.add_post("/{harm:kill|freeze|deploy}/{name}", harm)
    return app


async def main(port: int, folder: Path) -> None:
    task = asyncio.current_task()
    assert task is not None
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        asyncio.get_running_loop().add_signal_handler(number, task.cancel)
    agents, brokers = [port + 1, port + 2], [f"127.0.0.1:{port + n}" for n in (3, 4, 5)]
    os.environ["RUNNEL_SERVERS"] = peers = ",".join(brokers)
    commands = {
        f"agent-{n}": [sys.executable, str(HERE / "agent.py"), f"agent-{n}", str(agents[n - 1])]
        for n in (1, 2)
    }
    for n, address in enumerate(brokers, 1):
        serve = ["serve", "--listen", address, "--peers", peers, "--data", str(folder / f"broker-{n}")]
        commands[f"broker-{n}"] = [os.environ["RUNNEL"], *serve]

    is_new = not any(folder.glob("broker-*/log"))
    async with contextlib.AsyncExitStack() as stack:
        processes = {}
        for name, command in commands.items():
            processes[name] = Process(name, command, folder / f"{name}.log")
            stack.callback(processes[name].kill)
        if is_new:
            init = [os.environ["RUNNEL"], "cluster", "init", "--deadline", "60s"]
            await asyncio.to_thread(subprocess.run, init, check=True, stdout=subprocess.DEVNULL)
        client = await runnel.Client(timeout=60)
        stack.callback(client.abort)

        # Streams of events stay open, so there is no limit on their number or their duration.
        http = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout())
        await stack.enter_async_context(http)
        runner = web.AppRunner(front(processes, client, Balancer(http, agents)), shutdown_timeout=0.1)
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        await web.TCPSite(runner, "127.0.0.1", port).start()
        print(
            f"The chat is at http://127.0.0.1:{port}\nLogs are in {folder}. Ctrl-C stops everything.",
            flush=True,
        )
        await asyncio.gather(*(process.keep_running() for process in processes.values()))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=8400, help="the page's; the next five are used too")
    first = parser.parse_args().port
    for each in range(first, first + 6):
        try:
            socket.create_server(("127.0.0.1", each)).close()
        except OSError as error:
            sys.exit(f"Can't listen on port {each}: {error.strerror}. Choose another --port.")
    with (
        tempfile.TemporaryDirectory(prefix="runnel-chat-") as data,
        contextlib.suppress(asyncio.CancelledError),
    ):
        asyncio.run(main(first, Path(data)))
