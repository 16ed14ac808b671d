# A commit passes over no message that was dropped unread

**Problem.** A `next()` that has lost a `Promise.race` still takes a message, and a later commit passes over it ([2341](2341-caveats-of-clients-that-were-tried-and-stay.md)). Python has the same with `asyncio.wait`, with a forgotten thread, and in 3.10 with a signal.

**Options.**

- *Refuse a commit that passes over any uncommitted message from `next()`.* It fits in the core, once for all languages. But commits are documented as cumulative, so it breaks every program that takes a batch and commits the last. Rejected.
- *Give the loser's message to the next call.* `Promise.all` looks the same, and would get it twice.
- *Refuse only if nothing of the message was ever read.* Chosen. It refuses and never redelivers, so a wrong guess costs an error and no message.

Only the host language can see a read, so TypeScript and Python each have a small module, and the core has none. Code that awaits messages itself need not read them: in Python that is the task or thread that commits,
and in TypeScript a plain `await`, which unlike a race calls no `then`. A blocking call on Python 3.10 gets no such credit, because of the signal.

My first rule for TypeScript credited only code that called the hold again at once. An existing test awaits a message, ignores it and commits much later, and was refused, so that rule broke documented programs.

**What it does not cover.** A loser that reads its message and then drops it, as with `next().then((it) => it.text)`, has been given it like any other code. So has an abandoned async function that awaits it and returns it inside another object.
Rust's `next` takes nothing when `select!` drops it, and Go's returns without a message when its context ends. In both, only a task or goroutine that the program starts and abandons can drop one, and no library can see that.

**Tests.** "a commit does not pass over the message that a race's loser has taken", and `test_a_commit_does_not_pass_over_*`.
