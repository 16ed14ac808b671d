"""Ends a conversation's parking or suspension once the turn that caused it has been stopped.

The broker lends no paused channel, so no worker would ever see that stop. Whoever records it has to act.
"""

from __future__ import annotations

import logging

from .._errors import Error
from .._limits import DEFAULT
from .._values import GroupInfo, Held, Position
from ..wire.codes import Code
from ._transcript import Transcript

log = logging.getLogger("runnel")

# If the caller dies before it detaches, workers wait this long for its lease to lapse.
LEASE_SECONDS = 5.0


async def end_needless_pause(transcript: Transcript) -> None:
    """Resumes as a holder, which needs no `admin` and cannot end an operator's suspension.

    It raises no error of the client's, because the caller's record has been stored whatever happens here.
    """
    client, conversation, topic = transcript.client, transcript.conversation, transcript.topic
    try:
        group = (await client.inspect(conversation, topic=topic)).groups.get(DEFAULT)
        if group is None or not (group.unread or group.paused.suspended_until_ms):
            return
        await transcript.catch_up()
        if not _may_pause(group, transcript) or _is_needed(group, transcript):
            return
        lease = await client.lease(conversation, LEASE_SECONDS, topic=topic)
        try:
            # The next turn may have paused the channel since the inspect. Now no worker can.
            await transcript.catch_up()
            assert lease.held is not None
            if not _is_needed(lease.held, transcript):
                # A holder can end a parking only by committing the message, which no turn may need any more.
                committed, current = lease.held.committed, transcript.current
                is_parked = lease.held.paused.parked and lease.held.paused.attempts > 0
                if is_parked and (current is None or committed < current.message.position):
                    await lease.commit(Position(committed.life, committed.seq + 1))
                await lease.resume()
        finally:
            await lease.detach()
    except Error as error:
        if error.code not in (Code.SUSPENDED_BY_OPERATOR, Code.NO_SUCH_CHANNEL):
            log.warning(
                "the conversation %r may stay paused until it is stopped again: %s", conversation, error
            )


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
    if _has_failed(group):
        # Failures count against the first unread message, which a running turn's has become since.
        return current.state["status"] == "running" or current.message.position.seq <= group.committed.seq + 1
    return current.state["status"] == "postponed"
