"""What earlier releases have stored opens whole, and goes on. `stored_node.py` has recorded it."""

from __future__ import annotations

import json
import os
import subprocess
import time
from pathlib import Path

import pytest
from conftest import answering, latest
from model_server import StandIn
from stored_node import handler_for, node, read_all

from runnel.turns import Turns


@pytest.fixture(params=["a6452b6b", "34fe1255", "388f9cfb", "38686322"])
def stored(request: pytest.FixtureRequest, tmp_path: Path) -> Path:
    archive = Path(__file__).parent / "stored" / f"{request.param}.tar.xz"
    subprocess.run(["tar", "--no-same-owner", "-xf", archive], cwd=tmp_path, check=True)
    return tmp_path


async def test_conversations_lists_sessions_and_tasks_open_whole(stored: Path, model: StandIn) -> None:
    model.script, calls = [["Done."]], []
    async with node(stored / "data") as client:
        read, recorded = await read_all(client), json.loads((stored / "read.json").read_text())
        # The time for which the folder lay unused puts off each timeout, and nothing else has changed.
        waiting = [turn for turns in recorded["turns"].values() for turn in turns if turn["until"]]
        gap = read["turns"]["ada/steps"][0]["until"] - recorded["turns"]["ada/steps"][0]["until"]
        assert 0 < gap <= time.time() * 1000 - max(turn["started_at"] for turn in waiting)
        for turn in waiting:
            turn["until"] += gap
        assert read == recorded
        turns = await Turns.open(client)
        async with answering(turns, handler_for(os.environ["OPENAI_BASE_URL"], calls)):
            for leaf, id, text in (
                ("steps", "ask", "order 7 True ada"),
                ("openai", "openai", "Let me see. Done."),
                ("ag-ui", "ag-ui", "Drafted. Published."),
            ):
                await turns.reply(f"ada/{leaf}", id, True)
                await latest(turns, f"ada/{leaf}", status="completed", text=text)
            for leaf in ("edits", "trimmed", "renamed", "long"):
                await turns.send(f"ada/{leaf}", "new")
                await turns.send(f"ada/{leaf}", "a repeat", id="0" if leaf == "long" else "first")
                await latest(turns, f"ada/{leaf}", status="completed", text="é new")
        assert calls == ["refund", "resumed run"]
