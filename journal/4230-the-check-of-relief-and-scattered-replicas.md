# The check of relief and scattered replicas

No run broke a promise. The checker wrote none of [4025](4025-why-sends-failed-on-forty-machines.md) or `de346b7e`.
All runs used a development build of `88820f47`, and shared eight cores of a machine with a load of 45 to 120. None was repeated for a better result.

## Real nodes

The record, its faults and its checker are those of [4220](4220-the-check-of-rows-and-the-peak-s-log.md), here with three zones, 36 shards, and 18,000 further sends a second. A member is replaced in each run.
One node after another is slowed: whenever `epoll_wait` has found something, its thread spins for 22 or 25 ms, and sleeps for 0.7 times that. Half of the time that node is then also killed, paused or cut off.
In a run without other faults, a node that was slowed so gave up its four shards after 1.4, 2.0, 2.7 and 3.7 s, by the new rule.

| Run and seed | Faults, slowings and splits | Events | Times that the new rule began |
|---|---|---|---|
| Nine nodes, 4230004 | 35 | 571,482 | 5 |
| Nine nodes with two workers, 4230013 | 128 | 609,886 | 10 |
| Ten nodes that change between `388f9cfb` and this build at each start, 4230009 | 88 | 465,091 | 2 |
| `chaos` at 0.2 on nine nodes in zones, with `stutter`, 4230021 | 42 | 1,055,136 | 0 |

After each of the first three, the checker caught all 17 plants, the replicas agreed, and every data shard had a replica in each zone. Only `chaos` judges availability.

A backup of nine nodes of `388f9cfb` was planned by this build onto ten, which the two builds restored and served in turn. That cluster then grew to thirteen. It kept all 100 messages, its zones, and four to six peers a node.
The founding placed every data shard in as many zones as it could in 10,192 layouts, with two to four uneven zones and from one shard up. 412 fresh seeds passed, crossed as in 4220.

## A client's memory

One client offered 40 MB a second to nine nodes, over a loopback that was limited to 200 Mbit/s. Its process grew for 130 s, and then stayed at 462 MiB until second 200.
With a library from before the change it had 467 MiB after 120 s, as it did with the new one in a run of that length. That includes the load's own futures, and is well over the 128 MiB of `max_queued_bytes`. The rest was not traced.
By reading, the change touches only the early refusals, and not the limits on queued calls and bytes.

## Changed tests, by reading

| Change | Verdict |
|---|---|
| `the_founding_has_a_line` | Slightly weaker, with cause. It still catches a line that is written twice at once, but not a copy 50 ms later, which looks like the command's next offer. Both versions miss a doubled line if the harness had to repeat the command. |
| `segments_are_long_only…` | As strict. It still wants exact sizes. |
| `invitations` | As strict. The setup has only moved. |

## Not covered

- Long segments on real nodes. No run was busy enough, so `de346b7e` was only read.
- TLS, buckets, HTTP, and the clients in other languages.
- The new handover in random seeds, which do not reach it.
