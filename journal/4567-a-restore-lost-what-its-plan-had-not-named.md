# A restore lost what its plan had not named

**Found by** an independent test, `a-prune-in-a-restore-loses-what-the-plan-did-not-name`. The plan named 3 messages, and 36 of 40 channels lost some.

**Cause.** A plan recorded its lost blocks, but only a flag for extents.

**Fix.** It lists the extents too, and a restore fails at any other. The copies of cold packs are held to what the same command has just reported.
A prune does not keep a plan's backup, since an abandoned plan would then keep erased data for good.

**Cost.** An earlier build's plan lists no extents, so it must be made again. An earlier build that ignores the new field restores as it always has.

**Test.** `a_restore_fails_at_damage_that_its_plan_has_not_given_up`.
