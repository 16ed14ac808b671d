# Every checkpoint wrote all topics for each shard

**How it showed.** A tester of [945](945-every-shard-logged-the-topics-at-once.md) filled three disks of 2 GiB with sends, with 240 shards and 400 KiB of topics. There was no fault. In `summaries-fill-disks` all three nodes ran out of space,
with up to 1 GiB of index of which a tenth was live. Deletes freed nothing, and restarts did not help. For the same reason `topic-deletion-fills-disks` passed only 1 run in 9.

**Cause.** Any entry changes a shard's summary, if only its time, and a checkpoint wrote each changed summary whole. That was 100 MiB each time, and no debt counted it. Checkpoints come more often as room runs out.

**Options.** Counting the summaries as debt needs no new format, but a full node would then need 200 MiB to checkpoint one commit in each shard. One key for all of a shard's topics would not have helped either,
since each topic's census lies beside its settings and changes with every send.

**Fix.** The index has a summary in parts: each topic's eras, each topic's census, the verdicts, the cluster's description, and a small head with the rest. The store compares a new summary with the last one, and writes the parts that differ.
A census or a list of verdicts that has changed counts as debt.

Only the store knows of the parts. They go in with one ingestion, so recovery finds one checkpoint's. A transfer sends the whole summary as before, and so repairs are unchanged. A salvage changes a summary through the log like anything else.

**Tests.** In the store: `a_checkpoint_writes_only_what_has_changed_in_a_summary` (mutant `room-every-checkpoint-writes-all-topics`) and `a_summary_is_recovered_whichever_of_its_parts_have_changed`
(`store-deleted-topic-returns-at-a-start`). In the core: `a_census_that_has_changed_counts_as_unsaved_once_and_whole` (`room-changed-census-is-no-debt`).
In `summaries-fill-disks` the index now stays at 107 to 113 MiB, and every commit succeeds. `topic-deletion-fills-disks` passed 5 runs of 5.

**Cost.** Disk format 5 has changed. A folder from before is refused as unreadable, and an earlier build refuses a new one. The index has two more keys for each topic in each shard, and a start scans them.

**What is left.** The index still holds one copy of the topics for each shard, and each shard still logs all topics for each change.
