# 3159. A node that followed a leap late shortened spans

**Found by** an independent test of clocks. One node was cut off for 20 s just as it followed corrected clocks. Streams with a ttl of 45 s were then gone after 35 s. The fix in [2655](2655-a-followed-leap-ended-spans.md) was incomplete.

**Cause.** The others served on the old time, and were carried along once they heard that node. They put spans off only up to the time to which it had leapt, so those 20 s were counted twice.

**Fix.** A node that is carried along notes its own step as a leap too, as of the last moment at which it can have served.

**Rejected.** To note the present would let a node that was only down lengthen the spans of idle shards by its absence.

**Tests.** `leaps::spans_keep_their_lengths_under_a_leader_that_follows_a_leap_later_than_a_peer`, and the case `a-leader-that-follows-a-leap-late-shortens-spans`.
