# Reclaiming and erasing without names

## The problem

A segment's contents give a message's life, and records are keyed by name. Reclaiming and erasure read the name from the message whenever cheaper knowledge had run out. A nameless message has none.

## Options

| Option | Verdict |
|---|---|
| A key from life to name | Every channel would pay for it, or the checkpoint would have to know which lives have rows. It puts names in one more place to erase, and compaction could not judge it without a lookup. Not built. |
| The names of all lives in memory | About 50 B for each channel, where a scan's result takes two bits. Not built. |
| A fresh scan for each segment | Exact, but about 0.4 s for a million records, after every checkpoint. Not built. |
| **The last scan, renewed when the doubt has cost as much** | Chosen. |

Nothing that has gone comes back, so an old scan errs only by keeping too much. Each nameless message that it judges is charged: a record's worth of scanning for 128 B that are copied, and a sixteenth of that
for bytes that are only looked at, unless room is wanted. When the charge reaches the scan's size, it is renewed. So scans cost at most about what reclaiming does anyway, and garbage can't stay for good, since spot checks are charged too.
A topic of under 256 records is always judged exactly. A change of a topic's settings drops its scans, because its segments get only one prompt look.

## Where that met erasure

**Keeping too much is not harmless.** A pass lists its segments when it begins, and relies on reclaiming to copy nothing dead afterwards. With an old scan, a deleted message could move to a new kept segment, which the pass never sees, and it would report success.
So a pass makes reclaiming forget its scans. The mutant `erasure-outrun-by-an-old-scan` has the case.

Our first test of this passed without the fix, because the copy went to an open kept segment that the pass had listed.

A pass itself read a name only if its scan might be older than the message. It now scans again, and a scan knows that it is current by its spaces' log indexes. So erasure no longer reads a message to judge it, and its retry after a damaged one has gone.

## Results

`scripts/background-work 500 erase free` at 80,000 a second, with one debug build of an early version of rows, in formats 8 and 9 alternately. It had 8 cores of a crowded machine, and the host stole under 0.2 cores.
With rows, 98% of the messages were nameless. We had time for two runs each.

| | Named | Nameless |
|---|---|---|
| Stored, MB | 466, 467 | 436, 436 |
| Records scanned in the whole run | 53,928, 46,028 | 39,508, 38,912 |
| 0.1% deleted and erased: CPU, ms | 481, 420 | 378, 436 |
| History lowered: ms | 8,183, 7,539 | 8,836, 8,137 |
| CPU, ms | 562, 547 | 597, 645 |
| Read, MB | 23, 20 | 80, 79 |

So a key from life to name is not needed at this size. The further reading is probably [measuring](3880-nameless-messages-in-the-store.md#sizes), though we did not separate it.
The run has only 5,500 channels. Millions of them, where a scan is dear, were not measured.
