# A doubted shard's first entry redates what was in doubt

**The problem.** [1321](1321-generations-in-offsets.md) ends with a silent skip, shown by five processes. A shard keeps its majority through a salvage, a deposed leader wins its first election,
and that leader's uncommitted message takes a position at which a reader has had another.

| Option | Result |
|---|---|
| A doubted shard refuses every offset of an earlier generation | It needs no agreement on what was in doubt. But after a loss of power all survivors wait, so a salvage doubts nearly every shard. Every reader in the cluster would get 410 and read its channel again, though nothing was lost. It would also take back D77, and the test requires that an earlier offset goes on. |
| The first entry names only the index from which entries were in doubt | Its size is constant. But a replica may have applied those entries, and saved a checkpoint, before it applies this one. Then it no longer knows their channels. |
| **The first entry holds the `Redate` commands** | Chosen. |

**Why it is safe.** The entry that begins the generation is the first that is committed after the entries in doubt, and only its own leader decides what it holds. If a successor has that entry, it has the redating too.
If it has not, its own first entry leaps, and it redates its own log by what it knows to be committed. A replica's commit index is never too high, so a leader can only redate too much, which refuses a reader who could have gone on.
Format 5's first entries are empty, and mean what they did.

**I had expected it to change every election.** It does not. The `raft` crate appends its empty entry inside `step`, but nothing is written or sent before the replica's next turn. So the entry is filled straight after that step,
in the unwritten log and in the unsent appends. An election whose term does not leap costs one comparison.

**The two are one entry, so its size needs a bound.** A leader accepts more uncommitted bytes than an entry's 3 MiB, and with tiny messages most of those can be names. If the names do not fit, the entry holds one command, which is the first option.
A salvage's source now uses the same entry, in place of several.
