# Loans that were borrowed ahead starved their channels

**Found by** the author of [967](967-untaken-loans-lost-their-turn.md). [1140](1140-untaken-loans-were-recalled.md) has `untaken-loans-overrun`, and a fix that was undone.

**Cause.** A member filled its room whether or not its application could keep up. The loan that waited overran, and the same channel could be that one in every round.

**Fix.** After such an overrun, a member borrows only as many loans as its application holds or asks for. That is a member whose room equals its handlers, which is known to be fair, so no loan is given back and no shard loses its turn.
It borrows ahead again after 256 loans.

**Test.** `pools::after_a_loan_has_overrun_untaken_a_member_borrows_only_what_its_application_asks_for`.

**Cost.** Each of those 256 loans takes a round trip more. A dead worker's untaken loans still go to the back once.
