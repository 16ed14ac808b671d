"""Conversations in which the application writes only the function that answers one message.

Start with `Turns.open`, or with `runnel.turns.fastapi.router`. docs/turns.md is the guide, and describes
the records and events, which the TypeScript client shares.
"""

from ._transcript import Event, Status, TurnState
from ._turns import Busy, Turns, WhenBusy
from ._worker import Handler, Postpone, Turn

__all__ = ["Busy", "Event", "Handler", "Postpone", "Status", "Turn", "TurnState", "Turns", "WhenBusy"]
