# AG-UI's route went round authorize

**How it showed.** A review of the documents' caveats found it. Beside a router that refused a user, `ag_ui.respond` stored that user's message, took an approval, and streamed for as long as the turn ran.

**Cause.** The check was the router's own, and `respond` had neither it nor the request.

**Fix.** A router's `Turns` carries its rules. `respond` gives a response that applies them when it is sent, which is when it first has the request. A required argument would have failed every existing route.
A run is checked again every 20 s and at each snapshot, and does not pass to a later turn with the same id. It cannot be ended after 50 s as [other streams](2418-a-stream-outlasted-its-authorization.md) are, since AG-UI's clients do not reconnect. So it outlasts a logout that only middleware knows of, until its one turn ends.

An independent test then found that `request.state.turns` gave the rules of the first of two routers on one topic. It now raises if their rules differ.

**Test.** `test_the_route_does_not_guess_whose_rules_apply`, `test_a_router_s_rules_cover_the_route` and `test_a_run_outlasts_neither_its_access_nor_its_conversation`.
