# 5366. A LangChain tool's direct result was no answer

**Found by** an independent test. An agent whose tool has `return_direct` completed its turn with no text.

**Cause.** Every tool's message was a concealed result.

**Fix.** If the graph ends at results of tools that have that flag, each follows as text with `from_tool`, as an OpenAI agent's does. The flag is read from the graph's nodes, so a replay finds it too.
A graph may end at any other result, such as a structured response's, and that stays concealed. So does an error.
So does the result of a tool whose name another tool without the flag has. An independent test had shown such a result to readers, and had failed turns beside a `RemoteGraph`, which has no nodes.

**Tests.** The two programs whose tool's result is the answer in `test_parity_langgraph.py`, and `test_a_graph_that_ends_at_any_other_result_does_not_show_it`.
