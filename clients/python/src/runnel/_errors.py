"""How a call ends when it is not ok, and how a hold does."""

from __future__ import annotations

from ._appended import Appended
from .wire import runnel_pb2 as pb
from .wire.codes import Code

# The causes that are found outside the core, whose errors bring their own words.
_EXPLANATIONS = {
    Code.CLOSED: "the client has been closed",
    Code.CLIENT_COPIED: "the client has been copied, by a fork or a snapshot; make one in each process",
    Code.HOLD_LOST: "the hold has ended; attach again if the channel is still yours",
}


class Error(Exception):
    """Has a stable `code` for programs, and a `message` for people."""

    # The `id` of the engine whose call has ended with it.
    _origin: int | None = None
    # With EARLIER_SEND_REFUSED: the code with which the earlier send failed.
    _caused_by: Code | None = None

    def __init__(self, code: Code, message: str = "") -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message or _EXPLANATIONS.get(code, "")

    def __str__(self) -> str:
        return f"{self.message} ({self.code.name})"


class Refused(Error):
    """The call certainly had no effect, and never will."""

    retry_after: float | None = None
    """In how many seconds the call is worth making again, if that is known."""


class ConditionFailed(Refused):
    """An append stored nothing, because one of its conditions was not met. The `code` says which.

    `appended` has the channel's last position and the producer's state, as the broker found them.
    """

    def __init__(self, code: Code, message: str, appended: Appended) -> None:
        super().__init__(code, message)
        # Copying and pickling call the constructor with these.
        self.args = (code, message, appended)
        self.appended = appended


class Unknown(Error):
    """The call may have taken effect, or may yet, though not after a later call on the same channel."""


class HoldLost(Error):
    """The hold is over, most often because a newer attach has taken the channel: `Code.DISPLACED`."""


class EndOfChannel(Error):
    """The channel is closed, and the hold has had all of it. The hold is not lost, and can still commit."""

    def __init__(self, code: Code = Code.CHANNEL_CLOSED, message: str = "") -> None:
        super().__init__(code, message or "the channel is closed, and has no more messages")


def refusal(error: pb.Error) -> Refused:
    """A node's error. A code that is newer than this library reads as `UNSPECIFIED`."""
    try:
        refused = Refused(Code(error.code), error.message)
    except ValueError:
        refused = Refused(Code.UNSPECIFIED, error.message)
    if error.HasField("retry_after"):
        refused.retry_after = error.retry_after / 1000
    if error.HasField("caused_by"):
        refused._caused_by = Code(error.caused_by)
    return refused
