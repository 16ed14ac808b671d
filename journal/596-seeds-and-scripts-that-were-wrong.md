# Seeds and scripts whose failures were not the broker's

Each of these was run again at the commit at which it had failed, or with more seeds. [673](673-the-attack-on-slow-and-full-disks.md) has since made the first two changes stricter.

| Failure | What happened | What changed |
|---|---|---|
| 13451515 at b01cabf, and 13610292 at c64e799: "waited in vain until the damage is found" | A transfer that was due anyway replaced the damaged copy before anything had read it. | The seed still waits 20 s for the damage to be found. It then goes on if the node has had a transfer since, and fails otherwise. |
| 12450327 at b01cabf: status "hides that it has no majority" | One partition ended and another began between two looks of the judge. The shard had served in between, so status was right. | A probe that is delivered shows the judge that the shard had a majority then. |
| `a_single_node_commits_nothing_alone_behind_its_second_voter_s_promotion`, with about one seed in 500 | The script took an entry with the time for the promotion, because the control group changed its members at that moment. The send rightly came before the promotion. | The script sends no message first, so the shard appends no time. It passed with 1,500 seeds, and still kills its mutant. |
| 20201905 at b01cabf: a node waits for a vouch | Node 5 lost its only log file and did not notice, so it never learnt again what it had witnessed. Node 2 was then emptied, and two witnesses had forgotten. | Nothing. That was the broker's bug, and [300](300-damage-to-the-last-batch.md) has since made a lost log show. |
| Scripts in `failure_timers.rs` at b01cabf | It was not recorded which they were. Those that draw their seeds from `play` now pass with 500 each. | Nothing. |

Two fresh seeds in about 2,000 with lasting faults failed where promise 11 does not apply, or applies only by chance. The judge has not been changed for them.

- A client's only working address was a load balancer, and five of its six nodes were cut off from that client. Each attempt at a relay had one chance in six, and one node was not reached in 12 s.
- A client's only node reached no replica of a shard. The judge assumes that any node can be a second relay, but only those that share a shard with the target are tried.
