# 5314. A subject far over its token's quota could not delete

**Found by** an independent test, and left open in [4627](4627-a-quota-refused-a-closing.md).

**Cause.** Beside a feed, a deletion first stores events. Their headroom was measured from the quota, so it was gone once that had been lowered.

| Option | Verdict |
|---|---|
| No bound on a removal's appends | A tenant could fill the feed. |
| Lift only the closing, and leave the events to a server | The deletion stays half done if there is no server, or it has the same token. |
| Judge events by the subject's bytes in the feed alone | A topic is counted by itself only while it has a quota, and a feed may have none. |
| **Count the events themselves** | Chosen. Each node lends a subject 4 MiB for removals beyond its quota, until one of them fits again. |

An independent test then found that a deletion in a folder still ended as unknown, since the quota refused the compaction of the folder's index. That can be far larger than an event, so the deletion drops the index instead, and the next list rebuilds it.
Such a subject's trims are still refused, and change nothing. Their records can have a megabyte, and would use up what its deletions need.

**Cost.** A subject with `admin` on a conversation can pass its token's quota by 4 MiB more on each node, and again after that node's restart. One that has used this up must wait until its old events have left the feed.

**Tests.** `test_a_subject_far_over_a_quota_deletes_beside_a_feed`, and `removals_overdraw_a_lowered_quota_only_so_far`.
