"""What a client remembers of conversations, against all that can make it wrong.

The model is that of the feed, but here each server also sends, reads and watches.
MEMORY_SEEDS=0-40 runs other seeds.
"""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import os
import re
import shutil
import subprocess
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import pytest
from cluster import PATIENCE, PROGRAM, Cluster, until
from test_turns_feed_model import NAMES, Node, World, answer, command, node, play  # noqa: F401
from turns_kit import background

import runnel
from runnel.turns import Turn, Turns

FIRST_SEED, _, END_SEED = os.environ.get("MEMORY_SEEDS", "100-104").partition("-")


def outline(turns: list[Any]) -> list[tuple[Any, ...]]:
    return [(it["id"], it["parent"], it["status"], it["text"], it["cursor"], it["ended_at"]) for it in turns]


class SharingWorld(World):
    def new_client(self, timeout: float) -> runnel.Client:
        token = command("token", "create", "both", "--admin", "--topic", "*")
        return runnel.Client(token=token, timeout=timeout)

    async def connect(self) -> None:
        # The id of each turn that a handler was given, and its history.
        self.histories: list[tuple[str, list[Any]]] = []
        self.servers = [Turns(self.new_client(3), "turns") for _ in range(2)]
        await super().connect()
        self.webs = [self.web, *self.servers]
        self.shown: dict[str, dict[str, Any]] = {name: {} for name in NAMES[::2]}
        self.watchers = [asyncio.create_task(self.watch(self.servers[0], name)) for name in self.shown]

    async def disconnect(self) -> None:
        for watcher in self.watchers:
            watcher.cancel()
        await asyncio.wait(self.watchers)
        await super().disconnect()
        for server in self.servers:
            await server._client.close()

    def begin_loop(self, index: int) -> asyncio.Task[None]:
        def note(turn: Turn) -> AsyncIterator[str]:
            self.histories.append((turn.id, turn.history))
            return answer(turn)

        async def serve(turns: Turns) -> None:
            await turns._client.admin.describe(timeout=PATIENCE)
            await turns.serve(note, flush_interval=0, history=2)

        return super().begin_loop(index) if index == 2 else asyncio.create_task(serve(self.servers[index]))

    async def watch(self, turns: Turns, name: str) -> None:
        while True:
            with contextlib.suppress(runnel.Error):
                async for event in turns.watch(name):
                    if event["type"] == "snapshot":
                        self.shown[name] = {it["id"]: it for it in event["turns"]}
                    elif event["type"] == "turn":
                        self.shown[name][event["turn"]["id"]] = event["turn"]
            await asyncio.sleep(0.05)

    async def step(self) -> None:
        self.web, name = self.random.choice(self.webs), self.random.choice(NAMES)
        if self.random.random() < 0.3:
            # A turn starts from memory only in a conversation that has nothing unfinished.
            self.call(lambda: self.empty_queue(name))
        await super().step()

    async def empty_queue(self, name: str) -> None:
        for turn in await self.read(name):
            if not turn["ended_at"]:
                await self.web.stop(name, turn["id"])

    async def settle(self) -> list[Any]:
        left = await super().settle()
        async with self.new_client(PATIENCE) as newcomer:
            for name in NAMES:
                stored = await Turns(newcomer, "turns").read(name)
                for turns in self.webs:
                    assert await turns.read(name, last=3) == stored[-3:]
                    assert await turns.read(name) == stored
                if name in self.shown:
                    await until(lambda: outline([*self.shown[name].values()]) == outline(stored))  # noqa: B023
        return left

    def check(self, left: list[Any]) -> dict[str, Any]:
        ended = super().check(left)
        trimmed = [it for it in self.ledger.events if it["type"] == "trimmed"]

        def place(event: Any) -> tuple[str, int, int]:
            return event["conversation"], event["life"], event["seq"]

        def is_trimmed(turn: Any) -> bool:
            return any(place(it)[:2] == place(turn)[:2] and it["seq"] >= turn["seq"] for it in trimmed)

        for id, history in self.histories:
            child = ended[id]
            for given in reversed(history):
                assert given["id"] == child["parent"]
                child = ended[given["id"]]
                assert (given["status"], given["ended_at"]) == (child["status"], child["ended_at"])
                assert place(child)[:2] == place(ended[id])[:2]
            assert len(history) == 2 or not child["parent"] or is_trimmed(ended[child["parent"]])
        started = sorted((it for it in ended.values() if it["started_at"]), key=place)
        for one, later in itertools.pairwise(started):
            assert place(one)[:2] != place(later)[:2] or one["ended_at"] <= later["started_at"]
        return ended


@pytest.mark.parametrize("seed", range(int(FIRST_SEED), int(END_SEED)))
async def test_clients_that_remember_agree_with_one_that_does_not(
    seed: int,
    node: Node,  # noqa: F811
    clean_loop: None,
) -> None:
    await play(SharingWorld(node, seed))


async def talk(turns: Turns, name: str, ids: str) -> list[str]:
    """Serves these turns alone, and gives their answers, which name the turns before them."""

    async def tell_history(turn: Turn) -> AsyncIterator[str]:
        yield "".join(it["id"] for it in turn.history)
        answers.append("".join(it["id"] for it in turn.history))

    async def is_idle() -> bool:
        return not (await turns._client.inspect(name, topic="turns")).groups["default"].unread

    answers: list[str] = []
    serving = asyncio.create_task(turns.serve(tell_history, stop=(stop := asyncio.Event())))
    for id in ids:
        # Only the worker is to use what this client remembers.
        await turns._client.send(name, f'{{"type":"message","id":"{id}","new":true}}', topic="turns")
        await until(is_idle)
    stop.set()
    await serving
    return answers


def salvage_from(cluster: Cluster, folder: Path, earlier_disk: Path) -> None:
    for number in (1, 2, 3):
        cluster.kill(number)
        shutil.rmtree(folder / f"node-{number}")
    earlier_disk.rename(folder / "node-1")
    for number in (1, 2, 3):
        cluster.start(number)


async def is_salvaged(cluster: Cluster) -> bool:
    def run(*flags: str) -> subprocess.CompletedProcess[str]:
        words = [PROGRAM, "cluster", "salvage", "--ignore-backups", *flags]
        return subprocess.run(words, env=cluster.environment(), capture_output=True, text=True)

    asked = await asyncio.to_thread(run)
    flag = re.search(r"--accept-data-loss \w+", asked.stdout + asked.stderr)
    return flag is not None and (await asyncio.to_thread(run, *flag[0].split())).returncode == 0


@pytest.mark.parametrize("change", ["deletion", "salvage"])
async def test_other_records_at_a_remembered_position_mislead_nobody(
    change: str, tmp_path: Path, clean_loop: None
) -> None:
    names = ["read", "send", "serve"]
    with Cluster(tmp_path, shards=2) as cluster:
        async with cluster.client() as client, cluster.client() as other:
            turns = await Turns.open(client)
            for name in names:
                await talk(turns, name, "a")
            await asyncio.to_thread(cluster.wait)
            cluster.kill(1)
            shutil.copytree(tmp_path / "node-1", tmp_path / "earlier")
            cluster.start(1)
            for name in names:
                assert await talk(turns, name, "b") == ["a"]
            if change == "salvage":
                salvage_from(cluster, tmp_path, tmp_path / "earlier")
                await until(lambda: is_salvaged(cluster))
            rival = await Turns.open(other)
            for name in names:
                if change == "deletion":
                    await rival.delete(name)
                await talk(rival, name, "x" if change == "salvage" else "ax")
                assert [it["id"] for it in await rival.read(name)] == ["a", "x"]
            # This comes first, since a worker loads anyway unless an inspect has lately told the time.
            assert [it["id"] for it in await turns.read("read")] == ["a", "x"]
            assert await talk(turns, "serve", "c") == ["ax"]
            with pytest.raises(runnel.Refused, match="no turn of the conversation"):
                await turns.send("send", "?", parent="b")
            await turns.send("send", "?", id="b")
            assert [it["id"] for it in await rival.read("send")] == ["a", "x", "b"]


async def test_a_server_gets_the_headers_that_an_earlier_token_did_not(node: Node, clean_loop: None) -> None:  # noqa: F811
    def token(flags: str) -> str:
        return command("token", "create", "app", *flags.split(), "--topic", "*").strip()

    async def tell_headers(turn: Turn) -> AsyncIterator[str]:
        yield turn.headers.get("tenant", "none")

    async def may_consume() -> bool:
        try:
            await client.send("probe", "?")
        except runnel.Error:
            return False
        return True

    async def is_answered() -> bool:
        return (await turns.read("c"))[0]["status"] == "completed"

    tokens = [token("--read --expires 8s")]
    async with runnel.Client(token=token("--admin"), timeout=PATIENCE) as ops, background() as spawn:
        await (turns := await Turns.open(ops)).send("c", "?", headers={"tenant": "ada"})
        async with runnel.Client(token=lambda: tokens[-1], timeout=PATIENCE) as client:
            await Turns(client, "turns").read("c")
            tokens.append(token("--read --send --consume"))
            await until(may_consume)
            spawn(Turns(client, "turns").serve(tell_headers))
            await until(is_answered)
        assert (await turns.read("c"))[0]["text"] == "ada"
