# No numbering of restores survives every wrong clock (open)

A second reading of [2153](2153-fast-clocks-lower-the-next-restore-s-tokens.md), whose case `a-restore-on-fast-nodes-lowers-the-next-one-s-tokens` is still expected to fail.

Nodes can't write to the archive, and a restore must work when all earlier machines are gone. So it sees only its archive and the clocks. Let g(t) be what it then gives out at time t, if the archive has no plan.

1. Under right clocks a cluster must stay below g(t), since it may be replaced from a second archive.
2. Nodes that are an hour ahead of their plan must begin at g of their own time. The plan's clock may have been slow, and a cluster that no backup has seen may have got that far (2133). Fast nodes see just the same.
3. The second plan sees the same archive whether the first cluster's nodes were right or fast. By 1 it must stay near g(t), and by 2 it must pass g of an hour later.

| Way out | Why not |
|---|---|
| Give up 1, by a leap over each plan that has no backup | Tokens then go back with no wrong clock at all. |
| Give up 2 | One slow clock then does what now takes most of them. |
| Refuse a plan while an earlier one has no backup | A restore whose machines are lost could never be repeated. |
| Refuse to start long after the plan | A large restore takes hours, so any bound leaves the same fault. |

Each machine could record its time in its claim. That would narrow the fault to folders that were restored elsewhere, and to the time between a restore and its start. It has not been built, since it leaves the case as it is.

**A second reader** checked the argument, and agrees. One more way was weighed: nodes begin at most a day above their plan, and a plan leaps a day over each plan without a backup. That gives up 1 for a day and 2 beyond a day, so it only moves the fault to histories with fewer wrong clocks.
