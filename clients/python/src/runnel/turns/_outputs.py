"""Lets output channels expire, but only once the conversation has their text.

Until an attempt's `end` or the next `start` is recorded, its output is the only copy of its text. The broker
never reclaims what is unread, so nobody commits an output before then, however long its turn stays open.
Afterwards it expires within seconds, so that deleting the conversation leaves no copy of the answer.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import random
import time
from collections.abc import Iterable
from datetime import timedelta

from .._client import Client
from .._errors import Error, Refused
from .._values import Position
from ._transcript import Transcript, output_topic

log = logging.getLogger("runnel")

# A committed output stays for this long, so that a watcher which is behind still gets its last words.
TTL_MS = 5_000
# The lease with which an output is committed lapses after this long.
LEASE_SECONDS = 10.0
# Each server sweeps this often on average.
SWEEP_SECONDS = 3600.0
# A sweep passes over outputs that were written to more recently than this, since they have a worker.
QUIET_SECONDS = 1200.0


async def create(client: Client, topic: str, output: str, first: bytes) -> Position:
    """The first record is unread, so the output cannot expire while the handler is silent."""
    topic = output_topic(topic)
    # The broker refuses a `ttl` above the topic's `idle`.
    ttl = min([TTL_MS, *(each.idle for each in (await client.ready()).topics if each.name == topic)])
    return (await client.append(output, first, expires=timedelta(milliseconds=ttl), topic=topic)).end


async def release(client: Client, topic: str, output: str, last: Position) -> None:
    """Commits an output whose text is no longer needed. If that fails, a sweep will do it."""
    with contextlib.suppress(Error):
        lease = await client.lease(output, LEASE_SECONDS, topic=output_topic(topic))
        await lease.commit(last)


async def release_if_deleted(transcript: Transcript, outputs: Iterable[str]) -> None:
    """For a worker that has lost its loan. No other worker will come for a deleted conversation's outputs."""
    client, topic = transcript.client, transcript.topic
    with contextlib.suppress(Error):
        last = (await client.inspect(transcript.conversation, topic=topic)).last
        if last is None or last.life != transcript.position.life:
            for output in outputs:
                # A close finds the end of an output whose last append may still be on its way.
                with contextlib.suppress(Refused):
                    closed = await client.append(
                        output, mode="existing", close=True, topic=output_topic(topic)
                    )
                    await release(client, topic, output, closed.end)


async def sweep(client: Client, topic: str, quiet_seconds: float = QUIET_SECONDS) -> None:
    """Releases the outputs of deleted conversations, and those whose worker died before it released them.

    It also brings a worker to a running turn whose records have all been skipped, which its readers may not.
    """
    async for output in client.channels(topic=output_topic(topic), unread=True):
        if output.last is None or time.time() - output.active_at_ms / 1000 < quiet_seconds:
            continue
        # Text is written only after its `start`, so a transcript that is read now has that record.
        transcript = Transcript(client, topic, output.name.rpartition("/")[0])
        with contextlib.suppress(Error):
            await transcript.catch_up()
            if transcript.output != output.name:
                await release(client, topic, output.name, output.last)
            else:
                await transcript.inspect_and_wake()


async def keep_sweeping(client: Client, topic: str) -> None:
    while True:
        await asyncio.sleep(random.uniform(0, 2 * SWEEP_SECONDS))
        try:
            await sweep(client, topic)
        except Error as error:
            log.warning("could not sweep the topic %r: %s", output_topic(topic), error)
