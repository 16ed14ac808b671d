# A flood of idle connections made a rightful machine stop as replaced

**How it showed.** A tester of [1038](1038-idle-callers-filled-every-place.md) made 2,000 idle connections a second to a machine that was marked `replaced`, although its address led to it.
It ended with status 5 in three of five starts, and in one of ten when that was repeated. `idle-callers-stop-a-marked-machine` shows it.

**Cause.** The machine calls itself, and took any failure of that call for an answer. Under a flood the call can wait behind the others until it times out, or be hung up on as the oldest.

**Fix.** A call that fails while 64 or more callers have been accepted proves nothing, and is repeated. Only an answer, or a failure among fewer callers, decides.
1038 had rejected repeats because a replaced machine would never stop while its successor's address drops packets. It still stops then, unless it is flooded too.

**Cost.** A replaced machine that is flooded, and whose successor does not answer, waits instead of stopping. It takes part in nothing meanwhile. If it is told to stop during that wait, it ends with status 5.

**Test.** The case passes. `founding::tests::a_call_that_a_flood_has_crowded_out_is_repeated_and_one_that_fails_in_peace_is_not` has the mutant `flood-hides-a-node-from-itself`.
