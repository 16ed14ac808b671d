# 3712. Single keys by topic

**Problem.** [3580](3580-breaking-the-chained-keys.md) refuses a new group while any shard may have an extent with a single key. A damaged pack is never resealed, so it kept groups out of all topics for good.

| Option | Verdict |
|---|---|
| Pass over a damaged extent | The pack may be copied back, and its key would then open what the new group has let die. |
| Log the topics that are done | A new command and a new field, for something that a leader finds again in one pass. |
| **Report the topics in which the last whole pass has met a single key** | The pass reads every record anyway. |

No such extent can be made any more, so every report stays true. A seat intersects a shard's reports, and unites those of all shards. A shard without a whole pass counts for all topics.

The damaged pack's own topics still get no new group until it is copied back or its channels are deleted, and the error says where to look.
A bucket that takes no uploads lets no pass end that has something to write, so until it works that still holds for all topics.
