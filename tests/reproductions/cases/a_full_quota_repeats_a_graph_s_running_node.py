"""A graph runs two nodes side by side. One has an effect and takes 16 s. The topic's quota is full for 14 s meanwhile, and nothing fails.

docs/build/turns.md: "Once its running tools have ended, the handler is cancelled ... and no tool runs again". CONTROL=1 sets no quota.
Run `clients/python/test-adapters` first, or set ADAPTERS_PATH.
"""

import asyncio
import glob
import logging
import os
import pathlib
import sys

from cluster import BIN, Cluster, sh
from turn_servers import comes_to
from verdict import judge, require

import runnel
from runnel.turns import Turns

TESTS = pathlib.Path(runnel.__file__).parents[2] / "adapter-tests"
FRAMEWORKS = glob.glob(os.environ.get("ADAPTERS_PATH", f"{TESTS}/.venv/lib/*/site-packages"))
require(FRAMEWORKS, "Run clients/python/test-adapters first, or set ADAPTERS_PATH.")
sys.path[:0] = FRAMEWORKS

from langgraph.graph import START, MessagesState, StateGraph

from runnel.adapters import langgraph

bookings, is_running, is_full = [], asyncio.Event(), asyncio.Event()


async def book(state):
    bookings.append("booked")
    is_running.set()
    await is_full.wait()
    await asyncio.sleep(16)
    return {"messages": [("ai", "Booked.")]}


async def look_up(state):
    await is_full.wait()
    return {"messages": [("ai", "It is sunny.")]}


async def main():
    logging.disable(logging.CRITICAL)
    cluster = Cluster(3, shards=3, secure=True)
    os.environ.update(cluster.access)
    token = sh(
        f"cd {cluster.root} && '{BIN}' token create agent --send --consume --topic '*' --expires 1h"
    ).strip()
    await Turns.open(ops := await runnel.Client(cluster.servers))
    client = await runnel.Client(cluster.servers, token=token)
    turns = await Turns.open(client)
    graph = (
        StateGraph(MessagesState)
        .add_node(book)
        .add_node(look_up)
        .add_edge(START, "book")
        .add_edge(START, "look_up")
    )
    await turns.send("c", "?")
    await client.send("c", "x" * 100_000, topic="turns")
    asyncio.create_task(turns.serve(lambda turn: langgraph.run(graph.compile(), turn)))
    await asyncio.wait_for(is_running.wait(), 30)
    if not os.environ.get("CONTROL"):
        await ops.admin.set_topic("turns", quota_stored_bytes=20_000)
        try:
            while await client.send("c", "x", topic="turns"):
                await asyncio.sleep(0.1)
        except runnel.Refused:
            pass
    is_full.set()
    await asyncio.sleep(14)
    await ops.admin.set_topic("turns", quota_stored_bytes=0)
    await comes_to(turns, "c", ["completed"], 40)
    [turn] = await turns.read("c")
    judge(
        turn["status"] == "completed" and len(bookings) == 1,
        f"The turn is {turn['status']} in attempt {turn['attempt']}, and has booked {len(bookings)} times.",
    )


asyncio.run(main())
