"""An agent server that resumes a session, and appends numbered entries to it until it is killed.

It prints each number once its append has returned. Every fifth entry is larger than a message may be.
"""

import asyncio

from claude_agent_sdk import SessionKey, SessionStoreEntry

import runnel
from runnel.adapters.claude import RunnelSessionStore

KEY: SessionKey = {"project_key": "project", "session_id": "session"}


def entry(number: int) -> SessionStoreEntry:
    # Without a `uuid`, an entry that was stored twice would be loaded twice.
    padding = str(number % 10) * (1_200_000 if number % 5 == 0 else 10)
    return {"type": "custom-title", "customTitle": str(number), "padding": padding}


async def main() -> None:
    async with runnel.Client(timeout=60) as client:
        store = RunnelSessionStore(client)
        number = len(await store.load(KEY) or [])
        while True:
            await store.append(KEY, [entry(number)])
            print(number, flush=True)
            number += 1
            await asyncio.sleep(0.02)


if __name__ == "__main__":
    asyncio.run(main())
