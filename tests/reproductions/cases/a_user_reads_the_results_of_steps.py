"""A user has the token that docs/build/turns.md advises: `read` on both topics, under their own prefix. A handler keeps a secret in a step.

docs/build/turns-agents.md says of a step's result: "Readers are not shown it." `send` says of its headers: "They reach the handler, but
not the watchers." So that token must get neither, from any call.
"""

# CONTROL=1 has the user call only `Turns.read`, and no node's HTTP route.
import asyncio
import os
import ssl
import urllib.error
import urllib.request

from cluster import BIN, HTTP_PORT, Cluster, ip, sh
from turn_servers import comes_to
from verdict import judge, require

import runnel
from runnel.turns import Turns

SECRETS = {"the step's result": "fraud score 0.93", "the message's header": "key-of-the-provider"}


async def answer(turn):
    await turn.step("look-up", lambda: {"internal": SECRETS["the step's result"]})
    yield "I cannot refund this order."


def get(path, token):
    request = urllib.request.Request(
        f"https://{ip(1)}:{HTTP_PORT}{path}", headers={"Authorization": f"Bearer {token}"}
    )
    try:
        return (
            urllib.request.urlopen(
                request, context=ssl.create_default_context(cafile=os.environ["RUNNEL_TLS_CA"])
            )
            .read()
            .decode()
        )
    except urllib.error.HTTPError as error:
        return str(error.code)


async def main():
    cluster = Cluster(3, shards=1, secure=True)
    os.environ |= cluster.access
    token = sh(
        f"cd {cluster.root} && '{BIN}' token create ada --read --topic turns --topic turns.output --prefix ada/"
    ).strip()
    async with runnel.Client(cluster.servers) as server, runnel.Client(cluster.servers, token=token) as user:
        turns = await Turns.open(server)
        _serving = asyncio.create_task(turns.serve(answer))
        for name in ("ada/42", "bob/42"):
            await turns.send(
                name, "Refund order 7.", headers={"upstream-key": SECRETS["the message's header"]}
            )
            require(await comes_to(turns, name, ["completed"], 20), "The turn did not end.")
        seen = str(await (await Turns.open(user)).read("ada/42"))
        require("I cannot refund" in seen, "The user cannot read their conversation.")
        require(
            get("/v1/topics/turns/bob/42?offset=-1", token) == "403",
            "The token reads another user's conversation.",
        )
        if not os.environ.get("CONTROL"):
            seen += get("/v1/topics/turns/ada/42?offset=-1&format=messages", token)
        leaked = [what for what, secret in SECRETS.items() if secret in seen]
        judge(
            not leaked,
            f"With a token that may only read its own conversations, a user has read {' and '.join(leaked) or 'no secret'}.",
        )


asyncio.run(main())
