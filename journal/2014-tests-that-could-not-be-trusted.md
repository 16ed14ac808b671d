# Tests that could not be trusted

**Found by** independent runs of the tests and cases at `a6452b6b`. Someone who wrote none of the changes has read the first four, and found them as strict as before.

| Test | Cause | Change |
|---|---|---|
| The Go suite's replacing of nodes | Not found. It passed 100 of 100 times on `a6452b6b`, four at once on four crowded cores, each in its own network. That points to a port that was in use. | It avoids such ports, and shows the nodes' logs if it fails. The rule that admitted nodes only through one founder has gone too. |
| The benchmark's split without a majority | Its load had been lowered. | The load is back. |
| `reclaiming-hides-a-full-disk` | The step of reclaiming ended, and freed room, while the case filled the disk. | Reads are slower, and the case requires the step to be under way. It passed 3 of 3 times. |
| `all-connections` | Its token's prefix lacked a separator. | It has one. |
| `reproductions/suite` | Half of the open cases could fail to be set up unnoticed. | Any one fails the run, after three tries. |

Both cases of a full disk in a sweep got their checkpoints from orders to erase, which no longer bring one during a pass. They now also take the first step of a backup.
