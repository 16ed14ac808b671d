# Untaken loans lost their turn

**How it showed.** A tester of [963](963-short-lived-workers-starved-a-channel.md) found it, with no fault. Workers with room for 16 were replaced after ten loans each, and 30 of 50 channels never reached an application.

**Cause.** A library borrows ahead, and gives back what is untaken when its member leaves. Those channels went to the back as if they had been served, so the same ones could be untaken in every round.

**Fix.** The detach of such a loan says `untaken`. The cursor then gets back its earlier `served_at` (see [968](968-many-pools-starved-a-channel.md)), and the pools queue the channel by its age, ahead of what came as news.

| Option | Why not |
|---|---|
| Every loan that ends without a commit keeps its place | A handler that lets go of one channel each time would starve the others. |
| Such a loan gets a random place | It breaks the promised order. |
| An untaken loan goes to the very front | Each worker would reverse their order, which can starve some again. |

**Cost.** `Call` has one more optional field, and the log's detach a flag. A loan that ended in another way before it was taken, by its deadline or its worker's death, still went to the back. [Entry 1140](1140-untaken-loans-were-recalled.md) has that.

**Tests.** `untaken-loans-lose-their-turn` passes. `loans_that_the_application_never_took_keep_their_places` has the mutant `pool-untaken-loan-goes-to-the-back`, and its twin for a new pool has `pool-untaken-loan-counts-as-a-turn`.
Each library tests that it marks only untaken loans.
