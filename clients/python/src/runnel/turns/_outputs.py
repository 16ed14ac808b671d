"""Lets output channels expire, but only once the conversation has their text.

Until an attempt's `end` or the next `start` is recorded, its output is the only copy of its text. The broker
never reclaims what is unread, so nobody commits an output before then, however long its turn stays open.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import random
import time

from .._client import Client
from .._errors import Error
from .._values import Position
from ._transcript import Transcript, output_topic

log = logging.getLogger("runnel")

# The lease with which an output is committed lapses after this long.
LEASE_SECONDS = 10.0
# Each server sweeps this often on average.
SWEEP_SECONDS = 3600.0
# A sweep passes over outputs that were written to more recently than this, since they have a worker.
QUIET_SECONDS = 1200.0


async def release(client: Client, topic: str, output: str, last: Position) -> None:
    """Commits an output whose text is no longer needed. If that fails, a sweep will do it."""
    with contextlib.suppress(Error):
        lease = await client.lease(output, LEASE_SECONDS, topic=output_topic(topic))
        await lease.commit(last)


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
