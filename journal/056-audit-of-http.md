# The audit of HTTP

HTTP brought promises of its own: a repeat is another call unless it names a producer, a hold lives in an offset, and a TTL must spare what is unread.
The act `http` was written from `docs/` alone. [Its table](../tests/audit/README.md#http) lists each promise and its rule.

| Choice | Why |
|---|---|
| Rules of its own, and not those of the native client | Those take for granted that a retry is the same call, and that a hold has one run of deliveries. Over HTTP each page stands alone, and names its offset. |
| The native client's events are put into HTTP's terms | Then one record shows the two kinds of holder displacing each other. |
| Its own HTTP client, on sockets | A library may repeat a request or reconnect unseen. The record must have every request. |
| Half of the appends give up after 0.3 s | A node carries a request through a failover, so a patient writer would seldom repeat one while the first copy is under way. |

## The runs

Each had 21 faults, and was made once.

| Broker | Run | Requests | SSE events | Appends unknown | Result |
|---|---|---|---|---|---|
| b1d0851 | 5 nodes, seed 1 | 184,971 | 140,030 | 3,950 | **Failed:** an early append got 400 |
| c1e120f | The same, with the new rule | 184,248 | 137,966 | 4,348 | No promise was broken. One plant of 44 was misplaced. |
| c1e120f | 3 nodes, seed 2 | 173,266 | 118,386 | 5,304 | No promise was broken, and 44 of 44 plants were caught. |
| 54dc5b1 | 5 nodes, seed 3 | 183,328 | 138,855 | 4,053 | The same |

**An early append got 400.** A producer began a new epoch with four appends under way, and the first was held up for 0.52 s. Two others waited
half a second and got `EPOCH_BEGUN_LATE`. The page on HTTP said that an early append gets 409, so the audit's writer took the 400 as final, and never filled
the gap. But the protocol's table of verdicts calls for the 400, and a node can't tell this from an epoch that really begins late. So the sentence was wrong, and
the rule that followed it. Now that code needs a cause, as `GAP` does: a `seq` above 0, and no append of that epoch answered before. The writer repeats it.
The second run met it eight times.

**The plant** of a stale `HEAD` fell on a stream that expires, which is not read back and so not judged by that rule. It now picks a lasting one, and the
same record, judged again, gives 44 of 44.

## The other acts

`faults` passed at c1e120f. `secured` now ends with 842 cases of tokens on streams, which held. But **that run broke promise 8,** by a rule that had not changed. A channel with an `idle` of 3 s was
shown as gone 2.07 s after its birth and commit. The answer came from a node that had been emptied, had led the shard while the channel's former life
fell due, had been paused for 2.3 s, and had just been handed the shard again. The run was not repeated. Seven pauses aimed at it, with 2,000 such channels, did not provoke it again.
[The likely cause](161-a-pause-within-a-turn.md) was found afterwards, and mended.
