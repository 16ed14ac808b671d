# One node shut a client out

**How it showed.** In `one-node-refuses-tokens`, one node's clock was a day ahead. A third of all new clients gave up on a token that the other two nodes accepted.

**Cause.** A refusal was final whenever no node was connected, which is always so at the first attempt.

**Fix.** All three clients go on trying for 1.5 s after such a refusal, and for 3 s while another attempt is under way. Counting the addresses
that have refused would not do, because one address may be a load balancer's.

**Tests.** `connections::a_token_is_given_up_only_when…` in Rust, and "one refusal of the token is not final" in Python and TypeScript.

**Cost.** A bad token is reported after 1.5 s, where a fixed one was reported at once. A call with a shorter deadline ends as `UNAVAILABLE`, and its message gives the refusal.
