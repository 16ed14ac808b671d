"""A conversation is deleted as docs/build/turns.md says. Its answer must then not be readable through any call."""
# OUTPUTS=1 is the control, which also deletes the output channels by hand. A fix may delete them with the conversation, or when the turn ends.
import asyncio, os

import runnel
from cluster import Cluster
from runnel.turns import Turns
from turn_servers import comes_to
from verdict import judge, require

SECRET = "the result of the biopsy"


async def answer(turn):
    yield SECRET


async def main():
    cluster = Cluster(3, shards=1)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        serving = asyncio.create_task(turns.serve(answer))
        await turns.send("ada/42", "hello")
        require(await comes_to(turns, "ada/42", ["completed"], 30), "The turn did not end.")
        await asyncio.sleep(1)
        cluster.cli("channel", "delete", "ada/42", "--topic", "turns", check=True)
        require(await turns.read("ada/42") == [], "The conversation was not deleted.")
        if os.environ.get("OUTPUTS"):
            async for output in client.channels("ada/42/", topic="turns.output"):
                await client.delete(output.name, topic="turns.output", force=True)
        await asyncio.sleep(15)
        readable = []
        async for output in client.channels("ada/", topic="turns.output"):
            if output.exists and any([SECRET in message.text async for message in client.replay(output.name, topic="turns.output")]):
                readable.append(output.name)
        serving.cancel()
        judge(not readable, f"15 s after the deletion, the answer can be read from {readable or 'no channel'} in turns.output.")

asyncio.run(main())
