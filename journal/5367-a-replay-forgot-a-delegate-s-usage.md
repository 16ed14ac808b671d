# 5367. A replay forgot what a tool's agents had added to the run's usage

**Found by** an independent test. After a kill, a Pydantic AI run with `request_limit=3` made a second purchase. After an approval, an OpenAI agent's hook saw 200 tokens of 300. The turn's own usage was right.

**Cause.** A stored tool does not run, and its step had nothing of the usage.

**Fix.** The step has what its call has added, and a replay adds that again. The difference between its start and its end would not do, since the tools beside it add to the same object.
OpenAI's SDK tells a task's additions apart for its spans, and that is used. In Pydantic AI an inner run that was given the outer one's `usage` reports its responses and calls.

**Left.** What a Pydantic AI tool adds to `ctx.usage` by hand is not stored.

**Tests.** The programs `delegates_that_share_the_run_s_usage` and `agents_as_tools_that_count_in_the_run_s_usage`.
