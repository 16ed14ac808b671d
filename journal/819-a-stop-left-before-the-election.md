# A stopping node ended before its successor was elected

**How it showed.** At a load of over 100, `a_rolling_restart_fails_no_call_and_ends_with_every_shard_led_as_before` found a shard without a leader just after an orderly stop. The logs do not prove the cause below, but the simulator shows it.

**Cause.** The node ended 330 ms after it had resigned, whether or not the election had ended. With syncs of 80 to 110 ms it left too early in all of 20 plays, and now in none.

**Fix.** While it knows no leader for one of its shards, it stays for up to a second, as it does while it still leads.

**Test.** `a_node_that_stops_stays_until_its_successor_has_been_elected_over_slow_disks`, with the mutant `stop-leaves-before-the-election`.

**Cost.** A stop can take 0.7 s longer. A handover that takes over a second, as with syncs of 140 ms, is still not awaited.
