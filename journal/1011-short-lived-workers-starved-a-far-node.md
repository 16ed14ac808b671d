# Short-lived workers starved a far node

**How it showed.** A tester of [966](966-short-lived-workers-starved-a-shard.md) found it, with no fault. One of three nodes was 20 ms away, and the only worker had room for 16 and was replaced after ten loans. The 20 channels of that node got none of over 2,000.

**Cause.** The head start ended when the first shard answered the join. Its borrow still needed a round trip, in which near shards filled the room. So its loan came last, and was given back untaken.

**Fix.** In all three libraries, the head start lasts until the first shard has answered a borrow. It still ends with the join if that brought no offer, and after 500 ms in any case.

| Option | Why not |
|---|---|
| Wait for all of the first shard's borrows | A busy shard keeps offering, so the others would always wait the whole 500 ms. |
| Hand loans over in the order of their offers | One slow shard would delay loans throughout a member's life. |

**Cost.** If the first shard has work, the others are joined one commit later. The longest wait is unchanged.
A far node gets only the first loans of its share of the workers, which is less than an equal share. A shard that always needs over 500 ms for a first loan is treated like one that is down, and gets no lead. `short-lived-workers-starve-a-very-far-shard` is expected to fail.

**Tests.** `short-lived-workers-starve-a-far-shard` passes. Each library tests that the other shards wait for a first borrow that is granted, refused or never answered. The mutants are `pool-head-start-ends-before-the-first-loan`, `pool-head-start-never-times-out` and `pool-members-only-shuffle-shards`.
