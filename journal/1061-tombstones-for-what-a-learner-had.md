# An only voter sent tombstones for messages that a learner had intact

**How it showed.** A tester of [971](971-a-damaged-only-copy-was-never-copied.md) saw it in the code, and a unit test confirmed it.

**Cause.** "The only copy" meant the only voter. A learner that got its copy before the damage was not counted. A second learner then got tombstones, and the voter could be repaired from that one.

**Fix.** A damaged only voter tells a learner that needs the shard to copy it from another learner, if that one has a copy which the log continues, or has not reported yet.

**What lost.** To export nothing until the first learner votes. Since [976](976-a-damaged-voter-of-two.md) it gets its vote only together with the second.

**Cost.** The nodes' protocol has `Lead::source`. A silent learner holds up the copying until it returns, is declared dead or is removed.

**Tests.** `learner-s-intact-message-is-given-up` passes. So does `a_second_learner_copies_from_the_first_and_not_from_the_damaged_only_voter`, with the mutant `only-copy-ignores-an-intact-learner`.

## A learner that the log no longer reaches

**How it showed.** Such a learner needs a transfer, which replaced its intact messages with tombstones. Of two learners that were copying at once, the one behind also got tombstones for what the other had carried intact.

**Fix.**
- An import looks each tombstone's position up in the copy that it replaces, and stores the message if that is intact. Both copies follow from the same committed entries, since a salvage deletes every replica but its source.
- That lookup sees only a checkpoint. So a learner that knows of a damaged member takes one before it pulls.
- Only the learner that has the most may pull from a damaged only voter: the one with the longest log, or else with the furthest transfer. The other waits, and copies from that one.

**What lost.** To refuse that learner its transfer. It would never catch up, and the shard would stay on one disk.

**Cost.** No format has changed. Two learners copy such a shard one after the other. One that has an old copy and no room for a new one held up the other, and could be replaced: see journals [1112](1112-a-full-learner-was-replaced.md) and [1113](1113-a-full-learner-held-up-an-empty-one.md).

**Tests.** `lagging-learner-s-message-is-given-up` passes, and so do these:

| Test | Mutant |
|---|---|
| `a_tombstone_replaces_no_message_that_the_receiver_has_intact` | `tombstone-replaces-an-intact-message` |
| `a_learner_saves_its_own_messages_before_it_copies_a_damaged_voter` | `learner-pulls-over-unsaved-messages` |
| `a_second_learner_waits_for_one_that_has_a_copy_beyond_the_log_s_reach` | `only-copy-ignores-a-lagging-learner` |
| `of_two_half_copied_learners_only_the_one_that_is_ahead_goes_on` | `only-copy-ignores-a-half-copied-learner` |

They replace an expected failure, which demanded that the lagging learner get no transfer at all.

## Still open

Each of these takes a second fault beside the damage.

- **A dead learner is not waited for.** Its node may never return, and the whole shard would stay on the damaged disk meanwhile, for the sake of a message that the learner may not have.
  If it returns while it is still a member, it keeps its message, but the tombstones elsewhere stay. `no_tombstone_is_sent_for_a_message_that_a_dead_learner_has` is expected to fail.
- **A learner with damage of its own** exports nothing, so the other gets tombstones. When it is repaired, it keeps what it has intact.
- **An unfinished copy** is dropped if its transfer breaks off, as when either node restarts.
- **Entries that a learner has not heard to be committed** are not used. They may be other messages than those that got the positions.

`scripts/test` does not run that case. In one whole run it could not be set up, since it saw no second transfer to the learner, and so gave no verdict. Why is not known.
Run it by hand after a change to transfers: no other test checks that a learner passes its old copy to the import.
