# An approval went to the wrong AG-UI agent

**How it showed.** An independent test of turns and adapters found it. Of two runs in one handler, the first was resumed with the second's reply (`an-approval-goes-to-the-wrong-ag-ui-agent`).

**Cause.** Each call of `ag_ui.run` numbered its steps from 1.

**Fix.** Each call but the first has a prefix, from its number and the steps that it is inside of. The first keeps its names, so stored turns go on.

**Test.** `test_a_reply_goes_to_the_one_of_two_agents_that_has_asked`.
