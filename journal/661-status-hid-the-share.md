# 661. Status was healthy while the share refused every send

**How it showed.** By reading [600](600-one-subject-filled-the-disks.md). Where all servers share one subject, its share stops every send before any disk is nearly full. Status then showed nothing wrong, and
`RunnelDiskFull` never fired, which broke promise 12.

**Cause.** Only the log was told of the refusal.

**Fix.** For 10 s after such a refusal, a node says so in its status and in the metric `refuses_subjects`, which fires that alert. The diagnosis then names the nodes whose disks are short, with the usual remedy.
Shards still count as serving, since they do accept other subjects' sends.

**Tests.** `shares::the_subject_that_fills_the_disk_is_refused_while_others_still_have_room`, with the mutant `bounds-share-not-in-status`, and `short_disks_are_a_problem_once_a_subject_is_refused_for_them`.

**Cost.** `cluster wait` waits while a refused subject keeps trying, as it does for full disks.
