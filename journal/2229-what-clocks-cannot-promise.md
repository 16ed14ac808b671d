# 2229. What clocks cannot promise: the arguments, checked

Someone who had not written them checked each argument that a limit of clocks has no fix. Ending late, waiting and refusing counted as fixes of a wrong answer.

| Limit | Finding |
|---|---|
| Early ends and hidden messages over slow links ([683](683-what-slow-links-cannot-tell.md)) | It shows only that the error cannot be small. [Fixed](2225-slow-links-shortened-spans.md) by ending late. |
| Late ends between two drifting clocks ([553](553-two-clocks-that-nothing-tells-apart.md)) | It holds. The two runs have the same readings, so what is not early in one is late in the other. Its early dates [no longer hide messages](2025-a-slow-clock-hid-messages-from-a-read.md). |
| Two rebooted nodes wait for clocks ([555](555-serving-between-two-clocks-after-a-reboot.md)) | It holds. Either clock may be the right one, with the absent node's. To serve, they must date a message and end a suspension, and are out by the whole difference in one of the runs. They wait, and status says why. |
| A small leap of all clocks in a pause ([994](994-a-leap-within-widened-bounds.md)) | It leans on the promise of the right time at once, but holds without that. To doubt the clocks for ten minutes would only put the step off, and would make every restart late by an eighth of its length. If most clocks stay wrong, no node has the true time, and lateness that is never made up grows without bound. |
| A resumed machine pushes for the rest of its lease, if both clocks hide the pause | No fix is possible. A check with a majority before each push would narrow it, but the machine can be stopped between that check and the write. That is a packet which is long on its way, and it can move no position. |

[751](751-a-parking-that-ended-by-itself.md) and 754 are about workers, and do not rest on clocks.
