# The users' paths beside their targets

All figures are of a release build of `b59158ac` with the commit "Add workers when much of their time goes to long steps", on an AMD EPYC with 32 cores that ran nothing else. Python was 3.11, with uvloop.
Every answer was checked, and none was wrong. The scripts are in `clients/python/tests`, and each cell has three runs.

## The whole path

`benchmark_path.py` has one agent, and times no token but the first. So `benchmark_agents.py` is new. Eight Python and eight Node agents answer 2,000 conversations at once as turns, with 200 tokens at 50 a second.
Pages read them from the agents as server-sent events. Three nodes have four cores. Each run measured 8 s after 8 of warming up.

| | The defaults | `flush_interval=0`, one run |
|---|---|---|
| Tokens a second | 98,700; 98,600; 98,600 | 97,900 |
| From the model to the page, in ms: median | 59; 60; 60 | 12 |
| p99 | **109; 111; 111** | 27 |
| From the POST to the first token, in ms: median | 48; 51; 52 | 74 |
| p99 | 67; 70; 73 | 129 |
| Python agents' µs for a token | 59; 62; 64 | 122 |
| Node agents' | 89; 85; 90 | 145 |
| The nodes' | 13; 14; 14 | 34 |
| Cores stolen | 0; 0; 0.01 | 0.34 |

The default flush interval is 100 ms of that p99. At these costs, 3M tokens a second would take about 225 cores of agents and 41 of nodes. The mode `plain` was not run on this machine.
**Under this load a first token takes seven times as long as alone.** It needs five round trips, and each page posts as soon as its last turn has ended. I did not trace it.

## The targets

The relays, the browsers' load, and the tools with the lone turn ran at the same time, on ten, eight and eight cores of their own. The host took under 0.01 cores from them.

| | Target | Measured | Met | By |
|---|---|---|---|---|
| Relaying by `tail`, over plain events: Python | 1.5 times | 1.57; 1.57; 1.55, of 72 to 75 µs | No | `benchmark_relay.py --compare` |
| With a flush interval of 100 ms | | 1.08; 1.12; 1.14 | | |
| Node | 2 times | 1.56; 1.58; 1.68, of 36 to 39 µs | Yes | |
| Python's CPU against JetStream's 233 to 243 µs | Half | 0.48; 0.49; 0.46 | Yes | |
| Against Redis Streams' 328 to 336 µs | | 0.34; 0.36; 0.33 | | |
| The nodes' CPU for a token that a browser reads | 30 µs | 40; 44; 40 | No | `benchmark_relay.py` |
| With a flush interval of 100 ms | | 13; 13; 14 | | |
| Calls in a turn; before its first chunk | 14; 6 | 13; 7, as a test asserts | The first | `test_turns_calls.py` |
| A turn's CPU in Python's library: the first | 0.5 ms | 0.47; 0.31; 0.36 | Yes | `benchmark_tools.py` |
| Each of the next 20 | 0.5 ms | 0.49; 0.46; 0.52 | Level | |
| A lone turn's first token, median: Python | 10 ms | 6.0; 6.0; 7.4 | Yes | `benchmark_path.py` |
| TypeScript | 10 ms | 7.1; 10.4; 7.5 | In two runs | |
| 900,000 a second in batches, from idle: p99 | 100 ms | 297; 146; 210. After the first second, 72 to 226. | No | `bench/compare/http/run`, [4360](4360-workers-for-input-in-bulk.md) |
| Single appends a second | 200,000 at 100 ms | 179,000 at 465 ms; 180,000 at 444, in two runs | No | The same, [4361](4361-single-appends-replays-and-a-browser-s-token.md) |
| A replay of 1M chunks: Python | 3 s | 2.4; 1.9; 2.1 | Yes | `benchmark_tools.py` |
| TypeScript | 3 s | 1.8; 1.9; 1.8 | Yes | |
| `send --lines`, a second | 250,000 | 436,000; 416,000; 404,000 | Yes | |
| `consume`, a second | 500,000 | 482,000; 357,000; 499,000 | No | |
| Go's whole example, with its `Connect`, after the first start | 0.2 s | 0.09; 0.09; 0.11. The first start took 0.6. | Yes | |

Redis and JetStream kept one copy and waited for no sync, so only their clients' CPU compares. Their median waits were 1 to 7 ms, and Runnel's 4 to 5. They were not run in Node.
`consume` did better with its data in memory ([4172](4172-lines-replays-and-go.md)). Here it began right after the chunks had been written to the disk. An answer's size at rest and its reload are not measured here.
