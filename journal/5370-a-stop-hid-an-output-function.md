# 5370. A stop hid a Pydantic AI output function's call

**Found by** an independent test. An output function paid, and the user stopped the turn while it waited for the receipt. Nothing showed that, and the next turn's model paid again.

**Cause.** An output tool's call is held back until its output is accepted, and its function was no step.

**Fix.** It is a step like a tool's, so the turn lists it and a replay does not call it again. Before it runs, its call goes into a private part, which counts for later prompts only if the turn ends without showing that call.
Showing the call at once would give readers arguments that the function or a validator may yet reject or redact.

With a validator or a hook, the call is kept without its arguments. An independent test had shown that one which raises let the refused reply into the next prompt.
A run inside the function is now named for that step. One that has steps under its former name keeps it, since an independent test showed that an upgrade repeated its tools.

**Left.** A call that is rejected is taken back, even if the function has had an effect before its validator objected. Its step is still listed. A function of the model's text has no call, and is no step.

**Tests.** `test_the_next_model_hears_of_an_output_function_that_was_cut_short` and `test_an_output_function_that_has_ended_is_not_called_again`.
