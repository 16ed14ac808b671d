# Inner and unfinished runs were not billed

**Found by** an independent test. A turn had 200 of 300 tokens with an agent as a tool, and 0 of 300 after a stop of a Pydantic AI run.

**Cause.** Only the outer OpenAI model was counted, and AG-UI reports usage at a run's end.

**Fix.** Each response is billed as it ends, in inner runs too, and also one that ends at its limit.

**Test.** Every run of the suites of parity compares the usage. `test_a_response_that_ends_at_its_limit_is_billed`.
