"""A round-robin HTTP balancer. It knows nothing of conversations, so nothing sticks to a server."""

import asyncio
import contextlib

import aiohttp
from aiohttp import web

# A server that takes longer to begin its response is passed over. Every request here is safe to repeat.
RESPONSE_SECONDS = 1.0


class Balancer:
    def __init__(self, http: aiohttp.ClientSession, ports: list[int]) -> None:
        self._http, self._ports = http, ports

    async def handle(self, request: web.Request) -> web.StreamResponse:
        body, headers = await request.read(), {"Content-Type": request.content_type}
        self._ports = [*self._ports[1:], self._ports[0]]
        for port in self._ports:
            url = f"http://127.0.0.1:{port}{request.raw_path}"
            try:
                asking = self._http.request(request.method, url, data=body, headers=headers)
                answer = await asyncio.wait_for(asking, RESPONSE_SECONDS)
            except (aiohttp.ClientError, asyncio.TimeoutError):
                continue
            async with answer:
                return await relay(answer, request)
        raise web.HTTPServiceUnavailable


async def relay(answer: aiohttp.ClientResponse, request: web.Request) -> web.StreamResponse:
    response = web.StreamResponse(status=answer.status, headers={"Content-Type": answer.content_type})
    with contextlib.suppress(ConnectionError, aiohttp.ClientError):
        await response.prepare(request)
        async for chunk in answer.content.iter_any():
            await response.write(chunk)
    return response
