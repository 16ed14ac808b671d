# The check of the promises after rows, two releases and the peak's log

No run on real nodes lost, doubled, skipped or reordered a message. The checker wrote none of the code, but for the remedies of [4221](4221-reads-since-a-time-beside-streams.md).
[The list of promises](../tests/audit/PROMISES.md) has sixteen new rows.

All runs used development builds, on shared cores with a load of 110 to 260. Seeds are 4220000 plus the number given.
"The record" is the checker of [3660](3660-the-check-of-deaths-restores-and-clocks.md), whose senders now also append, and stream up to 170 sends without waiting. Its 17 plants are made in the record, and each run caught all.
Nodes are killed, paused, cut off, slowed and emptied, and lose what they have not synced. Meanwhile shards split, and a member is replaced. After each run of the record, the replicas agreed.

A *secure* run has zones, TLS and tokens. One more client keeps sending to a streaming channel that its token does not grant, and none of those sends was accepted.
With *quotas*, tokens last for 6 s, and each subject may send 250 messages a second. A *very busy* run adds 120 to 175 MB a second of short-lived messages.
In a *mixed* run every start of a node changes between `388f9cfb` and this build. Rows and long segments were counted every 2 s, so those figures are lower bounds.

| Commit | Run and seed | Faults and splits | Events | Rows | Long segments |
|---|---|---|---|---|---|
| `4ea7cf5a` | Secure with quotas, 22. They refused 1,718 sends. | 57 | 533,166 | 81,072 | |
| | Very busy with zones, 23 | 63 | 293,859 | 43,637 | 3 |
| | Mixed with zones, 24 | 70 | 837,005 | 0 | |
| | `chaos` at 0.3 with zones and TLS, 26 | 41 | 1,573,831 | not counted | |
| `8b1f1324` | Secure with quotas, 18 | 60 | 655,353 | 104,238 | |
| `bac070d1` with 4221 | Very busy, 14 | 35 | 235,846 | 42,476 | 79 |
| | Very busy on the real disk, without cuts of power, 15. No node reported damage. | 35 | 394,228 | 63,690 | 54 |
| `81cb56b5` | Plain, 2, and secure, 1 and 7 | 47, 75, 53 | 0.6 to 0.9 million each | 90,000 to 138,000 each | |
| | Secure with quotas, 11 | 65 | 649,825 | 109,686 | |
| | Very busy, 4, and also mixed, 8 | 27, 41 | 354,189 and 349,926 | 67,596 and 0 | 96, 15 |
| | `chaos` at 0.3 with zones and TLS, 12 | 39 | 1,575,902 | not counted | |

These held too, and the audit caught all of its plants: `overload` and `features-under-faults` on `81cb56b5` and `4ea7cf5a` (6, 10, 25, 27), `full` on `8b1f1324` (19), and `secured` and `erasure-under-faults` on `81cb56b5` (5, 9).
On `4ea7cf5a`, so did `salvage` (29), `faults` with splits (30), and a rolling upgrade from `388f9cfb` with a finalize under a tenth of its load (28).
The two cases used the Python client of an earlier build.

## The simulator

About 4,100 fresh seeds ran over 25 families, each batch crossed at random with one worker, splits, a bucket, upgrades, strain and tails. They ran on `81cb56b5`, `bac070d1` and `4ea7cf5a`. Three failed, and the first two also do without 4221.

| Seed | Cause | Outcome |
|---|---|---|
| 6000012423031 | An empty node waited for a leader, and then lost two of four witnesses. Its first write needs three, so status rightly blamed them. The judge had taken it for started. | The judge no longer does that while a node may wait for a leader. |
| 32000007423024 | A node had 1.5 times its threshold free, beside a dead one. The probes' own log used that up in 7 s, before a checkpoint was due. Sends were refused for a second, and then 400 kB were reclaimed. No repair was involved. | Open, as an expected failure |
| 57000007424020 | One send was refused for a full disk, also beside a dead node and with tails. | Taken for the same, but not traced |

## Changed tests

| Change | Verdict |
|---|---|
| `df45f76b`, the cost of jobs | No job is cheaper than in `388f9cfb`. |
| `3866e4a7`, the test of seeds with rows has gone | All its families have rows in other tests now, and its two checks of coverage have moved. Only the upgrades' seeds still run format 8. |
| `9f4d2f32`, two real builds | Stricter. The unit test no longer sees a stamped folder refused, but the real old program is. It had left a removed switch's comment on `--http`. |
| `50c2be4e`, three tests | Strict again. |
| `da231ac1` and `83f0a002`, rows | Stricter: all 80 sends must take the short way, and appends are drawn too. |
| `ac6668a3`, a quota of 100 bytes a second | As strict. The refused send is now as large as the accepted one, so only the first one's charge can refuse it. |
| `b8e924c6`, a mutant's new aim | Right. The old one changed nothing, since a record is opened only when it is unsaved and unread. |
| `e7e69ae2`, a failing bucket | Its assertions are the same, but its server now starts during the failure. |

These were only read. The mutant `row-needs-no-right` was planted: its test fails with it and passes without, and the secure run's client without a grant got its sends through.

The audit's act `secured` failed at first, and must have since there has been an audit log. It wanted `timestamp` and `level` in every line of a node's output. It now wants each kind of line to have its own fields, and the same seed passes.
`chaos` with `access_tokens` reports each operator's call as a violation, since its tokens lack `admin`. That run, seed 3, showed only those among its first twenty, and its history held.

## Not covered

- A finalize beside overlapping faults, and buckets on real nodes. The processes' own tests and the seeds have those.
- A loss of power on a real device during direct writes. The very busy runs had large messages, and none had a million sends a second.
- Waits, beyond what `chaos` and the two acts judge. Nothing about handovers has changed in the end.
- HTTP, batches, turns, exports, and the Python, TypeScript and Go clients beyond what the acts use. Bodies were random, so packing left little of them out.
- Any commit after `4ea7cf5a`. Up to `cd9f88ea` none changes the broker.
