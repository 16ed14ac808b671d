# 5140. A TypeScript task that had seen its refusal stayed refused

**Found by** the nightly case `aborted-sends` ([4903](4903-the-nightly-cases-after-the-fixes.md)). A program streamed sends across awaits, awaited them in a loop, caught the first refusal and sent again.
`38686322` stored that send, as its manual says. Since [4691](4691-one-task-s-look-freed-another-s-sends.md), 100 of 100 were refused.

**Cause.** A look told only the sends of one synchronous stretch, so the program's other promises blocked the channel for as long as it kept them.
Python and Rust name the task, so its look covers all of its sends. Go's callers wait for each send.

| Rule | Verdict |
|---|---|
| One synchronous run is one maker | That was the rule. A stream has awaits between its sends. |
| Sends with one signal have one maker | It passes the case, and no program whose refusal comes from a node. |
| Let through only the code that resumes from the look | Not built. It costs nothing until a send fails. But without earlier tracking, a caller that catches its helper's error looks like another task that the helper has woken. |
| A task's name in `AsyncLocalStorage` | Not built. A library can only use `enterWith`, so tasks with one starter would share its name, and one's look would free the other. |
| **Each send follows the latest one of its async context** | Chosen. A look at a refusal also tells of the failed sends to that channel which lie between it and the looker's latest send. All others block everybody, as before, so the core is unchanged. |

A first draft kept one linked list and walked it at each look. That is quadratic when one task's sends to many channels all fail, so sends now lie on branches, and failures are kept by channel.

**What no such rule can give.** An async function shares its caller's context until its first `await`. So a call of a helper and the start of a task leave the same contexts.

- A look at a later send tells nothing of earlier ones, unless they are of its stretch. Otherwise a task that a streamer starts would free the streamer's tokens by awaiting its own send. So a program that awaits only its last promise still needs a step in the changelog.
- So does one whose sends are made by callbacks, and awaited elsewhere.
- If a task starts another between its own refused send and its look, the look also covers what that one has sent before its first `await`. Any refused send after that protects it again.

**Cost.** Node.js 20 tracks every promise of the process once a context is in use. 1,000 tasks each awaited 100 sends of 20 bytes, and the builds ran alternately, at a machine's load of 320 with 0.4% of steal.

| CPU, in µs | Before | After |
|---|---|---|
| A send | 8.9, 8.9, 8.7 | 13.0, 12.5, 13.2 |
| Any other `await`, once the process has sent | 0.09, 0.07, 0.09 | 0.36, 0.35, 0.38 |

A server of turns whose handlers use steps already paid the second. Node.js 24 keeps contexts without those hooks, and was not measured.

**Tests.** The case, in its former form. In `pipelines.test.ts`, "a task that has streamed across awaits…" fails without the fix, and so does "a refusal ends the later sends…", which is again as at `38686322`.
"A look tells neither…" and "one task's look…" hold the other half.
