# 1025. Ending a parking made a stopped turn pass for skipped

**How it showed.** A tester of the clients found it by reading. A conversation was parked at a turn that had not started, and a tentative stop ended that turn. If a server ended the parking before anybody had settled the stop,
the turn showed as `failed`, and not as `stopped`. Both languages did this.

**Cause.** A parking ends by a commit of the parked message. Since [entry 931](931-writers-that-lose-races.md), to commit an unsettled turn's message passes for an operator's skip. Workers settle before they commit.
So did a stop, but only before its inspect, and it ignored a failure to.

**Fix.** Under its lease, the server settles the parked turn before it decides to commit. If that fails, the parking stays and the call ends as unknown, as after any other failure there.

**Test.** `test_a_parked_turn_whose_stop_is_unsettled_does_not_pass_for_skipped`, and its twin in TypeScript.

**Cost.** One more append in that case.
