# No node guesses a restore

**The problem.** A restore had no command. An operator copied folders back, and to the nodes that looked like a loss of power with old disks. To keep returning machines out, each node named every run in which it served, all nodes passed
up to 512 of those names on, and two names for one run proved a fork. Wall clocks then chose the side that went on ([830](830-a-restore-forks-the-history.md) and its successors).

**How we knew that it was wrong.** Eight of the 52 known issues at `4c8de10f` were of this one kind. In five the restored side stopped or set its data aside. Journals [850](850-a-lone-disk-that-nobody-reaches.md), 904, 908, 1034 and 1075 each show that their case cannot be fixed, because two
different stories leave the same bytes. The nodes lacked a fact, and only the operator had it.

## Options

| Option | Result |
|---|---|
| More evidence in the histories | Thirteen commits had done that, and each left a case. Rejected. |
| A new cluster id, and nothing else | Tried on `4c8de10f` by founding a second cluster at the first one's addresses. Two old machines made a new node exit as a stranger, two empty nodes joined an old machine, and an old client got `DEADLINE` and `UNAVAILABLE` after 10 s each. |
| A new id for a salvage too | Not built. Every client would end because one shard had lost its majority. |
| **An id and an epoch, with a list of what they replace** | Chosen. One comparison replaces `history.rs` and `forks.rs`, which had 419 lines without their tests. |

## The design, and what changed on the way

[`identity.rs`](../crates/cluster/src/identity.rs) has the rules. These points were not in the first plan.

- **A restore replaces ids, and not pairs of an id and an epoch.** A salvage may have followed the backup, and the restore cannot know its epoch.
- **The description names the disks that survived a salvage.** A survivor that the command has not reached finds its own epoch listed as replaced, just as a lost machine does. The first must wait and the second stop. A node's id does not
  tell them apart, since an empty disk may have stood in for a member whose old disk returns.
- **A waiting survivor closes all its links.** Otherwise it could form a majority with a lost machine after it had heard of the salvage.
- **Every connection between nodes is closed when the epoch changes,** refused ones too. A refused connection lingers for 3 s, and its node does not dial again meanwhile.
- **A salvage cannot list an epoch that only its lost nodes knew,** as when the first node to take an order dies, and the operator salvages again without it. So a node also stops for an epoch that has removed it, unless each has removed the other.
- **A disk without replicas may change its identity on a peer's word.** An empty node may hear from an old machine first. To stop it for good would let that machine cost the new cluster a node.
- **The HTTP server's own client gets its node's id.** It is told of the nodes in `--join`, and would have ended for good if an old machine had answered first.
  Taking the id once was not enough. An empty node without `--cluster` may take the old cluster's id first, and a request in that time left streams answering `WRONG_CLUSTER` until a restart, as a process test showed.
  The console's client had only the id of `--cluster`. Both are now made again when the node's id changes.

**Running alone.** [850](850-a-lone-disk-that-nobody-reaches.md) rejected a vouch for every single node, since each crash would need an operator. `--alone` avoids that, and lives in the command line, which a rolled-back disk does not take with it. A node with the flag admits
nobody, or one command line would again mean both a single node and a grown cluster. This removed the search for a later description before each start, and the threads that marked and unmarked a disk as it grew.

## Wrong guesses

- We expected `has_admitted_nobody` and the mark `irreplaceable` to go too. But each vouch or start with `--alone` begins a run, so an old disk can still overtake its witnesses' records, and can hold messages that no other has. Both stay, in about 25 lines.
- The rule for a client of a later generation first covered every version far above the node's. Status probes claim the highest version of all, so as not to be sent a description, and would have been refused. That number is now `NO_DESCRIPTION`.
- We first stopped every node that was contradicted after it had begun to serve. `returned-volumes-hide-a-rollback` and `returned-volumes-revive-an-excuse` then failed: witnesses had rightly accepted a disk that lacked only unconfirmed writes, a late peer knew
  better, and one old disk needed an operator. Such a node now rebuilds as before, and what it sets aside is never deleted. Only a disk that an operator chose stops.
- We forgot that a copy of a surviving disk has that disk's id. In `lone-disk-ignores-high-ids` one was rolled back to before a salvage, and waited for ever for an order that had been given. The greeting now also says how far the sender
  has heard the receiver's disk get, which exposes the copy. It is set aside for good, and the empty disk takes the new epoch.

## What it costs

- Folders that are copied back by hand lose their protection from returning machines.
- A salvage pauses the shards that had kept their majority, until the command has reached their nodes. If the command dies first, they wait for it to be run again.
- A single node with `--join` needs `--alone` or a vouch.
- A node that is contradicted while it serves on an operator's word stops, where it used to rebuild itself.

Five nodes had 20 shards, and two nodes were killed. A Python client sent every 5 ms to each of eight shards that had kept their leader, while the others were salvaged. Old and new took turns, three runs each,
on four cores of a busy machine. The new one was a development build.

| | `4c8de10f` | With epochs |
|---|---|---|
| The salvage's command | 1.32, 1.32, 1.31 s | 1.33, 1.31, 1.30 s |
| Slowest send to a shard that had its majority | 12, 12, 16 ms | 157, 129, 119 ms |
| From the start of a lost machine to its exit | 316, 288, 288 ms | 19, 26, 65 ms |

**Tests.** `replaced`, `alone` and `disasters` with real processes, and the unit tests in `node/identity.rs`. The tests and cases that were expected to fail now pass with the command.
