# A retried attach without a position ends as unknown

**The problem.** [1180](1180-a-narrower-token-reset-an-attach.md) left one case open: a retried attach or lease whose hold was over, from a client that had lost the right to
the channel, succeeded with the position 0-0. Reading `tell_outcome` showed two more ways to that answer, which need no tokens at all: the group, or the topic, is removed between the call and its answer.

**Options.**

| Option | Why not |
|---|---|
| Refuse | The call took effect, and may have displaced a holder. |
| Store the position with each attach's outcome | It makes every session larger, for an answer that is of no use: the hold is over. |
| Give no answer, so that the deadline ends the call as unknown | It takes 10 s and hides the cause. A loan's attach has no deadline, and would be repeated for ever. |
| **A kind of answer that says unknown** | Chosen. |

**The choice.** `Answer.unknown` carries `HOLD_LOST`. All three libraries already ended a call as unknown when they did not know its answer, so the client protocol keeps its version, and an older
library only reports `BAD_FRAME` as the cause. HTTP gives 504, as for any unknown outcome. The three branches that built a `Held` without a record became one function, which has no such branch.

**Tests.** `a_retry_with_fewer_rights_learns_nothing_of_a_channel_that_it_does_not_hold`, `a_retried_attach_or_lease_whose_group_has_gone_ends_as_unknown`, and one test against a scripted node in each library.
The expected failure demanded the position itself, which only a security hole could give. It is gone.
