"""Under load, each sync of one node takes a second, and those of another hang. It repeats that one fault of the mode `slow`."""
# With CONTROL=1 no disk is slow. SYNC_MS sets how slow it is.
import os, pathlib, runpy

from modes import slow
from verdict import say

SYNC_MS = 0 if os.environ.get("CONTROL") else int(os.environ.get("SYNC_MS", 1000))


async def harm(self):
    for slow_node, hung_node in [(1, 3), (2, 1), (3, 2)]:
        words, known = f"syncs of {slow_node} take {SYNC_MS} ms", len(self.facts)
        mend = self.machines[slow_node].add("sync_ms", SYNC_MS)
        await self.watch(f"{words}, and hang_syncs {hung_node}", self.episode(words, self.hang_syncs, hung_node, mend))
        say(f"Longest waits with {slow_node} slow and {hung_node} hung:", {it.shard: it.seconds for it in self.facts[known:] if it.kind == "wait"})

slow.Mode.harm = harm
os.environ["MODE"] = "slow"
runpy.run_path(str(pathlib.Path(__file__).with_name("aimed_faults.py")), run_name="__main__")
