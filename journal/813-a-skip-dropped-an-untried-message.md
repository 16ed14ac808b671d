# 813. A skip dropped a message that nobody had tried

**How it showed.** The check of the promises noticed that a channel stays parked, with no attempts, when its holder commits the parked message. The console then offered to skip the next message.
The broker accepted that skip, so an operator who meant to give up the message that had failed lost another.

**Cause.** A parking belongs to the cursor, and a skip took the first unread message for its cause.

**Fix.** A skip is refused with `SUSPENDED_BY_OPERATOR` while the channel is parked and its first unread message has no attempts. The console says that the message was committed, and to resume.
An operator who does mean the next message can skip it after a `resume`.

| Option | Why not |
|---|---|
| End the parking with the commit | A late commit would undo a parking that nobody has decided to end. |
| Refuse the commit | A user's stop of a parked turn needs it ([755](755-a-holder-ended-a-parking.md)). |

**Test.** `skips::a_skip_does_not_drop_the_untried_message_after_a_parked_one_that_was_committed`, with the mutant `skip-drops-an-untried-message`. The simulator's model has the rule.

**Cost.** In that state, an operator needs two calls to skip the next message.
