# `cluster split` said refused, and the shard split

**Found by** an independent test of the command line: `a-refused-split-takes-effect`, which is also its test.

**Cause.** The command waits for the child by asking for the description. It passed on a refusal of that question, with status 3, after the order had been stored.

**Fix.** It says that the split has been ordered, and ends with status 1.
