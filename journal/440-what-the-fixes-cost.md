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
