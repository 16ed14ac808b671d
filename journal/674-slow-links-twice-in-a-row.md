# Open: slow links twice in a row

**How it showed.** In seed 12670091, all round trips took 2.9 s for 22 s. They were quick for 1.5 s, and then those of node 4 took 3.2 s. A shard that it led delivered nothing for 10 s,
although its two followers reached each other quickly. Nothing was lost.

**Likely cause.** When links suddenly become slow, followers give their leader up within 280 ms. Here they did not, presumably because their patience still went by the earlier round trips.
The shard then had to wait for a handover, whose every step crosses the slow links. No fix has been tried.

**Test.** `slow_links::a_leader_whose_links_become_very_slow_just_after_all_links_were_is_replaced_in_time` is expected to fail. The same faults among three nodes broke no promise in 176 runs.
