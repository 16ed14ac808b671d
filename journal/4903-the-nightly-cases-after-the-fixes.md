# 4903. The nightly cases after the fixes

**The problem.** The nightly cases had not run since the changes after `38686322`, and those of open bugs failed every nightly run ([4890](4890-fixes-and-the-faults-of-fixes.md)).

**What ran.** All 768 cases that `scripts/test` leaves out, other than the fuzzers, ran on a release build of `12d643ee`. They ran 14 at a time on nine cores of a shared machine, at loads of 50 to 190. None was taken for a regression, although `aborted-sends` was one. One showed [an older bug](4902-two-threads-made-gevent-s-first-hub.md).

| Case | Why it failed | Now |
|---|---|---|
| `a-replaced-cluster-s-backup-becomes-the-newest` | A restored cluster now stops the machines that it has replaced. | The restored one is down while they run. |
| `a-dying-channel-cuts-a-cold-read-short` | A deletion now waits for its client's earlier read. | Another client deletes. |
| `aborted-sends` | In TypeScript, each pipelined send must now be looked at. | It used `Promise.allSettled` for a while, which hid a regression. [The library is fixed](5140-a-task-that-had-looked-stayed-refused.md), and the case is as it was. |
| `slow-listing-misses-channels` | It read `EARLIER` as a number, and the nightly run names a build in that. | Its variable has another name. |
| `a-user-s-id-splits-a-line-of-the-feed` | It needed Node.js 24. | Its sink splits lines as that version does. It still fails on `38686322`. |
| `a-damaged-log-raises-no-alert` | It once missed its set-up, probably since it killed a node that did not have the message yet. | It waits for that node. |

Three more failed beside the load and passed unchanged later: `more-promises`, with one message after 1.05 s, and the set-ups of `heartbeat-outgrows-a-frame` and `a-transfer-takes-the-upper-half-for-deleted`.

**Open bugs.** Eight cases are now in `expected-failures-nightly.txt`. They could have gone into `expected-failures.txt`, but `scripts/test` runs that list, and each is heavy, needs an earlier build or has a quicker test there already.
