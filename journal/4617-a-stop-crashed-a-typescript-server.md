# 4617. A stop crashed a TypeScript server

**Found by** an independent test. A step that was to be awaited later was rejected at a stop, and Node ended.

**Cause.** Only the engine's own promises were marked as handled.

**Fix.** So are those of steps, waits and the calls that change a conversation. The failure of one that is never awaited goes unseen, as with the client's calls.

**Test.** "a step or a call that nobody awaits is no unhandled rejection".
