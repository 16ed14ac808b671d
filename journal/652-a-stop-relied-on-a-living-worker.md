# A stop of a postponed turn relied on a living worker

**How it showed.** A stop came between a worker's last read and its `suspend`, and the worker then died. The conversation's next turn waited out the stopped one's hour.

**Cause.** The stop's sender [found no pause to end](384-a-stop-that-no-worker-saw.md), and left it to the worker to look again.

**Fix.** The sender also takes its lease if the stopped turn was postponed and its message has not been committed. That fences the worker, whose `suspend` is refused. The worker's second look has been removed.

**Tests.** Those that end in "needs no living worker", in `test_turns.py` and `turns.test.ts`.

**Cost.** Each stop reads its conversation, as a send does. The lease can displace a worker that has just begun the next turn, which is then taken over.
