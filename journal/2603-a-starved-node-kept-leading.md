# A node that lacked CPU kept leading

**Found by** the runs in [1900](1900-tokens-on-forty-machines.md), where a host stole over half of a node's cores.

**Cause.** Nothing measured that. [2056](2056-waits-that-remain.md) held that a starved node can't be told from a busy one. But the kernel counts a thread's running and its waiting for a core separately, and counts stolen time.

**Fix.** It is a gray failure if the engine waits more than it runs, is nearly never idle or waits 50 ms at a time, and waits four times as long as most peers for each second that it runs. That must hold for two spans of 2 s.

**What lost.** Late ticks would need no kernel, but one user's flood causes them too, and would then move leaders.
The first version compared shares of waiting and running together. With real processes it missed a node that waited for 97% of the time, since its lightly loaded peers had 50%.

**Cost.** Heartbeats have one more field.

**Tests.** `a_leader_that_lacks_cpu_hands_over` and `a_shortage_of_cpu_that_all_nodes_share_is_blamed_on_none`. The case `a-starved-node-keeps-leading` has real processes, and is run by hand. In it a round of sends fell from about 95 ms to 21 ms. Stolen time was tested only as text from `/proc/stat`.
