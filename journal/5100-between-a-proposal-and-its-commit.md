# Between a proposal and its commit

## The question

On forty machines a message waits 40 ms between its proposal and its commit, where a round trip and a sync take 4. On one machine it waits 2.7 ms, so the rest comes from what only many machines have:
tunnels, hosts that take their cores, and 12,000 connections. Six machines had half of the wait at the same rate for each node, so it takes the forty, with thirty for the load.

1. How much of it is the leader's socket, the tunnel, the follower's socket, its steps and its sync?
2. Does replication wait behind clients' traffic, or behind the workers' own pacing?
3. What does each of the node's intervals cost, when it alone is changed?
