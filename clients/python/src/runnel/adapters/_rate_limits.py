"""Postpones a turn whose model's rate limit has outlasted the retries of the model's own client."""

from __future__ import annotations

import contextlib
import random
import re
import time
from email.utils import parsedate_to_datetime

from ..turns import Postpone

# All in seconds.
_FIRST_DELAY, _LONGEST_OWN_DELAY = 2, 60
_SHORTEST_ASKED_DELAY, _LONGEST_ASKED_DELAY = 1, 3600
# AG-UI passes on only an error's text. Pydantic AI's begins so, as do OpenAI's and Anthropic's.
_TEXT_OF_A_429 = re.compile(r"(status_code|Error code): 429\b")


def postpone_if_limited(error: BaseException, attempt: int) -> None:
    """Raises `Postpone` if the error is an HTTP client's 429, for as long as its `Retry-After` says."""
    response = getattr(error, "response", error)
    if getattr(response, "status_code", None) == 429:
        headers = getattr(response, "headers", None) or {}
        raise _postponement(attempt, _seconds_in(headers.get("retry-after", ""))) from error


def postpone_if_reported(code: str | None, message: str, attempt: int) -> None:
    """Raises `Postpone` if an agent's `RUN_ERROR` tells of a 429."""
    if code == "429" or _TEXT_OF_A_429.match(message):
        raise _postponement(attempt, None)


def _seconds_in(retry_after: str) -> float | None:
    if re.fullmatch(r"[0-9]+(\.[0-9]+)?", retry_after):
        return float(retry_after)
    with contextlib.suppress(ValueError):
        return parsedate_to_datetime(retry_after).timestamp() - time.time()
    return None


def _postponement(attempt: int, asked: float | None) -> Postpone:
    if asked is None:
        delay = min(_FIRST_DELAY * 2 ** (attempt - 1), _LONGEST_OWN_DELAY)
    else:
        delay = min(max(asked, _SHORTEST_ASKED_DELAY), _LONGEST_ASKED_DELAY)
    # The turns that one limit has postponed must not all return together.
    return Postpone(delay * random.uniform(1, 1.25))
