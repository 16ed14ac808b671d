# 5313. A helper's refused sends blocked its caller

**Found by** an independent test. In TypeScript, a task awaited a helper that streamed sends and returned their promises. After its loop had met the first refusal, every send to the channel stayed refused. `38686322` stored them.

**Cause.** A look covered only the sends of the looker's own async context ([5140](5140-a-task-that-had-looked-stayed-refused.md)), and a helper's context never reaches its caller.

**Fix.** If the looker has not made the send, its maker has handed the promise over. The maker's later refused sends then stop blocking everybody. They still block whatever follows the first in its context, so a maker that is still streaming leaves no hole.

An independent test found that this kept a producer refused whose consumer had dropped its batch (`a-producer-stays-refused-after-its-batch-is-dropped`). A batch of one stretch is now freed as before, and any other such block has dropped promises collected.

**Still open.** An async generator loses its context at each `yield`, so its sends look like those of unrelated tasks. And a helper's send before its first `await` counts as its caller's, so the helper's later ones look like those of a callback that the caller has started. Freeing either would let a real callback's stream have a hole. `Promise.allSettled` frees the channel.

**Tests.** "A look at a helper's first refusal frees the channel for all but that helper", and the case `a-helper-s-refused-sends-block-its-caller`.
