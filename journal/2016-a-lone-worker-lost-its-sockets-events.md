# A lone worker lost its sockets' events

**Found by** `a_malformed_frame_ends_only_its_own_connection_with_a_reason`, in one full run of the tests. A client that had sent its hello was refused 3 s later for not saying who it is.

**Cause.** Sockets report each event once, so whoever polls must handle what it gets. A lone worker does that inside the control step, and that step was put off whenever another thread held the lock for 0.5 ms.
A thread whose worker has just been removed takes the lock once more, to learn of that. If it lost its core there, the next poll overwrote the events. Any call in those sockets then waited for its client's next bytes. `a6452b6b` has it too.

**Proof.** With a sleep of 30 ms planted at that place, the test failed 9 of 30 runs, and an earlier one with the same words. With the sleep and the fix it passed 60 of 60. My first guess, a node that stalled for 3 s, needs a stall between two adjacent calls.

**Fix.** A pause is put off only for the sake of other workers, so a lone one waits for it.

**Test.** `only_one_of_several_workers_puts_a_pause_off`.
