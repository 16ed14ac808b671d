"""The act `secured`: TLS and tokens, with faults, while keys and certificates rotate and strangers call.

Each step of a rotation is made in the middle of a fault. The next waits until every node has been up for as long as
the documents give it to see the files.
"""

import asyncio
import base64
import collections
import json
import math
import os
import re
import resource
import shutil
import ssl
import subprocess

from . import web_rights, wire
from .caller import Caller, fetch
from .client import Client
from .cluster import CLIENTS, Cluster, describe
from .credentials import CANARY, NODE_NAME, issue, token
from .record import Record, now
from .strangers import Strangers

# "Within a second", and as much again.
RELOAD = 2
FLOOD_TIME = 10
CENSUS_PATIENCE = 10
COUNTED, SUSPENDED, PARKED, READ = 40, 5, 3, 12


def secrets_in(text, keys):
    """Every token starts with a JSON object in base64. A body may be shown as text, hex, base64 or numbers."""
    forms = [CANARY, CANARY.hex().encode(), base64.b64encode(CANARY), str(list(CANARY))[1:-1].encode(), *keys]
    found = [form for form in forms if form in text]
    return found + re.findall(rb"eyJ[\w-]{10,}\.[\w-]{10,}|PRIVATE KEY", text)[:3]


def has_its_fields(line: dict[str, object]) -> bool:
    """A node's file has its own log, from standard error, and its audit log, from standard output."""
    return ({"time", "node"} if line.get("log") == "audit" else {"timestamp", "level"}) <= set(line)


class Secured(Cluster):
    def __init__(self, options, folder, record, random):
        super().__init__(options, folder, record, random)
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        self.keys, self.secrets, self.strangers = folder / "keys", set(), Strangers(self)
        self.keys.mkdir()
        os.environ["AUDIT_KEYS"] = str(self.keys)
        self.operate("certs", "create", *(node.host for node in self.nodes))
        self.operate("certs", "create", "--dir", "foreign", "127.0.0.99")
        self.hand_out()
        for key in ("lasting", "first", "foreign"):
            self.add_key(key)
        self.replace("current-key", b"first")
        # The Rust client's token comes from the documented command, and its key is never withdrawn.
        lasting = self.operate("token", "create", "rust", "--admin", "--topic", "*", "--signing-key", "lasting.pem")
        self.environment = {"RUNNEL_TOKEN": lasting, "RUNNEL_TLS_CA": str(self.keys / "trusted.pem")}
        for node in self.nodes:
            node.options += ["--tls", self.keys / node.host, "--token-keys", self.keys / "token-keys.json"]
            node.options += ["--http", f"{node.host}:7480", "--max-unauthenticated", "128", "--log-format", "json"]
            node.environment = {"RUNNEL_LOG": "debug"}

    def operate(self, *arguments):
        done = subprocess.run([self.runnel, *arguments], cwd=self.keys, capture_output=True, text=True, check=True)
        for path in [*self.keys.rglob("*.key"), *self.keys.glob("*.pem")]:
            if b"PRIVATE KEY" in (pem := path.read_bytes()):
                self.secrets.add(pem.splitlines()[1][-24:])
        return done.stdout.strip()

    def replace(self, name, content):
        (self.keys / "next").write_bytes(content)
        (self.keys / "next").rename(self.keys / name)

    def hand_out(self):
        self.replace("trusted.pem", (self.keys / "certs/ca.pem").read_bytes())
        for node in self.nodes:
            shutil.copytree(self.keys / "certs" / node.host, self.keys / node.host, dirs_exist_ok=True)

    def add_key(self, key):
        file = "foreign.json" if key == "foreign" else "token-keys.json"
        identity = self.operate("token", "add-key", "--signing-key", f"{key}.pem", "--token-keys", file)
        (self.keys / f"{key}.id").write_text(identity)

    def make_certificates(self, generation):
        authority, shown = self.keys / "certs", self.strangers.certificates
        for how, names, days in [("node", [NODE_NAME], 1), ("expired", [NODE_NAME], -1), ("web", ["a.example"], 1)]:
            shown[how] = issue(self.keys / f"{how}-{generation}", authority, names, days)
        shown["foreign"] = self.keys / "foreign/127.0.0.99"

    def certificates(self, command):
        self.operate("certs", command)
        self.hand_out()

    async def suffer(self):
        self.shards = (await describe(self.addresses))["shards"][1:]
        self.client = Client("operator", await describe(self.addresses), Record(os.devnull))
        self.make_certificates(1)
        retired = self.strangers.certificates["node"]
        await self.stock("counted")
        self.filled = now()
        self.life, _ = (await self.client.call("send", ("guests", "console", ""), {"body": CANARY}))["position"]
        for option in ("--join", "--peers"):
            await self.strangers.overhear(option)
        harassing = asyncio.create_task(self.strangers.harass())
        await self.strangers.dawdle()
        await self.withstand_flood()

        steps = [
            lambda: self.add_key("second"),
            lambda: self.replace("current-key", b"second"),
            lambda: self.certificates("renew"),
            lambda: self.certificates("new-authority"),
            lambda: (self.certificates("renew"), self.make_certificates(2)),
            lambda: self.certificates("drop-old-authority"),
            lambda: self.certificates("renew"),
        ]
        faults = [self.kill, self.pause, self.terminate, self.kill_two, self.partition, self.kill_all, self.wipe]
        self.random.shuffle(faults)
        for fault, step in zip(faults, steps):
            if not await self.endure(fault, step):
                break
        else:
            self.strangers.certificates["retired"] = retired
            await self.withdraw_key()
            await self.spoil_files()
            flooding = asyncio.create_task(self.strangers.flood(FLOOD_TIME))
            for fault in (self.kill, self.pause, self.isolate, self.roll_back, self.kill_all):
                await self.endure(fault, lambda: None)
            await flooding
        self.strangers.running = False
        await harassing

    async def withdraw_key(self):
        """Good clients have long had tokens of the second key. Others still use the first, on open connections."""
        times, old = {"begins": math.inf, "ends": math.inf}, token("lapsing", key="first", lifetime=3600)
        lapses = asyncio.gather(*(self.strangers.outstay("withdrawal", old, times) for _ in range(8)))
        await asyncio.sleep(1)
        times["begins"] = now()
        self.operate("token", "remove-key", "--", (self.keys / "first.id").read_text())
        times["ends"] = now() + RELOAD
        await lapses
        self.strangers.withdrawn = {"withdrawn": old}

    async def endure(self, fault, step):
        nodes = [self.nodes[number - 1] for number in self.random.choice(self.shards)["nodes"]]
        self.random.shuffle(nodes)
        start, harming = now(), asyncio.create_task(fault(*nodes))
        await asyncio.sleep(0.5)
        step()
        await harming
        self.drop([])
        healed = now()
        recovered = await self.whole()
        self.record.write("fault", name=fault.__name__, nodes=[n.host for n in nodes], start=start, healed=healed)
        print(f"  {fault.__name__:<13} whole {now() - healed:.1f} s after healing", flush=True)
        await asyncio.sleep(RELOAD)
        await self.compare_certificates("a node shows its newest certificate")
        await self.compare_census()
        return recovered

    async def compare_certificates(self, what):
        for node in self.nodes:
            shown = None
            async with Caller(CLIENTS) as caller:
                await caller.dial(node.address)
                shown = caller.writer.get_extra_info("ssl_object").getpeercert(True)
            newest = ssl.PEM_cert_to_DER_cert((self.keys / "certs" / node.host / "node.pem").read_text())
            self.record.expect("access", what, True, shown and shown == newest)

    async def spoil_files(self):
        keys = (self.keys / "token-keys.json").read_bytes()
        self.replace("token-keys.json", keys[: len(keys) // 2])
        first, second = (self.keys / node.host for node in self.nodes[:2])
        (first / "node.pem").write_bytes((first / "node.pem").read_bytes()[:300])
        shutil.copy(self.keys / "foreign/127.0.0.99/node.key", second)
        await asyncio.sleep(RELOAD + 1)
        await self.compare_certificates("a node keeps its certificate while its files are unsound")
        self.replace("token-keys.json", keys)
        self.hand_out()

    async def withstand_flood(self):
        start = now()
        told = await self.strangers.flood(FLOOD_TIME)
        self.record.expect("limits", "a flood displaces itself", True, "OVERLOADED" in told)
        rule = "slow and flooding callers stop no good one"
        self.record.write("window", promise="limits", rule=rule, start=start, shards=[s["id"] for s in self.shards])

    async def stock(self, topic):
        """Makes channels of two messages, of which some are read, some suspended and some parked."""
        settings = {"name": topic, "idle": wire.NEVER, "history": wire.NEVER, "max_attempts": 1}
        await self.client.call("admin", ("", "", ""), {"create_topic": settings}, shard=0)
        await asyncio.sleep(1.2)
        done = collections.Counter()

        async def fill(number):
            place = (topic, f"c/chat-{number:02}", "default")
            message = {"body": CANARY * 49, "headers": [{"name": "h", "value": CANARY}]}
            made = [await self.client.call("send", place, message) for _ in range(2)]
            if number < READ + PARKED:
                hold = await self.client.attach(place, 65536)
                await hold.take()
                made.append(await (hold.commit(await hold.take()) if number < READ else hold.call("fail")))
                hold.end()
                await hold.call("detach")
            elif number < READ + PARKED + SUSPENDED:
                made.append(await self.client.call("suspend", place, {"duration": 3_600_000}))
            done.update(call["operation"] for call in made if call["outcome"] == "ok")

        await asyncio.gather(*map(fill, range(COUNTED)))
        return done

    async def metrics(self):
        sums = collections.Counter()
        for node in self.nodes:
            _, text = await fetch(node.host, "/metrics", token("prometheus"), source=CLIENTS)
            for name, value in re.findall(r"^runnel_(\S+) (\S+)$", text.decode(), re.M):
                sums[name] = max(sums[name], float(value)) if "oldest" in name else sums[name] + float(value)
        return sums

    async def compare_census(self):
        unread, size, deadline = COUNTED - READ, len(CANARY) * 50, now() + CENSUS_PATIENCE
        while True:
            wanted = {
                "live_channels": (COUNTED, COUNTED),
                "unread_channels": (unread, unread),
                "suspended_channels": (SUSPENDED, SUSPENDED),
                "parked_channels": (PARKED, PARKED),
                "unread_bytes": (2 * unread * size, 2 * unread * (size + 48)),
                "oldest_unread_age_seconds": (now() - self.filled - 1, math.inf),
            }
            sums = await self.metrics()
            got = {name: sums.get(name + '{topic="counted"}', -1) for name in wanted}
            # Shards are handed back for a while, and nodes are not scraped at one instant.
            if all(low <= got[name] <= high for name, (low, high) in wanted.items()) or now() > deadline:
                return self.record.write("scrape", wanted=wanted, got=got)
            await asyncio.sleep(0.3)

    async def conclude(self):
        """With the load gone, the counters must move by just what one client does."""
        await asyncio.sleep(RELOAD)
        before = await self.metrics()
        done = await self.stock("recounted")
        for node in self.nodes:
            async with Caller(CLIENTS) as caller:
                await caller.dial(node.address)
                caller.greet(token("thief", signer="foreign"))
                await caller.until("fatal")
        await asyncio.sleep(RELOAD)
        after = await self.metrics()
        wanted = {"sends_total": done["send"], "acknowledgment_seconds_count": done["send"], "births_total": COUNTED}
        wanted |= {
            "commits_total": done["commit"],
            "suspensions_total": done["suspend"],
            "failures_total": done["fail"],
        }
        wanted["refused_tokens_total"] = len(self.nodes)
        self.record.write("scrape", wanted=wanted, got={name: after[name] - before[name] for name in wanted})
        self.record.write("census", sums={name: value for name, value in after.items() if "{topic=" in name})
        members = [member["address"].decode() for member in (await describe(self.addresses))["members"]]
        self.record.expect("access", "no stranger has joined", self.addresses, members)
        self.client.die()
        await web_rights.run(self)
        for node in self.nodes:
            text = node.log.read_bytes()
            self.record.write("log", node=node.host, size=len(text), found=secrets_in(text, self.secrets))
            lines = text.splitlines()[:-1]
            odd = [line for line in lines if not (line[:1] == b"{" and has_its_fields(json.loads(line)))]
            self.record.expect("logs", "each line of a log is an object", [], odd[:3])
        logged = any(re.search(rb"(?m)^(?=.*console)(?=.*operator)", node.log.read_bytes()) for node in self.nodes)
        self.record.expect("logs", "the console's suspensions are logged with channel and subject", True, logged)
