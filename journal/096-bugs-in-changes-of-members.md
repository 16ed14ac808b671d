# Bugs in changes of members

The first 400 seeds with changing members had 57 failures. These are the broker's faults that they and later ones showed. The
scripts are in `crates/sim/tests/simulation/found_in_moves.rs` unless another place is named.

## A node was whole although its shard was a copy short

**Symptom.** A shard stopped for good after two bad disks in a row, the second when the first node was `serving` again.

**Cause.** So that a drain would not show as `catching up`, replicas in `leaving` were not counted. But a wiped node has an empty
replica there, and the shard has two voters until the move is over.

**Fix.** Such a replica counts unless it has been a voter since the node started.

## A cluster of twelve kept one copy

**Symptom.** A call was acknowledged on one copy, by a shard that had had two voters.

**Cause.** The first node of a growing cluster was drained, and placement replaced it before it added to it. Each successor was drained
in turn. When that was mended, 6 seeds in 25,000 still moved a lone replica, to even out the load.

**Fix.** A shard with fewer than three nodes only gains them. The audit of descriptions now says so too.

## Drains that could not end, and nodes with one witness or none

**Cause.** A node that had nothing could always be drained, even the spare for whose sake another's drain had been allowed. And
witnesses were chosen only among nodes that were staying and serving, however few that left.

**Fix.** The spare is refused while another drain is unfinished. A node keeps two witnesses, going or not, if the control group has so many other seats.

## A deleted replica became a voter

**Cause.** A shard left a node and was sent back within 200 ms. Its leader still had the node's last report, of the replica that was
deleted since, and with it the note that this replica kept up. It promoted it 25 ms after adding it.

**Fix.** Only a report from a node that knows of the move counts, and a replica that is no member does not keep up.

## A single node never restarted

**Cause.** It had admitted a joiner that never came. With two members it waited for a second clock, and so could not remove the joiner either.

**Fix.** A node waits for as many clocks as it has witnesses.

## A failover took 4 to 5 s for a client that had not heard of a move

**Cause.** A new leader tells only the clients that are connected to it, and clients got no description until all moves were over.

| Option | Why not, or why |
|---|---|
| Each node of a shard sends its clients the description when a move begins (8d1b98e) | A whole description for every client and move. With many clients it is only offered in the next packet, so an idle client never hears. |
| **The leader sends `placed`, the shard's nodes, to those that have it open** | A few bytes, and one more event for a client to know. |

## A node without replicas did not reclaim its log

**Cause.** It wrote only notes as a witness, and a checkpoint waited for a replica to change or for 128 MiB of them, in a sector each.

**Fix.** Such a note makes a checkpoint due when the last is old. There is no script; seeds that let everything expire require it.

## An empty disk was set aside

**Symptom.** Seed 1062575 at 7f327d0. It has no script.

**Cause.** A wiped node began with the founding description, whose one witness had since been removed and had an empty disk too. So it began
run 1, and the first member that spoke to it remembered a higher one.

**Fix.** A disk that was blank, and has been given no entry since, begins another run above whatever it is told of.

## A founder lost a voter without any bad disk

**Symptom.** Seed 1086802 at 0bca781: a shard stopped for good after one machine was destroyed. It has no script.

**Cause.** A founder lost power before it had ever served. Back, and still waiting, it heard that the control group had left it, and noted
the deletion of that replica. At its next start the note counted as having had replicas, so it did not found the one that a shard still counted on.

**Fix.** A deletion does not count.

## Two dead nodes kept each other from being healed

No seed could show this, since each heals its faults before it requires rest. It came from reading the code, and its script in
`members.rs` failed before the fix.

**Cause.** The shards that had both nodes were the most urgent, got the two moves that may leave a node at once, and could never end them.

**Fix.** A shard without a majority is not moved, and one that was moving takes no turn.

## Not mended

While a move has four voters, two of them may be in one zone, and the loss of that zone then stops the shard. Removing the old voter
first would only put the same moment elsewhere. Raft's joint consensus would close it, at the price of a second way to change members.
It lasts two entries, and a handover more if the old replica leads; we have not measured how often a zone's loss would meet it.
It was mended later, in [136](136-exchanging-voters.md).
