# Zones that are silent, dead or small

## The problem

With three zones, every shard has a replica in each. When a zone goes, the zone rule and the number of replicas can't both be had.
This was decided by argument, and is held by the tests of `placement`.

## Options

- **Wait for the zone.** Nothing moves, but every shard runs on two replicas for as long as it takes, and one more failure stops some.
- **Rebuild at once.** A cut of a minute would copy a third of all data away, and back again.
- **Wait while it is silent, and rebuild when it is dead.**

## The choice

The last. A zone counts while it has a node that is not leaving. So long as its nodes are only silent, what belongs there waits for
them, even the replicas of a neighbour that has already been given up. Once all are given up, the rule is that of two zones, and
the others share the load evenly: 12 nodes with 60 replicas each become 8 with 90. **They need the disk for half as much again.**
When the zone returns, its replicas go back. A drain that would cost a zone is refused.

The zone rule comes before even load, without exception, since a promise about zones that lapses under some ratio would surprise
its user at the worst time. The price is that **each of three zones holds a whole copy, however few its nodes are.** When one node
of a third zone joined 200 in two zones, it was given all 4,096 shards and had 200 peers. The same befalls the last survivor of a zone.
Keep zones of similar size, and add a new zone's nodes together.

A node without a zone is a zone of its own. Were all such nodes one zone, the first node with a zone would be given every shard.

The control group has five seats from nine nodes on (084 says why not seven), and keeps them down to eight, so that one node coming and going changes
nothing. It stays at three if five could only be had with three in one of three zones.
