# 4152. Where a turn's time goes

`benchmark_path.py` runs a page, a Python or Node agent, and three release nodes of `388f9cfb`. Every answer's text is checked.

## On a shared host

All of it had eight cores of its own, beside a load of 100 to 180 on the others, with a steal of at most 0.2 cores. Each figure is from one run of the libraries of `34fc63c3`, with uvloop.
Times are in ms from the POST, for one turn of one token at a time, as the median, p90 and p99.

| The reader sees | Round trips | The limit | Python | Python in three processes | Node |
|---|---|---|---|---|---|
| The first token without Runnel | 0 | | 1.7, 2.0, 2.3 | | 2.1, 2.4, 3.7 |
| `queued` | 1 | 2.9 | 3.8, 4.2, 4.5 | 4.6, 5.4, 5.7 | 4.0, 5.1, 6.2 |
| `running` | 4 | 6.5 | 7.1, 8.0, 9.6 | 7.5, 8.8, 9.8 | 8.8, 10.8, 11.4 |
| The first token | 5 | 7.7 | 8.3, 9.6, 11.2 | 8.8, 10.2, 11.8 | 10.2, 12.0, 12.8 |
| `completed` | 7 | 10.1 | 10.1, 11.8, 14.3 | 10.6, 12.1, 14.4 | 12.3, 14.4, 15.2 |

The limit is Python's plain first token, and a bare append's 1.2 ms in the same run for each [round trip that the promises need](4150-a-short-turn.md). It is that of this protocol on these nodes, and not of the hardware.
The bare append took 0.6 to 1.2 ms in other runs, so the first token is 1.1 to 1.7 times its limit. No phase has a long tail, and I did not trace the slowest turns.

| CPU | Python | Python in three processes | Node | Plain: Python; Node | The nodes |
|---|---|---|---|---|---|
| A lone turn, in ms | 4.2 | 5.8 | 8.9 | 1.4; 1.9 | 10 to 12 |
| A turn among 32 at once, in ms | 1.0 | | 1.5 | | 1.3 to 1.5 |
| A token of 80 long answers, in µs | 79 | 104 | 108 | 56; 67 | 122 to 140, of which 18 is their idling |

A lone turn of 10 ms thus keeps the agent computing for 4, and the agent otherwise waits for round trips. In a profile of that load, the nodes spent about a third in the log's thread, nearly all of it in the kernel.
They spent a third in the other threads' kernel time, and a third in their own code. The kernel's hottest functions were those of switching and waking threads.

Three pairs of runs then alternated the libraries of `388f9cfb` and `34fc63c3`. The old ones always ran first, and their bare append was slower too, at 1.2 to 1.3 ms against 0.9 to 1.0. So up to 2 ms of the gain may be the host's.

| A lone turn, in ms | Python before | After | Node before | After |
|---|---|---|---|---|
| The first token's median | 13.2, 12.1, 11.3 | 8.8, 8.2, 7.5 | 17.1, 14.3, 12.4 | 9.8, 10.4, 8.0 |
| Its p99 | 21.6, 19.8, 15.0 | 16.5, 12.4, 9.0 | 23.0, 19.7, 16.5 | 13.8, 17.3, 12.8 |
| The nodes' CPU | 15.0, 14.6, 13.1 | 10.8, 10.6, 9.0 | 16.9, 14.2, 11.8 | 9.0, 11.3, 8.0 |

An earlier pair gave Python 10.8 and 8.0, but Node 11.0 and 11.6. No run was made on a machine of its own.

## The gaps that are left

- **A lone turn costs the nodes eight times as much as one among many.** Each of its 11 replicated writes pays for its own wake-ups and syncs. Only a cheaper lone write, or the calls that journal 4150 did not remove, would lower that.
- **An unbounded history.** After 5,000 turns of 2 kB a handler is given 11 MB of new objects, which takes Python 75 to 90 ms of CPU, against 170 before. Handlers may change their history, so a host cannot hand the same objects out twice.
  Copying the text once instead of three times made no difference beyond the noise: 82 and 89 ms, against 89 and 74.
- **Node's lone turn takes twice Python's CPU.** It has had only 100 turns to warm up, and I did not find out how much of that is compiling.
- **The library alone,** without HTTP and with 200 conversations at once, takes 0.47 and 0.53 ms for a turn with 20 earlier ones on average, against 0.83 and 0.66. For a first turn it takes 0.30 and 0.43, against 0.41 twice. Its profile is flat.

## A step's timeout stays open

A `step` whose record a quota keeps out still waits beyond the client's `timeout`. I considered raising at the timeout while the record is tried on, and postponing the turn if nobody catches that.
But a handler that turns a tool's exception into a message for its model would then report a failure for a tool that has run. That is a wrong answer in place of a wait, as [3254](3254-open-bugs-of-turns-read-again.md) found for the simpler rule.
