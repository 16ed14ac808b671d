# The other half of the cases

**The problem.** [4420](4420-the-nightly-run.md) left 299 cases that neither it nor `scripts/test` had run. Meanwhile [blocks](4300-packed-answers.md) changed the store.

**What ran.** 387 of today's 708 cases ran, on debug builds, with about ten jobs, on a shared machine at loads of 60 to 260.

- 207 of the 299 ran on `7854802c`, which has no blocks.
- 209 ran on `5e84f3e1`, which has them. They are the other 92, 29 of those 207, and 88 that had run before. Most were chosen by words in their names or first lines: erasure, damage, repair, backups, transfers and full disks.

The fuzzers and the cases that need an earlier build did not run again. No case showed a loss, a wrong answer or a leak.

**Blocks blinded the searches of files.** An erasure moved 200 living messages of one channel into a kept segment. A plain search then found none of them, and one that expands zstd frames found all.
So a case that requires a text to be in no file could have passed with the text there. The 17 such cases now use `harness/searching.py`, and pass on `5e84f3e1`.
Cases that look for a message in order to damage it, or to see that it is still there, keep their plain searches. A block would make them fail or miss their set-up, and those that ran passed.

**Five cases were stale.** The mended ones were not run against their old bugs.

| Case | Why | Now |
|---|---|---|
| `parked-turn-loses-text` | It aged its cluster by a reboot, which counts towards no expiry any more. | A time namespace lengthens the uptime. |
| `two-archives-give-two-live-clusters` | The machine that misses the restore stops as superseded, with status 5, as on `91586223`. | It allows only that exit. |
| `page-on-slow-disks-moves-leaders` | It counted the founding's handovers too, and failed once in three runs with no slow disk at all. | It counts from before the read. |
| `heartbeat-outgrows-a-frame` | A founder sometimes wins no election, and is then handed its 500 shards at five a second. That outlasted the set-up's minute in 3 of 5 runs, and in 1 of 3 on `91586223`. | A longer wait was tried and taken back, so the case still fails now and then. |
| `records-grow-when-full` | Sends resume at 450 MiB free, given its index of 104 MiB. Its disks of 600 MiB had 431 once the large channel was gone, on `91586223` too. | It passed with disks of 650 MiB. That was taken back, so the case fails. |

**Six missed their set-up once**, and passed unchanged when they were run again. Three Go cases had started before the Go client was built.
`topic-deletion-fills-disks`, `failover-in-a-drain-stalls-live-holders` and `fleet-drain-starves-resumes` each reported that a node had waited for a core longer than it had run.
In the first of those, a disk with 64 MiB free filled for a moment before the deletion, at a load of 225. What filled it was not traced.
