# A suspension is late in a drawn seed, and the audit missed a plant

**Found by** a full run of the tests at `fefe0b6d`.

**Seed 16000039** passed at `fe9d554f`. It now gives a suspension of 94 ms a resume time that is 1.15 s late, beside a drifting clock, cuts and restarts. It is not traced, so a later fix may have caused it, or may only have moved the seed onto an older fault.
To take out the rule of [2656](2656-a-blurred-reading-backed-a-drifted-clock.md) did not make the drawn seeds pass. The seed still runs, as the expected failure `a_suspension_ends_on_time_beside_a_drifting_clock_and_cut_links`.

**The audit** held every promise, but its judge missed the plant `expire_late`. That plant could choose a channel with a call whose outcome is unknown. Such a call may take effect at any time, so nothing was violated.
The plant now passes over those channels. The judge is unchanged.
