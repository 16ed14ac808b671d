# A LangGraph key that had a node's name was lost at every turn

**Found by** an independent test. Turns answered "tea", "rice" where LangGraph answers "tea", "tea rice".

**Cause.** The first checkpoint came from a helper that writes version 2, and LangGraph's migration drops such keys.

**Fix.** It comes from the helper that LangGraph's own loop uses.

**Test.** `state_with_the_names_of_nodes` in `test_parity_langgraph.py`.
