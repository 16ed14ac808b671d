# 2658. Format 6's times of day ignored corrected clocks

**How it showed.** [Entry 2223](2223-corrected-clocks-moved-resume-times-and-expiry.md) left it as a caveat. After fast clocks were set right, a suspension or an `expires_at` that `a6452b6b` had stored ended early.

**Cause.** Those records do not say whether a suspension is until a time, and their topics do not say that they have such times.

**Fix.** A new shard notes with its first topics that it marks all times of day. Any other does so just before its first lead. Each of its topics then follows the lead, and begins an era in which all earlier suspensions count as times of day.

**Rejected.** To do that at the upgrade would recount every cluster, for a fault that few ever have. To mark durations in the records would make replicas differ, since they replay from different checkpoints.

**Tests.** The case `corrected-clocks-expire-an-upgraded-stream-early`, on real folders of that release, and `an_unmarked_suspension_follows_the_lead_once_times_of_day_have_been_marked`.

**Cost.** At an upgraded cluster's first leap back, every topic is counted again, and suspensions for a duration end late by the leap while it lasts.

**Still open.** An independent test showed that this also lengthens durations that were given after the upgrade: `a_duration_keeps_its_length_at_an_upgraded_shard_s_first_lead`. The fix stays, since an early end is worse.
