"""Notices the loans that the client promised to keep alive and did not, which shows that it was frozen.

A shard takes a death back when the client opens it again. So `Open` names the loans whose deaths were real.
"""

from __future__ import annotations

import time


class Neglect:
    """One for each shard. A deadline is in milliseconds."""

    def __init__(self) -> None:
        # By token, when each such loan will have gone for a whole deadline without a call to renew it.
        self._due: dict[int, float] = {}
        self._highest = 0

    def watch(self, token: int, deadline: int) -> None:
        self._due[token] = time.monotonic() + deadline / 1000

    def renew(self, token: int, deadline: int) -> None:
        if token in self._due:
            self.watch(token, deadline)

    def end(self, token: int) -> None:
        if token in self._due and self._due.pop(token) <= time.monotonic():
            self._highest = max(self._highest, token)

    def highest_token(self) -> int:
        now = time.monotonic()
        self._highest = max([self._highest, *(token for token, due in self._due.items() if due <= now)])
        return self._highest
