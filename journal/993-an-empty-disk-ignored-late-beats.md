# An empty disk ignored its leaders over slow links

**How it showed.** A tester of the recent fixes started a node on an empty disk, over round trips of 400 to 600 ms. Its rebuild began 7 to 45 s late, while its status said that a shard had no leader. `empty-disk-waits-on-slow-links` shows that.

**Cause.** Two fixes met. An empty disk waits to hear of leaders since [970](970-a-boot-without-volumes-condemned-them.md), and read that word only from beats whose time was news.
Since [990](990-readings-of-the-clock-waited-behind-entries.md), the time overtakes nearly every late beat.

**Fix.** Every beat with an echo counts for that. It cost nothing.

**Test.** `an_empty_disk_hears_of_its_leaders_from_beats_that_the_time_has_overtaken`, with the mutant `empty-disk-ignores-overtaken-beats`.
