# 4890. Fixes, and the faults of fixes

This is the balance of entries 4500 to 4805, from `38686322` on. [The known issues](../docs/known-issues.md) have each open bug's conditions and test.

## What is open

| Kind | Older | Found or caused since `38686322` |
|---|---|---|
| Loss | A live clone prunes its original. | |
| Leak | A key from before an upgrade. | A frozen server revives a deleted message. `cluster erase` passes over backups of folders. |
| Wrong answer | Three about clocks, two about a remote LangGraph graph, a skip in a raw copy, and a quota that charges another writer's bytes. | Three about an agent's context, usage in a short suspension, and two beside programs of `38686322`. |
| Hang | Four older ones, and a salvage from a fresh copy. | A failover behind slow lookups. |

No fix was tried for the live clone, the old key, the two graphs, the skip, the quota or the frozen server. Few rows of the kind "Other" were touched.
`cluster erase` could always ask for an archive, but that breaks every bare call of it, so it was left for a decision of its own.

Fixes have caused these, and were kept because the old bugs were worse: tombstones that fill a standby's limit, the two beside earlier programs, a deletion far over a token's quota, a hook that counts twice, and a connection that a context opens late.

These are only in their entries, without a test: an import that is frozen for longer than `idle`, a line that was read before a false time ([4626](4626-a-restore-froze-the-standby.md)), `turns.watch` opening at its first wait, `consume | cat | head`, and the busy inbox, whose threshold has only moved.

## What was fixed

| Area | Entries | Invariant |
|---|---|---|
| Two flaky tests | 4500, 4501 | The proxy's hang and the clock's bound were real faults. Property tests now draw the same cases in CI, and new ones at night. |
| Memory, lookups and health | 4502 to 4508, 4530 to 4550 | A budget counts what a call really costs, and a replica that is seconds behind says so. |
| Erasure and the operator's commands | 4510, 4517, 4518, 4560 to 4579 | A pass waits only for what died before its cutoff, and a command destroys only what it was told to. |
| Removals, the feed and the standby | 4600 to 4633 | A removal has one point of no return, and the standby is fenced. |
| Adapters | 4640 to 4661, 4730 to 4777 | An adapter gives what its framework alone gives, or refuses. |
| Libraries, HTTP and commands | 4511, 4512, 4690 to 4707, 4800 to 4805 | A client's calls to a channel take effect in their order. |

No stored byte of a node has changed, so there is no format 10. Format 9 has fixtures now: folders, archives, a bucket and conversations.

## Independent tests

Three tests of `38686322` found 28 more bugs: 6 in the core, 13 in the clients and 9 in the operator's tools. Each ran for 44 to 49 minutes.
One recorded 4.6M sends under faults, and made 99M checks against the promises without a violation. Its checker caught all 35 planted violations. A record of a cluster of both builds, halfway through this work, had none in 13.8M checks.

Each area's fixes then had a test of their own. **Most of what those found, the fixes had caused.**

| Area | Finds | Caused by the fixes | Still open, wholly or in part |
|---|---|---|---|
| Memory and lookups | 6 | 4, and one made worse | 2 |
| Erasure and backups | 8 | 6 | 0 |
| Turns | 11 | 9 | 5 |
| Libraries and HTTP | 6 | 6 | 0 |
| The AI SDK | 11 | 6 | 1 |
| Python adapters | 10 | 7 | 4 |

The worst was a restore over a staging cluster that stopped production's nodes. The fixes of these finds have had **no second independent test**, and nor have 4513 to 4518.
The same tests read the changed tests, and found seven that had become weaker. Six are strict again, and the read-only token in Python's `test_tokens.py` is not.

Most new cases were run once more on the merged code, before the last of these fixes. Of 133, 121 passed, nine lacked a program or an earlier build, and two are open bugs. One showed that `cluster wait` never ended beside lost messages ([4506](4506-status-was-healthy-beside-lost-messages.md)).
**The 600 older cases that CI does not run were not run,** so the same may have happened to one of them.

## What the fixes cost

| Fix | Cost |
|---|---|
| The order of a client's calls | A change waits for its own client's earlier read of that channel, even at a hung bucket. The guarantees had to gain that exception. A small send in Python takes about 1 µs more. |
| A window for each HTTP/2 request | A batch of 7 MB over a round trip of 300 ms takes 34 s, where it took 4. |
| No lease outlasts an output | A turn has one more logged call. |
| The fenced standby | A first copy takes three more round trips, and each deletion leaves a small channel. |
| Memory | Holds and follows must fit in 3/16 of a node's. Small sends to large records go only as fast as checkpoints. |
| Guardrails | Readers get no text until the guardrails have passed. |
| Contexts that come back | Each tool call reads the whole context, which takes 2 to 3 s for 50,000 models. An inner run whose instructions have the time gets new keys after a kill. |

[The changelog](../CHANGELOG.md) has each break with its step.

## What was not done

- Nothing was measured on a machine of its own. Debug builds on a busy one showed the same CPU for a message, at 160,000 a second. `tokens` and `dense` still need their comparison with `38686322`.
- There is no scenario of random mixes of calls at their limits, and a long replay is still not refused at once.
- The judge of seed 18000012787543 is not mended ([4509](4509-four-seeds-failed-for-the-judge-or-the-simulator.md)), and no fresh seeds were run.
- Many new tests were not seen to fail without their fixes, though their cases were, and most new mutants were only checked to apply.
- Several open cases are too heavy for CI, or need an earlier build. They have quick expected failures in their place, and a nightly run reports the cases themselves as failed.
- The upgrade tests still start from `388f9cfb`.
