# `cluster wait` misjudged a token

**How it showed.** It failed at once if one member refused a token that the others accepted. And since [clients doubt a refusal](367-one-node-shut-a-client-out.md),
a bad token beside a frozen node made it wait out its timeout, and say that no node served.

**Cause.** It took any member's refusal as final. Its client has 3 s, which is no longer than a client doubts a refusal while another node is silent.

**Fix.** It follows the rule of `cluster status`: a refusal is final if no node accepts the token. Otherwise it waits, and names the node that refuses.

**Test.** `tokens::cluster_wait_gives_up_on_a_token_only_if_no_node_accepts_it`, with the mutants `wait-believes-one-refusal` and `wait-misses-refusal-beside-frozen-node`.

**Cost.** While no node serves, each look asks the given servers once more, which takes up to 3 s.
