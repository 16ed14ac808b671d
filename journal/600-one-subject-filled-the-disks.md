# 600. One subject filled the disks for everybody

**How it showed.** A token for one stream wrote without end in a topic that had no limits. Every other user then got `DISK_FULL`, and no log named the writer (`unlimited-topic-fills-disks`).

**Cause.** The only bound was the disk itself, and that is the same for all.

**Fix.** Each node counts what every subject has lately stored through its leaders. A subject may have eight times the room that is left, so the one that has stored most stops first,
and the others' shares stay as they were then. Beats carry each disk's share, and a shard goes by the second largest, since it needs room on two. The HTTP server names its caller in the new
field `on_behalf_of`. [The security guide](../docs/operate/overload.md#shares-of-the-disks) has the rules.

| What else was considered | Why not |
|---|---|
| A default limit for each channel | A token for a prefix makes more channels, and honest streams would be cut on empty disks. |
| A fixed amount for modest subjects, as for memory | All agent servers may share one subject, which would then be refused along with any attacker. |
| Storing the subject with each message | It would be exact, but that is a quota system, and a new format. |

Attaches, leases and closes can fill the disks too, with records alone. The leader does not know whether they will make one, and the first version refused a lease of any channel that was not in
memory, which could have kept a subject from consuming. Beyond its share, such a call is now logged between two `DiskFull` commands, so that the rule for full disks judges it.

The case now stops at 465 MiB, and no call of a bystander fails. Nine writers that spread over new channels, with all three nodes restarted in turn, got the disks from 633 to 680 MiB of 900.

**Tests.** `shares::the_subject_that_fills_the_disk_is_refused_while_others_still_have_room` and `shares::records_without_messages_have_a_share_too` among the hostile tests, and
`bounds::what_is_posted_counts_for_its_tokens_subject_and_the_log_names_the_one_that_is_refused`. Their mutants are `bounds-one-subject-fills-the-disks`, `bounds-leases-have-no-share` and `bounds-posts-count-for-nobody`.

`records-grow-when-full` and its short form filled the disks with the attacker's token, which no longer gets that far. They now use an operator's, as the other cases on full disks do.

**Cost.** A subject that is alone is refused earlier than before, by 128 MiB or a little more and an eighth of what it stored through one node in the last hour. With tokens, a send takes three more lookups in hash tables.
The new fields of a call and a beat are safe to ignore.

**What is left.** The counts are of an hour. Whoever fills the disks over days, more slowly than the busiest honest subject writes, is refused after that one. Subjects that store little still go on.
[660](660-the-share-refused-a-steady-load.md), [661](661-status-hid-the-share.md), [662](662-reasons-filled-the-disks.md) and [665](665-a-delete-gave-no-share-back.md) mend four faults of this fix.
