# The attack on verdicts, loans and watchers

Someone who had written none of entries 560 to 574, 613 and 620 to 627 tried to break them. Entries 630 to 632, 634 and 635 have what broke. These held:

| Tried | How | What happened |
|---|---|---|
| A message that blocks for 7 s and wakes, on three servers with nine long turns | Processes | It was parked after four freezes, and all nine completed. One of them saw `failures` of 3. |
| 1,000 seeds with pools, from 2,630,000 on | The simulator | All passed. |
| Forging a relay's report or another session's acquittal | Reading | The first needs a random 64-bit id for each connection that is tried. The second is bound to the session. |
| Replicas that differ in their verdicts, or verdicts without bound | Reading | Only applied entries change them, and the limit is checked as they grow. |
| Refused detaches on full disks, so that a living server's loan overruns | Reading | The libraries repeat them, so the connection is not silent. |
| A false `elapsed` | Reading | It gains what an `extend` gives. The log still checks the token. |
| An `inspect` that waits for ever, or holds up other calls | Reading | It waits beside the queue of queries, for 3 s of a leader's term at most. |
| A watcher that changes another's view | Reading | Finished turns are never written again, and each watcher gets copies. Only `content` is shared, as documented. |

## The tests and promises that those entries changed

| Change | As strict? |
|---|---|
| The test of `release` in [574](574-a-test-awaited-a-release-that-was-not-due.md) | Yes. It requires a `release` exactly when one is due, and still forbids any other request. |
| The leases of `overlapping-faults` always named their round | No: nothing there made a `fail` without one any more. The workload is as before again. The checker now allows that refusal only to a lease that a forced delete may have overtaken, and must notice one that is planted elsewhere. |
| The simulator's model of `fail` and of acquittals | Yes. It predicts each `BAD_REQUEST`, and requires that a repeated acquittal does nothing. |
| The tests of a paused leader's late calls | Yes. Their times are the same. |
| "A client has one isolated loan at a time" now tests last attempts, beside which an ordinary loan may take 5.5 s and not 150 ms | No, on purpose. The old limits are the bugs of 561 and 562, and a new test keeps the 150 ms for other isolated loans. |
| The promises on isolation | Weaker. An innocent turn can share three deaths, so a handler that gives up at `failures` of 3 can fail it. One that had lost a server before can be parked by a single poison message, which is a known issue. |
| The promises on overruns and vanished machines | Weaker for turns, where these now count. 632 has the open case. |
| The promises on paused leaders, `inspect`, relays and failovers | Stronger. |
