# Over very slow links, status named no shard or no cause

**How it showed.** In seed 12401686 at b01cabf, a shard's leader needed a witness that was 2.8 s away, and status gave the cause `unknown`. In fresh seeds with round
trips of 1.4 to 1.6 s, a client waited for over 10 s after an election, while status called the shard `serving`.

**Cause.** A node reports only the witnesses that are 3 s late, and the diagnosis looked only at the links between replicas. A leader serves once it has applied an
entry, but its clients then need several more round trips.

**Fix.** Before it gives up, the diagnosis blames the slow links and disks of witnesses that a replica may have to wait for. A shard whose leader reaches a majority only
at 900 ms or more has the new state `slow`. Such a cluster was already not healthy. From a round trip of 1 s on, a shard is also not handed back merely to even out the leaders.

**Tests.** `a_stall_is_blamed_on_witnesses_that_are_late_but_not_lacking`, `status_names_a_shard_that_commits_only_over_very_slow_links` and
`a_shard_is_not_handed_back_over_links_that_would_stop_it_for_seconds`.

**Cost.** Scripts that read a shard's `state` meet one more word. Leaders stay uneven for as long as the links are that slow.
