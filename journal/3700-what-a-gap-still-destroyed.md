# What a gap still destroyed, or moved

**Problem.** [3421](3421-a-gap-destroys-nothing.md) made a gap that no monotonic clock has measured harmless to channels. [3620](3620-breaking-the-clocks.md) read four holes in the code, and none had a test:
a restore was no gap, a turn's timeout did not know of gaps, `active_at` moved, and a quiet shard's gap began up to an hour early.

## A restore is a gap

3421 left it out because a restored shard numbers its generation by the first time in its log, and a gap holds the time still. Old logs must replay as they did.

| Option | Result |
|---|---|
| Number by the first time that is above the backup's | An old log whose clocks were slow would replay differently. |
| A new flag that changes what an entry does | Nodes that an earlier release restored by the same plan lack it, and replicas would disagree. |
| **The leader stamps no time until the `Gap`, which numbers the generation** | An entry without a time has always been passed over. |

A salvage clears `is_newly_restored`, so a shard that is salvaged before its first entry would have lost its gap. `is_at_backup_time` therefore outlasts that. Only the leader reads it.

The price: a year-old backup keeps its read messages for the rest of their `history`. Nothing tells that year from clocks that are a year fast.

## A turn's timeout

A timeout discards the user's reply, so it is a lifetime: every gap puts it off, also one under ten minutes, and also a timeout at a time of day.

| Option | Result |
|---|---|
| Let the broker's suspension be the timer | A short gap ends it, and a reply ends it too, so the reader could not tell whether that was in time. |
| A counter of skipped time in each shard | It is new state, and the waits that are stored already have no reading of it. |
| **The `doubts` that an inspect gives already** | Trims use them. Beyond eight they merge, which only makes a timeout later. |

- The time and the doubts must come from one answer. The library's own time is from whichever shard answered last, and could be after a gap whose doubts it has not seen. So a worker and a reply each make one more inspect, only for a turn that has an `until`.
- Readers replay records without the shard, so a reply's writer records `in_time`. That replaces its `lead`, and holds for a reply that is on its way across the reboot.
- The `end` has `since`, because it too may be written before a gap and dated after it.
- After a fast boot and a right one, a second fast boot skips no time and leaves no doubt. It only ends the lead. So `since` has the lead and the shard's `powered_on_at`, and a timeout at a time of day keeps that lead once this has changed.

A postponement until a time still goes by most clocks, as a suspension does. Its end destroys nothing.

## `active_at`

3620 feared a field in every record. Only a record that has lived through a gap since its last activity pays: a tag and a number, 3 to 7 bytes. A decoded record has 8 bytes more.
The sweep of turns' outputs went by the moved date, and now asks for the doubts before it takes an open output for silent.

## The hour

| Option | Result |
|---|---|
| A time entry in every quiet shard every 5 s | Each idle shard would replicate and sync that. |
| The leader's own saved bounds | Its node may have stopped long before the others, or have saved them in a fast boot that the shard never logged. |
| **Nodes save the last time that most clocks had reached, with the power-on and the leap that it follows, and heartbeats spread the latest** | It is a time that a leader on that node would have logged. A shard takes it only if it has logged that same power-on and leap. |

An idle node now saves its clock every 5 s and not every 60, which is one small sync. That keeps expiry within promise 8's 10 s, beyond the gap.

**What remains is the rule itself.** Take two runs with the same disks: in one the machines were off for a day, and in the other for a second, and their clocks came back a day fast.
Every reading after the boot is the same in both, so the cluster acts alike in both. It must not expire anything in the second, so it is a day late in the first.
The gap also takes in the time from the boot until the shard has a leader, and a whole boot in which it had none. Those make things late, never early.

## What was seen

| Taken away | Result |
|---|---|
| The restore's gap | Under clocks 400 days fast, a read channel was gone. |
| The turn's allowance for gaps | Five of six replies were refused, after boots that were 5 minutes and 40 days fast. |
| The kept date | The folders of formats 2, 5, 6 and 7 showed an `active_at` that was hours late. `stored.rs` now requires the recorded date itself. |
| The saved time, or only its interval of 5 s | Each by itself let streams outlive their `ttl` and the gap by over 10 s. |

Two seeds that stand for open bugs, 2000003620022 and 6000003620040, take another course now, so their tests no longer fail as expected. Neither bug is fixed.
The second fails again with saves every 60 s, and the first does not. Both need a script in place of a seed.

Of the three looser tests in 3690, the decision to follow a peer has moved into `Clock`, where its unit test covers it, and `record_doubt` counts all members.
