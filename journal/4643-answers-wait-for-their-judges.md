# Answers wait for their judges

**Problem.** An answer can only grow, and all three frameworks judge a text after the model has written it.

| Option | Verdict |
|---|---|
| Stream, and take the text back with a new attempt | Only for LangGraph's `public` models, whose application has asked for their tokens. Watchers have read the text by then, and a stop before the verdict keeps it for good. |
| **Hold the text until it is accepted** | Chosen wherever a judge can be seen: an output guardrail, a validator, a hook, or a structured output. Agents without one stream as before. |

In a graph any later node may be a guardrail, so a private model's text waits until the graph waits or ends. Releasing it when anything later is shown would have kept the order, but would show a draft as soon as a public model begins to rewrite it. So the order is mended at the end, by one more attempt.

A message with calls can't wait so long, since a stop must not hide a call that runs. It waits for LangChain's `after_model` hooks. The first version released it when the next node began, and a stop could then come between the two. It is now released at the checkpoint before, which waits until the answer has it.

**Changes in place.** LangChain's guide has guardrails set `message.content`. That is in no write, and LangGraph's own checkpointers lose it. Reading the run's last values would not outlast a kill after that node. So the codec watches the messages that it has encoded or decoded, and a task's step has the old and the new form of each that has changed. That works for channels of deltas too.
