"""Input is either sent as it was given or refused, and every refusal raises."""

from __future__ import annotations

import ast
import math
import pickle
import re
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any

import pytest
from cluster import until
from stage import failure

import runnel
from runnel import Code, ConditionFailed, Position, Producer, Refused, Verdict

BAD_REQUEST = (Refused, Code.BAD_REQUEST)


async def test_an_unmet_condition_raises(client: runnel.Client) -> None:
    first = await client.append("fenced", "a", producer=Producer("me", 2, 0), order="5", content_type="a/b")
    conditions: dict[Code, dict[str, Any]] = {
        Code.STALE_EPOCH: {"producer": Producer("me", 1, 0)},
        Code.GAP: {"producer": Producer("me", 2, 2)},
        Code.EPOCH_BEGUN_LATE: {"producer": Producer("me", 3, 1)},
        Code.OUT_OF_ORDER: {"order": "5"},
        Code.OTHER_FORM: {"content_type": "c/d"},
        Code.WRONG_POSITION: {"expected_last": Position()},
        Code.CHANNEL_EXISTS: {"mode": "new", "content_type": "a/b"},
    }
    for code, condition in conditions.items():
        with pytest.raises(ConditionFailed) as raised:
            await client.append("fenced", "x", **condition)
        error = pickle.loads(pickle.dumps(raised.value))
        assert (error.code, error.appended.end) == (code, first.end)
    assert (await client.append("fenced", "a", producer=Producer("me", 2, 0))).verdict == Verdict.REPEATED
    assert (await client.append("fenced", mode="new", content_type="a/b")).verdict == Verdict.EXISTS
    await client.append("fenced", "b", expected_last=first.end, close=True)
    assert await failure(client.append("fenced", "x")) == (ConditionFailed, Code.CHANNEL_CLOSED)
    assert [message.text async for message in client.replay("fenced")] == ["a", "b"]


async def test_a_message_that_would_be_changed_is_refused(client: runnel.Client) -> None:
    untyped: Any = client
    for messages in (
        {"role": "user", "text": "hi"},
        {"a", "b"},
        [{"role": "user"}],
        [("a", "")],
        None,
        "\ud83d",
    ):
        assert await failure(untyped.append("unchanged", messages)) == BAD_REQUEST, messages
    for headers in (["id"], {"trace": None}, {"n": 1}, {1: "n"}, {"\ud83d": ""}, None):
        assert await failure(untyped.send("unchanged", "x", headers=headers)) == BAD_REQUEST, headers
    for option in ({"expected_last": None}, {"expected_last": "1-1"}, {"close": "false"}, {"order": 5}):
        assert await failure(untyped.append("unchanged", "x", **option)) == BAD_REQUEST, option
    assert not (await client.inspect("unchanged")).exists

    await untyped.append("unchanged", bytearray())
    await untyped.append("unchanged", memoryview(b"ab"))
    assert [message.body async for message in client.replay("unchanged")] == [b"", b"ab"]


@pytest.mark.parametrize("duration", [-1, math.nan, timedelta(seconds=-1), True, "5"])
async def test_a_bad_duration_is_refused(client: runnel.Client, duration: Any) -> None:
    async with client.attach("timed") as hold:
        calls: list[Any] = [
            client.send("timed", "x", timeout=duration),
            client.append("timed", "x", expires=duration),
            client.suspend("timed", duration),
            hold.suspend(duration),
            client.lease("timed", duration),
            client.follow("timed", wait=duration),
            client.follow("timed", wait=5, timeout=duration),
            client.admin.set_topic("default", idle=duration),
        ]
        assert [await failure(call) for call in calls] == [BAD_REQUEST] * len(calls)
    with pytest.raises(Refused):
        client.join(deadline=duration)
    with pytest.raises(Refused):
        runnel.Client(timeout=duration)


async def test_an_argument_that_would_be_clamped_or_ignored_is_refused(client: runnel.Client) -> None:
    untyped: Any = client
    await client.send("exact", "x")
    lease: Any = await client.lease("exact")
    calls = [
        untyped.lease("exact", 3601),
        untyped.follow("exact", wait=31),
        untyped.read("exact", limit=0),
        untyped.read("exact", datetime(2020, 1, 1)),
        untyped.suspend("exact", datetime(2020, 1, 1)),
        untyped.delete("exact", force="false"),
        untyped.admin.set_topic("default", add_groups={"audit": False}),
        anext(untyped.channels(group="default")),
        lease.follow("end"),
        lease.commit(Position(1, -1)),
    ]
    assert [await failure(call) for call in calls] == [BAD_REQUEST] * len(calls)
    assert len((await client.read("exact", datetime(1960, 1, 1, tzinfo=timezone.utc))).messages) == 1
    options: list[dict[str, Any]] = [{"tls": ""}, {"max_queued_calls": math.nan}, {"window": 1.5}]
    for option in options:
        with pytest.raises(Refused):
            runnel.Client(**option)


async def test_an_empty_list_of_groups_means_no_groups(client: runnel.Client) -> None:
    await client.admin.create_topic("ungrouped", groups=[])
    await client.admin.create_topic("grouped")
    groups = {topic.name: [group.name for group in topic.groups] for topic in await client.admin.topics()}
    assert (groups["ungrouped"], groups["grouped"]) == ([], ["default"])


async def test_the_answer_in_the_readme_expires(client: runnel.Client) -> None:
    readme = (Path(__file__).parent.parent / "README.md").read_text()
    (block,) = [it for it in re.findall(r"```python\n(.*?)```", readme, re.DOTALL) if "expires=3600" in it]
    source = block.replace("expires=3600", "expires=5").replace("answer-1", "brief-answer")
    await eval(compile(source, "<block>", "exec", flags=ast.PyCF_ALLOW_TOP_LEVEL_AWAIT), {"client": client})

    async def is_gone() -> bool:
        return not any(
            [(await client.inspect("brief-answer", topic=it)).exists for it in ("default", "streams")]
        )

    await until(is_gone)
