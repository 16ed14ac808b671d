"""`runnel turns serve`, with the example's handler in Go, and with one that misbehaves."""

from __future__ import annotations

import asyncio
import contextlib
import json
import shlex
import subprocess
from collections.abc import AsyncIterator
from dataclasses import dataclass
from typing import Any

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from cluster import PATIENCE, PROGRAM, ROOT, Cluster, free_ports, until
from fastapi import FastAPI
from turns_kit import Device, Spawn, events_from, serving

import runnel
from runnel.turns import Turns
from runnel.turns.fastapi import BROWSER_JS, router

DONE = '{"done": true}\n'
TRACE = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"


@dataclass
class Program:
    process: asyncio.subprocess.Process
    url: str

    async def kill(self) -> str:
        """Gives what it has printed."""
        with contextlib.suppress(ProcessLookupError):
            self.process.kill()
        return (await self.process.communicate())[0].decode()


@contextlib.asynccontextmanager
async def running(*command: str, env: dict[str, str] | None = None) -> AsyncIterator[Program]:
    program = Program(await asyncio.create_subprocess_exec(*command, env=env, stdout=subprocess.PIPE), "")
    try:
        assert program.process.stdout is not None
        program.url = (await program.process.stdout.readline()).decode().split()[-1]
        yield program
    finally:
        await program.kill()


def command(
    cluster: Cluster, topic: str, handler: str, *flags: str
) -> contextlib.AbstractAsyncContextManager[Program]:
    flags = (
        "--topic",
        topic,
        "--handler",
        handler,
        "--listen=127.0.0.1:0",
        f"--deadline={PATIENCE:.0f}s",
        *flags,
    )
    return running(
        str(PROGRAM), "turns", "serve", *flags, env={**cluster.environment(), "RUNNEL_AUTHORIZE": "everybody"}
    )


@pytest.fixture(scope="module")
def go_handler(tmp_path_factory: pytest.TempPathFactory) -> str:
    source, program = ROOT / "examples/go-handler/main.go", tmp_path_factory.mktemp("go") / "handler"
    assert not subprocess.check_output(["gofmt", "-d", source])
    subprocess.run(["go", "vet", source], check=True)
    subprocess.run(["go", "build", "-o", program, source], check=True)
    return str(program)


class Puppet:
    """A handler whose message lists what each attempt does: a status, or the pieces of a body."""

    def __init__(self) -> None:
        self.url = ""
        self.calls: list[dict[str, Any]] = []
        self.goes_on, self.was_cut_off = asyncio.Event(), asyncio.Event()

    async def handle(self, request: web.BaseRequest) -> web.StreamResponse:
        if request.path == "/may":
            self.calls.append(dict(request.query))
            return web.Response(status=int(request.cookies["status"]))
        self.calls.append(call := {**await request.json(), "http": request.headers})
        script = call["turn"]["content"][call["turn"]["attempt"] - 1]
        if isinstance(script, int):
            return web.Response(status=script)
        await (response := web.StreamResponse()).prepare(request)
        try:
            for piece in script:
                await (self.goes_on.wait() if piece is None else response.write(piece.encode()))
        except asyncio.CancelledError:
            self.was_cut_off.set()
            raise
        return response


@pytest.fixture
async def puppet() -> AsyncIterator[Puppet]:
    async with RawTestServer((puppet := Puppet()).handle) as server:
        puppet.url = f"http://runnel:secret@127.0.0.1:{server.port}"
        yield puppet


@pytest.fixture
async def http() -> AsyncIterator[aiohttp.ClientSession]:
    async with aiohttp.ClientSession() as session:
        yield session


async def post(http: aiohttp.ClientSession, url: str, body: object, **headers: str) -> int:
    async with http.post(url, json=body, headers=headers) as response:
        return response.status


async def test_go_refunds_once_although_its_handler_and_then_its_server_are_killed(
    go_handler: str, cluster: Cluster, topic: str, device: Device, http: aiohttp.ClientSession
) -> None:
    address = f"127.0.0.1:{free_ports(1)[0]}"
    slow = (go_handler, "-listen", address, "-pause", "1h")
    async with command(cluster, topic, f"http://{address}") as server:
        assert await post(http, f"{server.url}/c/messages", {"id": "a", "content": "refund 7"}) == 202
        await until(
            lambda: any(event.get("turn", {}).get("status") == "postponed" for event in device.events)
        )
        async with running(*slow) as handler:
            await device.sees("a", status="waiting")
            reply = {"id": "a", "name": "approval", "value": True}
            assert await post(http, f"{server.url}/c/reply", reply) == 204
            assert await post(http, f"{server.url}/c/reply", {**reply, "value": False}) == 409
            attempt = (await device.sees("a", text="Your "))["attempt"]
            assert (await handler.kill()).count("Refunded") == 1
        async with running(*slow) as handler:
            await until(lambda: device.turns["a"]["attempt"] > attempt and device.turns["a"]["resumed"])
            await server.kill()
            assert not await handler.kill()
    async with running(go_handler, "-listen", address) as handler, command(cluster, topic, handler.url):
        turn = await device.sees("a", status="completed", text="Your money is on its way.")
        assert [part["type"] for part in turn["parts"]] == ["tool_call", "tool_result", "text"]
        assert not await handler.kill()


async def test_each_kind_of_response_has_its_ending(
    cluster: Cluster, topic: str, turns: Turns, device: Device, puppet: Puppet
) -> None:
    wait = '{"wait": {"name": "w", "timeout_seconds": 0}}\n'
    # Each has a script, and then its turn's text, its error and the failures before its last attempt.
    cases: list[tuple[list[Any], str, str | None, int]] = [
        ([['"a', 'b"\r\n\n"c"\n{"usage": {"n": 2}}\n', DONE.strip()]], "abc", None, 0),
        ([['"a"\n"b'], ['"c"\n', DONE]], "c", None, 1),
        ([['"a"\n{"postpone": {"seconds": 0}}\n'], 503, ['{"resume": true}\n"b"\n', DONE]], "ab", None, 0),
        ([502, [DONE]], "", None, 1),
        ([500], "", "handler_error", 0),
        ([['"a"\n{"fail": {"message": "No", "code": "credit"}}\n']], "a", "credit", 0),
        ([['"a"\n{"dome": true}\n']], "a", "handler_error", 0),
        ([["<html>\n", DONE]], "", "bad_chunk", 0),
        ([['{"postpone": {"seconds": 1e300}}\n']], "", "handler_error", 0),
        ([[wait], [wait]], "", "handler_error", 0),
    ]
    async with command(cluster, topic, puppet.url, "--history=2"):
        for script, text, code, failures in cases:
            id = await turns.send("c", script)
            turn = await device.sees(id, status="failed" if code else "completed")
            assert (turn["text"], turn["error"] and turn["error"]["code"]) == (text, code), script
            assert (turn["attempt"], puppet.calls[-1]["failures"]) == (len(script), failures), script
    assert puppet.calls[1]["history"][0]["usage"] == {"n": 2}
    assert (len(puppet.calls[-1]["history"]), puppet.calls[-1]["turn"]["replies"]) == (2, {"w": None})


async def test_a_message_that_always_silences_its_handler_backs_off(
    cluster: Cluster, client: runnel.Client, topic: str, turns: Turns, device: Device, puppet: Puppet
) -> None:
    await client.admin.set_topic(topic, backoff=0.01)
    async with command(cluster, topic, puppet.url, "--max-silence=50ms"):
        await device.sees(await turns.send("c", 20 * [[None]]), status="postponed")
    reason = (await client.inspect("c", topic=topic)).groups["default"].failure_reason
    assert reason and "the handler has died" in reason and "secret" not in reason


async def test_a_stop_cuts_the_handler_off_and_sigterm_does_not(
    cluster: Cluster, topic: str, turns: Turns, device: Device, puppet: Puppet, http: aiohttp.ClientSession
) -> None:
    script = [['"a"\n', None, '"b"\n', DONE]]
    async with command(cluster, topic, puppet.url, "--drain=5m") as server:
        await device.sees(await turns.send("c", script, id="a"), text="a")
        assert await post(http, f"{server.url}/c/stop", {}) == 204
        await device.sees("a", status="stopped")
        await until(puppet.was_cut_off.is_set)
        assert await post(http, f"{puppet.calls[0]['steps_url']}/begin", {"name": "s"}) == 409

        await device.sees(await turns.send("c", script, id="b"), text="a")
        server.process.terminate()
        assert await post(http, f"{puppet.calls[1]['steps_url']}/end", {"name": "s", "result": None}) == 204
        puppet.goes_on.set()
        await device.sees("b", status="completed", text="ab", attempt=1)
        assert await server.process.wait() == 0


async def test_a_handler_that_gives_up_at_a_result_that_is_too_large_fails_its_turn(
    cluster: Cluster, topic: str, turns: Turns, device: Device, puppet: Puppet, http: aiohttp.ClientSession
) -> None:
    async with command(cluster, topic, puppet.url):
        await device.sees(await turns.send("c", [['"a"\n', None], [DONE]], id="a"), text="a")
        step = {"name": "s", "result": "x" * ((1 << 20) - 40)}
        assert await post(http, f"{puppet.calls[0]['steps_url']}/end", step) == 413
        puppet.goes_on.set()
        await until(lambda: device.turns["a"]["ended_at"])
        assert (device.turns["a"]["error"]["code"], len(puppet.calls)) == ("too_large", 1)


async def test_a_death_is_retried_though_the_handler_has_got_past_a_refused_result(
    cluster: Cluster, topic: str, turns: Turns, device: Device, puppet: Puppet, http: aiohttp.ClientSession
) -> None:
    async with command(cluster, topic, puppet.url):
        await device.sees(await turns.send("c", [['"a"\n', None], [DONE]], id="a"), text="a")
        for size, status in [((1 << 20) - 40, 413), (10, 204)]:
            step = {"name": "s", "result": "x" * size}
            assert await post(http, f"{puppet.calls[0]['steps_url']}/end", step) == status
        puppet.goes_on.set()
        await until(lambda: device.turns["a"]["ended_at"])
        assert (device.turns["a"]["status"], len(puppet.calls)) == ("completed", 2)


async def test_a_stop_keeps_the_longer_answer_though_the_takeover_was_postponed(
    cluster: Cluster, topic: str, turns: Turns, device: Device, puppet: Puppet
) -> None:
    async with command(cluster, topic, puppet.url):
        await turns.send("c", [['"A long answer"\n', None], 503, ['"A"\n', None]], id="a")
        await device.sees("a", text="A long answer")
    async with command(cluster, topic, puppet.url):
        await device.sees("a", text="A")
        await turns.stop("c")
        assert (await device.sees("a", status="stopped"))["text"] == "A long answer"


async def test_the_routes_are_those_of_the_libraries(
    cluster: Cluster, topic: str, turns: Turns, puppet: Puppet, http: aiohttp.ClientSession, spawn: Spawn
) -> None:
    async with command(cluster, topic, puppet.url, "--when-busy=reject", "--prefix=/") as server:
        url, page = f"{server.url}/ada/%C3%A4%2F1", Device()
        watching = spawn(page.watch(events_from(http, url)))
        first = {"id": "a", "content": [[None, '"hi"\n', DONE], 2**53, "\ud83d"]}
        assert [await post(http, f"{url}/messages", first, traceparent=TRACE) for _ in "12"] == [202, 202]
        assert await post(http, f"{url}/messages", {"content": 1}) == 409
        puppet.goes_on.set()
        await page.sees("a", status="completed", text="hi", content=first["content"])
        [call] = puppet.calls
        assert (call["conversation"], call["http"]["traceparent"]) == ("ada/ä/1", TRACE)
        assert call["http"]["authorization"] == "Basic cnVubmVsOnNlY3JldA=="

        assert await post(http, f"{url}/messages", {**first, "id": "b", "parent": None}) == 202
        edit = await page.sees("b", status="completed", parent=None)
        async with http.get(f"{url}/turns", params={"before": edit["cursor"]}) as response:
            assert await response.json() == await turns.page("ada/ä/1", before=edit["cursor"])
        async with http.get(f"{url}/events", params={"from": edit["cursor"]}) as response:
            assert json.loads((await response.content.readline())[6:])["resumes"]
        async with http.get(f"{server.url}/browser.js") as response:
            assert await response.text() == BROWSER_JS.read_text()

        async with http.get(f"{server.url}/metrics") as response:
            metrics = (await response.text()).replace(f'topic="{topic}"', "").splitlines()
        assert 'runnel_turn_attempts_total{,status="completed"} 2' in metrics
        assert "runnel_first_token_seconds_count{} 2" in metrics

        bodies: list[object] = [[], {}, {"id": 1, "content": 1}, {"content": 1, "parent": "nobody"}]
        bodies += [{"content": 2**53 + 1}]
        assert [await post(http, f"{url}/messages", body) for body in bodies] == [400] * len(bodies)
        assert await post(http, f"{server.url}/{'x' * 231}/messages", first) == 400
        for method, path, status in [
            ("POST", "messages", 415),
            ("GET", "stop", 405),
            ("GET", "turns?last=0", 400),
            ("GET", "x", 404),
        ]:
            async with http.request(method, f"{url}/{path}") as response:
                assert (response.status, [*await response.json()]) == (status, ["detail"])
        assert len(await turns.read("ada/ä/1")) == 2
        watching.cancel()


async def test_only_a_204_lets_a_request_in(
    cluster: Cluster, topic: str, turns: Turns, puppet: Puppet, http: aiohttp.ClientSession
) -> None:
    authorize = puppet.url.replace("runnel:secret@", "") + "/may"
    async with command(cluster, topic, puppet.url, "--authorize", authorize) as server:
        for verdict, status in {403: 403, 401: 403, 200: 503, 302: 503, 204: 202}.items():
            body = {"id": str(verdict), "content": [500]}
            assert (
                await post(http, f"{server.url}/a%26b/messages", body, cookie=f"status={verdict}") == status
            )
        for action in ("events", "turns"):
            async with http.get(f"{server.url}/a%26b/{action}", headers={"cookie": "status=403"}) as response:
                assert response.status == 403
    assert puppet.calls[0] == {"conversation": "a&b", "action": "messages"}
    assert [turn["id"] for turn in await turns.read("a&b")] == ["204"]


async def test_a_handler_s_death_just_after_another_turn_s_answer_parks_nothing(
    cluster: Cluster, client: runnel.Client, topic: str
) -> None:
    turns = await Turns.open(client, topic, max_attempts=1)

    async def end_of(name: str) -> set[str]:
        return {"parked", "completed"} & {(await turns.read(name))[0]["status"]}

    async def handle(request: web.BaseRequest) -> web.Response:
        call = await request.json()
        if (call["conversation"], call["turn"]["attempt"]) != ("innocent", 1):
            return web.Response(text=DONE)
        await turns.send("poison", "?")
        await until(lambda: end_of("poison"))
        return web.Response(text="")

    async with RawTestServer(handle) as handler, command(cluster, topic, f"http://127.0.0.1:{handler.port}"):
        await turns.send("innocent", "?")
        await until(lambda: end_of("innocent"))
        assert await end_of("innocent") == {"completed"}


async def test_a_turn_whose_responses_break_off_holds_up_neither_its_stop_nor_new_turns(
    cluster: Cluster, client: runnel.Client, topic: str
) -> None:
    turns, may_end = await Turns.open(client, topic, max_attempts=1), asyncio.Event()
    names: list[str] = []

    async def handle(request: web.BaseRequest) -> web.Response:
        names.append(name := (await request.json())["conversation"])
        if name == "sound":
            await may_end.wait()
        return web.Response(text="" if name == "broken" else DONE)

    async def has(name: str, status: str) -> bool:
        return (await turns.read(name))[0]["status"] == status

    async with RawTestServer(handle) as handler, command(cluster, topic, f"http://127.0.0.1:{handler.port}"):
        await turns.send("sound", "?")
        await until(lambda: names)
        await turns.send("broken", "?", id="broken")
        try:
            await until(lambda: has("broken", "postponed"))
            await turns.send("new", "?")
            await until(lambda: has("new", "completed"))
            await turns.stop("broken", id="broken")
            await until(lambda: has("broken", "stopped"))
        finally:
            may_end.set()
        assert names.count("sound") == 1


async def test_a_handler_s_death_postpones_only_the_turn_that_keeps_causing_it(
    cluster: Cluster, client: runnel.Client, topic: str
) -> None:
    turns, together = await Turns.open(client, topic, max_attempts=1), asyncio.Event()
    names: set[str] = set()

    async def handle(request: web.BaseRequest) -> web.Response:
        name, is_first = (await request.json())["conversation"], not together.is_set()
        names.add(name)
        if len(names) == 2:
            together.set()
        await together.wait()
        return web.Response(text="" if is_first or name == "poison" else DONE)

    async def ends() -> list[str]:
        found = [(await turns.read(name))[0]["status"] for name in ("poison", "innocent")]
        return [*found] if set(found) <= {"postponed", "parked", "completed"} else []

    async with RawTestServer(handle) as handler, command(cluster, topic, f"http://127.0.0.1:{handler.port}"):
        for name in ("poison", "innocent"):
            await turns.send(name, "?")
        await until(ends)
        assert await ends() == ["postponed", "completed"]


@pytest.mark.parametrize("host", ["command", "fastapi"])
async def test_events_do_not_pass_to_a_name_s_next_owner(
    host: str, cluster: Cluster, topic: str, turns: Turns, http: aiohttp.ClientSession
) -> None:
    members = {"bob"}

    async def may(_: web.BaseRequest) -> web.Response:
        return web.Response(status=204 if members else 403)

    async with contextlib.AsyncExitStack() as stack:
        if host == "command":
            url = f"http://127.0.0.1:{(await stack.enter_async_context(RawTestServer(may))).port}"
            url = (await stack.enter_async_context(command(cluster, topic, url, "--authorize", url))).url
        else:
            url, app = "", FastAPI()
            app.include_router(
                router(None, authorize=lambda *_: bool(members), topic=topic, connect=cluster.client)
            )
            http = await stack.enter_async_context(serving(app))
        await turns.send("deleted", "his own")
        for name in ("deleted", "unborn"):
            members.add("bob")
            async with http.get(f"{url}/{name}/events") as response:
                assert b"snapshot" in await response.content.readline()
                members.clear()
                await turns.delete(name)
                await turns.send(name, "secret")
                async for line in response.content:
                    assert b"secret" not in line


@pytest.mark.parametrize("host", ["command", "fastapi"])
@pytest.mark.parametrize(("rule", "status"), [(None, 403), ("no", 403), ("yes", 409), ("everybody", 409)])
async def test_being_let_into_a_conversation_gives_no_right_to_reply(
    host: str, rule: str | None, status: int, cluster: Cluster, topic: str, http: aiohttp.ClientSession
) -> None:
    async def may(request: web.BaseRequest) -> web.Response:
        return web.Response(status=204 if request.path == "/yes" else 403)

    async with contextlib.AsyncExitStack() as stack:
        if host == "command":
            url = f"http://127.0.0.1:{(await stack.enter_async_context(RawTestServer(may))).port}"
            flags = ["--authorize", f"{url}/yes"]
            if rule:
                flags += ["--authorize-reply", rule if rule == "everybody" else f"{url}/{rule}"]
            url = (await stack.enter_async_context(command(cluster, topic, url, *flags))).url
        else:
            url, app = "", FastAPI()
            options: dict[str, Any] = {"authorize": lambda *_: True}
            if rule:
                options["authorize_reply"] = rule if rule == "everybody" else lambda *_: rule == "yes"
            app.include_router(router(None, **options, topic=topic, connect=cluster.client))
            http = await stack.enter_async_context(serving(app))
        # A reply that is let in finds no waiting turn.
        assert await post(http, f"{url}/c/reply", {"id": "a", "name": "approval", "value": True}) == status


async def test_the_guide_s_requests_get_their_refund(go_handler: str, cluster: Cluster, topic: str) -> None:
    guide = (ROOT / "docs/build/turns-any-language.md").read_text()
    async with (
        running(go_handler, "-listen=127.0.0.1:0") as handler,
        command(cluster, topic, handler.url) as server,
    ):
        message, reply, events = (
            [*shlex.split(line.replace("127.0.0.1:7500/chat", server.url)), "-sSfN", "--noproxy", "*"]
            for line in guide.splitlines()
            if line.startswith("curl ")
        )
        await asyncio.to_thread(subprocess.run, message, check=True)
        watcher = await asyncio.create_subprocess_exec(*events, stdout=subprocess.PIPE)
        try:
            assert watcher.stdout is not None
            await asyncio.wait_for(watcher.stdout.readuntil(b'"approval"'), PATIENCE)
            await asyncio.to_thread(subprocess.run, reply, check=True)
            await asyncio.wait_for(watcher.stdout.readuntil(b"way."), PATIENCE)
        finally:
            await Program(watcher, "").kill()
        assert (await handler.kill()).count('Refunded order "7"') == 1


async def test_a_step_s_usage_is_stored_with_it_and_only_once(
    cluster: Cluster, topic: str, turns: Turns, device: Device, puppet: Puppet, http: aiohttp.ClientSession
) -> None:
    async with command(cluster, topic, puppet.url):
        await device.sees(await turns.send("c", [['"a"\n', None, DONE]]), text="a")
        free = {"name": "free", "result": 1, "usage": None}
        assert await post(http, f"{puppet.calls[0]['steps_url']}/end", free) == 204
        step = {"name": "s", "result": 1, "usage": {"tokens": 20}}
        assert [await post(http, f"{puppet.calls[0]['steps_url']}/end", step) for _ in "12"] == [204, 204]
    assert (await turns.read("c"))[0]["usage"] == {"tokens": 20}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a command sees only the next program")
async def test_consume_commits_nothing_that_a_later_program_of_its_pipeline_has_not_read(
    cluster: Cluster, client: runnel.Client, topic: str
) -> None:
    for number in range(3):
        await client.send(topic, str(number))
    pipeline = f"{shlex.quote(str(PROGRAM))} consume {topic} -n 3 --raw | cat | head -1"
    await asyncio.to_thread(subprocess.run, pipeline, shell=True, env=cluster.environment(), check=True)
    assert (await client.inspect(topic)).groups["default"].unread >= 2
