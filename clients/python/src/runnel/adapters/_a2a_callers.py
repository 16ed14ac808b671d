"""Answers an A2A caller whose message the cluster has not taken within the client's timeout.

The round runs in the background, and waits through any outage, since an error would leave its task without an
end. So the caller is told that the outcome is unknown, and the round goes on as after a lost connection.
"""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import sys
from collections.abc import Callable, Iterator

from a2a.server.context import ServerCallContext

from .._errors import Unknown
from ..wire.codes import Code

# In the `state` of a call that sends a message: its key among the callers.
_CALLER = "runnel.caller"
# For each caller of whose round nothing has been saved yet, what ends its wait.
_callers: dict[int, Callable[[], None]] = {}
_keys = itertools.count()


@contextlib.contextmanager
def awaiting_round(context: ServerCallContext) -> Iterator[None]:
    """The block is cancelled, and raises `Unknown`, if the store reports the round as overdue."""
    task, is_overdue = asyncio.current_task(), False
    assert task

    def end_wait() -> None:
        nonlocal is_overdue
        if _callers.pop(key, None):
            is_overdue = task.cancel()

    context.state[_CALLER] = key = next(_keys)
    _callers[key] = end_wait
    try:
        yield
    except asyncio.CancelledError:
        if not is_overdue or (sys.version_info >= (3, 11) and task.uncancel()):
            raise
        raise Unknown(Code.DEADLINE, "the message is not stored yet, and its task may still run") from None
    finally:
        _callers.pop(key, None)


@contextlib.contextmanager
def reporting_delay(context: ServerCallContext, seconds: float) -> Iterator[None]:
    """For a load or a save that may wait without a limit."""
    end_wait = _callers.get(context.state.get(_CALLER, -1))
    timer = end_wait and asyncio.get_running_loop().call_later(seconds, end_wait)
    try:
        yield
    finally:
        if timer:
            timer.cancel()


def note_saved(context: ServerCallContext) -> None:
    """From now on the caller waits for the agent, which may take any time."""
    _callers.pop(context.state.get(_CALLER, -1), None)
