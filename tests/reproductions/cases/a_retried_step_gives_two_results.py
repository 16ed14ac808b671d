"""A handler gives its model's step 2 s, and tries again after that. The shard's leader pauses just as the first result is being stored.

The handler then asks a person to approve the plan that the step has given, as docs/build/turns-agents.md shows, and carries it out.
That page: "A step runs again only if its result was not stored", and "take what you ask about from a step".
"""

# CONTROL=1 pauses no node.
import asyncio
import itertools
import os
import signal

from cluster import Cluster
from turn_servers import comes_to
from verdict import judge, require

import runnel
from runnel.turns import Turns


async def main():
    cluster, amounts = Cluster(3, shards=1), itertools.chain([900], itertools.repeat(90))

    async def plan():
        """A model takes most of its time, and does not say the same twice."""
        await asyncio.sleep(1.8)
        if (amount := next(amounts)) == 900 and not os.environ.get("CONTROL"):
            leader = cluster.processes[client.locate("ada/42", topic="turns").leader]
            leader.send_signal(signal.SIGSTOP)
            asyncio.get_running_loop().call_later(0.5, leader.send_signal, signal.SIGCONT)
        return amount

    async def answer(turn):
        while True:
            try:
                amount = await asyncio.wait_for(turn.step("plan", plan), 2)
                break
            except TimeoutError:
                continue
        if await turn.wait("approval", f"{amount} euros"):
            yield f"{amount} euros"

    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        serving = asyncio.create_task(turns.serve(answer))
        id = await turns.send("ada/42", "refund it")
        require(await comes_to(turns, "ada/42", ["waiting"], 30), "The turn did not wait.")
        [asked] = await turns.read("ada/42")
        require(asked["attempt"] == 1, "The turn was taken over.")
        await turns.reply("ada/42", id, True, name="approval")
        require(await comes_to(turns, "ada/42", ["completed"], 30), "The turn did not end.")
        approved, refunded = asked["wait"]["prompt"], (await turns.read("ada/42"))[0]["text"]
        serving.cancel()
        judge(approved == refunded, f"The person approved {approved}, and the handler refunded {refunded}.")


asyncio.run(main())
