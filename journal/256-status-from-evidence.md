# Status rests on evidence that a shard works

## The problem

`runnel cluster status` called a shard well if it had a leader and its nodes answered. So it said "healthy" while all 60 shards refused sends for a full
disk, and while a leader behind a 350 ms link acknowledged 600 sends and delivered 400. The command, `cluster wait` and the console each had rules of their
own, and the alerts had a fourth set. Each new cause would have needed four changes, and an unforeseen one would have shown nowhere.

## The options

| Option | Why not, or what it costs |
|---|---|
| Add a flag for each known cause | It is blind to the next cause. The slow link was such a cause: every flag was in order. |
| The asker sends a real message through each shard | It needs a channel in each shard, rights to send, and a holder. A node's metrics could not use it, and it says nothing about why. |
| Each leader reports what it has seen happen | It costs a sample at each tick. An idle shard has seen nothing. |

The third was chosen. A leader is `SERVING` only if it has applied an entry and held its lease in the last 6 s, and no entry, lease, read or clock check has been
stalled for 3 s. One diagnosis in the client library then looks for causes, and says `unknown` when those that it finds would not stop a shard.

## Idle shards

An idle shard whose followers' disks have hung looks perfect, because heartbeats write nothing. Only a write shows it. The write could come from a timer in
every leader, or only when someone asks. A scrape every second probes each shard every 4 s, just as a timer would have to, so the same build measured both.
These are node 1's counters over 45 s, in an idle cluster of three nodes and 60 shards, in one run each:

| Probes | Entries | Syncs of the log | Checkpoints |
|---|---|---|---|
| Nobody asks | 0 | 1 | 0 |
| Metrics are scraped every 15 s | 183 | 28 | 5 |
| Every 4 s, as with a timer | 610 | 103 | 7 |

Probes come only on request, so an idle cluster that nobody watches still writes next to nothing. The price is that the command asks twice, and that a scrape
shows an idle shard's failure one scrape late. A plain status request does not probe, so `/readyz` costs no write.

## Nodes that the asker cannot reach

Followers could have passed on their leader's verdict in heartbeats. That was not built, because a follower that hears the leader can also relay the asker's
connection to it. A node's status lists whom it hears, which tells a node that is down from one that is only out of the asker's reach. It also lets a seat of the
control group raise an alert for a shard whose nodes are all down, which none of that shard's own nodes could do.

## Readiness

`/readyz` failed whenever any replica on the node did not vote yet. Healing gives every survivor such a replica, so one dead node could take all the others out of a load
balancer. Now only a node's own replicas count, and not those whose shard has no leader to catch up from. Dropping the condition altogether was
rejected, because a rolling upgrade on Kubernetes relies on it to wait for an emptied node.

## Wrong guesses

- Sampling one waiting entry seemed enough. When older entries were committed, the sample moved on and its timer began again, although the next entry had waited
  for 10 s. The simulator found that, and the leader's record of its proposals now counts too.
- A successful probe seemed to prove service. An idle node that has lost its witnesses still confirms one write, so the diagnosis also counts the voters that can confirm.
- Listing every fault of a shard's nodes seemed the most helpful. With two of three nodes dead it led with the survivor's lack of witnesses. Now nodes that are
  down are named alone if they alone cost the majority.
