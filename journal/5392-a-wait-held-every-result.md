# 5392. A stop at an approval lost a result that could not be the output

**Found by** an independent test. An OpenAI agent with an output guardrail and `StopAtTools` booked a seat beside a call that needed approval. After a stop there, the next model lacked the booking's reference.

**Cause.** Since [5372](5372-an-approval-released-a-blocked-result.md), a wait kept every result for the guardrail.

**Fix.** With `StopAtTools`, it keeps only those of the named tools. With `stop_on_first_tool` or a function, it still keeps all.

**Test.** `test_a_stop_at_an_approval_keeps_a_result_that_cannot_be_the_output`.
