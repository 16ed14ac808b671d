"""Who may use a router's conversations, and who may reply in them."""

from __future__ import annotations

import inspect
from collections.abc import Awaitable, Callable
from typing import Literal

from fastapi import HTTPException, Request
from fastapi.concurrency import run_in_threadpool

Authorize = Callable[[Request, str], bool | Awaitable[bool]]
Rule = Authorize | Literal["everybody"]


class Access:
    """Each check raises `HTTPException` unless its rules say True."""

    def __init__(self, authorize: Rule, authorize_reply: Rule | None) -> None:
        _check_rule("authorize", authorize)
        if authorize_reply is not None:
            _check_rule("authorize_reply", authorize_reply)
        elif authorize == "everybody":
            authorize_reply = authorize
        self._authorize, self._authorize_reply = authorize, authorize_reply
        self.is_open = authorize == authorize_reply == "everybody"

    @property
    def route(self) -> str:
        """The name of the router's route that only checks access."""
        return f"runnel-access-{id(self)}"

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Access) and vars(self) == vars(other)

    async def check(self, request: Request, conversation: str) -> None:
        if not await _allows(self._authorize, request, conversation):
            raise HTTPException(403, "you may not use this conversation")

    async def check_reply(self, request: Request, conversation: str) -> None:
        """Being let into a conversation gives no right to approve its tools."""
        await self.check(request, conversation)
        if self._authorize_reply is None:
            raise HTTPException(403, "nobody may reply until the server is given `authorize_reply`")
        if not await _allows(self._authorize_reply, request, conversation):
            raise HTTPException(403, "you may not reply in this conversation")


def _check_rule(name: str, rule: object) -> None:
    if rule != "everybody" and not callable(rule):
        raise TypeError(f'`{name}` must be a function of a request and a conversation, or "everybody"')


async def _allows(rule: Rule, request: Request, conversation: str) -> bool:
    if rule == "everybody":
        return True
    # A plain function may block, and a blocked event loop loses its turns.
    verdict = await run_in_threadpool(rule, request, conversation)
    return (await verdict if inspect.isawaitable(verdict) else verdict) is True
