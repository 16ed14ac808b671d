# A message that a checkpoint holds, and that lies nowhere, is missing

**The problem** is [3010](3010-a-salvaged-copy-lacks-what-a-transfer-passed-over.md). A transfer leaves out what dies while it runs, since the receiver gets the log of that death too. A salvage takes that log away.
The survivor's records then hold messages of which it has no trace. Its exports began again 292 times in 45 s, and backups failed with a false cause.

| Option | Verdict |
|---|---|
| The sender gives a tombstone for each message that it passes over, as 3010 proposed | Not built. With a short `history` most messages are passed over, so every ordinary transfer would write a key for each, report them missing, and ask the other nodes for them. Nor would it mend a copy that exists. |
| The salvage searches its copy for such gaps | Not built. It would read every record before the shard could serve. |
| Whoever looks for such a message finds it missing | Chosen. It is one condition in `Finder::find`, which reads, exports and backups all use. |

**The invariant.** A lookup ends with the message, with a tombstone, or with the knowledge that the latest checkpoint does not hold it.

**Why it is safe.** A tombstone means only "missing here" ([1340](1340-repairing-messages.md)). It never replaces an intact message, a lookup prefers the message to it, and no node gives up a copy that may have that message.
So a needless one costs a pass of repair, and nothing else. The export of a space that has been split or given up still starts again ([3105](3105-a-transfer-took-the-upper-half-for-deleted.md)), since no checkpoint of that space holds the message.

**What else changes.** A leader that missed such a message used to take its whole replica for damaged. It now fetches that message, which also mends a copy that 3105 had spoilt.
A node that is asked for an export between its own transfer and its next checkpoint gives tombstones, where it used to start again. It may log those as damaged, which [3970](3970-a-received-checkpoint-is-not-damaged.md) ends. They go when the log has caught up.

**What stays.** The deletions that the salvage has undone bring back channels without their messages. Those are `DAMAGED`, status and backups say so, and deleting the channels again ends that.

**Tests.** `what_a_transfer_has_left_out_is_missing_in_the_copy_and_in_copies_of_that`, with the mutant `left-out-message-is-not-missing`, and the case `a-salvage-after-a-transfer-never-regains-its-copies`.
