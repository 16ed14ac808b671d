# A returned volume let a rolled-back disk use an excuse that had ended

**How it showed.** [977](977-records-on-a-temporary-folder.md) left it, found by reading. `returned-volumes-revive-an-excuse` shows it. Of five nodes, two froze and were excused. Two others booted without their volumes, the frozen ones woke,
and node 1 ended its excuse and confirmed sends. Then the volumes returned, and node 1 was rolled back to when it had the excuse. It started on their word, and 2 of 26 acknowledged messages were lost.

**Cause.** A record on an empty folder counted for the recall of an excuse, and for the start of a run. The returned volumes and the copy look just as if all three had stopped when the copy was made, so nothing can be done at that point.

The two exceptions were there to prevent a wait without end. The empty disk begins its first run only once its shards have leaders, and a node that lacks its record can take part in no election.

**Fix.** Such a record counts for nothing, and the wait is broken at its other end. A node that needs the record says so, in `Beat::awaits_record`, and nodes whose disks have been accepted send the voters that their replicas know of.
The empty disk then takes a shard for led if a majority of its latest voters have spoken within 800 ms, and one of them has an intact copy. Its former disk has nothing committed that they lack. It begins its run, and from then on its records last.

A record on an empty folder still lets a run start if an operator has chosen that disk, by a vouch or a salvage.

**What lost.**

| Attempt | What came of it |
|---|---|
| Let the node take part in elections on a provisional recall, and confirm no writes | Rejected by reading. Votes and entries are released by the same rule. |
| Remove only the exception for the recall | The witness model, with witnesses that lose and regain their volumes, failed. In history 126, one rollback passed for a restore, since a run that only an empty folder had recorded was begun twice. Without that check, a disk in history 960 started without a witnessed write. |
| Also entrust a provisional witness with nothing, as [979](979-slowly-returned-volumes.md) suggested | That added a loss, in history 950. Being entrusted was all that exposed a returned volume which lacked a run's start. |
| Take the voters from the replica that has applied most | A log-only replica can be furthest, and knows of no voters. `what_only_the_leader_and_a_log_only_replica_have_outlives_the_leaders_disk` waited for good. |

**Cost.** For ending an excuse and for starting, a witness on an empty folder counts as down until each of its shards has a majority without it, and its own witnesses have answered. In the case above node 1 now confirms nothing until a volume returns,
or an operator vouches or salvages. A node that restarts with too few other witnesses is `waiting`, where it used to be `serving` and confirm nothing.

Beats have two new fields, which are sent only to a node on an empty folder. A tester showed that an earlier build on the empty folder ignores them, and that every shard then waits for good.
So the protocol between nodes is now 6, and such builds refuse each other. Stop all nodes to upgrade. Their folders are read as they are.

**Tests.** The case passes.

| Test | Mutant |
|---|---|
| `an_empty_disk_whose_former_one_may_return_ends_no_excuse` | `empty-witness-ends-an-excuse` |
| `no_disk_that_lacks_a_witnessed_write_begins_a_run_on_the_word_of_returned_volumes`, in the witness model | `empty-witness-records-a-start` |
| `an_empty_disk_that_waits_for_a_leader_helps_to_recall_an_excuse` | `empty-witness-recalls-no-excuse` |
| `a_node_with_an_excuse_restarts_beside_an_empty_disk_once_the_third_node_is_back` | `start-and-empty-witness-wait-for-each-other` |

`first_run::tests` has the rules for a majority.
