# Isolated channels kept a pool from lending any other

## How it showed

In `isolated-loans-starve-the-rest`, 600 channels had shared two workers that died. The next worker had room for 999 loans, and was lent none of ten new channels in 30 s.

## The cause

A client takes one isolated loan at a time and declines the rest. A declined channel returned to its old place in the queue after 200 ms. With a round trip of 20 ms, the first
ones were back before the last had been offered, so the offers never got past them. A few thousand of them would also have kept the queue too full for a sweep.

## The fix

Isolated channels wait in a queue of their own, which has its own bound. A member that has declined one is offered only ordinary channels for 200 ms, and the declined channel
goes to the next member at once. Any other member gets whichever of the two heads has waited longer.

## The test

`isolated_channels_keep_no_other_from_an_offer_or_from_a_sweep`, and the mutant `pool-isolated-channels-fill-queue`.

## The cost

A pool can keep up to 4,096 more names in a leader's memory.
