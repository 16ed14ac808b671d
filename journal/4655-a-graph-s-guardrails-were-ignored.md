# Readers got what a graph's guardrail had rewritten or refused

**Found by** an independent test. An answer that a hook had changed in place stayed as it was, and a private model's answer was shown before its hook raised.

**Cause.** The answer was made of the nodes' writes as soon as they were stored, and a change in place is in no write.

**Fix.** A private model's text waits, changes in place are stored with their task, and the answer is checked against the graph's last values ([4643](4643-answers-wait-for-their-judges.md)).

**Cost.** A private model's text comes at the graph's end. If other text was shown meanwhile, the turn takes one more attempt to put it in order.

**Test.** The programs with hooks and drafts in `test_parity_langgraph.py`.
