# A slow read stopped its client's sends

**Found by** an independent test. While one read waited for a hung bucket, a client's sends to that shard stopped after 65,535 calls.

**Cause and fix.** Only follows were left out of `awaited`. The shard keeps no outcome for a read, an inspection or a listing either, so they are left out too. It costs nothing.

**Test.** `a_slow_read_holds_back_no_other_channel_s_calls`.
