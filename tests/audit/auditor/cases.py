"""Single cases from the documents whose answer is known beforehand. They run beside the load, before any fault."""

import asyncio

from . import wire
from .client import Client
from .cluster import describe

MEBIBYTE = 1 << 20


async def run(addresses, topic, record):
    client = Client(topic, await describe(addresses), record)
    place = (topic, "case", "default")

    async def expect(promise, what, wanted, call):
        entry = await call
        record.expect(promise, what, wanted, entry.get("code", entry["outcome"]))
        return entry

    def send(body=b"x", channel="case", headers=0, topic=topic):
        return client.call("send", (topic, channel, ""), {"body": body, "headers": [{"name": "h"}] * headers})

    async def admin(what, wanted, **change):
        await expect("calls", what, wanted, client.call("admin", ("", "", ""), change, shard=0))
        await asyncio.sleep(1.1)

    async def group(name):
        return (await client.call("inspect", place))["groups"][name]

    record.expect("calls", "the documented hash is right", 3777149465, wire.channel_hash("default", "chat-1"))
    await expect("calls", "the default topic needs no set-up", "ok", send(channel=topic, topic="default"))
    await expect("calls", "an unknown topic is refused", "UNKNOWN_TOPIC", send())
    await admin("a topic is created", "ok", create_topic={"name": topic, "max_unread_messages": 3})
    for name, wanted in [("", "BAD_NAME"), ("n" * 255, "ok"), ("n" * 256, "BAD_NAME"), (b"\xff", "BAD_NAME")]:
        await expect("calls", "a name is 1 to 255 bytes of UTF-8", wanted, send(channel=name))
    too_large = "MESSAGE_TOO_LARGE"
    for size, headers, wanted in [(MEBIBYTE, 0, "ok"), (MEBIBYTE, 1, too_large), (1, 65, too_large)]:
        await expect("calls", "a message is at most 1 MiB and 64 headers", wanted, send(b"x" * size, "big", headers))
    await expect("calls", "an unknown group is refused", "UNKNOWN_GROUP", client.call("attach", (*place[:2], "no")))
    for operation in ("read", "delete"):
        await expect("calls", "a channel appears on its first send", "NO_SUCH_CHANNEL", client.call(operation, place))

    hold = await client.attach(place, 65536)
    await expect("fail", "a fail needs something unread", "NOTHING_UNREAD", hold.call("fail"))
    life, _ = (await send())["position"]
    await asyncio.gather(send(), send())
    await expect("8", "a limit refuses the new send", "LIMIT_REACHED", send())
    await expect("8", "delete spares what is unread", "UNREAD", client.call("delete", place))
    for seq, wanted in [(4, "BEYOND_END"), (2, "ok"), (1, "ok")]:
        await expect("4", "a commit lies within the channel", wanted, hold.call("commit", {"life": life, "seq": seq}))
    record.expect("4", "a lower commit changes nothing", (life, 2), (await group("default"))["committed"])

    await admin("a group is added", "ok", set_topic={"name": topic, "add_groups": ["late"]})
    record.expect("calls", "a new group starts at the oldest message held", 3, (await group("late"))["unread"])
    await client.call("suspend", (*place[:2], ""), {"duration": 3_600_000})
    record.expect("6", "an operator suspends every group", True, bool((await group("late"))["paused"]))
    await expect("calls", "delete can be forced", "ok", client.call("delete", place, {"force": True}))
    state = await group("default")
    record.expect("calls", "delete clears pauses and keeps the hold", ({}, topic), (state["paused"], state["holder"]))
    reborn = (await send())["position"]
    record.expect("4", "a name is reborn with a higher life, at seq 1", (True, 1), (reborn[0] > life, reborn[1]))
    record.expect("8", "a hold sees the next life", reborn, await asyncio.wait_for(hold.take(), 30))
    await expect("4", "a commit from an earlier life is ok", "ok", hold.call("commit", {"life": life, "seq": 3}))
    record.expect("4", "and changes nothing", (reborn[0], 0), (await group("default"))["committed"])
    await admin("a topic is created only once", "TOPIC_EXISTS", create_topic={"name": topic})
    await admin("a topic is deleted", "ok", delete_topic=topic)
    await expect("calls", "an unknown topic is refused", "UNKNOWN_TOPIC", send())
