"""The rule on growth, tried on a cluster of its own and without load, since it ends with every founder emptied."""

import asyncio
import shutil
import signal

from .cluster import PATIENCE, Node
from .link import ask_node
from .members import OUTAGE, Members
from .record import now


class Founding(Members):
    async def suffer(self):
        self.folder.mkdir()
        founders = list(self.nodes)
        for node in founders:
            node.start()
        try:
            await self.whole()
            await self.learn()
            await self.outgrow(self.random.choice(founders))
            await self.empty(founders)
        except TimeoutError as error:
            print(f"  founding: gave up waiting until {error}", flush=True)
        finally:
            self.drop([])
            for node in self.nodes:
                node.stop()

    async def outgrow(self, founder):
        joining = ["--join", ",".join(self.addresses)]
        await self.add()
        second = Node(self, next(self.numbers), list(joining))
        self.equip(second, self.zones[-1])
        second.start()
        self.nodes.append(second)
        await asyncio.sleep(OUTAGE)
        await self.learn()
        self.record.expect("members", "a second newcomer waits until a founder has --join", None, second.id)

        plain = founder.options
        await self.restart(founder, plain + joining)
        await self.until("and is then admitted", lambda _: second.id)
        await self.command("`cluster wait` ends", 0, "cluster", "wait", "--timeout", f"{2 * PATIENCE}s")
        await self.restart(founder, plain)
        deadline = now() + PATIENCE / 2
        while founder.process.poll() is None and now() < deadline:
            await asyncio.sleep(0.1)
        self.record.expect("members", "a node that has had --join needs it", True, bool(founder.process.poll()))
        founder.process.kill()
        founder.process.wait()
        founder.options = plain + joining
        founder.start()
        await self.whole()

    async def restart(self, node, options):
        await asyncio.to_thread(node.stop, signal.SIGTERM)
        node.options = options
        node.start()

    async def empty(self, founders):
        """They keep their command lines, of which just one has --join, and reach only each other."""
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
