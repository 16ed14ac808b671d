# A file in `set-aside/` stopped its node

**How it showed.** A tester of the operator's tools left a backup's `SHA256SUMS` there. The node ended with "Not a directory" at every start, in `a-file-in-set-aside-stops-a-node`.

**Cause.** The fix of [908](908-the-restore-of-a-single-node.md) looks for a mark inside each entry of that folder, and took the error for a failed disk.

**Fix.** An entry that cannot be looked into is kept.

**Test.** `what_was_set_aside_without_a_note_or_an_intact_identity_is_never_discarded` already had such a file. The mutant is `set-aside-file-stops-a-node`.
