# An election in a storm of handshakes

`a_storm_of_handshakes_and_floods_cost_no_election_and_no_message` failed in one of five full runs of the tests since nodes have had workers, at `4aff783a`. The flooded node fell silent, and had heard no peer for 920 ms when it came back.

With 12 to 16 copies of the test at once, it failed in 1 of 44 runs by default, and in none of 44 with `RUNNEL_WORKERS=1`. That is too few to blame the workers.
They are a suspect because heartbeats need a control step, which waits for every worker, so one that gets no core silences the node. The test is unchanged, and this is a known issue.
