# Long segments must fit the reserve

## The problem

[A very busy log](4051-fewer-checkpoints-merges-and-segments.md) made segments of 128 MiB while 8 GiB were free. But a segment is reclaimed later, perhaps when another program has left the node only its reserve of 128 MiB.
Reclaiming needs twice a segment's survivors free, so it could then empty none that was over half held. The manual says that an eighth of garbage is enough.

A test at a 4,096th of the real sizes wrote such segments, left only the reserve, and deleted every fourth message. Of 1,032,380 bytes, 1,029,616 stayed.

## The options

| | |
|---|---|
| Ask for less than twice the survivors | The rest is for the log, and for the index's record of each moved message. A node that is put back to format 8's release would keep the old rule. |
| A larger reserve | The thresholds of transfers, repairs and followers all follow from it. |
| **Segments of 64 MiB** | Twice seven eighths of one are 112 MiB. |

The first two were not built. **The cost was not timed:** a very busy log begins twice as many segments as in the figures of 4051 and [4054](4054-what-stands-between-three-nodes-and-3m.md), and half as many as before them.
