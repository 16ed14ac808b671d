"""Trials of the client libraries, which make promise 2 for pipelined sends, notice a fork, and defer reattaches.

The Python and TypeScript libraries each run in a driver, a process that makes the calls that it is told to and prints
their outcomes. The Rust library is reached through `runnel send --lines`.
"""

import asyncio
import json
import subprocess
import sys
from pathlib import Path

from .record import digest
from .trials import MAX_MESSAGE_BYTES, MAX_UNREAD_MESSAGES, TOPIC, Trials

DRIVERS = Path(__file__).resolve().parents[1] / "drivers"
# The ways in which a send is made to fail. The first three are refused by the node, and the last by the library.
FLAWS = ("over the topic's size", "over the unread limit", "wrong position", "over any size")
MOST_ROUNDS = 6


class Driver:
    async def start(self, addresses, *command):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "limit": 1 << 24}
        self.process = await asyncio.create_subprocess_exec(*command, ",".join(addresses), **pipes)
        self.awaited, self.listener = {}, asyncio.create_task(self.listen())
        return self

    async def listen(self):
        async for line in self.process.stdout:
            answer = json.loads(line)
            self.awaited.pop(answer["channel"]).set_result(answer["result"])
        for future in self.awaited.values():
            future.set_exception(EOFError("a driver has ended"))

    def ask(self, command, place, **fields):
        order = {"command": command, "topic": TOPIC, "channel": place[1], **fields}
        self.process.stdin.write(json.dumps(order).encode() + b"\n")
        return self.awaited.setdefault(place[1], asyncio.get_running_loop().create_future())


class Libraries(Trials):
    async def start_drivers(self, runnel):
        self.runnel = runnel
        self.drivers = {
            "Python": await Driver().start(self.addresses, sys.executable, DRIVERS / "driver.py"),
            "TypeScript": await Driver().start(self.addresses, "node", DRIVERS / "driver.mjs"),
        }

    def plan_send(self, flaw=None):
        """What a driver is to send: the body, padded to `size`, as one message or as an append of `copies`."""
        message = self.message()
        send = {"body": message["body"].decode(), "digest": digest(message), "flaw": flaw}
        # A pause lets answers arrive while later sends are still being made.
        send["pause"] = self.random.uniform(0, 0.03) if self.random.random() < 0.03 else 0
        send["size"] = {"over the topic's size": MAX_MESSAGE_BYTES + 1, "over any size": (1 << 20) + 1}.get(flaw, 0)
        send["copies"] = 1 if flaw == "wrong position" or (not flaw and self.random.random() < 0.1) else 0
        if flaw == "over the unread limit":
            # The append must be within the topic's size, and so its copies are empty.
            send |= {"body": "", "digest": digest({}), "copies": MAX_UNREAD_MESSAGES + 1}
        return send

    async def pipeline(self):
        """Makes many sends without looking at any, and then sends those that were refused again, in order."""
        library, place, rounds = self.random.choice(list(self.drivers)), self.place("pipeline"), []
        sends = [self.plan_send() for _ in range(self.random.choice((5, 30, 400, 900)))]
        if self.random.random() < 0.6:
            sends.insert(self.random.randrange(len(sends)), self.plan_send(self.random.choice(FLAWS)))
        while sends and len(rounds) < MOST_ROUNDS:
            timeout = self.random.choice((0.05, 0.15, 0.5, 30, 30, 30))
            results = await self.drivers[library].ask("pipeline", place, sends=sends, timeout=timeout)
            ended = [{"digest": s["digest"], "flaw": s["flaw"], **result} for s, result in zip(sends, results)]
            rounds.append({"timeout": timeout, "sends": ended})
            if any(result["outcome"] == "unknown" for result in results):
                break
            sends = [s for s, result in zip(sends, results) if result["outcome"] == "refused" and not s["flaw"]]
        self.finish("pipeline", place, library=library, rounds=rounds)

    async def send_lines(self):
        """One line in the middle is over the topic's size."""
        place, lines = self.place("lines"), [self.message()["body"] for _ in range(600)]
        flawed = self.random.randrange(len(lines))
        lines[flawed] = lines[flawed].ljust(MAX_MESSAGE_BYTES + 1)
        options = ["--topic", TOPIC, "--servers", ",".join(self.addresses), "--deadline", "90s"]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE}
        process = await asyncio.create_subprocess_exec(self.runnel, "send", place[1], "--lines", *options, **pipes)
        _, errors = await process.communicate(b"\n".join(lines) + b"\n")
        before = [digest({"body": line}) for line in lines[:flawed]]
        self.finish("lines", place, before=before, status=process.returncode, errors=errors.decode()[-300:])

    async def idle_hold(self):
        """A hold has no news for a while, so that its library defers it in a failover. Then it gets some."""
        library, place, message = self.random.choice(list(self.drivers)), self.place("idle"), self.message()
        await self.drivers[library].ask("attach", place)
        receiving = self.drivers[library].ask("receive", place)
        await asyncio.sleep(self.random.uniform(0, 8))
        news = self.random.choice(("message", "message after a suspension", "newer hold"))
        if news == "message after a suspension":
            await self.operator.call("suspend", place, {"duration": 1000})
        call = await (
            self.operator.call("lease", place, 1000)
            if news == "newer hold"
            else self.send(self.operator, place, message)
        )
        wanted = message["body"].decode()
        self.finish("idle", place, library=library, news=news, call=call, wanted=wanted, received=await receiving)

    async def fork(self):
        place, names = self.place("fork"), ("before", "child", "after")
        messages = {name: self.message() for name in names}
        bodies = {name: message["body"].decode() for name, message in messages.items()}
        result = await self.drivers["Python"].ask("fork", place, **bodies)
        self.finish("fork", place, digests={name: digest(message) for name, message in messages.items()}, **result)
