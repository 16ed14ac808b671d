"""The HTTP routes of turns, for FastAPI. docs/reference/turns-reference.md describes them."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import json
import logging
import re
import urllib.parse
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterator
from pathlib import Path
from typing import Any, Literal

from fastapi import APIRouter, FastAPI, HTTPException, Request, Response
from fastapi.responses import FileResponse, JSONResponse, StreamingResponse
from fastapi.routing import APIRoute

from .._client import Client
from .._errors import Error
from .._limits import MAX_MESSAGE_BYTES, Duration
from ..wire.codes import Code
from ._access import Access
from ._access import Authorize as Authorize
from ._attempt import Handler
from ._lifespan import LateLifespan, set_by_sigterm
from ._link import encode
from ._recheck import note_arrivals
from ._tracing import active_headers
from ._turns import (
    DEFAULT_CONCURRENCY,
    DEFAULT_DEADLINE,
    DEFAULT_DRAIN,
    DEFAULT_FLUSH_INTERVAL,
    DEFAULT_MAX_BYTES,
    DEFAULT_TOPIC,
    Busy,
    NotWaiting,
    Turns,
    WhenBusy,
)

log = logging.getLogger("runnel")

# The module that a page imports. `router` serves it, and a static file server can do so too.
BROWSER_JS = Path(__file__).with_name("browser.js")
_FORWARDED_HEADERS = ("traceparent", "tracestate")
_MAX_PAGE_TURNS = 100
# The piece of events which says that a conversation has begun under the name. It may be somebody else's.
_BEGUN = b": begun\n\n"
# The second header stops nginx from holding the events back.
_EVENT_HEADERS = {"Cache-Control": "no-store, no-transform", "X-Accel-Buffering": "no"}
# Any other error is a 503, after which the browser repeats the request with the same id.
_STATUSES = {Code.BAD_REQUEST: 400, Code.BAD_NAME: 400, Code.MESSAGE_TOO_LARGE: 413}


class TurnsRouter(APIRouter):
    """What `router` returns."""

    # This router's conversations, once the application has started.
    turns: Turns


class _ApplicationTurns:
    """What `request.state.turns` is in an application's own routes, which belong to no router of turns.

    The first router to start must provide it, before it can know whether a second one follows.
    """

    def __init__(self) -> None:
        # Each router's `Turns`, with the topic and the `connect` that say where its conversations are.
        self.running: list[tuple[Turns, tuple[str, object]]] = []

    def __getattr__(self, name: str) -> Any:
        turns, source = self.running[0]
        has_other_rules = name == "_access" and any(it._access != turns._access for it, _ in self.running)
        if has_other_rules or any(other != source for _, other in self.running):
            why = "the application has several routers of turns, so use the `turns` of the one that you mean"
            raise RuntimeError(f"request.state.turns is ambiguous: {why}")
        return getattr(turns, name)


def router(
    handler: Handler | None,
    *,
    authorize: Authorize | Literal["everybody"],
    authorize_reply: Authorize | Literal["everybody"] | None = None,
    when_busy: WhenBusy = "queue",
    topic: str = DEFAULT_TOPIC,
    connect: Callable[[], Client] = Client,
    concurrency: int = DEFAULT_CONCURRENCY,
    deadline: Duration = DEFAULT_DEADLINE,
    max_bytes: int = DEFAULT_MAX_BYTES,
    drain: Duration = DEFAULT_DRAIN,
    history: int | None = None,
    keep: Duration | None = None,
    flush_interval: Duration = DEFAULT_FLUSH_INTERVAL,
) -> TurnsRouter:
    """Routes to send, stop, reply and watch. While the application runs, the handler answers turns.

    Once told to stop, it takes no new turns, and finishes its running ones within `drain`.

    Your own routes can use the router's `turns`. It is also `request.state.turns` in this router's requests,
    and in all others unless the application has another router of turns.

    Args:
        handler: See `Turns.serve`, also for its settings. With None, only other servers answer.
        authorize: Is given each request and its conversation's name, after the application's dependencies
            have run. Anything but True gets 403. "everybody" opens every conversation to anybody.
        authorize_reply: Says which of the requests that `authorize` lets in may reply to a waiting turn, and
            so approve its tools. Without it none may, unless `authorize` is "everybody".
        connect: Makes the client when the application starts. The default one uses `$RUNNEL_SERVERS`.
    """
    access = Access(authorize, authorize_reply)

    async def serve(handler: Handler, stop: asyncio.Event) -> None:
        while not stop.is_set():
            try:
                return await routes.turns.serve(
                    handler,
                    stop=stop,
                    drain=drain,
                    concurrency=concurrency,
                    deadline=deadline,
                    history=history,
                    keep=keep,
                    flush_interval=flush_interval,
                )
            except Error as error:
                # Nobody awaits this task, so giving up would leave a server that looks well and does nothing.
                log.error("this server cannot answer turns, and will try again: %s", error)
            await asyncio.sleep(1)

    @contextlib.asynccontextmanager
    async def lifespan(app: FastAPI) -> AsyncIterator[dict[str, object]]:
        shared = app.state.runnel_turns = getattr(app.state, "runnel_turns", None) or _ApplicationTurns()
        note_arrivals(app)
        async with connect() as client:
            routes.turns = await Turns.open(client, topic, max_bytes=max_bytes)
            routes.turns._access = access
            shared.running.append(entry := (routes.turns, (topic, connect)))
            stop = asyncio.Event()
            serving = asyncio.create_task(serve(handler, stop)) if handler else None
            try:
                with set_by_sigterm(stop):
                    yield {"turns": shared}
            finally:
                shared.running.remove(entry)
                stop.set()
                if serving:
                    await serving

    class Route(APIRoute):
        """Sets `request.state.turns` before any of the application's dependencies run."""

        def get_route_handler(self) -> Callable[[Request], Coroutine[Any, Any, Response]]:
            handle = super().get_route_handler()

            async def handle_with_turns(request: Request) -> Response:
                _check_path(request)
                if not hasattr(routes, "turns") or late.is_left_behind:
                    with _http_errors():
                        await late.start(request.app)
                request.state.turns = routes.turns
                return await handle(request)

            return handle_with_turns

    late = LateLifespan(lifespan)
    routes = TurnsRouter(lifespan=lifespan, route_class=Route)

    @routes.get("/browser.js", include_in_schema=False)
    async def browser_js() -> FileResponse:
        return FileResponse(BROWSER_JS, media_type="text/javascript")

    @routes.get("/{conversation:path}/.access", name=access.route, status_code=204, include_in_schema=False)
    async def check_access(conversation: str, request: Request) -> None:
        await access.check(request, conversation)

    @routes.get("/{conversation:path}/events")
    async def events(conversation: str, request: Request) -> StreamingResponse:
        await access.check(request, conversation)
        start = request.query_params.get("from")
        check = functools.partial(access.check, request, conversation)
        return await _event_response(routes.turns, conversation, _last_in(request), start, check)

    @routes.get("/{conversation:path}/turns")
    async def page(conversation: str, request: Request) -> Response:
        await access.check(request, conversation)
        last, before = (
            min(_last_in(request) or _MAX_PAGE_TURNS, _MAX_PAGE_TURNS),
            request.query_params.get("before"),
        )
        with _http_errors():
            found = await routes.turns.page(conversation, last=last, before=before)
        return Response(encode(found), media_type="application/json", headers={"Cache-Control": "no-store"})

    @routes.post("/{conversation:path}/messages", status_code=202, response_model=dict[str, str])
    async def send(conversation: str, request: Request) -> dict[str, str] | Response:
        await access.check(request, conversation)
        body = await _json_of(routes.turns, request)
        if "content" not in body:
            raise HTTPException(400, "the body must have a `content`")
        headers = active_headers() or {
            name: request.headers[name] for name in _FORWARDED_HEADERS if name in request.headers
        }
        with _http_errors():
            content, id, parent = body["content"], body.get("id"), body.get("parent", ...)
            id, unmet = await routes.turns._send(
                conversation, content, id, parent, when_busy, headers, body.get("proviso")
            )
        return JSONResponse(unmet, 412) if unmet else {"id": id}

    @routes.post("/{conversation:path}/stop", status_code=204, response_model=None)
    async def stop(conversation: str, request: Request) -> Response | None:
        await access.check(request, conversation)
        body = await _json_of(routes.turns, request)
        fields = {name: body.get(name) for name in ("id", "key", "proviso")}
        with _http_errors():
            unmet = await routes.turns._link.ask("stop", conversation=conversation, **fields)
        return JSONResponse(unmet, 412) if unmet else None

    @routes.post("/{conversation:path}/reply", status_code=204)
    async def reply(conversation: str, request: Request) -> None:
        await access.check_reply(request, conversation)
        body = await _json_of(routes.turns, request)
        with _http_errors():
            await routes.turns.reply(
                conversation, body.get("id", ""), body.get("value"), name=body.get("name")
            )

    return routes


def _check_path(request: Request) -> None:
    """The server decodes each bad byte to U+FFFD, which would give different names one conversation."""
    try:
        urllib.parse.unquote_to_bytes(request.scope.get("raw_path") or b"").decode()
    except UnicodeDecodeError:
        raise HTTPException(400, "a conversation's name must be percent-encoded UTF-8") from None


def _last_in(request: Request) -> int | None:
    if (text := request.query_params.get("last")) is None:
        return None
    if not re.fullmatch("[1-9][0-9]{0,8}", text):
        raise HTTPException(400, "`last` must be a whole number from 1")
    return int(text)


async def event_response(
    turns: Turns, conversation: str, *, last: int | None = None, start: str | None = None
) -> StreamingResponse:
    """A conversation's events as server-sent events, for a route of your own.

    `last` and `start` are the query's `last` and `from`.
    """
    return await _event_response(turns, conversation, last, start, None)


async def _event_response(
    turns: Turns,
    conversation: str,
    last: int | None,
    start: str | None,
    check_access: Callable[[], Awaitable[None]] | None,
) -> StreamingResponse:
    async def is_still_allowed() -> bool:
        """An application's own route checks when the browser connects again."""
        if check_access is not None:
            with contextlib.suppress(HTTPException):
                await check_access()
                return True
        return False

    pieces = turns._link.watch(conversation=conversation, last=last, sse=True, **{"from": start})
    with _http_errors():
        unsent = [await anext(pieces)]

    async def body() -> AsyncIterator[bytes]:
        async with contextlib.aclosing(pieces):
            yield unsent.pop()
            try:
                async for piece in pieces:
                    if piece == _BEGUN and not await is_still_allowed():
                        return
                    yield piece
            except Error as error:
                # The browser connects again, perhaps to a server that can reach the cluster.
                log.warning("ending the events of the conversation %r: %s", conversation, error)

    return StreamingResponse(body(), media_type="text/event-stream", headers=_EVENT_HEADERS)


async def _json_of(turns: Turns, request: Request) -> dict[str, Any]:
    # Another site's page cannot send this content type without permission, so it cannot use our cookies.
    if request.headers.get("content-type", "").partition(";")[0].strip().lower() != "application/json":
        raise HTTPException(415, "the content type must be application/json")
    body = bytearray()
    async for chunk in request.stream():
        body += chunk
        if len(body) > MAX_MESSAGE_BYTES:
            raise HTTPException(413, f"the body may have {MAX_MESSAGE_BYTES} bytes at most")
    with contextlib.suppress(ValueError, RecursionError), _http_errors():
        await turns._link.ask("check_body", body=(text := body.decode("utf-8-sig")))
        return dict(json.loads(text))
    raise HTTPException(400, "the body must be a JSON object in UTF-8")


@contextlib.contextmanager
def _http_errors() -> Iterator[None]:
    try:
        yield
    except (Busy, NotWaiting) as error:
        raise HTTPException(409, str(error)) from None
    except Error as error:
        raise HTTPException(_STATUSES.get(error.code, 503), str(error)) from None
