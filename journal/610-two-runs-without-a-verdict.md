# Two faults of the check, and exits that it did not see

**How it showed.** Two runs in [450](450-the-promises-checked-again.md) gave no verdict.

- **The mode `balancer` crashed on half a line of its log of attempts.** A write that crosses a page of a file in memory can be read after its first page.
  A reader that polled beside 60,000 appends saw that 1,958 times. Each line now has 256 bytes and so crosses no page, and the same reader saw it 0 times. No line is skipped.
- **`overlapping-faults` missed its plant for B14.** The plant copied any answer of `inspect` to 500 s later. Most answers show unread messages or no channel, and
  so break no rule at any time. The plant now shows a channel that has been read to its end. The rule is unchanged.

**Exits.** The survivors hide a crash from clients, so a fault test can pass in spite of one. Most cases never looked, and all three harnesses missed a crash that came just before their own kill.

| Harness | What it does now |
|---|---|
| The cases | Each run of a node remembers its signals. Any other exit makes the case a defect, however the case ends, unless `Cluster.allow_exit` has named its status and words. All statuses are printed. |
| The audit | Each stop records the status, and compares it with the one that the signal gives. |
| `runnel bench` and the tests against processes | `LocalCluster::kill` and `stop` fail if the node turns out to have crashed. |

`harness-notices-exits` ends nodes behind the harness's back. The first run with the new rule found a node that had died of SIGHUP, because it was paused when
the shell that had started the case ended. Nodes now have sessions of their own, as in the audit.
