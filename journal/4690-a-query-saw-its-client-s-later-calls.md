# A query saw its client's later calls

**Found by** an independent test. 60 of 60 readers that began at the end and then sent missed their own message, and 20 of 20 reads that were followed by a delete lost the old text.

**Causes.** A leader answers a query from a state that may have later calls. And Python, TypeScript and Go opened a tail only at its first wait.

**The options.** Only the last was built.

1. *The leader ends an entry at a query,* as the report proposed. It cannot be right. A read takes its record only at its turn and its messages from the disk later still, and after a failover a query comes again when later calls have been applied.
2. *The session stops sending behind a query.* That is a few lines, but one read from the bucket would stall all of the client's channels in that shard, against promise 9.
3. *The client keeps a channel's changes behind that channel's queries.* They wait without numbers, as calls did that had no route yet. It needs nothing of the nodes, so it holds with those of `38686322`.

A hold's calls wait in the same line, or a commit would pass the reply that was sent before it. A follow that waits first asks without its wait, as one of the end did already, so it holds nothing back while it waits.
The calls of turns and of the HTTP server have no order among each other, and their queries hold nothing back.

**Costs.** A change behind an unanswered query of its channel leaves one round trip later, or after the disk's time for a cold read. A client that alternates queries and changes on one channel makes one pair in a round trip.
A waiting follow without `goes_on` makes a second call, which needs no entry. A tail of a channel that a later send creates is now refused, unless it awaits creation.

**What is left.** A send that waits out an overload is still passed by later calls, as the manual says. A watch of turns begins with a snapshot, and still opens at its first wait.

**Tests.** `machine/order.rs`, one test each in Go and TypeScript, and `test_order.py`, a seeded model of four tasks that fails with the client of `38686322`.

**Measured** through the Python client, at a machine's load of 60, three times each. An `inspect` and a `send` made together took 2.9, 1.4 and 2.5 ms before, and 3.9, 1.8 and 2.1 ms after.
The simulator found a panic in the first version: a send that had waited for a read came to the throttle behind later sends.
