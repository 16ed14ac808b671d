# The check of the promises after the changes to deaths, restores and clocks

No run lost, doubled, skipped or reordered a message. One seed gave messages wrong dates, and does so on `34fe1255` too.
The checker wrote none of the code, and changed no rule. [The list of promises](../tests/audit/PROMISES.md) has six new rows.

All runs used development builds, on 32 cores with a load of 40 to 250. No rule about a wait failed, so none had to be put down to the machine.
Seeds are 38212000 plus the number given. Replicas were compared, and agreed, after every run that held but the audit's `restores`, which compares none.
"The record" is an independent checker of promises 1 to 8, pools and follows. Its load uses the Rust client, on four or five nodes, while shards split and a member is replaced.
Nodes are killed, paused, cut off, slowed and emptied, and lose what they have not synced. With ballast, a second client sends short-lived messages of 30 kB.

| Commit | Run and seed | Faults | What was judged | Plants caught | Verdict |
|---|---|---|---|---|---|
| `25e3803a` | The audit's `http`, 301 | 21 | 179,505 requests | 44 of 44 | held |
| | `overlapping-3`, 302 | 55 | 126,527 events | all | held |
| `9f961df7` | The record with ballast, 210 | 57, with splits | 1,044,870 events | 17 of 17 | held |
| | The audit's `faults`, 202 | 21 | 786,782 events | 57 of 57 | held |
| | Its `agents`, 203 | 21 | 101,956 events | 45 of 45 | held |
| | Its `restores`, 201 | in each era | 682,063 requests | 11 of 11 | held |
| | Its `overload`, 211 | 21 | 1,057,016 sends | 9 of 9 | held |
| | `overlapping-3`, 205 | 49 | 110,414 events | all | held |
| | The modes `balancer`, `clocks` and `reboots`, 204, 206, 207 | 33, 9, 34 | 354,463, 485,182 and 534,047 checks | all | held |
| | `workers-power`, 208 | 59 | 71,623 outcomes | see below | held |
| | `features`, 212 | 11 | 152,885 messages, 21 splits, 11 backups | see below | held |
| | `erasure`, 213 | 21 | 99,378 messages, 56 erased users | see below | held |
| `a38b5b4f` with the change of clocks merged | The record, 108 | 39, with splits | 615,027 events | 17 of 17 | held |
| | `overlapping-3` and `-6`, 101, 102 | 40, 67 | 96,181 and 99,848 events | all | held |
| | `overlapping-gaining`, 103 | 63 | 69,158 dates | not tried | **broken** |
| | `overlapping-gaining` and `-losing`, 112, 111 | 43, 42 | 114,892 and 118,411 events | all | held |
| | The modes `clocks` and `reboots`, 104, 105 | 9, 34 | 395,793 and 576,369 checks | all | held |
| | `workers-power`, 106 | 72 | 36,176 outcomes | see below | held |
| | The audit's `restores`, 107 | in each era | 696,209 requests | 11 of 11 | held |
| `f5b698c8` | The record, 1, and with ballast, 18 | 68, 44, with splits | 701,221 and 812,676 events | 17 of 17 each | held |
| | The audit's `faults`, `agents` and `salvage`, 2, 8, 21 | 21, 21, 8 | 945,361, 105,105 and 868,597 events | 57, 45, 68: all | held |
| | Its `restores` and `http`, 6, 20 | in each era, 21 | 720,259 and 159,533 requests | 11, 44: all | held |
| | Its `overload`, 10 | 21 | 1,048,137 sends | 9 of 9 | held |
| | `overlapping-3`, 7 | 35 | 107,141 events | all | held |
| | The modes `balancer`, `clocks` and `reboots`, 9, 11, 12 | 30, 9, 34 | 305,011, 471,015 and 572,453 checks | all | held |
| | `workers-power`, `features` and `erasure`, 5, 3, 4 | 102, 9, 26 | 38,656 outcomes, 138,331 and 90,967 messages | see below | held |

Three checkers plant nothing by themselves, so each had a run with a plant on `f5b698c8`. The exact model caught `PLANT=1`.
`features` and `erasure` caught a `cluster erase` that did nothing and reported success. Their other rules had no plant.

## Dates a second early

`CREEP=8 SEED=38212103 tests/reproductions/run overlapping-faults` lets node 1's clock gain 8%. Nodes 2 and 3 are killed, all clocks step by 60 s, and the two restart during the step.
For the 5 s until it ends, the cluster's time is up to 1 s behind. Messages get early dates, and history ends late. Nothing ended early, and 955 reads since a time skipped nothing.

The first guess was the new rule for clocks, or the load. But the seed fails in the same window on `f5b698c8`, by 0.9 s, and on the release build of `34fe1255`, by 0.8 s.
All wall clocks are wrong then, so the contract's assumption does not hold, and [Time](../docs/internals/time.md#what-cannot-be-known) allows a quarter of a restart's length.
Yet [Clocks](../docs/operate/clocks.md#leaps-of-the-wall-clocks) says, with no exception, that such a leap does not affect the cluster's time. The rule was left as strict, so the seed still fails.

## Also found

`tests/audit/run` could start no act since its folder had moved, because its module path was the old one. That is mended.

## Not covered

- Upgrades node by node, stored data of earlier formats, and the simulator's seeds.
- A bucket, its keys and its prunes, and trims and private messages under faults.
- The length of a poison message's back-off. The runs judge that deaths count and never park.
- The audit's `members`, `secured`, `failovers`, `outages`, `relays`, `crowded` and `full`, and the other modes. So status and promises 11 to 13 were hardly judged.
- Any commit after `25e3803a`. In the broker, that one differs from `9f961df7` only in HTTP.
