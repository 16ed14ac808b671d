# A deposed leader refused a ttl by the old `idle`

**How it showed.** In a script like that of [471](471-a-deposed-leader-denied-a-new-topic.md), a topic's `idle` was made longer, which was ok. A stream with a ttl between the two values then got `BAD_REQUEST`.

**Cause.** That fix knew the refusals that rest on topics by their codes, and this one has a general code.

**Fix.** Without its lease, a leader holds back an append's `BAD_REQUEST` too, until a new entry has been committed.

**Test.** `topics::a_deposed_leader_does_not_refuse_a_ttl_that_a_longer_idle_allows`, with the mutant `topic-idle-denied-by-a-deposed-leader`.

**Cost.** Such a refusal can take an entry and a round trip.
