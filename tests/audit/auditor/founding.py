"""That a cluster is founded once, tried on a cluster of its own and without load, since it ends with every founder emptied."""

import asyncio
import shutil

from .cluster import PATIENCE
from .link import ask_node
from .members import OUTAGE, Members


class Founding(Members):
    async def suffer(self):
        self.folder.mkdir()
        founders = list(self.nodes)
        try:
            await self.found()
            await self.whole()
            await self.learn()
            await self.outgrow()
            await self.empty(founders)
        except TimeoutError as error:
            print(f"  founding: gave up waiting until {error}", flush=True)
        finally:
            self.drop([])
            for node in self.nodes:
                node.stop()

    async def outgrow(self):
        await self.add(2)
        await self.command("`cluster wait` ends", 0, "cluster", "wait", "--timeout", f"{2 * PATIENCE}s")

    async def empty(self, founders):
        """They keep their command lines, and reach only each other."""
        self.separate(founders, self.others(*founders))
        for node in founders:
            node.stop()
            shutil.rmtree(node.data)
        for node in founders:
            node.start()
        await asyncio.sleep(OUTAGE)
        welcomes = await asyncio.gather(*(ask_node(node.address, "welcome") for node in founders))
        founded = [welcome["cluster"]["id"] for welcome in welcomes if welcome]
        self.record.expect("members", "emptied founders found no second cluster", [], founded)
