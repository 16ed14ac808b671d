# An operator's suspension outranks the holder, and a suspended name counts as a channel

## The problems

Tests from outside found two wrong answers in `suspend`.

- A holder could call `resume`, or `suspend` for a millisecond, and so end a suspension that an operator had set.
- Suspending a name that had no channel wrote a record that `max_channels` did not count, that no listing showed and that `delete`
  refused. A token that could only consume made over half a million such records in 15 s, in a topic with a limit of ten channels.

## Who outranks whom

| Option | What is wrong with it, or why it was chosen |
|---|---|
| One flag that says who set the present suspension | A holder could lengthen the suspension, which makes it the holder's, and then resume. Refusing to lengthen it would break a handler that applies a rate limit. |
| Refuse every `suspend` of a holder while an operator's lasts | A `suspend` can carry a commit, and a handler does not expect its rate limit to fail because an operator has acted. |
| **Store the end of the operator's suspension beside the effective end** | It costs one more number, and only in records that an operator has suspended. |

A holder's `suspend` succeeds and lasts at least until the operator's ends. Its answer gives the real resume time. A holder's `resume` is
refused with `SUSPENDED_BY_OPERATOR`, because its answer carries no state, and an ok would say that delivery goes on.

## Names without a channel

| Option | What is wrong with it, or why it was chosen |
|---|---|
| Refuse to suspend a name that has no channel | An application could no longer pause a user before the first message, and a suspension would race with expiry. |
| Let a suspension begin a life | `exists` would be true without a send, and every checker and client assumes otherwise. |
| **Count, list and delete the record as it is** | The topic's statistics get a third timeline, so that the end of such a suspension is not counted as a channel's death. |

The first send to a suspended name is accepted even in a full topic, since the name is already counted.

A hold or a lease on a name without a channel also has a record, and is still not counted. Those end by themselves, with the session or
within an hour, and `delete` keeps holds by design.

## How it is checked

The history checker and the black-box audit no longer let a holder's call excuse a delivery during an operator's suspension. The
checker's own random histories have a broker with this bug, which it must catch. None of the options was measured, since none is on a message's path.
