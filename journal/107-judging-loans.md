# Judging loans

**The problem.** A loan begins without a call by the application, and two of the pools' promises span channels, which the checker
judges one at a time.

**A loan is recorded as an attach** whose answer names a member. A line of its own would have needed every rule about holds a second
time. As it is they apply unchanged, and tokens order the loans. For the same reason a commit that rides with a suspension is two
lines, at the price that nothing checks that an unknown one took effect whole.

**Borrows that the application never hears of are left out,** since a killed process could not record them. So where a member covers a
channel, a holder that may have been away may be displaced by nobody in the history, and `inspect` may name that member's client.

**Room and progress** are judged at the end, from 24 bytes for each loan and one event for each long wait.

| A channel has waited too long if | Why not, or why |
|---|---|
| Some member of its pool was alive | A backlog is no violation. |
| That member also had room | Borrows under way take room and are not recorded, so a quick member in a backlog never looks full. |
| **It had room and was lent nothing** | Sound. It finds a forgotten channel once the load ends, and says nothing of fairness. |

During a fault, and for patience after it, a history excuses any displacement. Most of a simulated run is such a time. So the simulator
also audits each offer against when that node last served the holder, and has a fairness check of its own ([108](108-simulating-pools.md)).
