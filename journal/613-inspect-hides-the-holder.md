# Open: after a handover, `inspect` says that nobody holds a channel

**How it showed.** The contract says that `inspect` gives the current state, and the documents make an exception for the holder (G12 in [the list](../audit/PROMISES.md)).
In `inspect-hides-the-holder` a node comes back and is handed shards, while a server that is 100 ms away holds a channel in each. No connection of that server's is lost.
At c64e799, `inspect` showed no holder for 4 of 12 channels, and each of those holds then committed.

**Cause.** The token is replicated, but the holder's name is known only to a leader at which the holder has opened the shard. A new leader answers before then.

**Not fixed.** Fencing goes by the token, so only the displayed name is wrong.
