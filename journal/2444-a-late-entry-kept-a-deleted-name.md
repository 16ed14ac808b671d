# A late entry kept a deleted name

**How it showed.** An independent test of these fixes found it. With a busy sender, 54 of 149 deleted names stayed (`a-late-entry-keeps-a-deleted-name`).

**Cause.** Only workers and compactions looked for a conversation after writing its name.

**Fix.** Sends and renames do too, which costs each an inspect.

**Test.** `test_an_entry_that_a_deletion_has_overtaken_is_taken_out`.
