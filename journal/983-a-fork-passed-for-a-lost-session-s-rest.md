# 983. A fork of a compacted session was taken for a lost session's rest

**How it showed.** A tester of the adapters deleted a Claude session, and forked a compacted one under the same id. The store refused every batch of the fork (`a-fork-under-a-deleted-id-is-refused`).

**Cause.** Since [entry 836](836-two-sessions-under-one-key.md), a new session under such a key must begin with a message that has no parent. Version 0.2.205 of the SDK, run against a stand-in for the model,
loads the original through the store and copies it from its last compaction on. That entry keeps its `uuid` and its logical parent, which is not copied.

**Fix.** A store remembers the `uuid`s of the compactions in the transcripts that it has loaded. A batch that begins with one from another transcript begins a fork, so its parent is not checked.

| Option | Why not |
|---|---|
| Accept any batch that begins with a compaction | So may the lost session's rest, which would again load as the whole. A compaction can also keep messages from before it, and those would be missing. |
| Remember the lost session's `uuid`s | That costs memory for every message of every session. An earlier fork of the same original also has the same ones. |

**Cost.** One `uuid` for each compaction that has been loaded. A fork of a compacted session that the store does not have, and which the SDK finds on local disk, is still refused under such a key.

**Test.** `test_a_fork_of_a_compacted_session_can_begin_under_a_reused_key`, which also offers the lost session's own compactions. The case as first written did not load the original. It now does, as the SDK does, and fails without the fix.
