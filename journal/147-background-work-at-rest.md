# Background work slows down on a node that is not writing

## The problem

The threads that merge and tidy woke ten times a second to find nothing, for 0.045 cores over 40 nodes. And once [the engine was cheap](145-waking-together.md), 12M channels
cost 31% more than 12k: mostly for counting the index's garbage, and for letting go of records.

## What we did

| With 12M channels, one run each on a busy machine | Before | After |
|---|---|---|
| The threads rest for 1 s, unless something is written: cores of both | 0.10 | 0.044 |
| The count of garbage takes 512 entries a step, not 4,096, while it meets little and the node is not writing | 0.044 | 0.028 |
| The cache's hand goes 512 slots at once, and warms them first: cores, by a profile | about 0.04 | 0.014 |

On a machine of its own 12M channels now cost 11 to 14% more than 12k. Half of what an eviction still costs is one miss, on the record that is to be freed.

## The price

Only on a node that is not writing, since any write ends the rest at once:

- A disk that something else fills is noticed within 1 s, not 100 ms.
- A segment that is looked at out of turn waits 16 s, not 1.6. Those that are due wait for no such thing.
- Garbage that lies behind live keys is found up to eight times later.

The scrub looks for damage at the pace that it had, but for up to a second more between steps of four.
