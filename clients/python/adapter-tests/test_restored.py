"""Turns name positions in their appends, so they must pass a restored conversation's generation."""

from __future__ import annotations

import asyncio
import os
import subprocess
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import pytest
from claude_writer import KEY
from conftest import answering, latest
from stored_node import ADDRESS, node

import runnel
from runnel.adapters.claude import RunnelSessionStore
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


async def test_a_running_session_does_not_go_on_from_a_batch_that_a_restore_has_taken_back(
    tmp_path: Path,
) -> None:
    def message(id: str, parent: str | None) -> Any:
        return {"type": "user", "uuid": id, "parentUuid": parent}

    program, archive, restored = os.environ["RUNNEL"], str(tmp_path / "archive"), tmp_path / "restored"
    async with node(tmp_path / "original") as client:
        store = RunnelSessionStore(client)
        await store.append(KEY, [message("1", None)])
        subprocess.run([program, "backup", "--to", archive, "--servers", ADDRESS], check=True)
        await store.append(KEY, [message("2", "1")])
    place = ["--address", ADDRESS, "--data", str(restored)]
    subprocess.run([program, "restore", "--as-copy", "--from", archive, *place], check=True)
    async with node(restored) as client:
        # A store outlasts a salvage, which takes batches back in the same way.
        store._client = client
        with pytest.raises(runnel.Refused, match="an earlier batch"):
            await store.append(KEY, [message("3", "2")])
        await store.append(KEY, [message("4", "1")])
        assert await store.load(KEY) == [message("1", None), message("4", "1")]
