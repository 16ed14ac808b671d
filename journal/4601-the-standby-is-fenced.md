# 4601. The standby is fenced

**Problem.** An import applied whatever came, whenever it came, and a follower believed events. Independent tests brought deleted conversations back with one cut link ([4604](4604-late-lines-undid-the-standby.md)).

**The order of changes.** Each line has the position at which its follower read the conversation, and the source's time.

| Option | |
|---|---|
| The feed's position | Events make detours, so one conversation is in several channels. Not built. |
| The source's time alone | A load reads on after its inspect, so the later time can have the older state. Not built. |
| The position alone | A conversation that has gone has none. The event's life could be forged, and would then block the name for good. Not built. |
| **Both** | Chosen. Positions decide within a life. Across lives, both must agree. |

**After a deletion.** The place goes into a tombstone that is named by a hash, and lasts for the topic's `idle`. A table of all deletions would be read by every run of the command, and a watermark that lets tombstones go sooner would refuse a file of lines that is imported a day later.
No condition of an append spans two channels. So an import creates an empty conversation, reads the tombstone, and appends to what it has created. The creation has `not_after`, so that a late one leaves no name.

**One bad conversation.** [4382](4382-two-hangs-and-a-graph-without-signs.md) rejected halving, since an outage would split every batch. Batches now double again after each success, so 100,000 conversations need 17 after an outage. Fresh events never share a batch with those that have failed.

**What failed.** At first a deletion's place counted as earlier than itself. So the import wrote its tombstone, took itself for late, and left the empty conversation, to which the late packets then added 7 of 10 conversations. The reproduction showed that.

**Costs.** A conversation's first copy takes three more round trips to the standby, and each later batch stores one more small record. Each deletion leaves a small channel. An import that is frozen for longer than `idle` can still bring a copy back, and one that dies just after a creation can leave an empty conversation until then.

**The model.** `test_turns_standby_model.py` judges every event and every state of the standby as it comes. All three of its seeds fail on `38686322`. With the tombstone unread, one of them failed, and without the trial of the feed all three did. It has no full disk, which a test of its own covers.
