# The guide's tool skipped an approved call

**Found by** an independent test of the libraries and adapters.

**How it showed.** A model gave two cancellations one id. The second was approved, never ran, and got the first one's result.

**Cause.** The guide named the tool's step for that id alone. A stored AG-UI run does not run its tools again, so the check for a name that is used twice did not see the first use.

**Fix.** The guide's step and key are named for the order too. Marking a stored run's steps as begun would have refused an agent that loads the same step in each of its runs.

**Test.** `test_the_documented_agent_runs_two_calls_with_one_id`.
