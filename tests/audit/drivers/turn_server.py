"""Answers turns through the Python library, as auditor/agents.py expects. It uses only what docs/build/turns.md describes."""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "clients/python/src"))
import runnel
from runnel.turns import Turns


async def answer(turn):
    written = len(turn.resume().split()) if turn.content["resumes"] else 0
    for word in range(written, turn.content["words"]):
        await asyncio.sleep(0.05)
        yield f"{len(turn.history)}.{word} "


async def main():
    async with runnel.Client(sys.argv[1]) as client:
        await (await Turns.open(client)).serve(answer)


asyncio.run(main())
