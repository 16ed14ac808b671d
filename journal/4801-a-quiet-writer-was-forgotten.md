# A quiet writer was forgotten

**Found by** an independent test. `tail -f log | runnel send --lines` ended with `SESSION_FORGOTTEN` at the first line after a failover and ten quiet minutes.

**Cause and fix.** Since [4704](4704-a-writer-went-on-across-a-salvage.md) a writer fails when its shard has forgotten the client. But a client without calls or holds did not open the shard at its new leader. While it has a writer, it now keeps open the shards that its writers have used. A count for each shard would have had to follow splits.

**Cost.** One `Open` for each such shard and failover. A writer that is cut off for ten minutes still fails.

**Tests.** `a_quiet_writer_keeps_its_shard_open_so_that_it_is_not_forgotten`, and the case `a-quiet-writer-fails-after-a-failover`.
