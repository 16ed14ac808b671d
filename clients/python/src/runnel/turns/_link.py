"""Calls to the core's turns. `crates/turns/src/request.rs` lists the requests."""

from __future__ import annotations

import asyncio
import json
import time
from collections.abc import AsyncGenerator
from typing import Any

from .. import _records as records
from .._engine import Engine
from .._errors import Refused
from ..wire.codes import Code
from ._states import decode

_to_json = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":")).encode


def encode(value: object) -> bytes:
    """Encodes JSON. Half of a surrogate pair, which a model's token can be, becomes its JSON escape."""
    return _to_json(value).encode(errors="backslashreplace")


def _write_request(call: int, made_at: float, _timeout: float, request: bytes) -> bytes:
    return records.turns(call, made_at, int(time.time() * 1000), request)


class Link:
    def __init__(self, engine: Engine, topic: str, max_bytes: int) -> None:
        self.engine, self._settings = engine, {"topic": topic, "max_bytes": max_bytes}

    def ask(self, op: str, /, **fields: object) -> asyncio.Future[Any]:
        """Makes a call now, whose id is then the engine's `last_call`."""
        try:
            request = encode({**self._settings, "op": {op: fields}})
        except (TypeError, ValueError, RecursionError) as error:
            raise Refused(Code.BAD_REQUEST, f"what a turn stores must be a JSON value: {error}") from None
        return self.engine.call(self.engine.loop.create_future(), decode, None, _write_request, request)

    async def watch(
        self, op: str = "watch", announces: bool = False, /, **fields: object
    ) -> AsyncGenerator[bytes, None]:
        """Asks for each piece only once the last has been taken.

        If it `announces`, an empty piece comes first and without a wait, once the call has been made.
        """
        engine, ended = self.engine, self.ask(op, **fields)
        call, pull = engine.last_call, records.pull(engine.last_call)
        pulled: asyncio.Future[bytes] = engine.loop.create_future()

        def take(data: bytes) -> None:
            if not pulled.done():
                pulled.set_result(data)

        engine.watchers[call] = take
        ended.add_done_callback(lambda _: take(b""))
        try:
            if announces:
                yield b""
            while not ended.done():
                pulled = engine.loop.create_future()
                engine.queue(pull)
                if data := await pulled:
                    yield data
            ended.result()
        finally:
            del engine.watchers[call]
            self.call_off(call, ended)

    def call_off(self, call: int, ended: asyncio.Future[Any]) -> None:
        if ended.cancel() or ended.cancelled():
            self.engine.queue(records.call_off(call))
        else:
            ended.exception()
