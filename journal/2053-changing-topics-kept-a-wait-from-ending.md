# Changing topics kept `cluster wait` from ending

**Found by** an independent test of the command line: `changing-topics-keep-a-wait-from-ending`, which is also the test.

**Cause.** The command wanted the same description for 1.5 s, topics and quotas included.

**Fix.** It compares only the members and the shards.
