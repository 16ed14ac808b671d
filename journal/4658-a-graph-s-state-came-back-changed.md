# A graph's next turn began with changed messages and values

**Found by** an independent test. A tool that had run also had the result "not run", a summary of two messages turned round, `True` came back as 1, objects in a deque as dicts, and private attributes as their defaults.

**Cause.** A call counted as unanswered at the next other message. Each message before a trimmed one was put first. Changes were found with `!=`. Only a value's outer type was checked.

**Fix.** A call is mended only if no result follows. Such messages keep their order. Packed bytes are compared. Deques are walked, all attributes are stored, and any other value must come back equal.

**Test.** The first four tests in `test_langgraph_run_state.py`.
