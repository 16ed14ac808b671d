"""A hold that is only a token. The client keeps nothing for it, so any client can carry on with it."""

from __future__ import annotations

import asyncio
from datetime import datetime
from typing import Any

from . import _streams as streams
from ._calls import Call, as_done, as_paused
from ._engine import Engine
from ._errors import Refused
from ._limits import NUMBER_LIMIT, Duration, failure, flag, integer, put_position, suspension
from ._refusals import refuses_through_future
from ._streams import Followed
from ._threads import callable_from_any_thread
from ._values import Held, Message, Paused, Position
from .wire import runnel_pb2 as pb
from .wire.codes import Code


@callable_from_any_thread
class Lease:
    """The calls of a lease. Each renews it, and forgetting this object changes nothing.

    Once another attach has taken the channel they are refused with `DISPLACED`, and once the lease has
    lapsed with `HOLD_LOST`. Pass on no message that was asked for before a `suspend` or `fail` of your own.
    """

    __slots__ = ("_engine", "_subject", "held")

    def __init__(self, engine: Engine, subject: pb.Call, token: int, held: Held | None = None) -> None:
        # Without a token the calls would be an operator's, or a plain reader's.
        if not isinstance(token, int) or not 0 < token < NUMBER_LIMIT:
            raise Refused(Code.HOLD_LOST, f"no lease has the token {token!r}")
        self._engine = engine
        self._subject = pb.Call(
            topic=subject.topic, channel=subject.channel, group=subject.group, token=token
        )
        # The answer to `lease`, if this came from there.
        self.held = held

    @property
    def token(self) -> int:
        """With the channel, all that `Client.leased` needs to carry on."""
        return self._subject.token

    @refuses_through_future
    def follow(
        self,
        after: Position | None = None,
        *,
        round: int = 0,
        generation: int | None = None,
        wait: Duration = 0,
        max_bytes: int = 0,
        goes_on: bool = False,
        timeout: float | None = None,
    ) -> asyncio.Future[Followed]:
        """Takes messages after the committed position, or after `after` if the lease is still in `round`.

        To go on from an answer, give its `next_after` and `held.round`. The rest is as in `Client.follow`.
        """
        if isinstance(after, str):
            raise Refused(Code.BAD_REQUEST, "a lease can only follow after a Position")
        wire = self._wire(follow=pb.Follow(round=integer("a round", round), goes_on=flag("goes_on", goes_on)))
        if (generation := streams.generation_for(generation, after)) is not None:
            wire.follow.generation = generation
        return streams.follow(self._engine, wire, after, wait, max_bytes, timeout)

    @refuses_through_future
    def commit(
        self, through: Message | Position, *, generation: int | None = None, timeout: float | None = None
    ) -> asyncio.Future[None]:
        """See `Hold.commit`."""
        wire = self._wire()
        put_position(wire.commit, through)
        streams.put_generation(wire, generation, through)
        return self._engine.ask(Call(wire, as_done), timeout)

    @refuses_through_future
    def suspend(
        self,
        end: Duration | datetime,
        *,
        commit: Message | Position | None = None,
        generation: int | None = None,
        timeout: float | None = None,
    ) -> asyncio.Future[Paused]:
        """Stops delivery and hands back the uncommitted. `commit` takes effect with that, or not at all."""
        wire = self._wire(suspend=suspension(end))
        if commit is not None:
            put_position(wire.suspend.commit, commit)
            streams.put_generation(wire, generation, commit)
        return self._engine.ask(Call(wire, as_paused), timeout)

    def resume(self, *, timeout: float | None = None) -> asyncio.Future[None]:
        """See `Hold.resume`."""
        return self._engine.ask(Call(self._wire(resume=pb.Empty()), as_done), timeout)

    def fail(
        self, reason: str = "", *, round: int | None = None, timeout: float | None = None
    ) -> asyncio.Future[Paused]:
        """See `Hold.fail`. Give the message's `round`: after a skip or delete, it is refused without one."""
        wire = self._wire(fail=failure(reason))
        if round is not None:
            wire.fail.round = integer("a round", round)
        return self._engine.ask(Call(wire, as_paused), timeout)

    def detach(self, *, timeout: float | None = None) -> asyncio.Future[None]:
        """Ends the lease. If that is unknown, it lapses by itself."""
        return self._engine.ask(Call(self._wire(detach=pb.Empty()), as_done), timeout)

    def _wire(self, **kind: Any) -> pb.Call:
        wire = pb.Call(**kind)
        wire.MergeFrom(self._subject)
        return wire
