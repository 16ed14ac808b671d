"""Asks again whether a request's user may use a conversation, for a stream whose client does not reconnect.

A request keeps what middleware and dependencies have found out about its user, so it shows no logout. Its
credentials are therefore sent through the application again, to a route of the router, as a page's would be.
"""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from urllib.parse import quote

from fastapi import FastAPI, HTTPException, Request
from starlette.routing import NoMatchFound
from starlette.types import ASGIApp, Message, Receive, Scope, Send

# In a request's scope: the application, and the scope as the web server has made it.
_ARRIVAL = "runnel.arrival"
_BODY_HEADERS = (b"content-length", b"content-type", b"transfer-encoding")


def note_arrivals(app: FastAPI) -> None:
    """Call this in the lifespan, when it is too late for `add_middleware`."""
    if app.middleware_stack is not None and not isinstance(app.middleware_stack, _Arrivals):
        app.middleware_stack = _Arrivals(app, app.middleware_stack)


class _Arrivals:
    def __init__(self, owner: FastAPI, app: ASGIApp) -> None:
        self._owner, self.app = owner, app

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        scope.setdefault(_ARRIVAL, (self._owner, _copy(scope)))
        await self.app(scope, receive, send)


def _copy(scope: Scope) -> Scope:
    return {**scope, "state": dict(scope.get("state", {})), "headers": list(scope.get("headers", []))}


async def login_check(
    request: Request, route: str, conversation: str
) -> Callable[[], Awaitable[None]] | None:
    """Gives what raises `HTTPException` once the route of this name no longer lets the request's user in.

    Gives None if it does not now, as when the request's own route has another kind of login.
    """
    if _ARRIVAL not in request.scope:
        return None
    app, arrival = request.scope[_ARRIVAL]
    for parameters in ({}, request.path_params):
        with contextlib.suppress(NoMatchFound):
            path = app.url_path_for(route, **{**parameters, "conversation": conversation})
            break
    else:
        return None

    async def check() -> None:
        # A limit on the rate says nothing about the user.
        if await _status_of(app, arrival, path) not in (204, 429):
            raise HTTPException(403, "you may no longer use this conversation")

    with contextlib.suppress(HTTPException):
        await check()
        return check
    return None


async def _status_of(app: ASGIApp, arrival: Scope, path: str) -> int:
    """Makes a GET with the headers and the query of an earlier request."""
    scope, path, status = _copy(arrival), arrival.get("root_path", "") + path, 500
    headers = [header for header in scope["headers"] if header[0] not in _BODY_HEADERS]
    scope.update(method="GET", path=path, raw_path=quote(path).encode(), headers=headers)
    body: asyncio.Queue[Message] = asyncio.Queue()
    body.put_nowait({"type": "http.request", "body": b""})

    async def send(message: Message) -> None:
        nonlocal status
        status = message.get("status", status)

    # The application raises an error again after it has answered it with 500.
    with contextlib.suppress(Exception):
        await app(scope, body.get, send)
    return status
