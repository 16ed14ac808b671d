# A step's end overtook its usage

**How it showed.** A run of the same checks against all three servers of turns found it. Under `runnel turns serve`, a handler wrote 20,000 lines and its usage, and ended its step. The server was then killed, and the turn's `usage` was empty.

**Cause.** The response and the step's end come over two connections, so [2404](2404-a-stored-step-lost-its-usage.md) did not cover this server.

**Fix.** The step's end has the usage, which counts once however often it is repeated. Waiting for the response to fall silent would only have made the race rarer.

**Test.** `test_a_step_s_usage_is_stored_with_it_and_only_once`.
