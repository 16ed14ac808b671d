# Holds without a session

**The problem.** A holder over HTTP has no connection to keep. Its read, its commit and its next read may reach three nodes, and a browser
reconnects by itself, with no library to present a token.

| Option | Why not, or why |
|---|---|
| The HTTP layer keeps a hold for each holder | The hold belongs to one node's session. Other nodes must forward to that one, and its death ends holds whose channels it has no part in. To attach again for the holder could take the channel back from a newer one. |
| Each request attaches | The same, at every reconnect: it breaks promise 5. |
| A session for each holder | Sessions are in every checkpoint's summary, and a shard takes 100,000. |
| A token that never lapses | A closed tab would keep its record, and its channel from every pool, for good. |
| **A token and a lapse time in the cursor** | Any node can act for it, the fence is the one that there was, and a lapse writes nothing, like a death. |

None was measured against another. A lease is a token whose session is 0, so no other record has grown by a byte.

**Renewing without writing.** A commit, suspend, resume or fail writes the record anyway. A follow must not, at 150 messages a second. So each renewal gives a quarter of the
span and a second more than is owed, and a follow writes one only if the lease would not last its span from the answer. In a test, 200 follows in 20 s
on a lease of 4 s make fewer than 20 entries. The price is that a pool may wait that much longer.

**A follow that parks renews to the end of its wait,** at once. Renewing as it waits would free the channel up to 30 s sooner after an early answer, but a failover
longer than a short span would then end the lease of a holder that had never stopped asking.

**The time is the log's.** A [loan's deadline](138-a-deadline-that-runs-on.md) is on the leader's own clock, since a library can tell the next leader how much has passed. Nobody
can do that for a lease, and a record that nobody looks at must still become vacant. A wrong clock can end a lease early or late, and breaks no fence.

**Pools** queue a leased channel as if it were suspended until the lapse. The log refuses to lend it before, since a renewal keeps the token that was offered.

**A salvage** ends sessions, because the attach that displaced a hold may be lost. Leases have none, so they would have come back. Tokens already jump at a
salvage, and a lease whose token is from before the last jump now counts as over. That needs no new field.

**What it leaves out.** A commit renews from when it takes effect. If its answer is delayed by more than the slack, the lease may lapse less than its span after that answer.
