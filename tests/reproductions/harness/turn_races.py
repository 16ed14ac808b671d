"""A cluster at a round trip of 10 ms, callers of turns in both languages, and a flood for them to race with."""
import asyncio, contextlib, json, os, subprocess, time

from cluster import Cluster
from links import Links, both_ways, host
from typescript_client import next_report, start_script

# Records a second. `RATE=5` leaves the trigger out.
RATE = int(os.environ.get("RATE", 400))
PATIENCE = float(os.environ.get("PATIENCE", 4))


def distant_cluster():
    links, cluster = Links(), Cluster(3, shards=3)
    links.harm(both_ways([1], [host(node) for node in cluster.ids]), delay_ms=5)
    return cluster


class PythonCaller:
    language = "Python"

    def __init__(self, turns):
        self.turns = turns

    async def call(self, call, name):
        await (self.turns.stop(name) if call == "stop" else self.turns.send(name, "count 1", when_busy=call))


class TypeScriptCaller:
    language = "TypeScript"

    def __init__(self, cluster):
        self.script = start_script("turn_calls.mjs", cluster.servers, stdin=subprocess.PIPE)
        next_report(self.script)

    async def call(self, call, name):
        print(json.dumps([call, name]), file=self.script.stdin, flush=True)
        outcome = await asyncio.to_thread(next_report, self.script)
        assert outcome == "ok", outcome


@contextlib.asynccontextmanager
async def flood(client, name):
    """Repeats one message, as POSTs to a node can. The repeats are stored, but add no turns."""
    record = json.dumps({"type": "message", "id": "repeated", "content": "count 0", "interrupt": False})

    async def send():
        began = time.time()
        for number in range(RATE * 60):
            await asyncio.sleep(began + number / RATE - time.time())
            client.send(name, record, topic="turns").add_done_callback(lambda sent: sent.exception())

    sending = asyncio.create_task(send())
    await asyncio.sleep(0.3)
    try:
        yield
    finally:
        sending.cancel()


async def is_starved(client, caller, call, name):
    """Whether the call outlasts a flood. It must be ok once that has ended."""
    async with flood(client, name):
        calling = asyncio.create_task(caller.call(call, name))
        _, pending = await asyncio.wait([calling], timeout=PATIENCE)
    await calling
    return bool(pending)
