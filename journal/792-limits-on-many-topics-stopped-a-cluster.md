# 792. Limits on many topics stopped a cluster with many shards

**How it showed.** A tester of the core suspected by reading that a heartbeat could outgrow a frame. In `heartbeat-outgrows-a-frame`, three nodes with 1,500 shards stopped serving
once 200 topics had a limit. With 250 topics and no limits they served.

**Cause.** Every 100 ms a node counted each limited topic in each of its replicas, and put all those counts in each beat to a seat. At 300,000 counts that is about a whole frame.
Checking and summing them also took time in proportion to the square of the number of topics.

**Fix.** A node makes at most 32,768 counts in one period, and puts at most as many in one beat. Beyond that the topics take turns, for each seat separately. The sums take linear time.

**Cost.** None up to 32,768 pairs of a limited topic and a replica on one node, which is 256 topics with 128 replicas. Each further 32,768 delay a limit on a whole topic by two more beats.
That can break the promise of two seconds, which is [an open bug](862-limits-take-turns-too-slowly.md).

**Tests.** `the_most_counts_fit_in_frames_and_every_seat_gets_them_all`, with the mutant `bounds-beat-outgrows-a-frame`.
