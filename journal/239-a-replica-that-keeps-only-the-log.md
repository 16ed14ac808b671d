# A replica that keeps only the log

## The problem

Since [a majority with room carries on](183-a-majority-with-room.md), a full follower can fall behind by more than its disk holds. If another replica then failed, the shard
could commit nothing, so nobody could delete or consume in order to make room. Nor could the failed replica be replaced, because that takes entries too.

At 04d0cee the same *state* did not serve either: the follower would have taken its backlog until its disk was full. But the same *faults* never led to that state, because the
first full disk stopped all sends. After them, commits and deletes went on. So this was a regression, and no argument could remove it.

## The options

| Option | What is wrong with it, or why it was chosen |
|---|---|
| Refuse sends once the full follower is as far behind as it has room for | That is soon after its disk fills, so one full disk would stop sends again. |
| Acknowledge commits and deletes on the leader's disk alone | It breaks promise 1. |
| Send the full follower every entry without the messages' bodies | Its index still grows with every message, and it must never lead or serve a transfer. |
| Let the follower skip to the end of the log, and be elected if it alone has the newest entries | A leader must know the members, so it would have to apply their changes without any other state. |
| **Let it skip to the end of the log, and give its entries to a candidate** | It never campaigns, so it needs to know nothing but its log. |

Only the last was built. Harp's witnesses do much the same. [The module](../crates/core/src/replica/log_only.rs) describes the mechanism.

## Why it is safe

- **Everything that it confirmed has two other copies.** It skips only to a committed entry beyond its own log, which a leader saw in every other voter's copy.
- **Old news is enough for that,** and it has to be, since a leader that is elected after the failure knows nothing of the absent replica. Two replicas cannot both act on old news:
  each one's log would have to end before an entry in the other's copy.
- **What it confirms later is on two disks.** It refuses its vote to a candidate that lacks those entries, as any voter does.
- **An offer is a late append.** It carries the term of the sender's last entry, and that term's leader could have sent just these entries. A candidate takes it only if its own last entry is of no later term,
  so no committed entry is replaced. The candidate acknowledges nothing. It also moves to a new term, since a leader of its old one may have counted the replaced entries as matched.
- **The offer carries the commit index,** so a candidate that gets two changes of members applies the first before it campaigns.

A tempting shortcut was wrong. If an entry is committed and this follower lacks it, both others seem to have it, so the leader need not know anything about the absent one.
But a log-only replica commits entries without having a copy. A second full follower would then have discarded the last copy but one.

## The result

Three real nodes with disks of 2,000 MiB and 60 shards were tried once, with a debug build on a shared machine. One disk was filled, and 940 MiB more were sent. Another node was then killed under load.
A delete in every shard was answered within 5.3 s. After 300 more deletes the leaders' node was killed and emptied, and the first one was started again.
No deleted channel came back, all 700 others were there, and every shard took sends within 3.6 s.

## What is left

- The shard waits 5 s first, where 04d0cee did not wait. Without that, each quick restart of another node would cost the full one all of its outdated copies.
- The entries stay in memory, and every second checkpoint writes them again. So they are limited to 64 MiB on a node, which is about 350,000 small entries. A flood of calls can use that up, and the shards then wait as before.
- What the others have is remembered only in memory. If the full node starts after the other has failed and before it has become log-only, and the leader's term is new too, nobody knew it, and the shard waited.
  Since [586](586-a-full-node-restarted.md) that takes a restart of both running nodes.
