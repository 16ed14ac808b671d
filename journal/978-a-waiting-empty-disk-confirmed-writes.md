# An empty disk that waited for its witnesses confirmed writes

**How it showed.** A tester of [977](977-records-on-a-temporary-folder.md) used five nodes and one shard. Three went down, and one that had no shard booted without its volume. Its records confirmed sends.
The volume returned, another node was rolled back, and 12 of 13 acknowledged messages were lost. `returned-volume-of-a-waiting-node-hides-a-rollback` shows that.

**Cause.** A disk counted as provisional only while it waited for leaders. But the former disk can return for as long as no run has begun.

**Fix.** It is provisional until its first run, whatever it waits for.

**Cost.** An emptied node that lacks answers from its witnesses counts as down for other nodes' writes.

**Tests.** `an_empty_disk_that_waits_only_for_its_witnesses_lets_no_write_be_confirmed`, with the mutant `empty-witness-that-awaits-answers-confirms-writes`.
That test first makes one send, since a record may be 900 ms behind, and then watches the next for 4 s. A tester who had not written it found that it still kills its mutants.
The witness model's witnesses never begin runs, so the model now clears the flag of those that have heard of leaders. Its histories are the same as before.

The same tester found that `returned-volumes-hide-a-rollback` passed with unreadable messages, and that the judge of availability also excused damaged disks. Both are stricter now.
