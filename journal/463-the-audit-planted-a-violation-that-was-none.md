# The audit planted a violation that was none

**How it showed.** `audit/run --short --nodes 3` failed on a busy machine with every promise held, because it had not caught its own plant `lose_loan`.

**Cause.** The plant ends a loan just after its answer, and expects the rule "a loan is not lost without a cause" to object. That loan's answer had taken 370 ms,
and two newer attaches had begun meanwhile. So the loss had a cause, and the rule was right.

**Fix.** The plant passes over such a loan. The rule is unchanged, and the plant must still find a place and be caught.

**Test.** The record of the failed run, judged again, has the plant caught.

**Cost.** None.
