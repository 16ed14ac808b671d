# A retry must match the call that it repeats

## The problem

A fork or a restored snapshot of a machine leaves two clients with one id and one next call number. The shard took the second
copy's send for a retry, answered it with the first copy's position, and never stored it. A test from outside showed this with the
bare protocol and with a forked Python client.

Reading the code showed three more ways to go wrong. A copy that had fallen behind the other's `awaited` got no answers at all.
Two copies that only held channels would take the session from each other without end, and both be delivered to. And a Rust client
took its id from the thread's generator, which a fork copies, so even clients that were made after the fork could share an id.

## Options

| Option | Cost for each call | What it misses |
|---|---|---|
| Detect `fork` in the libraries | a process id, or an atomic load | Snapshots, in which no process id changes |
| A secret that the shard changes at each `Open` | nothing | A lost `Opened` looks like a copy, so a failover would end calls as unknown |
| `Opened` says the highest number that the shard has seen | nothing | A copy that has written as many calls into its dead connection |
| A hash of the call, stored with its outcome | 4 bytes in the log | Equal calls from two copies, and copies that only hold channels |
| A salt from the clock, included in that hash | 6 bytes on the wire | Copies that only hold channels |

## The choice

We use all but the second, because each covers what the others miss. The hash is the guarantee. The number in `Opened` catches the
usual case before anything is sent, so that no call fails. Detecting `fork` is needed because a child shares its parent's sockets,
and could read the parent's answers and deliveries.

A remembered outcome is still 32 bytes in memory. It keeps only the low 32 bits of its number, which is within 65,535 of the session's last.

A call that meets another under its number has certainly had no effect, and my first plan was to refuse it. That would be wrong for
a pipeline: a later send may have been stored already, and promise 2 allows no stored send after a refused one. So the node closes
the connection, and the calls that were under way end as unknown.

A forked Python client fails and does not start afresh. It belongs to an event loop whose selector the parent shares, so nothing of it can
be used safely. For the same reason the child does not close its transports, which would remove the parent's sockets from that selector.
