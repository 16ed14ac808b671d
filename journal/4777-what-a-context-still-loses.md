# What a context still loses

**Found by** an independent test, with real servers and kills. These faults of [4641](4641-a-replay-of-an-openai-agent-calls-nothing.md) were taken up in [4960](4960-which-objects-turns-share.md) to [4962](4962-a-context-lost-changes-and-references.md). [5135](5135-three-guesses-undone.md) says which are still open.

| Fault | Cause | At `38686322` |
|---|---|---|
| A second server's ledger lost its own entry, and its stock went from 40 to 99. | A replay sets what the step left, also in an object that turns share. | Right |
| A hook counted three calls for two. | Its change fell inside a slower tool's step, and it ran again too. | Right |
| A lazily opened connection fails the turn after an approval. | Nothing tells it from a value that the next tool needs. | Right |
| A change beside a lock, through a second name, or before `ApprovalRequired` is lost. | The object counts as a resource, a value is stored as a tree, and a call that asks stores nothing. | Lost too |

The first three come from guessing which of the application's objects belong to the turn. None of these options was built:

| Option for a shared object | Why not |
|---|---|
| Apply a change only if the old value is the one that the step saw | A field that begins as the time or a new id would silently lose its change. |
| Fail the turn if the old value differs | Every shared counter would fail turns after their approvals. |
| Count an object as shared if an earlier turn's context had it | That keeps the earlier context alive, with its open transactions, since a dict has no weak reference. |
| Have the application name the part that is the turn's | It needs no guess, but is a new option. |

**The first option was then built after all.** The overwritten ledger was a new loss, whereas the field that begins afresh loses its change as it did at `38686322`. It also removes the guess by an object's identity.
`test_another_server_s_shared_object_is_not_set_back` now passes, and `test_a_change_to_what_each_attempt_makes_afresh_comes_back` is the expected failure.
