# An old offer displaced a holder

**How it showed.** A tester of the broker's core found it. A holder was away for 4 s, and its channel was offered to a frozen worker. Ten seconds after its return it reconnected once more,
and the worker woke just then. The holder got `DISPLACED` after an absence of 0.2 s.

**Cause.** The 3 s were checked when an offer was made. A borrow was refused only if the hold was there at that instant, or deferred. A holder keeps its fencing token when it comes back, so the old offer still fitted.
A new leader admitted an earlier leader's offer in the same way.

**Fix.** The rule of [960](960-a-stalled-log-counted-as-absence.md) is applied when the borrow is admitted. A borrow over a token that none of this leader's pools knows is refused.

**Cost.** Such a borrow waits for the leader's own offer.

**Tests.** `old-offer-displaces-a-holder` passes. `an_old_offer_does_not_displace_a_holder_that_has_been_back_and_is_away_again` has the mutant `pool-old-offer-displaces-a-holder`.
