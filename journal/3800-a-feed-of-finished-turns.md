# A feed of finished turns

## The problem

Building a backend from the docs showed that nothing could bill from Runnel safely. The only way was a second group on the conversations' topic. A warehouse that was down for 8 s parked 20 of 20
conversations for that group, since `max_attempts` binds every group. Of ten test turns, three had no final `end` record, so the reader had to know the rules of a transcript. A deletion discarded what the group had not read.

## What says that an event is owed

| Option | Calls for a turn | Why not |
|---|---|---|
| An output stays unread until the event is stored, as for the index | 1 | A turn that never started has no output. After a death the event waits for the hourly sweep, by when a trim or an expiry may have taken the turn. The sweep cannot tell which turns were reported. |
| A watermark record in the conversation | 2 | It also brings one more loan, or must be committed with the rest, and then says no more than the commit. |
| A second group whose pool relays events | A loan, a load and a commit for each burst of records | It alone never makes a turn wait. But it reads every record again, and keeps trimmed words on disk while it lags. |
| **The commit itself** | 1 | Chosen. |

Only the last was built. The broker already lends a conversation until it is committed, and never expires it before. So "report, then commit" needs no new state, and a takeover mends a lost report within a second.
A checkpoint and a trim also hide finished turns from the next worker, so they report first too. An operator's skip commits a message itself, so that turn is owed until its `skip` record is committed.

The price is that a feed which refuses events holds up each conversation's next turn. A sink cannot cause that, since `open` refuses limits on the feed. A shard that is out of reach would, so after a second a report tries another channel.
That gives up the order of a conversation's events, which a frozen worker's late repeat would break anyway. A removal names a life and a `seq`, so it commutes with the ends that it covers.

The feed is on while its topic has a group. With an option on each server, one that lacked it would commit turns unreported.

## Equal repeats

A bill is exact only if it does not matter which copy of a key a sink keeps.

- A worker dated its own records by its estimate of the cluster's time, and its successor read the broker's. A turn at midnight could fall in either month. Reading the records back costs a call.
  The loan delivers them anyway, with their times, so a worker with a feed waits for that.
- A deletion that only reported unfinished turns would race with a worker that reports one as completed, and with a new message. So it takes a lease, records an `end` for each turn, reports, commits, and deletes
  **without** `force`. That is a conditional delete which the broker has always had. With a second group on the conversations it cannot be used, and an inspect stands in, which leaves a gap of one round trip.
- A deletion's event precedes it. Afterwards nothing would be left from which to repeat it.

## Measured

Three nodes and one Python client on eight cores, with the debug build. Off and on alternated. Steal was 0.03 to 0.44 s in each run.

| Median | Without a feed | With one |
|---|---|---|
| From `send` to the handler, 200 turns | 8.7, 9.5, 7.6 ms | 9.3, 7.9, 7.6 ms |
| Between the handlers of 50 queued turns | 14.7, 13.2, 14.8 ms | 21.5, 18.1, 16.8 ms |

So a turn that was queued behind another waits for that one's append. Making it beside the release of the outputs would hide it, and was not tried.
An event took 353 bytes. One Python sink drained a backlog of 256,000 at 114,000, 120,000 and 124,000 a second.

## What the tests catch

I took out six rules, one at a time: the stored times, the skip's record, the reports before a trim and before a checkpoint, the unforced delete, and a deletion's read of the output's usage. Each failed its scripted test.
Two seeds of the model test caught the times, the skip, the trim and the forced delete, and missed the usage. They were not run on the checkpoint.

## What failed

- After a restore the consumer never read again, in every seed of the model test that got so far. It followed from its loan's position without a generation, which counts as one from before the restore.
- Seed 102 of the model test found a deleted turn that no `deleted` covered. A deletion took no lease if all was committed, and gave its lease back before it reported. While the feed was slow,
  a whole turn could be answered and committed, and the unforced delete then took it too. The lease now lasts from before the inspect until after the delete. A deleter that freezes between its commit and its delete for longer than the lease can still do that.
- I first gave the consumer's pool an endless turn, as workers have. A loan is then pushed its channel's whole backlog, again for each batch. It needs only the name, so its turn is one message.
- A worker first looked for the feed only when its loan began, and so missed the turns that were running at `subscribe`.
