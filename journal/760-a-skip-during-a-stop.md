# A turn that was skipped during its stop did not stay failed

**How it showed.** An operator skipped a queued turn between a stop's inspect and its append. A reader showed the turn as `failed`, and then as `stopped`.
The author of [the fix in 654](654-a-skipped-turn-changed-its-end.md) found it by reading. The search for siblings found that a worker's `start` could follow a skip in the same way,
which made a failed turn `running`.

**Cause.** A skip changes a turn's status without a record. An append could require the channel's last position, which a skip does not change, and no hold fences an operator.

**Fix.** An append has the optional condition `expected_unread`. A stop, an interrupting message and a `start` use it for the oldest unfinished turn if that is queued, together with
`expected_last`. A refused stop reads on, records the skipped turn's end, and tries again. A refused worker gives up, since the skip has ended its loan.

| Option | Why not |
|---|---|
| The stopper holds a lease, and readers infer nothing meanwhile | A lease can lapse while the append is on its way, and every stop would displace a worker. |
| A first record that tells readers to infer nothing | If the stopper then dies, a turn that was shown as `failed` is `queued` again. |

**Tests.** `test_a_turn_that_is_skipped_during_its_stop_has_one_final_status` and `test_a_turn_that_is_skipped_just_before_its_start_stays_failed`, and their twins in `turns.test.ts`.
`an_append_can_require_that_a_message_has_not_been_skipped` has the mutant `append-ignores-a-skip`.

**Cost.** One optional field in the client protocol, and one flag in the log's append. A stop is tried again whenever another record gets in first, as a send is, unless it names a turn that has started.
A token that may only send can find out from the condition how far a group has read.

**What this left.** A stop still changed a skipped turn's status if its token could not read, or if it had lost three races and so had no conditions. Two tries to keep one made stops end too few turns
([entry 835](835-a-distant-stop-ends-no-turn.md)). [Entry 931](931-writers-that-lose-races.md) fixes both, by making such a stop tentative. Its tests are `test_a_skipped_turn_stays_failed_after_a_stop_that_cannot_read`,
and "a stop gets in although records keep coming" in both languages.
