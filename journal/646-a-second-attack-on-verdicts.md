# A second attack on freezes, isolation and relays' reports

Someone who had not written entries 560 to 564 tried to break them. Entries 640 to 645 have what broke. These held:

| Tried | How | What happened |
|---|---|---|
| A relay that freezes under a last attempt | `a_frozen_relay_costs_a_last_attempt_nothing` | No attempt stays counted. |
| 2,300 new seeds with pools, streams and relays | From 640,000 above each family's first | All passed, with the fixes of 640 to 644. |
| A stranger's `hung_up_of` | Reading | It gets one guess at 64 random bits for each connection, and the same answer whether it hits or not. The ids' table has one entry for each open connection. |
| A leader's pause, overload or failover | Reading, and the existing scripts | None gives a verdict. A leader that is slow to read one socket can, and the `extend` in that socket takes it back. |
| Replicas that differ in their verdicts | Reading | Only applied entries add, evict or drop them, and checkpoints and transfers carry the whole summary. |
| The Python and TypeScript tests of 560 and 561 without their fixes | By hand | They fail. No test needed Python's rule that a woken server sends no `extend`, and now one does. |

Behind two relays, a death in the middle of a frame is still not counted once the first token has expired. The second relay would have to dial for a caller without a token, which any stranger could then ask for.
No small fix was found for the two expected failures of 561 and 562. Each fix gives up the bound on workers killed, or has a channel wait without limit.

## Are the changed tests and promises as strict?

- **The split test is not,** and cannot be. It required one isolated loan for 20 s, an ordinary one within 150 ms, and the next isolated one within 1 s. For last attempts these are now 20 s, 5.5 s and 2 s.
  For other isolated loans they are 4 s, 150 ms and 1.5 s. Both new tests also check the lower bounds of the new waits. The old limits are the bugs of 561 and 562.
- **Six of the seven retargeted mutants plant the same bug as before.** `death-isolates-nothing` now covers only last attempts, so `isolation-gives-way-at-once` has been added for the rest.
- **The test of relays** has the same assertion, and one more case. The other tests only gained fields.
- **Two promises were weakened.** A cut could park a turn, which 640 has fixed. An innocent turn can reach 3 failures, which is 645.
