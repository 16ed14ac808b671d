# Nothing compared replicas

**Found by** the independent test of the core that found [the spliced transfer](2000-a-transfer-spliced-two-exports.md).

**How it showed.** A wrong replica voted, led, and would have been copied in the next move, while status said healthy. Fault runs read back only through leaders.
The simulator compared only checkpoints that happened to fall on the same entry. Clusters that ran `a6452b6b` may have such a replica, and had no way to know.

**Fix.** `runnel compare` brings each shard's replicas in stopped folders to the last entry that they share, with the code of the offline backup. It then compares
their counters, records and messages. It also checks each replica against its own counts of what is unread, which finds a splice that moves have spread to all three.
Sessions are not compared: the simulator does that as they are saved, and they expire. Every seed and script, every benchmark run with faults, the audit and the recorded fault runs end with it.

| Option | Why not |
|---|---|
| Compare a running cluster | A backup's cut pauses only leaders. Followers would need a new entry that makes all take a checkpoint at one index. The upgrade stops all nodes anyway. |
| Let the majority mend the third | A move may have copied the wrong replica. |
| Compare only records | A splice can leave out scanned messages and keep their record. |

A damaged message is no difference, since a node repairs it by itself. A replica that stopped before another's last checkpoint can't be brought to the same entry.
The command then ends with 4, and the tests let the cluster run on and try again.

The first version compared whole summaries. An independent test of it found that this accused every replica that had been migrated from format 2, which had recorded no ends of terms.
The tests of migrations now compare too.

**On a real splice.** After one run of `a-rebuild-splices-two-copies` on `a6452b6b`, 172 of 8,000 channels were wrong. The command named node 4, and only that, in 40 of 280 shards.
Once node 4 had been emptied under the new build, all 8,000 were right.

**Tests.** `comparing.rs` plants a splice in one, two and three replicas, and mends the first two as the documents say.
`a_run_fails_if_a_replica_lacks_a_channel_as_after_a_splice` plants one in the simulator.
