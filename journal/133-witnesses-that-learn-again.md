# Witnesses that learn again

**The problem.** Looking into [132](132-copies-of-removed-nodes.md) showed a loss within the promises. Only the leader and one other witness
record a follower's writes. The follower goes down; that witness is wiped and is soon whole again; the follower's disk is rolled back, and it starts while the
leader is cut off. Three witnesses have nothing against it, and it votes. There was one bad disk at a time. The script is in `restored.rs`.

| Option | What came of it |
|---|---|
| A rebuilt witness counts, as before | The script fails. |
| It counts only if all witnesses answer | Safe, but 5 of 3,000 seeds with changing members never came to rest. In the one whose status we read, a node was down while one witness was wiped and another destroyed, and then waited for good. |
| It learns the mark from any one other witness | That one may lag. And one restored node could speak for another through any number of empty machines. |
| **It learns it from all the others, while they serve, and is not whole until then** | Those seeds pass. |

A mark that half of four witnesses recorded is still known to one of the other three, so the word of all three is as good as what was lost. A node holds
a witness only to marks that another has recorded too, or one that has learnt again might still seem to have forgotten.

That the witness is `catching up` meanwhile is what makes this safe and live at once: the next bad disk must wait for `serving`. It takes no longer than before
unless the node is down, since a running node tells its mark in every beat.

**The price.** Five nodes that lose power, with one missing and another emptied, now wait for the missing one or for an operator. So does a node that is down while
two of its witnesses are emptied at once. In both the evidence may really be gone.

## Next witnesses too

Seed 4000448 never came to rest. A node that was only a *next* witness of two nodes that were down lost its disk, and called itself whole without learning
their marks again. So a second witness could lose its own, and the two then waited for good with two forgetful witnesses in one set. Nothing wrong was answered. A next
witness now learns as any other does, from the present ones. The test is unchanged, and there is no script.
