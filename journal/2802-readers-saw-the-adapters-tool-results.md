# Readers saw the adapters' tool results

**How it showed.** A review of the documents' caveats found it. Readers are shown no step, but both adapters repeated each tool's result in a part, which every reader gets.

**Cause.** The model's history is made of parts, so a result had to be in one.

**Fix.** A part can leave its result to a step, by `result_step`. The worker stores it with null, and puts the result back for handlers. The adapters do that unless they are given `show_results`.
They store a step of their own for it, since the tool's step has the value from before the SDK's guardrails and conversion, and AG-UI's tools have none.
Leaving the part out would have taken the results from later turns' models. Hiding it only in the libraries would have left it to any token with `read`.

**Cost.** One more step for each result. It is no longer copied into the output and the `end` record.

**Test.** `test_by_default_only_the_model_sees_a_tool_s_result`.
