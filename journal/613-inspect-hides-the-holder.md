# After a handover, `inspect` said that nobody held a channel

**How it showed.** The contract says that `inspect` gives the current state, and the documents make an exception for the holder (G12 in [the list](../tests/audit/PROMISES.md)).
In `inspect-hides-the-holder` a node comes back and is handed shards, while a server that is 100 ms away holds a channel in each. No connection of that server's is lost.
At c64e799, `inspect` showed no holder for 4 of 12 channels, and each of those holds then committed.

**Cause.** The token is replicated, but the holder's name is known only to a leader at which the holder has opened the shard. A new leader answers before then.

**Fix.** For its first 3 s, a leader holds back an `inspect` of a channel whose holder has not opened the shard there yet. After that the holder counts as having lost its connection, which
is when pools give up on it too. A holder whose last reattaches are still on their way is named as well. Replicating the name would not have been enough, since the log does not know whether its owner is still connected.

**Test.** `invitations::a_new_leader_s_inspect_waits_for_the_holder_and_gives_up_on_one_that_is_gone`, with the mutant `inspect-hides-an-awaited-holder`.

**Cost.** After a change of leader, an `inspect` can take up to 3 s if the channel's last holder went away without detaching. A `list` does not wait, and can still omit a holder in that time.
