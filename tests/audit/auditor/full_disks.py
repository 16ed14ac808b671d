"""The act `full`: another program fills one node's disk at a time, and the cluster must go on as if that node were away.

Each node has a small file system of its own, in memory. The rules for refusals allow no `DISK_FULL`, because every
shard has two replicas with room throughout.
"""

import asyncio
import contextlib
import os
import shutil
import subprocess

from .cluster import PATIENCE
from .failovers import Failovers

DISK_SIZE = "2g"
# With the reserve of 128 MiB, this is less than the 256 MiB that docs/internals/storage.md calls nearly full.
NEARLY_FULL = 64 << 20
FULL_FOR = 6


class FullDisks(Failovers):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        for node in self.nodes:
            node.disk, node.data = node.data, node.data / "data"
            node.disk.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", "tmpfs", node.disk], check=True)

    def faults(self):
        faults = [self.fill_nearly, self.fill_and_restart, self.keep_full] * 2
        self.random.shuffle(faults)
        return faults

    async def conclude(self):
        for node in self.nodes:
            node.stop()
            subprocess.run(["umount", node.disk], check=True)
        self.nodes = []

    def fill(self, node, leaving=0):
        # The node writes meanwhile, so the room that was free may be gone.
        with open(node.disk / "filler", "ab") as filler:
            while (excess := shutil.disk_usage(node.disk).free - leaving) > 0:
                with contextlib.suppress(OSError):
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, min(excess, 32 << 20))

    async def serve_throughout(self, what):
        await asyncio.gather(self.all_serve(what), asyncio.sleep(FULL_FOR))
        await self.all_serve(what)

    async def free(self, node):
        """The next disk is filled only when this node has caught up, since a paused replica counts as a fault."""
        (node.disk / "filler").unlink()
        command = [self.runnel, "cluster", "wait", "--timeout", f"{PATIENCE}s", "--servers", ",".join(self.addresses)]
        waited = await asyncio.to_thread(subprocess.run, command, capture_output=True)
        self.record.expect("nodes", "a node catches up unaided once it has room", 0, waited.returncode)

    async def fill_nearly(self, node, *_):
        await asyncio.to_thread(self.fill, node, NEARLY_FULL)
        await self.serve_throughout("a nearly full disk")
        await self.free(node)

    async def fill_and_restart(self, node, *_):
        await asyncio.to_thread(self.fill, node)
        await self.kill(node)
        await self.serve_throughout("a restart on a full disk")
        await self.free(node)

    async def keep_full(self, node, *_):
        """The other program also takes the reserve, as soon as the node releases it."""
        await asyncio.to_thread(self.fill, node)
        serving = asyncio.create_task(self.serve_throughout("a disk that is kept full"))
        while not serving.done():
            await asyncio.to_thread(self.fill, node)
            await asyncio.sleep(0.01)
        await serving
        await self.free(node)
