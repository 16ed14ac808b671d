# Prompt commits quicken a crowd

Suspensions that end together resumed at [40,000 a second](226-a-crowd-that-resumes-at-once.md), however idle everything was. That pace protects the consumers, so the nodes' own load is the wrong signal.

| Option | Why not |
|---|---|
| Go faster while the nodes are idle | In 226 the nodes were not full when live messages waited for 350 ms. |
| Ping the client behind each batch | The library answers pings however far behind the application is. |
| Refund a turn at any commit | The pace would rise until the consumers are full, and their queue would then grow. |
| **Refund seven eighths of a turn at a commit within 25 ms** | |

A library sends a hold's first commit at once, so its delay covers the socket, the application and the log. The old pace is the floor. It also stays the pace of consumers that take long to commit, of zones that are far apart, and of pools.

150,000 holds with one message each resumed on three nodes, beside 2,000 live messages a second. The last came after 4.6 s before the change, and after 2.9 and 3.3 s with it. The live p99 was 51 ms before, and 42 ms in the first of those runs.
The machine's load was 180, so an ordinary commit took 10 to 13 ms and many missed the limit. At a load of 87, one pair gave 4.0 and 1.9 s, with a live p99 of 30 and 24 ms.
It has not run on an idle machine. In the simulator, 192 holds that take over 6 s with late commits take under 3 s with prompt ones.
