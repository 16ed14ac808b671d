# 4151. An outbox for the feed

**Problem.** A turn is reported before it is committed, and the next turn starts only after that commit. So while the feed refused events, each conversation stopped after one turn.

| Option | Result |
|---|---|
| Start the next turn without the commit | Wakes, skips, suspensions and the count of failures all take the first unread message for the running turn's. Not built. |
| Commit, and note the debt in the conversation | A committed conversation can expire, and nothing would bring a worker back to it. Not built. |
| A second group on the conversations, which only reports | Every turn would cost another loan, and a stalled reporter would hold up trims. Not built. |
| **Store the event among the outputs** | Chosen. Every server may write and commit there, what is unread never expires, and sweeps already list it. A healthy feed pays nothing. |

The order is unchanged: an event is stored, in the feed or in an outbox, before anything passes its turn. Trims and deletions use no outbox, since they have a caller to refuse, and that may end at once.

**What is left.** If the outputs refuse the event too, the turn waits as before, but such a topic seldom takes an answer either. An outbox whose server has ended waits for a sweep, and earlier releases' sweeps pass over it.
The outbox of a feed whose topic has been deleted stays until there is a feed again. Dropping it would need proof that no node knows of one.

**A mistake.** The first forwarder appended 64 events at once, and stayed refused for good under a `max_message_bytes` of 10,000, which counts a whole append. The new test found that.

Two tests need a report that fails, and now close the outboxes first.
