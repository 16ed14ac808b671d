# 4730. A copied tool of the AI SDK lost its approval

**Found by** an independent test. A tool that was an instance of a class made three refunds of 5,000 unasked.

**Cause.** The adapter copied each tool with a spread, which drops methods, getters and hidden properties. It copied the options and `prepareStep`'s result in the same way, so an inherited `toolApproval` was lost too.

**Fix.** `delegate` wraps all three in a proxy, whose methods are called on the original. The marker of a tool that calls others now survives, so what its `bind` makes is a step, and its inner calls are part of that step.

**Cost.** None that could be measured.

**Tests.** The programs "a frozen tool of a class" and "a tool that calls others" of `ai-sdk-parity.test.ts`, "options may be inherited", and the case `a-tool-of-a-class-runs-without-approval`.
