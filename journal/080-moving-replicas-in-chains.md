# Replicas move in chains

## The problem

A node should keep few peers (journal 063) through years of joins, drains and deaths, with even load and few moves. These pull
against each other. An even share for a new node is a little from everybody, and whoever gives directly makes it new peers.

## Options

- **Layout:** the target is what the present nodes would found, and each shard takes the place in it that is most like its own.
- **Greedy:** direct moves from full nodes to empty ones, each the best for peers, and single moves that thin out peers.
- **Chains:** the same, but load may pass through up to three other nodes, where that saves new peers, and chains that
  leave the load as it was part a node from its ninth peer.

The first two are in commit `2de9073`, with `RUNNEL_TRIAL=layout` or `greedy`. All figures are counts from

```sh
cargo test -p runnel-core --lib placement::tests::histories::table -- --ignored --nocapture
```

A cell has the moves as a multiple of what nodes gained on balance, and the most peers that any node had at any rest.
A change is a join, a departure or both, drawn at random.

| Without zones | Shards | Layout | Greedy | Chains |
|---|---|---|---|---|
| 3 to 12 at once | 240 | 1.00, 4 | 1.00, 5 | 1.07, 8 |
| 3 to 40, one by one | 240 | 1.33, 4 | 1.15, 17 | 1.15, 8 |
| 40 to 41 | 240 | 1.27, 4 | 1.00, 15 | 1.41, 8 |
| 40 to 41 | 1,000 | 1.58, 4 | 1.08, 37 | 1.70, 8 |
| 40 to 200 at once | 1,000 | 1.00, 4 | 1.00, 14 | 1.22, 8 |
| 40 to 200, one by one | 1,000 | 1.64, 4 | 2.20, 37 | 1.75, 8 |
| 300 changes at 40 nodes | 240 | 1.82, 4 | 1.43, 20 | 1.31, 8 |
| 300 changes at 200 nodes | 1,000 | 1.87, 4 | 1.38, 23 | 1.41, 8 |
| 30 changes at 200 nodes | 4,000 | 1.83, 4 | 1.96, 63 | 1.70, 8 |

| Three zones | Shards | Layout | Greedy | Chains |
|---|---|---|---|---|
| 3 to 12 at once | 240 | 1.00, 2 | 1.00, 6 | 1.00, 7 |
| 3 to 40, one by one | 240 | 2.78, 4 | 1.02, 11 | 1.08, 8 |
| 40 to 41 | 240 | 7.59, 4 | 1.00, 20 | 1.53, 8 |
| 40 to 41 | 1,000 | 6.79, 4 | 1.00, 26 | 1.66, 8 |
| 40 to 200 at once | 1,000 | 1.03, 4 | 1.07, 10 | 1.13, 8 |
| 40 to 200, one by one | 1,000 | 17.0, 4 | 1.69, 31 | 1.76, **9** |
| 300 changes at 40 nodes | 240 | 6.69, 6 | 1.19, 18 | 1.41, 8 |
| 300 changes at 200 nodes | 1,000 | 30.3, 4 | 1.25, 26 | 1.42, 8 |
| 30 changes at 200 nodes | 4,000 | 26.4, 6 | 2.09, 61 | 1.80, 8 |

The layout's moves were counted without carrying them out step by step, which flatters it. It also leaves replicas
up to three apart, where the others keep them within one.

## What failed

We expected chains to get stuck, with every node at its limit and no way to shed a peer. They seldom do, since the price of a peer
rises from the fifth on, which keeps room. Nodes end with 6 or 7 peers on average.

The first search tried only a shard's acquaintances and the chain's possible ends. Three equal zones begin as islands of three nodes,
so a new node with eight peers could not be reached from the other islands. A property test found a join that took 41 moves for a
share of 11. The search now also tries the nodes around the end. Over all 28,560 single joins and deaths in new clusters of
9 to 59 nodes, the median is now 1.13 times the need and the worst 2.31, and no node has more than eight peers.

With that first search we tried other prices for a move. At 6 instead of 16, nodes had about one peer fewer for about a tenth more
moves. At 32 and 64, some had 9 to 11 peers, and little was saved.

## The choice

Chains: the only option that is never bad. Without zones the layout is better at peers for similar moves, but a second planner for
that case is not worth having. What we pay:

- Up to 8 peers instead of 4, and rarely 9. We have not measured what that costs in CPU; journal 063 found 8 to 14% for up to 24.
- No placement comes twice, but a node can be given a shard that it gave up earlier in the same change. That was at most 1.4% of
  the moves in these histories, and happened in 26 of the 28,560 single changes. To prevent it the planner would need a memory.
- Time. With 200 nodes and 4,096 shards, an answer takes 1 to 3 ms at rest, and during a change 1 to 2 ms in the median and 7 ms at
  most. The hopeless case of journal 081 takes 9 ms. These come from `histories::timing`, as the best of three on a shared Xeon.

## Later: a move too many

The process test that grows three nodes to twelve counted 55 moves once, where 54 are needed. It was no accident: the planner began a chain whenever that was
cheaper than the direct move, though the moves still to come would often have mended the peers for nothing. Now a needed move is made directly unless its peers cost
more than a threshold. These are 5,000 orders in which the moves of 3 to 12 can end, and the table's worst history:

| Threshold | Orders with a spare move, 24 shards | 60 shards | Worst history, as a multiple of the need |
|---|---|---|---|
| None, as before | 30 | 2,104 | 1.87 |
| 32, one crowded peer | 14 | 1,862 | not run |
| **48** | 0 | 287 | 1.95 |
| 64 | 0 | 277 | 2.16 |
| Always direct | 0 | 105 | 3.34 |

I expected 32 to do it, and to find that spare moves came only from crowding. The losers differ only in `TOLERATED`. Nodes now end with up to 7.4 peers on average,
against 6.8. The tables above are from before this.
