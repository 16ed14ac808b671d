# Turns deadlocked at a limit on what is unread

**How it showed.** Once a conversation or the whole topic had reached a limit on what is unread, none of its accepted messages was ever answered (`turns-with-unread-limit`).

**Cause.** A worker appends `start` and `end` before it commits the message, and the limit refused those appends too.

**Fix.** The limits on what is unread do not refuse an append by the producer named `loan`, if its epoch is the token of a loan of that channel which the same
session holds. The workers of turns now use that name. Only a client that may consume can have a loan, and it could make room by committing anyway.
`Turns.open` refuses such a limit on the output topic. This exception had no bound at first, and [now has one](460-a-borrower-passed-every-limit.md).

A fix in the clients alone would have to commit first. But a conversation whose only message is committed is never lent again, so a worker's death
would lose the turn, and a full topic can consist of only such conversations.

**Tests.** `appends::only_a_loan_s_own_producer_passes_the_limits_on_what_is_unread`, with the mutant `borrower-refused-at-unread-limit`,
and "Accepted messages are answered at a limit on what is unread" in `test_turns.py` and `turns.test.ts`.

**Cost.** Workers' records can take a channel past its limit, by two records for each attempt. No encoding has changed, but replicas of an earlier version
would refuse such an append, so the two cannot share a cluster. Workers of an earlier version use another producer, so stop them before starting new ones.
