# 811. A new group escaped a suspension

**How it showed.** A tester of the operator's tools found it, in `new-group-escapes-suspension`. After `channel suspend chat --for forever`, a group that was added later got the channel's messages at once.
Replacing the only group ended the suspension, and the channel expired.

**Cause.** A suspension is kept in each group's cursor, and a new cursor had none. The record did not say that the operator had named no group.

**Fix.** A cursor now says so, and a new group takes that suspension over from any cursor that still has it. An operator's later call for one group replaces it for that group alone.

Every replica must come to the same record, whichever eras it has forgotten ([602](602-eras-piled-up.md)). So a record that a recount has passed over hands on no suspension.
A shard that has never had a channel used to forget each era at once. It now awaits a recount if it has suspended or leased names.

| Option | Why not |
|---|---|
| Inherit any suspension that all groups have | A suspension of a topic's only group by name would stop a new group too. |
| Keep the suspension beside the cursors | After a `resume` of each group by name, something that `inspect` does not show would keep the channel alive and stop later groups. |

**Tests.** `topics::a_suspension_of_every_group_holds_for_later_groups_and_one_of_a_named_group_does_not`, with the mutants `channel-new-group-escapes-a-suspension` and `channel-suspended-name-loses-its-eras`.
The simulator's model has the rule, and the property tests of eras now draw such suspensions.

**Cost.** A record has two new tags, and is no longer.

**What was left.** Removing the last group still ended a suspension, until [917](917-a-suspension-went-with-the-last-group.md).
