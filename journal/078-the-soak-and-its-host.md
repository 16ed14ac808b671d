# The soak's steps in CPU are the host's

## The problem

A soak's CPU for a message was 14% higher in its last third than in its middle one. It rose in steps, which looked like a virtual machine
getting slower, but a broker whose cost grows would look much the same in one run.

## What we did

Three soaks at once on three machines, at `ad085bd`. Beside each, `scripts/fixed-work.c` timed four fixed pieces of work every second, and we
read the generator's CPU. `results/soak-host.json` has each minute. How the broker's CPU for a message correlates with those, over the minutes:

| | Arithmetic | Memory | Packets | Sleeps | The generator |
|---|---|---|---|---|---|
| Seed 1 | 0.78 | 0.93 | 0.90 | 0.94 | 0.96 |
| Seed 2 | 0.89 | 0.87 | 0.88 | 0.93 | 0.97 |
| Seed 3 | 0.83 | 0.80 | 0.84 | 0.91 | 0.93 |

The steps go down as well as up: the last third was −14, +8 and 0%. Divided by the sleeps' cost it was −3, −5 and 0%. Sleeps match best in size, presumably because at this
rate the broker's time goes mostly on waking up. Arithmetic alone would have shown half of the first run's step.

The p99 follows the cores that the host takes away (0.84, 0.94, 0.88 by the minute). That made two of the runs miss its target.

## What is not explained

Memory rises by 2 to 3% from the middle third to the last, after 6% from the first to the middle. The abandoned channels account for the index's growth,
but they are evicted, and an hour does not show where memory levels off. The thread that reclaims and scrubs went from 3.7 to 4.3 µs in the first third to 4.5 to 5.5 in the last, for
a message, a little faster than the others; its survey reads the index, which holds those channels.

Both have [since been explained](141-what-creeps-in-a-soak.md), and [the p99 followed up](140-waking-cores-that-the-host-has-taken.md).
