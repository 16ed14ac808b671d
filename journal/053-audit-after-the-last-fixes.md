# The audit after the last fixes

All four acts at **8e72ca0**, six runs side by side on a 32-core machine with a load average of about 50.

**No promise was broken. Two runs failed on a rule of the audit that was out of date.**

| `audit/run` | Faults and steps | Sends | Loans | Plants caught | Result |
|---|---|---|---|---|---|
| `--act secured --nodes 5 --seed 1` | 12 | 194,731 | 21,050 | 73 of 73 | held |
| `--act faults --nodes 3 --seed 2` | 21 | 170,516 | 14,816 | 39 of 39 | held |
| `--act salvage --nodes 3 --seed 2` | 6 | 140,515 | 12,318 | 12 of 12 | held |
| `--act faults --nodes 5 --seed 1` | 21 | 154,848 | 14,635 | 39 of 39 | held |
| `--act members --nodes 6 --seed 7 --shards 48` | 34 | 691,547 | 61,201 | 52 of 52 | held |
| `--act members --nodes 4 --seed 4 --shards 48` | 34 | 678,842 | 60,640 | 52 of 52 | **failed** on the rule for seats; held when judged again |
| `--act members --nodes 7 --seed 3 --no-zones` | 32 | 603,550 | 53,642 | 50 of 50 | the same |

In `secured`, 11,893 calls without the right were `FORBIDDEN`, and 1,381 connections with bad tokens were told nothing else.

The last three had shown [three broken promises](051-audit-of-members-and-pools.md), and none came back. Two of those had been seen only
once, and a seed does not fix the timing, so one clean run says little about them.

## The rule for seats

It wanted at least five seats from seven nodes on, as the documents said until df6dfef. That commit, the fix for the first of those
findings, made it nine. So a cluster of seven or eight nodes now has three seats, and its control group survives the loss of one and not two.
The two runs had three seats on seven nodes, 24 times and once, and broke no other rule.

Since 0a8564b the rule wants exactly the number that the documents give. The two records were judged again, not run again; their plants
were tried only then. The run of six nodes had passed and its record was gone, so it was repeated under the new rule, and held with 700,862 sends.

## Repeated after one more fix

Five runs side by side at **2bf604f**, each made once, with no change to the audit. **No promise was broken.**

| `audit/run` | Faults and steps | Sends | Loans | Plants caught | Result |
|---|---|---|---|---|---|
| `--act members --nodes 4 --seed 4 --shards 48` | 34 | 690,431 | 61,216 | 51 of 51 | held |
| `--act secured --nodes 5 --seed 1` | 12 | 205,138 | 20,060 | 73 of 73 | held |
| `--act faults --nodes 3 --seed 2` | 21 | 162,145 | 13,501 | 39 of 39 | held |
| `--act faults --nodes 5 --seed 1` | 21 | 154,343 | 13,630 | 39 of 39 | held |
| `--act salvage --nodes 3 --seed 2` | 6 | 136,032 | 12,326 | 12 of 12 | held |

`members` tried one plant fewer than before; why was not looked into. Its runs of six and seven nodes were not repeated.

## What it does not show

No power was cut, all clocks were one, and members changed only without TLS and tokens. The audit's page lists
[the rest](../tests/audit/README.md#what-is-promised-and-not-checked).
