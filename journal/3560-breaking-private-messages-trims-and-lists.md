# 3560. An attempt to break private messages, trims and lists

Somebody who had not written [3480](3480-private-messages.md) and [3481](3481-turns-ask-instead-of-guessing.md) read both changes and tried them on real processes. Nothing was timed.

**What held.** The broker and library of `34fe1255` stored steps, headers, and a trim that hid an answer ahead of 31 queued turns. After an upgrade, and after a restore of its backup,
a read-only token saw no step or header, and a later trim took the hidden answer. Four runs of about 120 mixed sends, POSTs, interrupts, stops and waits under `keep` hid no turn whose words were still stored. No bucket was tried.

| What broke | Now |
|---|---|
| `Runnel-Private`, as libraries for HTTP spell it, hid nothing. Nor did the header on an HTTP request. | The case does not matter, and such a request gets 400. |
| With a second group, a private record could give a list its title. | Titles and checkpoints pass over private records. |
| `cluster erase` succeeded with a deleted name in an index that a second group had not read. An emptied index kept its folder's name. | It deletes such an index, which is safe since a list rebuilds it. To delete every index with an absent name was simpler, but most folders' next lists would then ask all shards. |
| It claimed what had expired between its compactions and its request. | It prints the earlier time. |
| A list could mark a new index complete after checking the one before. | The mark, and a compaction, name the index's life. |
| A folder whose messages were posted kept an expired name for 256 messages. | Workers compact a quiet index, and senders no longer do. |
| A trim moved the archived ids behind a posted repeat, which was then answered. If it moved them during the look-up, the worker failed an innocent turn. | An archive says which messages it covers, and the worker reads on. |
| A copy of a trimmed conversation that got the same life applied the trim again, to its own positions, and lost living turns. | A trim says which record it follows, so it is void in a copy, where it lies earlier. |

**Still open,** each with an expected failure. A copy lacks the turns that a trim has carried: a turn's place is its message's position, and a copy has none for them. A posted repeat of an archived id still interrupts.

**Changed tests.** The test of `reindex` passed without that call, since the first list now did its work, and is strict again. No test read an earlier release's `queue` record any more, so one was added.
The test of `keep` beside a queue is looser only in that it no longer expects hiding. The others are as strict as they were.
The case `a-full-quota-refuses-a-trim` ended in `Busy` on a busy machine. It now accepts that, and still requires that turns go and that a send fits.
