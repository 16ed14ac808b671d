# The records of streaming channels stay decoded

**The problem.** Every call decoded its channel's record and encoded it again, on all three replicas. In a profile of `tokens` at 200,000 a second, that was about 15% of the nodes' samples.
Inserting runs into a B-tree, and searching a session for a send's predecessor, were about 2% each.

A decoded record takes about 800 B, against 150 B. A node has a million records, and only 22,000 of them stream at 2M messages a second.

| Option | Result |
|---|---|
| Keep all records decoded | Five times the memory for a channel. Not built. |
| A short path that edits the encoded bytes | A second copy of the rules for stamps, backlogs and runs. Not built. |
| Keep busy records decoded, and change them in place (`3dd3e2ff`) | **Wrong.** A call settles the record first, and a refused call stores nothing. In place, the settling stayed. Replicas choose for themselves what is decoded, so they stored different bytes, and the simulator's comparison of checkpoints failed. The records meant the same, but I did not want to weaken that check. It also needed an `Arc`, since the leader looks at the record while it has the state borrowed. |
| **The same, but a call changes a copy** (`00bd54f2`) | Chosen. The two copies take 3% of the samples, and `apply_call` keeps its shape. |

A record is decoded at every eighth message, if the call before came within 250 ms. It is encoded again by any call but a send or a commit, or when it has been saved and unused for 2 s. Appends, which HTTP and turns use, gain nothing yet.

Development builds assert that each decoded record equals what its encoding would give. That found a stale reason of a failure, which the encoding had always dropped.

Runs now go into a list that the checkpoint shares, with a hash map of places, and a predecessor's place is guessed (`cf51b2db`). I did not time those two by themselves.
