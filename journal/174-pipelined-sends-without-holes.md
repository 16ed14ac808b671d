# A pipelined send names the send before it

## The problem

An application can make many sends to a channel and await them afterwards. A test from outside pipelined 400 sends of 256 KiB while
syncs took 300 ms. The leader refused 270 as `OVERLOADED`, and stored 66 after a hole, because it judged each send by the backlog of
that moment. Sending the refused ones again would have reordered the conversation. Any refusal can do the same: a size limit, a limit
on unread messages, or the library's own bounds.

## Options

Only the last option was built. The others were rejected by reasoning, so they have no figures.

| Option | Why it was not enough |
|---|---|
| One send in flight for each channel | A channel would get one message for each sync and round trip, which is too slow for a stream of tokens. |
| Repeat `OVERLOADED` in the library, and change nothing else | The later sends are already on their way, and the shard can store them first. |
| The leader remembers that it refused a session's send to a channel | Most refusals never reach the log, so a new leader would not know of them. It is also state that a client can make a node keep. |
| Each send names the unanswered send before it, and is applied only if that one succeeded | Chosen. |

## The choice

`Call.previous` holds the number of the channel's preceding unanswered send. The shard looks that number up among the outcomes that the
session keeps for retries anyway, so it needs no new state, and the rule is applied from the log, so it holds through a failover. A send
with nothing ahead of it takes no more room in the log than before. A retry may clear `previous` once the earlier send has succeeded,
because the shard may then drop that outcome. For this reason the call's [fingerprint](170-copies-of-a-client.md) leaves the field out.

When a send is refused, the library knows without asking that the sends behind it had no effect. After `OVERLOADED` it makes them all again
under new numbers, behind a window for the shard that grows as in TCP's slow start. Repeating everything at once would add to the overload.
The waiting sends count against the client's existing bounds, so its memory stays bounded.

After any other refusal the channel stays blocked until the application has seen it. Unblocking when the answer arrives would not do,
since a loop that is still making sends has not looked at any answer yet.

## What it costs

- Commits, attaches and reads overtake a send that is waiting out an overload. Commits are what relieves a backlog, so they must not
  wait behind it. The history checker therefore no longer assumes that such a call takes effect after its client's earlier send.
- TypeScript learns only from the garbage collector that a promise was dropped, so a refusal that nobody looks at blocks the channel until then.
  At first a timer ended the block, [which could leave a hole](230-fourth-review-of-changed-tests.md).
- The HTTP layer serves all its users through one client, and one user's refusal must not fail another's request. That client uses
  `independent_sends`. Over HTTP, a producer's headers give the same guarantee.

## Mistakes on the way

At first the Python and TypeScript clients took every answered append for a success, even with a verdict such as `STALE_EPOCH`. The shard
refused the send behind it, but the library then repeated that send as if after an overload, and so stored it behind a hole.

The simulator's model at first remembered every success for ever, and disagreed with the shard, which drops an outcome once the client no
longer awaits it. A send behind one that ended as unknown can therefore be refused although that one was stored, which leaves no hole.
The model now drops outcomes by the same rule. The libraries also used to keep `previous` after a success if a delete was behind the send,
which could refuse a retry for no reason.
