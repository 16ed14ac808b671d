# An output that a guardrail had redacted was stored whole

**Found by** an independent test. An OpenAI output guardrail set `output.card` in place. The SDK's final output lacked the number, and the turn's answer had it.

**Cause.** The answer was the model's text.

**Fix.** A verdict stores its changes to the output, and a changed output is the answer.

**Cost.** Such an answer lacks its response's reasoning.

**Test.** The program `an_output_that_its_guardrail_redacts_in_place`.
