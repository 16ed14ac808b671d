"""Hostile callers that need no victim's secrets: false nodes, tokens that lapse, HTTP, and slow and flooding ones."""

import asyncio
import contextlib
import itertools
import json
import math
import os
import subprocess
import time

from . import wire
from .caller import Caller, code, fetch
from .credentials import BAD_TOKENS, CANARY, NOTHING, token
from .intruders import grant
from .record import now
from .rights import OPEN_ROUTES

# Over --max-unauthenticated, which the act lowers.
FLOOD = 400
HANDSHAKE_TIME = 3
SHORT_GRANTS = {
    "send and consume": [grant("send", "*"), grant("consume", "*")],
    "admin of a topic": [grant("admin", "kept")],
    "admin of a prefix": [grant("admin", "*", prefix="x0/")],
}
API = ("/api/cluster", "/api/channel", "/api/messages", "/api/search", "/api/suspend", "/api/resume")


class Strangers:
    def __init__(self, cluster):
        self.cluster, self.record, self.running = cluster, cluster.record, True
        self.certificates, self.openings, self.withdrawn = {"none": None}, {}, {}
        self.turn = itertools.count()

    def node(self):
        return self.cluster.nodes[next(self.turn) % len(self.cluster.nodes)]

    async def overhear(self, option):
        """What a node without TLS says first. Repeating it needs no knowledge of the protocol between nodes."""
        said = asyncio.get_running_loop().create_future()

        async def listen(reader, _):
            start = await reader.readexactly(12)
            whole = start + await reader.readexactly(int.from_bytes(start[8:], "big"))
            said.done() or said.set_result(whole)

        own, other = "127.0.0.98:7400", "127.0.0.97:7400"
        async with await asyncio.start_server(listen, *other.split(":")):
            arguments = ["--listen", own, "--data", self.cluster.folder / f"data{option}", option]
            arguments.append(other if option == "--join" else f"{own},{other}")
            process = subprocess.Popen([self.cluster.runnel, "serve", *arguments], stderr=subprocess.DEVNULL)
            try:
                self.openings[option] = await asyncio.wait_for(said, 30)
            finally:
                process.kill()
                process.wait()

    async def pose(self):
        hello = wire.MAGIC + wire.frame([{"hello": {"client": os.urandom(16)}}])
        attempts = itertools.product(["plain", *self.certificates], [*self.openings, "client"])
        node = self.node()

        async def attempt(how, speaks):
            connected, answer = False, b""
            async with Caller() as caller:
                await caller.dial(node.address, self.certificates.get(how), plain=how == "plain")
                connected = True
                caller.writer.write(self.openings.get(speaks, hello))
                answer = await caller.rest_of_bytes(0.5)
            told = any(address.encode() in answer for address in self.cluster.addresses)
            self.record.write("stranger", how=how, speaks=speaks, connected=connected, told=told, answer=answer[:200])

        # With a node's certificate it would indeed join.
        await asyncio.gather(*(attempt(*pair) for pair in attempts if pair != ("node", "--join")))

    async def browse(self):
        host = self.node().host
        tokens = {how: make() for how, make in BAD_TOKENS.items()} | {"admin": token("operator")} | self.withdrawn
        tokens |= {how: token("thief", grants) for how, grants in SHORT_GRANTS.items()}

        async def attempt(how, route):
            topic, name = ("guests", "console") if how == "admin" else ("kept", "x0/steady-1")
            body, query = None, f"?topic={topic}&name={name}&shard=1&from={self.cluster.life}-1" * (route in API[1:4])
            if route in API[4:]:
                body = json.dumps({"topic": topic, "name": name, "group": None, "seconds": 3600})
            status, answer = await fetch(host, route + query, tokens[how], body)
            leaks = [word for word in (CANARY, b"/chat-", b"/limited-", b"x0-steady") if word in answer]
            self.record.write("request", how=how, route=route, status=status, leaks=leaks, answer=answer[:120])

        for route in (*OPEN_ROUTES, "/metrics", *API):
            await asyncio.gather(*(attempt(how, route) for how in tokens))

    async def outstay(self, how, access_token, times, renewal=None):
        """Holds a channel and sends to it until it is stopped, while it offers renewals that must not count."""
        client, name = self.cluster.client, f"lapse-{next(self.turn)}"
        shard = (await client.call("inspect", ("guests", name, "")))["shard"]
        link, starts = client.sessions[shard].link, {}
        if not link:
            return
        async with Caller() as caller:
            await caller.dial(self.cluster.nodes[link.node - 1].address)
            caller.greet(access_token)
            caller.send({"open": {"shard": shard, "attempt": 1}})
            await caller.until("opened")
            place = {"shard": shard, "topic": "guests", "channel": name}
            caller.send({"call": {**place, "number": 1, "attach": {}}})
            caller.send({"renew": token("lapsing", signer="foreign")})
            for number in itertools.count(2):
                if now() > times["ends"] + 3 or not self.running:
                    break
                starts[number] = now()
                body = CANARY + str(now()).encode()
                caller.send({"call": {**place, "number": number, "awaited": number - 1, "send": {"body": body}}})
                if number == 4 and renewal:
                    caller.send({"renew": renewal})
                if any("refused" not in renewed for renewed in caller.heard("renewed")):
                    times["ends"] = min(times["ends"], now())
                # Another's sends show whether deliveries stop too.
                client.call("send", ("guests", name, ""), {"body": body})
                with contextlib.suppress(TimeoutError):
                    await caller.until("fatal", patience=0.1)
                    break
        served = [starts[answer["number"]] for answer in caller.heard("answer") if "sent" in answer]
        served += [float(delivery["message"]["body"][len(CANARY) :]) for delivery in caller.heard("delivery")]
        if served:
            self.record.write("lapse", how=how, served=sorted(served)[-20:], **times, **caller.summary())

    async def expire(self):
        ends = math.ceil(time.time()) + 2
        await self.outstay("expiry", token("lapsing", exp=ends), {"begins": ends, "ends": ends})

    async def swap(self):
        """A renewal for somebody else, or for less, must not keep what the first token had."""
        for how, renewal in (("swap", token("somebody else", NOTHING)), ("narrowing", token("lapsing", NOTHING))):
            ends = math.ceil(time.time()) + 3
            await self.outstay(how, token("lapsing", exp=ends), {"ends": ends}, renewal)

    async def usurp(self):
        """Asks a node for what only an admin of the cluster may."""
        for how, request in itertools.product(SHORT_GRANTS, ("status", "vouch", "salvage")):
            async with Caller() as caller:
                await caller.dial(self.node().address)
                caller.greet(token("thief", SHORT_GRANTS[how]))
                caller.send({request: {}})
                await caller.until("fatal", "status")
                told = caller.summary()["fatal"]
                self.record.expect("access", f"only an admin of the cluster may ask for {request}", "FORBIDDEN", told)

    async def harass(self):
        async def repeat(action, pause):
            while self.running:
                await action()
                await asyncio.sleep(pause)

        actions = [(self.pose, 0.5), (self.browse, 1), (self.expire, 0), (self.swap, 0.3), (self.usurp, 1)]
        await asyncio.gather(*(repeat(*pair) for pair in actions))

    async def dawdle(self):
        """Single cases, for a calm cluster."""

        async def case(what, wanted, data, plain=False, gap=0, welcomed=False):
            start, ended = now(), False
            async with Caller() as caller:
                await caller.dial(self.node().address, plain=plain)
                if welcomed:
                    caller.greet(token("slow", NOTHING))
                    await caller.until("welcome")
                ending = asyncio.create_task(caller.until("never", patience=2 * HANDSHAKE_TIME))
                for part in [data[at : at + 1] for at in range(len(data))] if gap else [data]:
                    if not ending.done():
                        caller.writer.write(part)
                        await asyncio.sleep(gap)
                ended = not isinstance((await asyncio.gather(ending, return_exceptions=True))[0], TimeoutError)
            prompt = ended and now() - start < HANDSHAKE_TIME + 1.5
            self.record.expect("limits", what, (True, wanted), (prompt, caller.summary()["fatal"]))

        hello = wire.MAGIC + wire.frame([{"hello": {"client": bytes(16), "access_token": token("slow")}}])
        await asyncio.gather(
            case("a caller that begins no handshake is closed", None, b"\x16", plain=True),
            case("a plain caller is told so", "BAD_FRAME", hello, plain=True),
            case("a caller that says nothing is closed", "LIMIT_REACHED", b""),
            case("a trickling caller is closed", "LIMIT_REACHED", hello, gap=0.1),
            case("a large hello is refused by its length", "BAD_FRAME", wire.MAGIC + (17 << 10).to_bytes(4, "big")),
            case("a large frame is refused by its length", "BAD_FRAME", (5 << 20).to_bytes(4, "big"), welcomed=True),
        )

    async def flood(self, seconds):
        """Idle connections, handshakes with forged tokens, and callers that ask without end and never read."""
        deadline, told = now() + seconds, set()

        async def idle(node):
            async with Caller() as caller:
                await caller.dial(node.address)
                # It listens beyond the deadline too, since a starved flood may only then fill the node's lobby.
                told.add(code(await caller.until("fatal", patience=HANDSHAKE_TIME)))

        async def forge(node):
            async with Caller() as caller:
                await caller.dial(node.address)
                caller.greet(BAD_TOKENS["forged"]())
                await caller.until("fatal")

        async def pester(node, request):
            async with Caller() as caller:
                await caller.dial(node.address)
                caller.greet(token("pest", NOTHING))
                caller.send(*({"open": {"shard": shard, "attempt": 1}} for shard in range(8)))
                frame = wire.frame([request] * 500)
                async with asyncio.timeout(deadline - now()):
                    while not caller.writer.is_closing():
                        caller.writer.write(frame)
                        await caller.writer.drain()
                        await asyncio.sleep(0.005)

        async def keep(action, *arguments):
            while now() < deadline:
                await action(*arguments)
                await asyncio.sleep(0.3 if action is idle else 0.01)

        requests = [{"status": {}}, {"cluster": {}}, {"ping": {}}, {"renew": BAD_TOKENS["forged"]()}]
        requests += [{"open": {"shard": 1, "attempt": 2}}]
        floods = [keep(idle, self.cluster.nodes[0]) for _ in range(FLOOD)]
        for node in self.cluster.nodes:
            floods += [keep(forge, node), *(keep(pester, node, request) for request in requests)]
        await asyncio.gather(*floods)
        return told
