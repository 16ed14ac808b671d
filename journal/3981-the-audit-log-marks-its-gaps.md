# The audit log marks the gaps that it cannot fill

**Problem.** A kill took waiting lines, and a client with a node's certificate and a gateway's name read, both without a trace. Neither is mended. Each now leaves a trace.

| To count the lines at a kill | Why not |
|---|---|
| Write a counter before each call goes on | A stalled disk would stall the worker, and no call may wait for this log. |
| A counter in a mapped file | A store to a page that is being written back can wait too, and can end the process on a full disk. |
| A thread that writes the counter | It lags, so the count would be wrong just when it is needed. |
| **`began` and `ended` lines** | Chosen. They need no state, and lines are written in order, so the gap lies after the run's last line. They give no count. |

| To log the reads under a gateway's name | Why not |
|---|---|
| Drop the exemption | Every browser's read would have a line with its channel's name, and would crowd administrators' reads out of the queue. |
| Believe the name only from a member's address | Behind NAT that is the same flood, and a node's key is most easily had on a node. |
| A secret among nodes | The same certificate can join as a node. |
| **One `gateway` line for each connection that reads** | Chosen. It has the address, and does not say what was read. |

Only the chosen options were built.
