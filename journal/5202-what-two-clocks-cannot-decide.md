# 5202. What two clocks cannot decide

**Problem.** Four faults of time were open without a proof or an attempt. No rule of the clock changes here, since each is the same dilemma.

C is absent. In the first world, both of A's clocks lose 8% and B's are right. In the second, A's are right and both of B's gain as much.
Neither clock jumps, so A and B have the same readings and packets in both worlds. Two of three clocks are right in both. After a minute the true times differ by 5 s.

| Fault | What follows |
|---|---|
| A message is dated early (`a-drifting-clock-and-a-dead-node-misdate-messages`) | Any date is out by over 400 ms in one world. Only refusing sends avoids that, and promise 11 forbids it. A later date is worse than an earlier one, since expiry goes by the log's time. A date with its doubt would be truthful, but is a new field in every client, and still no date. |
| A suspension until a time of day waits for the slow clock | To end it by B's clock is to end it early in the second world, which promise 6 forbids. So it must wait in the first. |
| Dates are up to 1 s early if two nodes restart during a leap of all clocks ([3660](3660-the-check-of-deaths-restores-and-clocks.md)) | The wall clocks can't measure the restart, and the one monotonic clock that ran through it may be the wrong one. It gained 8% in that seed. The bounds take in both, and a date is the earliest. |
| A read since a time begins early after a death beside one fast clock ([4440](4440-the-last-check.md#two-reads-that-begin-early)) | The dead node's clock may have been set after its last heartbeat, and most clocks would then be right in showing the later time. Nothing can ever tell, so a refusal would last as long as the messages. The read gives too much in one world, or too little in the other. |

The wait of [5200](5200-a-read-began-early-while-half-were-unheard.md) is possible only because its doubt can be ended.

A second reader found that the first three rows stand. The fourth is a choice and no proof, since such reads could be refused for good.
