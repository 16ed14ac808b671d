# An inner agent's large result failed its run

**Found by** an independent test. An OpenAI agent that was a tool failed if one of its own tools gave an image of 1.5 MB.

**Cause.** Inner calls had become steps, and a step may have about 1 MiB.

**Fix.** An inner result, or an inner response without calls, of over 768 KiB is not stored.

**Cost.** It is made again if the tool around it was cut short. A call keeps its key.

**Test.** `test_an_inner_result_or_response_may_be_larger_than_a_step`.
