# What the fixes of the known bugs cost

Each entry under "Bugs" gives its own cost in availability and formats. This one has the measurements of speed.

`runnel bench scenarios/dense.toml --set measure=45s` ran alternately on `b01cabf` and `b757f89`, three times each, on one virtual machine with 32 AMD EPYC cores.
In the first pair the host took CPU time away, and more from `b01cabf`. No run had a violation, a failed send or an election.

| | `b01cabf` | `b757f89` |
|---|---|---|
| Median, ms | 13.2, 4.7, 5.8 | 8.3, 5.9, 6.1 |
| p99 in the worst 10 s, ms | 40.2, 19.3, 20.7 | 29.6, 18.2, 16.5 |
| CPU for each message, µs | 94, 97, 97 | 93, 97, 96 |
| Memory of all nodes, GB | 2.11, 2.09, 2.05 | 2.08, 2.06, 2.09 |

In the two undisturbed pairs the median rose by 0.4 and 1.2 ms. The second sync of a large batch ([300](300-damage-to-the-last-batch.md)) could explain that, but three runs do not show it.
This machine is slower than the one behind the README's figures, which have not been measured again.

`dense-tls` and then `tidewell`, with the same setting, ran alternately on `b01cabf` and `5da7773`, three times each, on such a machine. Every run delivered 60,000 messages a second with no violation.
Nodes and load generator together used 3,415, 3,413 and 3,383 s of CPU time before, and 3,465, 3,388 and 3,361 s after. The waits of those runs were not kept.

`dense` ran again in the same way on `b01cabf` and `8eed9f5`. The later fixes cost nothing that three runs show.

| | `b01cabf` | `8eed9f5` |
|---|---|---|
| Median, ms | 5.2, 3.1, 3.2 | 3.1, 3.2, 3.3 |
| p99 in the worst 10 s, ms | 21.2, 18.3, 14.8 | 15.6, 13.8, 16.1 |
| CPU for each message, µs | 99.5, 96.2, 96.1 | 94.5, 94.8, 94.7 |

`dense-failover` and `tidewell-failover` ran in the same way on `b01cabf` and on the code of `d143c8d`. In 45 s only their first fault happens, which kills a leader.
No run had a violation, a failed send or an undelivered message. A failover takes as long as before. The medians were higher in all six pairs, by 0.2 to 3.4 ms, and the host took more CPU time from two of the later commit's three runs.

| | `dense-failover`, `b01cabf` | `d143c8d` | `tidewell-failover`, `b01cabf` | `d143c8d` |
|---|---|---|---|---|
| Longest stall after the kill, ms | 195, 115, 146 | 163, 147, 145 | 127, 125, 97 | 109, 56, 116 |
| Slowest attach, ms | 190, 126, 137 | 153, 139, 130 | 127, 126, 97 | 109, 113, 116 |
| Median, ms | 9.2, 4.1, 4.4 | 9.5, 7.5, 5.1 | 4.9, 4.8, 4.6 | 5.1, 5.0, 5.5 |
| CPU for each message, µs | 91, 87, 87 | 86, 87, 85 | 288, 284, 284 | 284, 287, 280 |

`tidewell` ran in the same way on `b01cabf` and `2cdf1f9`. No run had a violation, a failed send or an election. In the first run of `b01cabf` the host took 1.3 cores away.

| | `b01cabf` | `2cdf1f9` |
|---|---|---|
| Median, ms | 6.3, 4.6, 4.2 | 5.2, 4.6, 4.2 |
| p99 in the worst 10 s, ms | 17.9, 12.0, 9.3 | 18.7, 10.0, 9.1 |
| CPU for each message, µs | 275, 285, 288 | 286, 290, 289 |
| Memory of all nodes, GB | 5.79, 5.82, 5.89 | 6.14, 5.79, 6.05 |

`tidewell` ran once more in the same way, on `b01cabf` and `f5349e2`. No run had a violation, a failed send or an election. The host took up to 0.8 cores away in the first two pairs.
Memory has grown by about 40 bytes for each replica of a channel. Pools and failovers were not measured.

| | `b01cabf` | `f5349e2` |
|---|---|---|
| Median, ms | 6.0, 5.2, 4.6 | 5.9, 5.6, 4.5 |
| p99 in the worst 10 s, ms | 16.4, 13.3, 11.5 | 16.9, 16.2, 10.4 |
| CPU for each message, µs | 281, 284, 285 | 283, 285, 291 |
| Memory of all nodes, GiB | 5.41, 5.30, 5.37 | 5.65, 5.66, 5.69 |

`dense` and `dense-failover` ran in the same way on `b01cabf` and `fd3bc17`. No run had a violation, a failed send or an undelivered message. The runs of one commit differ more than the two commits do,
except that the p99 around a kill was higher in all three pairs, by 14 to 30 ms.

| | `dense`, `b01cabf` | `fd3bc17` | `dense-failover`, `b01cabf` | `fd3bc17` |
|---|---|---|---|---|
| Median, ms | 6.4, 2.5, 2.9 | 2.8, 4.8, 3.2 | 6.6, 2.5, 4.5 | 6.3, 8.6, 5.8 |
| p99 in the worst 10 s, ms | 24.8, 10.0, 14.1 | 10.0, 50.2, 10.9 | 83.5, 66.6, 57.9 | 109, 80.4, 87.6 |
| Longest delivery, ms | 53, 23, 22 | 25, 142, 23 | 127, 121, 133 | 165, 136, 140 |
| CPU for each message, µs | 100, 94, 96 | 94, 96, 95 | 88, 86, 88 | 86, 86, 86 |
