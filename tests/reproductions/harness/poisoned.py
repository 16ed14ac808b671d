"""Servers of turns that are restarted, one message that kills whichever takes it, and innocent turns beside that.

Run as a program, this file is one such server.
"""

import asyncio
import logging
import os
import random
import subprocess
import sys
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass

import runnel
from runnel.turns import Turn, Turns

WORD_SECONDS = 0.5


@dataclass(frozen=True)
class Scene:
    servers: int
    # The poison message kills its server after a random time between these two.
    fuse: tuple[float, float]
    # So many turns are running when it comes, and each answer takes so many seconds.
    running: int
    answer_seconds: float
    # Whether a short turn also begins every second.
    has_arrivals: bool = False


@dataclass(frozen=True)
class Result:
    deaths: int
    poison_status: str
    # By how many seconds the unluckiest innocent turn ended later than its answer takes.
    longest_delay: float


async def answer(turn: Turn) -> AsyncIterator[str]:
    if "fuse" in turn.content:
        await asyncio.sleep(random.uniform(*turn.content["fuse"]))
        os._exit(139)
    began, done = time.monotonic(), len(turn.resume())
    for word in range(1, round(turn.content["seconds"] / WORD_SECONDS) - done + 1):
        await asyncio.sleep(began + word * WORD_SECONDS - time.monotonic())
        yield "w"


async def serve(servers: str, topic: str) -> None:
    logging.disable(logging.CRITICAL)
    async with runnel.Client(servers) as client:
        await (await Turns.open(client, topic)).serve(answer)


async def play(client: runnel.Client, servers: str, topic: str, scene: Scene, seconds: float) -> Result:
    """An innocent turn that has not ended after so many seconds counts as ending then."""
    turns, deaths = await Turns.open(client, topic), 0

    async def supervise() -> None:
        nonlocal deaths
        while True:
            process = subprocess.Popen([sys.executable, __file__, servers, topic])
            try:
                while process.poll() is None:
                    await asyncio.sleep(0.1)
            finally:
                process.kill()
            deaths += 1

    async def status(name: str) -> str:
        return (await turns.read(name))[0]["status"]

    async def delay(name: str, length: float, after: float = 0) -> float:
        await asyncio.sleep(after)
        began = time.monotonic()
        await turns.send(name, {"seconds": length})
        await asyncio.sleep(length)
        while await status(name) != "completed" and time.monotonic() < end:
            await asyncio.sleep(1)
        return time.monotonic() - began - length

    supervisors = [asyncio.create_task(supervise()) for _ in range(scene.servers)]
    end = time.monotonic() + seconds
    await delay("first", WORD_SECONDS)
    innocents = [delay(f"running-{n}", scene.answer_seconds) for n in range(scene.running)]
    innocents += [delay(f"new-{n}", 2, after=n) for n in range(90 if scene.has_arrivals else 0)]
    delays = asyncio.gather(*innocents)
    await asyncio.sleep(2)
    await turns.send("poison", {"fuse": scene.fuse})
    longest = max(await delays)
    while await status("poison") == "running" and time.monotonic() < end:
        await asyncio.sleep(1)
    for supervisor in supervisors:
        supervisor.cancel()
    return Result(deaths, await status("poison"), round(longest, 1))


if __name__ == "__main__":
    asyncio.run(serve(*sys.argv[1:]))
