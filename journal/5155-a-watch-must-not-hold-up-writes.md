# 5155. A watch held up its client's writes, so its fix was undone

**Found by** an independent test ([5120](5120-a-test-of-late-messages-and-watches.md)) of the fix in [4965](4965-a-watch-began-late-and-a-caller-waited.md), which no release has had.

**How it showed.** While the bucket hung, a client that watched an old conversation could not send to it, stop it or delete it. In TypeScript, a wrong `signal` ended the process.

**Cause.** The fix kept a client's changes behind its watches' snapshots. A snapshot may need the bucket, and those changes must not. And TypeScript started its generator with a promise that nobody handled.

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| Handle that promise | It is small, but mends only the second fault. |
| Limit the wait, or end it when the load turns to the bucket | The order would then hold only mostly, and writes would still wait for reads. Imports and `client.delete` would still overtake. |
| Fix the conversation's end at the call, and load the snapshot up to there | No write would wait. But a deletion takes away what is still to be loaded, and it is a new design with no time left to test it. |
| Undo the fix | Chosen. The old bug loses nothing, since the snapshot has what the event would have told. A refused stop is worse. |

**Tests.** `a-watch-beside-a-failing-bucket-refuses-sends-and-stops` and `a-watch-with-a-wrong-signal-ends-the-process` pass.

**Open again.** A watch opens only at its first wait. `test_a_watch_begins_where_it_is_called` and `an-import-overtakes-its-client-s-watch` are expected to fail. That case's control now takes the snapshot first, since a send overtakes too.
