# 4221. Reads since a time, beside streams

**Problem.** Nobody but its author had tried [4004](4004-a-message-carries-its-own-doubt.md). Its stories send one message at a time, and none of those is a row.
The new stories stream six messages at once, before and after all clocks are set, and may set them twice. The older ones were also run with further seeds.

| Story | What went wrong | Cause | Remedy |
|---|---|---|---|
| Stream 4 | A read since 400 ms before a message left it out. | Round trips of 1.2 s hid all but 178 ms of a step, so the leader's clock did not count as leapt. A read allows for 250 ms of error once, and here it came twice. | The doubt covers the leader's clock whenever that is ahead of its bounds, up to a round trip. |
| Stream 78 | The same, by 167 ms. | The longest round trip was taken over the clocks that were heard, and none was. The next leader refuted the unbounded period. | Without a majority, every node's last round trip counts. |
| One clock 89 | A read began 1.35 s early. | The first heartbeats after a cut answer ones from before it, so the cut passed for a round trip, and 4004 made that a doubt. | A round trip counts only as far as bounds can have widened to it, by a quarter of the time that has passed. |

The first two were among 132 stories of streams, and the third among 240 with one wrong clock.

**Result.** With the remedies no message was left out in 600 stories of streams, 300 with two steps, and 600 of the older kind. Of 480 with one wrong clock, one reads early.

**Still open.** In that story, 444, the leader's clock is set by a second, and its roll call has not ended when all nodes are cut off for 20 s. Their bounds then narrow by more than the step, which passes for making it up.
So the period of half a second is never refuted. By reading, none of the remedies is involved. It is an expected failure.

Reads never succeed in three more stories: stream 64, 240 with two steps, and 1200 of the older kind. Each ends with every link's round trip at 796 ms or more, which is beyond the guarantees. They were not traced.

**A wrong guess.** Nearly every story with two steps failed at first. The simulator's `step_clock` sets an error and does not add to it, so that was the story's mistake.
