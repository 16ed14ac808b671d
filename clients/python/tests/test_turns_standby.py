"""The loss of a region, with a standby 70 ms away. The follower runs in the lost region, and dies with it.

It prints how long before the loss the oldest turn had ended that the standby lacks. That is a matter of
speed, so only STANDBY_LAG=5 asserts it, in seconds. STANDBY_USERS and STANDBY_TURNS set the load.
"""

from __future__ import annotations

import asyncio
import contextlib
import json
import os
import signal
import subprocess
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

from cluster import PATIENCE, PROGRAM, Cluster, child, found_cluster, free_ports, until
from proxy import proxy
from test_turns_export import ends, shown
from test_turns_feed import is_consumed
from turns_kit import background

import runnel
from runnel.turns import Turn, Turns

ONE_WAY = 0.035
USERS, TURNS = int(os.environ.get("STANDBY_USERS", "20")), int(os.environ.get("STANDBY_TURNS", "15"))


@contextlib.asynccontextmanager
async def distant_node(folder: Path) -> AsyncIterator[str]:
    own, advertised = free_ports(2)
    async with proxy([f"127.0.0.1:{own}"], advertised, ONE_WAY) as address:
        serve = f"serve --listen 127.0.0.1:{own} --advertise {address} --shards 6 --data".split()
        async with child(PROGRAM, *serve, folder, stderr=subprocess.DEVNULL):
            await asyncio.to_thread(found_cluster, address)
            yield address


async def count_history(turn: Turn) -> AsyncIterator[str]:
    await asyncio.sleep(0.2)
    yield f"{len(turn.history)} " + "word " * 300


async def test_conversations_go_on_in_the_standby(tmp_path: Path, clean_loop: None) -> None:
    finished: dict[str, list[Any]] = {f"user{number}/chat": [] for number in range(USERS)}

    async def chat(turns: Turns, name: str) -> None:
        await turns.send(name, "?")
        async for event in turns.watch(name, last=1):
            for turn in [event["turn"]] if event["type"] == "turn" else event.get("turns", []):
                if turn["ended_at"]:
                    finished[name].append({**turn, "cursor": None})
                    await turns.send(name, "?")

    async with distant_node(tmp_path / "standby") as address:
        with Cluster(tmp_path) as first:
            async with first.client() as client, contextlib.AsyncExitStack() as stack:
                # A close would wait for its calls to the lost cluster.
                stack.callback(client.abort)
                spawn = await stack.enter_async_context(background())
                await (turns := await Turns.open(client)).subscribe("standby")
                words = f"turns export --follow standby -- {PROGRAM} turns import --servers {address}".split()
                follower = subprocess.Popen(
                    [PROGRAM, *words], env=first.environment(), start_new_session=True
                )
                try:
                    spawn(turns.serve(count_history, concurrency=USERS + 2))
                    for name in ("ada/kept", "ada/deleted"):
                        await ends(turns, name, "?")
                    await until(lambda: is_consumed(client, "turns", "standby"))
                    followed = await shown(turns, "ada/kept")
                    await turns.delete("ada/deleted")
                    await until(lambda: is_consumed(client, "turns", "standby"))
                    for name in finished:
                        spawn(chat(turns, name))
                    for count in range(1, TURNS + 1):
                        await until(lambda: min(map(len, finished.values())) >= count)  # noqa: B023
                finally:
                    os.killpg(follower.pid, signal.SIGKILL)
                    lost_at = time.time()
                    follower.wait()
                for number in (1, 2, 3):
                    first.signal(number, signal.SIGKILL)
                finished = json.loads(json.dumps({**finished, "ada/kept": followed}))

        async with runnel.Client([address], timeout=PATIENCE) as client, background() as spawn:
            spawn((standby := await Turns.open(client)).serve(count_history))
            assert [it["name"] for it in await standby.list("ada/")] == ["ada/kept"]
            assert await shown(standby, "ada/kept") == finished["ada/kept"]

            async def go_on(name: str) -> float:
                """Gives the end of the oldest turn that is missing."""
                await ends(standby, name, "?")
                *kept, new = await shown(standby, name)
                assert kept[: len(finished[name])] == finished[name][: len(kept)]
                assert new["text"].split()[0] == str(len(kept))
                return min((it["ended_at"] / 1000 for it in finished[name][len(kept) :]), default=lost_at)

            lag = lost_at - min(await asyncio.gather(*map(go_on, finished)))
    print(f"{sum(map(len, finished.values()))} turns; the oldest that is lost had ended {lag:.2f} s before")
    assert lag <= float(os.environ.get("STANDBY_LAG", "inf"))
