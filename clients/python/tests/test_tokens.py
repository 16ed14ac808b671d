"""Access tokens against real nodes, over TLS."""

from __future__ import annotations

import asyncio
import contextlib
import math
import ssl
import subprocess
from collections.abc import AsyncIterator, Iterator
from functools import partial
from pathlib import Path

import aiohttp
import pytest
from cluster import PATIENCE, PROGRAM, Cluster, free_ports, until
from turns_kit import background, echo, statuses

import runnel
from runnel import Code
from runnel.turns import Part, Turn, Turns

# Long enough to connect on a busy machine.
SHORT = "5s"


def command(words: str) -> str:
    return subprocess.run([PROGRAM, *words.split()], check=True, stdout=subprocess.PIPE, text=True).stdout


@pytest.fixture
def guarded(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Cluster]:
    monkeypatch.chdir(tmp_path)
    command("certs create 127.0.0.1 --dir certs")
    command("token add-key")
    # For the nodes and `runnel cluster wait`. The client reads neither.
    monkeypatch.setenv("RUNNEL_TLS", "certs/127.0.0.1")
    monkeypatch.setenv("RUNNEL_TOKEN_KEYS", "token-keys.json")
    with Cluster(tmp_path) as cluster:
        monkeypatch.setenv("RUNNEL_TLS_CA", "certs/ca.pem")
        yield cluster


async def test_a_hold_outlasts_its_token_only_with_a_provider(guarded: Cluster, clean_loop: None) -> None:
    asked = 0

    async def provide() -> str:
        nonlocal asked
        if (asked := asked + 1) == 2:
            raise OSError("the issuer is down")
        return await asyncio.to_thread(
            command, f"token create alice --send --consume --prefix a/ --expires {SHORT}"
        )

    async with runnel.Client(guarded.servers, token=provide, timeout=PATIENCE) as client:
        hold = await client.attach("a/1")
        fixed = command(f"token create bob --consume --expires {SHORT}")
        async with runnel.Client(guarded.servers, token=fixed, timeout=PATIENCE) as stale:
            with pytest.raises(runnel.HoldLost) as lost:
                await asyncio.wait_for(anext(aiter(await stale.attach("b"))), PATIENCE)
            assert lost.value.code == Code.TOKEN_EXPIRED
            with pytest.raises(runnel.Refused, match="TOKEN_EXPIRED"):
                await stale.inspect("b")
        for name in ("a/1", "a/2"):
            await client.send(name, "later")
        message = await anext(aiter(hold))
        await hold.commit(message.position)
        assert [channel.name async for channel in client.channels("a/", unread=True)] == ["a/2"]
        with pytest.raises(runnel.Refused, match="FORBIDDEN"):
            await client.send("b", "")

    # Their timeouts are longer than the test waits.
    for token, words in [("", "UNAUTHENTICATED"), (fixed, "TOKEN_EXPIRED"), (Path("absent"), "absent")]:
        with pytest.raises(runnel.Refused, match=words):
            await asyncio.wait_for(runnel.Client(guarded.servers, token=token, timeout=3600), PATIENCE)  # type: ignore[arg-type]
    Path("ops").write_text(command("token create ops --admin --topic *"), encoding="utf-8-sig")
    assert (await runnel.node_status(guarded.servers[0], token=Path("ops"))).node == 1
    with pytest.raises(runnel.Refused, match="FORBIDDEN"):
        await runnel.node_status(guarded.servers[0], token=provide)


async def test_a_token_to_read_watches_a_conversation_from_before_its_first_message(
    guarded: Cluster, clean_loop: None
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        yield turn.content
        await asyncio.Event().wait()

    def connect(flags: str) -> runnel.Client:
        return runnel.Client(guarded.servers, token=command(f"token create {flags}"), timeout=PATIENCE)

    async with connect("server --admin --topic *") as server:
        turns = await Turns.open(server)
        async with connect("ada --read --topic turns --topic turns.output --prefix ada/") as browser:
            watcher = await Turns.open(browser)
            async with contextlib.aclosing(watcher.watch("ada/1")) as events:
                assert await anext(events) == {"type": "snapshot", "turns": []}
                assert await anext(events) == {"type": "heartbeat"}
                assert not (await server.inspect("ada/1", topic="turns")).exists
                serving = asyncio.create_task(turns.serve(answer))
                await turns.send("ada/1", "hello", id="a")
                async for event in events:
                    if event["type"] == "text":
                        break
                assert event == {"type": "text", "id": "a", "text": "hello"}
            for call in (watcher.send("ada/1", "more"), watcher.stop("ada/1"), watcher.read("bob/1")):
                with pytest.raises(runnel.Refused, match="FORBIDDEN"):
                    await call
        serving.cancel()
        await asyncio.wait([serving])


async def test_a_token_that_cannot_read_stops_the_right_turns_and_ends_their_parking(
    guarded: Cluster, clean_loop: None
) -> None:
    def connect(flags: str) -> runnel.Client:
        token = command(f"token create {flags} --topic turns --topic turns.output")
        return runnel.Client(guarded.servers, token=token, timeout=PATIENCE)

    async with connect("ops --admin --send --consume") as ops, connect("ada --send") as ada:
        turns = await Turns.open(ops, max_attempts=1)
        blind = Turns(ada, "turns")
        for id in "abcd":
            await blind.send("c", "?", id=id)
        await ops.skip("c", (await ops.read("c", topic="turns")).messages[0], topic="turns")
        await ops.send("c", '{"type": "start", "id": "b", "epoch": 0, "text": ""}', topic="turns")
        async with ops.attach("c", topic="turns") as hold:
            await hold.next()
            await hold.fail()
        for id in "da":
            await blind.stop("c", id)
        assert await statuses(turns) == ["failed", "parked", "queued", "stopped"]
        for _ in range(2):
            await blind.stop("c")
        assert await statuses(turns) == ["failed", "running", "stopped", "stopped"]


async def test_topics_that_are_not_marked_for_turns_are_opened_only_with_admin(
    guarded: Cluster, clean_loop: None, caplog: pytest.LogCaptureFixture
) -> None:
    def connect(flags: str) -> runnel.Client:
        token = command(f"token create {flags} --topic turns --topic turns.output")
        return runnel.Client(guarded.servers, token=token, timeout=PATIENCE)

    async with connect("ops --admin") as ops:
        for topic in ("turns", "turns.output"):
            await ops.admin.create_topic(topic, history=float("inf"))
        async with connect("ada --read") as reader, connect("agent --send --consume") as agent:
            for client in (reader, agent):
                with pytest.raises(runnel.Refused, match="--holds-turns true"):
                    await Turns.open(client)
                assert not any(topic.holds_turns for topic in await ops.admin.topics())
            await Turns.open(ops)
            assert sum(topic.holds_turns for topic in await ops.admin.topics()) == 2
            for client in (reader, agent):
                await Turns.open(client)
    assert "could not mark" not in caplog.text


def client_of_turns(cluster: Cluster, flags: str, timeout: float = PATIENCE) -> runnel.Client:
    token = command(f"token create {flags} --topic turns --topic turns.output")
    return runnel.Client(cluster.servers, token=token, timeout=timeout)


async def completed(turns: Turns, name: str, count: int = 1) -> None:
    async def has_come() -> bool:
        return await statuses(turns, name) == count * ["completed"]

    await until(has_come)


@pytest.mark.parametrize(
    "unflagged_steps", [[], ['{"type":"step","result":"secret"}', '{"result": "secret", "type": "step"}']]
)
async def test_only_a_token_with_consume_reads_steps_and_headers(
    unflagged_steps: list[str], guarded: Cluster, clean_loop: None, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        await turn.step("look up", lambda: "secret result")
        yield "No."

    async def reads(flags: str) -> AsyncIterator[str]:
        async with client_of_turns(guarded, flags) as client:
            assert (await Turns(client, "turns").read("ada/1"))[0]["text"] == "No."
            yield repr((await client.read("ada/1", topic="turns")).messages)
            yield repr((await client.follow("ada/1", topic="turns")).messages)
        token = command(f"token create {flags} --topic turns").strip()
        async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {token}"}) as http:
            for query in ("", "&live=long-poll", "&format=messages", "&format=messages&live=long-poll"):
                url = f"https://{address}/v1/topics/turns/ada/1?offset=-1{query}"
                async with http.get(url, ssl=ssl.create_default_context(cafile="certs/ca.pem")) as response:
                    yield await response.text()

    async def check() -> None:
        seen = [text async for text in reads("ada --read --prefix ada/")]
        # Only a topic that holds turns hides the headers of other messages.
        secret = "secret" if unflagged_steps else "secret result"
        assert not [text for text in seen if "No." not in text or secret in text]
        seen = [text async for text in reads("auditor --consume --group audit")]
        assert all("secret result" in text for text in seen) and "secret header" in seen[0]

    def restart() -> None:
        for node in (1, 2, 3):
            guarded.kill(node)
            with monkeypatch.context() as patch:
                if node == 1:
                    patch.setenv("RUNNEL_HTTP", address)
                guarded.start(node)
        guarded.wait()

    address = f"127.0.0.1:{free_ports(1)[0]}"
    restart()
    async with client_of_turns(guarded, "ops --admin") as ops, background() as spawn:
        spawn((turns := await Turns.open(ops)).serve(answer))
        await turns.send("ada/1", "Refund it", headers={"key": "secret header"})
        await completed(turns, "ada/1")
        # An earlier release stored its steps without the flag, and a copy may be spelled in any way.
        for step in unflagged_steps:
            await ops.send("ada/1", step, topic="turns")
        if not unflagged_steps:
            await ops.admin.set_topic("turns", holds_turns=False)
    await check()
    # The records now come from the disk.
    restart()
    await check()


async def test_only_a_token_with_consume_reads_an_earlier_release_s_events(
    guarded: Cluster, clean_loop: None
) -> None:
    """34fe1255 wrote these records. Their AG-UI events repeat a tool's result."""

    async def answer(_: Turn) -> AsyncIterator[Part]:
        yield new_part

    new_part: Part = {"type": "ag_ui", "event": {"type": "CUSTOM", "name": "progress", "value": 1}}
    records = (Path(__file__).parents[1] / "adapter-tests/stored/34fe1255-events.jsonl").read_text()
    async with client_of_turns(guarded, "ops --admin") as ops, client_of_turns(guarded, "ada --read") as ada:
        turns = await Turns.open(ops)
        for record in records.splitlines():
            for topic in ("turns", "turns.output"):
                await ops.send("c", record, topic=topic)
        async with background() as spawn:
            spawn(turns.serve(answer))
            await turns.send("c", "four")
            await completed(turns, "c", 4)
        for topic in ("turns", "turns.output"):
            for client, is_shown in ((ops, True), (ada, False)):
                for page in (await client.read("c", topic=topic), await client.follow("c", topic=topic)):
                    events = [it.text for it in page.messages if "ag_ui" in it.text]
                    assert len(events) >= 3 and ("card 4111" in str(events)) == is_shown
        read = await Turns(ada, "turns").read("c")
    assert [(turn["text"], len(turn["parts"])) for turn in read[:3]] == [("one", 3), ("two", 5), ("three", 3)]
    assert read[3]["parts"] == [new_part]


@pytest.mark.parametrize("header", ["runnel-private", "Runnel-Private"])
async def test_all_readers_agree_on_a_conversation_with_a_private_message(
    header: str, guarded: Cluster, clean_loop: None
) -> None:
    async with client_of_turns(guarded, "ops --admin") as ops, client_of_turns(guarded, "ada --read") as ada:
        turns, flag = await Turns.open(ops), {header: ""}
        await turns.send("c", "?", id="a")
        with pytest.raises(runnel.Refused, match="BAD_REQUEST"):
            await turns.send("c", "?", headers=flag)
        await ops.send("c", '{"type":"message","id":"b"}', topic="turns", headers=flag)
        assert await statuses(turns) == await statuses(Turns(ada, "turns")) == ["queued"]
        assert (await ada.read("c", topic="turns")).messages[-1].body == b'{"type":"step"}'


async def test_a_tail_is_pushed_nothing_private_also_once_its_topic_has_come_to_hold_turns(
    guarded: Cluster, clean_loop: None
) -> None:
    async with client_of_turns(guarded, "ops --admin") as ops, client_of_turns(guarded, "ada --read") as ada:
        await ops.admin.create_topic("turns", history=math.inf)
        await ops.send("c", "open", topic="turns")
        tail = ada.tail("c", topic="turns")
        assert (await anext(tail)).body == b"open"
        pushed = asyncio.ensure_future(anext(tail))
        await ops.send("c", "secret", topic="turns", headers={"runnel-private": ""})
        assert (await pushed).body == b""
        await Turns.open(ops)
        await ops.send("c", '{"type":"step","result":"secret"}', topic="turns")
        assert (await anext(tail)).body == b'{"type":"step"}'


async def test_a_quota_delays_a_turn_s_records_and_repeats_nothing(
    guarded: Cluster, clean_loop: None
) -> None:
    runs: list[int] = []

    async def answer(turn: Turn) -> AsyncIterator[str]:
        for number in range(12):
            await turn.step(str(number), partial(runs.append, number))
            yield f"{number} "

    async with (
        client_of_turns(guarded, "ops --admin") as ops,
        client_of_turns(guarded, "agent --send --consume --quota-messages-per-second 5") as agent,
        background() as spawn,
    ):
        await (turns := await Turns.open(ops)).send("c", "?")
        await agent.admin.describe()
        spawn((await Turns.open(agent)).serve(answer, deadline=PATIENCE))
        await completed(turns, "c")
        assert ((await turns.read("c"))[0]["attempt"], runs) == (1, list(range(12)))


async def test_a_sender_without_consume_is_listed_and_can_rename(guarded: Cluster, clean_loop: None) -> None:
    async def is_listed() -> bool:
        return [it["title"] for it in await turns.list("ada/")] == ["first", "Renamed"]

    async with (
        client_of_turns(guarded, "ops --admin") as ops,
        client_of_turns(guarded, "web --send --read") as web,
        background() as spawn,
    ):
        spawn((turns := await Turns.open(ops)).serve(echo))
        for leaf, count in (("first", 1), ("second", 1), ("first", 2)):
            await Turns(web, "turns").send(f"ada/{leaf}", leaf)
            await completed(turns, f"ada/{leaf}", count)
        await Turns(web, "turns").rename("ada/second", "Renamed")
        await until(is_listed)


async def test_a_stop_reaches_a_handler_whose_step_waits_for_a_quota(
    guarded: Cluster, clean_loop: None
) -> None:
    has_result, is_cancelled = asyncio.Event(), asyncio.Event()

    async def answer(turn: Turn) -> AsyncIterator[str]:
        try:
            await turn.step("fill", fill_quota)
            yield "stored"
        finally:
            is_cancelled.set()

    async def fill_quota() -> str:
        with pytest.raises(runnel.Refused, match="QUOTA_EXCEEDED"):
            for _ in range(1000):
                await agent.send("c", "x" * 10_000, topic="turns")
        has_result.set()
        return "x" * 10_000

    async with (
        client_of_turns(guarded, "ops --admin") as ops,
        client_of_turns(guarded, "agent --send --consume --quota-stored-bytes 50KiB") as agent,
        background() as spawn,
    ):
        await (turns := await Turns.open(ops)).send("c", "?")
        await agent.admin.describe()
        spawn((await Turns.open(agent)).serve(answer, deadline=PATIENCE))
        await until(has_result.is_set)
        await turns.stop("c")
        await until(is_cancelled.is_set)


@pytest.mark.xfail(strict=True, reason="a step waits for as long as its record is refused")
async def test_a_step_that_a_quota_keeps_out_ends_by_its_deadline(guarded: Cluster, clean_loop: None) -> None:
    has_result, is_refused = asyncio.Event(), asyncio.Event()

    async def answer(turn: Turn) -> AsyncIterator[str]:
        try:
            yield await turn.step("fill", fill_quota)
        except runnel.Refused as error:
            if error.code == Code.QUOTA_EXCEEDED:
                is_refused.set()

    async def fill_quota() -> str:
        with pytest.raises(runnel.Refused, match="QUOTA_EXCEEDED"):
            for _ in range(1000):
                await agent.send("c", "x" * 10_000, topic="turns")
        has_result.set()
        return "x" * 10_000

    async with (
        client_of_turns(guarded, "ops --admin") as ops,
        client_of_turns(guarded, "agent --send --consume --quota-stored-bytes 50KiB", 5) as agent,
        background() as spawn,
    ):
        await (await Turns.open(ops)).send("c", "?")
        await agent.admin.describe()
        spawn((await Turns.open(agent)).serve(answer, deadline=PATIENCE))
        await until(has_result.is_set)
        await asyncio.wait_for(is_refused.wait(), 7)


async def test_a_step_that_is_too_large_for_a_quota_raises(guarded: Cluster, clean_loop: None) -> None:
    async def answer(turn: Turn) -> AsyncIterator[str]:
        with pytest.raises(runnel.Refused, match="MESSAGE_TOO_LARGE"):
            await turn.step("tool", lambda: "x" * 600_000)
        yield await turn.step("tool", lambda: "less")

    async with (
        client_of_turns(guarded, "ops --admin") as ops,
        client_of_turns(guarded, "agent --send --consume --quota-bytes-per-second 8KiB") as agent,
        background() as spawn,
    ):
        await (turns := await Turns.open(ops)).send("c", "?")
        await agent.admin.describe()
        spawn((await Turns.open(agent)).serve(answer, deadline=PATIENCE))
        await completed(turns, "c")
        assert [(it["attempt"], it["text"]) for it in await turns.read("c")] == [(1, "less")]


async def test_a_record_that_is_too_large_for_a_quota_is_split(guarded: Cluster, clean_loop: None) -> None:
    async def answer(_: Turn) -> AsyncIterator[str]:
        yield "x" * 300_000

    async def has_text() -> bool:
        [turn] = await turns.read("c")
        assert turn["attempt"] <= 1
        return bool(turn["text"])

    async with (
        client_of_turns(guarded, "ops --admin") as ops,
        client_of_turns(guarded, "agent --send --consume --quota-bytes-per-second 4KiB") as agent,
        background() as spawn,
    ):
        await (turns := await Turns.open(ops)).send("c", "?")
        await agent.admin.describe()
        spawn((await Turns.open(agent)).serve(answer, deadline=PATIENCE))
        await until(has_text)
