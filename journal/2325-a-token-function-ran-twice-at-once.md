# A token function ran twice at once

**Found by** an independent test of the fix in [2313](2313-a-slow-token-function-froze-a-client.md), as `a-token-function-is-run-twice-at-once`. That fix caused it.

**How it showed.** A function with one HTTP connection took 12 s. Its second call raised at once, and the first one's good answer was dropped, again and again.

**Cause.** After 10 s the client called a plain function again beside the first call.

**Fix.** It waits for the one call, since earlier programs' functions need not be safe in two threads.

**Still open.** A plain function that never returns is never asked again, as `a-token-function-that-hung-is-never-asked-again` shows. Calls do end by their deadlines.

**Test.** `test_a_plain_function_s_late_answer_counts`.
