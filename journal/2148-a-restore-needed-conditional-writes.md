# A restore needed conditional writes

**How it showed.** An independent test of the operator's tools found it, with the case `a-bucket-without-conditional-writes-restores-nothing`. Backups passed `verify`, and every restore failed at its end. The fix of 2112 had caused it.

**Cause.** A restore claimed its node with `If-None-Match`, which no other command uses.

**Fix.** Each folder writes a mark with a name of its own, and then lists the marks. It goes on only if its own is the only one, so two can't both win. That also holds on storage which ignores the condition.
Falling back to a plain write on 501 would have brought 2112 back there.

**Cost.** A restore that has lost may wait 10 s before it says so.

**Test.** `restores::without_conditional_writes_only_one_of_two_overlapping_restores_gets_the_node`.
