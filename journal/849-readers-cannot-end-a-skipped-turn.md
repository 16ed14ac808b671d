# Readers that cannot send see a skipped turn run for ever

**How it showed.** A turn's server was killed, and an operator skipped its message and its `start`. A reader whose token had only `read` was still shown `running` 5 s after another server had started.
The turn failed as soon as a reader that may send looked at it.

**Cause.** This is what [entry 843](843-a-skipped-start-stayed-running.md) left. Nothing is unread, so no worker comes, and this reader's `wake` is refused.

**Fix.** None yet. That entry says why a reader cannot just show the turn as `failed`.

**Test.** `readers-cannot-end-a-skipped-turn`, which is expected to fail.
