# A slow resolver kept clients out

**Found by** an independent test of the client libraries, as `a-slow-resolver-keeps-clients-out`.

**How it showed.** With the first name server down, each lookup took 5 s. TypeScript, Go and Rust never connected.

**Cause.** An attempt has 3 s, and each began a new lookup and dropped the last. Relays did the same. Python shared a lookup, but lost an answer that came between two attempts.

**Fix.** A lookup runs to its end, and if it took over a second its answer serves the attempts of the next 15 s. A quick one is never kept, so a name that moves is followed as before.
Leaving the lookup out of the 3 s would have needed a new command for each host, and a dead relay target would have been given up later.

**Not done.** A single question to one node, as `cluster status` asks, still has its lookup within its deadline.

**Tests.** "a lookup that outlasts an attempt to connect serves the next" in TypeScript, and a test of what is kept in each other language.
