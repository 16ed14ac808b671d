"""Reads the turns of a branch that lie beyond a handler's `history`."""

from __future__ import annotations

import contextlib
from typing import Any

from ..turns import Turn, TurnState
from ..turns._states import decode


async def beyond_history(turn: Turn) -> list[TurnState]:
    """Latest first, with their steps' results. It reads the whole conversation, if there are any."""
    parent = turn.history[0].get("parent") if turn.history else turn._parent
    if parent is None or turn._attempt is None:
        return []
    lines: dict[str, Any] = {}
    pieces = turn._attempt._link.watch("export", conversation=turn.conversation, prefix="", start="")
    async with contextlib.aclosing(pieces):
        async for piece in pieces:
            lines |= {it["id"]: it for it in map(decode, piece.decode().split("\n")[:-1])}
    branch = []
    # A parent that is missing has been trimmed.
    while line := lines.pop(parent, None):
        if line.get("lacks_results"):
            raise PermissionError("the server's token may not read the results of earlier turns' steps")
        line.setdefault("parts", [{"type": "text", "text": line.get("text", "")}])
        for part in line["parts"]:
            if "result_step" in part:
                part["result"] = line.get("results", {}).get(part["result_step"])
        branch.append(line)
        parent = line["parent"]
    return branch
