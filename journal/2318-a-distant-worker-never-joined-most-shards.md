# A distant worker never joined most shards

**Found by** an independent test of pools, as `a-distant-worker-never-joins-most-shards`.

**How it showed.** With 256 shards and a round trip of 800 ms, a pool's only worker did 11 of 60 jobs, and never another.

**Cause.** A member joins more shards when the shard that it last asked says that the pool is small. It asked another every 500 ms, so no later answer ever counted.

**Fix.** Each unanswered question doubles the wait for the next, up to 16 s. Waiting for the answer without a limit would let one stalled shard do the same harm.

**Cost.** After asking a shard that is down, a member asks the next 0.5 s later, as before, but gives that one 1 s.

**Test.** `reach::tests::a_lone_member_joins_every_shard_however_late_the_answers_are`.
