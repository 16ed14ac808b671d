# 4600. A removal has one point of no return

**Problem.** With a feed, a deletion took a lease, ended the turns, wrote its event, committed for every group, and only then asked the broker to delete. Independent tests showed that any step could be refused after the earlier ones had had their effects ([4602](4602-a-refused-removal-had-had-its-effects.md)).

| Option | |
|---|---|
| Try each right first, and keep the steps | A deleter that dies still leaves stopped turns and a false event. Not built. |
| Write the events to an intent, delete, and then publish them | Readers need no new state. But the delete must name the last position, so an agent with quick steps starves it, and two deleters can publish one key with different usage. Not built. |
| A record that trims everything | Any sender can forge a record, and a server with `admin` would then delete for it. Not built. |
| **Close the channel** | Chosen. One append adds a `deleted` record and closes the conversation, which only `admin` may do. The records are then final, so all who finish write the same events. |

The lease, the commits for other groups, the stored `end` records and the 100 rounds are gone. The record is unread, so a worker is lent the conversation. It leaves the deleter a second, and then finishes. For that the broker lets `send` and `consume` delete a closed conversation. A writer that meets the closed channel does the same, and then writes to the next life.

A trim's point of no return was always its record, so its event now follows that, and a worker reports a trim that it commits.

Before that point, the remover makes an append to the feed that fails its own condition, and a delete among the outputs that fails likewise. They are refused for whatever would refuse the real calls, and store nothing.

`Append.removes` gives a removal's appends a delete's room. Only the leader reads it, so no stored byte changes.

**What failed.** The first version reported the turns that were uncommitted when it finished. The feed's model then missed an event once. In a closed channel an operator's skip commits a message and leaves no record, so the `deleted` record now says how far the conversation had been committed.

**Costs.** A removal beside a feed makes one more append. The audit log shows the trial as a delete of `NAME/`. A node of `38686322` refuses the closing. A subject with `admin` on any conversation can add 16 KiB at a time to a full disk, at the pace of deletes. A conversation that was closed before its topic held turns can be deleted by a server's token.
