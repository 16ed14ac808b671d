"""Ends a conversation's parking or suspension once the turn that caused it has been stopped.

The broker lends no paused channel, so no worker would ever see that stop. Whoever records it has to act.
"""

from __future__ import annotations

import asyncio
import itertools
import logging

from .._errors import Error, Refused, Unknown
from .._lease import Lease
from .._limits import DEFAULT, put_position
from .._values import GroupInfo, Held, Position
from ..wire import runnel_pb2 as pb
from ..wire.codes import Code
from ._transcript import Transcript

log = logging.getLogger("runnel")

# If the caller dies before it detaches, workers wait this long for its lease to lapse.
LEASE_SECONDS = 5.0
# An outage can end one try, and so can another stop's lease.
MAX_TRIES = 3
RETRY_SECONDS = 0.2
# A parking cannot be ended during an operator's suspension. The tries outlast a short one.
SUSPENDED_RETRY_SECONDS = 2.0
# Within one try, the conversation may move on this often between an inspect and its lease.
MAX_STALE_INSPECTS = 16


async def end_needless_pause(transcript: Transcript) -> None:
    """Raises `Unknown` if the pause may remain. It never refuses, since the caller's record is stored."""
    client, conversation, topic = transcript.client, transcript.conversation, transcript.topic
    for tries in range(1, MAX_TRIES + 1):
        try:
            return await _try_to_resume(transcript)
        except Error as error:
            if error.code == Code.NO_SUCH_CHANNEL:
                return
            if error.code in (Code.FORBIDDEN, Code.BAD_REQUEST):
                # A repeat would not help.
                return log.warning("the conversation %r may stay paused: %s", conversation, error)
            if tries == MAX_TRIES:
                why = f"the conversation {conversation!r} may still be paused, so repeat the call: {error}"
                raise Unknown(error.code, why) from error
            if error.code == Code.NOT_HELD:
                transcript = Transcript(client, topic, conversation)
            is_suspended = error.code == Code.SUSPENDED_BY_OPERATOR
        await asyncio.sleep(SUSPENDED_RETRY_SECONDS if is_suspended else RETRY_SECONDS)


async def _try_to_resume(transcript: Transcript) -> None:
    """Resumes as a holder, which needs no `admin` and cannot end an operator's suspension."""
    for inspects in itertools.count(1):
        try:
            lease = await _lease_if_paused(transcript)
            break
        except Refused as error:
            if error.code != Code.NOT_AVAILABLE or inspects == MAX_STALE_INSPECTS:
                raise
    if lease is None:
        return
    try:
        # The pause may have changed since the inspect. Now no worker can change it.
        await transcript.catch_up()
        assert lease.held is not None
        committed = lease.held.committed
        is_parked = lease.held.paused.parked and lease.held.paused.attempts > 0
        # To commit the message of an unsettled turn would pass for a skip.
        while is_parked and transcript.is_unsettled(committed.seq + 1):
            await transcript.settle()
        if not _is_needed(lease.held, transcript):
            # A holder can end a parking only by committing the message, which no turn may need any more.
            current = transcript.current
            if is_parked and (current is None or committed < current.message.position):
                await lease.commit(Position(committed.life, committed.seq + 1))
            try:
                await lease.resume()
            except Error as error:
                # Of all pauses, only a parking outlasts an operator's suspension for good.
                if error.code != Code.SUSPENDED_BY_OPERATOR or lease.held.paused.parked:
                    raise
    finally:
        await lease.detach()


async def _lease_if_paused(transcript: Transcript) -> Lease | None:
    """Takes a lease if there is a needless pause. It is refused if a worker may have begun another turn.

    A worker commits a stopped turn's message before it starts the next turn. And a paused channel has no
    loan, so one that it has by now was made after the stop.
    """
    client, conversation, topic = transcript.client, transcript.conversation, transcript.topic
    group = (await client.inspect(conversation, topic=topic)).groups.get(DEFAULT)
    if group is None or not (group.unread or group.paused.suspended_until_ms):
        return None
    await transcript.catch_up()
    if not _may_pause(group, transcript) or _is_needed(group, transcript):
        return None
    paused = group.paused
    condition = pb.LeaseCondition(
        spares_loan=paused.parked or paused.retry_at_ms > 0 or paused.suspended_until_ms > 0
    )
    put_position(condition.committed, group.committed)
    return await client.lease(conversation, LEASE_SECONDS, topic=topic, _condition=condition)


def _may_pause(group: GroupInfo, transcript: Transcript) -> bool:
    """A worker that has postponed a turn may not have suspended the channel yet. The lease fences it."""
    stopped = transcript.stopped_while_postponed
    is_suspending = stopped is not None and stopped > group.committed
    return is_suspending or _has_failed(group) or group.paused.suspended_until_ms > 0


def _has_failed(group: GroupInfo | Held) -> bool:
    """Attempts count too: the worker may have died again, and the parking would then come after the stop."""
    return group.paused.parked or group.paused.retry_at_ms > 0 or group.paused.attempts > 0


def _is_needed(group: GroupInfo | Held, transcript: Transcript) -> bool:
    current = transcript.current
    if current is None or current.stop_status:
        return False
    if group.paused.parked and not group.paused.attempts:
        # An earlier try has committed the parked message, but has not resumed.
        return False
    if _has_failed(group):
        # Failures count against the first unread message, which a running turn's has become since.
        return current.state["status"] == "running" or current.message.position.seq <= group.committed.seq + 1
    return current.state["status"] == "postponed"
