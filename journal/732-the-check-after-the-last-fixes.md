# The check after the last fixes

Somebody who wrote none of the code repeated, at `2cdf1f9`, the runs that the commits since the last whole check bear on.

| Run | Seed | Result |
|---|---|---|
| `audit-salvage`, `audit-agents` | 884111, 884109 | Held |
| `aimed-balancer`, `aimed-reboots` | 884116, 884128 | Held |
| `overlapping-5`, `exact-model` | 884121, 884201 | Held |
| `audit-members` | 884101 | **Failed, and was not run again** |

**The failure is unresolved.** "Only a named attach displaces a holder that is connected" broke once in 828,953 checks. A named attach waited 7.5 s for a stalled shard, and its client hung up meanwhile.
A loan was asked for 18 ms before the retried attach was answered. The holder got five deliveries, and then `DISPLACED`. The guarantees allow that after 3 s of absence, while `audit/auditor/loans.py`
excuses a retry only if nothing was delivered. So the checker may be what is wrong, but that has not been shown. [890](890-the-seventh-check.md) has since shown that the system is.

**The undoing of [870](870-a-salvage-trusted-a-waiting-node.md).** The cases of 878 and 879 pass. `salvage-vouches-for-an-old-disk` fails again with `SHARDS=24`, which is the known issue of a rolled-back survivor.
With 2 shards it passes only because the shard stays without a leader. D36 is therefore still broken, although no longer by 878 and 879.
Two checks that still apply went with the undone tests: that a waiting node's longer log beats a serving node's, and that data and health return after the vouch. The second held when it was done by hand.

**Fresh seeds.** Of 11,100 from 19 families, at `25112cc`, one failed. In 21770166 a shard did not become whole again, with one replica empty, one behind and one with a read error. [946](946-a-damaged-leader-kept-a-log-only-replica-from-helping.md) has its cause.
