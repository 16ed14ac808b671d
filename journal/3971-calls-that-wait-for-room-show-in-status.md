# Calls that wait for room show in status

**How it showed.** Seed 2000007000004 failed at 6ce9ddb5 with "status does not explain its outage". Later builds take another course and pass, but the cause had stayed.

**Cause.** A shard that refused sends for lack of room was split. One voter's disk was nearly full, and another had no room to catch up, so it had no replica of the child and never said that it waited for room.
The child's leader therefore expected the shortage to pass, and made calls wait for up to 3 s. Meanwhile it reported that it served. Nothing was lost.

| Option | Verdict |
|---|---|
| A voter without a replica never counts as having room | Not built. After most splits it gets one at once, and clients would see refusals that waiting avoids. |
| Report every wait | Not built. Each handover of a full leader would show as a full shard. |
| **Report a wait that has lasted a second** | Chosen. It holds for any cause of the wait, and changes nothing but the report. |

**Tests.** `a_shard_whose_calls_wait_for_room_is_not_serving_for_long`. The seed was not run again at that commit with the change.
