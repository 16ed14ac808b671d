# A holder's `resume` set a parked message loose

**How it showed.** A tester of the broker's calls found it, against C24. In `holder-ends-a-parking` a holder fails a message until it is parked, and calls `resume`. The message was delivered again with no attempts counted.
A holder that pairs `suspend` with `resume` does that unawares.

**Cause.** A holder's `resume` was refused only during an operator's suspension.

**Fix.** It is refused too while the parked message is uncommitted, with the same code. So only an operator can have that message delivered again.

A holder that commits the message can still resume the channel for the later ones. A user's stop of a parked turn needs that ([384](384-a-stop-that-no-worker-saw.md)), since servers of turns have no `admin`.
It now commits the stopped turn's message first. That gives a holder no new power, because it could always commit any message.

| Option | Why not |
|---|---|
| Refuse every holder's `resume` of a parked channel | Only an operator could stop a parked turn. |
| Accept the call and leave the parking | The caller would wait for deliveries that never come. |
| A new error code | Older clients would not know that the hold goes on. |

**Tests.** `holder-ends-a-parking`, and `worker_deaths::a_holder_ends_a_parking_only_after_it_has_committed_the_message` with the mutant `holder-resumes-a-parked-message`. The simulator's model has the rule.
Three tests had a holder resume a parked message: the story `holds`, one in `http_holds` and one in `calls.test.ts`. They now require the refusal, and then have an operator resume it.

**Cost.** A stop of a parked turn makes one more call. An application whose holders retried parked messages needs `admin` for that.
