# A bare position counts as one from before any restore

**How it showed.** An independent test of restores found it (2132), with `a-library-s-bare-position-skips-messages`. `follow` and `tail` had the same fault.

**The argument of 2132** shows that no broker can serve the new reader and refuse the old. It does not show that the skip must stay, since both can be refused. Its objection was that sends and deliveries give no generation, so that the new reader would have no way on.

**Fix.** The client core, which all four libraries share, sends generation 0 with a bare position, as HTTP and the command line do. `ANY_GENERATION` is the way on for a position that the caller knows to be fresh. `next_after` brings its generation, as `next_start` does.
The broker is unchanged, because earlier libraries page with bare positions.

Trusting the positions that one client has been given lost: the server that sends the new messages is the very one that reads from a stored position with the same numbers.

**What failed.** At first a follow without a position sent `ANY_GENERATION` to the broker, which refused it. The tests of A2A showed that, and `test_a_generation_without_a_position_is_ignored` now does.
An independent test of the fix found that TypeScript's `tail` took no `generation`. `generations.test.ts` has that.

**Cost.** In a channel that has outlived a restore, a program that reads from a new bare position gets `NOT_HELD` until it names a generation.
The case `an-old-page-refuses-a-read-of-a-new-message` was such a program, and now names one.

**Limit.** `expected_last` still takes a bare position as it is, and so do the adapters for the positions in their own records.

**Tests.** The case, and `restores::a_read_from_a_lost_position_is_refused_and_one_from_a_kept_or_new_position_is_not`.
