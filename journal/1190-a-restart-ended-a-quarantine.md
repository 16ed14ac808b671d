# One node's restart ended its clock's quarantine

**How it showed.** A tester of time paused all nodes for 4 s, while all wall clocks leapt by 560 ms. All were rightly put in quarantine. One node was then restarted, or paused for 3 s,
and messages got times 0.56 s ahead, in 8 of 8 runs at 16a9793a. Only leaps of up to 100 ms over the limit of [994](994-a-leap-within-widened-bounds.md) did that.

**Cause.** The returning node widens its bounds by an eighth of its absence, and its peers' bounds cut them back only to within `JUMP` of theirs. Its clock fits those, leaves its quarantine, and has the only vote.

**Test.** `a-restart-ends-a-quarantine` is expected to fail.
