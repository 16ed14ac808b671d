# 1053. The import of a compacted Claude session's fork was refused

**How it showed.** A tester of the clients resumed a fork that was only in the SDK's own file, and imported it after the `mirror_error`, as the guide says. The same store refused that too (`an-import-of-a-fork-is-refused`).
[Entry 983](983-a-fork-passed-for-a-lost-session-s-rest.md) had left the same refusal for a fork under a reused id whose original is only on local disk.

**Cause.** Such a file begins with a compaction whose logical parent is not stored, and so may the rest of a gone session. A store knew a fork only by having loaded its original.

**Fix.** A batch that begins with a compaction also begins a fork if it holds a message that a rest would lack, because the SDK has mirrored it before.
That is the compaction's logical parent, which a fork copies if the compaction has kept it, or the parent of the first message that this store has refused, which an import has.

**Tests.** `test_a_compacted_fork_whose_original_is_not_stored_is_accepted`, for both. The case now passes, and so does its run with version 0.2.205 of the SDK.

**Cost.** One `uuid` for each refused session that a store remembers.

**A compaction that has kept nothing.** `/compact` after a single turn makes one, and its fork has neither message. [Entry 1054](1054-rests-that-look-like-beginnings.md) found two more signs, and each fork that the SDK was seen to write has one of them.
With the SDK itself, such a fork of a local file is now stored under a key that has loaded as `None`, and so is its import. The test is `test_a_compaction_begins_a_fork_if_it_is_older_than_its_run`.

**Still open.** A first batch that has no sign at all is the same, entry for entry, as a rest that begins with a compaction. To accept it would let such a rest load as the whole, so it stays refused.
A file from an interactive session might be one, which we have not tried. `test_a_fork_whose_compaction_has_kept_nothing_can_begin_under_a_gone_key` is expected to fail.
