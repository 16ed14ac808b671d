"""A follower's token has `consume` on the feed, but only `read` on the conversations. The standby gets no results, and nobody is told.

The promise (T53): the standby gets each finished turn. docs/build/turns-export.md says that a follower needs `consume` on the topic, and a
plain export warns without it. The follower neither refuses nor warns, and commits. With CONTROL=1 the token has `consume`.
A follower that ends with an error, or does not commit, passes.
"""

import asyncio
import json
import os
import subprocess
import time

import jwt
from cluster import BIN, Cluster
from cryptography.hazmat.primitives.serialization import load_pem_private_key
from turn_servers import comes_to, until
from verdict import judge, require

import runnel
from runnel.turns import Turns

first = Cluster(1, shards=2, secure=True)
standby = Cluster(1, shards=2, listen=lambda _: "127.0.0.21:22000", advertise=lambda _: "127.0.0.21:22000")
OPS = first.access["RUNNEL_TOKEN"]


def token(*grants):
    key = load_pem_private_key(open(f"{first.root}/signing-key.pem", "rb").read(), None)
    claims = {
        "sub": "follower",
        "exp": int(time.time()) + 3600,
        "runnel": [{"action": a, "topic": t, "prefix": ""} for a, t in grants],
    }
    return jwt.encode(claims, key, "EdDSA", {"kid": jwt.get_unverified_header(OPS)["kid"]})


async def answer(turn):
    await turn.step("refund", lambda: {"receipt": 4711})
    yield {"type": "tool_result", "result_step": "refund"}


def results(cluster):
    return [json.loads(line).get("results") for line in cluster.cli("turns", "export").stdout.splitlines()]


async def main():
    turns = await Turns.open(await runnel.Client(first.servers, tls=first.access["RUNNEL_TLS_CA"], token=OPS))
    await turns.subscribe("standby")
    asyncio.create_task(turns.serve(answer))
    await turns.send("ada/1", "Refund my order")
    require(await comes_to(turns, "ada/1", ["completed"], 20), "The turn did not end.")
    await asyncio.sleep(1)
    action = "consume" if os.environ.get("CONTROL") else "read"
    access = {"RUNNEL_TOKEN": token((action, "turns"), (action, "turns.output"), ("consume", "turns.feed"))}
    importing = [
        "env",
        "-u",
        "RUNNEL_TOKEN",
        "-u",
        "RUNNEL_TLS_CA",
        BIN,
        "turns",
        "import",
        "--servers",
        standby.servers,
    ]
    command = [BIN, "turns", "export", "--servers", first.servers, "--follow", "standby", "--", *importing]
    follower = subprocess.Popen(
        command, env=os.environ | first.access | access, stdout=open("said", "w"), stderr=subprocess.STDOUT
    )

    def is_committed():
        return not first.cli(
            "channel", "list", "--topic", "turns.feed", "--unread", "standby", "--json", check=True
        ).stdout

    await until(lambda: follower.poll() is not None or is_committed(), 20)
    if not is_committed():
        judge(action == "read", f"The follower has not committed: {open('said').read()}")
    here, there = results(first), results(standby)
    judge(
        here == there,
        f"The first cluster has {here}, and the standby {there}. The follower has committed, and said {open('said').read()!r}.",
    )


asyncio.run(main())
