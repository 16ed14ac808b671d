# 981. A stop was spent on a turn that had been stopped already

**How it showed.** A tester of the clients killed a turn's server, interrupted the turn with a new message, and then stopped without an `id`.
The stop was ok, and the new message was answered to its end (`stop-after-an-interrupt-ends-nothing`).

**Cause.** Such a stop meant the oldest unfinished turn. A running turn stays that after its stop, until a worker records its text. That usually takes milliseconds, but after a death it waits for the next worker.

**Fix.** A stop that has read the conversation names the oldest turn that has no stop. It requires the last position, so that name cannot be stale.
A tentative stop has no such condition, so its record has the new field `unstopped`, and readers choose that turn as they apply it.

| Option | Why not |
|---|---|
| Give every null `id` the new meaning | Stored conversations would change. A turn that had completed after a spent stop would be shown as stopped, without its answer. |
| A tentative stop reads on, and appends another if it was spent | This was built first. It cannot work for a token that may only send, and a repeat with the same `key` is ignored if the first call failed between its two records. |

**Cost.** Two stops in quick succession, without an `id` or a shared `key`, now end two turns, as they always did with a pause between them.
An earlier release ignores `unstopped`. While both releases serve a conversation, such a stop can leave a turn running for the earlier one that the later one shows as stopped.

**Tests.** "A stop passes over a running turn that has been stopped" in both clients, with no other records, a flood of them, and a rival stop. `test_a_stop_that_cannot_read_passes_over_a_running_turn_that_has_been_stopped`.
