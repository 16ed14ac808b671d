# A restore of an earlier backup drops a running turn's text

**Found by** an independent test of the operator's tools, as `a-restore-drops-a-running-turn-s-text`, which is expected to fail. `a6452b6b` has it too.

**Cause.** A running turn's text lies in an output channel, which expires 5 s after the turn. A later backup lacks it, so a restore leaves it out, although its conversation goes back to before the turn's end. The turn is then answered from its beginning, with its stored steps.
In general, an archive can't tell a deletion from an expiry, so any channel with unread messages is left out if it has since been consumed and has expired.

**No fix was built.** These were worked out on paper.

| Option | Why not |
|---|---|
| Keep every output | The words of deleted and erased conversations would come back. |
| Keep those that no erasure's backup lacks | Those of deleted conversations would. A plan also drops an erasure's backup if a later one says the same. |
| Keep an output if its conversation is kept | That is right, but the conversation lies in any shard, and blocks have no index. Each node would read all shards' records, and the check of erasures would need the same rule. |

`--undelete` keeps such channels.
