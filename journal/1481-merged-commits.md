# Merging a hold's commits

## The problem

A reader commits each token, so half of all calls were commits. With the data in memory, three nodes had carried 234,000 tokens a second that way, and 324,000 with a commit every
250 ms. No client library merged commits.

## Options

Only the last was built. The others fail by arithmetic.

| Option | Why not |
|---|---|
| One commit in flight for each hold, and merge behind it | An answer takes 5 to 10 ms, and tokens come every 7 to 40 ms. Nearly nothing would merge until the cluster was already overloaded. |
| Let every commit wait 250 ms | A loop that awaits each commit, as the documents show, would fall to four messages a second. |
| Wait only once two commits have overlapped | A program that makes ten and then awaits them all would fall from about 1,400 a second to 40. Slow streams never overlap. |
| **Wait unless the application waits** | The driver must say when a commit is awaited. |

A hold's first commit after 250 ms of quiet goes at once, so chat is as before. Later ones wait for the end of that interval. In Rust, polling or tagging a commit sends it. A tagged
commit counts as awaited, because its program may be waiting for the inbox. Python and TypeScript do not merge yet, since they do not tell the core when a commit is awaited.

## What it gains by itself

In `examples/tokens.rs`, at 80 tokens a second for each stream, the client's instructions for a token fell from 29,000 to 22,100. In `tokens` with the library, 919,000 sends
needed 130,000 tagged commits, 120,000 of them for the preload, beside the merged ones, which the report does not count.

## What it costs, and the guards

After a crash or a takeover, up to 250 ms more of a stream is delivered again. Nothing else may show:

- **Order.** Calls on one channel take effect in the order in which they were made. So any later call for the channel sends the waiting commit first. My first example had one client
  send to the channels that it held, and it gained nothing, because each send did that. I kept the promise, and gave the example two clients.
- **Outcomes.** Only rising positions that the hold was given are merged, so none can be refused for a reason of its own. Each caller keeps its own deadline.
- **Limits.** What is not committed is unread, and counts against the topic's limits. So at most 64 commits merge, credit sends them, and a topic with small limits gets no merging.
  Nor does a client that has used half of its bound on queued calls.
- **Loans** never merge. Their commits renew and end them, and decide which message a death counts against.
