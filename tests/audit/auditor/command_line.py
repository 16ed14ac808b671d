"""Drives the Rust client through `runnel send`, `consume` and `channel suspend`, and judges what they print.

One sender numbers its lines, so line N must get seq N. One `consume` after another takes the channel over.
"""

import asyncio
import itertools
import json
import subprocess

from .channel import CLOCK_ERROR, Highest
from .cluster import PATIENCE
from .record import now

LINE_GAP = 0.01
TAKE_OVER_GAP = 7
SUSPENSION = 2
REFUSED_STATUS, PARTLY_DONE_STATUS = 3, 1


class CommandLine:
    def __init__(self, runnel, addresses, channel, record):
        """Each command is given the `addresses()` of its start, so the sender has to follow the members itself."""
        self.runnel, self.addresses, self.channel, self.record = runnel, addresses, channel, record
        self.lines = self.printed = 0
        self.followers = []

    async def start(self, *arguments):
        options = ["--servers", ",".join(self.addresses()), "--deadline", "90s", "--json"]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        return await asyncio.create_subprocess_exec(self.runnel, *arguments, *options, **pipes)

    async def follow(self, process, command, **notes):
        async for line in process.stdout:
            output = json.loads(line)
            seq = int(output["position"].split("-")[1]) if "position" in output else None
            self.record.write("printed", command=command, seq=seq, body=output.get("body"), **notes)
            if command == "consume":
                self.printed = max(self.printed, seq or 0)
        self.record.write("exit", command=command, status=await process.wait(), **notes)

    async def take_turns(self):
        for turn in itertools.count():
            start = now()
            self.consumer = await self.start("consume", self.channel)
            follower = asyncio.create_task(self.follow(self.consumer, "consume", turn=turn, start=start))
            # The old one ends when it is displaced, which keeps the attaches in the order of their turns.
            if self.followers:
                await asyncio.wait(self.followers[-1:], timeout=PATIENCE)
            self.followers.append(follower)
            await asyncio.sleep(TAKE_OVER_GAP)
            if self.stop.done():
                return
            start = now()
            suspend = await self.start("channel", "suspend", self.channel, "--for", f"{SUSPENSION}s")
            if await suspend.wait() == 0:
                self.record.write("suspended", start=start, lines=self.lines)
            await asyncio.sleep(turn % 2 * (SUSPENSION + 1))

    async def run(self, stop):
        self.stop = stop
        sender = await self.start("send", self.channel, "--lines")
        work = asyncio.gather(self.follow(sender, "send"), self.take_turns())
        while not stop.done() and sender.returncode is None:
            self.lines += 1
            sender.stdin.write(f"{self.lines}\n".encode())
            await asyncio.sleep(LINE_GAP)
        sender.stdin.close()
        await work
        deadline = now() + PATIENCE
        while self.printed < self.lines and now() < deadline:
            await asyncio.sleep(0.1)
        await self.follow(await self.start("read", self.channel), "read")
        self.record.write("lines", count=self.lines, turns=len(self.followers))
        if self.consumer.returncode is None:
            self.consumer.kill()
        await self.followers[-1]


def judge(events, require):
    if not (total := next((event for event in events if event["kind"] == "lines"), None)):
        return
    printed = [event for event in events if event["kind"] == "printed" and event["seq"]]
    sent, consumed, read = ([e for e in printed if e["command"] == command] for command in ("send", "consume", "read"))
    wanted = list(range(1, total["count"] + 1))
    require("3", "Rust client: N lines get positions 1 to N", [e["seq"] for e in sent] == wanted, total, len(sent))
    require("1", "Rust client: every line is read back", [e["seq"] for e in read] == wanted, total, len(read))
    require("7", "Rust client: every line is consumed", sorted({e["seq"] for e in consumed}) == wanted, total)
    for event in consumed + read:
        require("2", "Rust client: line N is at position N", event["body"] == str(event["seq"]), event)

    suspensions = [event for event in events if event["kind"] == "suspended"]
    suspended = Highest((event["at"], (event["lines"], 0), event) for event in suspensions)
    last = {}
    for event in consumed:
        _, suspension = suspended.before(event["at"])
        if suspension and event["seq"] > suspension["lines"]:
            resumed = event["at"] >= suspension["start"] + SUSPENSION - CLOCK_ERROR
            require("6", "Rust client: nothing is printed before the resume time", resumed, suspension, event)
        if before := last.get(event["turn"]):
            handed_back = any(event["start"] < s["at"] and s["start"] < event["at"] for s in suspensions)
            follows = event["seq"] == before["seq"] + 1 or (handed_back and event["seq"] <= before["seq"])
            require("2", "Rust client: a consumer sees nothing of a failover", follows, before, event)
        last[event["turn"]] = event
    for event in events:
        if event["kind"] == "exit" and event["command"] == "consume" and event["turn"] < total["turns"] - 1:
            status = PARTLY_DONE_STATUS if event["turn"] in last else REFUSED_STATUS
            require("5", "Rust client: a displaced consumer's status says if it has committed", event["status"] == status, event)
    ended = {event["turn"] for event in events if event["kind"] == "exit" and event["command"] == "consume"}
    require("5", "Rust client: every displaced consumer ends", len(ended) == total["turns"], total)
