"""Two long-running TypeScript tasks read one model's tokens. One streams them and keeps its promises. The other's append is refused, and it looks at that.

docs/reference/semantics.md: "what is stored has no hole", and each task "must await one of its own". CONTROL=1 awaits the append at once.
"""

from cluster import Cluster
from typescript_client import next_report, start_script
from verdict import judge

stored = next_report(
    start_script("two_tasks_that_wake_together_leave_a_hole.mjs", Cluster(3, shards=3).servers)
)
judge(all("012345".startswith(it) for it in stored), f"Of the tokens 012345, the channels have {stored}.")
