# Three more ways for a move to hang on one zone

**The problem.** After [136](136-exchanging-voters.md) we asked the same of every other change: can it pass through voters that one zone's loss
would stop, when neither its start nor its end would be? An exchange can't help if the description itself names such a set. Reading the planner gave three.

| Where | What happened | Now |
|---|---|---|
| Between three seats and five | They changed one at a time, and of four seats in three zones, two share one. Both scripts for this failed. | One description adds or drops two, and one exchange does it. |
| A seat whose zone's other nodes were silent | It went to another zone, and came back later. | It waits, as a shard's replica does. |
| Two of a shard's nodes leaving at once | A leaving node did not count for its zone, so the first one's successor could join the second's zone. | With three zones it counts. There is always a third zone to go to. |

A leader with three voters that should have five waits until both learners keep up. If one never comes, it has the three that it had.

## What checks it

- The planner's property tests assert of every step that it makes no shard and no control group hang on a zone, while there are three.
- The simulator asserts it of the committed voters in each move. With a plain promotion in place of the exchange, 68 of 200 seeds fail that.
  It leaves out a move that replaces two nodes, which happens
  only when one has overtaken another, and what follows the removal of a lost replica. A second loss may stop those shards.

The wider rule, that a shard which began spread out always stays so, is false: a wiped replica leaves two voters, and a dead zone's replicas are rebuilt in the other two.
