"""Gives a reply only to the interrupt that it answers.

LangGraph's adapter resumes with a bare value, which whatever interrupt comes next will take. So a resume that
is made again after a crash would approve what nobody has been asked about (journal 3723).
"""

from __future__ import annotations

import contextlib
import copy
import dataclasses
import itertools
import re
import socket
from collections.abc import AsyncGenerator, Collection
from typing import Any

from ag_ui.core import BaseEvent

from ..turns import Postpone, Turn


def addressing(agent: Any, waiting: Collection[str]) -> Any:
    """A `LangGraphAgent` for `prepare_stream`. `waiting` has the interrupts that still lack their replies."""

    def get_stream_kwargs(input: Any, **options: Any) -> Any:
        return agent.get_stream_kwargs(input=_addressed(input, waiting), **options)

    twin = copy.copy(agent)
    twin.get_stream_kwargs = get_stream_kwargs
    return twin


def _addressed(command: Any, waiting: Collection[str]) -> Any:
    """With None the graph goes on from where it is."""
    match getattr(command, "resume", None):
        case None:
            return command
        case {"__agui_resume_map__": dict(entries)}:
            replies = {id: _value_of(id, entry) for id, entry in entries.items()}
        case dict(replies) if replies and all(re.fullmatch("[0-9a-f]{32}", str(id)) for id in replies):
            pass
        case reply if len(waiting) <= 1:
            replies = dict.fromkeys(waiting, reply)
        case _:
            # LangGraph refuses one value for several interrupts.
            return command
    replies = {id: reply for id, reply in replies.items() if id in waiting}
    return dataclasses.replace(command, resume=replies) if replies else None


def _value_of(id: str, entry: Any) -> Any:
    """What the adapter would give this interrupt if it were the only one."""
    is_resolved = entry["status"] == "resolved"
    return entry["payload"] if is_resolved else {"__agui_cancelled__": True, "interrupt_id": id}


async def at_most_once(
    turn: Turn, step: str, events: AsyncGenerator[BaseEvent, None]
) -> AsyncGenerator[BaseEvent, None]:
    """Makes the resume of a graph in another process. One that has surely not arrived does not count."""
    name = next(it for n in itertools.count(1) if f"{(it := f'{step}-sent-{n}')}-in-vain" not in turn.steps)
    if name in turn.steps:
        raise RuntimeError(
            "a graph in another process was cut short after a reply, and would take a repeat for the reply "
            "to its next interrupt; run its LangGraphAgent in this one, where it can be taken over"
        )
    await turn.step(name, lambda: None)
    has_begun = False
    try:
        async with contextlib.aclosing(events):
            async for event in events:
                has_begun = True
                yield event
    except Exception as error:
        if not has_begun and _is_in_vain(error):
            await turn.step(f"{name}-in-vain", lambda: None)
        raise


def _is_in_vain(error: BaseException) -> bool:
    """After a timeout, a reset or a proxy's 504 the graph may have run, although no event has come."""
    status = getattr(getattr(error, "response", error), "status_code", None)
    if isinstance(error, (ConnectionRefusedError, socket.gaierror)) or status in (429, 503):
        return True
    cause = error.__cause__ or error.__context__
    causes = getattr(error, "exceptions", [cause] if cause else [])
    return all(map(_is_in_vain, causes)) if causes else isinstance(error, Postpone)
