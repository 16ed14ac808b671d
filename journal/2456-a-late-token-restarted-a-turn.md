# A late token restarted a turn

**How it showed.** An independent test of turns found it. A token that came 2 s late repeated a tool, and ended `serve` (`an-expired-token-restarts-a-turn`).

**Cause.** The client gave its loans and pools up after 1.5 s, although a leader keeps the loans for 3 s. It could also take 1 s to ask for the token, and 1 s more to dial.

**Fix.** While it has a provider and loans that are kept alive, it waits 5 s, asks every 250 ms, and dials as soon as the token has changed. Such a member stays in its pool however long the token is expired.
After 3 s another server takes over, as it must, since a server without a token may never return.

**Cost.** That client's other calls learn of a bad token after 5 s instead of 1.5 s.

**Test.** `pools::a_late_token_costs_a_server_no_loan_that_its_leader_has_kept_and_never_its_membership`.
