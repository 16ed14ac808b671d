# Four bugs that the last tests left open

No fix was tried for these. An independent test of the latest fixes found the first three. Each has an expected failure.

**`a-completed-turn-s-image-fails-every-later-turn`** comes from the fix in [3256](3256-a-model-s-history-had-wrong-results.md). The adapters take a completed turn for proof that a model has accepted its images, but a handler may have caught the refusal, or no model may have seen the image.
The fix stays, since the old bug silently gave every model base64 text in place of each image. An image could be kept only if a stored step of the model follows it.

**`a-returning-follower-lengthens-spans`** comes, by reading, from the fix for a node that follows a leap late. A cut-off node keeps its bounds fresh, so on its return it reports a leap up to that moment, although it has served nothing. Suspensions of 70 s lasted 87.
The fix stays, since the old bug ended spans early. It could count only the time in which the node led a shard.

**`a-lookup-s-thread-crashes-gevent-s-exit`**: 25 of 600 short processes ended with SIGSEGV in greenlet's library. [3302](3302-a-closed-client-crashed-gevent-s-exit.md) joins the loop's thread, but nobody joins the one that looks names up, and it destroys its hub while the interpreter exits.

**Seed 16610008** stamps an append 805 ms behind the true time, where the judge allows 800. Its first node's clock is slow and drifts, its second has not started yet, and its third has crashed. It fails alike without the latest fixes of clocks, and is not traced further.
