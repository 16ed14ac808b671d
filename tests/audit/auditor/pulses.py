"""Pulses: a steady trickle of messages through every shard, which shows when each shard served and when it did not.

A pulse is one send, and is `done` once it has been acknowledged and delivered. Nothing here judges. The rules are in
pulse_rules.py.
"""

import asyncio
import json
import subprocess
import sys

from . import wire
from .libraries import DRIVERS, Driver
from .record import digest, now
from .trials import TOPIC, Trials

PULSE_GAP = 0.4
LIBRARY_GAP = 1
DEADLINE = 90
# Commits trail the sends by this many messages, so that a shard which refuses sends still has commits to make.
BACKLOG = 500


class Pulses(Trials):
    async def prepare(self):
        await super().prepare()
        self.running, self.tasks, self.processes, self.series = True, [], [], []
        self.windows, self.reports = [], []
        for shard in self.cluster["shards"][1:]:
            self.tasks.append(asyncio.create_task(self.pulse(shard["id"])))

    def begin(self, shard, library):
        place = self.place_in(shard, "pulse")
        self.finish("pulse", place, shard=shard, library=library, pulses=[], commits=[], windows=self.windows)
        self.series.append(self.finished[-1])
        return place, self.finished[-1]

    def is_behind(self, shards, time):
        """Whether one of the shards has yet to complete a pulse that began at this time or later."""
        own = (series["pulses"] for series in self.series if series["shard"] in shards)
        return not all(any(pulse["start"] >= time and pulse["done"] for pulse in pulses) for pulses in own)

    async def pulse(self, shard):
        """The pulses of the audit's own client, which go on while earlier ones are unanswered."""
        (place, series), calls, arrivals = self.begin(shard, None), [], {}
        series["reports"] = self.reports
        await self.operator.call("append", (*place[:2], ""), {"messages": [self.message() for _ in range(BACKLOG)]})
        hold = await self.clients[0].attach(place, 1 << 20)

        def arrival(position):
            return arrivals.setdefault(position, asyncio.Event())

        async def consume():
            while position := await hold.take():
                arrival(position).set()

        async def send(message):
            series["pulses"].append(pulse := {"start": now(), "done": None, "digest": digest(message)})
            call = await self.send(self.operator, place, message)
            pulse.update(outcome=call["outcome"], code=call.get("code"))
            if call["outcome"] == "ok":
                await arrival(call["position"]).wait()
                pulse["done"] = now()

        async def commit(position):
            series["commits"].append(entry := {"start": now(), "done": None})
            if (await hold.call("commit", wire.from_position(position)))["outcome"] == "ok":
                entry["done"] = now()

        consumer = asyncio.create_task(consume())
        while self.running:
            calls.append(asyncio.create_task(send(self.message())))
            if (seq := len(series["commits"]) + 1) <= hold.taken[1]:
                calls.append(asyncio.create_task(commit((hold.taken[0], seq))))
            await asyncio.sleep(self.random.uniform(0.5, 1.5) * PULSE_GAP)
        await asyncio.wait(calls, timeout=DEADLINE)
        consumer.cancel()

    async def add_libraries(self, runnel, servers):
        """Each library has a process that only sends, and one that only holds and so makes no calls."""
        shards = self.cluster["shards"][1:]
        for library, *command in [
            ("Python", sys.executable, DRIVERS / "driver.py"),
            ("TypeScript", "node", DRIVERS / "driver.mjs"),
        ]:
            sender, holder = [await Driver().start([servers], *command) for _ in range(2)]
            self.processes += [sender.process, holder.process]
            for shard in shards:
                self.tasks.append(asyncio.create_task(self.pulse_driver(shard["id"], library, sender, holder)))
        # The Rust library takes two processes for a channel, so it gets one of each node's shards.
        for shard in {shard["nodes"][0]: shard["id"] for shard in shards}.values():
            self.tasks.append(asyncio.create_task(self.pulse_command_line(shard, runnel, servers)))

    async def take_turns(self, series, exchange):
        """`exchange` sends a text, and returns the send's outcome and what the holder got next."""
        while self.running:
            message = self.message()
            text = message["body"].decode()
            series["pulses"].append(pulse := {"start": now(), "done": None, "digest": digest(message), "sent": text})
            pulse["outcome"], pulse["received"] = await exchange(text)
            if (pulse["outcome"], pulse["received"]) != ("ok", text):
                return
            pulse["done"] = now()
            await asyncio.sleep(self.random.uniform(0.5, 1.5) * LIBRARY_GAP)

    async def pulse_driver(self, shard, library, sender, holder):
        place, series = self.begin(shard, library)
        await holder.ask("attach", place)

        async def exchange(text):
            send = {"body": text, "size": 0, "copies": 0, "pause": 0}
            (result,) = await sender.ask("pipeline", place, sends=[send], timeout=DEADLINE)
            return result["outcome"], await holder.ask("receive", place, keep=True)

        await self.take_turns(series, exchange)

    async def pulse_command_line(self, shard, runnel, servers):
        place, series = self.begin(shard, "Rust")
        options = [place[1], "--topic", TOPIC, "--servers", servers, "--deadline", f"{DEADLINE}s", "--json"]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        sender = await asyncio.create_subprocess_exec(runnel, "send", "--lines", *options, **pipes)
        holder = await asyncio.create_subprocess_exec(runnel, "consume", *options, **pipes)
        self.processes += [sender, holder]

        async def printed(process):
            return json.loads(await asyncio.wait_for(process.stdout.readline(), DEADLINE + 10) or "{}")

        async def exchange(text):
            sender.stdin.write(f"{text}\n".encode())
            try:
                return "ok" if "position" in await printed(sender) else "failed", (await printed(holder)).get("body")
            except TimeoutError:
                return "unknown", None

        await self.take_turns(series, exchange)

    async def send_markers(self):
        """One message in each shard, whose bytes can be found in a node's log."""
        markers = {}
        for shard in self.cluster["shards"][1:]:
            place, message = self.place_in(shard["id"], "marker"), {"body": self.random.randbytes(32)}
            markers[place] = message
        await asyncio.gather(*(self.send(self.operator, *marker) for marker in markers.items()))
        return markers

    async def read_marker(self, place, message):
        self.finish("marker", place, digest=digest(message), read=await self.operator.call("read", place))

    async def settle(self):
        self.running = False
        await asyncio.gather(*self.tasks)
        for process in self.processes:
            if process.returncode is None:
                process.kill()
        for series in self.series:
            if not series["library"]:
                series["reports"] = [concerning(report, series["shard"]) for report in self.reports]
        await super().settle()


def concerning(report, shard):
    """What one run of `runnel cluster status` said of one shard."""
    status = report["status"] or {}
    state = next((line["state"] for line in status.get("shards", ()) if line["shard"] == shard), None)
    problems = [problem for problem in status.get("problems", ()) if shard in problem["shards"]]
    return {
        **{"start": report["start"], "end": report["end"], "healthy": status.get("healthy"), "state": state},
        "causes": [cause for problem in problems for cause in problem["causes"]],
        "remedies": sum(len(problem["remedies"]) for problem in problems),
        "summaries": [problem["summary"] for problem in problems],
    }
