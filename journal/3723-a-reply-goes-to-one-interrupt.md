# A reply goes to one interrupt

**Problem.** A resume that is cut short is made again, in a thread that may have moved on. LangGraph's adapter sends `Command(resume=value)`, which any interrupt takes.
So after a takeover a "yes" also approved the graph's next question, which nobody had seen.

I resumed the first of two interrupts with a bare value, and then repeated that in four ways, on LangGraph 1.3.7:

| The repeat | The second is in the next node | In the same node | In a subgraph |
|---|---|---|---|
| The bare value | approved | approved | approved |
| A map from the first interrupt's id | asked | approved | approved |
| A map from an id that none has | asked | approved | approved |
| `None` | asked | approved | approved |

I had expected either map to be enough. But the first bare value stays among the checkpoint's writes, and is taken again. So no repeat is safe unless the first resume was addressed too.

**In this process** every resume is now a map, of those interrupts that the stored run has asked about and that still wait. If none does, the input is `None`.
My first version still approved a node's second interrupt: a task that is cancelled keeps its reply, and LangGraph lets a task's first id stand for its next. So the run also stores how many replies the thread has taken, and if that has grown, none is given. One that had not arrived is asked for again.
The map also mends parallel interrupts, for which the adapter sends a form that LangGraph refuses.

**In another process** the graph's interrupts can't be read without running it: a run without `resume` begins a new answer if none waits. A map as the `payload` would break a subclass or a wrapper that reads it.
So a step records that the resume is being sent, and an attempt that finds that step fails the turn. A resume that raises before its first event counts as not sent, so a `Postpone` for a server that is down still works.
The price is that such a turn does not survive a takeover between a reply and the end of that run.
