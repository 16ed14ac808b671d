# A conversation is a short log of turns, and each attempt's tokens go to a channel of their own

## The problem

A chat with resume, stop and two devices took 121 lines, and 50 of them were plumbing: fencing, replay, keep-alive, relaying events and a second reader for
stops. Our own example got it wrong. Each browser's server attached to the conversation, so two devices took it from each other for ever.
Issue 19 asks for a layer in which the application writes only the function that answers one message.

The options below were argued, and only the chosen one was built. They differ in what they guarantee and in how many records they read, which can be counted.
No latency has been measured yet.

## Where the records go

The counts are for loading a conversation of 50 turns with 500 tokens in each answer. A page load does that, and so does each turn, for its history.

| Option | Records to load | Why not, or why |
|---|---|---|
| One channel with everything, tokens included | 25,150 | It is the simplest, with one position and one fence. But every load reads every token, the tokens are kept as long as the conversation, and the loan delivers each one back to its writer. |
| An inbox for the pool, and a separate transcript | 150 | Sending is then two writes that cannot be atomic. A rejection must check one channel and write another. |
| One channel with everything and a short `history`, plus an archive of finished turns | 50 and the recent tokens | The archive has nothing unread, so it can expire while its conversation is postponed or has no worker. |
| **One channel for messages, stops, starts and ends, and an output channel for each attempt** | 150 | A message, a stop and an interruption are each one append to the channel that the pool lends. The tokens expire after an hour. |

The choice costs two appends before the first token, one for the output and one for `start`. A watcher has two follows, and must finish reading an output
before it applies the `end` that comes after it. An answer must fit in one message.

## Fencing

The plan was one output channel for each turn, with the loan's token as the producer's epoch. A channel for each attempt turned out to need less. The next worker
closes it, which both fences the old writer and tells readers that it is complete. The conversation's own channel is fenced by the producer's epoch.

The epoch alone leaves two gaps, and each has a test that fails without its remedy:

- A worker that freezes before it has done anything would wake, see a running turn, and close its successor's output. So `start` records the epoch, and a worker
  that reads a higher one gives up.
- Between a new worker's read and its first write, the old one can finish the turn, or a user can stop it. So that write requires the last position that was read.

## Continuing or starting again

A real model cannot continue word for word. If continuing were the default, a handler that ignored the text so far would show its answer's beginning twice, and
only after a failure, where nobody tests. So the default is to start again, and `resume()` opts in. The decision is sent with the first new words. Until then
readers keep the old text, and a second failure loses none of it.

## Reconnecting

A reader could send its last position, but that would be two positions, and the server must read the whole conversation anyway to interpret what follows.
So every connection starts with a snapshot. A reconnect costs as much as a reload, the reader is three lines of logic, and a deleted conversation needs no special case.

## What went wrong

I took appends from different callers to be independent. They are not if they share a client, because a refused append takes the later ones to that channel with it.
The first test failed when a worker lost the race for the last position, and a user's message on the same server was refused with `EARLIER_SEND_REFUSED`. The layer now
makes such an append again. That is safe, since a refusal has no effect.

## Under load

One run had 2,000 answers of 40 words at once, on three Python servers and three brokers, with a watcher on each. A server was killed, then a broker, and then another
server was frozen for 6 s. Of the turns, 1,084 were taken over once and 315 twice. Every answer had each word once and in order, and every watcher ended with the text
that a reload gave. The run was not timed, and its script is not in the repository. The tests do the same with 20 answers.

## What needs the broker

- A killed server's turn moves after 3 s, where the issue asks for 1 s. That is the broker's wait for an absent holder, and a loan cannot shorten it.
- A message that kills its process is tried for ever. The committed position is kept just before the current turn's message, so that the broker's count of attempts,
  its parking and an operator's skip will all apply to the right message. A skipped message already ends its turn as failed.
- A watcher creates the conversation's channel, because a follow cannot wait for one to appear. So watching needs the right to send.
