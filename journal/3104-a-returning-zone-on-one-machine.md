# A returning zone, on one machine

**Found by** [the runs on separate machines](1900-tokens-on-forty-machines.md#the-power-cut). [2604](2604-waits-that-are-still-open.md) could not show it on one.

**How it shows.** `a-returning-zone-delays-calls` puts six nodes on two cores, and raises the load until the return is slow. It then repeats that load with a zone that stays away.
These are the worst windows' p99 in three runs of a development build of `b62fb97b`, on a busy machine:

| Messages a second | With a return | Without |
|---|---|---|
| 90,000 | 1,434 ms | 114 ms |
| 120,000 | Over 1% of the sends failed | 148 ms |
| 70,000 | 1,057 ms | 58 ms |

In one earlier run, the repeat without a return had not ended after 170 s. The case now ends after 80 s, as showing nothing.
The returning nodes share the others' cores here, which they did not in 1900, so the case may overstate what the copying costs its sources.

**Cause.** Not proven. Only planned moves are paced, so the zone copies all of its shards as fast as it can.

**No fix was tried.** To pace those copies would leave the shards with two replicas for longer, and would need measuring on separate machines.
