# A cancel was answered with a stale task

**How it showed.** A review of the documents' caveats found it. `CancelTask` gave a task without its last artifacts.

**Cause.** The SDK answers with what it had read before it saved.

**Fix.** The handler reads the task again. If that read fails, the SDK's answer stands, since the cancel has taken effect.

**Test.** `test_a_cancel_is_answered_with_all_that_was_saved_before_it`.
