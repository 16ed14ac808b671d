"""A harmless job's last attempt begins "alone" beside a poison message of another topic, whose channel has the same name. It is parked.

docs/build/pools.md: a last attempt "begins only in a client that has no other loan", so "a channel is never parked for another's message".
CONTROL=1 gives the poison's channel another name. With TWO_GROUPS=1 the two loans are of two groups of one channel, among 8 shards.
"""

import asyncio
import os
import subprocess
import sys
from pathlib import Path

import runnel

HAS_GROUPS = bool(os.environ.get("TWO_GROUPS"))
MAILS, IMAGES = (
    {"topic": "jobs", "group": it} if HAS_GROUPS else {"topic": it} for it in ("mails", "images")
)
POISONED = "user-2" if os.environ.get("CONTROL") else "user-1"


async def work(servers, *does_images):
    async def mail(loan):
        async for message in loan:
            Path("mail-begun").touch()
            await asyncio.sleep(12)
            await loan.commit(message)

    async def image(loan):
        Path("image-begun").touch()
        await asyncio.sleep(10)
        os._exit(1)

    async with runnel.Client(servers) as client:
        if does_images:
            _images = asyncio.create_task(client.join(**IMAGES, prefix=POISONED).run(image))
            while not Path("image-begun").exists():
                await asyncio.sleep(0.1)
        await client.join(**MAILS, prefix="user-1").run(mail)


async def main():
    from cluster import Cluster
    from probes import connect
    from turn_servers import until
    from verdict import judge, require

    cluster = Cluster(3, shards=8 if HAS_GROUPS else 1)
    client, _ = await connect(cluster)
    for topic in {MAILS["topic"], IMAGES["topic"]}:
        groups = ["mails", "images"] if HAS_GROUPS else ["default"]
        await client.admin.create_topic(topic, max_attempts=3, groups=groups)
    hire = lambda *words: subprocess.Popen([sys.executable, __file__, cluster.servers, *words])
    await client.send("user-1", "harmless", topic=MAILS["topic"])
    for _ in range(3):
        worker = hire()
        require(await until(Path("mail-begun").exists, 40), "A worker did not get the mail.")
        worker.kill()
        worker.wait()
        Path("mail-begun").unlink()
    await client.send(POISONED, "poison", topic=IMAGES["topic"])
    worker = hire("images")
    require(await until(lambda: worker.poll() is not None, 40), "The poison killed nobody.")
    await asyncio.sleep(6)
    group = (await client.inspect("user-1", topic=MAILS["topic"])).groups[MAILS.get("group", "default")]
    judge(
        "parked=True" not in str(group),
        f"The last attempt began beside the poison: {Path('mail-begun').exists()}. The harmless job: {group}",
    )


asyncio.run(work(*sys.argv[1:]) if sys.argv[1:] else main())
