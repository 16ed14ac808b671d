# A delete names the end that the feed was told of

**Problem.** [3940](3940-the-feed-the-audit-log-and-replies-checked.md) left three ways to delete turns without an event, each with an expected failure.

## A deletion that comes late

"Nothing is unread" was the only condition that a delete had, and it also holds after a later turn has been answered, or in the name's next life.

| Option | Result |
|---|---|
| Fence the delete with the lease's token | It says who deletes, and not how far the event goes. Not built. |
| Report the whole life after a slow deletion | That was the state before. It needs the deleter to survive, and misses the next life. Removed. |
| **`Delete.expected_last`** | Chosen. It is checked when the entry is applied, so the call is safe however late it comes. |

With the condition, the deletion could be forced, and commit for no group. I kept it unforced, because a node that ignores the field would then delete with no condition at all.

## A plain delete

A broker cannot make the events, since they follow from a transcript. So the leader refuses a delete without `expected_last` if the topic holds turns and has a feed, and the name can be a conversation's.
The field is the deleter's word that it has reported. It guards against mistakes, and not against an administrator, who can also delete the topic.
`turns.delete` asks for the topics again after that refusal, which also closes the moment in which it had not heard of a new feed.

## A conversation that cannot be read

Refusing would have left no way to delete it. But a turn is reported before it is committed, so what is owed lies in the uncommitted records, and writes during a bucket's outage already read only those.
An operator's skip commits an owed message, so the read then starts at that message. Damage among the uncommitted records refuses the deletion until it is skipped.

Two gaps remain. A skipped message that is itself damaged or gone has no `ended`, since nothing says which turn it was. And the first turn's `parent` may be unknown, so that event can differ in that field from a copy that a worker stored earlier.
