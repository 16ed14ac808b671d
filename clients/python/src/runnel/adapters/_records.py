"""A channel as a list of records, each of which may be larger than a message.

A large record is split into parts. Every part but the last has the header `more`, and every part but the
first has the header `first`, which is the `seq` of the first part. A record exists only once its last part
does, so a writer that dies half way leaves parts that readers skip. A record's position is its last part's.
"""

from __future__ import annotations

import asyncio
import contextlib
import hashlib
import random
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from dataclasses import dataclass
from typing import Literal, TypeVar

from .._client import Client
from .._errors import Refused
from .._limits import NEVER, Duration, millis
from .._transient import is_transient
from .._values import ANY_GENERATION, ChannelInfo, Message, Position, generation_of
from ..wire.cluster_pb2 import Cluster, Topic
from ..wire.codes import Code

T = TypeVar("T")
Item = TypeVar("Item")

# This leaves room for the headers below the limit of 1 MiB on a message.
PART_BYTES = 1_000_000
# More than a part's headers take. A topic may have a lower limit on a message.
HEADER_BYTES = 64
# How many channels a listing reads at once.
CONCURRENT_READS = 32
# A writer that has lost a race pauses for up to this many seconds, so that two cannot keep colliding.
MAX_RACE_PAUSE = 0.05
# After a transient refusal that names no delay, a writer pauses for so many seconds.
REFUSAL_PAUSE = 0.2
# A quota takes up to so many seconds to pay one part off. A record that gave up sooner would never be whole.
LONGEST_DEBT = 60.0
# The refusals of a read which say that the channel is gone, or has been deleted and made again.
GONE = (Code.NO_SUCH_CHANNEL, Code.NOT_HELD)


@dataclass(frozen=True)
class Record:
    position: Position
    data: bytes


@dataclass(frozen=True)
class RecordLog:
    """One channel's records. `append` refuses a topic that would expire them."""

    client: Client
    topic: str
    channel: str
    # Applies to a channel that an append creates.
    expires: Duration | None = None

    async def append(self, data: bytes, after: Position | Literal["any"], *, close: bool = False) -> Position:
        """Adds a record if the channel ends at `after`, and otherwise raises `ConditionFailed`.

        With "any", the channel need only exist.
        """
        topic = await self._checked_topic()
        part_bytes = max(min(PART_BYTES, topic.max_message_bytes - HEADER_BYTES), 1)
        headers: dict[str, str] = {}
        offset = 0
        while True:
            body, is_last = data[offset : offset + part_bytes], offset + part_bytes >= len(data)
            part = (body, headers if is_last else {**headers, "more": ""})
            try:
                end = await self._append_parts(
                    [part], after, close and is_last, LONGEST_DEBT if offset else 0
                )
            except Refused as error:
                # A quota of bytes bounds a message's size too, and only its refusal tells of that.
                if error.code != Code.MESSAGE_TOO_LARGE or len(body) < 2:
                    raise
                part_bytes = len(body) // 2
                continue
            if is_last:
                return end
            headers.setdefault("first", str(end.seq))
            offset, after = offset + len(body), "any" if after == "any" else end

    async def close(self, after: Position | Literal["any"]) -> None:
        """Closes the channel without a record, on the same condition as `append`."""
        await self._append_parts([], after, close=True)

    async def last(self) -> tuple[Record | None, Position]:
        """The last record, and the channel's last position, which is `Position()` if it is absent."""
        count = 1
        while True:
            try:
                replay = self.client.replay(self.channel, last=count, topic=self.topic)
                messages = [message async for message in replay]
                if not messages:
                    # The channel exists, so an append has to name its end, although it holds nothing.
                    page = await self.client.read(self.channel, last=1, topic=self.topic)
                    if page.messages:
                        continue
                    return None, page.end
                end = messages[-1].position
                for message in reversed(messages):
                    if record := await self._record_ending_with(message):
                        return record, end
            except Refused as error:
                if error.code not in GONE:
                    raise
                return None, Position()
            if len(messages) < count:
                return None, end
            # The channel ends with the parts of an unfinished record.
            count *= 2

    async def replay(self, start: Position | None = None) -> list[Record]:
        """The records from `start` to the end, or none if the channel is gone. It never gives only some."""
        try:
            messages = self.client.replay(self.channel, start, generation=ANY_GENERATION, topic=self.topic)
            records = [record async for record in self._records(messages)]
        except Refused as error:
            if error.code not in GONE:
                raise
            records = []
        if not records or (start is None and records[0].position.seq > 1):
            await self.check_start()
        return records

    async def tail(self, after: Position | None) -> AsyncIterator[Record]:
        """Yields the records after a position as they come, until the channel is closed.

        It raises `Refused` if the topic's history has taken any of them, or if a deletion or a restore has
        undone the reader's position. A reader that has none yet gets nothing of an absent channel.
        """
        is_start_checked = after is not None
        try:
            messages = self.client.tail(self.channel, after, topic=self.topic)
            async for record in self._records(messages):
                if not is_start_checked and record.position.seq > 1:
                    await self.check_start()
                after, is_start_checked = record.position, True
                yield record
        except Refused as error:
            if error.code == Code.BEYOND_END and await self.is_closed():
                return
            if error.code not in GONE:
                raise
            await self.check_start()
            if after is None:
                return
            raise
        if not is_start_checked:
            await self.check_start()

    async def has_undone(self, position: Position, end: Position) -> bool:
        """Whether a restore or a salvage has undone a position. `end` is the channel's, as just read."""
        if generation_of(position) == generation_of(end) or not position.life:
            return False
        try:
            await self.client.follow(self.channel, position, max_bytes=1, goes_on=True, topic=self.topic)
        except Refused as error:
            if error.code not in GONE:
                raise
            return True
        return False

    async def is_closed(self) -> bool:
        return (await self.client.inspect(self.channel, topic=self.topic)).form.closed

    async def delete(self) -> None:
        """Removes the channel, if there is one."""
        try:
            await self.client.delete(self.channel, topic=self.topic)
        except Refused as error:
            if error.code not in GONE:
                raise

    async def check_start(self) -> None:
        """Refuses a channel that has lost messages, because its topic's history was shorter at some time."""
        try:
            page = await self.client.read(self.channel, limit=1, topic=self.topic)
        except Refused as error:
            if error.code not in GONE:
                raise
            return
        if page.messages[0].position.seq > 1 if page.messages else page.end.seq > 0:
            why = f"{self.channel!r} has lost its start to the history of the topic {self.topic}; delete it"
            raise Refused(Code.BAD_REQUEST, why)

    async def _checked_topic(self) -> Topic:
        """The client's copy of the description may be behind, so only a fresh one can refuse the topic."""
        known = await self.client.ready()
        with contextlib.suppress(Refused):
            return self._topic_in(known)
        return self._topic_in(await self.client.admin.describe())

    def _topic_in(self, cluster: Cluster) -> Topic:
        topic = next((each for each in cluster.topics if each.name == self.topic), None)
        if topic is None:
            raise Refused(Code.UNKNOWN_TOPIC, f"there is no topic {self.topic}")
        if topic.history < NEVER:
            advice = "set its history to never"
        elif topic.idle < (NEVER if self.expires is None else millis(self.expires)):
            advice = "set its idle to never, or give an `expires` that is no longer than its idle"
        else:
            return topic
        raise Refused(Code.BAD_REQUEST, f"the topic {self.topic} would expire what is stored; {advice}")

    async def _append_parts(
        self,
        parts: list[tuple[bytes, dict[str, str]]],
        after: Position | Literal["any"],
        close: bool,
        grace: float = 0,
    ) -> Position:
        """Waits out transient refusals, for up to the client's timeout and `grace` seconds more."""
        deadline = time.monotonic() + self.client._engine.settings.timeout + grace
        while True:
            try:
                # With a generation, a position that has been undone is an unmet condition like any other.
                appended = await self.client.append(
                    self.channel,
                    parts,
                    mode="existing" if after == "any" else "any",
                    expected_last=after,
                    generation=generation_of(after) or 0,
                    close=close,
                    expires=self.expires,
                    topic=self.topic,
                )
                return appended.end
            except Refused as error:
                pause = error.retry_after or REFUSAL_PAUSE
                if error.code == Code.EARLIER_SEND_REFUSED:
                    # The refused append was an unrelated request's, and says nothing about this one.
                    pause = 0
                elif not is_transient(error) or time.monotonic() + pause > deadline:
                    raise
            await asyncio.sleep(pause)

    async def _records(self, messages: AsyncIterator[Message]) -> AsyncIterator[Record]:
        async for message in messages:
            if record := await self._record_ending_with(message):
                yield record

    async def _record_ending_with(self, last: Message) -> Record | None:
        """Reads a large record's earlier parts again, since a reader may have started among them."""
        headers = dict(last.headers)
        if "more" in headers:
            return None
        if "first" not in headers:
            return Record(last.position, last.body)
        first = Position(last.position.life, int(headers["first"]))
        parts = []
        async for part in self.client.replay(
            self.channel, first, generation=ANY_GENERATION, topic=self.topic
        ):
            if part.position == first or dict(part.headers).get("first") == headers["first"]:
                parts.append(part.body)
            if part.position == last.position:
                break
        return Record(last.position, b"".join(parts))


def digest(text: str) -> str:
    """A part of a channel's name that has a fixed length, for text that may be long or hold any character."""
    return hashlib.sha256(text.encode(errors="surrogatepass")).hexdigest()[:32]


async def pause_after_race() -> None:
    await asyncio.sleep(random.uniform(0, MAX_RACE_PAUSE))


async def list_channels(client: Client, topic: str, prefix: str) -> list[ChannelInfo]:
    """Lists all shards at once, which takes one round trip where `Client.channels` takes one for each."""

    async def list_shard(shard: int) -> list[ChannelInfo]:
        return [channel async for channel in client.channels(prefix, topic=topic, shard=shard)]

    async def known_shards() -> list[int]:
        return [shard.id for shard in (await client.ready()).shards[1:] if not shard.is_pending]

    while True:
        shards = await known_shards()
        pages = await asyncio.gather(*map(list_shard, shards))
        # A shard's listing leaves out the upper half of a split that the client has just heard of.
        if await known_shards() == shards:
            return [channel for page in pages for channel in page]


async def read_each(read: Callable[[Item], Awaitable[T]], items: Iterable[Item]) -> list[T]:
    """Calls `read` for every item, with at most `CONCURRENT_READS` of the calls at once."""
    room = asyncio.Semaphore(CONCURRENT_READS)

    async def read_one(item: Item) -> T:
        async with room:
            return await read(item)

    return await asyncio.gather(*map(read_one, items))
