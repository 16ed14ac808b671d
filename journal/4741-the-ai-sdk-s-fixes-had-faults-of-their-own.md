# 4741. The AI SDK's fixes had faults of their own

**Found by** an independent test of 4730 to 4740, within a quarter of an hour. Each has its case, and a test in `ai-sdk*.test.ts`.

| Case | Cause | Fix |
|---|---|---|
| `a-full-stop-drops-the-next-response-s-reasoning` | The break between two texts passed for the end of a response, but comes after the next one's reasoning. Every text of the comparison had ended with a space. | It ends only a response that has text. |
| `a-provider-s-call-that-has-run-is-shown-as-not-made` | "No step was begun" was taken for "not made", but a provider needs no step. | Such a call may have run unless it awaits approval, and later prompts get a note. |
| `a-handler-s-own-cut-call-is-shown-as-not-made` | The same, for parts that name no step. | Only a call that names its step is said not to have been made. |
| `a-kill-fails-a-smoothed-turn-whose-tool-gives-an-object` | After a kill, transforms and `toModelOutput` got JSON in place of an instance. A mask that tests `instanceof` would have let it pass. | An effect without an exact form stands in for its tool only once the outcome is stored. Until then the call counts as cut short, and is made again with its key. |
| `an-approval-changes-the-class-of-a-tool-s-error` | `stopWhen` judged a copy of the error, and ended the run before the approved call. | No condition ends a run before its stored responses. Once a value has no exact form, each verdict is a step. |
| `a-cut-output-that-fits-no-schema-completes-its-turn` | `output` was checked only after "stop". | It is checked after every reason but "tool-calls". |
| `a-change-of-provider-fails-every-later-turn` | The plainer history kept the first provider's ids. | It has plain ones. |
| `regenerate-sends-a-failed-message-that-was-typed-anew` | A failed message was placed by the next one, which can leave the branch. | It is placed after the turn that was latest when it failed, and that is stored. |
| `an-edit-that-is-sent-again-stops-no-turn` | A repeat was not seen to be an edit. | It stops what is not on its parent's branch. |
| `a-reload-sends-a-stopped-message-without-its-stop` | `Conversation` dropped a stop whose turn the first snapshot lacked. | The stop follows its message. |
| `a-reload-queues-a-message-behind-the-approval-that-it-ends` | The stop was made only by the call that the reload had ended. | The new page makes it when that message arrives. |

**Cost.** With a transform, a tool that gives an instance or throws is made again if its server dies before the result has passed the transforms. Keeping its rendering in the effect would have avoided that, but would pass an unmasked result whenever a transform did not recognise the copy.

**Left.** No class can be restored in another process, so `prepareStep`, transforms and callbacks get the copy in later attempts. It is a known issue.
