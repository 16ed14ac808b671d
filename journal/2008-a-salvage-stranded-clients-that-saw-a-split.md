# A salvage stranded the clients that had seen a split

**Found by** two independent tests: `a-salvage-strands-clients-that-saw-a-split` and `a-salvage-undoes-a-split-under-a-client`.

**How it showed.** Running clients got `UNAVAILABLE` for the upper half's channels and for every listing, while new clients were served.

**Cause.** The libraries' core put each shard that it knew into every newer description. That assumes that a split is never undone, which holds only within an epoch.

**Fix.** A description of another epoch ends the calls and holds of each shard that it lacks with `SESSION_FORGOTTEN`, and the client forgets that shard.

**Test.** `a_split_that_a_salvage_has_undone_ends_its_calls_and_later_ones_go_to_the_parent`.
