# A stop hid a parallel call that had finished

**Found by** an independent test of the libraries and adapters.

**How it showed.** A model called a payment and a slow search together. The user interrupted the turn after the payment, and the next turn's model was told of none.

**Cause.** The OpenAI Agents SDK streams a response's results only once all its calls have ended, and a history leaves out a call without a result.

**Fix.** A hook puts each result into the SDK's stream when its tool ends, and the SDK's own copy is dropped. The result in the tool's step would not do, since it has not passed the tool's guardrails.

**Cost.** Results come in the order in which their tools end. The hook uses two private attributes of the SDK, whose minor version is pinned. An AG-UI agent decides itself when it sends a result.

**Test.** `test_a_stop_leaves_a_finished_parallel_call_in_the_history`.
