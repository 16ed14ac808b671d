# A stop that was ok left its conversation paused

**How it showed.** A tester of the clients interrupted a postponed turn, and froze all nodes for 11 s just after the message had been stored. The call was ok, but the new turn
waited out the old one's hour (`interrupt-before-an-outage`). A stall of 5 s, in which the lease lapsed, did the same.

**Cause.** [The sender's resume](384-a-stop-that-no-worker-saw.md) was tried once, and any error was only logged. So the caller had no reason to repeat the call.

**Fix.** It is tried three times. After that the call raises `Unknown`, and the routes answer 503. A repeat with the same `id` or `key` changes no turn, and resumes the conversation.
Errors that no repeat can mend, such as a token without `consume`, are still only logged. To go on trying in the background would hide the failure from the caller, and end with its process.
A later try also ends a parking whose message an earlier one has committed, and does not take it for the next turn's.

**Tests.** "An interruption is ok only once the conversation has been resumed", in `test_turns.py` and `turns.test.ts`. The case now passes.

**Cost.** In a long outage, a stop can take three of the client's timeouts before it fails.
