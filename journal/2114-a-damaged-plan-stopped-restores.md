# A damaged plan passed verify and stopped every restore

**How it showed.** An independent test of buckets found it, with the case `a-damaged-plan-passes-verify-and-stops-restores`. One bit in an old drill's plan ended every restore.

**Cause.** A restore needed all plans, and `verify` read none.

**Fix.** A damaged plan's name is its cluster's id, which is all that a later plan needs. `verify` reports it.

**Cost.** None.

**Test.** `damaged_archives::a_damaged_plan_is_reported_and_its_cluster_is_still_replaced`.
