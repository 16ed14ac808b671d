# 4460. Trying to break blocks

[Blocks](4300-packed-answers.md) were tested by somebody who had not written them, before they landed. No attempt lost a message or gave a wrong one.

## What was found

| Find | How |
|---|---|
| Erasure passed over a segment with a damaged, partly dead block. A later segment then made it count as stripped, so what a crash had left at its end stayed for good. | Reading, and then a crash at every change |
| That block also kept the other channels' dead messages in its segment. | Reading |
| A damaged block's messages were measured at their compressed size, which a leader would have logged for limits and quotas. | Reading |
| After a restart, kept segments were sorted four at a time, and their output again. With 600 MB of 300 B chunks in 30,000 channels, one restart wrote 351 MB and made a segment of 198 MiB. | Counters of a real node, beside the program without blocks |
| The simulator's judge of erasure took zstd's literals for a dead body (seeds 31700054 and 8000031700315). Its search for a body missed one inside a frame (seed 14700032). | About 1,100 fresh seeds |
| Two searches of real nodes' files could not see compressed text, and two new tests of real processes had races. | Reading, and repeated runs |

## What held

- 1,600 seeds of `single_steps_in_any_order_keep_what_lives_and_erase_what_has_died`, half of them with bad sectors as well as flipped bits.
- Three real nodes with about 200,000 messages: empty bodies, noise, bodies of almost 1 MiB, bodies that begin like a block, and up to 16 headers. They went from the last release to
  this one and back, and then through `finalize`, kills, a split, three rebuilds, an erasure, flipped bits, both kinds of backup, restores, `compare` and a salvage.
  After each of these, every channel was compared with what was sent, whole and from random positions and times.
- A gigabyte of noise in messages of 1 to 2 KB caused the same writes as without blocks.

## Wrong guesses

The stepwise test first showed two leaks that were its own. Its checkpoints after a restart reached no part of the log, as a broker's always do. And a flipped bit in a frame
can unpack to text that names a dead position.
