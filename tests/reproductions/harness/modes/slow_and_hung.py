"""Each sync of one node takes a second, and those of another hang. That is beyond what the 10 s of promise 11 assume."""
# SYNC_MS sets how slow the disk is. With EXTRA_MS, one of its syncs takes that much longer just before each hang.
import os

from assumptions import RECOVERY_SECONDS
from modes import Rule, serving, slow
from verdict import say

SYNC_MS, EXTRA_MS = int(os.environ.get("SYNC_MS", 1000)), int(os.environ.get("EXTRA_MS", 0))


class Mode(slow.Mode):
    RULES = [
        Rule("every message is delivered once the disks are quick", "recovery", lambda it: not it.undelivered, lambda it: {"undelivered": 1}),
        # A handover between slow disks can take over 10 s, and status may not name its shard meanwhile.
        Rule("status calls no cluster healthy that has a stopped shard", "recovery", lambda it: not it.healthy_reports, lambda it: {"healthy_reports": 1}),
        serving.COMES_TO_REST,
    ]

    async def harm(self) -> None:
        for slow_node, hung_node in [(1, 3), (2, 1), (3, 2)]:
            async def fault(node: int, span: float) -> None:
                if EXTRA_MS:
                    await self.last("one longer sync", 1.1, self.machines[slow_node].add("sync_ms", EXTRA_MS))
                await self.hang_syncs(node, span)

            words, known = f"syncs of {slow_node} take {SYNC_MS} ms", len(self.facts)
            mend = self.machines[slow_node].add("sync_ms", SYNC_MS)
            await self.watch(f"{words}, and hang_syncs {hung_node}", self.episode(words, fault, hung_node, mend))
            self.note("recovery", fault=words, undelivered=await self.pulses.undelivered_after(RECOVERY_SECONDS),
                      healthy_reports=sum(bool(report.get("healthy")) for report, _ in self.pulses.untruths()))
            say(f"Longest waits with {slow_node} slow and {hung_node} hung:", sorted(it.seconds for it in self.facts[known:] if it.kind == "wait"),
                f"{len(self.pulses.untruths())} status reports left out a stopped shard.")
