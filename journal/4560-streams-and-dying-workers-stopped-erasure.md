# Streams and dying workers stopped all erasure

**Found by** independent tests: `short-streams-stop-all-erasure`, `dying-workers-stop-all-erasure` and `a-moved-shard-brings-an-erased-name`.
With two streamed and deleted answers a second and an `erase_within` of 20 s, a deleted body was on every node after 60 s. With one worker's death in four minutes it was there after 843 s.
A node that was given a shard just after its own pass kept the erased names.

**Cause.** A summary names channels in its handles and its verdicts, and both outlast their channels. A pass waited for a checkpoint in which none of them was dead, whenever it had died, and no other pass began meanwhile.
A copy was taken to have nothing that had died before its checkpoint.

**Fix.** A pass waits only for what died before its cutoff. [4561](4561-what-a-pass-of-erasure-waits-for.md) has the design.

**Cost.** At each cutoff and each change of leader, streams log two sends under their names before they have a handle again. A leader looks at its verdicts' records once a second.
A copy with handles or verdicts that is made within 10 s of a cutoff makes its receiver repeat the pass.

**Tests.** In the simulator, `the_schedule_is_kept_while_answers_are_streamed_and_deleted`, `the_schedule_is_kept_while_workers_die_in_channels_that_expire` and `a_verdict_goes_when_its_channel_has_expired`.
The last replaces a test which required that a node waits for the dead worker's session. The store's `erasure` tests have a stuck name, a name in every checkpoint, and the copy.
