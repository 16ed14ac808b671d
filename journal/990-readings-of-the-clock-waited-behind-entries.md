# 990. Readings of the clock waited behind entries

**How it showed.** In [the seventh check](890-the-seventh-check.md#write-load-makes-messages-times-early), large sends over round trips of 200 ms gave messages times half a second before their sends.
Reads since a time left those messages out (`load-makes-times-early`).

**Cause.** Beats shared a connection with entries. A reading proves only that the time is no earlier than it shows, so the earliest bound sank by an eighth of a second each second, until it was as far behind as the queue was long.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Go by the node's own clock while readings are late | A node whose two clocks gain together could then put the log seconds ahead, and things would end early. |
| Let calls wait while the bounds are wide | That stops shards on links that are merely slow, and does nothing about a transfer's queue. |
| Put beats first in the node's own queue | The kernel's buffer holds megabytes more, and a full window costs a round trip. |
| Send whole beats on a second connection | Leases, timeouts and handovers go by the beats' delay, and would no longer see what entries meet. |
| Send only the reading on a second connection | |

**Fix.** If a close peer has echoed no beat of the last 350 ms, each beat's reading is also sent as `Kind::Time`, with an echo of its own. That goes by `Lane::Clock`, a connection which is dialled on demand and closed after 3 s of silence.
The newest reading counts, whichever way it came. The second connection says nothing about whether a node is alive. The vote is unchanged.

**Cost.** The node protocol has one more item, and the greeting one more field. Over round trips of more than 100 to 200 ms, or under such queues, two close nodes have a second connection, with ten small packets a second each way.
A queue in the network itself delays both connections, and counts as a slow link ([683](683-what-slow-links-cannot-tell.md)).

**Tests.** `drift::a_read_since_a_time_has_what_was_sent_after_it_although_beats_wait_behind_entries`, with the mutant `clock-readings-wait-behind-entries`, and `a_drifting_clock_is_outvoted_although_beats_wait_behind_entries`.
In `load-makes-times-early` the worst time was 0.44 s early before the fix, and 0.06, 0.03 and 0.02 s in three runs after it.

**Seeds that play other stories now.** The simulator carries the new packets, so nearly every seed has changed. With only this fix, two of those that the tests draw failed:

- In 20000018, the shard moved away from a node just before the test damaged its message there, and the test waited for damage to garbage to be found. That wait now also ends if the shard has left the node.
- In 12000053, round trips took 1,175 ms, and an answer named a suspension that had ended 440 ms before. That is the open bug of [683](683-what-slow-links-cannot-tell.md), which any seed with such links can meet. The seed still runs, and is marked as expected to fail in that one way.
