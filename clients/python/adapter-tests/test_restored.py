"""Turns name positions in their appends, so they must pass a restored conversation's generation."""

from __future__ import annotations

import asyncio
import os
import subprocess
from collections.abc import AsyncIterator
from pathlib import Path

from conftest import answering, latest
from stored_node import ADDRESS, node

from runnel.turns import Turn, Turns


async def echo(turn: Turn) -> AsyncIterator[str]:
    yield str(turn.content)


async def talk(turns: Turns, *contents: str) -> None:
    async with answering(turns, echo):
        for content in contents:
            await turns.send("ada/chat", content)
            await latest(turns, "ada/chat", status="completed")


async def test_a_restored_conversation_is_answered_and_trimmed(tmp_path: Path) -> None:
    program, archive, restored = os.environ["RUNNEL"], str(tmp_path / "archive"), tmp_path / "restored"
    async with node(tmp_path / "original") as client:
        await talk(await Turns.open(client), "kept")
        subprocess.run([program, "backup", "--to", archive, "--servers", ADDRESS], check=True)
    place = ["--address", ADDRESS, "--data", str(restored)]
    subprocess.run([program, "restore", "--as-copy", "--from", archive, *place], check=True)
    async with node(restored) as client:
        turns = await Turns.open(client)
        await talk(turns, "second", "third", "fourth")
        await asyncio.sleep(0.1)
        assert await turns.trim("ada/chat", 0) == 4
        await turns.delete("ada/chat")
        assert await turns.list("ada/") == []
