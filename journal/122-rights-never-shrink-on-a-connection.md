# A connection's rights never shrink, and a session belongs to a subject

## The problem

A token is checked when a call comes, but deliveries, offers and waiting calls go on long after. Tokens expire, are renewed with
other rights, and lose their keys. And two things that were harmless among friends were not any more, as reading the leader's code showed:
whoever repeated a client's 16 bytes got its session and holds, and a refusal promises "no effect" even to a retry whose first try is in the log.

## Options

None of these was built but the chosen ones, and nothing here turned on a number.

For what goes on after the call:

1. Check each delivery and offer. That puts a name comparison on the busiest path, and each new path must remember to do it.
2. On a renewal, walk the connection's holds, members and waiting queries in every shard, and end those that are no longer granted. Reads that are
   at the disk would need it too.
3. Close the connection whenever a right would go. Clients already survive that, and each `reattach` and `join` is then checked as a new call.

For the session:

1. Keep the subject in the replicated session. That changes the log's and the disk's format.
2. Name the session by a hash of the id, the subject and the grants. Rights would be constant in a session, so retries need no thought. But a server
   that gains one channel at a renewal would lose all of its holds, and its sends in flight would be unknown.
3. Name it by a hash of the id and the subject.

## The choice

The third of each. It makes `sub` a required claim. A retry that is in the log is answered from its session whatever the token now says, but an
`attach` then starts no deliveries. Only a narrower token costs a reconnection.

Our first rule had `detach` need `consume`. A client that had lost the right could then never let go, and pools waited for a holder that
was connected. Letting every `detach` through would tell a stranger, by `DISPLACED` or `HOLD_LOST`, whether a channel has a holder. So it passes only if the
leader sees in memory that the hold is the session's own. A client that keeps such a hold on purpose still keeps pools away until someone attaches.
