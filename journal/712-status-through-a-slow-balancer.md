# Open: status gives up behind a slow load balancer

**How it shows.** In the audit's `relays`, on an overloaded machine, one `runnel cluster status` through the balancer gave no report ([710](710-the-fourth-check.md)).
With round trips of a second between a balancer and the nodes, it says every time that no node answers, although a send gets through.

**The likely cause.** Status gives each node 3 s (`NODE_PATIENCE`), and a relayed question needs two connections, one after the other. That the audit's failure has this cause is not proved.

**Not fixed.** No fix has been tried. A longer limit would slow every report while a node is frozen, so the limit should probably apply to each step and not to the whole question.

**Test.** The case `status-through-a-slow-balancer` is expected to fail.
