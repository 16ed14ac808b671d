# A rebuild in waves

**The problem.** Since [1471](1471-a-rebuild-in-the-logs-order.md) a node pulled all of its shards at once, so that each sender read its log once. None was whole before the end. A restart of either side therefore lost
all progress, which is hours for a terabyte, and the senders kept their logs throughout.

| Option | Verdict |
|---|---|
| Store the import's place, and let the sender go back to it | The sender's view of its index does not outlast its own restart, so that mends only half. Not built. |
| Keep the messages received, and tell the next sender which they are | It mends everything. But the receiver must then prove that it has each message that a later checkpoint holds, and erase those that have died. Not built. |
| Fewer pulls at once | With 16, both senders read their logs four times. |
| **The same, but each wave from as few senders as possible** | Chosen. Of 60 shards, an interruption loses at most 16, and the two logs are read five times in all, not twice. |

Transfers of under 1 GiB in all still go at once, and so do the few large shards of a node in a large cluster. One shard is still the unit that is lost.

A rebuild of 1.9 GB under load ended with every answer right, on a busy machine. **The speed of waves has not been measured,** and may be below the 133 MB/s of 1471.
