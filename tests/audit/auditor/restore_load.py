"""The load of the act `restores`: writers, readers and holders that nobody tells of a restore.

An *era* is the life of a cluster between one restore or salvage and the next. Each request is recorded with the era
of the node that answered it. Each of the library's calls is recorded with the last era of its client's cluster.
"""

import asyncio
import contextlib
import itertools
import json
import logging
import sys
from collections.abc import AsyncIterator, Coroutine
from pathlib import Path
from random import Random
from typing import Any

from .record import Record, now
from .web import JSON, Stream, Web, name

Entry = dict[str, Any]

TOPIC = "kept"
SHARED = 16
MODES = ("plain", "long-poll", "sse", "sse")
GONE = ("NOT_HELD", "NO_SUCH_CHANNEL")
ENDS_A_HOLD = ("DISPLACED", "HOLD_LOST")
# More elements than one append takes.
LARGE = 10_500
PATIENCE = 60


def stream(channel: str) -> Stream:
    return Stream(f"topics/{TOPIC}/{channel}", JSON)


class EraWeb(Web):
    def __init__(self, record: Record, random: Random) -> None:
        super().__init__([], record, random)
        self.era_of_host: dict[str, int] = {}

    def finish(self, entry: Entry, offset: str | None = None) -> Entry:
        entry["era"] = self.era_of_host[entry["node"]]
        return super().finish(entry, offset)


class RestoreLoad:
    def __init__(self, record: Record, random: Random) -> None:
        self.record, self.random, self.web = record, random, EraWeb(record, random)
        self.numbers, self.tasks = itertools.count(1), set[asyncio.Task[None]]()
        self.shared = [stream(f"shared-{number}") for number in range(SHARED)]
        self.streams = {*self.shared}
        self.era_of_cluster: dict[str, int] = {}
        # Pages and attaches whose offsets are tried again in every later era, as by a tab that slept.
        self.bookmarks: list[tuple[Stream, Entry]] = []
        self.births, self.unanswered, self.is_stopping = 0, 0, False

    def spawn(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        self.tasks.add(task := asyncio.create_task(work))
        return task

    async def start(self) -> None:
        conditional, large = [stream(f"conditional-{number}") for number in range(6)], stream("large")
        self.streams |= {*conditional, large}
        for target in self.streams:
            made = await self.web.ask("create", "PUT", target, headers={"Content-Type": JSON})
            self.record.expect("calls", "a stream is made", 201, made["status"])
        for target in self.shared:
            self.spawn(self.produce(target, (1, 1, 2, 6), 0.08))
            self.spawn(self.post_plainly(target))
            self.spawn(self.read(target, 0.02))
            self.spawn(self.read(target, 3))
        for target in self.shared[: SHARED // 2]:
            self.spawn(self.hold(target))
        for target in conditional:
            self.spawn(self.append_if_unchanged(target))
        self.spawn(self.produce(large, (LARGE,), 8))
        self.spawn(self.give_birth())

    @contextlib.asynccontextmanager
    async def writing(self) -> AsyncIterator[None]:
        if self.is_stopping:
            await asyncio.Future()
        self.unanswered += 1
        try:
            yield
        finally:
            self.unanswered -= 1

    async def stop(self) -> None:
        """Lets every write end first, since a cancelled one would be stored without being recorded."""
        self.is_stopping = True
        while self.unanswered:
            await asyncio.sleep(0.05)
        for task in self.tasks:
            if task.done():
                task.result()
            task.cancel()

    async def pause(self, mean: float) -> None:
        await asyncio.sleep(self.random.uniform(0, 2 * mean))

    def bodies(self, count: int) -> list[str]:
        longest = 200 if count < LARGE else 0
        return [
            json.dumps(f"m{next(self.numbers)}-{self.random.randbytes(self.random.randint(0, longest)).hex()}")
            for _ in range(count)
        ]

    async def post(self, target: Stream, bodies: list[str], headers: Entry, **notes: Any) -> Entry:
        headers, body = headers | {"Content-Type": JSON}, f"[{','.join(bodies)}]".encode()
        async with self.writing():
            return await self.web.ask("append", "POST", target, {}, headers, body, sent=[*map(name, bodies)], **notes)

    async def post_plainly(self, target: Stream) -> None:
        while True:
            await self.post(target, self.bodies(1), {})
            await self.pause(0.1)

    async def produce(self, target: Stream, sizes: tuple[int, ...], gap: float) -> None:
        """Repeats each append until it is stored. Once it is told of a gap, it begins a new epoch."""
        for epoch in itertools.count():
            follows = None
            for seq in itertools.count():
                bodies = self.bodies(self.random.choice(sizes))
                headers = {"Producer-Id": "writer", "Producer-Epoch": epoch, "Producer-Seq": seq}
                while True:
                    entry = await self.post(target, bodies, headers, follows=follows)
                    if entry["outcome"] == "ok" or entry.get("code") in ("GAP", "EPOCH_BEGUN_LATE"):
                        break
                    await self.pause(0.1)
                if entry["outcome"] != "ok":
                    break
                follows = entry["sent"][-1]
                await self.pause(gap)

    async def give_birth(self) -> None:
        """`births` starts again in each era, so the names of lost channels are used again."""
        while True:
            self.births += 1
            self.streams.add(target := stream(f"born-{self.births}"))
            await self.post(target, self.bodies(2), {})
            page = await self.web.ask("read", "GET", target, reader=next(self.numbers))
            if page["outcome"] == "ok":
                self.bookmarks.append((target, page))
            await self.pause(0.3)

    @staticmethod
    def origin(page: Entry | None) -> Entry:
        """The notes that say when an offset was given out."""
        return {"given_in": page["era"], "given_at": page["end"]} if page else {}

    async def read(self, target: Stream, gap: float) -> None:
        """Goes on from each offset, and starts again as a new reader only when it is told to."""
        reader, last = next(self.numbers), None
        while True:
            offset, notes = last["offset"] if last else "-1", self.origin(last) | {"reader": reader}
            async for page in self.web.pages(target, {}, offset, self.random.choice(MODES), **notes):
                if page["outcome"] == "ok":
                    last = page
                elif page.get("code") in GONE:
                    reader, last = next(self.numbers), None
            if last and self.random.random() < 0.1:
                self.bookmarks.append((target, last))
            await self.pause(gap)

    async def read_all(self, target: Stream, **notes: Any) -> Entry | None:
        """The last page of a new reader that has got to the end, or None if there is no such channel."""
        reader, offset = next(self.numbers), "-1"
        while True:
            page = await self.web.ask("read", "GET", target, {"offset": offset}, reader=reader, **notes)
            if page.get("fresh"):
                return page
            if page.get("code") == "NO_SUCH_CHANNEL":
                return None
            if page["outcome"] == "ok":
                offset = page["offset"]
            else:
                reader, offset = (next(self.numbers), "-1") if page.get("code") in GONE else (reader, offset)
                await self.pause(0.1)

    async def append_if_unchanged(self, target: Stream) -> None:
        """If the channel has become shorter, it is filled up to the old position, and that is tried again."""

        async def append(last: Entry, **notes: Any) -> Entry:
            headers = {"If-Match": f'"{last["offset"]}"'}
            return await self.post(
                target, self.bodies(1), headers, reader=last["reader"], expects=last["next"], **notes
            )

        while True:
            last = await self.read_all(target)
            while (entry := await append(last))["outcome"] == "ok":
                last = entry
                await self.pause(0.1)
            end = await self.read_all(target)
            if (lacking := last["next"][1] - end["next"][1]) >= 0:
                if lacking:
                    await self.post(target, self.bodies(lacking), {})
                await append(last, aimed=True)

    def commit(self, target: Stream, offset: str, attach: Entry) -> Coroutine[Any, Any, Entry]:
        query = {"call": "commit", "offset": offset}
        return self.web.ask("commit", "POST", target, query, held_in=attach["era"])

    async def hold(self, target: Stream) -> None:
        while True:
            attach = await self.web.ask("attach", "POST", target, {"call": "attach", "group": "default"})
            if attach["outcome"] != "ok":
                await self.pause(0.1)
                continue
            offset, is_over, until = attach["offset"], False, now() + self.random.uniform(2, 20)
            while not is_over and now() < until:
                mode = self.random.choice(MODES)
                async for page in self.web.pages(target, {"group": "default"}, offset, mode, held_in=attach["era"]):
                    is_over = page.get("code") in ENDS_A_HOLD
                    offset = page["offset"] if page["outcome"] == "ok" else offset
                await self.commit(target, offset, attach)
                await self.pause(0.05)
            self.bookmarks.append((target, attach | {"offset": offset}))

    async def revisit(self, era: int) -> None:
        """Tries the offsets of earlier eras, once this era has given their positions and tokens to others."""
        earlier = [(target, entry) for target, entry in self.bookmarks if entry["era"] < era]
        for target, entry in self.random.sample(earlier, min(len(earlier), 400)):
            if entry["op"] == "attach":
                await self.commit(target, entry["offset"], entry)
                query, notes = {"group": "default"}, {"held_in": entry["era"]}
            else:
                query, notes = {}, self.origin(entry) | {"reader": entry["reader"], "revisits": True}
            mode = self.random.choice(("plain", "sse"))
            async with contextlib.aclosing(self.web.pages(target, query, entry["offset"], mode, **notes)) as pages:
                await anext(pages, None)

    async def read_back(self, era: int) -> None:
        """Reads every channel from its start, and so mostly from disk."""
        for target in sorted(self.streams):
            start = now()
            last = await asyncio.wait_for(self.read_all(target), PATIENCE)
            self.record.write("read_back", stream=target.path, era=era, start=start, reader=last and last["reader"])

    async def use_library(self, addresses: list[str], cluster: str, knows_id: bool) -> None:
        """Sends and holds through the Python library, and returns once that says `WRONG_CLUSTER`."""
        sys.path.append(str(Path(__file__).resolve().parents[3] / "clients/python/src"))
        import runnel

        # It warns of refusals that are still unread when a client ends.
        logging.getLogger("runnel").setLevel(logging.ERROR)

        def note(op: str, target: Stream, start: float, outcome: str = "ok", **fields: Any) -> Entry:
            entry = {"op": op, "stream": target.path, "start": start, "end": now(), "outcome": outcome, **fields}
            self.record.write("http", **entry, era=self.era_of_cluster[cluster], native=True)
            return entry | {"era": self.era_of_cluster[cluster]}

        async def send(target: Stream) -> None:
            while True:
                (body,), start = self.bodies(1), now()
                try:
                    async with self.writing():
                        position = await client.send(target.path.split("/")[-1], body, topic=TOPIC)
                    note("append", target, start, sent=[name(body)], next=tuple(position))
                except (runnel.Refused, runnel.Unknown) as error:
                    outcome = "refused" if isinstance(error, runnel.Refused) else "unknown"
                    note("append", target, start, outcome, sent=[name(body)], code=error.code.name)
                    if error.code.name == "WRONG_CLUSTER":
                        return
                await self.pause(0.02)

        async def hold(target: Stream) -> None:
            while True:
                try:
                    start = now()
                    held = await client.attach(target.path.split("/")[-1], topic=TOPIC)
                    notes = {"held_in": note("attach", target, start, given=held.token, next=held.committed)["era"]}
                    async for message in held:
                        note("read", target, now(), ids=[name(message.text)], next=message.position, **notes)
                        if self.random.random() < 0.1:
                            start, outcome = now(), "unknown"
                            try:
                                await held.commit(message)
                                outcome = "ok"
                            finally:
                                note("commit", target, start, outcome, after=message.position, **notes)
                except (runnel.Refused, runnel.Unknown, runnel.HoldLost) as error:
                    if error.code.name == "WRONG_CLUSTER":
                        return
                    await self.pause(0.1)

        own = self.shared[SHARED // 2 + knows_id :: 2]
        async with runnel.Client(addresses, cluster=cluster if knows_id else None) as client:
            await asyncio.gather(*map(send, self.shared[knows_id::2]), *map(hold, own))
