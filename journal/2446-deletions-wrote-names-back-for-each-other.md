# Deletions wrote names back for each other

**How it showed.** `test_an_index_keeps_no_deleted_name[together]` ran into its timeout once.

**Cause.** A compaction of [2414](2414-deleted-conversations-kept-their-names.md) remembered only the dead names of its last round, so two rivals could each write back what the other had taken out.

**Fix.** It remembers them all, so each further round needs a name that it has not met.

**Test.** That test, and `test_many_deletions_at_once_come_to_an_end`.
