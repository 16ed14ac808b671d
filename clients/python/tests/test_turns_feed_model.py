"""The feed against a model, under a seeded mix of all that can happen to a conversation.

A seed fixes the actions, but not their timing. FEED_SEEDS=100-140 runs others.
"""

from __future__ import annotations

import asyncio
import contextlib
import copy
import json
import os
import random
import subprocess
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import pytest
from cluster import PATIENCE, PROGRAM, found_cluster, free_ports, until
from turns_kit import background

import runnel
from runnel.turns import Busy, Fail, FeedEvent, NotWaiting, Postpone, Turn, Turns

FIRST_SEED, _, END_SEED = os.environ.get("FEED_SEEDS", "0-4").partition("-")
STEPS = 400
NAMES = ["ada/1", "ada/2", "ada/3", "bob/1", "loose"]
PLANS = ["answer"] * 6 + ["fail", "postpone", "wait", "hang"]
SHARED_FIELDS = ("parent", "status", "attempt", "usage", "created_at", "started_at", "ended_at")


def command(*words: str | Path) -> str:
    return subprocess.check_output([PROGRAM, *words], text=True, timeout=PATIENCE)


class Node:
    """A cluster of one node, with tokens, since only those have quotas."""

    def __init__(self) -> None:
        self.address, self._data = f"127.0.0.1:{free_ports(1)[0]}", "first"

    def start(self) -> None:
        serve = [PROGRAM, "serve", "--listen", self.address, "--shards", "3", "--data", self._data]
        with open("node.log", "ab") as log:
            self._process = subprocess.Popen(serve, stderr=log)

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()

    def back_up(self) -> None:
        self._id = json.loads(command("backup", "--json", "--to", "archive", self._data))["cluster"]

    def restore(self) -> None:
        self._data = "restored"
        command(
            *f"restore --replace {self._id} --from archive --data restored --address {self.address}".split()
        )


@pytest.fixture
def node(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Node]:
    monkeypatch.chdir(tmp_path)
    command("certs", "create", "127.0.0.1", "--dir", "certs")
    command("token", "add-key")
    monkeypatch.setenv("RUNNEL_TLS", "certs/127.0.0.1")
    monkeypatch.setenv("RUNNEL_TOKEN_KEYS", "token-keys.json")
    (node := Node()).start()
    try:
        found_cluster(node.address)
        monkeypatch.setenv("RUNNEL_TLS_CA", "certs/ca.pem")
        monkeypatch.setenv("RUNNEL_SERVERS", node.address)
        yield node
    finally:
        node.kill()


async def answer(turn: Turn) -> AsyncIterator[str]:
    """An attempt that completes adds its message's `tokens`."""
    if "model" not in turn.steps:
        await turn.step("model", lambda: turn.add_usage(calls=1))
    yield "secret"
    await asyncio.sleep(turn.content["seconds"])
    match turn.content["plan"]:
        case "fail":
            raise Fail("secret")
        case "postpone" if turn.attempt == 1:
            raise Postpone(0.05)
        case "wait":
            await turn.wait("approval", "secret")
        case "hang":
            await asyncio.Event().wait()
    turn.add_usage(tokens=turn.content["tokens"])


@dataclass
class Ledger:
    """What users and the sink have seen. A restore takes it back with the cluster."""

    # The tokens of each message that may have been stored, and the ids of those that surely were.
    sent: dict[str, int] = field(default_factory=dict)
    accepted: set[str] = field(default_factory=set)
    # Each turn as it was last read.
    seen: dict[str, Any] = field(default_factory=dict)
    events: list[Any] = field(default_factory=list)
    # An expiry has no event.
    expired: set[str] = field(default_factory=set)


class World:
    def __init__(self, node: Node, seed: int) -> None:
        self.node, self.random, self.ledger = node, random.Random(seed), Ledger()
        self.calls: list[asyncio.Task[None]] = []
        self.is_sink_down = self.is_limited = False
        self.number = 0

    async def connect(self) -> None:
        def client(flags: str, timeout: float) -> runnel.Client:
            return runnel.Client(token=command("token", "create", *flags.split()), timeout=timeout)

        topics = "--topic turns --topic turns.output --topic turns.feed"
        self.clients = [client("ops --admin --topic *", PATIENCE), client(f"web --admin {topics}", 3)]
        self.clients += [client(f"server --send --consume {topics}", 3) for _ in range(2)]
        self.clients += [client("sink --consume --topic turns.feed", 3)]
        self.ops = await Turns.open(self.clients[0])
        await self.ops.subscribe("billing")
        for each in self.clients:
            await each.admin.describe(timeout=PATIENCE)
        self.web = Turns(self.clients[1], "turns")
        self.loops = [self.begin_loop(index) for index in range(3)]

    def begin_loop(self, index: int) -> asyncio.Task[None]:
        turns = Turns(self.clients[2 + index], "turns")
        if index == 2:
            return asyncio.create_task(turns.consume("billing", self.store, linger=0.02))
        return asyncio.create_task(turns.serve(answer, flush_interval=0, history=2))

    async def end_loop(self, index: int) -> None:
        self.loops[index].cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await self.loops[index]

    async def disconnect(self) -> None:
        await self.finish_calls()
        for index in range(3):
            await self.end_loop(index)
        for client in self.clients:
            await client.close()

    async def finish_calls(self) -> None:
        await asyncio.gather(*self.calls)

    async def store(self, events: list[FeedEvent]) -> None:
        if self.is_sink_down:
            raise OSError("the sink is down")
        self.ledger.events += events
        await asyncio.sleep(0.01)

    def call(self, work: Callable[[], Awaitable[object]]) -> None:
        """Calls overlap, and any may be refused or end as unknown."""

        async def attempt() -> None:
            with contextlib.suppress(Busy, NotWaiting, runnel.Error):
                await work()

        self.calls.append(asyncio.create_task(attempt()))

    async def read(self, name: str, turns: Turns | None = None) -> list[Any]:
        read = await (turns or self.web).read(name)
        for turn in read:
            if not self.ledger.seen.get(turn["id"], turn)["ended_at"] or turn["id"] not in self.ledger.seen:
                self.ledger.seen[turn["id"]] = turn
        return read

    def send(self, name: str, is_edit: bool) -> None:
        self.number += 1
        id, plan, tokens = f"t{self.number}", self.random.choice(PLANS), self.random.randrange(1, 1000)
        content = {"plan": plan, "tokens": tokens, "seconds": self.random.random() / 50, "text": "secret"}
        interrupts = self.random.random() < 0.25

        async def work() -> None:
            parent = next((it["parent"] for it in (await self.read(name))[-1:]), None) if is_edit else ...
            self.ledger.sent[id] = tokens
            await self.web.send(
                name, content, id=id, parent=parent, when_busy="interrupt" if interrupts else "queue"
            )
            self.ledger.accepted.add(id)

        self.call(work)

    async def steer(self, name: str, action: str) -> None:
        if not (unfinished := [it for it in await self.read(name) if not it["ended_at"]]):
            return
        if action == "reply":
            await self.web.reply(name, unfinished[0]["id"], "secret", name="approval")
        elif action == "skip":
            generation, life, seq = map(int, unfinished[0]["cursor"].split("-"))
            await self.clients[1].skip(name, runnel.Position(life, seq), generation=generation, topic="turns")
        else:
            await self.web.stop(name, unfinished[-1 if action == "stop the last" else 0]["id"])

    async def limit(self, is_on: bool) -> None:
        topic, setting, value = self.random.choice(
            [
                ("turns.feed", "quota_messages_per_second", 5),
                ("turns.feed", "max_message_bytes", 10),
                ("turns", "quota_stored_bytes", 20_000),
                ("turns", "max_unread_messages", 5),
            ]
        )
        admin: Any = self.clients[0].admin
        if is_on:
            await admin.set_topic(topic, **{setting: value})
        else:
            await admin.set_topic("turns.feed", quota_messages_per_second=0, max_message_bytes=1 << 20)
            await admin.set_topic("turns", quota_stored_bytes=0, max_unread_messages=0)
        self.is_limited = is_on

    async def expire(self) -> None:
        await self.finish_calls()
        await self.clients[0].admin.set_topic("turns", idle=0.3)
        await asyncio.sleep(1)
        await self.clients[0].admin.set_topic("turns", idle=3600)
        left = {turn["id"] for name in NAMES for turn in await self.read(name, self.ops)}
        self.ledger.expired |= self.ledger.sent.keys() - left

    async def step(self) -> None:
        weights = {
            "send": 100,
            "edit": 15,
            "stop": 30,
            "stop the last": 10,
            "reply": 15,
            "skip": 10,
            "read": 30,
        }
        weights |= {"trim": 15, "delete": 12, "delete all": 3, "takeover": 20, "sink": 6}
        weights |= {"limit": 12 if self.is_limited else 3, "crash": 1, "erase": 1}
        [action], name = self.random.choices(list(weights), list(weights.values())), self.random.choice(NAMES)
        match action:
            case "send" | "edit":
                self.send(name, action == "edit")
            case "read":
                self.call(lambda: self.read(name))
            case "trim":
                self.call(lambda: self.web.trim(name, 0.05))
            case "delete":
                self.call(lambda: self.web.delete(name))
            case "delete all":
                self.call(lambda: self.web.delete_all("ada/"))
            case "takeover":
                await self.end_loop(index := self.random.randrange(3))
                self.loops[index] = self.begin_loop(index)
            case "sink":
                self.is_sink_down = not self.is_sink_down
            case "limit":
                await self.limit(not self.is_limited)
            case "crash":
                self.node.kill()
                self.node.start()
                await self.clients[0].admin.describe()
            case "erase":
                await asyncio.to_thread(command, "cluster", "erase", "--ignore-backups")
            case _:
                self.call(lambda: self.steer(name, action))
        await asyncio.sleep(self.random.random() / 40)

    async def settle(self) -> list[Any]:
        """Ends every turn, waits until the sink has all events, and gives the turns that are left."""

        async def is_quiet() -> bool:
            for name in NAMES:
                await self.ops.stop(name)
            for topic, prefix in (("turns", ""), ("turns.output", ".feed-"), ("turns.feed", "")):
                group = "billing" if topic == "turns.feed" else "default"
                unread = self.clients[0].channels(prefix=prefix, topic=topic, group=group, unread=True)
                if [it async for it in unread]:
                    return False
            return True

        self.is_sink_down = False
        await self.limit(False)
        await self.finish_calls()
        await until(is_quiet)
        return [turn for name in NAMES for turn in await self.read(name, self.ops)]

    def check(self, left: list[Any]) -> dict[str, Any]:
        """Gives the turns' events by their ids."""
        ledger, by_key = self.ledger, {event["key"]: event for event in self.ledger.events}
        assert [it for it in ledger.events if it != by_key[it["key"]]] == [], "repeats differ"
        assert "secret" not in json.dumps(ledger.events)
        ended = {it["id"]: it for it in by_key.values() if it["type"] == "ended"}
        assert len(ended) == sum(it["type"] == "ended" for it in by_key.values()), "a turn has two keys"
        assert ledger.accepted | ledger.seen.keys() <= ended.keys() <= ledger.sent.keys()
        for id, event in ended.items():
            if event["status"] == "completed":
                assert event["usage"]["calls"] >= 1 and event["usage"]["tokens"] % ledger.sent[id] == 0
            if (turn := ledger.seen.get(id)) and turn["ended_at"]:
                assert {it: event[it] for it in SHARED_FIELDS} == {it: turn[it] for it in SHARED_FIELDS}
            elif turn:
                assert all(event["usage"][name] >= amount for name, amount in turn["usage"].items())

        def is_removed(turn: Any) -> bool:
            same = (turn["conversation"], turn["life"])
            removals = (it for it in by_key.values() if it["type"] != "ended")
            return any(
                (it["conversation"], it["life"]) == same and it["seq"] >= turn["seq"] for it in removals
            )

        indexed, readable = {id for id, it in ended.items() if not is_removed(it)}, {it["id"] for it in left}
        assert indexed - readable <= ledger.expired
        assert not readable - indexed
        return ended


@pytest.mark.parametrize("seed", range(int(FIRST_SEED), int(END_SEED)))
async def test_the_feed_agrees_with_what_users_saw(seed: int, node: Node, clean_loop: None) -> None:
    await play(World(node, seed))


async def play(world: World) -> None:
    node, began = world.node, time.monotonic()
    await world.connect()
    try:
        for number in range(STEPS):
            await world.step()
            if number == STEPS // 4:
                await world.expire()
            if number == STEPS // 2:
                await world.finish_calls()
                node.kill()
                await asyncio.sleep(0.1)
                backed_up = copy.deepcopy(world.ledger)
                node.back_up()
                node.start()
            if number == STEPS * 3 // 4:
                undone = world.check(await world.settle())
                await world.disconnect()
                node.kill()
                node.restore()
                node.start()
                world.ledger = backed_up
                await world.connect()
        ended = world.check(await world.settle())
    finally:
        await world.disconnect()
    assert all(ended[id]["key"] == undone[id]["key"] for id in ended.keys() & undone.keys())
    assert len({it["key"] for it in [*ended.values(), *undone.values()]}) == len(ended.keys() | undone.keys())
    print(len(ended), "turns,", len(world.ledger.events), "events,", round(time.monotonic() - began), "s")


async def test_a_token_without_a_grant_on_the_feed_loses_no_event(node: Node, clean_loop: None) -> None:
    """Each token has what the feed's page names, but for the first server's."""

    def client(flags: str) -> runnel.Client:
        return runnel.Client(token=command("token", "create", *flags.split()), timeout=PATIENCE)

    async def is_answered() -> bool:
        return (await turns.read("c"))[0]["status"] == "completed"

    events: list[FeedEvent] = []
    topics = "--topic turns --topic turns.output"
    async with (
        client("ops --admin --topic *") as ops,
        client("owner --admin --topic turns.feed") as owner,
        client(f"old --admin {topics}") as old,
        client(f"new --send --consume {topics} --topic turns.feed") as new,
        client("sink --consume --topic turns.feed") as sink,
        background() as spawn,
    ):
        turns = await Turns.open(ops)
        await turns.subscribe("billing")
        await Turns(owner, "turns").subscribe("search")
        for each in (old, new, sink):
            await each.admin.describe()
        serving = spawn(Turns(old, "turns").serve(answer))
        await turns.send("c", {"plan": "answer", "tokens": 1, "seconds": 0})
        await until(is_answered)
        with pytest.raises(runnel.Refused, match="takes no event"):
            await Turns(old, "turns").delete("c")
        serving.cancel()
        spawn(Turns(new, "turns").serve(answer))
        spawn((await Turns.open(sink)).consume("search", events.extend, linger=0))
        await until(lambda: events)
    assert events[0]["type"] == "ended"
