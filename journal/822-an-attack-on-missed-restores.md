# An attack on the fixes for a missed restore, witnesses, log-only replicas, status and relays

The fixes of [741](741-a-machine-that-missed-a-restore.md), [723](723-witnesses-replaced-too-soon.md), [721](721-a-log-that-the-leader-has-reclaimed.md),
[712](712-status-through-a-slow-balancer.md) and [740](740-relays-only-through-the-balancer.md) were attacked with real processes at f3c57a9c. No regression was found, but 741 left two ways to lose restored data.

## Found

| What happened | When | Cause |
|---|---|---|
| Serving restored nodes took the undone description. They lost the restored topic with all 120 messages, or deleted 40 replicas. | By reading, the returning machine shared no shard with one of them. It showed on 6 to 10 nodes, and whenever the machine had joined after the backup. | The description is withheld only from nodes that report a shared shard. |
| A restored node ended as removed. | It had been removed after the backup, and another node stalled for 2 s as the machine returned. | A removed node is always sent the description. |
| Restored nodes lost the topic or set their data aside, or the machine voted with a different log and panicked. | The machine had been frozen, and not rebooted. | Only a node that has not begun a run looks for signs of a restore. |
| In 6 of 120 reports, status could not reach a living node. | It went through a load balancer, and one of three nodes was frozen. | By reading, each of six attempts needs two lucky picks of the balancer. |

The first three passed when the machine's folder was emptied, or without the stall. The last passed without the fault. The last two also show at d143c8d.

## Tried without a find

- **A sound disk that stops as `undone`.** In 39 rounds under load, on five or nine nodes, one node was away while one or two others were emptied or rolled back. Witnesses lagged, the node was healed
  away in some rounds, and three vouches were given. No node stopped, and none of 114,504 acknowledged messages was lost.
- **A rollback that goes unseen.** A node ignores a record only once it serves, and the rolled-back disks of those rounds did no harm. Two random walks of an operator's steps both ended at a
  rollback after a salvage, to a copy from before the cluster had three nodes again. That bug had been found before.
- **A missed restore on three or five nodes,** also with a stalled node. The machine stopped with status 5, and nothing was lost.
- **Status with TLS,** through a balancer with round trips of 600 ms and 1 s. It was right in 7 s and 18 s, and `cluster wait` and `cluster salvage` were right too. At d143c8d all three failed at 1 s.
- **Relays.** Twelve Python clients behind a balancer, cut off from five of six nodes, reached every shard in 2.1 s.
- **Log-only replicas.** `aimed-faults` passed in the mode `log_only`. Neither the exact race of 721 nor that of 723 was staged with real processes.

## The changed tests

| Change | Verdict |
|---|---|
| 723: the unit test is no longer expected to panic, and goes on to check the later mark. | Stricter. |
| 721 and 740: one simulation each is no longer expected to panic. | Stricter. Their bodies, seeds and limits are unchanged. |
| 740: the simulator has clients that reach only a balancer. | As strict. Other clients get the same addresses and random numbers as before. |
| 712: the case has left `expected-failures.txt`. | Stricter. It has neither TLS nor a fault. |
| 741: new tests and cases only. | Sound, but all have three nodes and a rebooted machine, so they miss what is above. |
