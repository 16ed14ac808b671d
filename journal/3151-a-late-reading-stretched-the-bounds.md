# 3151. A late reading stretched the bounds by all of its blur

**Found by** seed 16000039 ([2513](2513-a-late-suspension-and-a-weak-plant.md)), in which a suspension of 94 ms got a resume time that was 1.15 s late.

**Cause.** Printing each vote showed it. A cut had just ended, and the leader's only current reading was from the node that drifted. That was 280 ms ahead, but it echoed an old heartbeat, so it was blurred by another 870 ms.
The bounds took in both clocks, and so all of that blur. The clocks' nearest ends were close, so the dispute passed for a gradual one, and calls did not wait. No recent fix is involved.

**Fix.** A reading that is not timely may keep the bounds checked, as before, but is dropped if it would stretch them. A timely one follows within a round trip.

**Rejected.** To let calls wait in such a dispute would miss one that has begun earlier. To stretch the bounds only to the reading's near end could end spans early.

**Test.** The seed is back among `drawn_seeds_with_a_drifting_clock_keep_every_promise`.
