# An outage dropped a parallel tool's result

**How it showed.** An independent test of adapters found it. After an outage of 55 s, the Claude store loaded a session without the first of two parallel results (`an-outage-drops-a-parallel-tool-s-result`).

**Cause.** A kept batch went only ahead of its descendants, and such a result has none.

**Fix.** A kept batch that begins with a result goes ahead of the transcript's next messages. After a rewind it is only a dead branch, since the SDK reads back from the last message.

**Test.** `test_a_given_up_result_of_a_parallel_call_goes_ahead_of_the_next_batch`.
