"""Tails, which the broker pushes to, and writers' flush intervals."""

from __future__ import annotations

import asyncio

import pytest
from cluster import PATIENCE

import runnel
from runnel import Refused


async def test_a_reader_that_stops_is_given_one_window_and_then_loses_nothing(client: runnel.Client) -> None:
    await client.send("stopped-tail", "first")
    tail = client.tail("stopped-tail")
    assert (await anext(tail)).text == "first"
    async with client.writer("stopped-tail") as writer:
        for number in range(100):
            await writer.write(bytes([number]) * 100_000)
    await client.close_channel("stopped-tail")
    [tailing] = client._engine.tails.values()
    assert len(tailing.messages) <= 11
    assert [message.body[0] async for message in tail] == list(range(100))


async def test_a_tail_that_is_dropped_or_closed_is_forgotten(client: runnel.Client) -> None:
    await client.send("dropped-tail", "a")
    async for _ in client.tail("dropped-tail"):
        assert len(client._engine.tails) == 1
        break
    assert not client._engine.tails
    await client.send("dropped-tail", "b")


async def test_a_tail_can_be_read_in_another_thread_s_loop(client: runnel.Client) -> None:
    async def read() -> list[str]:
        return [message.text async for message in client.tail("foreign-tail", await_creation=True)]

    reading = asyncio.create_task(asyncio.to_thread(lambda: asyncio.run(read())))
    for text in "abc":
        await client.send("foreign-tail", text)
    await client.close_channel("foreign-tail")
    assert await asyncio.wait_for(reading, PATIENCE) == ["a", "b", "c"]


async def test_closing_the_client_ends_a_tail_that_waits(client: runnel.Client) -> None:
    await client.send("orphaned-tail", "a")
    tail = client.tail("orphaned-tail")
    await anext(tail)
    waiting = asyncio.ensure_future(anext(tail))
    await asyncio.sleep(0.05)
    await client.close()
    with pytest.raises(Refused, match="CLOSED"):
        await asyncio.wait_for(waiting, PATIENCE)


async def test_a_writer_with_a_flush_interval_needs_no_flush(client: runnel.Client) -> None:
    with pytest.raises(Refused, match="in seconds"):
        client.writer("gathered", flush_interval=100)
    writer, tail = client.writer("gathered", flush_interval=0.2), client.tail("gathered", await_creation=True)
    for text in "abc":
        await writer.write(text)
        assert (await asyncio.wait_for(anext(tail), PATIENCE)).text == text
