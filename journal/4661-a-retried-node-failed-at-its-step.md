# A retried node that repeated a step failed its turn

**Found by** a review. A LangGraph node with a `RetryPolicy` stored a `turn.step` and then raised. Its retry failed with "the turn has a step named 'pay' already".

**Cause.** The check for two steps of one name knew of no retry within an attempt.

**Fix.** When a node fails, the steps that were stored while it ran may be asked for again.

**Cost.** That includes the steps of nodes beside it, so a second use of one of their names goes unnoticed in that attempt.

**Test.** `test_a_retried_node_is_given_its_stored_step`.
