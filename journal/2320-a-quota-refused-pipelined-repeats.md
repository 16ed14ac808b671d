# A quota refused pipelined repeats after a restart

**Found by** an independent test of the fix in [2302](2302-quotas-charged-what-stored-nothing.md), as `a-quota-refuses-pipelined-repeats`.

**How it showed.** After a restart a producer repeated four stored appends at once, and the second got `QUOTA_EXCEEDED`.

**Cause.** The first was logged while its record was not in memory. The forecast took whatever followed it for new, so the quota's refusal was final.

**Fix.** Only the record can show that an append is new. The one before it in the log only says that it is no gap.

**Test.** `quotas::no_repeat_of_a_pipeline_is_refused_while_its_record_is_being_loaded`.
