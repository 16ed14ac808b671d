"""A browser reads a conversation with a consumer's token, and then with one that may only read.

The second is not shown the results of steps, so it must not get 304 for the first one's answer.
With CONTROL=1 the browser has no cache.
"""

import asyncio
import os
from collections.abc import AsyncIterator

from turn_servers import comes_to
from verdict import judge, require
from wire import https, secure_cluster, token

import runnel
from runnel.turns import Turn, Turns

SECRET = "fraud score 0.93"


async def answer(turn: Turn) -> AsyncIterator[str]:
    await turn.step("look-up", lambda: SECRET)
    yield "I cannot refund this order."


def get(action: str, headers: dict[str, str]) -> tuple[int, str, str]:
    connection, bearer = https(1), "Bearer " + token("ada", action, "turns", prefix="ada/")
    connection.request("GET", "/v1/topics/turns/ada/42", headers=headers | {"Authorization": bearer})
    response = connection.getresponse()
    return response.status, response.getheader("ETag", ""), response.read().decode()


async def main() -> None:
    cluster = secure_cluster(disk_mib=900)
    os.environ.update(cluster.access)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        serving = asyncio.create_task(turns.serve(answer))
        await turns.send("ada/42", "Refund order 7.")
        require(await comes_to(turns, "ada/42", ["completed"], 20), "The turn did not end.")
        serving.cancel()
    _, tag, cached = get("consume", {})
    require(SECRET in cached, "The consumer was not shown the step.")
    status, _, body = get("read", {} if os.environ.get("CONTROL") else {"If-None-Match": tag})
    judge(SECRET not in (cached if status == 304 else body), f"The token that may only read got {status}.")


asyncio.run(main())
