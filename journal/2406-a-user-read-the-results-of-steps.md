# A user read the results of steps

**How it showed.** An independent test of turns and adapters found it. The `read` token that the guide advises for end users got steps' results and messages' headers with one GET (`a-user-reads-the-results-of-steps`).

**Cause.** Only the reader's library hid them.

**Fix.** In a topic that holds turns, the leader empties steps and drops headers in each read and follow by a token without `consume` on the channel. Positions stay, so earlier libraries read the same turns, and stored conversations are covered. A node's HTTP server marks such a caller's reads with `on_behalf_of`, which also keeps its live readers out of consumers' shared follows.
Changing only the guide would have left issued tokens as they were. Refusing them would have broken `Turns.read`. A channel for steps would have needed its own fencing, trimming and erasure, and covered no stored conversation.
The first try marked the read with a default `Payer`, which encodes to no bytes. The test caught that.

**Test.** `test_only_a_token_with_consume_reads_steps_and_headers`.
