"""Postpones a turn whose model's rate limit has outlasted the retries of the model's own client."""

from __future__ import annotations

import contextlib
import random
import re
import time
from email.utils import parsedate_to_datetime

from ..turns import Fail, Postpone, Turn
from ..turns._attempt import log
from ._model_errors import causes_of, headers_of, status_of

# All in seconds.
_FIRST_DELAY, _LONGEST_OWN_DELAY = 2, 60
_SHORTEST_ASKED_DELAY, _LONGEST_ASKED_DELAY = 1, 3600
# A turn fails after so many postponements without a step between them. Its own delays add up to 16 minutes.
MAX_POSTPONEMENTS = 20
# Each postponement is a step whose name begins so.
_STEP = "rate-limit-"
# AG-UI passes on only an error's text. Pydantic AI's begins so, as do OpenAI's and Anthropic's.
_TEXT_OF_A_429 = re.compile(r"(status_code|Error code): 429\b")
# Providers also answer 429 to an account without credit, and to a request beyond a whole minute's allowance.
_INCURABLE = re.compile(r"insufficient_quota|Request too large")


class ReportedError(RuntimeError):
    """An agent's `RUN_ERROR`."""

    def __init__(self, code: str | None, message: str) -> None:
        super().__init__(f"the agent has failed: {message}")
        self.status_code = 429 if code == "429" or _TEXT_OF_A_429.match(message) else None


def is_limit(error: BaseException) -> bool:
    return any(status_of(it) == 429 for it in causes_of(error))


async def postpone_if_limited(error: BaseException, turn: Turn) -> None:
    """Raises `Postpone` for a 429, for as long as its `Retry-After` says, or `Fail` if waiting is in vain."""
    if not (limits := [it for it in causes_of(error) if status_of(it) == 429]):
        return
    curable = [it for it in limits if not any(_INCURABLE.search(str(each)) for each in causes_of(it))]
    prefix = f"{_STEP}{sum(not it.startswith(_STEP) for it in turn.steps)}-"
    count = 1 + sum(it.startswith(prefix) for it in turn.steps)
    if not curable or count > MAX_POSTPONEMENTS:
        log.error("a rate limit fails a turn of the conversation %r: %s", turn.conversation, limits[0])
        raise Fail("the model's provider refuses the request for its limits", code="rate_limited") from error
    log.warning("a rate limit postpones a turn of the conversation %r: %s", turn.conversation, curable[0])
    await turn.step(f"{prefix}{count}", lambda: None)
    asked = (_seconds_in(headers_of(it).get("retry-after", "")) for it in curable)
    raise _postponement(count, next((it for it in asked if it is not None), None)) from error


def _seconds_in(retry_after: str) -> float | None:
    if re.fullmatch(r"[0-9]+(\.[0-9]+)?", retry_after):
        return float(retry_after)
    with contextlib.suppress(ValueError):
        return parsedate_to_datetime(retry_after).timestamp() - time.time()
    return None


def _postponement(count: int, asked: float | None) -> Postpone:
    if asked is None:
        delay = min(_FIRST_DELAY * 2 ** (count - 1), _LONGEST_OWN_DELAY)
    else:
        delay = min(max(asked, _SHORTEST_ASKED_DELAY), _LONGEST_ASKED_DELAY)
    # The turns that one limit has postponed must not all return together.
    return Postpone(delay * random.uniform(1, 1.25))
