# 1020. An append that ended after a Claude store's load undid it

**How it showed.** A tester of the clients deleted a Claude session while it ran, and began a new one under its key on another store. The first store loaded the new session just as the old one appended a batch
without a message. It then refused the new session's next message (`a-note-undoes-a-load`, 18 to 20 of 20 sessions).

**Cause.** Appends and loads have different locks. After its write, an append remembered the life that it had seen before it, in place of the one that the load had found meanwhile.
[Entry 836](836-two-sessions-under-one-key.md) opened this path, by having `delete` mark a key as gone. An append to a life that was deleted during the write overwrote a load's finding in the same way.

**Fix.** An append remembers a life only if the store still remembers what it did before the write. One lock for both would make a long load hold up a running session.

**Test.** `test_an_append_that_ends_after_a_load_does_not_undo_it`, for all three ways. The case now passes.

**Cost.** None.
