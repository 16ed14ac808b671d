"""Several tasks of one client pipeline every kind of call, and each answer must fit the calls' order."""

from __future__ import annotations

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator, Awaitable
from dataclasses import dataclass, field
from typing import Any

import pytest

import runnel
from runnel import Code, Position, Refused

TASKS, ROUNDS = 4, 12
WRITES = ["send"] * 8 + ["append", "unmet append"]
OTHERS = ["delete", "suspend", "resume", "read", "replay", "inspect", "follow", "follow of the end", "tail"]


@dataclass
class Made:
    task: int
    round: int
    channel: str
    kind: str
    body: str
    pending: Any
    outcome: Any = None


@dataclass
class Channel:
    """What a channel is after some of the calls."""

    bodies: list[str] = field(default_factory=list)
    end: Position | None = None
    is_suspended: bool = False


def make(client: runnel.Client, kind: str, channel: str, body: str) -> Any:
    calls: dict[str, Any] = {
        "send": lambda: client.send(channel, body),
        "append": lambda: client.append(channel, body),
        "unmet append": lambda: client.append(channel, body, expected_last=Position(1, 2**40)),
        "delete": lambda: client.delete(channel, force=True),
        "suspend": lambda: client.suspend(channel, 3600),
        "resume": lambda: client.resume(channel),
        "read": lambda: client.read(channel),
        "replay": lambda: client.replay(channel),
        "inspect": lambda: client.inspect(channel),
        "follow": lambda: client.follow(channel, wait=30),
        "follow of the end": lambda: client.follow(channel, "end"),
        "tail": lambda: client.tail(channel),
    }
    return calls[kind]()


async def outcome_of(call: Made) -> Any:
    pending: Awaitable[Any] | AsyncIterator[runnel.Message] = call.pending
    try:
        if not isinstance(pending, AsyncIterator):
            return await pending
        return [(await anext(pending)).text] if call.kind == "tail" else [it.text async for it in pending]
    except Refused as error:
        return error.code


def check_query(call: Made, channel: Channel) -> None:
    got = call.outcome
    if call.kind == "inspect":
        assert got.last == channel.end
        assert bool(got.groups["default"].paused.suspended_until_ms) == channel.is_suspended
    elif not channel.bodies:
        assert got == Code.NO_SUCH_CHANNEL
    elif call.kind == "follow of the end":
        assert (got.after, got.messages) == (channel.end, [])
    elif call.kind in ("read", "follow"):
        assert [message.text for message in got.messages] == channel.bodies
    else:
        assert got == (channel.bodies[:1] if call.kind == "tail" else channel.bodies)


@pytest.mark.parametrize("seed", range(4))
async def test_each_answer_fits_the_order_of_the_calls(client: runnel.Client, seed: int) -> None:
    calls: list[Made] = []
    channels = {f"order-{seed}-{number}": Channel() for number in range(2)}

    async def work(task: int) -> None:
        draw = random.Random(f"{seed} {task}")
        for round in range(ROUNDS):
            own = []
            for _ in range(draw.choice([1, 20])):
                name, kind, body = draw.choice([*channels]), draw.choice(WRITES + OTHERS), str(len(calls))
                own.append(Made(task, round, name, kind, body, make(client, kind, name, body)))
                calls.append(own[-1])
                if draw.random() < 0.5:
                    await asyncio.sleep(draw.choice([0, 0.002]))
            for call in own:
                call.outcome = await outcome_of(call)

    await asyncio.gather(*map(work, range(TASKS)))
    refused = set()
    for call in calls:
        channel, has_failed = channels[call.channel], isinstance(call.outcome, Code)
        if call.kind in WRITES:
            # A task looks at its outcomes only at the end of a round.
            sender = (call.task, call.round, call.channel)
            assert has_failed or sender not in refused, f"{call} is stored behind a refused send"
            if has_failed:
                refused.add(sender)
            else:
                channel.bodies.append(call.body)
                channel.end = call.outcome if call.kind == "send" else call.outcome.end
        elif call.kind in ("delete", "suspend", "resume"):
            if not has_failed:
                channel.is_suspended = call.kind == "suspend"
                if call.kind == "delete":
                    channel.bodies, channel.end = [], None
        else:
            check_query(call, channel)
    assert refused and any(it.kind in WRITES and not isinstance(it.outcome, Code) for it in calls)
    for name in channels:
        with contextlib.suppress(Refused):
            await client.delete(name, force=True)
