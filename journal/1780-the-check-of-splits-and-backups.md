# The check of splits, online backups and quotas

**Problem.** Since `a771935f`, sends are applied in place, reclaiming goes by checkpoints, a busy log writes no filler, and there are splits, online backups, quotas and overload control.
These were written side by side, and no test had them meet. Someone who wrote none of them listed their promises (D108 onwards in [the list](../audit/PROMISES.md)), and checked them.

## How

- `features-under-faults` runs them all at once beside unread backlogs with a `history` of 1 s, through kills, pauses, cuts and losses of power. Each channel has one writer, so each position has one right body. It then restores the backups.
- The audit's own client follows splits by the protocol's description alone, so `--splits` applies all of an act's rules across them.
- The simulator ran fresh seeds of all 23 families, each with and without splits.

## What was found

| Find | By | Outcome |
|---|---|---|
| A replica that was elected while a split was due kept what it knew of its followers from an earlier term. It stepped down at its first tick, and could wait for ever for a read that had ended. A shard with a majority then never served. | Seed 2000044179145 | Fixed. Without the fix, the new script goes through 390 terms in 10 s. |
| The Python adapters' listing left out the upper half of a split that the client heard of just then. A deletion of a session goes by that listing. | Reading, and then 32 listers, within nine splits | Fixed: it lists again if the shards have changed. |
| Both halves inherited the parent's count of missing messages. One then said until its restart that no node had an intact copy. | Seeds 2000044178014, 2000028179055 and 2000000180013 | Fixed |
| A node that was being rebuilt called itself whole with only the lower half. The simulator then harmed a second disk, and a message was lost. | Seed 2000013179118 | Fixed |
| A client of `4c8de10f` loses its holds in the upper half. | Trying it | The changelog has the step. |
| `runnel bench` panicked when a fault met a shard that had been split off. | `chaos-short` with splits | Fixed |

Every find in the broker needed a split and a second fault at one moment, and came from the simulator. Real processes found none. Three came from families that had seldom or never been run with splits, so a new mechanism should be crossed with every family.
