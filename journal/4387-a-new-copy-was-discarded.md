# 4387. A new copy was discarded for the old one's backlog

**Problem.** Seed 32000007438230 refused sends ([4384](4384-a-short-disk-checkpoints-early.md)). It fails without that entry's rule too. Node 2 needs eight transfers onto a short disk when node 3 is wiped, and two things follow.

**A bug.** Shard 3 had been stopped for 5 s when its transfer ended. The leader's last word on the backlog was 532 kB, but the new copy lacked four entries. So it seemed not to fit, and became log-only 22 ms after it had arrived.
A new copy is now kept for three heartbeats, in which the leader measures it. Starting the 5 s afresh would have been simpler, but could hold up commits for longer than promise 11 allows.

**A wrong check.** Shard 6 had had no turn and no room after 5 s, and became log-only as designed. The check demands that no send is refused beside two nodes with room to spare, and it caught node 2 in a moment with 1.8 MB free and eight transfers to come.
A node with a replica that is over 100 entries behind now counts only if it has room for a second copy of its data. Nothing changes for other nodes.

**Seen in 4384's rule.** It goes by work, and under the probes' light load the disk lost over twice as much. Free room then fell to the threshold between checkpoints, though no send was seen to be refused for that.

## A row that has gone

A client library of `4c8de10f` still loses its holds at a split. But the upgrade from that build [has always required](4400-the-changelog-up-to-34fe1255.md) new libraries first, so that is no open bug, and its case is deleted.
