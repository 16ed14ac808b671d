# A node that returns leads only once its clients have returned too

## The problem

On 40 machines, one lost power and came back. Its links to its peers healed, and those to some of the agent servers' machines took 100 s longer.
After its three seconds of probation it was handed its shards, which had been served well elsewhere. Those agent servers then had no leader, and
25,805 sends failed. Every cut that we had tested healed all at once.

## Options

1. **Relay through a follower.** That also covers a leader that is cut off later, but it is a second path for every call. Not built.
2. **Let clients complain,** and move the lead. One client with a bad network could then chase it around. Not built.
3. **Count.** A client connects to all of a shard's nodes, so a node that everyone reaches has at least as many clients as the shard.

## The choice

Counting (`1ce2af2`). A beat says how many clients its node has heard from in six seconds. A leader keeps the shard while that is short of its
own by more than one and a hundredth, for five minutes at most. A leader that must go does not wait.

It counts and does not name. So one agent server that is cut off passes unnoticed, and so do many if the node has as many others.
The script is `a_node_returns_to_its_peers_while_clients_still_cannot_reach_it`. The next run on machines passed, but there the links healed at once.
