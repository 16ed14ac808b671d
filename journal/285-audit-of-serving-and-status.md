# The audit of serving and status during faults

Since fd7dbb7 the documents have gained promises that [the black-box audit](../tests/audit) did not check. The auditor read the contract, the documents and the `.proto`
files, and neither the broker nor the clients. [The audit's README](../tests/audit/README.md#serving-and-status-during-faults) has each promise with its check.

| New promise | Act |
|---|---|
| 11: a majority serves with two nodes down, partial cuts, restarts while nodes are down, and damage beside a dead node | `outages` |
| 11: all three libraries work through relays and a single load balancer, with promises 1 to 10 kept | `relays` |
| 11: a majority with room serves. Without one, commits go on, and sends resume when there is room. | `crowded` |
| 12: status names just the stopped shards, with the real cause and a remedy. `cluster wait`, the metrics and `/readyz` agree. | All three |
| A worker's death counts as one attempt, and a turn is answered once through takeovers | `agents` |
| `read` only watches, and `consume` for one group holds no other | `secured` |

## The choice

Promise 12 could be judged against the faults that the audit applies, or against what clients see. The table of failures lets some shards either wait or serve,
so the first would have had to excuse them. Instead a message goes through every shard 2.5 times a second, and status is judged against those pulses.
The table decides only which shards must serve.

Each new rule for pulses, deaths, turns and rights has a planted violation, and so has each new allowance. A run fails unless its plants are caught.
The direct comparisons for `cluster wait`, `/readyz`, `stopped_shards`, `vouch` and logged damage have no plants of their own.

## The results at 7f70b17

Each of 31 runs was made once, with a debug build, and up to seven shared one 32-core machine. **All passed,** and every plant was caught.

| Act | Nodes and seed | Faults | Load |
|---|---|---|---|
| `faults` | 3, 43; 5, 44 | 42 | 309,830 sends |
| `members` | 3, 48; 5, 46; 5, 47; 5, 49; 5, 50 | 56 | 816,212 sends |
| `salvage` | 3, 43; 5, 44 | 14 | 301,166 sends |
| `secured` | 3, 43; 5, 44 | 24 | 367,302 sends |
| `http` | 3, 43; 5, 44 | 42 | 332,730 requests |
| `failovers` | 3, 43; 5, 44 | 28 | 216,447 sends, and 1,064,574 pipelined ones |
| `overload` | 3, 43; 5, 44 | 42 | 1,772,049 pipelined sends |
| `full` | 3, 24; 5, 16, which [had failed](232-audit-of-pipelines-and-failovers.md) | 12 | 392,948 sends |
| `outages` | 3, 41; 5, 42 | 14 | 440,923 sends and 57,391 pulses |
| `relays` | 3, 41; 5, 42 | 20 | 567,776 sends and 127,655 pulses |
| `crowded` | 3, 45; 5, 2 | 10 | 354,069 sends and 49,809 pulses |
| `agents` | 3, 43; 5, 44 | 42 | 1,599 turns, of which 149 were taken over, and 120 poisonous messages |

`outages` and `relays` were each split into two runs with `--step`. The runs of `members` had `--shards 24`, and all of its steps between them.
Status was judged 1,882 times on a shard that had stopped. In a shard that had to serve, the longest wait was 0.7 s with direct connections and 5.4 s through the balancer.

## One earlier failure is not fully explained

`audit/run --act crowded --nodes 5 --seed 2` failed at 691f07e, because the pools had not worked off 897 channels 30 s after the last sends. Nothing was lost.
The audit runs at a low priority, and the machine's load was about 130. Even the lone calls of another recorder took up to 0.7 s at the median, and the pools took 1,000 loans
in the 2 s after the wait had ended. That points to a starved audit, but does not prove it. The rule is unchanged, and the same command passed at 7f70b17.

## What was wrong with the new checks at first

The first runs of the three acts for promises 11 and 12 failed by the audit's own errors, which were corrected before it landed.

- **Status was blamed for being quicker than a pulse.** It named a shard that had just stopped, or cleared one that had just recovered, between two pulses. The rules
  now want pulses on both sides of a report. They also let a single report catch a handover, which the documents allow.
- **The audit took the placement for fixed.** A full node gives replicas away, so two shards had come to depend on a full node and a dead one, and rightly refused sends.
  The act now follows the placement that status shows.

When deaths became attempts, an existing rule had come to excuse a loan for good once its client had closed any connection. It now excuses only a loan with no accepted call since.

## What was not checked

[The README](../tests/audit/README.md#what-is-promised-and-not-checked) has the whole list. These are the most important:

- Slow links, disks that hang, `EIO` and real losses of power, and the status of a stopped shard that is idle.
- Relays with TLS, for the HTTP layer, and for stale DNS.
- Healing that would fill a disk, growing a full cluster, and log-only replicas.
- Isolated loans. In turns: stops, postponing, parking, the routes and the browser.

The ambush of a damaged index made shards wait in both runs on three nodes, but in only one of three on five, which was the run at 7f70b17.
