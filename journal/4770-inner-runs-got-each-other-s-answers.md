# An inner run got another run's stored answer

**Found by** an independent test. A tool asked an agent to "Summarize the account" for two accounts. After a kill the two began in the other order, and each got the other's summary. OpenAI's and Pydantic AI's adapters both did that.

**Cause.** An inner run was named by its input and a count.

**Fix.** Its name also has its fixed instructions, the data in a context of its own, and in Pydantic AI its history.

**Cost.** A run whose instructions or own context have the time of day starts afresh after a kill, and its calls get new keys. Runs that differ only in what a function of theirs has captured, or in their models, are still told apart by their order.

**Test.** `test_a_run_does_not_get_the_stored_answer_of_another`.
