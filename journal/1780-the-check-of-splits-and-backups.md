# The check of splits, online backups and quotas

**Problem.** Since `a771935f`, sends are applied in place, reclaiming goes by checkpoints, a busy log writes no filler, and there are splits, online backups, quotas and overload control.
These were written side by side, and no test had them meet. Someone who wrote none of them listed their promises (D108 onwards in [the list](../tests/audit/PROMISES.md)), and checked them.

## How

- `features-under-faults` runs them all at once beside unread backlogs with a `history` of 1 s, through kills, pauses, cuts and losses of power. Each channel has one writer, so each position has one right body. It then restores the backups.
- The audit's own client follows splits by the protocol's description alone, so `--splits` applies all of an act's rules across them.
- The simulator ran fresh seeds of all 23 families, each with and without splits.

## What was found

| Find | By | Outcome |
|---|---|---|
| **One damaged disk lost acknowledged messages.** A replica that had missed a split gave up their last intact copy when it received the lower half. | Seed 2000024181041 | Fixed, as below |
| A replica that was elected while a split was due kept what it knew of its followers from an earlier term. It stepped down at its first tick, and could wait for ever for a read that had ended. A shard with a majority then never served. | Seed 2000044179145 | Fixed. Without the fix, the new script goes through 390 terms in 10 s. |
| The Python adapters' listing left out the upper half of a split that the client heard of just then. A deletion of a session goes by that listing. | Reading, and then 32 listers, within nine splits | Fixed: it lists again if the shards have changed. |
| Both halves inherited the parent's count of missing messages. One then said until its restart that no node had an intact copy. | Seeds 2000044178014, 2000028179055 and 2000000180013 | Fixed |
| A node that was being rebuilt called itself whole with only the lower half. The simulator then harmed a second disk, and a message was lost. | Seed 2000013179118 | Fixed |
| A client of `4c8de10f` loses its holds in the upper half. | Trying it | The changelog has the step. |
| `runnel bench` panicked when a fault met a shard that had been split off. | `chaos-short` with splits | Fixed |

Every find in the broker needed a split and a second fault at one moment, and came from the simulator. Real processes found none. The worst came about once in 4,000 seeds, from a family that had not been run with splits. So a new mechanism should be crossed with every family.

## The last copy of the upper half

A's copy is damaged. B was behind, and gets a tombstone by a transfer. C has the message, and is down while A and B split. Without a split, C's former copy would fill in the tombstone.

| Option | Why, or why not |
|---|---|
| No split while messages are missing | In the seed, the damage was found 30 ms after the split was proposed. A shard whose split is due serves nobody. |
| C keeps its old space until it has both halves | It closes every case, but the space must outlast restarts without a replica, which changes what is stored. |
| C waits for a while before it takes the lower half | No wait is long enough, and every wait delays a majority. |
| **C's old replica answers the child's requests, and nodes that have the child hold back the lower half and its move until it has** | Chosen. It costs nothing while no message is missing, and changes no format. |

The child's requests name its own terms, which may collide with the parent's. So C must not commit by them, and the parent sends its own along.
A sender that has only the lower half knows of no missing message. That needs a move as well. So the child's nodes also tell C in their heartbeats that they await its copy.
C then drops a transfer from such a sender, and tries again after 10 s. It does the same while it hears none of them, which can delay the lower half's majority.

**A wrong guess.** Seed 2000013179118 had shown the same step, and I judged that it took two bad disks. A replica that is merely behind does as well as a second bad disk.

## Runs

They were made with development builds of `f75d20dd` to `d06814dd`, on crowded cores, so they say nothing about speed. None showed a violation.

| Run | Seeds | What it had |
|---|---|---|
| `features-under-faults` | 1781, 1782, 1785 | 422,000 messages, 57 faults, 57 splits, 24 backups. One had shuffled workers, and one a busy log for 9 s. |
| The audit's `faults`, `http` and `agents` with `--splits` | 1783, 17802, 17801 | 63 faults, 67 splits. `agents` first failed because its own worker stayed with the parent. |
| The audit's `overload` and `agents` | 1787, 1788 | 1.1M pipelined sends, 957 turns |
| The exact model, with shuffled workers and losses of power | 1786 | 65,040 outcomes, 41 faults |
| `erasure-under-faults`, upgraded from `4c8de10f` under load | 17803 | 16 faults |
| `chaos-short` with splits, `outgrow` to nine nodes | 178001, 17806 | Their histories were judged. `outgrow` made 30 automatic splits. |
| `tokens` with faults | 1789, 17804, 17805 | 17M sends, at up to 200,000 a second |
| `cold-rebuild` | 17807 | 1.2 GB |
| The stored folders of formats 2 and 5 | | |

Seeds 2000009178000, 2000023185055 and 2000023185120 failed with wrong times. In each, a lone node restarts while its clock is wrong, which is beyond the assumptions.

## Planted bugs

| Plant | `features-under-faults` |
|---|---|
| A child begins without sessions | Caught |
| A restore looks for a channel in both halves of a later backup | Caught |
| Reclaiming trusts its unread lives for messages from before a restart | Caught |
| Reclaiming takes one unread message for read | Caught, once the case gave a verdict for a holder that waits for ever |
| Reclaiming trusts the parent's unread lives for a shared piece | Missed. A split begins an era, which probably prevents that shortcut anyway. |
| A backup's leaders go on before all have paused | Missed. On one machine, no call fits into that moment. |

## After the last fix

At `e34c44ce`, 2,500 fresh splitting seeds, two runs of `features-under-faults`, the audit's `faults` and `http` with splits, and the exact model with losses of power showed no loss and no wrong answer.
Seeds 2000023185055 and 2000023185120 fail as 2000009178000 does. In `tokens` with faults, half of the sends failed on starved cores.

`chaos-short` with splits and seed 17815 was aborted. The benchmark's fault `split` waits for its answer in the thread that also heals faults, so an earlier pause and cut never ended. That is not fixed.
