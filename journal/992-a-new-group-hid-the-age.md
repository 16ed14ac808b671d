# 992. A new group hid the age of the oldest unread message

**How it showed.** A tester of the operator's tools added a group to a topic with a message of 20 s. `oldest_unread_age_seconds` and `unread_since` then gave the age of the next send (`new-group-hides-the-age`). Both promise an upper bound.

**Cause.** A record's backlog forgets what every group has committed. A new group starts at the oldest message that is held, and nothing put those messages back.

**Fix.** When a new group makes messages unread again, the backlog gets an empty first part with a time before which none of them was sent. That is the time of the last message that has left the history.
Until one has, the record keeps its first message's time in that place.

The start of the first stamp's period would be a closer bound after a long silence. But it depends on the `history` of an era that may be forgotten, so replicas could come to differ.

**Cost.** The disk format has changed: a record grows by one to five bytes until its first message leaves the history. The age can be too high by the silence before the oldest message that is held, and stays so until the new group has caught up with the others.
`unread_bytes` and `max_unread_bytes` still leave those messages out.

**Test.** `the_age_of_what_is_unread_takes_in_the_messages_that_a_new_group_has_yet_to_read`, with the mutant `channel-new-group-hides-the-age`.
