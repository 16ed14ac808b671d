# A deposed leader told a displaced holder that its token was good

**How it showed.** The short audit failed once on "a displaced holder's calls are not ok". A leader had been cut off for 350 ms, and its successor had answered a newer attach.
The old holder's `reattach` then reached the old leader, which answered ok. Nothing was delivered, and the holder was refused half a second later.

**The cause.** A `reattach` is answered from the leader's state and writes nothing. Unlike `inspect` or `extend`, it did not first prove that the node still leads.

**The fix.** A leader without its lease answers a `reattach` only once a new entry has been committed. While it has the lease, no successor answers an attach.

**The test.** `leader_lease::a_deposed_leader_gives_no_hold_back_to_a_client_that_reconnects`, and the mutant `lease-ignored-for-a-reattach`.

**The cost.** Holds that return to a leader which has no lease wait for one commit, which they share.
