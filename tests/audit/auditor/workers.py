"""Drives the Rust client's pools through `runnel work`, and judges what they print.

Two workers share a group through the faults. Then a group is added, and a third must be lent all that was sent.
"""

import asyncio
import itertools
import json
import subprocess

from . import wire
from .cluster import PATIENCE
from .record import now

TOPIC = "worked"
CHANNELS = 300
SEND_GAP = 0.03
GROUPS = ("default", "late")


async def run(runnel, client, record, stop):
    printed, sends, workers = {group: set() for group in GROUPS}, [], []

    async def follow(process, group):
        async for line in process.stdout:
            if "body" in (output := json.loads(line)):
                position = [int(part) for part in output["position"].split("-")]
                record.write("worked", name=output["channel"], group=group, position=position, body=output["body"])
                printed[group].add(output["body"])

    async def start(group):
        options = ["--servers", ",".join(client.servers()), "--deadline", "90s", "--json", "--group", group]
        pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE}
        process = await asyncio.create_subprocess_exec(runnel, "work", "--topic", TOPIC, *options, **pipes)
        workers.append((process, asyncio.create_task(follow(process, group))))

    async def change(kind, **settings):
        await client.call("admin", ("", "", ""), {kind: {"name": TOPIC, **settings}}, shard=0)
        await asyncio.sleep(1.2)

    await change("create_topic", idle=wire.NEVER, history=wire.NEVER)
    await asyncio.gather(start("default"), start("default"))
    for number in itertools.takewhile(lambda _: not stop.done(), itertools.count()):
        place = (TOPIC, f"work-{number * number % CHANNELS}", "")
        sends.append(client.call("send", place, {"body": str(number)}, body=str(number)))
        await asyncio.sleep(SEND_GAP)
    bodies = {send["body"] for send in await asyncio.gather(*sends) if send["outcome"] == "ok"}
    await change("set_topic", add_groups=["late"])
    await start("late")
    deadline = now() + PATIENCE
    while now() < deadline and not all(bodies <= seen for seen in printed.values()):
        await asyncio.sleep(0.2)
    for process, follower in workers:
        record.expect("pools", "Rust client: a worker outlasts every fault", None, process.returncode)
        if process.returncode is None:
            process.kill()
        await follower


def judge(events, require):
    sends = {event["body"]: event for event in events if event.get("topic") == TOPIC and "body" in event}
    worked = [event for event in events if event["kind"] == "worked"]
    for event in worked:
        send = sends.get(event["body"], {})
        right = send.get("channel") == event["name"] and send.get("position", event["position"]) == event["position"]
        require("pools", "Rust client: a worker prints what was sent, at its position", right, send, event)
    printed = {(event["group"], event["body"]) for event in worked}
    for group, send in itertools.product(GROUPS, sends.values()):
        if send["outcome"] == "ok":
            rule = "Rust client: workers print every message, for a later group too"
            require("pools", rule, (group, send["body"]) in printed, group, send)
