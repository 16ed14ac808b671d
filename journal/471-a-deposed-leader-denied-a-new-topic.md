# A deposed leader denied a topic whose creation had been answered

**How it showed.** In a script, a leader is replaced while it and one client know nothing of that. Another client creates a topic, which is ok. The first
client's send to that topic was then refused with `UNKNOWN_TOPIC`.

**Cause.** A change of topics waits until no earlier leader has a lease (journal 310). But a leader refused such calls at once, with or without its lease.

**Fix.** Without its lease, a leader tells `UNKNOWN_TOPIC`, `UNKNOWN_GROUP` and `MESSAGE_TOO_LARGE` only after a new entry has been committed, as it does for an
`inspect`. A deposed leader never gets that far, and the client takes the call to its successor.

**Test.** `topics::a_deposed_leader_does_not_deny_a_topic_whose_creation_has_been_answered`, with the mutant `topic-denied-by-a-deposed-leader`.

**Cost.** Such a refusal can take an entry and a round trip. A leader that has lost its majority no longer gives it, so the call ends as unknown.
