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

A pass itself read a name only if its scan might be older than the message. It now scans again, and a scan knows that it is current by its spaces' log indexes. So erasure no longer reads a message to judge it, and its retry after a damaged one has gone.
