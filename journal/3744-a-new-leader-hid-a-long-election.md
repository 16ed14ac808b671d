# A new leader hid a long election

**How it showed.** With syncs of 2.5 s, an election took 25 s. Status then called the shard unproven, and not stopped, for 3 s in which it still served nothing.
`status_names_a_shard_for_as_long_as_a_very_slow_disk_holds_up_its_failover` failed so in half of its seeds, but not in the one that it runs.

**Cause.** A replica times its oldest entry that is not applied. If the winner had none, the time began only with its own first entry.

**Fix.** A replica without a leader awaits the entry after its last.
