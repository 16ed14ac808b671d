# 4200. Export and import

**Problem.** History had no way in: raw records got today's date, their messages were answered again, and a bill would count them twice.

**The choice.** An import writes the records that a sender and a worker would have, in appends that require the last position and commit themselves. The `end` has the original times and `imported`.
So the broker needs nothing new, and the libraries of `388f9cfb` read the turns. They never report them either, since they see nothing uncommitted.

| Question | Options | Chosen, and why |
|---|---|---|
| One new record for a whole turn | It would halve the records, but earlier libraries would not see the turn. | Ordinary records |
| Where the mark goes | On the `message`, whoever may send could make a real turn free of charge. | On the `end` |
| What the feed says | An event `imported` would help a search index, but sinks take every type but `ended` for a removal. | Nothing |
| A commit is skipped while a worker holds the conversation | A lease would displace a turn that had just begun. | Wait until nothing is unread and nobody holds it. Uncommitted turns that have ended are reported first. |
| A title | A line of its own could come before its conversation, and a repeat would undo a rename. | A field of a turn's line |
| A turn larger than an append | Refusing it would stop a standby for good. | Several appends. A repeat writes all its records again, and readers ignore those that they have had. |
| A trim's age | The records have the import's time, so `keep` would keep old history for another period. | The turn's own `ended_at` |
| A backup | A restored copy needs a node, and writes a plan to the archive. A second replay would repeat the rules of trims and copies. | The ordinary load, with its reads answered from memory |

An export leaves the client's memory out, since that may have results which an earlier token has read. It escapes U+2028, U+2029 and U+0085, at which Node's and Python's readers of lines split.
