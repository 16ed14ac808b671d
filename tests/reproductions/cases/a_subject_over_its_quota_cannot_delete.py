"""A tenant has stored 3 MB of conversations beside a feed, and the topic then gets a quota of 256 KiB, as for a smaller plan.

docs/operate/quotas.md: "At its quota of stored bytes, it can still read, commit and delete", and docs/build/turns-feed.md: "A full disk
or quota still takes a deletion". The feed's topic has no quota. CONTROL=1 has no feed.
"""

import asyncio
import os
import time

import jwt
from cluster import Cluster
from cryptography.hazmat.primitives.serialization import load_pem_private_key
from turn_servers import comes_to, until
from verdict import judge, require

import runnel
from runnel.turns import Turns

cluster = Cluster(1, shards=2, secure=True)
OPS = cluster.access["RUNNEL_TOKEN"]
NAMES = [f"ada/{number}" for number in range(10)]


def tenant_s_token():
    key = load_pem_private_key(open(f"{cluster.root}/signing-key.pem", "rb").read(), None)
    grants = [("admin", "turns", "ada/"), ("admin", "turns.output", "ada/"), ("send", "turns.feed", "")]
    claims = {"sub": "ada", "exp": int(time.time()) + 3600}
    claims["runnel"] = [{"action": a, "topic": t, "prefix": p} for a, t, p in grants]
    return jwt.encode(claims, key, "EdDSA", {"kid": jwt.get_unverified_header(OPS)["kid"]})


async def open_with(token):
    client = await runnel.Client(cluster.servers, tls=cluster.access["RUNNEL_TLS_CA"], token=token)
    return await Turns.open(client)


async def answer(turn):
    yield "Hello"


async def main():
    ops, ada = await open_with(OPS), await open_with(tenant_s_token())
    if not os.environ.get("CONTROL"):
        await ops.subscribe("billing")
    serving = asyncio.create_task(ops.serve(answer))
    cluster.cli("topic", "set", "turns", "--quota-stored-bytes", "100MiB", check=True)
    for name in NAMES:
        await ada.send(name, os.urandom(150_000).hex())
        require(await comes_to(ops, name, ["completed"], 20), "A turn did not end.")
    cluster.cli("topic", "set", "turns", "--quota-stored-bytes", "256KiB", check=True)

    async def is_refused():
        [outcome] = await asyncio.gather(ada.send("ada/more", "Hi"), return_exceptions=True)
        return isinstance(outcome, runnel.Refused)

    require(await until(is_refused, 20), "The quota refuses no message.")
    outcomes = await asyncio.gather(*map(ada.delete, NAMES), return_exceptions=True)
    left = [name for name in NAMES if await ops.read(name)]
    serving.cancel()
    judge(
        not left,
        f"{len(left)} of {len(NAMES)} conversations are left. The first deletion gave {outcomes[0]!r}.",
    )


asyncio.run(main())
