# The clock is read again after the sockets

**The problem.** The audit saw a channel with an `idle` of 3 s gone 2.07 s after its commit. The node that said so had been paused for 2.3 s, three seconds
earlier, and had led the shard for 0.13 s. Its first two answers had other young channels alive, so its copy was right and its time was not.

A turn read the clock once, and then its sockets. If the pause fell in between, whatever had arrived during it was dated before it. The peers' times of
day then all seemed 2.3 s ahead, and a node believes the median. Its earliest bound never goes back, and loses only an eighth, so it was still ahead when it
came to lead. The other way round, a suspension that was read in such a turn was counted from before it was asked for. The logs don't show the node's bounds, so that
this was the audit's case is an inference. The fault itself is shown: with 25 pauses of 700 ms under load, a message's time was out by 701 ms.

The simulator could never have found it: it pauses nodes between turns, as the core's interface suggests.

| Option | Why not, or why |
|---|---|
| Date a peer's reading by the next turn | That may be 100 ms later on a quiet node, and does nothing for clients' calls. |
| Read all sockets, then the clock, then parse | Every connection's bytes would wait in memory, and reading could not stop at a budget that depends on them. |
| **Look at the clock after each read** | One more call that does not enter the kernel. The broker is told only if 5 ms have passed. |

Only the last was built. `what_arrives_during_a_pause_is_not_dated_before_it` failed in both runs without it.
