# A2A tasks and Claude transcripts are logs of records

## The problem

`a2a-sdk` wants a store with compare-and-swap, and a stream of the same task's events. `claude-agent-sdk` wants an append-only transcript with a summary.
Both can hand over values that are larger than a message, such as an image in a tool's result.

## One channel for each task

A save is one append that requires the previous version's position, and it holds the event too. So the event stream is just a reader of that channel, and
no crash can store a version without its event.

The SDK passes the whole task with every save. These are the bytes stored for an answer of 300 tokens, saved through the SDK's `TaskManager`:

| Option | Bytes |
|---|---|
| A snapshot with every event | 536,800 |
| Events, and a snapshot when they outweigh the last one | 31,579 |

Replaying events copies a little of the SDK's logic, which could drift. So `save` applies the event itself, compares the result with the task that it was given,
and stores a snapshot if they differ. It cannot start from the SDK's `prev`, because the SDK adds a user's message to that object in place.

## Cancelling

A cancel must overwrite any task that is not terminal. The obvious way is to read the version and then append on it. Against an agent that saved without a pause, with
both clients on one event loop, that lost 200 races of 200 in each of three runs, because it needs two round trips where the agent needs one.

So a terminal state closes the channel, and a cancel is an append with no expected position. The broker refuses it exactly when the task is terminal or absent.
The price is that a terminal task can never be saved again, which the A2A specification does not allow anyway.

## Large values

A value could go into a channel of its own, with a pointer to it in the log. A crash would then leave orphans, and deletion and expiry would have to cascade.
We split the value into parts in the same channel instead. A record exists only once its last part does, and readers skip the parts of a writer that died.

## Summaries

Each record of a main transcript holds the summary so far, and is appended on the position of the record that it was folded from. That costs a read before each
append. In return a listing reads one record for each session, and the summary can never disagree with the transcript.
