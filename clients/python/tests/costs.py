"""Measures the CPU time that one load costs this process. `clients/costs` runs and describes the loads."""

from __future__ import annotations

import asyncio
import contextlib
import os
import sys
import time
from collections.abc import Iterator

import runnel

SECONDS = 4
TOKEN_BYTES = 100


def body(number: int, size: int = TOKEN_BYTES) -> bytes:
    return number.to_bytes(4, "little").ljust(size, b".")


@contextlib.contextmanager
def timed(count: int) -> Iterator[None]:
    began, cpu_before = time.monotonic(), time.process_time()
    yield
    micros = (time.process_time() - cpu_before) * 1e6 / count
    print(f"{micros:.2f} µs, {count / (time.monotonic() - began):.0f}/s")


async def read(hold: runnel.Hold, bodies: list[bytes], arrivals: list[float] | None = None) -> None:
    """Commits every token, and awaits the last commit."""
    expected, last = iter(bodies), bodies[-1]
    async for message in hold:
        assert message.body == next(expected), "a message is missing or out of order"
        if arrivals is not None:
            arrivals.append(time.monotonic())
        commit = hold.commit(message)
        if message.body == last:
            return await commit


class Run:
    def __init__(self, sender: runnel.Client, receiver: runnel.Client) -> None:
        self.sender, self.receiver = sender, receiver
        self.prefix = f"answer-{os.urandom(8).hex()}-"

    def channels(self, count: int) -> list[str]:
        return [f"{self.prefix}{number:016x}" for number in range(count)]

    async def sends(self, answers: int, per_s: int, writers: list[runnel.Writer] | None = None) -> None:
        channels, bodies = self.channels(answers), [body(number) for number in range(SECONDS * per_s)]
        holds = await asyncio.gather(*map(self.receiver.attach, channels))
        readers = asyncio.gather(*[read(hold, bodies) for hold in holds])
        with timed(total := answers * len(bodies)):
            began, sent = time.monotonic(), 0
            while sent < total:
                await asyncio.sleep(0.001)
                due = min(total, int((time.monotonic() - began) * per_s * answers))
                for token in range(sent, due):
                    if writers:
                        await writers[token % answers].write(bodies[token // answers])
                    else:
                        self.sender.send(channels[token % answers], bodies[token // answers])
                sent = due
            await readers

    async def writers(self, answers: int, per_s: int) -> None:
        writers = [self.sender.writer(channel) for channel in self.channels(answers)]
        await self.sends(answers, per_s, writers)
        await asyncio.gather(*[writer.flush() for writer in writers])

    async def tasks(self, answers: int, per_s: int) -> None:
        channels, bodies = self.channels(answers), [body(number) for number in range(SECONDS * per_s)]
        holds = await asyncio.gather(*map(self.receiver.attach, channels))
        began = time.monotonic() + 0.1
        starts = [began + answer / answers / per_s for answer in range(answers)]
        arrivals: list[list[float]] = [[] for _ in holds]

        async def answer(channel: str, start: float) -> None:
            async with self.sender.writer(channel) as writer:
                for number, chunk in enumerate(bodies):
                    await asyncio.sleep(start + number / per_s - time.monotonic())
                    await writer.write(chunk)

        with timed(answers * len(bodies)):
            await asyncio.gather(
                *map(answer, channels, starts), *map(read, holds, [bodies] * answers, arrivals)
            )
        waits = sorted(
            arrival - start - number / per_s
            for start, times in zip(starts, arrivals, strict=True)
            for number, arrival in enumerate(times)
        )
        print(f"p99 {1e3 * waits[len(waits) * 99 // 100]:.0f} ms")

    async def bulk(self, count: int, size: int) -> None:
        writer, chunk = self.sender.writer(self.prefix), body(0, size)
        with timed(count):
            for _ in range(count):
                await writer.write(chunk)
            assert (await writer.flush()).seq == count

    async def replay(self, count: int, size: int) -> None:
        bodies, step = [body(number, size) for number in range(count)], max(100_000 // size, 1)
        for first in range(0, count, step):
            await self.sender.append(self.prefix, bodies[first : first + step])
        with timed(count):
            expected = iter(bodies)
            async for message in self.receiver.replay(self.prefix):
                assert message.body == next(expected), "a message is missing or out of order"
            assert next(expected, None) is None

    async def pool(self, count: int, room: int) -> None:
        await asyncio.gather(*[self.sender.send(channel, body(0)) for channel in self.channels(count)])
        left, job = count, body(0)

        async def handle(loan: runnel.Loan) -> None:
            nonlocal left
            message = await loan.next()
            assert message.body == job
            await loan.commit(message)
            if (left := left - 1) == 0:
                pool.close()

        with timed(count):
            pool = self.receiver.join(prefix=self.prefix, concurrency=room)
            await pool.run(handle)


async def main(load: str, count: str, amount: str) -> None:
    async with runnel.Client(timeout=60) as sender, runnel.Client(timeout=60) as receiver:
        await getattr(Run(sender, receiver), load)(int(count), int(amount))


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
