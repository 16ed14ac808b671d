# Going on without a majority

## The problem

A shard that has lost two of three replicas for good stayed down for ever, and so did a control group. With three nodes the survivor
could not even start: it has no witness left. The remedy must be deliberate, and must not leave two groups for one shard.

## Options

- **Edit the survivor's folder offline.** No protocol is needed, and for three nodes it is one command. But in a larger cluster each
  shard has another survivor, nothing stops an operator from choosing two for one shard, and the other nodes must somehow be told.
- **Found a new cluster from the survivors' folders.** A new id shuts out every old node and client at once. It also means stopping
  all nodes and restarting all clients, for what may be two shards in 120.
- **Ask the control group to choose.** It may be among the losses, and the survivors may be waiting for lost witnesses.
- **One new description, taken on an operator's word,** which spreads like any other.

This was decided by argument; only the last was built.

## The choice

The description removes the lost nodes, gives everyone new witnesses, and names for each shard the one disk that goes on. That replica
commits all it has and then an entry that makes it the only voter, in the same batch of the log as the description, so a crash can't
repeat or halve it. Any other replica of the shard is deleted, since it may have entries that now count for nothing. The control group
always starts anew from the description, which spares a second path for when it has survived. From there the usual moves restore three copies.

- **A lost node that returns** has been removed, and stops at its first contact with a survivor. Two that restart together wait for
  their witnesses, and hear the news before they serve.
- **Two that never stopped** and are cut off from all survivors do go on as the old majority. No message can reach them, so nothing can
  prevent it. Hence the command refuses while a lost node answers it or was heard in the last 3 s, and the operator must see that they are off.
- **Terms and versions** jump to the next multiple of 2^32. Adding one to the survivor's would not do: a client that has seen a
  later term refuses an earlier one for good. The jump also keeps such a client from going back to the old majority.
- **Lives, tokens and sessions** jump to the next multiple of 2^40, so no channel that is born later has a lost one's positions.
- **Sessions end,** and with them all holds. A retry could otherwise be applied a second time, or a holder go on from a message that is gone.

**What we could not save** is the `seq` of a lost message in a channel that the survivor has. It is given again. To skip some would
leave a hole, and to begin a new life would drop the unread messages of the old one. Both are worse than saying so.

Beside the tests, we ran 18 clusters by script that were growing from four nodes to seven under 24 streams of sends, killed two to four
nodes, salvaged, in about half restarted all survivors at once, and then started the lost nodes again. In 17 shards were moving at the kill. Every cluster came to rest, and
every lost node stopped. Of 432 channels, 288 had all that was acknowledged, in order; 144 were gone or reborn, all in runs in which the command had named shards with
no copy left. The simulator does not draw salvages yet.

The first version left a salvaged shard with one copy until every node had been up for a while, as for any balancing. A shard with too
few nodes is now urgent.

## Backups

A disk that is older than others remember is set aside, and that is just what copies taken at different moments look like. So only
a copy of all nodes while none runs restores by itself. With three nodes any one has everything, so a snapshot of one running node and a
salvage also make a backup. A larger cluster has no backup without a stop. That would take an export of each shard's checkpoint, and is not built.
