# A resumable stream is one channel, and its readers detect a dead writer

## The problem

The Vercel AI SDK's guide resumes answers with npm's `resumable-stream`, which keeps the text in the writer's memory and uses Redis only to reach that writer.
If the writer dies, the text is lost and readers hang or time out. Nor can another server stop the writer.

## What to replace

The package accepts a custom publisher and subscriber, but the text would then stay in memory. So we replace its whole context, which has four methods.

The adapter uses the native client and not HTTP. HTTP would run on edge runtimes, but the adapter would then have to find a live node and retry exactly once,
which the native client already does. The original's usual Redis client does not run on the edge either.

## A dead writer

| Option | Verdict |
|---|---|
| A short `ttl` | It deletes the text, and a waiting reader notices only when its wait ends. |
| The broker closes a silent stream | This would need no reader, but the broker could not do it when this was written. |
| The writer sends heartbeats, and a reader closes the stream | We chose this. It costs a silent writer four empty messages in each `abandonAfter`. |

Every append of the writer requires the position of its last one, and so does the reader's close. The log's order therefore decides between a late writer and
an impatient reader, and the same condition fences a writer whose stream was stopped or replaced. Its price is that only one append is in flight. The writer joins
the chunks that come meanwhile, so its throughput does not depend on the round trip.

A stream that nobody reads stays open until it expires, and the first reader to come waits for `abandonAfter`. If the broker learns to close silent streams,
the readers' part of this can go.

## A wrong guess

We expected conditional appends from one client to be independent. They are not: the client refuses a send behind one that was refused, so the loser of a race
made an unrelated request fail with `EARLIER_SEND_REFUSED`. The test of three servers that race to start a stream found it. All three adapters now repeat such an
append, which is safe because it had no effect and carries its own condition.
