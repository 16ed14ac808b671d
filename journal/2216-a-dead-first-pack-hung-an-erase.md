# 2216. A dead first pack hung an erase

**How it showed.** An independent test of the fixes purged a user while shards uploaded their first packs. The erase waited for keys that did not exist. [Entry 2205](2205-trimmed-turns-outlasted-an-erase.md) caused it.

**Cause.** A pack that is logged during a pass makes the store wait for its leader's word, and a leader without any extent gives none.

**Fix.** The store waits only in a shard that has had an extent.

**Tests.** `cold_history::a_first_pack_whose_channels_have_gone_holds_up_no_erasure` in the simulator, and the case `a-dead-first-pack-hangs-an-erase`.

**Cost.** None.
