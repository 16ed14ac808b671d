# 931. A writer of turns requires only what its record depends on

**The problem.** Every send, stop and `start` required the last position that its writer had read. Any other record refused it, so a flood starved [sends](846-a-flood-starves-a-send.md),
[starts](847-a-flood-starves-a-start.md) and [some stops](848-a-flood-starves-a-stop-after-a-skip.md). A stop that gave up its conditions could [change a skipped turn's status](760-a-skip-during-a-stop.md).

**The choice.** A writer still tries that three times, so a quiet conversation has the records that it had. After that it keeps only a condition which no unrelated record can break.

| Record | What it must not follow | What ensures that |
|---|---|---|
| A message | Another message that was checked against `max_bytes` | Senders are one producer, whose epoch is the last such message that they have read. |
| A `start` | An earlier worker's record, or a skip | The worker first appends a `wake`, which fences earlier workers, and then requires only that the turn's message is unread. It reads on to see whether a stop came first. |
| The `end` of a skipped turn | A deletion | It names its life. |
| A stop, or an interrupting message | A skip of a turn that it ends | It is `tentative`. The order of the records gives it its turns, and a second record gives them their status. |

A tentative stop splits two things that one condition could not give together. Choosing the turn needs no condition. Giving it a status needs `expected_unread`, and only a skip can refuse that,
because workers do not commit an unsettled turn. The tries of [entries 840](840-a-flood-starved-a-stop.md) and [845](845-racing-stops-end-too-few-turns.md) put the condition on the choice, so workers' commits refused it.

| Option | Why not |
|---|---|
| Readers decide whether a message fits, by its place in the order | A refused message would be stored, and readers do not agree on a size, which counts running text. |
| Senders use an `order` in place of a producer | It would clash with the `Stream-Seq` of a POST. |
| Every stop is tentative | It is one rule fewer, but every stop of a queued turn would need two records, and a limit on what is unread can refuse the second. |
| Readers show an unsettled turn as `stopped` | A skip could then make it `failed`. |

**Cost.**

- Records have the new fields `checked`, `tentative` and `life`, and there is a new record, `unread`. Earlier clients ignore them all, and take a tentative stop for a final one. An earlier worker commits an unsettled turn,
  which newer readers then show as `failed`. So upgrade workers first.
- Each conversation has a second producer, and a message has 15 more bytes. A stop makes one more read.
- A queued turn that is stopped by a token which cannot read stays `queued` until a worker gets the conversation. It does not run. If such a stop names no turn, a skipped turn that no worker has ended can use it up.
- A `send` with `"reject"` keeps requiring the last position, since any new turn must refuse it. Like any send that keeps losing, it is refused with `OVERLOADED` after 10 s.
- If a stop comes just before the unconditional `start` of a takeover, `attempt` counts a handler that was never called.

**Tests.** Those with "although records keep coming" in their names, in `test_turns.py` and `turns.test.ts`, and `test_a_worker_settles_the_stops_of_a_server_that_cannot_read` and `test_a_send_that_cannot_get_in_is_refused`.
`final-statuses-stay` mixes all these calls with skips, a flood and workers in both languages.

Three tests were changed.

- "A stop gets in although records keep coming" is no longer expected to fail with a skip, and requires the exact statuses. It skips the first turn once, where it skipped before every append without `expected_last`.
- In "stops that race each end a turn", skips stand for a worker's commits. The rivals now come only before a `stop` record, as many times as before. Before an `unread` record, such a skip is an operator's, and rightly fails the turn.
- `a-distant-stop-ends-no-turn` finds a stop's record by its type and id, since the record has another field.

A tester of the clients found that both had become weaker, and they were tightened. Without skips, rivals again come before every record, and the test asserts how many came.
The case had excused every stop that names no turn. It now excuses only one that came while a turn ran, and then tries again, so it fails if readers ignore tentative stops.
