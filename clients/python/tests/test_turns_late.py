"""A request that has been held up acts only on the conversation that its sender meant."""

from __future__ import annotations

import contextlib
from collections.abc import AsyncIterator
from typing import Any

import aiohttp
import pytest
from cluster import PATIENCE, Cluster, until
from fastapi import FastAPI
from test_tokens import client_of_turns, guarded  # noqa: F401
from test_turns_command import command
from turns_kit import Gate, events_from, serving, statuses

from runnel.turns import Turns
from runnel.turns.fastapi import router

LONG = int(1000 * PATIENCE)


class Routes:
    def __init__(self, http: aiohttp.ClientSession, url: str) -> None:
        self.http, self.url = http, url

    async def post(self, route: str, proviso: object, **body: object) -> tuple[int, Any]:
        async with self.http.post(f"{self.url}/{route}", json={**body, "proviso": proviso}) as response:
            return response.status, await response.json(content_type=None)

    async def time(self) -> int:
        async with contextlib.aclosing(events_from(self.http, self.url)) as events:  # type: ignore[type-var]
            snapshot: Any = await anext(events)
        return int(snapshot["time"])


@pytest.fixture(params=["python", "command"])
async def routes(
    request: pytest.FixtureRequest, cluster: Cluster, topic: str, turns: Turns
) -> AsyncIterator[Routes]:
    if request.param == "python":
        app = FastAPI()
        app.include_router(router(None, authorize="everybody", topic=topic, connect=cluster.client))
        async with serving(app) as http:
            yield Routes(http, "/c")
    else:
        # Nothing listens at the handler's address, so turns stay unfinished.
        async with command(cluster, topic, "http://127.0.0.1:1") as server, aiohttp.ClientSession() as http:
            yield Routes(http, f"{server.url}/c")


async def test_a_request_acts_only_on_the_conversation_that_it_has_seen(routes: Routes, turns: Turns) -> None:
    await turns.send("c", "first")
    old = {"seen": (await turns.read("c"))[0]["cursor"]}
    assert await routes.post("messages", old, id="a", content="secret") == (202, {"id": "a"})
    await turns.delete("c")
    assert (await routes.post("messages", old, id="a", content="secret"))[0] == 412
    assert await turns.read("c") == []

    await turns.send("c", "new")
    assert (await routes.post("messages", old, id="a", content="secret"))[0] == 412
    assert (await routes.post("stop", old, key="k"))[0] == 412
    [turn] = await turns.read("c")
    assert not turn["stopping"] and turn["status"] != "stopped"
    assert (await routes.post("stop", {"seen": turn["cursor"]}, key="k"))[0] == 204
    [turn] = await turns.read("c")
    assert turn["stopping"] or turn["status"] == "stopped"


async def test_a_request_acts_only_while_its_sender_waits(routes: Routes, turns: Turns) -> None:
    past = {"not_after": await routes.time() - LONG}
    status, answer = await routes.post("messages", past, id="a", content="?")
    assert (status, await turns.read("c")) == (412, [])
    assert (await routes.post("messages", {"not_after": answer["time"] + LONG}, id="a", content="?"))[
        0
    ] == 202
    # A repeat is told that its message is stored.
    assert (await routes.post("messages", past, id="a", content="?"))[0] == 202
    assert (await routes.post("messages", past, id="b", content="?"))[0] == 412
    assert (await routes.post("stop", past, key="k"))[0] == 412
    assert [(it["id"], it["stopping"]) for it in await turns.read("c")] == [("a", False)]
    for wrong in (7, {}, {"seen": "?"}, {"not_after": -1}):
        assert (await routes.post("messages", wrong, content="?"))[0] == 400


@pytest.mark.parametrize("kind", ["seen", "not_after"])
async def test_a_server_that_freezes_after_its_check_revives_nothing(
    kind: str, turns: Turns, gate: Gate
) -> None:
    async def time() -> int:
        unmet: Any = (await turns._send("other", "?", None, ..., "queue", None, {"not_after": 1}))[1]
        return int(unmet["time"])

    async def repeat_elsewhere_and_delete() -> None:
        async def is_given_up() -> bool:
            return kind == "seen" or await time() > given_up_at + 1000

        await until(is_given_up)
        await turns.send("c", "secret", id="a")
        await turns.delete("c")

    if kind == "seen":
        await turns.send("c", "first")
    gate.before(rb"secret", repeat_elsewhere_and_delete)
    # On a busy machine the server's own check may come too late.
    while gate.unmet:
        given_up_at = await time() + 1000
        proviso = {kind: (await turns.read("c"))[0]["cursor"] if kind == "seen" else given_up_at}
        assert (await gate.turns._send("c", "secret", "a", ..., "queue", None, proviso))[1]
    assert await turns.read("c") == []


async def test_a_server_that_may_only_send_heeds_provisos(
    guarded: Cluster,  # noqa: F811
    clean_loop: None,
) -> None:
    async def send(proviso: object) -> Any:
        return (await Turns(web, "turns")._send("c", "?", None, ..., "queue", None, proviso))[1]

    async with client_of_turns(guarded, "ops --admin") as ops, client_of_turns(guarded, "web --send") as web:
        turns = await Turns.open(ops)
        assert await send({"not_after": (await send({"not_after": 1}))["time"] + LONG}) is None
        old = {"seen": (await turns.read("c"))[0]["cursor"]}
        assert await send(old) is None
        assert await statuses(turns) == ["queued"] * 2
        await turns.delete("c")
        await turns.send("c", "new")
        assert await send(old)
        assert await Turns(web, "turns")._link.ask("stop", conversation="c", proviso=old)
        assert [(it["content"], it["stopping"]) for it in await turns.read("c")] == [("new", False)]
