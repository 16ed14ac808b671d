"""What the cases of assumptions.txt share. Each breaks an assumption of the guarantees, so calls may wait.

Nothing may be lost, repeated or reordered, status must say what has stopped, and service must return afterwards.
The simulator judges how soon. The limits here are wide, so that a busy machine changes no verdict.
"""
import asyncio, collections, dataclasses, time
from collections.abc import Iterable
from typing import Any

import runnel
from cluster import Cluster
from probes import failing, probe_until_served
from verdict import judge, say

RECOVERY_SECONDS = 90


@dataclasses.dataclass
class Send:
    body: bytes
    future: asyncio.Future[runnel.Position]

    @property
    def position(self) -> runnel.Position | None:
        """None unless the send was acknowledged."""
        return self.future.result() if self._has_ended() and not self.future.exception() else None

    @property
    def is_refused(self) -> bool:
        return self._has_ended() and isinstance(self.future.exception(), runnel.Refused)

    def _has_ended(self) -> bool:
        return self.future.done() and not self.future.cancelled()


class RecordingClient(runnel.Client):
    """Remembers each channel's sends in their order. No other client may send to those channels."""

    def __init__(self, servers: str) -> None:
        super().__init__(servers)
        self.sends: dict[tuple[str, str], list[Send]] = collections.defaultdict(list)

    def send(self, channel: str, body: bytes | str, *, topic: str = "default", **options: Any) -> asyncio.Future[runnel.Position]:
        future = super().send(channel, body, topic=topic, **options)
        self.sends[topic, channel].append(Send(body.encode() if isinstance(body, str) else body, future))
        return future

    async def read_back(self) -> list[str]:
        """Gives a sentence for each channel that does not hold what was sent to it."""
        flaws = []
        for (topic, name), sends in self.sends.items():
            if flaw := flaw_in(sends, await self._stored(topic, name)):
                flaws.append(f"Channel {name} {flaw}")
        return flaws

    async def _stored(self, topic: str, name: str) -> list[runnel.Message]:
        end = time.monotonic() + RECOVERY_SECONDS
        while True:
            try:
                return [message async for message in self.replay(name, topic=topic)]
            except runnel.Error as error:
                if error.code.name == "NO_SUCH_CHANNEL":
                    return []
                if error.code.name not in ("UNAVAILABLE", "DEADLINE", "OVERLOADED") or time.monotonic() > end:
                    raise
                await asyncio.sleep(0.5)


def flaw_in(sends: list[Send], stored: list[runnel.Message]) -> str | None:
    """The messages must be the acknowledged sends at their positions and some of the unknown ones, in the order of the calls."""
    acknowledged, left = {send.position for send in sends}, collections.deque(stored)
    for send in sends:
        if send.position:
            if not left or (left[0].position, left[0].body) != (send.position, send.body):
                return f"has lost or moved the message that was acknowledged at {send.position}"
            left.popleft()
        elif not send.is_refused and left and left[0].body == send.body and left[0].position not in acknowledged:
            left.popleft()
    return f"has a repeated or refused message at {left[0].position}" if left else None


async def unexplained(cluster: Cluster, shards: Iterable[int], causes: set[str]) -> list[str]:
    """Promise 12 for shards that have stopped until an operator acts: status gives a remedy and one of these causes."""
    problems = (await asyncio.to_thread(cluster.status))["problems"]
    for problem in problems:
        say("Status:", problem["summary"])
    explained = {shard for it in problems if it["remedies"] and causes & {cause["cause"] for cause in it["causes"]} for shard in it["shards"]}
    left_out = sorted(set(shards) - explained)
    return [f"Status did not explain why shards {left_out} had stopped"] * bool(left_out)


async def flaws_afterwards(client: RecordingClient, channels: dict[int, str]) -> list[str]:
    """Call this once the assumption holds again. Each shard must take a send, and have all that it acknowledged."""
    if stopped := failing(await probe_until_served(client, channels, RECOVERY_SECONDS)):
        return [f"Shards {stopped} took no send for {RECOVERY_SECONDS} s after the fault"]
    flaws = await client.read_back()
    say(f"{sum(map(len, client.sends.values()))} sends to {len(client.sends)} channels were read back.")
    return flaws


def conclude(flaws: list[str], summary: str) -> None:
    judge(not flaws, f"{summary} " + ("; ".join(flaws[:5]) + "." if flaws else "Service returned, and nothing was lost, repeated or reordered."))
