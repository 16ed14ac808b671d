# Counting what dies unseen

**The problem.** Metrics and limits need the number of live channels, and a death writes nothing: nobody is there to subtract one.
They also need unread bytes, and a commit names a position, not the sizes of what it covers. Neither may cost a scan.

## Channels

| Option | Why not, or why |
|---|---|
| Count during compaction | It sees a record only now and then, and several versions of it. |
| Scan in the background | Work that grows with the channels while nothing happens. |
| Each replica counts for itself | A limit must be judged alike on all, and a transfer changes what a replica has stored. |
| **Count by time of death, in the replicated summary** | A write moves its channel along a timeline, and time passing drops it. |

A timeline has at most 48 spans, and merges neighbours when it is full. Counts stay exact and times blur: with steady deaths and an hour's
`idle`, a test holds the count to at most 5% too high. The same structure gives the suspended, and the age of the oldest unread message.

I first keyed channels by their last activity. That fails for one that a suspension keeps alive, which would drop out early and then be
subtracted again. The time of death does not change as time passes, and that is the whole requirement.

It does change with the settings. I tried to mend the count in place, and then to recount without writing; both miss whatever is born
behind the sweep. So the count starts from nothing, a bit in each record says whether it is counted, and the leader has all written
again. That replaced the sweep for late groups (105). It gives up "a change of settings touches no record", though the change still
takes effect without it.

## Unread bytes

One total for the channel, lowered in proportion at each commit, drifts without bound under uneven sizes if the reader never catches up.
A size for each unread message grows the record without bound. So there are at most four parts with exact sizes, and only the one being
read is estimated. With one message in seven 10,000 times as large as the rest, a test holds the estimate within 20%. A record with nothing
unread has no byte more than before.

## A limit for the whole topic

A share for each shard would refuse the second of 100 channels, if it hashed to the same one of 120 shards. Asking the control group
would put it on a birth's path. So nodes report their sums in beats, and a leader writes "full" or "not full" into its log. The price is
that a limit is passed by up to two seconds of traffic.

At first each node reported one sum for the shards that it led, and a silent node's was dropped. The audit showed what I had waved away:
every change of leader opened the topic for a moment, and a limit of 25 had let in 47 by the end. Now every replica reports for itself, and
the seats keep each shard's newest count for as long as they have no newer.
