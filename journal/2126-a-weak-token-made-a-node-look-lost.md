# A salvage took a weak token for a lost node

**How it showed.** An independent test found it, with the case `salvage-takes-a-weak-token-for-a-lost-node`. The command advised giving up a healthy node.

**Cause.** Every failure of a probe counted as silence.

**Fix.** A refusal of the caller ends the command.

**Cost.** None.

**Test.** `archives::a_salvage_does_not_take_a_node_that_refuses_its_token_for_a_lost_one`.
