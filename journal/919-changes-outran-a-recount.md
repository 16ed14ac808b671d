# 919. Changes outran a recount, and eras piled up

**How it showed.** The author of [602](602-eras-piled-up.md) named it. In a very large topic, or on nearly full disks, a recount takes long. Each longer `idle` or new group meanwhile left an era on every replica, and many eras slow the recount further.

**Cause.** Nothing tied the pace of changes to that of the recounts which let their eras be forgotten.

**Fix.** A node's beats name the topics that have over 128 eras and an unfinished recount in a shard that it leads. The control group's leader then refuses a longer `idle` or a new group in those topics with `OVERLOADED`.
It does so before the log, so replicas cannot differ. Other changes pile up no eras, and go on, since a shorter `idle` or `history` or the removal of a group may be what makes room for the recount.

A refusal failed in 602 because eras were never forgotten then, so it was for good. This one ends with the recount, and `group-churn` never meets it.

**Cost.** A beat has one more field. A deployment that changes a topic over a hundred times within two recounts must try again later. The bound is passed by the changes that come within two ticks and a beat.

**Tests.** They are in `index_room`. Hung reads hold the recount up, because a lack of room refuses a flood by itself, with the same code.
`a_flood_of_changes_during_a_long_recount_leaves_few_eras` has the mutant `channel-eras-pile-up-during-a-recount`, and its twin for another node's shard has `channel-excess-eras-missing-from-beats`.
`changes_that_make_room_are_taken_with_too_many_eras_on_nearly_full_disks` has `channel-excess-eras-refuse-every-change`.
`a_topic_with_too_many_eras_takes_other_changes_and_takes_all_once_it_is_recounted` shows that the refusal ends.
