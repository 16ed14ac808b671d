# 570. A `fail` without a round counted against a message that nobody had tried

**How it showed.** In `late-fail-without-a-round`, an operator skips the message that a lease is working on, and the lease then calls `fail` with no round.
The next message got the attempt, and with `max_attempts` of 1 it was parked untried. A forced deletion did the same to the next life.

**Cause.** Such a call does not say which message it means, and the broker guessed.

**Fix.** The broker no longer guesses. When a skip or a deletion takes an unread message from a hold, the cursor notes that. A `fail` without a round is then refused with
`BAD_REQUEST`, and the error says to pass `round`, or `offset` over HTTP. The note is cleared when the holder commits that message or a later one, or makes a `fail` that counts.
Unlike `WRONG_POSITION`, this error does not claim that the message is gone, which was [journal 473](473-the-attack-on-topics-witnesses-and-pools.md)'s objection to refusing.

| Option | Why not |
|---|---|
| Count it once the lease has followed in the new round | An open follow or an SSE response gets the next message while the handler is still busy with the old one. |
| The library remembers the round | The same, and a lease's calls may go through any client. |
| Always require a round | It breaks callers that never meet a skip. |

**Tests.** The simulator's `skips::a_fail_without_a_round_*`, with the mutant `late-fail-without-a-round-counts`. [Journal 634](634-a-fail-refused-after-a-parking.md) narrows the refusal.

**Cost.** A caller that never names a round cannot fail the first message after such a skip or deletion, until it passes one or takes a new lease. A record has one more bit,
so this is part of disk format and node protocol 4.
