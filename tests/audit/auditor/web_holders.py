"""The rest of the load of the act `http`: holders of both kinds, leases and expiry; and the act itself."""

import asyncio
import contextlib
import time

from . import web_cases, wire
from .client import Client
from .cluster import PATIENCE, Cluster, become_whole, describe
from .record import now
from .web import JSON, PORT, Stream, name
from .web_load import MODES, Streams

TOPIC = {"idle": wire.NEVER, "history": wire.NEVER, "add_groups": ["default"], "backoff": 900, "max_backoff": 2000}
ENDS_A_HOLD = ("DISPLACED", "HOLD_LOST")
DEFAULT_LEASE = 60
# A node carries a request for 10 s, so by then nothing that was given up is still under way.
QUIET = 11


class WithHttp(Cluster):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        for node in self.nodes:
            node.options += ["--http", f"{node.host}:{PORT}"]


class Translator:
    """Records what a native client does in the terms of HTTP."""

    def __init__(self, record):
        self.record, self.expect = record, lambda *_: None

    def write(self, kind, **event):
        entry = {"stream": f"topics/{event.get('topic')}/{event.get('channel')}", "native": True, "status": None}
        entry |= {"after": None, "hold": event.get("token") or None}
        if kind == "delivery":
            page = {"ids": [event["digest"]], "next": event["position"], "start": 0, "end": now()}
            self.record.write("http", **entry, **page, op="read", outcome="ok")
        elif kind == "call" and event["operation"] in ("send", "attach", "commit"):
            entry |= {key: event.get(key) for key in ("start", "end", "outcome", "code")} | {"op": event["operation"]}
            if entry["op"] == "send":
                entry |= {"op": "append", "sent": [event["digest"]], "next": event.get("position")}
            elif entry["op"] == "attach":
                entry |= {"attaches": True, "given": entry["hold"], "hold": None, "next": event.get("committed")}
            else:
                entry |= {"after": event["position"], "commits": True}
            self.record.write("http", **entry)


class Holders(Streams):
    async def prepare(self):
        self.steady = Client(self.prefix, await describe(self.addresses), Translator(self.record))
        await self.steady.call("admin", ("", "", ""), {"create_topic": {"name": "web", **TOPIC}}, shard=0)
        # Settings may take a second to reach every shard.
        await asyncio.sleep(1.2)
        self.held = await asyncio.gather(*(self.make("held", root="topics/web") for _ in range(30)))

    def call(self, call, stream, offset=None, notes={}, **query):
        query = {"call": call} | ({"offset": offset} if offset else {}) | {k.rstrip("_"): v for k, v in query.items()}
        notes = notes | {"commits": call == "commit" or "commit" in query, "span": query.get("for", 0) / 1000}
        notes |= {"attaches": call == "attach", "lease": query.get("lease", DEFAULT_LEASE * 1000) / 1000}
        return self.web.ask(call, "GET" if call == "inspect" else "POST", stream, query, **notes)

    async def hold(self, stream):
        """Attaches in one of the four ways, and goes on by offsets until it is refused. Then it tries everything."""
        query = {"group": "default"} | ({"format": "messages"} if self.random.random() < 0.5 else {})
        offset, over = None, False
        if self.random.random() < 0.4:
            offset = (await self.insist(lambda: self.call("attach", stream, group="default"))).get("offset")
        while not over:
            mode, notes = self.random.choice(MODES), {"attaches": not offset, "lease": DEFAULT_LEASE}
            async with contextlib.aclosing(self.web.pages(stream, query, offset or "-1", mode, **notes)) as pages:
                async for page in pages:
                    over = page.get("code") in ENDS_A_HOLD
                    if page["outcome"] == "ok":
                        offset = page["offset"]
                        if page["ids"] and self.running:
                            self.spawn(self.writers, self.handle(stream, offset))
            await self.rest(0.3 if mode == "catch-up" else 0.05)
        await self.rest(0.5)
        await self.call(self.random.choice(("commit", "detach", "fail", "resume")), stream, offset)
        await self.call("suspend", stream, offset, for_=60_000, commit="true")
        async for _ in self.web.pages(stream, query, offset, self.random.choice(MODES)):
            pass

    async def handle(self, stream, offset):
        luck, span = self.random.random(), self.random.randrange(1000, 5000)
        await self.rest(0.05)
        if luck < 0.02:
            await self.call("suspend", stream, offset, for_=span)
        elif luck < 0.04:
            await self.call("suspend", stream, offset, for_=span, commit="true")
        elif luck < 0.05:
            await self.call("fail", stream, offset)
        elif luck < 0.055:
            await self.call("detach", stream, offset)
            await self.take_over(stream)
        elif luck < 0.7:
            await self.insist(lambda: self.call("commit", stream, offset))

    async def take_over(self, stream):
        self.spawn(self.holders, self.hold(stream))

    async def hold_natively(self, stream):
        hold = await self.steady.attach(("web", stream.path.split("/", 2)[2], "default"), 1 << 16)
        while hold and (position := await hold.take()):
            if self.random.random() < 0.5:
                await hold.commit(position)

    async def borrow(self, stream):
        self.spawn(self.holders, self.hold_natively(stream))
        await self.rest(1.5)
        await self.take_over(stream)

    async def send_natively(self, stream):
        message = self.message(stream)
        place = ("web", stream.path.split("/", 2)[2], "")
        await self.steady.call("send", place, {"body": message.encode()}, digest=name(message))

    async def lapse(self):
        """Uses a short lease within its span, and then leaves it for longer than it can last."""
        stream, span = Stream(f"topics/web/{self.prefix}/lease-{next(self.serials)}", JSON), self.random.choice((2, 4))
        offset = (await self.insist(lambda: self.call("attach", stream, group="default", lease=span * 1000)))["offset"]
        for gap in (0.6 * span, 0.7 * span, 0.7 * span, 1.25 * span + 11.6):
            await asyncio.sleep(gap)
            await self.insist(lambda: self.call("commit", stream, offset))

    async def expire(self):
        """A channel with an expiry is probed, kept alive in one of several ways, left to go, and made again."""
        way, ttl = self.random.choice(("append", "read", "date", "unread", "suspended")), self.random.choice((2, 3))
        root = "topics/web" if way in ("unread", "suspended") else "stream"
        stream = Stream(f"{root}/{self.prefix}/brief-{next(self.serials)}", JSON)
        date = int(now()) + ttl + 1 if way == "date" else None
        expiry = {"Stream-Expires-At": time.strftime("%FT%TZ", time.gmtime(date))} if date else {"Stream-TTL": ttl}

        async def probe(span):
            until = now() + span
            while now() < until:
                await asyncio.sleep(self.random.uniform(0.2, 0.7))
                await self.web.ask("head", "HEAD", stream)

        headers = {"Content-Type": JSON}
        if (await self.web.ask("create", "PUT", stream, headers=headers | expiry))["outcome"] != "ok":
            return
        first = await self.append(stream, self.batch(stream), ("model", 0, 0), headers=expiry)
        if first["outcome"] != "ok" or first["end"] - first["start"] > 1:
            return
        await probe(ttl / 2)
        if way == "append":
            await self.append(stream, self.batch(stream))
        elif way != "date":
            await self.web.ask("read", "GET", stream)
        if root != "stream":
            await probe(2 * ttl)
            offset = (await self.insist(lambda: self.call("attach", stream, group="default")))["offset"]
            offset = first["offset"] + offset[offset.index(".") :]
            if way == "suspended":
                await self.call("suspend", stream, offset, for_=2500 * ttl, commit="true")
                await probe(2 * ttl)
            else:
                await self.call("commit", stream, offset)
        await probe(ttl + 2)
        gone = (await self.web.ask("head", "HEAD", stream))["status"] == 404
        self.record.write("expiring", stream=stream.path, ttl=ttl, date=date, grouped=root != "stream")
        if gone:
            await web_cases.rebirth(self, stream, first["offset"])

    async def run(self, stop):
        self.holders = set()
        await self.start_streams()
        for stream in self.held:
            await self.take_over(stream)

        def any_held():
            return self.random.choice(self.held)

        for gap, action in [
            (1 / 50, lambda: self.write_plainly(any_held())),
            (1 / 15, lambda: self.send_natively(any_held())),
            (1 / 4, lambda: self.take_over(any_held())),
            (1, lambda: self.borrow(any_held())),
            (1, lambda: self.call("suspend", any_held(), group="default", for_=self.random.randrange(1000, 4000))),
            (3, lambda: self.call("resume", any_held(), group="default")),
            (1 / 15, lambda: self.call("inspect", any_held())),
            (1 / 10, lambda: self.look(any_held())),
            (1, self.lapse),
            (1 / 3, self.expire),
        ]:
            self.spawn(self.writers, self.repeat(gap, action))
        await stop

    async def settle(self):
        self.running = False
        await become_whole(self.addresses)
        self.record.write("healed")
        deadline = now() + PATIENCE
        await asyncio.sleep(QUIET)
        while self.writers and now() < deadline:
            await asyncio.sleep(0.1)
        self.record.expect("7", "every writer comes to an end", 0, len(self.writers))
        for start in range(0, len(self.lasting), 20):
            await asyncio.gather(*map(self.read_back, self.lasting[start : start + 20]))
        # An SSE response or a long-poll of the load lasts 6 s at most.
        await asyncio.sleep(7)
        self.record.write("end")
