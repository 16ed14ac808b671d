# A small disk stayed full after a deletion

**Found by** the nightly case `records-grow-when-full` ([4430](4430-the-other-half-of-the-cases.md)).

**Cause.** A disk stopped being nearly full with a quarter more free than its threshold. On 600 MiB with an index of 104 MiB that was 90 MiB, of the 240 that it can store at all.

**Fix.** The margin is at most a sixth of what the disk can store, and at least a sixth of the threshold. With an eighth or less, `status_names_full_disks` found one of two filled disks not to be full. A margin that lapses with time was not chosen, since a full disk would then take sends whenever some log had been reclaimed.

**Tests.** `a_disk_that_is_little_larger_than_its_threshold_stops_being_full_after_a_deletion`. The case passes.
