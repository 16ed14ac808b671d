# A deadline that runs on

**The problem.** Seed 2020228 [found](041-bugs-found-by-simulation.md#two-in-the-last-120000) a loan of 4 s that lasted 14 s. Deadlines are not
replicated, and every `reattach` began one afresh: after a handover, a failover or a mere reconnect.

| Option | Why not, or why |
|---|---|
| Keep the deadline in the record | Every `extend` would be a write, and a deadline would depend on the time of day. |
| Send the deadlines along with a handover | It mends neither failovers nor reconnects. |
| `reattach` says how much is left | An absent field would mean that nothing is, and three clients would each allow for the clocks' rates. |
| **`reattach` says how much has passed** | A client that says nothing gets what it got before, and none can claim more than an `extend` gives. |

None was measured against another. The field needs no new version, since a node that ignores it only recalls later.

**Never early.** The leader counts nine tenths of what it is told. A client counts from the end of its last commit or `extend`, whatever the
outcome, and says 0 while it awaits one. It always counts from that renewal, so the tenths don't add up over many handovers. A commit that is
made behind a `reattach` can be applied ahead of it, in the same entry, when there is no hold to renew. So the claim waits apart from its call, and such a commit voids it.

**What it costs.** Time without a leader now counts. A handler that makes no commit or `extend` during an outage longer than its deadline loses its loan
when the shard is back, where it used to get a whole deadline more.

**Evidence.** The seed passes, and fails again if the leader is sent the field but ignores it, so it has not merely drawn another run.
Seeds `2000000..2020000` pass. The script `a_loan_and_its_extended_deadline_outlast_a_failover` asked for the old rule. It has the same window of 300 ms, now around the new deadline.

**What failed.** The first script for the overtaking commit passed without the remedy. Its send, which was to keep the entry open, was made
before the client knew that its connection was broken. It is now made 10 ms later, and the script fails without the remedy.
