# An empty `Stream-Seq` was no guard

**How it showed.** A tester of the clients appended with an empty `Stream-Seq` after `b`, in `empty-stream-seq-is-ignored`. The append was stored.

**Cause.** The gateway passed the text on as the append's `order`, and an empty order is no condition.

**Fix.** It gets 400, as an empty `Producer-Id` does. It cost nothing.

**Test.** `bad_requests_are_refused_with_a_code_and_change_nothing`, with the mutant `http-empty-seq-is-no-guard`.
