"""As slow-disk-and-a-hung-disk-under-load, but just before each hang one sync of the slow disk takes 300 ms more."""
# With EXTRA_MS=0 it is that case.
import asyncio, os, pathlib, runpy

from modes import slow
from verdict import say

EXTRA_MS = int(os.environ.get("EXTRA_MS", 300))


async def harm(self):
    for slow_node, hung_node in [(1, 3), (2, 1), (3, 2)]:
        async def fault(node, span):
            await self.last("one longer sync", 1.1, self.machines[slow_node].add("sync_ms", EXTRA_MS))
            await self.hang_syncs(node, span)

        words, known = f"syncs of {slow_node} take 1000 ms", len(self.facts)
        mend = self.machines[slow_node].add("sync_ms", 1000)
        await self.watch(f"{words}, and hang_syncs {hung_node}", self.episode(words, fault, hung_node, mend))
        say(f"Longest waits with {slow_node} slow and {hung_node} hung:", sorted(it.seconds for it in self.facts[known:] if it.kind == "wait"))

slow.Mode.harm = harm
os.environ["MODE"] = "slow"
runpy.run_path(str(pathlib.Path(__file__).with_name("aimed_faults.py")), run_name="__main__")
