# 3733. A skip in a copy of a copy

[3732](3732-a-skip-knows-when-it-was-stored.md) left a first copy's own skip being read as the original's in a second copy, if those two share a life.

A skip passes only the first unread message, which settles every case but one: it ends no turn by the original's numbers, and ends one by the copy's. That is the
case of 3732's proof, so the records as they were cannot settle it.

| Option | Verdict |
|---|---|
| A hash of the skipped message | Exact, but the leader would have to read that message, perhaps from the bucket, before it logs the skip. |
| A mark of the channel in both the skip and the trim | A restore as a copy changes the mark between the two. |
| Refuse every copy with that case | It would refuse single copies that are read rightly today. |
| **The channel's applied end, as `behind`, and a refusal of the rest** | A skip that lies no later than its `behind` is surely the original's, as a trim is. |

`behind` is only a lower bound, since entries may be on their way and the record may not be in memory. So it never proves that a skip is a copy's. The reader refuses
the conversation where it proves nothing and the two readings differ, and says what to do. It also settles a skip that is copied within its own millisecond.

Skips of earlier releases have no such field, and keep their row.
