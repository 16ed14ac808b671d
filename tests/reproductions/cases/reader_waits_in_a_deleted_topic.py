"""Readers await a channel's creation while its topic is deleted and created again."""
# RECREATE=0 is the control.
import asyncio, os, time

from callers import events_of, request
from cluster import HTTP_PORT, Cluster, ip
from probes import connect
from verdict import judge, say

URL = "/v1/topics/chat/answer"
LIVE = URL + "?offset=-1&await_creation&live="


async def stream():
    target = LIVE + "sse"
    while True:
        async for event in events_of(2, ip(1), target):
            if event.get("event") == "data":
                return time.monotonic()
            if event.get("event") == "problem":
                say("A reader was told:", event["data"])
        await asyncio.sleep(0.2)


async def main():
    cluster = Cluster(3, shards=1, env=lambda node: {"RUNNEL_HTTP": f"{ip(node)}:{HTTP_PORT}"})
    client, _ = await connect(cluster)
    await client.admin.create_topic("chat", groups=[])
    early = asyncio.create_task(stream())
    await asyncio.sleep(0.5)
    if os.environ.get("RECREATE") != "0":
        await client.admin.delete_topic("chat")
        await client.admin.create_topic("chat", groups=[])
    poll = asyncio.create_task(request(2, ip(1), "GET", LIVE + "long-poll", timeout=30))
    await asyncio.sleep(0.5)
    await request(2, ip(1), "POST", URL, b"hello", {"Content-Type": "text/plain"})
    posted = time.monotonic()
    fields, body = await poll
    wait = time.monotonic() - posted
    early.cancel()
    judge(body == b"hello" and wait < 10, f"A long-poll that began in the new topic got {fields['status']} {body} with Stream-Up-To-Date: "
                                          f"{fields.get('stream-up-to-date')}, {wait:.1f} s after the message was acknowledged.")

asyncio.run(main())
