# Two fresh seeds

Two of 9,200 fresh seeds failed at `34fe1255`. Both were traced with that build.

## 31662283: a healed cluster takes no calls

Node 3 was cut off for 592 ms, with `excuse_after` at 600 ms. Node 2 pledged to excuse it, and node 1's record of the pledge was on its way when the link healed. The simulator found the cluster whole, and isolated node 1.
The record arrived 0.6 ms later and granted the excuse. Node 2 could then write only with node 1, which is the state of [journal 438](438-a-witness-that-returns-too-late.md).

The cause is that `excused_witnesses` left out a pledge. `runnel cluster wait` reads the same count, so it could tell an operator to stop the next node too early.

| Option | Verdict |
|---|---|
| Have the simulator wait longer between its faults | It hides what an operator can meet. |
| Delay the grant | Any delay has an end, and the witness can return just then. |
| **Count a pledge** | It deletes a filter. A pledge ends as soon as the witness answers, so the wait is one heartbeat longer. |

A witness that is silent but not yet pledged is still not counted. To strand a node from there, the other witness must record a new pledge before the returned one is heard.

## 4000031662250: a node keeps a dead message

My first guess was that a repair followed by a crash had left bytes that no pass lists. It had not. The file had `59....` at the very byte where the simulator had flipped bit 0, and message 49 was alive.
The damaged copy stays listed under its position, and is erased when that dies. So the judge was wrong: it knows a body by its number.

To ignore bodies that fail their checksum would also excuse a damaged dead message. So the judge now undoes each flip whose surroundings are unchanged, before it reads a file. That is stricter, since a flip can no longer disguise a dead body.
