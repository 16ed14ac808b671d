# The check of blocks, steady leaders and the earlier releases

The checker wrote none of the code, but for the remedy below. All runs used development builds, on shared cores with a load of 30 to 260. No run was repeated for a better result.

## Large messages slowed another subject

**Problem.** A frame that [waits for the log](4138-large-messages-wait-for-the-log.md) counted as a worker that had not caught up, so the heaviest senders of any kind were asked to slow down. A busy log's next batch is nearly always large, though it keeps up.
That broke promise 13. It was found by reading, and then tried on three nodes with syncs of 60 ms. One client sent 10,000 messages of 2 kB a second, and for 16 s another sent 150 larger ones a second over 16 connections.

| The larger ones | Small sends refused, of 360,000 | Large sends stored, of 2,400 |
|---|---|---|
| 60 kB, which do not wait | 0 | All |
| 70 kB | 132,538 | 1,933 |
| 70 kB, with the remedy | 0 | 1,316 |

**Choice.** The senders of waiting frames are counted apart, and only they are asked. Asking nobody would be simpler, but their sends would then end as unknown instead of being refused. That was not built.
Large messages now get less beside a busy log, since the others no longer make way. Each row is one run. The case `large-messages-slow-another-subject` fails on `91586223`, and passes with the remedy.

## Two reads that begin early

Two seeds failed, and both also do on `51704331`. In each, one clock is set ahead, and a read since a time gives older messages. Nothing is left out.

| Seed | Cause |
|---|---|
| 61000022448077 | The leader's own clock is set. Its messages are dated in doubt until most of seven nodes have said, after the roll call, that theirs were not. The read came before that, and began 0.7 s early. |
| 8000022948089 | One of three nodes dies beside the fast clock. Its own may have been set after its last heartbeat, so the doubt begins there. The judge allows one only from the death, and the read began 7 s early. |

A script shows each, and passes if it waits two more seconds before the read, or one before the death. The first needs reads that wait for the roll call. The second cannot be decided without leaving messages out when two clocks were set right.
Both are expected failures, and the judge is unchanged.

## The examples of `34fe1255`

That commit's documents and their tests ran against the program and the libraries of `51704331`.

| What | Result |
|---|---|
| Commands, `curl` and Rust | All pass. Commands that name other machines are only parsed. |
| HTTP with stock clients, Java, and the conformance suite | 269 pass. |
| TypeScript's three pages, its pool, and the AI SDK's example | All pass. |
| Go's page, its example and its whole suite | All pass. The handler was only compiled. |
| Python's pages, adapters, tutorial, chat and `turns serve` | 66 pass, and 5 fail. Four wait for a death to park a turn, and one for a second tab's enabled button while a reply is pending. |

The changelog had both changes. It named the first only for channels, and now has a step for turns.

## Stored data

The tests of real folders (formats 2 and 5 to 8), and of backups, buckets and conversations (6 to 8) passed on `51704331`. Format 5 had no archives or buckets.
Only format 8 was ever finalized, so a test now does that to 5, 6 and 7. Their buckets and backups are still not taken to format 9.

## What only its author had tried

| What | Tried | Result |
|---|---|---|
| Packing's yielding | A trial build rested at random, about every 3 s, beside the record's load. One of four runs had faults. | No wrong body. Only the run with small bodies shows that clients packed, at 200 kB a second against 360. Links saved too little to stay on. |
| Crowds | In every run of the record, all channels are now and then suspended until one moment. | None resumed early, and all went on. That is 500 holds at most, so the pace is not tested. |
| An import's comparison | 19 pairs of lines, and four other answers after a cut | No answer was mixed with another. A line that differs only in its status, parent, time or usage counts as a repeat, and the manual now says what is compared. So do two numbers beyond 128 bits that round alike. |
| Retries of a graph's nodes | 21 graphs, with streams, replies, timeouts, tasks and subgraphs | No doubled text and no hang. A retried subgraph runs again and asks again, as in LangGraph itself. A retried node that repeats a `turn.step` fails the turn, so use a `@task`. |
| The short way for POSTs | 588 combinations of paths, tokens and headers | The statuses and headers are those of `91586223`. |
