# What did and did not shorten the tail of `dense`

## The problem

Without its sleep, `dense` has a median of 2.5 ms and a worst-window p99 of 12 to 18 ms, against a target of 8. On a development
machine, timers inside the engine showed its one thread busy 95% of the time: a third for input, a third for applying and delivering
as a leader, and a fifth for applying as a follower. The profile is flat, and its largest entries are cache misses. At such a load
every disturbance lengthens the iterations for a while.

## Options

| Option | Result | Kept |
|---|---|---|
| A busy follower applies up to 16 entries together, so that their cache misses overlap | That work fell from 0.73 to 0.56 cores over three nodes, in one run each. The run without it also had no zeros ahead of the log. | Yes, `2288b5c` |
| The idle scheduling class for compaction, and short time slices for the engine | p99 was 21.9 ms against 19.8, in one run each. | No. It was a switch that no commit holds. |
| A pause of 8 ms between the shards of a checkpoint, and saved records released gradually | The worst-window p99 on a quiet machine was 15.1 and 15.2 ms, against 15.2, 11.8 and 17.9. | No. It is in `b730795`. |

We had guessed that the checkpoint's sixty long iterations in a row were the tail. They are not, or not alone.

## What is left to try

- Half of the syncs that took over 3 ms fell within a checkpoint's write, which took a quarter of one node's time or less. Nodes
  that start together also compact together. Neither write is paced.
- The engine has no room to absorb a disturbance, while over two of the eight cores are idle. Running shards on several threads
  would give it that room, and is also what `streaming` needs.
