# `keep` never freed a full conversation

**Found by** an independent test of the libraries and adapters.

**How it showed.** A conversation reached `max_bytes`, and refused every message although all its turns were older than `keep`.

**Cause.** A server trims after an answer, and a full conversation gets none.

**Fix.** A `send` that finds no room applies the `keep` of its own client's server, and checks again. That covers `router` and `runnel turns serve`.

**Still open** is a sender that serves no turns, which knows of no `keep`. It could append a `wake` for a server to trim, but that message would still be refused, and each refusal would store a record and put off the conversation's expiry.
Storing `keep` with the topic would fix it, for senders that have `admin`. A quota of stored bytes can lock a conversation in the same way, which was not tried.

**Test.** `test_keep_makes_room_in_a_full_conversation`, whose case `other` is expected to fail.
