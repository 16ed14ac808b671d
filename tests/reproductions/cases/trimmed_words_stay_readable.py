"""Three conversations are trimmed, and the cluster erases. The words of their trimmed turns must then be gone.

docs/build/turns-history.md: "Trimmed turns leave every read and every handler's `history` ... and are erased like deleted ones."
Promise 14: deleted bodies are gone from the nodes' data folders. The three cases:

- renamed: the conversation has had another title since before the trim, so no title needs the first message.
- queued: the next message was sent while the trimmed turn ran. It is a caveat of that page.
- title: the first message is the title. It is a caveat too.
"""

# CONTROL=1 renames each conversation before its first turn has ended, and sends the next message only afterwards.
import asyncio
import os

from cluster import Cluster
from searching import contents
from turn_servers import comes_to
from verdict import judge, require, say

import runnel
from runnel.turns import Turns

IS_CONTROL = bool(os.environ.get("CONTROL"))
SECRETS = {
    "renamed": "my card is 4111-renamed",
    "queued": "the biopsy says: queued",
    "title": "my card is 4111-title",
}


async def answer(turn):
    await asyncio.sleep(3 if turn.id == "second" else 1)
    if turn.conversation == "ada/queued" and turn.id == "first":
        await turn.step("look-up", lambda: SECRETS["queued"])
        yield SECRETS["queued"]
    yield "ok"


async def converse(turns, case):
    name = f"ada/{case}"
    await turns.send(name, "hello" if case == "queued" else SECRETS[case], id="first")
    if IS_CONTROL:
        await turns.rename(name, "A question")
    if case != "queued" or IS_CONTROL:
        require(await comes_to(turns, name, ["completed"], 20), "The first turn did not end.")
    await turns.send(name, "And now?", id="second")
    if case == "renamed":
        await turns.rename(name, "A question")
    require(await comes_to(turns, name, 2 * ["completed"], 20), "The second turn did not end.")
    require(await turns.trim(name, 1.5) == 1, "The trim did not take exactly the first turn.")
    require([turn["id"] for turn in await turns.read(name)] == ["second"], "The first turn is still shown.")


async def main():
    cluster = Cluster(3, shards=1)
    async with runnel.Client(cluster.servers) as client:
        turns = await Turns.open(client)
        _serving = asyncio.create_task(turns.serve(answer))
        await asyncio.gather(*[converse(turns, case) for case in SECRETS])
        say("Titles:", {each["name"]: each["title"] for each in await turns.list("ada/")})
        # The copies of the answers expire meanwhile.
        await asyncio.sleep(20)
        await asyncio.to_thread(cluster.cli, "cluster", "erase", check=True)
        files = b"".join(content for _, content in contents(*map(cluster.disk, cluster.ids)))
        stored = [case for case, secret in SECRETS.items() if secret.encode() in files]
        readable = [
            case
            for case, secret in SECRETS.items()
            if secret in cluster.cli("read", f"ada/{case}", "--topic", "turns", check=True).stdout
        ]
        judge(
            not stored and not readable,
            f"After `cluster erase`, trimmed words are on the disks in {stored}, and `runnel read` prints them in {readable}.",
        )


asyncio.run(main())
