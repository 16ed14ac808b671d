"""Under load, round trips begin to take 560 ms, and 3.4 s later a node freezes. It repeats that one fault of the mode `slow`."""
import os, pathlib, runpy

from modes import slow
from verdict import say


async def harm(self):
    async def episode(node):
        mend = self.links.slow_down(self.cluster.ids, 560)
        await self.last("round trips take 560 ms", float(os.environ.get("LEAD", 3.4)))
        await self.freeze(node, 17)
        await self.last("the slowness goes on", 4, mend)

    for node in (1, 2):
        known = len(self.facts)
        await self.watch(f"round trips take 560 ms, and freeze {node}", episode(node))
        say(f"Longest waits with {node} frozen:", sorted(it.seconds for it in self.facts[known:] if it.kind == "wait"))

slow.Mode.harm = harm
os.environ["MODE"] = "slow"
runpy.run_path(str(pathlib.Path(__file__).with_name("aimed_faults.py")), run_name="__main__")
