# 5376. A takeover reset a LangChain agent's run_limit

**Found by** an independent test. With `ToolCallLimitMiddleware(run_limit=1)`, a kill let a second refund through.

**Cause.** The count is an `UntrackedValue`, which LangGraph keeps from every checkpointer, and a new attempt is a new call of the graph. LangGraph alone resets it when its caller resumes, but here nobody has chosen to.

**Fix.** A task's untracked writes are stored with its others if they are integers, or dicts of them. An attempt that goes on gives them back. An interrupt resets them, as it does alone.
Storing every untracked value would store what an application has marked as not to be stored.

**Left.** A subgraph with `checkpointer=True`, or one that is called in a thread, still begins anew. So does `recursion_limit`: a lower one for the rest of the run would be inherited by every subgraph.

**Tests.** The three programs with limits in `test_parity_langgraph.py`.

**Afterwards.** An independent test showed an old count coming back after another value had replaced it. Such a write is now stored as a removal.
