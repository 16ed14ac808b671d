# 1176. A late token left an A2A task working for ever

**How it showed.** A tester of the adapters renewed a replica's token 6 s late. Its task stayed `WORKING` with about 70 of 100 artifacts, although the replica served again.

**Cause.** The save was refused, and so was the SDK's one try at `FAILED`. [Entry 1173](1173-an-outage-left-a-task-working.md) had not counted these refusals as an outage.

**Fix.** A save is also repeated after `TOKEN_EXPIRED` and `UNAUTHENTICATED`.

**Tests.** `test_a_save_waits_for_a_late_token`, and the case `a-late-token-leaves-a-task-working`.

**Cost.** If the token is never renewed, a running task's caller waits until the client is closed. A new task is still refused at once.
