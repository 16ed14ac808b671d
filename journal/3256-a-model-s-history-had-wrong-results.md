# A model's history had wrong results

**Found by** an independent test of the libraries and adapters.

| How it showed | Cause | Fix |
|---|---|---|
| After a stop, a refund that never ran had the result of a look-up. | The model had given both one id, and a call counted as answered if any result had its id. | Calls are paired with the results that follow them, and the rest are left out. |
| A later turn's call replaced an earlier turn's. | The OpenAI Agents SDK keeps one call for each id. | `input_of` gives each earlier call an id from its turn and place. |
| A tool's image was 600,000 characters of text in each later turn. | Every result was made text. | A list of the framework's own content stays one, in both adapters. |

Renaming only the ids that occur twice would miss the calls that the model has yet to make. AG-UI's ids stay, since an agent may know them from its own checkpoints.

An independent test of that fix found that an image which the model had refused then failed every later turn. So only a completed turn's content stays, and none with a link or a file's id, which may expire (`test_an_image_that_a_model_may_refuse_becomes_text`).

**Cost.** A provider's cache of prompts misses an answer's calls once, in the next turn.

**Tests.** `test_the_history_gives_no_unanswered_call_a_namesake_s_result`, `test_a_later_turn_has_each_image_of_calls_with_one_id` and `test_a_tool_s_image_stays_one_in_the_history`.
`test_the_history_has_no_call_without_a_result` now requires that a call and its result have one id, and not which.
