# 4625. A full feed passed a removal's trial

**Found by** an independent test. With the feed at a limit, a trim took its turns and a deletion left its conversation closed, and neither had an event. The trial of [4600](4600-a-removal-has-one-point-of-no-return.md) had caused that.

**Cause.** The log judges an append's condition before any limit, so the trial, which fails its own condition, met none.

**Fix.** The leader judges a trial against the topic's limits, so no entry changes its effect. A trial can't show room for several events, nor a quota on the feed. So a remover whose events are refused after it puts them into an outbox, as a worker does. One that may not write there gets an unknown outcome, and a server finishes. The trial now has the size of the removal's own event.

A trial that is really stored would have shown more, but consumers of `38686322` would be given it.

**Test.** `test_a_feed_at_a_limit_refuses_a_removal_before_it_begins`, and `test_an_event_that_is_refused_after_the_trial_waits_in_an_outbox`.
