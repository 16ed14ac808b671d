# 5201. Judges that excused too much, and two that demanded too much

## Stricter

| Judge | It excused | Now |
|---|---|---|
| Clocks | With over three members, of which half were absent, any early read and any late time of day, even with right clocks. One cut link made both of its nodes absent. | A node that could lead counts the members that it reaches. A read may begin early only by the error of a clock that is really ahead and not outvoted. Only a time of day may still be late without a limit, as the guarantees say. |
| Repairs | A refused send, if a node that was over 100 entries behind lacked room for a second copy of all its data ([4387](4387-a-new-copy-was-discarded.md)). | That excuse is deleted. The check already leaves out a node whose status has something to say, and a node that is behind now says so ([4505](4505-a-voter-far-behind-passed-for-ready.md)). |

The first 800 fresh seeds under the strict judge of clocks found [a wrong answer](5200-a-read-began-early-while-half-were-unheard.md) that it had hidden.

## Mended

| Seed | What was wrong | What is excused now |
|---|---|---|
| 18000012787543, on `38686322` | An emptied node waited for a shard whose second voter had restarted and lacked witnesses. The judge took that voter for one that votes, and so the emptied node for a witness ([4509](4509-four-seeds-failed-for-the-judge-or-the-simulator.md)). | A voter that can't reach enough witnesses to start is no part of a majority. That depends only on the injected faults, so two nodes can't excuse each other. The seed passes with this change alone. |
| 126000012530064 | A probe's own client tailed its channel from the start, and the bucket was failing. The probe's send waited behind that read, as the guarantees allow since [4690](4690-a-query-saw-its-client-s-later-calls.md). | Nothing. Beside a bucket, a probing client opens no tails. The workload's clients still do. |
