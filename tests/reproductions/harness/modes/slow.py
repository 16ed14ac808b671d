"""All links are slow, or one disk is, while another node dies, restarts, freezes, or has a disk that hangs."""
import asyncio, itertools, signal

from modes import now, serving


class Mode(serving.Serving):
    SECONDS, RULES = 150, serving.RULES

    async def harm(self):
        faults = [self.die, self.restart, self.freeze, self.hang_syncs, self.hang_reads]
        plans = list(itertools.product(["links", "disk"], faults))
        self.random.shuffle(plans)
        end = now() + self.seconds
        for slow, fault in itertools.cycle(plans):
            victim, other = self.random.sample(self.cluster.ids, 2)
            delay = self.random.choice([300, 500, 560] if slow == "links" else [300, 1000])
            words = f"round trips take {delay} ms" if slow == "links" else f"syncs of {other} take {delay} ms"
            mend = self.links.slow_down(self.cluster.ids, delay) if slow == "links" else self.machines[other].add("sync_ms", delay)
            if not await self.watch(f"{words}, and {fault.__name__} {victim}", self.episode(words, fault, victim, mend)) or now() > end:
                return

    async def episode(self, words, fault, victim, mend):
        await self.last(words, self.random.uniform(3, 6))
        await fault(victim, self.random.uniform(13, 18))
        await self.last("the slowness goes on", 4, mend)

    async def die(self, node, span):
        await self.stop(node, span, signal.SIGKILL, "kill")

    async def restart(self, node, span):
        """Once the node has had time to come back, another restarts. So the first must really have come back."""
        await self.stop(node, 0, self.random.choice([signal.SIGKILL, signal.SIGTERM]), "restart")
        await asyncio.sleep(25)
        await self.stop(self.random.choice([it for it in self.cluster.ids if it != node]), 0, signal.SIGTERM, "restart")
        await asyncio.sleep(8)
