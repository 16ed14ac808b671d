# A freeze over slow links sometimes kept a send waiting for over 10 s

**How it showed.** [Journal 590](590-a-slow-disk-and-a-death-under-load.md) saw 10.1 s once. In [the ninth check](1100-the-ninth-check.md), `slow-disk-and-a-death-under-load` met the same fault and waited for 15.1 s:
round trips began to take 560 ms, and 3.4 s later a node froze. The same fault passed in the simulator.

**Causes.** A build that logged every vote showed five. They begin with real TCP, which the simulator lacks: with BBR, on a link that had become slow, single round trips took up to 2.2 s.
Nodes were then briefly reluctant, so that elections were given 4 to 6 s.

| Cause | Fix | Test |
|---|---|---|
| A leader stepped down after 1 s and two of the link's shortest round trips, which stalls exceeded. | It allows four. | `a_leader_stays_through_a_stall_of_three_round_trips` |
| For the first 2 s of the slowness, that allowance was still zero. | It is at least two of the longest recent round trips, if those exceed a heartbeat. | `a_leader_stays_through_a_stall_on_links_that_have_just_become_slow` |
| After a long election, a leader's first entry was for one tick both old and unapplied. The node took its reads for hung, and handed over all its shards. | The entry must have been committed for a second. | `the_index_is_not_blamed_for_the_time_that_an_entry_took_to_commit` |
| A replica that refused its vote waited 5.7 s for the election, although the third voter was frozen. | It campaigns at once, unless the voters that it hears are a majority without it. | `a_replica_that_has_refused_the_only_other_one_its_vote_campaigns_at_once` |
| Two split votes in a row each lasted until their timeout. | A candidate that sees its rivals leave no majority campaigns again at once, if it has the best log or else the lowest id. A late request for a pre-vote no longer uses up a replica's one turn to yield. | `a_split_vote_is_followed_by_the_next_election_at_once` |

By reading, voters also waited out the timeout for a candidate that had died or frozen. They now give it up like a silent leader (`voters_do_not_wait_for_a_candidate_that_has_died`).

**Results,** with the fault of `freeze-over-slow-links-under-load` on each of three nodes, in six runs at a time on 32 shared cores:

| Build | Load | Faults | The longest waits |
|---|---|---|---|
| Before | 120 | 17 | 11.7, 11.4, 8.6 and 8.5 s |
| With the first four fixes | 195 | 16 | 12.8, 7.2 and 6.6 s |
| With all | 210 | 18 | 8.6, 6.0 and 6.0 s |

The 8.6 s had three elections. As the links became slow, a leader stepped down before it had measured any slow round trip, and the next was deposed by a voter that still timed elections for quick links. The third froze.

**Cost.** A leader that cannot hear its followers over links of 560 ms steps down after 3.2 s and not 2.1 s. The limit is still 4 s. A leader whose index hangs may notice up to a second later if its commits are slow too.

**A changed test.** Seed 12000053 is expected to fail, since its round trips take 1,175 ms. It takes another course now, and shows the other symptom of [the same open bug](683-what-slow-links-cannot-tell.md): a read since a time leaves a message out.
