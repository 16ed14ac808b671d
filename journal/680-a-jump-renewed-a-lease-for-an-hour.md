# A jump of a leader's clocks renewed a lease for an hour

**How it showed.** A lease had a follow waiting when both clocks of its leader jumped an hour, with all three nodes up. The lease then lasted for that hour, and no pool could borrow its channel.

**Cause.** Calls wait until the bounds on the time are settled ([550](550-spans-counted-from-a-time-that-lagged.md)), but a follow that was waiting already did not. The jump ended its wait, and it
logged a renewal counted from a clock that no peer had confirmed. A renewal is never taken back.

**Fix.** A lease's follow waits a tick at a time until the bounds are settled.

**Test.** `streams::a_lease_lapses_in_time_although_both_clocks_of_its_leader_jump_an_hour`, with the mutant `clock-jump-renews-a-lease`.

**Cost.** Such a follow is answered late while its leader cannot tell the time, as new calls are.
