# A stop hid a payment from the next turn's model

**Found by** an independent test. A tool had paid when the user pressed Stop, and the next turn's model paid again.

**Cause.** The history left out every call without a result.

**Fix.** A call whose step has begun gets the result "The call was cut short, and may have had its effect." Where calls are no steps, as in LangGraph and other AG-UI agents, every open call gets it unless the turn was waiting. A graph's next nodes begin only once their calls are in the answer.

**Test.** Every stop in the three suites of parity.
