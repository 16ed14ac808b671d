# One program, run twice

**Problem.** Independent tests found 27 faults of the Python adapters by running a program with its framework alone and through turns. The project's own tests each asserted what their author expected, so a fix of one case left its siblings.

**Choice.** `clients/python/adapter-tests/parity.py` runs a program alone, and through turns on a real cluster: plainly, and with a kill and a stop at each request to the model and at each effect. Approvals are part of a program. A follow-up turn shows the history. It compares the prompts, the effects and their keys, the last output, the state and the usage, and looks for a secret in all that a watcher got. A framework's file only says how to run a program both ways.

| Option | Verdict |
|---|---|
| Servers as processes, and SIGKILL | Not built. Importing a framework takes seconds, and there are about 400 cuts. The cases in `tests/reproductions` kill processes. |
| **Cancel the server's task while the model or the tool hangs** | Chosen. A cut is at a known point, so nothing is timed. A program's cuts run side by side, and it takes about 2 s. |
| A cut at each record that is stored | Not built. The points between records differ from the chosen ones only in work without an effect. |

The stand-in gives each call a new id, as providers do. With fixed ids, a lost response looks harmless.

**What it found** in the fixes themselves: Chat Completions' text and calls came back as two messages, a Pydantic AI tool that asked for a retry ran twice, a stop could fall between a graph's call and its reasoning, and an inner run's approval was not asked again.

**Where the two differ on purpose.** Pydantic AI's and LangGraph's own histories keep an answer that was rejected or changed in place, and a turn's history must not. Such programs compare only the first turn's prompts.
