# 5268. Two waits that stay

[2604](2604-waits-that-are-still-open.md) had only reasoned about these. Each has now been tried.

## A full disk beside a dead node

**Narrowed.** What the leader has logged when the other follower dies must fit into the full disk's reserve, which takes about 45 MiB of entries. But a node let 64 MiB be under way. While a peer is nearly full, it now refuses sends as overloaded from half of that on.
`calls_go_on_after_a_death_in_a_long_burst_of_small_sends` fails without this. The cost is that refusal, for bursts of over 32 MiB beside a full disk.

**No rule ends the wait.** A commit or a delete is acknowledged only once it is synced on two replicas. With one dead, the full disk must take it, and nothing bounds how little room that has, since other programs can take its reserve.
A lower limit only moves that point. A limit of zero would refuse all sends beside one full disk, against promise 11. The expected failure, whose one send is larger than the whole allowance, therefore stays.

## A node that has missed a split

`3e0bbb48` lets such a node take the lower half while no node within its reach has the upper. The expected failure then passes, and so did every existing test of missed splits.

It loses a message. If both other replicas of the upper half lack one, the old copy is its last, and the node can't tell that while they are out of reach. `a_replica_that_has_missed_a_split_keeps_a_last_copy_while_the_upper_half_is_out_of_reach` is new, and fails with that commit, which was taken back.

So the old copy must stay beside the new one, through restarts, without a replica that could lead from it. That is a new kind of stored state, and so a new format. Promise 11 excepts this node meanwhile, since it is catching up.
