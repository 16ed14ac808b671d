# 4385. A gateway's proof would not close the audit log's gap

**Problem.** A client with a node's certificate can take a gateway's name, and its reads then share one line ([4002](4002-the-audit-log-counts-after-a-kill.md)). These options were judged from the source, and none was built.

| A gateway shows | Why not |
|---|---|
| A secret of its process | Only its own node knows it, and most of its reads go to other leaders. |
| That secret, told in heartbeats | A node exchanges those with only a few others. A gateway that a leader has not heard of, as behind a cut link, would flood the log with users' reads. |
| A secret in the cluster's description | It would be in every backup, and any holder of the key gets the description by speaking as a node. |
| A member's address | Members have names, several addresses and relays, and a wrong guess floods the log too. |

Each would only make the key's holder speak as a node, and what nodes send each other has no line. So the row stays until each node has an identity of its own.
