# 917. A suspension went with the topic's last group

**How it showed.** The author of [811](811-a-new-group-escaped-a-suspension.md) named it. An operator suspends a channel for every group, the topic's last group is removed, and another is added later.
The new group got the messages at once, unless the channel had expired meanwhile.

**Cause.** Suspensions were kept only in the groups' cursors.

**Fix.** When the last cursor goes, the record keeps its suspension of every group, and gives it to the next. A record has that field only while it has no cursors, so a `resume` of each group by name still leaves nothing behind.
The earlier objection was that such a suspension would keep a channel alive unseen, and for good. So the census counts it, `inspect` has it as `suspended_without_groups_until`, and a `resume` that names no group ends it, as does a delete.

What the record keeps depends on which groups were the last, since some may have been resumed by name. So the era before a time without groups is no longer [forgotten](602-eras-piled-up.md) in favour of that time.

**Cost.** A record has a new tag, in version 5 of the formats, and the client protocol an optional field. The console and the Python and TypeScript clients do not show that field.
Each removal of a topic's last group keeps one more era until a recount.

**Tests.** `topics::a_suspension_of_every_group_outlasts_a_time_without_groups`, with the mutant `channel-suspension-goes-with-the-last-group`, and `topics::a_suspension_without_groups_is_shown_and_ends_by_its_time_a_resume_or_a_delete`.
The simulator's model has the rule. A unit test of eras required the old end of the suspension. It now requires the same of one that went with the last group to have it, and kills the mutant `channel-forgotten-era-brings-a-suspension-back`.
