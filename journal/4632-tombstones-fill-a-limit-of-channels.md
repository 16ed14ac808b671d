# 4632. Tombstones fill a standby's limit of channels

**Found by** an independent test. With the same `max_channels` in both clusters, the standby stopped after 40 deletions. At the limit it also kept what had been deleted.

**Cause.** Each deletion leaves a tombstone for the topic's `idle`, and creates that before it deletes.

**Fix.** If the limit refuses the tombstone, the import deletes the copy first, and then begins again.

**Still open.** Tombstones count. Leaving them out would change what entries do, and moving them to the outputs would need other rights and another expiry. The fence stays, since without it deleted conversations came back unseen, and this is a loud refusal.

**Test.** `test_a_standby_at_its_limit_of_channels_takes_a_deletion`, and the expected failure `test_a_deletion_frees_a_channel_of_the_standby`.

## Weighed again

None of these was built. Each changes the fence that keeps deleted conversations out, or refuses a standby that works today.

| Option | Why not |
|---|---|
| Among the outputs, with `expires_at` | The topic's `idle` of an hour caps that. |
| There, kept unread or suspended | A standby has no server whose sweep would release them, and its monitoring would show each deletion as stuck. |
| A topic of their own | No import's token has rights there. |
| A few shared logs of deletions | An import would read each only back to its line's time, which rests the fence on two clusters' clocks. Reading them whole takes 100 MB a batch after a million deletions. |
