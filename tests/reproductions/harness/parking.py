"""Parks a turn, which no server's death does."""

import asyncio

import runnel
from runnel.turns import Turns


async def send_parked_poison(client: runnel.Client, turns: Turns, conversation: str) -> None:
    """Sends a message that kills any server which is lent it. A holder fails it first, as often as the topic allows."""
    # A stopped turn shows as that before its server has committed it, and the parking would then be that turn's.
    async with asyncio.timeout(60):
        while (await client.inspect(conversation, topic="turns")).groups["default"].unread:
            await asyncio.sleep(0.1)
    async with client.attach(conversation, topic="turns") as hold:
        await turns.send(conversation, "crash 1", id="poison")
        async for _ in hold:
            await hold.fail("poison")
            paused = (await client.inspect(conversation, topic="turns")).groups["default"].paused
            if paused and paused.parked:
                return
