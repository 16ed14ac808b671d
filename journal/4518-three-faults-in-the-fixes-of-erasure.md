# 4518. Three faults in the fixes of erasure

**Found by** an independent test of [4560](4560-streams-and-dying-workers-stopped-erasure.md) and [4562](4562-a-purged-name-stayed-in-an-index-or-a-lease.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `cluster erase` succeeded with an expired name in six files, because its folder was listed meanwhile. | The command ordered again only if its own walk had dropped a name. | It orders again whenever a topic has conversations, which may cost a second pass. | `an_erasure_is_ordered_again_after_its_walk_over_the_lists_even_if_that_found_nothing`, and the case `a-list-during-an-erase-keeps-an-expired-name` |
| A purge whose token could not read a folder's index never reached the later topics. | That failure ended the loop over the topics. | All deletions come first, and then all lists. | The case `a-purge-stops-at-a-folder-s-index` |
| In a rolling upgrade, a moved shard brought expired names to a node that claimed their erasure. | A copy's verdicts were taken to be at most 10 s stale, which no earlier leader ensures. | The receiver looks. A dead name in a verdict or a tombstone takes its claim back altogether. | `a_copy_from_after_the_cutoff_sets_its_receiver_back_if_it_may_name_what_died_before`, and the case `a-copy-brings-a-verdict-that-has-lingered` |

Such a receiver counts as overdue until its next pass has ended. Setting it back for any verdict would have been simpler, but every move after a worker's death would then have done that.
