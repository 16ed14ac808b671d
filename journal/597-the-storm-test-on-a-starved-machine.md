# The test of a storm of handshakes fails on a starved machine

**How it showed.** `a_storm_of_handshakes_and_floods_cost_no_election_and_no_message` had failed once at a load of 256, and left no logs.

**What was found.** It passed six of six runs at a load of 110 on 32 cores. With its three nodes, its eight attacking threads and twelve busy loops all on one core, it failed one of
two runs, because terms had risen. The node under attack went without a turn for 1.7 and 2 s, twice, and the other two rightly replaced it. They stayed in touch with each other, so the
attack matters as well as the starvation.

**Cause.** A turn is limited by the bytes and connections that it takes, and not by time. An engine that gets a twentieth of a core needs seconds for what is otherwise tens of
milliseconds. That fits the logs, but the turns were not profiled.

**Not changed.** No promise was broken, since the shards elected leaders and the conversations went on. The test is right to forbid elections on a machine that is not starved, so it stays as it is.
