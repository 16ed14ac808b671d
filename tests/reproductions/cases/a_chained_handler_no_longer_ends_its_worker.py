"""A Python worker sets a handler of SIGTERM after it has joined. The handler cleans up, and then does what the earlier one would have done.

The process must end, as it did with a6452b6b. CONTROL=1 sets the handler before the join.
"""

import asyncio
import contextlib
import os
import subprocess
import sys

from cluster import Cluster
from verdict import judge, require

WORKER = """
import asyncio, os, signal, runnel

def flush_at_sigterm():
    def flush(number, frame):
        if callable(earlier):
            earlier(number, frame)
        else:
            signal.signal(number, earlier)
            signal.raise_signal(number)

    earlier = signal.signal(signal.SIGTERM, flush)

async def main():
    async with runnel.Client() as client:
        if os.environ.get("CONTROL"):
            flush_at_sigterm()
        pool = client.join()
        if not os.environ.get("CONTROL"):
            flush_at_sigterm()
        print("joined", flush=True)
        await pool.run(asyncio.sleep)

asyncio.run(main())
"""


async def main() -> None:
    env = {**os.environ, "RUNNEL_SERVERS": Cluster(1, shards=1).servers}
    worker = await asyncio.create_subprocess_exec(
        sys.executable, "-c", WORKER, env=env, stdout=subprocess.PIPE
    )
    require(worker.stdout and await worker.stdout.readline(), "The worker did not join.")
    for _ in range(3):
        if worker.returncode is None:
            worker.terminate()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(worker.wait(), 4)
    judge(
        worker.returncode is not None,
        f"After up to three SIGTERMs in 12 s its status is {worker.returncode}.",
    )


asyncio.run(main())
