"""Conversations in which the application writes only the function that answers one message.

Start with `Turns.open`, or with `runnel.turns.fastapi.router`. docs/build/turns.md is the guide. The rules
are in `crates/turns`, which the TypeScript client runs too.
"""

from ._attempt import Fail, Handler, Postpone, Turn
from ._feed import Ended, FeedEvent, Removed, Sink
from ._states import Event, History, Listed, Part, Status, TurnState
from ._transfer import Imported
from ._turns import Busy, NotWaiting, Turns, WhenBusy

__all__ = [
    "Busy",
    "Ended",
    "Event",
    "Fail",
    "FeedEvent",
    "Handler",
    "History",
    "Imported",
    "Listed",
    "NotWaiting",
    "Part",
    "Postpone",
    "Removed",
    "Sink",
    "Status",
    "Turn",
    "TurnState",
    "Turns",
    "WhenBusy",
]
