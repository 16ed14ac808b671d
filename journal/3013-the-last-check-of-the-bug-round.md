# The last check of the promises after the fixes

The broker's last change is `07769d4f`.

| Check | Build | Result |
|---|---|---|
| An independent record of calls on six nodes, with splits, a bucket, quotas, erasure and restores | Last | 272,013 events and 13 faults broke no promise, and 21 of 21 plants were caught. An earlier tester's version had a rule on deletes that its load never reached. |
| The audit's `faults`, `secured`, `overload` and `crowded` | Last | Passed, with every plant caught. |
| Its `http`, `agents`, `restores`, `salvage`, `relays`, `full`, `outages` and `failovers` | `b62fb97b` | Passed. `secured` failed there once, at a load of 100 on 32 cores: its flood was not displaced. |
| Stored folders, archives, buckets and conversations of formats 2, 5 and 6 | Last | Their tests pass. |
| The 578 cases that `scripts/test` does not run | `b62fb97b` | 568 passed. Two of those had first missed their time limits at that load, and passed on `8f90d427`. Three could no longer be set up and were mended. Seven lacked a program, a second user or the time. |
| Fresh seeds of every family, crossed with splits and a bucket | `b62fb97b` | 2 of 13,800 failed. One was a loss (3105), and one the simulator's own worker (3102). |
| | `8f90d427` | 1 of 13,800 failed (3008). |
| | Last | 2 of 9,200 failed (3011, 3012). So 30,000 in a row have not passed. |

One of the mended cases is `a-node-without-room-discards-the-upper-half`. Since its fix, the node keeps its copy and has no room to vote, so the case waited in vain for a rebuild. It now makes room once the leader's disk is lost, which is after the moment that it tests.

**The tests have not run dry.** Three independent tests of `b62fb97b` found 26 bugs in an hour, and five tests of the fixes found 22 more, of which 17 came from a fix. The README's known issues have all that are open.
