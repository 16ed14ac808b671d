# A leader deposed its own successor

**How it showed.** After [953](953-a-drained-node-cut-its-requests.md), `stop-of-all-forgets-an-empty-node` still failed about once in 40 runs. All voters stayed for the drained node, yet its append was not answered.
In each such run one node had begun to stop 25 ms before the others, and so to hand its shards over.

**Cause.** A successor's request for votes waits for a sync, and its beats do not. So the old leader could learn of the new term from a beat. It took that for a member that ignores it, stepped down, and asked for pre-votes at once.
It then voted for the successor, but the answers to its own request still made it a candidate. That deposed the successor, whose first entry also kept the old leader from winning.
The failed election usually costs 250 ms, in any handover. Among nodes that are all reluctant to lead, as stopping ones are, it costs over 3 s, which is longer than the last requests are given.

**Fix.** A leader that sees a later term during its handover waits for that election. And a replica that gives its vote withdraws its own request for pre-votes.

Not counting a stopping node as a slow voter would have shortened the wait. But the election would still have failed, and a node can be both.

**Cost.** If the successor fails in mid-election, the old leader campaigns only when the election's time is over. It already did so once it had voted.

**Test.** `members::a_shard_serves_while_its_nodes_begin_to_stop_one_just_after_another`, with the mutant `election-leader-deposes-its-successor`. A sweep of 1,700 such stops, with syncs of up to 100 ms, found no late send.

**A wrong test.** With this fix, `changes_of_topics_are_answered_while_more_keep_coming_than_the_shards_have_turns_for` failed. Its changes could make the disks nearly full, and the [ration](672-changes-of-topics-took-the-last-room.md) then refused the next, as it should.
Of twelve seeds, five did so with the fix and six without. The test now keeps the disks as short as they are at its start, and asserts the same.
