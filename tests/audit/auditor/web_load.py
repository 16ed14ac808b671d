"""The load of the act `http`: writers and readers of streams. Nothing here judges; it only provokes and records."""

import asyncio
import contextlib
import itertools
import json

from .record import now
from .web import BYTES, JSON, TEXT, TIMEOUT, Stream, Web, name

MODES = ("catch-up", "long-poll", "sse")
STALL = 8
TOO_EARLY = ("GAP", "EPOCH_BEGUN_LATE")


class Streams:
    def __init__(self, addresses, prefix, record, random):
        self.addresses, self.prefix, self.record, self.random = addresses, prefix, record, random
        self.web = Web([address.rsplit(":", 1)[0] for address in addresses], record, random)
        self.running, self.serials, self.thawed = True, itertools.count(), asyncio.Event()
        # Writers end when the load stops. Readers are then left to reach the ends by themselves.
        self.writers, self.readers, self.lasting, self.ends, self.epochs = set(), set(), [], {}, {}

    def spawn(self, tasks, coroutine):
        def done(task):
            tasks.discard(task)
            if not task.cancelled() and task.exception():
                self.record.expect("nodes", "every answer has the documented form", None, repr(task.exception()))

        task = asyncio.create_task(coroutine)
        tasks.add(task)
        task.add_done_callback(done)

    async def rest(self, mean):
        await asyncio.sleep(min(self.random.expovariate(1 / mean), 4 * mean))

    async def repeat(self, gap, action):
        while self.running:
            self.spawn(self.writers, action())
            await self.rest(gap)

    async def insist(self, request):
        """Repeats a request until its answer is one that a repeat would not change."""
        while (entry := await request())["outcome"] == "unknown" or entry["status"] in (429, 503):
            await asyncio.sleep(0.05)
        return entry

    async def make(self, kind, type=JSON, root="stream"):
        stream = Stream(f"{root}/{self.prefix}/{kind}-{next(self.serials)}", type)
        await self.insist(lambda: self.web.ask("create", "PUT", stream, headers={"Content-Type": type}))
        self.record.write("lasting", stream=stream.path)
        self.lasting.append(stream)
        return stream

    def message(self, stream, size=None):
        text = f"{self.prefix}-{next(self.serials)}-{self.random.randbytes(size or self.random.randrange(60)).hex()}"
        return json.dumps(text) if stream.type == JSON else text + ";"

    def batch(self, stream, size=None):
        count = self.random.choice((1, 1, 2, 7)) if stream.type == JSON else 1
        return [self.message(stream, size) for _ in range(count)]

    def append(self, stream, messages, producer=None, order=None, closes=False, headers={}, **notes):
        body = f"[{','.join(messages)}]" if stream.type == JSON and messages else "".join(messages)
        headers = headers | {"Content-Type": stream.type}
        headers |= dict(zip(("Producer-Id", "Producer-Epoch", "Producer-Seq"), producer or ()))
        headers |= ({"Stream-Seq": order} if order else {}) | ({"Stream-Closed": "true"} if closes else {})
        notes |= {"sent": [name(m) for m in messages], "producer": producer, "order": order, "closes": closes}
        # An impatient writer's repeat races its first request.
        patience = self.random.choice((0.3, TIMEOUT)) if self.running else TIMEOUT
        return self.web.ask("append", "POST", stream, {}, headers, body.encode(), patience, **notes)

    async def write_plainly(self, stream):
        messages = self.batch(stream)
        if (await self.append(stream, messages))["outcome"] == "unknown" and self.random.random() < 0.5:
            await self.append(stream, messages)

    async def write_once(self, stream, producer, **more):
        messages = self.batch(stream)
        while True:
            entry = await self.insist(lambda: self.append(stream, messages, producer, **more))
            if entry.get("code") not in TOO_EARLY or self.epochs[stream, producer[0]] > producer[1]:
                break
            await asyncio.sleep(0.05)
        if entry["outcome"] == "ok" and self.random.random() < 0.1:
            await self.append(stream, messages, producer, **more)
        return entry["outcome"] == "ok"

    async def produce(self, stream, who, epoch=0):
        """Appends with up to four requests under way. Now and then a successor starts, and this one goes on."""
        seq, succeeded = 0, False
        self.epochs[stream, who] = epoch
        while self.running:
            width = self.random.choice((1, 1, 4))
            if not all(await asyncio.gather(*(self.write_once(stream, (who, epoch, seq + n)) for n in range(width)))):
                return
            seq += width
            if not succeeded and self.random.random() < 0.03:
                succeeded = True
                self.spawn(self.writers, self.produce(stream, who, epoch + 1))
            await self.rest(0.25)

    async def write_in_order(self, stream):
        """Rivals take their orders from the clock, and some are overtaken."""
        order, messages = f"{now():.6f}", self.batch(stream)
        await self.rest(0.02)
        await self.insist(lambda: self.append(stream, messages, order=order))

    async def answer(self):
        """A short stream that is closed while another writer goes on."""
        type, root = self.random.choice((JSON, TEXT)), self.random.choice(("stream", "topics/web"))
        stream = await self.make("answer", type, root)
        self.epochs[stream, "model"] = 0
        self.spawn(self.readers, self.follow(stream))
        for seq in range(last := self.random.randrange(1, 8)):
            await self.write_once(stream, ("model", 0, seq))
            await self.rest(0.1)
        closing = self.write_once(stream, ("model", 0, last), closes=True)
        if self.random.random() < 0.3:
            closing.close()
            closing = self.insist(lambda: self.append(stream, [], closes=True))
        await asyncio.gather(self.write_plainly(stream), closing, self.write_plainly(stream))
        await asyncio.gather(self.write_plainly(stream), self.look(stream))

    async def look(self, stream):
        await self.web.ask("head", "HEAD", stream)
        await self.web.ask("read", "GET", stream, {"offset": "now"}, from_now=True)

    async def follow(self, stream, modes=MODES, offset="-1", **notes):
        """Goes on from each answer's offset until the stream is closed, or the load is over and it has everything."""
        reader, reached = next(self.serials), (0, 0)
        self.record.write("reader", stream=stream.path, reader=reader)
        while stream not in self.ends or reached < self.ends[stream]:
            mode = self.random.choice(modes)
            async with contextlib.aclosing(self.web.pages(stream, {}, offset, mode, reader=reader, **notes)) as pages:
                async for page in pages:
                    if page["outcome"] == "ok":
                        offset, reached = page["offset"], page["next"]
                        if page.get("closed"):
                            return
            await self.rest(0.3 if mode == "catch-up" else 0.05)

    async def stall(self, stream):
        """Three readers stop reading a stream that outgrows their sockets, and then go on."""

        async def sleeper():
            async for _ in self.web.listen(stream, {}, "-1", STALL + 5, stall=STALL):
                pass

        start = now()
        for _ in range(3):
            self.spawn(self.readers, sleeper())
        self.spawn(self.readers, self.follow(stream, ["sse"], bystander=True))
        while now() < start + STALL / 2:
            await self.append(stream, [self.message(stream, 100_000)])
            await asyncio.sleep(0.05)
        await asyncio.sleep(start + STALL - now())
        self.record.write("stall", stream=stream.path, start=start)
        self.thawed.set()

    async def start_streams(self):
        types = itertools.cycle((JSON, JSON, TEXT, BYTES))
        mixed = await asyncio.gather(*(self.make("mixed", next(types)) for _ in range(12)))
        ordered = await asyncio.gather(*(self.make("ordered", next(types)) for _ in range(4)))
        for stream in mixed + ordered:
            self.spawn(self.readers, self.follow(stream))
        for stream, who in itertools.product(mixed, "ab"):
            self.spawn(self.writers, self.produce(stream, who))
        self.spawn(self.writers, self.stall(await self.make("fat", TEXT)))
        for gap, action in [
            (1 / 60, lambda: self.write_plainly(self.random.choice(mixed))),
            (1 / 30, lambda: self.write_in_order(self.random.choice(ordered))),
            (1 / 20, lambda: self.look(self.random.choice(mixed))),
            (1 / 3, self.answer),
        ]:
            self.spawn(self.writers, self.repeat(gap, action))

    async def read_back(self, stream):
        offset = "-1"
        while True:
            page = await self.insist(lambda: self.web.ask("read", "GET", stream, {"offset": offset}, final=True))
            if page["outcome"] != "ok" or page["fresh"]:
                self.ends[stream] = page.get("next", (0, 0))
                return
            offset = page["offset"]
