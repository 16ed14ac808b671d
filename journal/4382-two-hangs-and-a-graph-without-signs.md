# 4382. Two hangs, and a graph without signs

## A line that a standby keeps refusing

Its batch must not be committed, or the turn would be lost. But the repeated batch was the only one given, so once its page was full, no later event of that channel was followed.

| Option | |
|---|---|
| Move the event to the back of the feed | A follower would need `send`, and all groups would get the copies. Not built. |
| Halve the batch until the line is found | A sink says only that it has failed, so an outage would split every batch. Not built. |
| **Before each repeat, give the events that have come since** | Chosen. Each is given once in that way, and no commit relies on it. An import stores a batch's other conversations although one fails. |

An event whose one early try fails, as in an outage of the standby, waits for its conversation's next turn or for the cause to go.

## A failed node that waits for its siblings

Nothing tells a slow tool from a node that waits for the failed one's work, and cancelling at once hides a tool that has had its effect. So the wait ends after `sibling_timeout`, which is five minutes.
The turn then fails even after a 429, since a postponement would run the cancelled node again.

## A remote graph without signs

A graph with no `messages` key is recognised after all: the adapter's first snapshot has the input's messages. One whose messages are plain dictionaries fails in the adapter.
What is left is a graph that empties its messages in its first node, or whose snapshots a wrapper drops. Its events are those of any agent that has no state, and to refuse it would refuse them all. It now has an expected failure.
