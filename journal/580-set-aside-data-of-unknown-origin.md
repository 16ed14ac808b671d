# Set-aside data of unknown origin was deleted

**How it showed.** By reading ([530](530-sixth-review-of-changed-tests.md)): a place in `set-aside/` with no note and no intact identity was deleted as soon as the node was whole.
There was a second way. A node whose identity is damaged asks other nodes for its cluster, and wrote their answer into the note. So another cluster's folder passed for this one's.

**Cause.** A place was deleted unless it was proved to be foreign.

**Fix.** It is now kept unless it is proved to be the cluster's own, by its note or its identity. After damage to the identity, the note is written only if the newest
segments contain the cluster's random id, which every checkpoint logs. A place that takes only the checkpoints gets a link to the identity first, and a deletion removes the proof last.
So a crash leaves nothing behind for ever, except just before the note of a damaged identity.

**Tests.** `folder::what_was_set_aside_without_a_note_or_an_intact_identity_is_never_discarded` and `damage::another_clusters_folder_with_a_damaged_identity_is_set_aside_and_kept`.
`setting_aside_leaves_a_blank_folder_even_if_it_was_cut_short` required the deletion of a place without any proof, and now writes its note.

**Cost.** If both the identity and the recent log are lost, an operator must delete the old data, and a rebuild that needs its room waits for that.
