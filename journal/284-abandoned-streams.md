# A silent writer's stream closes by the log's time, and only those who wait have a reminder

## The problem

If a writer dies before it closes its stream, the stream stays open. Its readers wait for ever, and a `ttl` does not help, because their reads renew it and its end
deletes the text. Issue 19 asks that such a stream closes as abandoned, with no scan or timer for each channel.

## The options

They were argued and not measured.

| Option | Why not, or why |
|---|---|
| The leader proposes a close when a timer fires | That is a timer for each channel, and a new leader would have to scan the index to find them. |
| Each reader gives up after a silence | Readers would disagree, and a frozen writer could wake and add to a stream that some had given up. |
| **The record has the time of its last write, and whoever settles it compares that with the log's time** | This is how expiry works. It writes nothing, and the log's order decides a race with a late write. |

The record's `active_at` could not serve as that time, because a commit, an attach and a read that renews a `ttl` all move it. So a record with `abandon_after`
stores the age of its last write, and other records do not change.

## Waking those who wait

Nothing is applied when a stream is abandoned, so a waiting reader has to look for itself. A parked follow already had a time at which a pause ends, and now has
the time of the abandonment there. When that comes, the follow goes behind the log. So the leader's own clock only prompts an entry, and never decides: a deposed leader,
or one with a write still in flight, tells nobody that the stream has closed.

A hold could have used its own wait for the end of a pause, but a hold that waits for a time is taken off the live path of delivery. It has a reminder in a separate
ordered set instead. A write does not move the reminder, so a healthy stream with a holder costs one look at its record, and at most an empty entry or two, in each `abandon_after`.
A single reminder for each channel would have served both kinds of reader, but it would have pinned the channel in memory after they had gone.

## A close that comes too late

Closing a closed channel succeeds and changes nothing. If that held for an abandoned one, the writer would believe that its answer was complete while readers had been told
the opposite. So it is refused. The Rust and Python `close_channel` had ignored the verdict, since no close could fail before, and now check it.

## What the simulator's model lacked

When the drawn workload first set `abandon_after`, the model rejected the `Finished` that holders were sent. It had looked for a closure only in the states that calls leave
behind, and no call makes an abandonment. It now also accepts a `Finished` if its own rules find the channel abandoned, with that end, at an entry that had been written by then.

## What is left

`Finished` does not say whether the channel was abandoned, so a holder has to inspect it. Over HTTP a writer cannot keep a stream open without appending a message,
because the protocol refuses an empty POST. The turns layer does not use abandonment: a turn whose server has died is taken over, and its next worker closes the output.
