# One wrong clock refused good tokens

**How it showed.** In `one-wrong-clock-with-tokens`, one clock is two hours ahead. The shards that its node led took no send, and status said healthy.
A clock that was behind accepted expired tokens.

**Cause.** The broker, the verifier and the library that checks `nbf` each read the wall clock, even when the node had found it wrong.

**Fix.** While sound clocks outvote its own, a node judges tokens by its latest bound, which no expired token passes. The engine tells the verifier that time,
so HTTP uses it too. In every other case the wall clock still decides, because the cluster's time may be unknown, or days ahead, just when an operator must get in.

**Tests.** `tokens_expire_by_the_clusters_time_only_while_sound_clocks_outvote_the_nodes_own`, `a_token_expires_by_the_time_that_the_node_has_told`,
and `a_node_whose_clock_is_wrong_judges_tokens_by_the_clusters_time` with real processes.

**Cost.** A node that has a wrong clock and is cut off too ends tokens early, by up to a quarter of the time since the cut.
