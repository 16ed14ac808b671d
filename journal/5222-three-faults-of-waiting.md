# Three faults of the waiting room and of refusing reads

An independent test of 5210 and 5211 found them. Only the second is in `38686322` too.

| Case | Cause | Fix |
|---|---|---|
| `a-commit-behind-attaches-loses-its-hold-in-a-failover` | A reattach waited behind its hold's commit, and pools took the holder for gone after 3 s. | A session counts as seen while calls of its holds wait. |
| `a-lease-lapses-behind-its-client-s-attaches` | A lease's follow waited behind its client's attaches. | It passes them, unless a call of the same lease is among them. |
| `a-disk-s-hiccup-refuses-a-burst-of-reads` | One pause of 2.2 s counted as the disk's pace. | No gap between two reads counts for more than 0.25 s or the longest before it. A second pause in the same backlog still counts. |

**Tests.** `one_pause_refuses_no_read`, and the cases.
