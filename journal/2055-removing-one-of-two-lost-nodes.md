# Removing one of two lost nodes never ended

**Found by** an independent test of the command line: `removing-a-lost-zone-s-first-node-never-ends`, which is also the test.

**Cause.** The node was a witness of the other lost one. That can't change its witnesses while it is down and has replicas, and nothing said so.

**Fix.** `node drain` and `node remove` name that node, and say to start or remove it. If healing is off, they end with status 1 after 20 s of that. The same holds for a node that keeps a move from ending, as in `a-removal-beside-a-down-node-waits-in-silence`.

**Rejected.** To give the other node up unasked would override `--heal-after never`.
