"""Makes calls through the Python library, as auditor/libraries.py orders, and prints how they ended.

It uses only what the library's README describes.
"""

import asyncio
import contextlib
import json
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "clients/python/src"))
import runnel
from runnel.turns import Turns

PATIENCE = 90
holds = {}


async def ending(call):
    """Awaits a call, or a function that makes one."""
    try:
        await (call() if callable(call) else call)
        return {"outcome": "ok"}
    except runnel.Refused as error:
        return {"outcome": "refused", "code": error.code.name}
    except runnel.Unknown as error:
        return {"outcome": "unknown", "code": error.code.name}
    except runnel.HoldLost as error:
        return {"outcome": "lost", "code": error.code.name}


async def pipeline(client, topic, channel, sends, timeout):
    made, options = [], {"topic": topic, "timeout": timeout}
    for send in sends:
        body, start = send["body"].ljust(send["size"]), time.monotonic()
        if send["copies"]:
            condition = {"expected_last": runnel.Position(1, 10**6)} if send["flaw"] == "wrong position" else {}
            future = client.append(channel, [body] * send["copies"], **condition, **options)
        else:
            future = client.send(channel, body, **options)
        made.append((future, {"start": start, "made": time.monotonic()}))
        if send["pause"]:
            await asyncio.sleep(send["pause"])
    return [await ending(future) | times | {"seen": time.monotonic()} for future, times in made]


async def fork(client, topic, channel, before, child, after):
    """The child uses the parent's client and hold, while a send of the parent's is unanswered."""
    options = {"topic": topic, "timeout": PATIENCE}
    async with client.attach(channel, **options) as hold:
        unanswered = client.send(channel, before, **options)
        reading, writing = os.pipe()
        if not (process := os.fork()):

            async def use_the_copy():
                calls = [lambda: client.send(channel, child, **options), lambda: hold.suspend(3600), hold.next]
                return [await asyncio.wait_for(ending(call), 10) for call in calls]

            try:
                os.write(writing, json.dumps(asyncio.run(use_the_copy())).encode())
            finally:
                os._exit(0)
        os.close(writing)
        parent = [await ending(unanswered), await ending(client.send(channel, after, **options))]
        await asyncio.to_thread(os.waitpid, process, 0)
        with open(reading) as pipe:
            in_child = json.loads(pipe.read() or "[]")
        try:
            received = [(await asyncio.wait_for(hold.next(), PATIENCE)).text for _ in parent]
        except (TimeoutError, runnel.HoldLost) as error:
            received = repr(error)
    return {"in_child": in_child, "in_parent": parent, "received": received, "sent": [before, after]}


async def attach(client, topic, channel):
    holds[channel] = await client.attach(channel, topic=topic, timeout=PATIENCE)


async def receive(client, topic, channel, keep=False):
    """The text of the hold's next message, or why there is none. The hold then ends, unless it is to be kept."""
    async with contextlib.nullcontext(holds[channel]) if keep else holds.pop(channel) as hold:
        try:
            return (await asyncio.wait_for(hold.next(), PATIENCE)).text
        except runnel.HoldLost as error:
            return error.code.name
        except TimeoutError:
            return None


async def open_turns(client, **_):
    """Servers are killed so often that a turn would be parked, although it is not poisonous."""
    global turns
    turns = await Turns.open(client, max_attempts=0)


async def converse(client, topic, channel, contents):
    """Returns each text that a reader had for each turn, as docs/build/turns.md, "Events", builds it, and the last turns."""
    seen, error = [], None

    async def watch():
        known = {}
        async for event in turns.watch(channel):
            if event["type"] == "snapshot":
                known = {turn["id"]: dict(turn) for turn in event["turns"]}
            elif event["type"] == "turn":
                known[event["turn"]["id"]] = dict(event["turn"])
            elif event["type"] == "text":
                known[event["id"]]["text"] += event["text"]
            texts = dict(seen)
            seen.extend((n, turn["text"]) for n, turn in enumerate(known.values()) if texts.get(n) != turn["text"])
            if sum(turn["status"] in ("completed", "failed") for turn in known.values()) == len(contents):
                return

    try:
        async with asyncio.timeout(2 * PATIENCE), asyncio.TaskGroup() as tasks:
            tasks.create_task(watch())
            for content in contents:
                await turns.send(channel, content)
    except (ExceptionGroup, TimeoutError) as raised:
        error = repr(raised)
    return {"seen": seen, "error": error, "final": await turns.read(channel)}


COMMANDS = {command.__name__: command for command in (pipeline, fork, attach, receive, open_turns, converse)}


async def obey(client, command, **order):
    result = await COMMANDS[command](client, **order)
    print(json.dumps({"channel": order["channel"], "result": result}), flush=True)


async def main():
    orders = asyncio.StreamReader(limit=1 << 24)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(orders), sys.stdin)
    async with runnel.Client(sys.argv[1]) as client, asyncio.TaskGroup() as tasks:
        async for line in orders:
            tasks.create_task(obey(client, **json.loads(line)))


asyncio.run(main())
