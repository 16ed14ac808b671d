"""A round-robin balancer for WebSockets. It knows nothing of conversations, so nothing sticks to a server."""

import asyncio
import contextlib
import itertools
from typing import Any

import aiohttp
from aiohttp import web

# A server that takes longer to accept is passed over.
ACCEPT_SECONDS = 1.0

Socket = web.WebSocketResponse[Any] | aiohttp.ClientWebSocketResponse[Any]


class Balancer:
    def __init__(self, http: aiohttp.ClientSession, ports: list[int]) -> None:
        self._http, self._ports, self._turns = http, ports, itertools.cycle(ports)

    async def handle(self, request: web.Request) -> web.StreamResponse:
        for port in itertools.islice(self._turns, len(self._ports)):
            try:
                connecting = self._http.ws_connect(f"http://127.0.0.1:{port}{request.path}")
                server = await asyncio.wait_for(connecting, ACCEPT_SECONDS)
            except (aiohttp.ClientError, asyncio.TimeoutError):
                continue
            async with server:
                browser = web.WebSocketResponse()
                await browser.prepare(request)
                await asyncio.gather(relay(browser, server), relay(server, browser))
            return browser
        raise web.HTTPServiceUnavailable


async def relay(source: Socket, target: Socket) -> None:
    with contextlib.suppress(ConnectionError):
        async for frame in source:
            if frame.type == aiohttp.WSMsgType.TEXT:
                await target.send_str(frame.data)
    code = source.close_code or 0
    await target.close(code=code if code >= 4000 else aiohttp.WSCloseCode.GOING_AWAY)
