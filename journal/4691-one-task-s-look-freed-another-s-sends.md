# One task's look at a refusal freed another's sends

**Found by** an independent test. A task's refused append took another task's next tokens with it. Its look then freed the channel, and the later tokens were stored: 9 to 17 of 20 answers had a hole.

**Cause.** A look at any refusal freed the channel for everybody.

**The options.**

1. *Every refusal must be seen or dropped.* It needs no names, but a loop that awaits the first refusal and sends again while it still has the old futures is then refused for ever. I built it for TypeScript, and took it back because that is the documented use.
2. *A pipeline for each task.* A stream whose sends come from short tasks would lose its protection.
3. *One pipeline, and a look tells only its sender.* Chosen. Everybody is refused until somebody has looked, as before, and then each sender that has unseen refusals.

Python and Rust name the task, or else the thread. Go's callers wait for each send. A writer is a sender of its own, whose refusal blocks everybody.
JavaScript has no names for tasks, and `AsyncLocalStorage` would slow the whole application. So a sender there is one stretch of code, which ends at an `await` of a send or with the microtasks that were due, and blocks everybody.

**Costs.** In TypeScript, a program that streams across awaits had to look at each refused send, until [5140](5140-a-task-that-had-looked-stayed-refused.md). Futures that one Rust task joins count as one sender, and so do two JavaScript tasks that send in the same stretch without awaiting.

**Tests.** `machine/order.rs`, `test_order.py`, and "one task's look at its refusal" in TypeScript.

**Measured** in Python 3.11, at a machine's load of 60. A send of 20 bytes took 9.1, 7.6 and 9.6 µs of CPU before, and 9.7, 8.8 and 10.6 µs after. One of 20 KB took 35 to 42 µs in both.
