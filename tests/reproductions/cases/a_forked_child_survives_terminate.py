"""A Python worker with no handler of SIGTERM starts a process of `multiprocessing`, and terminates it at once, as for a job that is called off.

The child must end. CONTROL=1 joins no pool.
"""

import os
import subprocess
import sys

from cluster import Cluster
from verdict import judge

WORKER = """
import asyncio, multiprocessing, os, time, runnel

async def main():
    async with runnel.Client() as client:
        pool, survivors = os.environ.get("CONTROL") or client.join(), 0
        for _ in range(20):
            child = multiprocessing.get_context("fork").Process(target=time.sleep, args=(60,))
            child.start()
            child.terminate()
            child.join(1)
            survivors += child.is_alive()
            child.kill()
        print(survivors)

asyncio.run(main())
"""

env = {**os.environ, "RUNNEL_SERVERS": Cluster(1, shards=1).servers}
survivors = int(subprocess.check_output([sys.executable, "-c", WORKER], env=env))
judge(not survivors, f"{survivors} of 20 children have outlived their SIGTERM.")
