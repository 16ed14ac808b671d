# An attack on stops under HTTP load

This tested [852](852-a-needed-node-cut-http-requests.md) and [818](818-a-summary-without-eras.md) at commit 38b86a58, with each node as its own process. It found no regression.

**Stops.** Eight writers appended over HTTP, beside four long polls and four event streams. Each row is one run of five stops by SIGTERM, the last beside a caller whose body never ends.

| Stopped | Appends without an answer | Of those, stored | Longest stop |
|---|---|---|---|
| A single node | 0 (28 at 2feb90ab) | 0 (5) | 3.1 s |
| One of two, or both | 0 | 0 | 3.4 s |
| One of three | 0 | 0 | 3.4 s |
| One of three, with another dead or frozen | 0 | 0 | 3.4 s |
| One of five, with another dead | 0 | 0 | 3.4 s |
| All three at once | 9 (20 at 2feb90ab) | 6 (9) | 4.4 s |

Every acknowledged append was stored once, and no refused one was stored. Each reader got a prefix of its stream, and every request for an event stream that was answered got 200.

**What remains.** When all three nodes stop at once, each counts the others as serving, so none drains first. The last requests then have no majority, and their callers cannot tell whether they were stored. [947](947-nodes-that-stopped-together-counted-on-each-other.md) fixes that.

**Transfers.** After topics had been created, changed and deleted, each of three nodes in turn was emptied and rebuilt by transfers. All messages were read back. No forged chunk was sent to a real node.

**Changed tests.** All are as strict as before.

| Commit | Change | Verdict |
|---|---|---|
| cef0d4cf | The test of a stop beside HTTP requests takes the number of nodes. | With three nodes, its steps and assertions are unchanged. |
| cef0d4cf | The mutant `http-stop-cuts-requests` follows the moved condition. | It plants the same bug. |
| d9819937 | The body of `no_chunk_harms_the_receiver` is a function. | It draws and checks the same. |
| 8e2921bc | A test is added to `relays`. | No existing test changes. |
| 84eddb1e | Helpers are split out in `disasters` and `log_only`. | The existing tests take the same steps. |

**Chance.** Of the new tests in 84eddb1e that are expected to fail, only `a_disk_from_when_its_node_was_alone_acknowledges_nothing_while_the_others_are_away` uses real time, and its send has 60 s.
It, the new test in `relays` and both tests of a stop beside HTTP requests each gave the expected result in 34 of 34 runs, with three or four copies confined to one or two cores of a busy machine.
The others use fixed seeds or made-up times. Those in the simulator gave the same result in 11 of 11 runs.
