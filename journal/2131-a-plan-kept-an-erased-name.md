# A plan kept an erased name

**How it showed.** An independent test of restores found it, with the case `a-plan-keeps-an-erased-name`. The name was in the archive after its last backup had been pruned.

**Cause.** A plan has its `--prefix`, and no prune removed plans.

**Fix.** A prune removes the plans of copies whose backups have gone.

**Cost.** None.

**Test.** `restores::the_plan_of_a_part_goes_with_its_backup_since_its_prefix_may_be_a_name`.
