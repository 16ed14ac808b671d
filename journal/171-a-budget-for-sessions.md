# Sessions and their outcomes have a byte budget

## The problem

A session remembers the outcome of every call that its client says it still awaits, up to 65,535 of them at 32 bytes each. A shard allowed
100,000 sessions, and nothing limited the product. In a test from outside, a token that could only consume one channel left 65,535 refusals in
each of 300 sessions, and every node grew by nearly 800 MiB in 30 s. Sessions are replicated and checkpointed, so after a longer attack
the nodes ran out of memory at every start.

## Options

We built only the last of these. The others break a promise or leave the attack open.

| Option | Why not |
|---|---|
| Do not remember refusals | The attacker sends commits that succeed instead. |
| Lower the 65,535 | Even 1,000 outcomes in each of 100,000 sessions are 3.2 GB a shard, and honest pipelines slow down. |
| Evict the oldest sessions or outcomes | An honest retry ends as unknown because of what another subject did. |
| Keep outcomes in the index | The same bytes fill the disk, and a retry needs a read. |
| A fixed quota for each subject | It is too small for one subject with 3,000 servers, or else a few subjects fill the shard. |
| Admit against a share of what is left | Chosen. |

## The choice

The leader refuses a new session or call before it reaches the log, and counts those that are on their way there. Replicas therefore need no
budget, nodes with different settings cannot diverge, and a restart rebuilds only what was admitted. The log records each session's subject
as a hash, so that a new leader has the same sums.

A subject may take a quarter of what the others have left, as in the dynamic thresholds of network switches. Twenty greedy subjects still leave
room for a newcomer. Clients without a token may take all that is left, since they are either everybody or the nodes themselves.
Each session has 8 outcomes reserved, and a call that frees as much as it adds is always admitted, so a session at the limit can still make progress.

The old rule forgot all absent sessions ten times as soon once a shard had 20,000, which let one subject push out another's. Now only
a subject's own usage hastens that.

A budget creates one new problem. A shard drops outcomes only at the session's next call, so a client that pipelined 65,535 sends and then
stayed idle would keep nearly all of its subject's share. The libraries now send `release`, a call that does nothing, when a burst of more than 8 has ended.
A timer on the leader could not replace it, because only the client knows that the answers have arrived.

## What it does

With the same attack on a debug build, the largest node had grown by 22 MiB after 366 sessions. In a second run we killed all three nodes after
the attack. They started again with 45 to 48 MiB each, and took a send.

## What it leaves open

- Someone who can mint tokens for many subjects can still fill a shard's budget. Memory stays bounded and existing sessions go on, but new clients wait.
- One subject now has about 8,500 sessions in a shard of a default three-node cluster, where it had 100,000.
- All HTTP requests to a node share that node's sessions, so this budget does not separate their subjects.
