# The tutorial's check failed innocent turns

**How it showed.** An independent test of turns and adapters found it. Up to 3 of 20 innocent turns reached three failures (`the-tutorial-s-check-fails-innocent-turns`).

**Cause.** Isolation gives way to overdue channels, so a third attempt can share a poison message's server.

**Fix.** A turn with two failures records whether another such turn shares its process, before either handler can kill it. `turn.failures` counts a later death only if none did. The cost is that a poison message with such company is parked after four deaths, and not failed after three.
Strict isolation would have brought back [561](561-isolated-turns-stood-still.md). Blaming the turn that began last is wrong for a message that kills slowly.

**Test.** `test_a_third_failure_counts_for_a_handler_only_if_no_other_turn_ran_beside_it`.

That left `an-earlier-death-lets-a-poison-message-fail-others`, which [2328](2328-an-earlier-death-let-a-poison-message-fail-others.md) fixes.
