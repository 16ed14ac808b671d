"""The Python code in docs/build/adapters.md, which needs the frameworks."""

from __future__ import annotations

import re
from pathlib import Path

from a2a_replica import CountingAgent, agent_card

import runnel

PAGE = Path(__file__).resolve().parents[3] / "docs/build/adapters.md"


async def test_the_code_runs(client: runnel.Client) -> None:
    names = {"client": client, "executor": CountingAgent(), "agent_card": agent_card("http://127.0.0.1/")}
    for block in re.findall(r"^```python\n(.*?)^```", PAGE.read_text(), re.M | re.S):
        exec(block, names)
    assert {"handler", "options"} <= set(names)
